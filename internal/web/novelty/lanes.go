package novelty

// This file spares most pages of a large site the cost of a sketch. A lane is the URLs of one folder and depth. Once
// many of its pages in a row have had something new it is calm, and trails say so. Only a sample of its pages is then
// read, and the others pass for fresh, so this can cost no page. One dull page in the sample ends the calm.

import (
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A lane is calm after calmPages, and then one page in sampleOf is read.
const calmPages, sampleOf = 32, 16

// laneOf returns zero for a URL that must always be read, because its query may be a filter's or a session's.
func laneOf(url string) uint16 {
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
	return max(uint16(lane), 1)
}

// NeedsReading reports whether a Sketcher must read a response. If not, a page that was served may have the sketch Unread.
func NeedsReading(e crawl.Entry) bool {
	parent := decodeTrail(e.Details.Get(crawl.Trail))
	calm := parent.calm
	if calm == 0 || parent.grade == barren || xxh3.HashString(e.URL)%sampleOf == 0 {
		return true
	}
	lane := laneOf(e.URL)
	return lane == 0 || lane != uint16(calm) && lane != uint16(calm>>16)
}

// Unread returns the sketch of a page that passes for fresh.
func Unread() Sketch { return (&sketch{flags: isUnread}).encode() }

// calmLanes counts a page for its lane, and returns the site's latest two that are calm.
func (t *Tracker) calmLanes(p *page) uint32 {
	lane, latestKey := uint32(laneOf(p.Entry.URL)), p.key(laneKey, 0)
	latest := uint32(t.scores.get(latestKey))
	if lane == 0 || p.flags&isUnread != 0 {
		return latest
	}
	others := latest & 0xffff // without this lane
	if others == lane {
		others = latest >> 16
	}
	key := p.key(laneKey, uint64(lane))
	if p.own.grade == fresh || p.own.grade == numbered && t.marks.add(mix(key, uint64(p.template))) {
		if t.addScore(key, 1, calmPages); t.scores.get(key) == calmPages {
			latest = others<<16 | lane
		}
	} else if t.scores.put(key, 0); lane == latest&0xffff || lane == latest>>16 {
		latest = others
	}
	t.scores.put(latestKey, int(latest))
	return latest
}
