package links

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func inlineTilesOf(script string) (files []string, _ Summary) {
	doc := Document{URL: "http://a.test/p/", ContentType: "text/html", Body: []byte("<script>" + script + "</script>"), ListsInlineTiles: true}
	summary := new(Finder).Find(doc, func(url []byte, _ crawl.Hop) { files = append(files, strings.TrimPrefix(string(url), "http://a.test")) })
	return files, summary
}

func TestAPictureThatAScriptDescribesHasItsTilesListed(t *testing.T) {
	for object, want := range map[string]string{
		`{Image: {xmlns: "http://schemas.microsoft.com/deepzoom/2008", Url: 'a_files/', Format: "png", TileSize: "256", Size: {Height: "1", Width: 2,},}}`: "/p/a_files/0/0_0.png /p/a_files/1/0_0.png",
		`[{type: "zoomifytileservice", width: 300, height: 9, tilesUrl: "/z/", ajax: false}]`:                                                              "/z/TileGroup0/0-0-0.jpg /z/TileGroup0/1-0-0.jpg /z/TileGroup0/1-1-0.jpg",
		`{"@context": "http://iiif.io/api/image/2/context.json", "@id": "/i", width: 9, height: 9, tiles: [{width: 256, scaleFactors: [1]}]}`:              "/i/full/full/0/default.jpg",
		`{type: "zoomifytileservice", width: 300, height: 9, tilesUrl: folder}`:                                                                            "",
		`{type: "zoomifytileservice", width: 300, height: 9, tilesUrl: "/z/" + "more"}`:                                                                    "",
	} {
		if got, _ := inlineTilesOf("if (a) { OpenSeadragon({id: b ? c : d, tileSources: " + object + "}) }"); !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("%s has the tiles %v", object, got)
		}
	}
}

func TestThePicturesOfAPageShareItsTiles(t *testing.T) {
	files, summary := inlineTilesOf(strings.Repeat(`show({type: "zoomifytileservice", width: 9000, height: 9000, tilesUrl: "/z/"});`, 100))
	if len(files) > maxPageTiles || len(files) < maxPageTiles/2 || !summary.TooManyTiles {
		t.Errorf("it has %d tiles; too many: %t", len(files), summary.TooManyTiles)
	}
}

func TestAPictureWhoseSizeAScriptComputesHasItsTilesOrAWarning(t *testing.T) {
	const viewer = `OpenSeadragon({tileSources: {type: "zoomifytileservice", width: %s, height: 9, tilesUrl: "/z/"}})`
	isTile := func(file string) bool { return strings.HasPrefix(file, "/z/TileGroup") }
	if files, _ := inlineTilesOf(fmt.Sprintf(viewer, "300")); !slices.ContainsFunc(files, isTile) {
		t.Fatalf("with a literal size it lists %v", files)
	}
	var breach error
	if files, summary := inlineTilesOf(fmt.Sprintf(viewer, "2 * 150")); !slices.ContainsFunc(files, isTile) && !summary.TooManyTiles {
		breach = errors.New("no tile is listed, and the summary does not say so")
	}
	knownbug.Shows(t, "2030", breach)
}
