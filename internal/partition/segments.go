package partition

// A few lines of a manifest can name a hundred thousand segments that do not exist. Once many of a track's in a row are missing,
// only a sample of the rest is asked for, until one of those is served. The others are put off to the end of their host's queue. Of them, those are
// asked for that lay shortly before such a sample, or before the track's end. The rest fail, so the crawl warns and a retry asks for them.
// Only the holder's memory has the counts.

import (
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/links"
)

const (
	maxMissingSegments, segmentSample = 500, 64
	maxTracks, trackBytes             = 256, 200

	// The odds are one in a thousand that so many segments have no sample among them.
	segmentsBeforeSample = 7 * segmentSample
	maxGapEnds           = 16 // of a track. Beyond them, all of its segments are asked for
)

// missingSegments has the tracks of which some are missing.
type missingSegments map[uint64]*track

type track struct {
	missing int // in a row
	skipped int
	gapEnds []int // how many had been skipped each time that a sample was served
}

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

func (m missingSegments) of(e crawl.Entry) *track {
	if len(m) == 0 {
		return nil
	}
	return m[trackOf(e)]
}

func (m *missingSegments) note(e crawl.Entry, status int32) {
	switch t, isMissing := m.of(e), status == http.StatusNotFound || status == http.StatusGone; {
	case t == nil:
		if isMissing {
			m.begin(trackOf(e))
		}
	case isMissing:
		t.missing++
	case t.skipped == 0:
		delete(*m, trackOf(e))
	default:
		if t.isSampled() {
			t.gapEnds = append(t.gapEnds, t.skipped)
		}
		t.missing = 0
	}
}

func (m *missingSegments) begin(key uint64) {
	if key == 0 {
		return
	}
	if *m == nil || len(*m) == maxTracks {
		*m = missingSegments{}
	}
	(*m)[key] = &track{missing: 1}
}

func (t *track) isSampled() bool {
	return t != nil && t.missing >= maxMissingSegments && len(t.gapEnds) < maxGapEnds
}

// mayHave reports whether the segment that was skipped after so many others may lie behind its gap.
func (t *track) mayHave(skipped int) bool {
	isNear := func(end int) bool { return skipped < end && end-skipped <= segmentsBeforeSample }
	return isNear(t.skipped) || slices.ContainsFunc(t.gapEnds, isNear)
}

// skipSegment reports whether it has put a task off, or given it up.
func (p *intake) skipSegment(now time.Time, t *task) bool {
	track := p.content.segments.of(t.item.Entry)
	if !track.isSampled() || digest(t.item.URL)%segmentSample == 0 || t.checkKey != 0 {
		return false
	}
	switch skipped, err := strconv.Atoi(t.item.Details.Get(crawl.Skipped)); {
	case err != nil:
		item := t.item
		item.Details = item.Details.With(crawl.Skipped, strconv.Itoa(track.skipped))
		track.skipped++
		p.frontier.PutOff(item)
		p.hosts.drop(t)
	case track.mayHave(skipped):
		return false
	default:
		p.tally.fail(now, t, crawl.FailFetch, "hundreds of the film's segments before it are missing")
	}
	return true
}
