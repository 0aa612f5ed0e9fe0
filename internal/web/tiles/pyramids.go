package tiles

// This file has Deep Zoom and Zoomify, which number their levels from the smallest, and halve a picture from one level to the next.

import (
	"cmp"
	"fmt"
	"math/bits"
	"path"
	"slices"
	"strings"
)

type deepZoom struct {
	Folder   string `json:"Url" xml:"Url,attr"`
	Format   string `xml:"Format,attr"`
	TileSize number `xml:"TileSize,attr"`
	Size     struct {
		Width  number `xml:"Width,attr"`
		Height number `xml:"Height,attr"`
	} `xml:"Size"`
}

// listDeepZoom begins with a level of one pixel. The tiles of a.dzi lie in a_files, and viewers give them the descriptor's query.
func (l *lister) listDeepZoom(d deepZoom) {
	whole, tile := sizeOf(d.Size.Width, d.Size.Height), sizeOf(d.TileSize, d.TileSize)
	if !whole.isSound() || !tile.isSound() {
		return
	}
	folder, query := d.Folder, ""
	if folder == "" {
		name, _, _ := strings.Cut(l.URL, "?")
		query = l.URL[len(name):]
		if slices.Contains([]string{".dzi", ".xml", ".js", ".json"}, path.Ext(name)) {
			name = strings.TrimSuffix(name, path.Ext(name))
		}
		folder = strings.TrimSuffix(name, "/") + "_files/"
	}
	last := bits.Len64(uint64(max(whole.w, whole.h) - 1))
	for level := range last + 1 {
		l.listLevel(whole.shrunk(1<<(last-level)).in(tile), func(column, row int64) string {
			return fmt.Sprintf("%s%d/%d_%d.%s%s", folder, level, column, row, cmp.Or(d.Format, "jpg"), query)
		})
	}
}

type zoomify struct {
	Across   number `xml:"WIDTH,attr"`
	Down     number `xml:"HEIGHT,attr"`
	Side     number `xml:"TILESIZE,attr"`
	NumTiles number `xml:"NUMTILES,attr"`
}

// tilesPerGroup lie in each of Zoomify's folders.
const tilesPerGroup = 256

// listZoomify begins with the level that fits into one tile.
func (l *lister) listZoomify(z zoomify, folder string) {
	whole, side := sizeOf(z.Across, z.Down), cmp.Or(z.Side, 256)
	if !whole.isSound() {
		return
	}
	// Some programs round a halved size down, and some up. Only the number of tiles tells which.
	grids, _ := zoomifyGrids(whole, sizeOf(side, side), 0)
	if roundedUp, count := zoomifyGrids(whole, sizeOf(side, side), 1); count == int64(z.NumTiles) {
		grids = roundedUp
	}
	var before int64 // tiles, in the smaller levels
	for level, grid := range grids {
		l.listLevel(grid, func(column, row int64) string {
			return fmt.Sprintf("%sTileGroup%d/%d-%d-%d.jpg", folder, (before+row*grid.w+column)/tilesPerGroup, level, column, row)
		})
		before += grid.w * grid.h
	}
}

// zoomifyGrids returns the levels from the smallest up, and how many tiles they have together. It adds up to a size before it halves that.
func zoomifyGrids(level, tile size, up int64) (grids []size, count int64) {
	for {
		grid := level.in(tile)
		grids, count = slices.Insert(grids, 0, grid), count+grid.w*grid.h
		if grid == (size{1, 1}) {
			return grids, count
		}
		level = size{max(1, (level.w+up)/2), max(1, (level.h+up)/2)}
	}
}
