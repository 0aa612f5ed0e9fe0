// Package health is a worker's report on the four things that it cannot work without:
// the store, its disk, the leader and the web.
//
// For each, the report says only for how long it has been failing. The evidence is
// the worker's ordinary work, so a healthy worker spends nothing on it. Whatever
// fails is probed until it works again, because a worker that has lost its crawls
// has no other way to find that out.
//
// The worker does not decide whether a failure is its own or everybody's. The leader
// does, by comparing the reports: see package coordinator/health.
package health

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/scratch"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (

	// A disk is well if it takes diskProbeBytes. One response may fail on a disk that
	// does, by being larger than what is free, and that is no reason to move any crawl.
	diskProbeBytes = 8 << 20

	longestOutage = time.Minute // for which a borrower keeps its pages
)

// A Monitor lasts as long as its worker, through all its leases. It is safe for concurrent use.
type Monitor struct {
	Store *Store // all of the worker's urgent calls to the store must go through it
	Web   *Web

	dirs         []string
	log          *slog.Logger
	disk, leader streak
	stalls       stalls
	outOfTouch   atomic.Bool
	outageAt     atomic.Pointer[time.Time] // when the store was last failing others too
}

// New returns the monitor of a worker that keeps large responses in dir, and must be able to write to the others too.
func New(objects store.Store, dir string, sites Prober, log *slog.Logger, otherDirs ...string) *Monitor {
	return &Monitor{Store: &Store{Store: objects}, Web: &Web{prober: sites, log: log}, dirs: append([]string{dir}, otherDirs...), log: log}
}

// Run probes whatever fails, until ctx ends. It is called once under each lease.
// newName names an object that the garbage collector will remove.
func (m *Monitor) Run(ctx context.Context, newName func() string) {
	m.leader.end() // the leader judges each lease afresh
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { m.Web.run(ctx) })
	probes.Go(func() { m.probeDisk(ctx) })
	probes.Go(func() { m.stalls.run(ctx) })
	m.Store.run(ctx, newName, m.log)
}

// Report fills in the health of a report that is about to be sent to the leader.
func (m *Monitor) Report(usage *wire.Usage) {
	m.leader.begin()
	usage.UnansweredMs = m.leader.length().Milliseconds()
	usage.StoreFailingMs, usage.StoreFull = m.Store.Failing().Milliseconds(), m.Store.full()
	usage.StoreUnconnected = m.Store.unconnected()
	usage.DiskFailingMs = m.disk.length().Milliseconds()
	usage.WebFailingMs, usage.Answered = m.Web.failing().Milliseconds(), m.Web.share()
	usage.FailedHost = m.Web.failedHost()
}

// Heard takes the leader's answer to a report, or nil if there was none.
func (m *Monitor) Heard(answer *wire.Grants) {
	if answer != nil {
		m.leader.end()
		m.outOfTouch.Store(false)
		m.Store.asked.Store(answer.TryStore)
		if !answer.CutFromStore && m.Store.Failing() > timing.BarAfter/2 {
			m.outageAt.Store(new(time.Now()))
		}
	} else if m.leader.length() > timing.OutOfTouchAfter {
		m.outOfTouch.Store(true)
	}
	m.Web.failedElsewhere(answer.GetFailedHost())
	if site := answer.GetAnswered(); site != nil {
		m.Web.Learn(site.Origin, time.Duration(site.AgoMs)*time.Millisecond)
	}
}

// OutOfTouch reports whether the leader has stopped answering. It stays true under a new
// lease, which should take no crawls until the leader answers, since they could get no host.
func (m *Monitor) OutOfTouch() bool { return m.outOfTouch.Load() }

// Halted reports whether the leader, the store or the disk has failed for longer than a probe takes to clear a doubt.
func (m *Monitor) Halted() bool {
	return max(m.leader.length(), m.Store.Failing(), m.disk.length()) > timing.WellBelow
}

// MayBorrow reports whether another worker's visits could be run here and their pages stored.
func (m *Monitor) MayBorrow() bool {
	return m.BorrowerPatience(time.Now().Add(-m.Store.Failing())) > 0 && m.Web.failing() == 0
}

// BorrowerPatience is how much longer a borrower should wait for a store that has failed it since then. The
// time of an outage does not count, up to a bound: whoever got its pages to fetch again could not store them either.
func (m *Monitor) BorrowerPatience(since time.Time) time.Duration {
	from := since
	if at := m.outageAt.Load(); at != nil && at.After(since) {
		from = *at
	}
	return min(time.Until(from.Add(timing.BorrowerUploadTimeout)), time.Until(since.Add(longestOutage)))
}

// DiskFailed notes that a write to the worker's disk has failed.
func (m *Monitor) DiskFailed() { m.disk.begin() }

func (m *Monitor) probeDisk(ctx context.Context) {
	var err error
	for wait.Sleep(ctx, timing.ProbeAfter) {
		if m.disk.length() == 0 {
			continue
		}
		wasWell := err == nil
		err = nil
		for _, dir := range m.dirs {
			err = errors.Join(err, writeScratchFile(dir))
		}
		if err == nil {
			m.disk.end()
		} else if wasWell {
			m.log.Warn("this worker's disk is full or failing", "error", err)
		}
	}
}

func writeScratchFile(dir string) error {
	file, err := scratch.File(dir)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, diskProbeBytes) // a file system may compress zeros away
	return errors.Join(err, file.Close())
}

// A streak is the time since the first attempt that no success has followed.
type streak struct{ since atomic.Pointer[time.Time] }

func (s *streak) begin() { s.since.CompareAndSwap(nil, new(time.Now())) }
func (s *streak) end()   { s.since.Store(nil) }

func (s *streak) length() time.Duration {
	if since := s.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}
