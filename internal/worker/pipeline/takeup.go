package pipeline

// This file carries out the rounds in which a watch takes up its collection's backlog: see package archive/backlogs.

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A run waits for up to backlogPatience until the backlog has the crawls that have ended before it. If it goes on without them, nothing is lost.
const backlogPatience, backlogPoll = 10 * time.Second, 100 * time.Millisecond

// listedCrawls is what a run has learnt of its backlog for the sake of its seeds, of which it may have thousands.
type listedCrawls struct {
	once sync.Once
	mark string // in the heads of the crawls that the backlog has. It is empty if the backlog is lost

	located  sync.Once
	arrivals map[string]int64 // as in wire.Backlog
	shares   arrivalShares
}

// arrivals returns the crawls that were moved in after their end.
func (s *sifter) arrivals() map[string]int64 {
	s.listed.located.Do(func() { s.listed.arrivals = s.locateBacklog().GetArrivals() })
	return s.listed.arrivals
}

// backlogMark returns that mark. Its first call waits until the backlog has a seed's earlier runs, since it would otherwise search them.
func (s *sifter) backlogMark(runs []collection.Capture) string {
	s.listed.once.Do(func() {
		_, s.listed.mark = s.readBacklog(s.awaitBacklog(func(id string) bool {
			return slices.ContainsFunc(runs, func(c collection.Capture) bool { return c.Crawl == id })
		}))
	})
	return s.listed.mark
}

// awaitBacklog locates the backlog once it has those of the crawls that have ended by now which matter.
func (s *sifter) awaitBacklog(matters func(crawl string) bool) *wire.CollectionManifest {
	m, patience := s.locateBacklog(), backlogPatience
	if limit := s.terms.Spec.Limits.MaxSeconds; limit != nil {
		patience = time.Duration(min(patience.Seconds(), float64(*limit)/4) * float64(time.Second))
	}
	due, end := m.GetBacklogDue(), time.Now().Add(patience)
	isAwaited := func(id string) bool { return matters(id) && slices.Contains(m.GetBacklogDue(), id) }
	for slices.ContainsFunc(due, isAwaited) && time.Now().Before(end) && wait.Sleep(s.ctx, backlogPoll) {
		m = s.locateBacklog()
	}
	return m
}

// locateBacklog returns nil if the crawl is in no collection any more.
func (s *sifter) locateBacklog() (m *wire.CollectionManifest) {
	s.persist(func(ctx context.Context) (err error) {
		m, err = s.shared.cfg.Backlogs(ctx, s.opts.Crawl, s.opts.Tenant, s.terms.Spec.Collection)
		return err
	})
	return m
}

// A backlogKey names a list, as it is after some crawls have left.
type backlogKey struct{ list, claims, leavers string }

func keyOfBacklog(m *wire.CollectionManifest) backlogKey {
	if len(m.GetLeavers()) == 0 {
		return backlogKey{list: m.GetBacklog().GetObject()}
	}
	return backlogKey{m.Backlog.GetObject(), m.Claims.GetObject(), strings.Join(m.Leavers, " ")}
}

// readBacklog returns no mark if the list is lost. A list that is missing may only have been replaced since it was located.
// It reopens claims as the leader will when it next changes the list.
func (s *sifter) readBacklog(m *wire.CollectionManifest) (_ backlogs.List, mark string) {
	cache := s.shared.cfg.Index.Cache()
	for failed := (backlogKey{}); keyOfBacklog(m) != (backlogKey{}); m = s.locateBacklog() {
		key := keyOfBacklog(m)
		if list, ok := cache.Get(key).(backlogs.List); ok {
			return list, m.BacklogMark
		}
		list, hasList := s.readList(m.Backlog)
		hasClaims := true
		if len(m.Leavers) > 0 {
			var claims backlogs.List
			claims, hasClaims = s.readList(m.Claims)
			list, _ = backlogs.Reopen(list, claims, m.Leavers)
		}
		if hasList && hasClaims {
			cache.Put(key, list, int64(len(list)))
			return list, m.BacklogMark
		} else if key == failed {
			return list, ""
		}
		failed = key
	}
	return nil, m.GetBacklogMark()
}

func (s *sifter) readList(ref *wire.Ref) (list backlogs.List, ok bool) {
	s.persist(func(ctx context.Context) (err error) {
		list, err = backlogs.Read(ctx, s.shared.cfg.Store, ref)
		ok = err == nil
		return err
	})
	return list, ok
}

// TakeUp carries out a round in the background.
func (p *Pipeline) TakeUp(round *partition.BacklogRound) {
	go p.asBacklog(1, func() {
		s := &sifter{p, round.Terms, p.collection(&round.Terms.Spec), new(wire.Result), map[string]bool{}}
		pick := s.pick(round)
		var settled []backlogs.Key
		for rest := pick.Entries; len(rest) > 0; {
			n := 1
			for n < len(rest) && areSiblings(rest[0], rest[n]) {
				n++
			}
			settled, rest = append(settled, s.takeUp(rest[:n], round.SeedOf(rest[0]))...), rest[n:]
		}
		if p.ctx.Err() == nil {
			round.End(pick, s.result, settled)
		}
	})()
}

func (s *sifter) pick(round *partition.BacklogRound) (pick backlogs.Pick) {
	located := s.awaitBacklog(func(string) bool { return round.OnlyEmbeds }) // Only the first round waits.
	list, _ := s.readBacklog(located)
	round.Secrets = located.GetSecrets()
	defer s.memory.Charge(memory.Records, int64(len(list))).Release()
	s.match(func(m crawl.Matcher, proceed func() bool) {
		scope := s.terms.Scope.MatchingWith(m)
		if scope.Listed() || scope.HasPatterns() {
			round.Reaches = func(url string) bool {
				return scope.Listed() && round.HasSeedAt(weburl.Origin(url)) || scope.Includes(url)
			}
		}
		pick = round.Pick(list, func(e *backlogs.Entry) bool {
			page, link := backlogs.LastStep(backlogs.WayOf(e))
			_, skip := scope.Admit(page, link)
			return skip == ""
		}, proceed)
	})
	return pick
}

// areSiblings reports whether two entries have the same way, so that they can be looked up together.
func areSiblings(a, b *backlogs.Entry) bool {
	return a.Via == b.Via && a.Path == b.Path && a.Depth == b.Depth && a.Seeds == b.Seeds && a.Seed == b.Seed && a.SeedKey == b.SeedKey &&
		a.Charset == b.Charset && a.Since == b.Since && a.DoubtedIn == b.DoubtedIn && slices.Equal(a.Crawls, b.Crawls)
}

// takeUp adds siblings to the result as links of their page. It returns the keys of those that the collection has.
func (s *sifter) takeUp(siblings []*backlogs.Entry, seed uint32) (settled []backlogs.Key) {
	first := siblings[0]
	page, _ := backlogs.LastStep(backlogs.WayOf(first))
	page.Seed = seed
	var links crawl.LinksBuilder
	s.match(func(m crawl.Matcher, proceed func() bool) {
		for i := 0; i < len(siblings) && proceed(); i++ {
			_, link := backlogs.LastStep(backlogs.WayOf(siblings[i]))
			link, _ = s.terms.Scope.MatchingWith(m).Admit(page, link) // It says whether the frontier must check the link.
			links.AddLink(link)
		}
	})
	found := &wire.Result{Links: asBacklog(links.Links()), Charset: first.Charset}
	s.has = s.has.After(first.DoubtedIn)
	s.mending(first.Crawls, time.Unix(0, first.Since), func() { s.addLeftover(page, found) })
	lacking := map[string]bool{}
	for link := range crawl.Links(found.Links).Each() {
		lacking[string(link.URL)] = true
	}
	for _, e := range siblings {
		if !lacking[e.Url] {
			settled = append(settled, backlogs.KeyOf(e))
		}
	}
	return settled
}
