package links

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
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
	if len(files) > maxPageTiles || len(files) < maxPageTiles/2 || !summary.TilesLeftOut {
		t.Errorf("it has %d tiles; too many: %t", len(files), summary.TilesLeftOut)
	}
}

func TestAPictureWhoseSizeAScriptComputesHasItsTilesOrAWarning(t *testing.T) {
	const viewer = `OpenSeadragon({tileSources: {type: "zoomifytileservice", width: %s, height: 9, tilesUrl: "/z/"}})`
	for script, want := range map[string]bool{
		fmt.Sprintf(viewer, "300"): false, fmt.Sprintf(viewer, "2 * 150"): true, fmt.Sprintf(viewer, "page.width"): true,
		`show({Image: {xmlns: "http://schemas.microsoft.com/deepzoom/2008", Url: folder, Size: {Width: w, Height: h}}})`: true,
		`show({"@context": "http://iiif.io/api/image/2/context.json", "@id": id})`:                                       true,
		`show({id: box, tileSources: "/deepzoom/a.dzi"}); function f(a) { return a.type == "zoomifytileservice" }`:       false,
	} {
		if _, summary := inlineTilesOf(script); summary.TilesLeftOut != want {
			t.Errorf("%s leaves tiles out: %t", script, !want)
		}
	}
}
