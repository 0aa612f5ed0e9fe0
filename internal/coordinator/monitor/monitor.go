// Package monitor remembers how the cluster has lately kept its promises: what
// each running crawl was owed and got, how soon crawls started, and how soon they
// recovered.
//
// It is soft state of bounded size. Every coordinator keeps its own, from its
// mirror of the ledger and the leader's standings, so a change of leader loses
// nothing, and one that restarts begins afresh. A Monitor does the arithmetic, and takes
// time as an argument. An Observer feeds it, and presents the result to the API and to Prometheus.
package monitor

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

const (
	// promiseWindow and promisedPart are the promise of a fair share.
	promiseWindow = 5 * time.Minute
	promisedPart  = 0.9
)

// A Reading is a running crawl at one moment.
type Reading struct {
	Crawl            string
	Done, Discovered int64 // URLs, as committed
	Planned          bool  // the leader has a standing for it, which the rest is from
	Share, InUse     float64
	Contended        bool // it could use more than its share
}

// A Monitor is safe for concurrent use. Its zero value is ready.
type Monitor struct {
	mu         sync.Mutex
	last       time.Time // of the last readings
	crawls     map[string]*track
	cluster    series
	starts     timings
	recoveries timings
}

type track struct {
	series
	reading        Reading
	at             time.Time
	contendedSince time.Time // zero while it is not
}

// Read takes a reading of every running crawl, and forgets the others. The
// cluster has done so many URLs since the last call, with so many slots.
func (m *Monitor) Read(now time.Time, readings []Reading, done int64, slots int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.crawls == nil {
		m.crawls, m.last = map[string]*track{}, now
	}
	total := sums{seconds: now.Sub(m.last).Seconds(), done: float64(done)}
	for _, r := range readings {
		t := m.crawls[r.Crawl]
		if t == nil {
			t = &track{reading: r, at: now}
			m.crawls[r.Crawl] = t
		}
		t.read(now, r)
		total.inUse += r.InUse * total.seconds
	}
	for id, t := range m.crawls {
		if !t.at.Equal(now) {
			delete(m.crawls, id)
		}
	}
	total.share = float64(slots) * total.seconds
	m.cluster.add(now, total)
	m.last = now
}

func (t *track) read(now time.Time, r Reading) {
	if !r.Planned { // Losing its holder does not cancel what a crawl is owed.
		r.Share, r.Contended = t.reading.Share, t.reading.Contended
	}
	if !r.Contended {
		t.contendedSince = time.Time{}
	} else if t.contendedSince.IsZero() {
		t.contendedSince = now
	}
	seconds := now.Sub(t.at).Seconds()
	t.add(now, sums{
		seconds: seconds, share: r.Share * seconds, inUse: r.InUse * seconds,
		done: float64(r.Done - t.reading.Done), found: float64(r.Discovered - t.reading.Discovered),
	})
	t.reading, t.at = r, now
}

// History returns a running crawl's points, oldest first.
func (m *Monitor) History(crawl string) []api.Point {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t := m.crawls[crawl]; t != nil {
		return t.export()
	}
	return []api.Point{}
}

// ClusterHistory is History for all crawls together. Their share is all the slots.
func (m *Monitor) ClusterHistory() []api.Point {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.cluster.export()
}

// isShort reports whether the promise of a fair share is broken. A crawl that gets
// all it asks for is not judged, because its share is then only an estimate of that.
func isShort(b api.Balance) bool { return b.Contended && b.InUse < promisedPart*b.Share }

// Balances returns those of all running crawls, the largest share first.
func (m *Monitor) Balances() []api.Balance {
	m.mu.Lock()
	balances := make([]api.Balance, 0, len(m.crawls))
	from := m.last.Add(-promiseWindow)
	for id, t := range m.crawls {
		share, inUse := t.meansSince(from)
		contended := !t.contendedSince.IsZero() && !t.contendedSince.After(from)
		balances = append(balances, api.Balance{Crawl: id, Share: share, InUse: inUse, Contended: contended})
	}
	m.mu.Unlock()
	slices.SortFunc(balances, func(a, b api.Balance) int {
		return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(a.Crawl, b.Crawl))
	})
	return balances
}

// Started records how long a crawl waited for its first request.
func (m *Monitor) Started(t api.Timing) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.starts.add(t)
}

// Recovered records how long a crawl took from losing its holder to its next saved page.
func (m *Monitor) Recovered(t api.Timing) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recoveries.add(t)
}

// Timings summarises the latest starts and recoveries.
func (m *Monitor) Timings() (starts, recoveries api.Timings) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.starts.summary(), m.recoveries.summary()
}
