package tiles

// This file has IIIF's Image API. A server may answer many spellings of a tile, but replay finds only the one that the viewer asks for.
// So tiles are spelt as the API's canonical form has them, and as OpenSeadragon does, on which most viewers are built.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

type imageInfo struct {
	Context json.RawMessage `json:"@context" xml:"-"`
	Profile json.RawMessage `json:"profile" xml:"-"`
	OldID   string          `json:"@id" xml:"-"`
	ID      string          `json:"id" xml:"-"`
	Width   number          `json:"width" xml:"width"`
	Height  number          `json:"height" xml:"height"`

	// Version 1
	TileWidth  number   `json:"tile_width" xml:"tile_width"`
	TileHeight number   `json:"tile_height" xml:"tile_height"`
	Scales     []number `json:"scale_factors" xml:"scale_factors>scale_factor"`

	// Versions 2 and 3
	Tiles []struct {
		Width, Height number
		ScaleFactors  []number
	} `json:"tiles" xml:"-"`
	Sizes   []struct{ Width, Height number } `json:"sizes" xml:"-"`
	Formats []string                         `json:"preferredFormats" xml:"-"`
}

// An image is what the names of a picture's files are made from.
type image struct {
	base, quality string
	version       int
	whole         size
}

func (l *lister) listIIIF(info imageInfo) {
	im := imageOf(info, l.URL)
	if !im.whole.isSound() {
		return
	}
	var sizes []size
	for _, s := range info.Sizes {
		if s := sizeOf(s.Width, s.Height); s.isSound() {
			sizes = append(sizes, s)
		}
	}
	slices.SortFunc(sizes, func(a, b size) int { return cmp.Compare(a.w, b.w) })
	tiles := info.tilesByScale(im.whole)
	scales := slices.Sorted(maps.Keys(tiles))
	levels := sizes // They say how the server rounds, if there is one for each level, or for each but the largest.
	if len(sizes)+1 == len(scales) {
		levels = append(slices.Clip(sizes), im.whole)
	}
	for i, scale := range slices.Backward(scales) {
		level := im.whole.shrunk(scale)
		if len(levels) == len(scales) {
			if stated := levels[len(scales)-1-i]; max(level.w-stated.w, stated.w-level.w, level.h-stated.h, stated.h-level.h) <= 1 {
				level = stated
			}
		}
		l.listLevel(level.in(tiles[scale]), func(column, row int64) string { return im.tile(level, tiles[scale], scale, column, row) })
	}
	for _, s := range sizes { // Viewers show these as thumbnails, and in place of tiles if there are none.
		if len(scales) == 0 || s.w <= maxThumbnailPixels {
			l.listLevel(size{1, 1}, func(_, _ int64) string { return im.name("full", im.sizeName(s)) })
		}
	}
}

// maxThumbnailPixels is the widest of the sizes that are listed beside a picture's tiles.
const maxThumbnailPixels = 2000

func imageOf(info imageInfo, url string) image {
	own, _, _ := strings.Cut(url, "?")
	im := image{base: strings.TrimSuffix(cmp.Or(info.OldID, info.ID, own[:strings.LastIndexByte(own, '/')]), "/"), version: 1, quality: "default.", whole: sizeOf(info.Width, info.Height)}
	switch context := strings.ReplaceAll(string(info.Context), `\`, ""); {
	case strings.Contains(context, "/image/3/"):
		im.version = 3
	case strings.Contains(context, "/image/2/"):
		im.version = 2
	default:
		im.quality = "native."
	}
	isShown := func(format string) bool { return slices.Contains([]string{"jpg", "png", "webp"}, format) }
	if i := slices.IndexFunc(info.Formats, isShown); i >= 0 {
		im.quality += info.Formats[i]
	} else {
		im.quality += "jpg"
	}
	return im
}

// tilesByScale returns the size of the tiles at each scale. It is empty if the server has only whole pictures.
func (info *imageInfo) tilesByScale(whole size) map[int64]size {
	tiles, usual := map[int64]size{}, size{}
	add := func(w, h number, scales []number) {
		tile := sizeOf(cmp.Or(w, h), cmp.Or(h, w))
		if !tile.isSound() {
			return
		}
		usual = tile
		for _, scale := range scales {
			if 0 < scale && scale <= maxScale {
				tiles[int64(scale)] = tile
			}
		}
	}
	add(info.TileWidth, info.TileHeight, info.Scales)
	for _, t := range info.Tiles {
		add(t.Width, t.Height, t.ScaleFactors)
	}
	if usual == (size{}) && !strings.Contains(string(info.Profile), "level0") { // The server cuts any tile, and the viewer chooses.
		side := min(whole.w, whole.h)
		for _, choice := range []int64{256, 512, 1024} {
			if choice <= min(whole.w, whole.h) {
				side = choice
			}
		}
		usual = size{side, side}
	}
	if usual == (size{}) {
		return nil
	}
	largest := int64(1) << int(math.Round(math.Log(float64(max(whole.w, whole.h))))) // as OpenSeadragon has it
	if len(tiles) > 0 {
		largest = slices.Max(slices.Collect(maps.Keys(tiles)))
	}
	for scale := int64(1); scale <= min(largest, maxScale); scale *= 2 { // Viewers ask for each of these, whether it is stated or not.
		tiles[scale] = cmp.Or(tiles[scale], usual)
	}
	return tiles
}

// tile names one of a level's, which is the whole picture shrunk by a scale.
func (im image) tile(level, tile size, scale, column, row int64) string {
	x, y := column*tile.w*scale, row*tile.h*scale
	part, region := size{min(tile.w*scale, im.whole.w-x), min(tile.h*scale, im.whole.h-y)}, "full"
	if part != im.whole {
		region = fmt.Sprintf("%d,%d,%d,%d", x, y, part.w, part.h)
	}
	shown := size{min(tile.w, level.w-column*tile.w), min(tile.h, level.h-row*tile.h)}
	switch {
	case im.version == 2 && shown.w == im.whole.w:
		return im.name(region, "full")
	case im.version == 3 && shown == im.whole:
		return im.name(region, "max")
	}
	return im.name(region, im.sizeName(shown))
}

func (im image) sizeName(s size) string {
	if im.version == 3 {
		return fmt.Sprintf("%d,%d", s.w, s.h)
	}
	return fmt.Sprintf("%d,", s.w)
}

func (im image) name(region, size string) string {
	return im.base + "/" + region + "/" + size + "/0/" + im.quality
}
