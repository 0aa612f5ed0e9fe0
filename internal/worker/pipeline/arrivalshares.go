package pipeline

import (
	"sync"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxShares bounds what arrivalShares remembers. To forget only means that pages are searched again.
const maxShares = 20_000

// arrivalShares divides the pages of the crawls that were moved in among a run's seeds. Otherwise each seed of a site would search all its pages.
// A seed keeps its share, since its result may be lost. If the run never saves that seed, the next run that does will search again.
type arrivalShares struct {
	mu    sync.Mutex
	seeds map[arrivalShare]uint32
}

// An arrivalShare is the pages of a registered domain that one crawl.Scope.SeedKey covers, or else that the scope does.
type arrivalShare struct {
	domain, seedKey string
	ofScope         bool
}

// of tells which of the pages at its domain a seed must search. It returns nil if other seeds have taken them all.
// The scope alone would not do, since it lacks the seeds of lists.
func (a *arrivalShares) of(seed crawl.Entry, scope *crawl.Scope) func(page string) bool {
	domain, own := crawl.RegisteredDomain(weburl.Host(seed.URL)), scope.SeedKey(seed.URL)
	hasScope, hasOwn := a.take(arrivalShare{domain: domain, ofScope: true}, seed.Seed), a.take(arrivalShare{domain: domain, seedKey: own}, seed.Seed)
	if !hasScope && !hasOwn {
		return nil
	}
	isOwn := func(key []byte) bool { return string(key) == own }
	return func(page string) bool {
		return hasScope && scope.Covers(page) || hasOwn && scope.CoveredBy([]byte(page), isOwn)
	}
}

func (a *arrivalShares) take(share arrivalShare, seed uint32) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if owner, isTaken := a.seeds[share]; isTaken {
		return owner == seed
	}
	if a.seeds == nil || len(a.seeds) == maxShares {
		a.seeds = map[arrivalShare]uint32{}
	}
	a.seeds[share] = seed
	return true
}
