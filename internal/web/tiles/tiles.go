// Package tiles lists the files of a picture that is served in tiles, from its descriptor: IIIF's info.json (Image API 1 to 3),
// a Deep Zoom file, Zoomify's ImageProperties.xml, or a tour of krpano. It also lists the pictures of a IIIF manifest (Presentation API 1 to 3).
//
// A viewer loads only the tiles that its reader zooms to, so a browser alone would save no picture at a size that can be read.
// This package lists every level, from the smallest up, and stops before the first level that would pass a bound.
package tiles

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/seek"
)

// A few bytes of a descriptor can name any number of tiles.
const (
	// MaxTiles bounds one picture. With tiles of 256 pixels, that is about 450 megapixels.
	MaxTiles = 10_000
	// MaxManifestTiles bounds all pictures of one manifest, each of which gets an equal part.
	MaxManifestTiles = 200_000
	// MaxPictures bounds the descriptors that are taken from one manifest. It may name three times as many files in all.
	MaxPictures = 10_000

	maxDescriptorBytes = 1 << 20 // of one picture
	maxPixels          = 1 << 40 // along one side, so that no product of a size and a scale overflows
	maxScale           = 1 << 22
)

// A Descriptor is a document of any of the formats.
type Descriptor struct {
	URL       string // normalised
	Body      []byte
	Allowance string // that of the descriptor which led here, if any. Any other text counts as none

	// Found is given each normalised URL, which is valid only during the call.
	Found func(url []byte, hop crawl.Hop)
	// Proceed is told of all work. If it reports false, the listing ends.
	Proceed func(steps int) bool
}

// A Summary is what a descriptor says beside its files.
type Summary struct {
	CutShort  bool   // it has more files than may be listed
	Allowance string // for the files that it names. It says how many tiles each may list, if it is a descriptor too
}

const allowancePrefix = "tiles="

var xmlStart = regexp.MustCompile(`^(?s:\s|<\?.*?\?>|<!--.*?-->)*<(IMAGE_PROPERTIES\s|(\w+:)?Image\s[^>]*(?i:deepzoom|TileSize)|info\s[^>]*iiif|krpano[\s>])`)

// IsDescriptor goes by the first bytes of a document.
func IsDescriptor(start []byte) bool {
	has := func(text string) bool { return bytes.Contains(start, []byte(text)) }
	switch start = trimStart(start); {
	case bytes.HasPrefix(start, []byte("{")):
		return has("iiif.io") || has("image-api") || has("shared-canvas.org") || has("deepzoom") || has(`"tile_width"`)
	case bytes.HasPrefix(start, []byte("<")) && !bytes.HasPrefix(start, []byte("<!D")) && !bytes.HasPrefix(start, []byte("<!d")):
		return (has("IMAGE_PROPERTIES") || has("TileSize") || has("image-api") || has("<krpano")) && xmlStart.Match(start)
	}
	return false
}

// IsNameOfDescriptor reports whether a reference, such as a string in a script, is named as only descriptors are.
func IsNameOfDescriptor(ref []byte) bool {
	ref, _, _ = bytes.Cut(ref, []byte("?"))
	for _, ending := range &endings {
		if start := len(ref) - len(ending.text); start > 0 && string(ref[start:]) == ending.text {
			return true
		}
	}
	return false
}

// MayNameDescriptor quickly reports false for most texts that have no such name.
func MayNameDescriptor(text []byte) bool {
	for _, ending := range &endings {
		if seek.Contains(text, ending.text[:ending.rare], ending.text[ending.rare:]) {
			return true
		}
	}
	return false
}

// endings are those of descriptors' names, each with the place of the byte that scripts have least often. They never change.
var endings = [...]struct {
	text string
	rare int
}{{"/info.json", len("/info.")}, {".dzi", len(".d")}, {"/ImageProperties.xml", len("/Image")}}

func trimStart(text []byte) []byte { return bytes.TrimLeft(text, "\uFEFF \t\r\n") }

// List reports the files of a descriptor.
func List(d Descriptor) Summary {
	l := lister{Descriptor: d, room: MaxTiles, summary: Summary{Allowance: allowancePrefix + "0"}} // A tile that answers with a descriptor lists nothing.
	number, isPart := strings.CutPrefix(d.Allowance, allowancePrefix)
	if isPart {
		allowed, _ := strconv.ParseUint(number, 10, 31)
		l.room = min(l.room, int64(allowed))
	}
	l.resolver.SetBase(d.URL)
	switch body := trimStart(d.Body); {
	case bytes.HasPrefix(body, []byte("<")):
		l.listXML(body[:min(len(body), maxDescriptorBytes)])
	case len(body) <= maxDescriptorBytes && l.listJSON(body):
	case !isPart:
		l.listManifest(body)
	}
	return l.summary
}

type lister struct {
	Descriptor
	resolver weburl.Resolver
	summary  Summary
	room     int64 // for further tiles
	stopped  bool  // by a bound, or by Proceed
}

// report leaves out a reference that is too long for any crawl.
func (l *lister) report(ref string, hop crawl.Hop) {
	if l.stopped = l.stopped || !l.Proceed(16+len(ref)); l.stopped || ref == "" {
		return
	}
	if len(ref) > crawl.MaxURLBytes {
		l.stopped, l.summary.CutShort = true, true
	} else if url, ok := l.resolver.Resolve([]byte(ref)); ok {
		l.Found(url, hop)
	}
}

// A size is a width and a height, in pixels or in tiles.
type size struct{ w, h int64 }

func (s size) isSound() bool { return 0 < s.w && s.w <= maxPixels && 0 < s.h && s.h <= maxPixels }

// in returns how many pieces of a size it takes to cover s.
func (s size) in(piece size) size {
	return size{(s.w + piece.w - 1) / piece.w, (s.h + piece.h - 1) / piece.h}
}

func (s size) shrunk(scale int64) size { return s.in(size{scale, scale}) }

// listLevel reports all tiles of one level, row by row, or none if they are too many. No later level is listed then.
func (l *lister) listLevel(grid size, name func(column, row int64) string) {
	if l.stopped {
		return
	}
	if grid.w > l.room || grid.h > l.room || grid.w*grid.h > l.room {
		l.stopped, l.summary.CutShort = true, true
		return
	}
	l.room -= grid.w * grid.h
	for i := int64(0); i < grid.w*grid.h && !l.stopped; i++ {
		l.report(name(i%grid.w, i/grid.w), crawl.HopEmbed)
	}
}

// A number is read from JSON or XML, with or without quotes. What is no whole number above zero counts as zero.
type number int64

func (n *number) UnmarshalText(text []byte) error {
	if value, err := strconv.ParseFloat(string(bytes.Trim(text, "\" \t\r\n")), 64); err == nil && value >= 1 {
		*n = number(min(value, maxPixels))
	}
	return nil
}

func (n *number) UnmarshalJSON(text []byte) error { return n.UnmarshalText(text) }

func sizeOf(w, h number) size { return size{int64(w), int64(h)} }
