package partition

// A few lines of a manifest can name a hundred thousand segments that do not exist. Once many of a track's in a row are missing,
// only a sample of the rest is asked for, until one of those is served. The others fail, so the crawl warns and a retry asks for them.
// Only the holder's memory has the counts.

import (
	"net/http"
	"path"
	"strings"
	"unicode"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/links"
)

const (
	maxMissingSegments, segmentSample = 500, 64
	maxTracks, trackBytes             = 256, 48
)

// missingSegments counts those in a row, by track.
type missingSegments map[uint64]int

// trackOf is the same for the files of a film whose names differ only in their last number. It is zero for any other URL.
func trackOf(e crawl.Entry) uint64 {
	if !e.IsEmbed() {
		return 0
	}
	name, _, _ := strings.Cut(e.URL, "?")
	extension := path.Ext(name)
	last := strings.LastIndexFunc(strings.TrimSuffix(name, extension), unicode.IsDigit)
	if last < strings.LastIndexByte(name, '/') || extension != ".m4s" && !links.IsFilm(e.Via, "") {
		return 0
	}
	return digest(e.Via + " " + strings.TrimRightFunc(name[:last], unicode.IsDigit) + " " + name[last+1:])
}

func (m *missingSegments) note(e crawl.Entry, status int32) {
	if status != http.StatusNotFound && status != http.StatusGone {
		if len(*m) > 0 {
			delete(*m, trackOf(e))
		}
	} else if track := trackOf(e); track != 0 {
		if *m == nil || len(*m) == maxTracks {
			*m = missingSegments{}
		}
		(*m)[track]++
	}
}

func (m missingSegments) givesUp(e crawl.Entry) bool {
	return len(m) > 0 && m[trackOf(e)] >= maxMissingSegments && digest(e.URL)%segmentSample != 0
}
