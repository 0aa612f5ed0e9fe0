package backlogs

// Under a max_depth, what a page leads to depends on the shortest way to it, and its record has only the first.
// A crawl reads the page again when it finds a shorter way. If the crawl ends before that, the way goes into the backlog,
// although the page is saved. The next run then meets the page with more depth left, and looks at its links again.

import (
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
)

// Depths says what a shorter way to one of an ended crawl's pages may be worth.
type Depths int

// Each includes the one before.
const (
	DepthsAreIdle Depths = iota // nothing, since the crawl has followed every link whatever its depth
	DepthsMatter                // max_depth has left links out
	DepthsAreOpen               // the crawl was cut short, so it may not have taken up the shorter ways in the backlog either
)

// DepthsOf returns those of a crawl.
func DepthsOf(spec *crawl.Spec, coverage archive.Coverage) Depths {
	switch {
	case !spec.Scope.MindsDepth():
		return DepthsAreIdle
	case coverage.Cut:
		return DepthsAreOpen
	case coverage.ReachedDepth():
		return DepthsMatter
	}
	return DepthsAreIdle
}

// liesDeeperThan compares a record with a link whose depth counts from so many steps before the crawl's seeds.
func (o *outcome) liesDeeperThan(way crawl.Entry, lead uint32) bool {
	return !way.IsEmbed() && o.way.Depth+lead > way.Depth
}

func (m *merger) findShortest() {
	m.shortest = map[Key]crawl.Entry{}
	for _, ways := range [][]crawl.Entry{m.Queued, m.Aside, m.BetterWays} {
		for _, way := range ways {
			key := keyOf(way.URL, way.IsEmbed())
			if known, has := m.shortest[key]; !way.IsSeed() && !way.IsPassed() && (!has || way.Depth < known.Depth) {
				m.shortest[key] = way
			}
		}
	}
}

// shortestTo returns the shortest way that the crawl has found to a way's URL.
func (m *merger) shortestTo(way crawl.Entry) crawl.Entry {
	if known, has := m.shortest[keyOf(way.URL, way.IsEmbed())]; has && known.Depth < way.Depth {
		way = known
	}
	// Of a way to a URL that has gone wrong, the crawl has kept only the depth.
	if depth, has := m.Shallower[crawl.RetryKey(way.URL)]; has && 0 < depth && depth < way.Depth && m.Retry == nil {
		way.Path = strings.Replace(way.Path, string(crawl.HopLink), "", int(way.Depth-depth))
		way.Depth = depth
	}
	return way
}

// shortensEntry reports whether an open link is shorter than the way that the backlog has to its URL.
func (m *merger) shortensEntry(way crawl.Entry) bool {
	old := m.old[keyOf(way.URL, false)].decode()
	return old != nil && !way.IsEmbed() && m.isOpen(way) && way.Depth+m.Lead < old.Depth
}
