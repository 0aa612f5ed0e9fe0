package novelty

// This file spares most pages of a large site the cost of a sketch. A lane is the URLs of one folder and depth. Once
// many of its pages in a row have had something new it is calm; only a sample of its pages is then
// read, and the others pass for fresh, so this can cost no page. One dull page in the sample ends the calm.

import (
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A lane is calm after calmPages, and then one page in sampleOf is read.
const calmPages, sampleOf = 32, 16

// A page with richMarks that are new counts as richWeight pages.
const richMarks, richWeight = 48, 8

// laneOf returns the key of a URL's lane. It is zero for a URL that must always be read, because its query may be a filter's or a session's.
func laneOf(url string) uint64 {
	path, query, _ := strings.Cut(weburl.RequestURI(url), "?")
	name, value, _ := strings.Cut(query, "=")
	if strings.Trim(value, "0123456789") != "" {
		return 0
	}
	path = strings.Trim(path, "/")
	lane := mix(uint64(strings.Count(path, "/")), xxh3.HashString(name))
	if folder, _, ok := strings.Cut(path, "/"); ok {
		lane = mix(lane, xxh3.HashString(strings.Trim(folder, "0123456789")))
	}
	return mix(xxh3.HashString(weburl.Host(url))+laneKey, lane)
}

// Brief returns the details with which an entry is to be fetched. They say whether its response needs reading.
func (t *Tracker) Brief(e crawl.Entry) crawl.Details {
	parent, lane := decodeTrail(e.Details.Get(crawl.Trail)), laneOf(e.URL)
	parent.calm = 0
	mayPass := lane != 0 && parent.grade != barren && xxh3.HashString(e.URL)%sampleOf != 0
	if mayPass && t.scores.get(lane) == calmPages {
		parent.calm = 1
	}
	return e.Details.With(crawl.Trail, parent.encode())
}

// NeedsReading reports whether a Sketcher must read a response. If not, a page that was served may have the sketch Unread.
func NeedsReading(e crawl.Entry) bool { return decodeTrail(e.Details.Get(crawl.Trail)).calm == 0 }

// Unread returns the sketch of a page that passes for fresh.
func Unread() Sketch { return (&sketch{flags: isUnread}).encode() }

// countForLane takes a page that has been read.
func (t *Tracker) countForLane(p *page) {
	switch lane := laneOf(p.Entry.URL); {
	case lane == 0:
	case p.own.grade == fresh && p.newMarks >= richMarks:
		t.addScore(lane, richWeight, calmPages)
	case p.hasNewWords, p.own.grade == numbered && t.marks.add(mix(lane, uint64(p.template))):
		t.addScore(lane, 1, calmPages)
	default:
		t.scores.put(lane, 0)
	}
}
