// Package ledger holds the cluster's truth: tenants, crawls, leases and heads.
//
// The truth lies in a KV, which is etcd in a real cluster. Each coordinator has
// a Ledger, which mirrors all of the KV in memory and indexes it.
//
// A read waits for a barrier, shared among concurrent readers, and then looks
// at the mirror, so it is linearizable and costs no decoding. A write is decided
// on the mirror, and the KV applies it only if the keys that it depended on are
// unchanged; otherwise it is decided again. Writes travel in lanes that batch
// them: one for renewals, one for commits and one for the rest, so that none of
// these waits behind another.
//
// Any coordinator admits crawls, names their holders and commits. One of them
// also serves a Term as leader, in which it expires silent leases, finds new
// holders for their partitions, and moves the queue. Its transactions are fenced
// like a worker's, so two that both believe they lead do no harm.
package ledger

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// Errors that callers act on. Their messages may be shown to users.
var (
	// ErrUnavailable leaves open whether a write took effect.
	ErrUnavailable = errors.New("the ledger is not available")
	ErrNotFound    = errors.New("not found")
	ErrConflict    = errors.New("conflict")
	ErrRefused     = errors.New("refused for now")
	ErrMalformed   = errors.New("malformed request")
	ErrDeposed     = errors.New("another coordinator leads")
)

// Config is what a Ledger needs.
type Config struct {
	// MaxRunning bounds the running crawls; zero derives the bound from the live
	// slots. All coordinators should agree on it.
	MaxRunning int
	// RecallBytes bounds the memory for crawls that have been retired.
	RecallBytes int64
	Log         *slog.Logger
}

// Ledger is one coordinator's access to the ledger. It is safe for concurrent
// use, and works while Run runs. Without a quorum, its calls fail within seconds.
type Ledger struct {
	config     Config
	mirror     *mirror
	renewals   *lane
	commits    *lane
	control    *lane
	applicants chan *applicant
	loads      atomic.Pointer[map[string]float64]

	expired, rejected, refused atomic.Int64
}

// New returns a Ledger that is unavailable until it is Run.
func New(config Config) *Ledger {
	m := newMirror(config)
	l := &Ledger{
		config:     config,
		mirror:     m,
		renewals:   newLane(m, 4, 50*time.Millisecond, tryTimeout/2),
		commits:    newLane(m, 2, 25*time.Millisecond, tryTimeout),
		control:    newLane(m, 8, 0, tryTimeout),
		applicants: make(chan *applicant, laneBacklog),
	}
	l.SetLoads(nil)
	return l
}

// Run follows the KV and carries writes to it until ctx ends, or until it meets
// a value that it cannot decode.
func (l *Ledger) Run(ctx context.Context, kv KV) error {
	l.mirror.kv = kv
	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel()
	for _, loop := range []func(context.Context){l.mirror.runBarriers, l.renewals.run, l.commits.run, l.control.run, l.runAdmission} {
		loops.Go(func() { loop(ctx) })
	}
	return l.mirror.follow(ctx)
}

// Sync returns once this coordinator knows of every write that was acknowledged
// before the call. It fails at once if the quorum has been lost for a while.
func (l *Ledger) Sync(ctx context.Context) error { return l.mirror.sync(ctx) }

// read is a linearizable read.
func read[T any](ctx context.Context, l *Ledger, look func(*state) (T, error)) (result T, err error) {
	if err = l.Sync(ctx); err == nil {
		l.mirror.view(func(s *state) { result, err = look(s) })
	}
	return result, err
}

// Stats are figures for monitoring, as this coordinator has them now.
type Stats struct {
	Revision                   int64
	Crawls                     map[crawl.State]int
	Paused                     map[string]int // by reason
	Workers, Slots, MaxRunning int
	Keys                       int
	Unsealed                   int64 // bytes of all archives
	Strays                     int   // partitions that wait for a new holder

	// Totals of this process.
	Lanes                      map[string]LaneStats
	Expired, Rejected, Refused int64 // leases, commits, crawls
}

// LaneStats count what one lane has sent.
type LaneStats struct {
	Batches, Transactions, Conflicts int64
}

// Stats never waits, so it also works without a quorum.
func (l *Ledger) Stats() Stats {
	stats := Stats{
		Crawls: map[crawl.State]int{}, Paused: map[string]int{}, Lanes: map[string]LaneStats{},
		Expired: l.expired.Load(), Rejected: l.rejected.Load(), Refused: l.refused.Load(),
	}
	for name, lane := range map[string]*lane{"renewals": l.renewals, "commits": l.commits, "control": l.control} {
		stats.Lanes[name] = LaneStats{lane.batches.Load(), lane.transactions.Load(), lane.conflicts.Load()}
	}
	l.mirror.view(func(s *state) {
		stats.Revision, stats.Workers, stats.Slots = s.revision, len(s.roster), s.slots
		stats.MaxRunning, stats.Strays = l.maxRunning(s), len(s.strays)
		stats.Keys = len(s.stamps)
		for _, c := range s.logged {
			stats.Unsealed += c.head.Position.ArchiveBytes - c.head.SealedBytes
		}
		for _, id := range s.lists[listKey{"", crawl.Paused}] {
			stats.Paused[s.crawls[id].record.Reason]++
		}
		for _, state := range []crawl.State{crawl.Queued, crawl.Running, crawl.Suspended, crawl.Paused, crawl.Finished, crawl.Cancelled} {
			stats.Crawls[state] = s.count("", state)
		}
	})
	return stats
}
