package tiles

// This file knows a tile by its URL. A tile that a crawl gets although no descriptor has listed it
// shows that the picture's other tiles are not listed either, or not as its viewer spells them.

import (
	"regexp"
	"strconv"
	"strings"
)

var (
	// numberedTile has the level, the column and the row of a tile of Deep Zoom, or the column and the row of one of Zoomify.
	numberedTile = regexp.MustCompile(`(?:_files/(\d\d?)/(\d+)_(\d+)|/TileGroup\d+/\d+-(\d+)-(\d+))\.[a-z]+(?:$|[?&])`)
	iiifRegion   = regexp.MustCompile(`/(\d+),(\d+),(\d+),(\d+)/[^/]+/0/(?:default|native|color|gray)(?:$|[.?])`)
)

// minTilePixels is the side of the smallest tiles in use.
const minTilePixels = 128

// IsNameOfTile reports whether a URL is that of one tile among several. The first tile of a level does not count,
// since pages show the smallest level as a thumbnail. Neither does a detail of a picture that lies on no grid.
func IsNameOfTile(url string) bool {
	if strings.Contains(url, "_files/") || strings.Contains(url, "/TileGroup") {
		if m := numberedTile.FindStringSubmatch(url); m != nil {
			level, _ := strconv.Atoi(m[1]) // The longer side of a level of Deep Zoom has at most 2^level pixels.
			column, _ := strconv.Atoi(m[2])
			row, _ := strconv.Atoi(m[3])
			return strings.Trim(strings.Join(m[2:], ""), "0") != "" && max(column, row) <= (1<<min(level, 40)-1)/minTilePixels
		}
	}
	if !strings.Contains(url, "/0/") {
		return false
	}
	m := iiifRegion.FindStringSubmatch(strings.ReplaceAll(url, "%2C", ","))
	if m == nil {
		return false
	}
	number := func(i int) int { n, _ := strconv.Atoi(m[i]); return n } // What overflows counts as the largest.
	x, y, w, h := number(1), number(2), number(3), number(4)
	isOnGrid := func(side int) bool { return side >= max(w, h, minTilePixels) && x%side == 0 && y%side == 0 }
	return (x > 0 || y > 0) && (isOnGrid(max(w, h)) || x%minTilePixels == 0 && y%minTilePixels == 0)
}
