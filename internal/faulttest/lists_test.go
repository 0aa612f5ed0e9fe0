package faulttest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func anyStorm(r *run, d *dice) { r.storm(d, stormFaults()) }

// useList gives the crawl so many seeds that they lie in a list, and a scope that only the last of
// them complete. A page's children are on other hosts, so the holder has to check nearly every link.
func (u *user) useList(d *dice) {
	for range pick(d, crawl.MaxInlineSeeds, 12*crawl.MaxInlineSeeds) {
		u.spec.Seeds = append(u.spec.Seeds, u.site.url(0))
	}
	for n := range u.site.hosts {
		u.spec.Seeds = append(u.spec.Seeds, u.site.url(n))
	}
	u.spec.Scope.Kind, u.spec.Scope.Include = pick(d, crawl.ScopeHost, crawl.ScopeDomain, crawl.ScopePrefix), []string{"//dead"}
}

func TestCrawlsOfSeedListsAreCompleteAmidAStormOfFaults(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, seeds(t)/2, func(r *run) {
		for _, u := range r.users {
			u.useList(r.dice)
		}
	}, anyStorm)
}

// Each crawl saves only its seeds, and is about to finish whenever its user adds the next.
func TestSeedsThatRaceTheFinishAreFetchedOrRefused(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, seeds(t)/2, func(r *run) {
		for _, u := range r.users {
			u.addSeedsOneByOne(r.dice.split())
		}
	}, anyStorm)
}

func (u *user) addSeedsOneByOne(d *dice) {
	u.spec.Scope.Kind, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages = crawl.ScopeHost, new(0), nil
	u.emptied, u.plan = true, nil // the rest of the site is not asked for
	added := map[string]bool{}
	for n := 1; n < u.site.pages; n++ {
		if u.site.kind(n) == moved || u.site.kind((n-1)/fanOut) == moved {
			continue
		}
		u.plan = append(u.plan, wish{d.between(0, 2*u.site.latency), func() {
			_, err := insist(u.c, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
				defer b.Confirm(ctx)
				return b.Crawls.AddSeeds(ctx, httpapi.Caller{Tenant: u.name, Key: fmt.Sprint(n)}, u.id, strings.NewReader(u.site.url(n)), "")
			})
			if err != nil && !errors.Is(err, ledger.ErrConflict) {
				u.c.breach("%s cannot add a seed: %v", u.name, err)
			}
			added[u.site.url(n)] = err == nil
		}})
	}
	u.plan = u.plan[:min(len(u.plan), 40)]
	u.judgeMore = func(final api.Crawl, saved, failed map[string]bool) {
		seeds := 1
		for url, confirmed := range added {
			if confirmed {
				seeds++
			}
			if confirmed != (saved[url] || failed[url]) {
				u.c.breach("%s was added to %s: %v, and is in its archive: %v", url, u.id, confirmed, !confirmed)
			}
		}
		if final.SeedCount != seeds {
			u.c.breach("%s counts %d seeds, and was given %d", u.id, final.SeedCount, seeds)
		}
	}
}

func TestLimitForEachHostIsExactAmidAStormOfFaults(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/2, func(r *run) {
		for _, u := range r.users {
			if r.dice.chance(0.5) {
				u.useList(r.dice)
			}
			u.spec.Limits.MaxPagesPerHost = new(int64(1 + r.dice.below(u.site.pages/u.site.hosts)))
			u.emptied, u.judgeMore = true, u.judgeHostLimit // which says what may be missing
		}
	}, anyStorm)
}

// judgeHostLimit checks that no host has too many pages apart from the targets of redirects, and that a link is missing only at a host that is full.
func (u *user) judgeHostLimit(final api.Crawl, saved, failed map[string]bool) {
	limit, pages := *u.spec.Limits.MaxPagesPerHost, map[string]int64{}
	for url := range saved {
		pages[weburl.Host(url)]++
	}
	targets := map[string]int64{}
	for n := 1; n < u.site.pages; n++ {
		if url := u.site.url(n); saved[url] && u.site.kind((n-1)/fanOut) == moved {
			targets[weburl.Host(url)]++
		}
	}
	for n := range u.site.pages {
		url, parent := u.site.url(n), (n-1)/fanOut
		linked := n == 0 || saved[u.site.url(parent)]
		isTarget := n > 0 && u.site.kind(parent) == moved
		excused := final.State == crawl.Cancelled || final.Reason != nil || u.excluded && u.site.kind(n) == optional
		if got := pages[weburl.Host(url)]; got-targets[weburl.Host(url)] > limit || linked && (got < limit || isTarget) && !saved[url] && !failed[url] && !excused {
			u.c.breach("%s has %d pages of the host of %s, and a limit of %d", u.id, got, url, limit)
			return
		}
	}
}
