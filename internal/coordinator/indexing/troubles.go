package indexing

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// Work that has failed waits twice as long each time. A worker's death counts as deathWeight failures.
const (
	firstPause, longestPause = time.Second, time.Hour
	deathWeight              = 2
	longestPauseAfterDeath   = 24 * time.Hour
	// A page is skipped once it has been in hand at so many failures.
	skipBlame = 3
)

// troubles are what has gone wrong with the jobs of one collection: by crawl, and for merges under "".
//
// Most workers that die during a job die of something else, but a page may have killed it. So that portion is read again
// carefully: page by page, each announced to the leader first, and read in the process that reads PDFs. A page is skipped once that
// process has ended three times during it, since other tenants' PDFs can end it too. So is one during which two more workers die all the same.
type troubles map[string]*trouble

type trouble struct {
	failures int // in a row
	until    time.Time

	doubted  []*wire.Portion // during which a worker has died
	blame    map[int64]int   // by the offsets of pages
	skip     []int64         // those that have skipBlame
	isDeadly bool            // one of those has killed workers
}

func (all troubles) of(t *task) *trouble {
	crawl := t.Portion.GetCrawl()
	if all[crawl] == nil {
		all[crawl] = &trouble{blame: map[int64]int{}}
	}
	return all[crawl]
}

func (all troubles) restsUntil(crawl string) time.Time {
	if t := all[crawl]; t != nil {
		return t.until
	}
	return time.Time{}
}

// accuse reports whether the page at an offset is skipped from now on.
func (t *trouble) accuse(offset int64, weight int) bool {
	if t.blame[offset] += weight; t.blame[offset] < skipBlame {
		return false
	}
	t.skip = append(t.skip, offset)
	return true
}

// noteFailure returns for how long the work rests. The offset is that of the page in hand, or zero.
func (all troubles) noteFailure(t *task, offset int64) time.Duration {
	known := all.of(t)
	if offset > 0 && known.accuse(offset, 1) && !known.isDeadly {
		known.failures = 0
	}
	pause := wait.Backoff(known.failures, firstPause, longestPause)
	known.failures, known.until = known.failures+1, time.Now().Add(pause)
	return pause
}

// noteSuccess forgives nothing of a crawl that has killed workers, since its next page may do the same.
func (all troubles) noteSuccess(t *task) {
	if known := all[t.Portion.GetCrawl()]; known != nil && len(known.doubted) == 0 {
		delete(all, t.Portion.GetCrawl())
	} else if known != nil && !known.isDeadly {
		known.failures = 0
	}
}

func (all troubles) noteDeath(t *task) {
	known := all.of(t)
	switch {
	case t.Portion != nil && !t.Careful:
		known.doubted = append(known.doubted, t.Portion)
		return
	case t.reading >= 0 && known.accuse(t.reading, deathWeight):
		known.isDeadly = true
	}
	known.until = time.Now().Add(wait.Backoff(known.failures, firstPause, longestPauseAfterDeath))
	known.failures += deathWeight
}

// precautions returns those for a portion's job.
func (all troubles) precautions(p *wire.Portion) (careful bool, skip []int64) {
	known := all[p.Crawl]
	if known == nil {
		return false, nil
	}
	overlaps := func(doubted *wire.Portion) bool { return doubted.From < p.Until && p.From < doubted.Until }
	return known.isDeadly || slices.ContainsFunc(known.doubted, overlaps), slices.Clone(known.skip)
}
