package rules

// Each partition of a running crawl takes a place on a worker: one for a whole crawl, and one more for each part of a divided one.
// Admission counts places, as placement does. So a crawl either has workers, or waits in the queue and has a position.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// orphanPatience is how long an orphan waits for room before it is queued. Workers that restart together are back by then.
const orphanPatience = joinTime + 2*time.Second

// size is how many places a crawl takes while it runs.
func (c *crawlState) size() int { return 1 + len(c.parts) }

// countParts notes that a crawl has n more parts.
func (s *Crawls) countParts(c *crawlState, n int) {
	if n == 0 || c.state() != crawl.Running {
		return
	}
	for _, tenant := range []string{"", c.record.Tenant} {
		if s.runningParts[tenant] += n; s.runningParts[tenant] == 0 {
			delete(s.runningParts, tenant)
		}
	}
}

// places returns how many the running crawls of a tenant take, or those of all.
func (s *Crawls) places(tenant string) int {
	return s.count(tenant, crawl.Running) + s.runningParts[tenant]
}

// mostPlaces is how many the workers take at the most. Without workers, only max_running decides.
func (s *Queue) mostPlaces() int { return cmp.Or(s.workers.mostHeld, math.MaxInt32) }

// spare returns how many more places the workers would take.
func (s *Queue) spare() int { return s.mostPlaces() - s.crawls.places("") }

// room returns how many more whole crawls may start. An operator's max_running counts crawls, and the default counts places.
func (s *Queue) room() int {
	free := s.spare() - s.saved()
	if s.config.MaxRunning > 0 {
		return min(s.config.MaxRunning-s.crawls.count("", crawl.Running), free)
	}
	return min(s.workers.room-s.crawls.places(""), free)
}

// saved returns how many places are kept for the parts of the crawl whose turn is next. Otherwise each place that became free would
// go to a later crawl that needs only one. None is kept for a crawl that needs over half of all, or it could keep every other out.
func (s *Queue) saved() int {
	var first string
	for tenant, queue := range s.queues {
		if tenant == "" || len(queue) == 0 || first != "" && queue[0] > first {
			continue
		}
		if s.tenantRoom(tenant) > 0 && 2*s.crawlInQueue(queue[0]).size() <= s.mostPlaces() {
			first = queue[0]
		}
	}
	if first == "" {
		return 0
	}
	return s.crawlInQueue(first).size() - 1
}

// fits reports whether a crawl that has its turn would get holders. A whole crawl does: it has room, or takes another's place.
// A divided one may pass max_running, so that whole ones cannot keep it out, but not what the workers take.
func fits(size, spare int) bool { return size == 1 || size <= spare }

// whileFitting returns some queue keys up to the first crawl that does not fit.
func (s *Queue) whileFitting(keys []string) []string {
	spare := s.spare()
	if i := slices.IndexFunc(keys, func(key string) bool { return !fits(s.crawlInQueue(key).size(), spare) }); i >= 0 {
		return keys[:i]
	}
	return keys
}

// takePlaces is for a crawl that starts, and freePlaces for one that goes back to the queue.
func (a *Admission) takePlaces(size int) {
	if a.spare -= size; a.config.MaxRunning > 0 {
		a.room = min(a.room-1, a.spare)
	} else {
		a.room -= size
	}
}

func (a *Admission) freePlaces(size int) {
	if a.spare += size; a.config.MaxRunning > 0 {
		a.room++
	} else {
		a.room += size
	}
}

// stranded returns the running crawls of which some partition has long been without a holder: the largest first, and then the newest.
func (s *Workers) stranded() (crawls []*crawlState) {
	for id := range s.orphans {
		c := s.crawls.anyPartition(id)
		if c.state() == crawl.Running && !c.record.Cancelling && PulseInterval*time.Duration(s.pulses()-c.orphaned) >= orphanPatience {
			crawls = append(crawls, c.whole())
		}
	}
	slices.SortFunc(crawls, func(a, b *crawlState) int { return cmp.Or(cmp.Compare(b.size(), a.size()), cmp.Compare(b.id, a.id)) })
	return slices.Compact(crawls)
}

// RequeueOrphans queues a batch of the crawls that the workers have no room for, as after the loss of a rack.
// They go to the head of the queue, except for runs, which a tenant's queue has last.
func (a *Admission) RequeueOrphans() {
	if a.spare >= 0 {
		return
	}
	for i, c := range a.workers.stranded() {
		switch {
		case a.spare >= 0 || i == AdmissionBatch || a.t.Full():
			return
		case c.isRun():
			a.sendBack(c.id)
		default:
			a.crawls.crawl(a.t, c.id)
			a.freePlaces(c.size())
			first := &crawlState{settings: &settings{record: &wire.CrawlRecord{Queued: c.record.Created}}}
			a.enqueue(c.id, proto.CloneOf(c.record), c.head, first)
		}
	}
}
