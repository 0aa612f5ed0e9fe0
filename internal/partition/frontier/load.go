package frontier

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	// For startupPeriod after Open, a frontier that has URLs to give reads only about
	// startupBytes. When many crawls resume at once, each then gets its first URLs
	// before any of them fills its window.
	startupPeriod = time.Second
	startupBytes  = 1 << 20

	startupStride = 8 // hosts loaded in one step
	maxStride     = 256
)

// A loader is the state of the job that keeps the window supplied.
type loader struct {
	*Frontier
	stride     int // begins at one, so that the first URL comes soonest
	rebalanced time.Time
	cursor     cursor
}

// A refill is the next URLs of one lane, on their way from the queue tree.
type refill struct {
	host      *host
	lane      laneID
	record    record
	from      uint64
	wantURLs  int64
	wantBytes int64
	items     []*Item
}

func (r *refill) full() bool { return int64(len(r.items)) == r.wantURLs || r.wantBytes <= 0 }

// hasReadEnough reports whether the frontier has read all that it may during its startup.
func (f *Frontier) hasReadEnough(now time.Time) bool {
	return now.Before(f.startupEnds) && f.window.readyBytes > 0 && f.downloadedBytes.Load() > startupBytes
}

func (f *Frontier) loadDue() bool {
	if len(f.window.unreadDomains) > 0 {
		return true
	}
	if len(f.window.low) == 0 && f.window.waiting == 0 && !f.postponedAreDue() {
		return false
	}
	now := time.Now()
	return !f.hasReadEnough(now) && (len(f.window.low) > 0 || f.sweepDue(now) == 0)
}

// plan chooses between sweeping, refilling and waiting.
func (l *loader) plan(now time.Time) (sweep bool, refills []refill, wait time.Duration) {
	if l.hasReadEnough(now) {
		return false, nil, l.startupEnds.Sub(now)
	}
	if now.Sub(l.rebalanced) >= rebalanceInterval {
		reported := len(l.window.changed)
		l.rebalanced = now
		l.rebalance(now)
		if len(l.window.changed) > reported {
			return false, nil, 0
		}
	}
	// Hosts that are always low must not keep the waiting ones out.
	starting, wait := now.Before(l.startupEnds), l.sweepDue(now)
	if wait == 0 && (len(l.window.low) == 0 || !starting && now.Sub(l.sweep.ended) >= sweepInterval) {
		return true, nil, 0
	}
	return false, l.nextRefills(starting), min(wait, rebalanceInterval)
}

func (l *loader) step(j *job) (wait time.Duration, _ error) {
	var (
		sweep, domains bool
		refills        []refill
	)
	if l.locked(func() { domains = len(l.window.unreadDomains) > 0 }); domains {
		if err := l.readDomains(j); err != nil {
			return 0, err
		}
	}
	l.locked(func() {
		sweep, refills, wait = l.plan(time.Now())
		j.reading, l.window.loading = l.trees, len(refills) > 0
	})
	if sweep {
		return 0, l.sweepStep(j)
	}
	if len(refills) == 0 && domains {
		return 0, nil
	} else if len(refills) == 0 {
		return wait, nil
	}
	err := l.read(j, refills)
	l.locked(func() {
		l.window.loading = false
		for _, r := range refills {
			l.applyRefill(r, err == nil)
		}
		for _, r := range refills { // Only now, or a host with several would be listed as low twice.
			if r.host.active {
				l.supply(r.host)
			}
		}
	})
	return 0, err
}

func (l *loader) nextRefills(starting bool) (refills []refill) {
	depthBytes := l.depthBytes()
	if l.stride == 1 {
		depthBytes = 1
	}
	for len(l.window.low) > 0 && len(refills) < l.stride {
		h := l.window.low[0]
		l.window.low[0], l.window.low = nil, l.window.low[1:]
		h.low = false
		for id := range laneCount {
			if lane := &h.lanes[id]; h.active && lane.low && h.stored(id) > 0 {
				h.low, refills = true, append(refills, refill{
					host: h, lane: id, record: h.clone(), from: lane.loadFrom(),
					wantURLs: h.stored(id), wantBytes: max(h.laneDepth(depthBytes)-lane.readyBytes, 1),
				})
			}
		}
	}
	if len(refills) > 0 {
		l.stride = min(2*l.stride, maxStride)
		if starting {
			l.stride = min(l.stride, startupStride)
		}
	}
	return refills
}

// read fills the refills from the oldest run on. Taking the hosts in order lets
// neighbours share a block.
func (l *loader) read(j *job, refills []refill) error {
	slices.SortFunc(refills, func(a, b refill) int { return cmp.Or(cmp.Compare(a.host.id, b.host.id), cmp.Compare(a.lane, b.lane)) })
	runs := j.reading[queueTree]
	for n, run := range runs {
		if n&(n+1) == 0 { // Most hosts need only the first runs, so the others are fetched ever more at a time.
			if err := prefetchRefills(j, runs[n:min(2*n+1, len(runs))], refills); err != nil {
				return err
			}
		}
		l.cursor.reset(j, queueTree, run)
		for i := range refills {
			if err := refills[i].readRun(&l.cursor, run); err != nil {
				return err
			}
		}
	}
	for _, r := range refills {
		if len(r.items) == 0 {
			return fmt.Errorf("%w: the queue lacks %d URLs of a host", ErrDamaged, r.wantURLs)
		}
	}
	return nil
}

func prefetchRefills(j *job, runs tree, refills []refill) error {
	var keys []key
	for i := range refills {
		if r := &refills[i]; !r.full() && r.next() < runs[len(runs)-1].below {
			keys = append(keys, r.keyOf(r.next()))
		}
	}
	return j.prefetch(runs, keys, 0)
}

// next is the lowest number that the refill may still take.
func (r *refill) next() uint64 {
	if len(r.items) > 0 {
		return r.record.firstPending(r.lane, r.items[len(r.items)-1].number+1)
	}
	return r.record.firstPending(r.lane, r.from)
}

func (r *refill) keyOf(number uint64) key { return queueKey(r.host.id, r.lane, number) }

// isAt reports whether the cursor is in the refill's lane.
func (r *refill) isAt(c *cursor) bool {
	return !c.ended && c.key.hi == r.host.id && c.key.lane() == r.lane
}

func (r *refill) readRun(c *cursor, run run) error {
	for !r.full() {
		next := r.next()
		if next >= run.below {
			return nil
		}
		if err := c.seek(r.keyOf(next)); err != nil {
			return err
		}
		for r.isAt(c) && !r.record.pending(c.key) {
			if err := c.seek(r.keyOf(r.record.firstPending(r.lane, c.key.number()))); err != nil {
				return err
			}
		}
		if !r.isAt(c) {
			return nil
		}
		d := decoder{rest: c.value}
		entry, tag := d.entry(&crawl.Entry{})
		item := &Item{Entry: entry, Again: Reason(tag), host: r.host.id, lane: r.lane, number: c.key.number()}
		if err := c.check(&d); err != nil {
			return err
		}
		r.items = append(r.items, item)
		r.wantBytes -= item.bytes()
	}
	return nil
}

// applyRefill makes a refill's URLs ready, unless a flush has trimmed the host meanwhile.
func (l *loader) applyRefill(r refill, complete bool) {
	h, lane := r.host, &r.host.lanes[r.lane]
	h.low, lane.low = false, false
	if h.active && complete && lane.loadFrom() == r.from {
		l.makeReady(h, r.items)
	}
}
