package frontier

// A seed or a queued link that an exclusion matches has failed, but no page will bring it back when the exclusion is lifted. So it waits in a
// queue of its own, where it takes no memory and is not pending. After each lift the caller reviews that queue once.
// This file calls them all seeds, since they return without a page that links to them.

import (
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// excludedSeeds counts the seeds of that queue. A seed is in the queue, or on its way there through the sieve, until it has returned.
type excludedSeeds struct {
	ever     int64 // times that a seed was set aside
	returned int64
	queued   int64 // those that have passed the sieve, and have not returned
	toReview int64 // from the queue's front
}

// SetAside keeps an excluded seed for ReviewSeed. The caller must still call Done for its item.
// Of the URLs from FetchAgain it keeps only second tries. Any other gets a new key if it is added again, and would be saved twice.
func (f *Frontier) SetAside(seed crawl.Entry) {
	if strings.HasPrefix(seed.Details.Get(crawl.Spared), fetchedAgain) && !IsSecondTry(seed) {
		return
	}
	f.locked(func() {
		f.ranks.seeds.ever++
		f.queueAgain(seed, setAside)
	})
}

// CountSetAside returns how often a seed has been set aside.
func (f *Frontier) CountSetAside() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ranks.seeds.ever
}

// BeginSeedReview says that an exclusion was lifted. The frontier is not exhausted until ReviewSeed has seen each seed that is set aside.
func (f *Frontier) BeginSeedReview() {
	f.locked(func() {
		s := &f.ranks.seeds
		s.toReview = s.ever - s.returned
		f.delta.reviewBegun = f.delta.reviewBegun || s.toReview > 0
	})
}

// ReviewSeed judges the next seed that awaits a review, and reports whether one was in memory. If the seed is no longer
// excluded, it is queued again. It then counts as discovered a second time, since it has counted as failed.
func (f *Frontier) ReviewSeed(isExcluded func(url string) bool) (reviewed bool) {
	f.locked(func() {
		s := &f.ranks.seeds
		items, _ := f.takeFrom(f.hosts[setAsideQueue], int(min(s.toReview, 1)))
		for _, item := range items {
			if s.toReview, reviewed = s.toReview-1, true; isExcluded(item.URL) {
				f.queueAgain(item.Entry, setAside)
			} else {
				s.returned++
				f.addOwn(toFollow, returning(item.Entry))
			}
			f.done(item)
		}
	})
	return reviewed
}

// IsSecondTry reports whether an entry has come from FetchAgain for a failure that has a record, and is named after that record's seed.
// Each further addition of its URL finds the same record, and so the same key. So whatever drops it without a record must set it aside.
func IsSecondTry(e crawl.Entry) bool {
	failure, isAgain := strings.CutPrefix(e.Details.Get(crawl.Spared), fetchedAgain)
	failure, _, _ = strings.Cut(failure, returnsMark)
	_, err := strconv.ParseInt(failure, 10, 64)
	return isAgain && err == nil
}

// returnsMark stands between a second try's name and how often it has returned.
const returnsMark = "+"

// returning gives an entry that was set aside its next key.
func returning(e crawl.Entry) crawl.Entry {
	if !IsSecondTry(e) {
		return nextKey(e, true)
	}
	name, returns, _ := strings.Cut(e.Details.Get(crawl.Spared), returnsMark)
	n, _ := strconv.Atoi(returns) // Zero stands for none.
	e.Details = e.Details.With(crawl.Spared, name+returnsMark+strconv.Itoa(n+1))
	return underKey(e, 0, false)
}

func (s excludedSeeds) append(b []byte) []byte {
	return appendInt(appendInt(appendInt(appendInt(b, s.ever), s.returned), s.queued), s.toReview)
}

func (d *decoder) excludedSeeds() (s excludedSeeds) {
	s.ever = d.count()
	s.returned = d.upTo(s.ever)
	s.queued = d.upTo(s.ever - s.returned)
	s.toReview = d.upTo(s.ever - s.returned)
	return s
}
