package rules_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// A shelf is a book with a collection.
type shelf struct {
	*book
	in *wire.CollectionRecord
}

func newShelf(t *testing.T) *shelf {
	s := &shelf{book: newBookOfTenants(t, 1000, nil)}
	s.newCollection()
	return s
}

func (s *shelf) newCollection() {
	s.ids++
	s.in = &wire.CollectionRecord{Id: fmt.Sprint("collection", s.ids), Tenant: "library", Name: "news"}
	s.do(func(state *rules.State, t *rules.Tx) { s.check(state.Collections.Create(t, s.in, "")) })
}

// change makes the site with a number so, or with an empty scope removes it.
func (s *shelf) change(n int, scope, every string) rules.SiteChange {
	own, id := site.New(fmt.Sprintf("http://s%d.test/", n)), fmt.Sprintf("%s-site%04d", s.in.Id, n)
	old, _ := s.Sites.Get(s.in.Id, id)
	if own.Scope.Kind, own.Every = scope, every; scope == "" {
		return rules.SiteChange{ID: id, Old: old.Record}
	}
	return rules.SiteChange{ID: id, Old: old.Record, New: own.Record(s.in.Id), Shares: own.SharesRuns()}
}

func (s *shelf) decision(changes ...rules.SiteChange) func(*rules.State, *rules.Tx) {
	return func(state *rules.State, t *rules.Tx) { s.check(state.Sites.Change(t, s.in, "Ada", changes)) }
}

// runAll makes the runs that are due after a time, and finishes them. It returns their seeds, sorted.
func (s *shelf) runAll(after time.Duration, seedSaved bool) (seeds []string) {
	for s.do(s.dueRuns(after)); len(s.Schedules.Due(s.env.Now, unpaced)) > 0; {
		s.do(s.dueRuns(0))
	}
	running, _, _, err := s.Crawls.List(rules.Query{State: crawl.Running, Limit: 1000})
	s.check(err)
	for _, c := range running {
		if seeds = append(seeds, c.Spec.Seeds...); len(c.Spec.Seeds) > 200 || len(c.Spec.Seeds) > 1 && c.Spec.Scope.Kind != crawl.ScopePage {
			s.Fatalf("a crawl with the scope %s has %d seeds", c.Spec.Scope.Kind, len(c.Spec.Seeds))
		}
		s.finish(c.ID, seedSaved)
	}
	return slices.Sorted(slices.Values(seeds))
}

func (s *shelf) sweep() {
	for ids := s.Sites.Leftovers(50); len(ids) > 0; ids = s.Sites.Leftovers(50) {
		s.do(func(state *rules.State, t *rules.Tx) {
			for _, id := range ids {
				state.Sites.DropLeftover(t, id)
			}
		})
	}
}

// reload goes on from a State that was loaded, as after a restart or a restore.
func (s *shelf) reload() {
	var entries []kv.Entry
	for _, key := range slices.Sorted(maps.Keys(s.entries)) {
		entries = append(entries, s.entries[key])
	}
	s.env.Random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	load, err := s.PrepareLoad(entries, s.revision)
	s.check(err)
	load(s.env.Now)
}

func TestNoSinglePageMissesARunForAnotherHost(t *testing.T) {
	const pages = 190
	for _, slow := range []int{0, 77, pages - 1} {
		s, slowSeed := newShelf(t), fmt.Sprintf("http://s%d.test/", slow)
		for n := range pages {
			s.do(s.decision(s.change(n, crawl.ScopePage, "1m")))
		}
		seen := map[string]bool{}
		for round := range 12 {
			for s.do(s.dueRuns(2 * time.Hour)); len(s.Schedules.Due(s.env.Now, unpaced)) > 0; {
				s.do(s.dueRuns(0))
			}
			running, _, _, err := s.Crawls.List(rules.Query{State: crawl.Running, Limit: 1000})
			s.check(err)
			if waiting := slices.DeleteFunc(slices.Clone(running), func(c rules.Crawl) bool { return !slices.Contains(c.Spec.Seeds, slowSeed) }); len(waiting) != 1 {
				t.Fatalf("the slow host holds %d places in round %d", len(waiting), round)
			}
			var healthy []string
			for _, c := range slices.DeleteFunc(running, func(c rules.Crawl) bool { return seen[c.ID] }) {
				seen[c.ID], healthy = true, append(healthy, c.Spec.Seeds...)
				if !slices.Contains(c.Spec.Seeds, slowSeed) {
					s.finish(c.ID, true)
				} else if round > 9 {
					t.Fatalf("the slow host still gets more runs in round %d", round)
				}
			}
			healthy = slices.DeleteFunc(healthy, func(seed string) bool { return seed == slowSeed })
			if slices.Sort(healthy); len(healthy) != pages-1 || len(slices.Compact(healthy)) != pages-1 {
				t.Fatalf("round %d has runs for %d of %d healthy pages", round, len(healthy), pages-1)
			}
			s.reload()
		}
	}
}

func TestEachSiteThatIsDueIsInOneRunHoweverTheSitesHaveChanged(t *testing.T) {
	for seed := range uint64(3) {
		s, random, due := newShelf(t), rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
		for round := range 24 {
			var changes []rules.SiteChange
			for _, n := range random.Perm(400)[:rules.SitesPerTxn] {
				scope, every := crawl.ScopePage, "1m"
				if random.IntN(5) == 0 {
					scope, every = []string{"", crawl.ScopePage, crawl.ScopeHost}[random.IntN(3)], []string{site.Never, "1m", "2m"}[random.IntN(3)]
				}
				changes, due[fmt.Sprintf("http://s%d.test/", n)] = append(changes, s.change(n, scope, every)), scope != "" && every != site.Never
			}
			late := s.plan(s.decision(changes...))
			s.do(s.decision(changes...))
			s.do(s.decision(changes...)) // It was not told that the first try has landed.
			if s.write(late) {
				t.Fatalf("seed %d: a late try holds", seed)
			}
			[]func(){s.sweep, s.reload, func() {}}[random.IntN(3)]()
			maps.DeleteFunc(due, func(_ string, is bool) bool { return !is })
			if got, want := s.runAll(2*time.Hour, true), slices.Sorted(maps.Keys(due)); !slices.Equal(got, want) {
				t.Fatalf("seed %d, round %d: the runs have the seeds\n%v, want\n%v", seed, round, got, want)
			}
		}
		if shared := slices.DeleteFunc(s.Schedules.List(rules.Query{Limit: 1000}), func(s rules.Schedule) bool { return s.Record.Site.Url != "" }); len(shared) != 3 {
			t.Errorf("seed %d: the single pages have %d schedules, want two for 1m and one for 2m", seed, len(shared))
		}
	}
}

func TestNoRunIsMadeOfASiteThatHasJustBeenRemoved(t *testing.T) {
	for _, scope := range []string{crawl.ScopePage, crawl.ScopeHost} {
		s := newShelf(t)
		s.do(s.decision(s.change(1, scope, "1m"), s.change(2, scope, "1m")))
		run := s.plan(s.dueRuns(time.Hour))
		s.do(s.decision(s.change(1, "", "")))
		if s.write(run) {
			t.Errorf("%s: the run holds", scope)
		}
	}
}

func TestADeletedCollectionsSitesAreNeverRunAndLeaveNoKey(t *testing.T) {
	s := newShelf(t)
	s.do(s.decision(s.change(1, crawl.ScopePage, "1m"), s.change(2, crawl.ScopeHost, "1m"), s.change(3, crawl.ScopeHost, site.Never)))
	old, add := s.in, s.plan(s.decision(s.change(4, crawl.ScopeHost, "1m")))
	s.do(func(state *rules.State, t *rules.Tx) { s.check(state.Collections.Delete(t, s.in)) })
	s.newCollection()
	s.reload()
	if _, err := s.Sites.At(old.Id, "http://s2.test/"); !errors.Is(err, rules.ErrNoSite) || s.write(add) || len(s.Schedules.List(rules.Query{Limit: 9})) > 0 {
		t.Errorf("its sites are still shown, or can be added: %v", err)
	}
	if seeds := s.runAll(time.Hour, true); len(seeds) > 0 {
		t.Errorf("the new collection of that name gets runs of %v", seeds)
	}
	if !s.RemainsOf("library", 1).HasSites {
		t.Error("the tenant seems to have no sites before they are dropped")
	}
	if s.sweep(); s.RemainsOf("library", 1).HasSites {
		t.Error("the tenant is still charged for sites")
	}
	for key := range s.entries {
		if strings.HasPrefix(key, "schedule/") || strings.HasPrefix(key, "runs/") || strings.HasPrefix(key, "sites/") {
			t.Errorf("%s stays", key)
		}
	}
}

func TestASiteShowsOnlyCrawlsThatItWasIn(t *testing.T) {
	s := newShelf(t)
	want := func(n int, last, good string) {
		t.Helper()
		found, err := s.Sites.Get(s.in.Id, s.change(n, "", "").ID)
		if s.check(err); found.Last.GetCrawl() != last || found.Good.GetCrawl() != good {
			t.Errorf("site %d shows %v and %v, want %q and %q", n, found.Last, found.Good, last, good)
		}
	}
	run := func(seedSaved bool) string {
		s.runAll(2*time.Hour, seedSaved)
		return fmt.Sprintf("crawl%04d", s.ids)
	}
	s.do(s.decision(s.change(1, crawl.ScopePage, "1m")))
	first := run(true)
	s.do(s.decision(s.change(2, crawl.ScopePage, "1m")))
	want(1, first, first)
	want(2, "", "")
	second := run(false)
	want(1, second, first)
	want(2, second, "")
	s.do(s.decision(s.change(1, crawl.ScopeHost, site.Never)))
	third := run(true)
	want(1, second, first)
	want(2, third, third)
	s.do(func(state *rules.State, t *rules.Tx) { s.check(state.Catalog.Delete(t, s.crawl(third), -1)) })
	want(2, "", "")
}
