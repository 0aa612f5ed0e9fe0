package tiles

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

const folder = "http://a.test/p/"

// list returns the files without their folder. A link begins with a plus.
func list(name, body, allowance string) (files []string, _ Summary) {
	summary := List(Descriptor{URL: folder + name, Body: []byte(body), Allowance: allowance, Proceed: func(int) bool { return true }, Found: func(url []byte, hop crawl.Hop) {
		file := strings.TrimPrefix(string(url), folder)
		if hop == crawl.HopLink {
			file = "+" + file
		}
		files = append(files, file)
	}})
	return files, summary
}

type sample struct{ name, body, files string }

func samples() map[string]sample {
	const v2, v3 = `{"@context": "http://iiif.io/api/image/2/context.json", "@id": "http://a.test/p", `, `{"@context": ["x", "http:\/\/iiif.io\/api\/image\/3\/context.json"], "id": "http://a.test/p", `
	const v1 = "full/75,/0/native.jpg 0,0,100,80/100,/0/native.jpg 100,0,50,80/50,/0/native.jpg"
	const deep = "a_files/0/0_0.png?k a_files/1/0_0.png?k a_files/2/0_0.png?k a_files/2/1_0.png?k"
	return map[string]sample{
		"IIIF 1": {"info.json", `{"identifier": "p", "width": 150, "height": 80, "tile_width": 100, "tile_height": 100, "scale_factors": [1, 2]}`, v1},
		"IIIF 1 in XML": {"info.xml", `<?xml version="1.0"?><info xmlns="http://library.stanford.edu/iiif/image-api/ns/"><width>150</width><height>80</height>
			<scale_factors><scale_factor>1</scale_factor><scale_factor>2</scale_factor></scale_factors><tile_width>100</tile_width></info>`, v1},
		"IIIF 2": {"info.json", v2 + `"width": 151, "height": 80, "tiles": [{"width": 100, "scaleFactors": [1, 2]}]}`,
			"full/76,/0/default.jpg 0,0,100,80/100,/0/default.jpg 100,0,51,80/51,/0/default.jpg"},
		"IIIF 2 that rounds down": {"info.json", v2 + `"width": 151, "height": 80, "sizes": [{"width": 75, "height": 40}], "tiles": [{"width": 200, "scaleFactors": [1, 2]}]}`,
			"full/75,/0/default.jpg full/full/0/default.jpg full/75,/0/default.jpg"},
		"IIIF 2 without tiles": {"info.json", v2 + `"width": 151, "height": 80, "profile": ["http://iiif.io/api/image/2/level0.json"], "sizes": [{"width": 151, "height": 80}]}`, "full/151,/0/default.jpg"},
		"IIIF 3": {"info.json", v3 + `"width": 150, "height": 80, "preferredFormats": ["tif", "webp"], "tiles": [{"width": 100, "height": 90, "scaleFactors": [1, 2]}]}`,
			"full/75,40/0/default.webp 0,0,100,80/100,80/0/default.webp 100,0,50,80/50,80/0/default.webp"},
		"IIIF 3 in one tile": {"info.json", v3 + `"width": 9, "height": 9, "tiles": [{"width": 100, "scaleFactors": [1]}]}`, "full/max/0/default.jpg"},
		"Deep Zoom":          {"a.dzi?k", "\uFEFF" + `<?xml version="1.0" encoding="ISO-8859-1"?><Image xmlns="http://schemas.microsoft.com/deepzoom/2008" Format="png" TileSize="2"><Size Width="3" Height="1"/></Image>`, deep},
		"Deep Zoom in JSON":  {"a.dzi?k", `{"Image": {"xmlns": "http://schemas.microsoft.com/deepzoom/2008", "Format": "png", "TileSize": "2", "Size": {"Width": "3", "Height": 1}}}`, deep},
		"Zoomify":            {"ImageProperties.xml", `<IMAGE_PROPERTIES WIDTH="513" HEIGHT="9" NUMTILES="4" TILESIZE="256" />`, "TileGroup0/0-0-0.jpg TileGroup0/1-0-0.jpg TileGroup0/1-1-0.jpg TileGroup0/1-2-0.jpg"},
		"Zoomify that rounds up": {"ImageProperties.xml", `<IMAGE_PROPERTIES WIDTH="513" HEIGHT="9" NUMTILES="6" TILESIZE="256" />`,
			"TileGroup0/0-0-0.jpg TileGroup0/1-0-0.jpg TileGroup0/1-1-0.jpg TileGroup0/2-0-0.jpg TileGroup0/2-1-0.jpg TileGroup0/2-2-0.jpg"},
		"manifest 2": {"m", `{"@context": "http://iiif.io/api/presentation/2/context.json", "@id": "m", "@type": "sc:Manifest", "thumbnail": "t.jpg", "related": "page",
			"service": {"@id": "search", "profile": "http://iiif.io/api/search/1/search"}, "sequences": [{"canvases": [{"@id": "c", "@type": "sc:Canvas", "width": 9, "images": [
			{"resource": {"@id": "1.jpg", "@type": "dctypes:Image", "service": {"@id": "1/", "profile": ["http://iiif.io/api/image/2/level1.json", {}]}}}]}]}]}`, "1/info.json t.jpg 1.jpg"},
		"manifest 3": {"m", `{"@context": ["a", "http://iiif.io/api/presentation/3/context.json"], "type": "Manifest", "": null, "items": [{"items": [{"items": [
			{"body": {"id": "1.jpg", "type": "Image", "service": [{"id": "1", "type": "ImageService3", "service": [{"id": "login", "type": "AuthCookieService1"}]}]}}, {"body": {"id": "2.mp3", "type": "Sound"}}]}]}]}`,
			"1/info.json 1.jpg 2.mp3"},
		"collection": {"c", `{"@context": "http://iiif.io/api/presentation/3/context.json", "id": "c", "type": "Collection", "items": [{"id": "m", "type": "Manifest"}]}`, "+m"},
		"other JSON": {"search", `{"hits": [{"@context": "http://iiif.io/api/presentation/3/context.json", "thumbnail": "t.jpg"}]}`, ""},
	}
}

func TestEachFormatIsListed(t *testing.T) {
	for format, s := range samples() {
		files, summary := list(s.name, s.body, "windows-1252")
		if !IsDescriptor([]byte(s.body)) || !slices.Equal(files, strings.Fields(s.files)) || summary.CutShort {
			t.Errorf("%s: recognised: %t; cut short: %t; its files are\n%v, want\n%v", format, IsDescriptor([]byte(s.body)), summary.CutShort, files, s.files)
		}
	}
}

func TestTheTilesOfEachScaleCoverThePictureOnce(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		w, h, tile := 1+r.IntN(3000), 1+r.IntN(3000), 100+r.IntN(900)
		files, _ := list("info.json", fmt.Sprintf(`{"@context": "/image/3/", "width": %d, "height": %d, "tiles": [{"width": %d, "scaleFactors": [1, 2, 4]}]}`, w, h, tile), "")
		area := 0
		for _, file := range files {
			x, y, across, down := 0, 0, w, h
			if !strings.HasPrefix(file, "full/") {
				if _, err := fmt.Sscanf(file, "%d,%d,%d,%d/", &x, &y, &across, &down); err != nil || across < 1 || down < 1 || x+across > w || y+down > h {
					t.Fatalf("seed %d: a picture of %d by %d has %s", seed, w, h, file)
				}
			}
			area += across * down
		}
		if area != 3*w*h {
			t.Errorf("seed %d: the tiles of a picture of %d by %d cover %d pixels", seed, w, h, area)
		}
	}
}

func TestAHugePictureLosesOnlyItsLargestSizes(t *testing.T) {
	for name, body := range map[string]string{
		"info.json":           `{"width": 1e9, "height": 1e9, "tiles": [{"width": 256, "scaleFactors": [1, 4194304]}]}`,
		"a.dzi":               `<Image TileSize="1"><Size Width="99999999999999999999" Height="1e30"/></Image>`,
		"ImageProperties.xml": `<IMAGE_PROPERTIES WIDTH="1000000000" HEIGHT="1000000000"/>`,
	} {
		files, summary := list(name, body, "")
		if len(files) > MaxTiles || len(files) < MaxTiles/4 || !summary.CutShort {
			t.Errorf("%s has %d tiles; cut short: %t", name, len(files), summary.CutShort)
		}
		for _, s := range samples() {
			if more, _ := list(s.name, s.body, summary.Allowance); len(more) > 0 {
				t.Fatalf("a tile that is a descriptor leads to %v", more)
			}
		}
	}
}

func TestThePicturesOfAManifestShareItsTiles(t *testing.T) {
	manifest := `{"@context": "http://iiif.io/api/presentation/3/context.json", "service": [`
	var services []string
	for i := range MaxPictures + 1 {
		services = append(services, fmt.Sprintf(`{"id": "%d", "profile": "level1"}`, i))
	}
	pictures, summary := list("m", manifest+strings.Join(services, ",")+"]}", "")
	tiles, _ := list("a.dzi", `<Image TileSize="256"><Size Width="9000" Height="9000"/></Image>`, summary.Allowance)
	if len(pictures) != MaxPictures || !summary.CutShort || len(tiles) == 0 || len(pictures)*len(tiles) > MaxManifestTiles {
		t.Errorf("%d pictures have %d tiles each; cut short: %t", len(pictures), len(tiles), summary.CutShort)
	}
}

func TestTheManifestsOfACollectionAreListedInFull(t *testing.T) {
	collection, manifest := samples()["collection"], samples()["manifest 3"]
	_, summary := list(collection.name, collection.body, "")
	if files, _ := list(manifest.name, manifest.body, summary.Allowance); !slices.Equal(files, strings.Fields(manifest.files)) {
		t.Errorf("its files are %v", files)
	}
}

func FuzzNoDescriptorPassesTheBounds(f *testing.F) {
	for _, s := range samples() {
		f.Add(s.body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		if files, _ := list("a", body, ""); len(files) > 4*MaxPictures {
			t.Errorf("it lists %d files", len(files))
		}
	})
}
