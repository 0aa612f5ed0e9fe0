package rules

// A crawl that reads its collection comes to need records of other crawls as it goes, and its head says which. Until
// it stops, it may also have found some that it has not committed yet. It finds none in a crawl that has been deleted.

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// readersGrace is how long a deleted crawl waits for the readers of other collections. It, or they, may just have been moved.
	readersGrace = 10 * time.Minute
	// clockSlack is far more than two coordinators' clocks differ.
	clockSlack = time.Minute
	// A reader yields at most once in yieldRest. It does so for a run that keep_days has deleted only after prunedPatience.
	yieldRest, prunedPatience = 10 * time.Minute, 6 * time.Hour
)

func (s *Catalog) indexNeeds(id string, old, head *wire.Head) {
	was, now := old.GetPosition().GetNeeds(), head.GetPosition().GetNeeds()
	if slices.EqualFunc(was, now, func(a, b *wire.Need) bool { return a.Crawl == b.Crawl }) {
		return
	}
	for _, need := range was {
		s.needers.edit(need.Crawl, id, (*sortedSet).remove)
	}
	for _, need := range now {
		s.needers.edit(need.Crawl, id, (*sortedSet).add)
	}
}

// retiringWith returns a crawl and all in the ledger that must retire no later than it, since it has them as its base or needs them: see bases.go.
// It leaves out those that are leaving, and returns instead one that may not leave, if there is any.
// Crawls that have run at the same time can wait for each other.
func (s *Catalog) retiringWith(id string, leaving, may map[string]bool) (_ []string, stays string) {
	group, seen := []string{id}, map[string]bool{id: true}
	add := func(id string) {
		if s.crawls.byID[id] != nil && !leaving[id] && !seen[id] {
			group, seen[id] = append(group, id), true
		}
	}
	for i := 0; i < len(group); i++ {
		if !may[group[i]] {
			return nil, group[i]
		}
		c := s.crawls.byID[group[i]]
		add(c.spec.Base())
		for _, need := range c.head.GetPosition().GetNeeds() {
			add(need.Crawl)
		}
	}
	return group, ""
}

// mayComeToBeNeeded reports whether a crawl is running that may have read the collection before another was deleted.
func (s *Catalog) mayComeToBeNeeded(kept *wire.KeptCrawl, now time.Time) bool {
	return slices.ContainsFunc(s.readers[kept.Tenant], func(id string) bool { return s.crawls.byID[id].mayHaveRead(kept, now) })
}

// mayHaveRead is false if the crawl's holder has begun later, since a holder begins with only what has been committed.
// A divided crawl's parts may have committed needs that its root has yet to adopt, whoever holds them.
func (c *crawlState) mayHaveRead(kept *wire.KeptCrawl, now time.Time) bool {
	began, reads := max(c.record.Created, c.head.HeldSince*int64(time.Second)), c.state() == crawl.Running || c.head.GetHolder() != ""
	if c.isDivided() {
		began, reads = c.record.Created, true
	}
	return reads && began < kept.At+int64(clockSlack) &&
		(c.record.Collection == kept.Collection || now.UnixNano() < kept.At+int64(readersGrace))
}

// blockingReaders returns the crawls that alone keep a deleted one from being examined, and that a new holder would free of that.
func (s *Catalog) blockingReaders(now time.Time, minds func(*wire.KeptCrawl, *crawlState) bool) map[string]*crawlState {
	readers := map[string]*crawlState{}
	for id, kept := range s.doubted {
		if now.UnixNano() < kept.At+int64(clockSlack+time.Second) || s.mayHaveRetries(id) || s.awaitsRetirement(id) {
			continue
		}
		for _, reader := range s.readers[kept.Tenant] {
			if c := s.crawls.byID[reader]; s.workers.leases[c.head.Holder] != nil && !c.isDivided() && c.mayHaveRead(kept, now) && minds(kept, c) {
				readers[reader] = c
			}
		}
	}
	return readers
}

// RestartReaders has some of the crawls that alone keep a deleted one begin again from their heads. It is for a store that
// is full, where they can neither commit what they may need of that, nor end, until it has made room.
func (s *Catalog) RestartReaders(t *Tx) {
	for id := range s.blockingReaders(t.env.Now, func(*wire.KeptCrawl, *crawlState) bool { return true }) {
		if !t.Full() {
			head := copyHead(s.crawls.crawl(t, id).head)
			s.workers.handOver(t, head, s.workers.leases[head.Holder])
			t.put(keyHead+id, head)
		}
	}
}

// AskReadersToYield is RestartReaders for a store that has room. Each holder commits all that it has, and releases its crawl
// as for a suspension. The crawl stays running, and its next holder knows nothing of the deleted crawl.
func (s *Catalog) AskReadersToYield(t *Tx) {
	now := t.env.Now
	minds := func(kept *wire.KeptCrawl, c *crawlState) bool {
		hasWaited := !s.staysPruned(kept) || now.UnixNano() > kept.At+int64(prunedPatience)
		return hasWaited && !kept.Thinned && c.record.Collection == kept.Collection
	}
	for id, c := range s.blockingReaders(now, minds) {
		if !t.Full() && c.state() == crawl.Running && !c.mustYield() && now.UnixNano() > c.record.YieldAsked+int64(yieldRest) {
			record := proto.CloneOf(s.crawls.crawl(t, id).record)
			record.YieldToken, record.YieldAsked = c.head.Token, now.UnixNano()
			s.crawls.putCrawl(t, id, record, c.head)
		}
	}
}

func (c *crawlState) mustYield() bool {
	return c.record.YieldAsked != 0 && c.record.YieldToken == c.head.Token
}
