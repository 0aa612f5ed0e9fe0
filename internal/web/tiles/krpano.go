package tiles

// This file has krpano's tours, in which museums show their rooms as panoramas. One XML file describes all scenes,
// and a viewer loads only the scene in which its reader stands, in the direction of the reader's gaze.

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A tourElement is any element of a tour, with the attributes that name pictures or give their sizes.
type tourElement struct {
	URL       string        `xml:"url,attr"`
	Thumbnail string        `xml:"thumburl,attr"`
	Multires  string        `xml:"multires,attr"` // the side of a tile, and then the size of each level, from the smallest
	TileSize  number        `xml:"tilesize,attr"`
	BaseIndex *number       `xml:"baseindex,attr"` // the number of the first row, column and level
	Across    number        `xml:"tiledimagewidth,attr"`
	Down      number        `xml:"tiledimageheight,attr"`
	Children  []tourElement `xml:",any"`
}

// A tourLevel is one size of one picture, whose URL has placeholders for a tile's place.
type tourLevel struct {
	template    string
	number      int64
	firstIndex  int64
	whole, tile size
}

// placeholder matches those for a cube's side, the level, the column and the row. Zeros pad a number.
var placeholder = regexp.MustCompile(`%0{0,9}[slhxucvyr]`)

// tourFolders stand for the folder of the tour, or for that of its viewer, which is usually the same.
var tourFolders = strings.NewReplacer("%FIRSTXML%/", "", "%CURRENTXML%/", "", "%SWFPATH%/", "", "%VIEWER%/", "", "%HTMLPATH%/", "", "%BASEDIR%/", "")

// listTour lists the small sizes of all scenes before the large ones, since the scenes share the room for tiles.
func (l *lister) listTour(root tourElement) {
	var levels []tourLevel
	l.readTour(root, tourElement{BaseIndex: new(number(1))}, &levels)
	slices.SortStableFunc(levels, func(a, b tourLevel) int { return cmp.Compare(a.whole.w, b.whole.w) })
	for _, level := range levels {
		sides := " "
		if strings.Contains(level.template, "%s") {
			sides = "lfrbud"
		}
		for _, side := range sides {
			l.listLevel(level.whole.in(level.tile), func(column, row int64) string { return level.name(side, column, row) })
		}
	}
}

// readTour reports the plain files of an element, and adds its levels. An element takes its sizes from those around it.
func (l *lister) readTour(e, outer tourElement, levels *[]tourLevel) {
	e.TileSize, e.BaseIndex = cmp.Or(e.TileSize, outer.TileSize), cmp.Or(e.BaseIndex, outer.BaseIndex)
	e.Across, e.Down = cmp.Or(e.Across, outer.Across), cmp.Or(e.Down, outer.Down)
	first := int64(*e.BaseIndex)
	one := size{1, 1}
	l.report(tourFolders.Replace(e.Thumbnail), crawl.HopEmbed)
	level := tourLevel{template: tourFolders.Replace(e.URL), number: first, firstIndex: first, whole: one, tile: one}
	add := func(level tourLevel) {
		if level.whole.isSound() && level.tile.isSound() && len(level.template) <= crawl.MaxURLBytes {
			*levels = append(*levels, level)
		}
	}
	switch tile, sizes, isMultires := strings.Cut(e.Multires, ","); {
	case level.template == "" || strings.HasPrefix(level.template, "calc:"):
	case isMultires:
		for text := range strings.SplitSeq(sizes, ",") {
			level.whole, level.tile = parseSize(text), parseSize(tile)
			add(level)
			level.number++
		}
	case e.Across > 0 && e.TileSize > 0:
		level.whole, level.tile = sizeOf(e.Across, cmp.Or(e.Down, e.Across)), sizeOf(e.TileSize, e.TileSize)
		add(level)
	case strings.Contains(level.template, "%s"):
		add(level)
	default:
		l.report(level.template, crawl.HopEmbed)
	}
	for _, child := range e.Children {
		l.readTour(child, e, levels)
	}
}

// parseSize reads 1024x512, or 1024 for a square.
func parseSize(text string) size {
	var w, h number
	across, down, _ := strings.Cut(text, "x")
	down, _, _ = strings.Cut(down, "x")
	_, _ = w.UnmarshalText([]byte(across)), h.UnmarshalText([]byte(down)) // They never fail.
	return sizeOf(w, cmp.Or(h, w))
}

func (level tourLevel) name(side rune, column, row int64) string {
	return placeholder.ReplaceAllStringFunc(level.template, func(found string) string {
		value := level.firstIndex + row
		switch found[len(found)-1] {
		case 's':
			return string(side)
		case 'l':
			value = level.number
		case 'h', 'x', 'u', 'c':
			value = level.firstIndex + column
		}
		return fmt.Sprintf("%0*d", len(found)-len("%"), value)
	})
}
