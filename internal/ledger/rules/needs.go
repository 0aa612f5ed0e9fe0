package rules

// A crawl that reads its collection comes to need records of other crawls as it goes, and its head says which. Until
// it stops, it may also have found some that it has not committed yet. It finds none in a crawl that has been deleted.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// readersGrace is how long a deleted crawl waits for the readers of other collections. It, or they, may just have been moved.
	readersGrace = 10 * time.Minute
	// clockSlack is far more than two coordinators' clocks differ.
	clockSlack = time.Minute
)

func (s *State) indexNeeds(id string, old, head *wire.Head) {
	was, now := old.GetPosition().GetNeeds(), head.GetPosition().GetNeeds()
	if slices.EqualFunc(was, now, func(a, b *wire.Need) bool { return a.Crawl == b.Crawl }) {
		return
	}
	for _, need := range was {
		s.catalog.needers.edit(need.Crawl, id, (*sortedSet).remove)
	}
	for _, need := range now {
		s.catalog.needers.edit(need.Crawl, id, (*sortedSet).add)
	}
}

// waitsToRetire reports whether a crawl has a base, or needs a crawl, that stays in the ledger. See bases.go.
func (s *State) waitsToRetire(c *crawlState, leaving map[string]bool) bool {
	stays := func(id string) bool { return s.crawls[id] != nil && !leaving[id] }
	return stays(c.spec.Base()) || slices.ContainsFunc(c.head.GetPosition().GetNeeds(), func(need *wire.Need) bool { return stays(need.Crawl) })
}

// mayComeToBeNeeded reports whether a crawl is running that may have read the collection before another was deleted.
func (s *State) mayComeToBeNeeded(kept *wire.KeptCrawl, now time.Time) bool {
	return slices.ContainsFunc(s.catalog.readers[kept.Tenant], func(id string) bool {
		c := s.crawls[id]
		return (c.state() == crawl.Running || c.head.GetHolder() != "") && c.record.Created < kept.At+int64(clockSlack) &&
			(c.record.Collection == kept.Collection || now.UnixNano() < kept.At+int64(readersGrace))
	})
}
