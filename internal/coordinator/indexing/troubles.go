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
)

// troubles are what has gone wrong with the jobs of one collection: by crawl, and for merges under "".
//
// Most workers that die during a job die of something else, but a page may have killed it. So that portion is read again
// carefully: page by page, and each announced to the leader first. A page during which two more workers die is skipped.
type troubles map[string]*trouble

type trouble struct {
	failures int // in a row
	until    time.Time

	doubted        []*wire.Portion // during which a worker has died
	suspects, skip []int64         // the offsets of pages during which one has, and two
}

func (all troubles) of(t *task) *trouble {
	crawl := t.Portion.GetCrawl()
	if all[crawl] == nil {
		all[crawl] = new(trouble)
	}
	return all[crawl]
}

func (all troubles) restsUntil(crawl string) time.Time {
	if t := all[crawl]; t != nil {
		return t.until
	}
	return time.Time{}
}

// noteFailure returns for how long the work rests.
func (all troubles) noteFailure(t *task) time.Duration {
	known := all.of(t)
	pause := wait.Backoff(known.failures, firstPause, longestPause)
	known.failures, known.until = known.failures+1, time.Now().Add(pause)
	return pause
}

// noteSuccess forgives nothing of a crawl that has killed workers, since its next page may do the same.
func (all troubles) noteSuccess(t *task) {
	if known := all[t.Portion.GetCrawl()]; known != nil && len(known.doubted) == 0 {
		delete(all, t.Portion.GetCrawl())
	} else if known != nil && len(known.skip) == 0 {
		known.failures = 0
	}
}

func (all troubles) noteDeath(t *task) {
	known := all.of(t)
	switch {
	case t.Portion != nil && !t.Careful:
		known.doubted = append(known.doubted, t.Portion)
		return
	case t.reading < 0:
	case slices.Contains(known.suspects, t.reading):
		known.skip = append(known.skip, t.reading)
	default:
		known.suspects = append(known.suspects, t.reading)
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
	return len(known.skip) > 0 || slices.ContainsFunc(known.doubted, overlaps), slices.Clone(known.skip)
}
