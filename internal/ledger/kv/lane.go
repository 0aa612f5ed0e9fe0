package kv

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// Backlog is how many transactions may wait in a lane. Further callers
	// wait to get in, until their own deadlines.
	Backlog = 4096
	// A batch is closed once it has this many conditions and writes, or bytes.
	batchOperations = 2048
	BatchBytes      = 1 << 20
	// MaxTxnBytes has room for a batch and two crawls' records of 8 MiB, which an older release accepted.
	MaxTxnBytes = 20 << 20
)

// A Lane gathers the transactions of many callers into few calls to the KV.
// etcd collapses when it is offered too much, so under pressure a lane's batches
// grow, and their number does not.
type Lane struct {
	pace    time.Duration // the least time between batches; an idle lane sends at once
	timeout time.Duration
	// extra is added to the timeout while writes are slow, and would otherwise all land without ever being acknowledged.
	extra   atomic.Int64
	waiting chan *proposal
	sending *semaphore.Weighted // the batches under way

	batches, transactions, conflicts atomic.Int64
}

type proposal struct {
	ctx  context.Context
	txn  Txn
	done chan struct{}
	held bool
	err  error
}

// LaneStats count what one lane has sent.
type LaneStats struct {
	Batches, Transactions, Conflicts int64
}

// Stats returns the lane's totals.
func (l *Lane) Stats() LaneStats {
	return LaneStats{l.batches.Load(), l.transactions.Load(), l.conflicts.Load()}
}

// applier makes a batch, and returns once the mirror has the state in which it was judged.
type applier func(context.Context, []Txn) (held []bool, err error)

// NewLane returns a lane that has at most inFlight batches under way. It works once it is given to Mirror.Run.
func NewLane(inFlight int64, pace, timeout time.Duration) *Lane {
	return &Lane{
		pace: pace, timeout: timeout,
		waiting: make(chan *proposal, Backlog), sending: semaphore.NewWeighted(inFlight),
	}
}

// propose reports whether the transaction's conditions held. Unless it fails,
// the mirror has by then reached the state in which they were judged.
func (l *Lane) propose(ctx context.Context, txn Txn) (bool, error) {
	p := &proposal{ctx: ctx, txn: txn, done: make(chan struct{})}
	select {
	case l.waiting <- p:
		select {
		case <-p.done:
			return p.held, p.err
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return false, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
}

func (l *Lane) run(ctx context.Context, apply applier) {
	var senders sync.WaitGroup
	defer senders.Wait()
	var next []*proposal
	for {
		if len(next) == 0 {
			select {
			case p := <-l.waiting:
				next = append(next, p)
			case <-ctx.Done():
				return
			}
		}
		if l.sending.Acquire(ctx, 1) != nil {
			return
		}
		var batch []*proposal
		batch, next = l.gather(next)
		senders.Go(func() {
			defer l.sending.Release(1)
			l.send(ctx, apply, batch)
		})
		if len(l.waiting) < batchOperations/16 { // otherwise there is enough for the next batch already
			wait.Sleep(ctx, l.pace)
		}
	}
}

// gather makes a batch of first and of whatever else waits. It leaves for later
// what does not fit, and what would write a key twice.
//
// All of a batch is judged against one state, so it has the effect of some order only if each
// transaction can go before those that write what it reads. One that would have to go both
// before and after others is left for later too.
func (l *Lane) gather(first []*proposal) (batch, later []*proposal) {
	read, written := map[string]bool{}, map[string]bool{}
	operations, bytes := 0, 0
	full := func() bool { return operations >= batchOperations || bytes >= BatchBytes }
	consider := func(p *proposal) {
		if p.ctx.Err() != nil {
			return // its caller has given up
		}
		size := p.txn.Bytes()
		if full() || len(batch) > 0 && size > BatchBytes || writesAny(p.txn, written) || readsAny(p.txn, written) && writesAny(p.txn, read) {
			later = append(later, p)
			return
		}
		batch = append(batch, p)
		operations += len(p.txn.If) + len(p.txn.Then)
		bytes += size
		for _, c := range p.txn.If {
			read[c.Key] = true
		}
		for _, w := range p.txn.Then {
			written[w.Key] = true
		}
	}
	for _, p := range first {
		consider(p)
	}
	for !full() && len(l.waiting) > 0 && len(later) < Backlog {
		consider(<-l.waiting)
	}
	return batch, later
}

// allowLonger follows a batch that timed out although the ledger answers reads.
func (l *Lane) allowLonger() { l.extra.Store(min(l.extra.Load()+int64(l.timeout), 3*int64(l.timeout))) }

func readsAny(txn Txn, keys map[string]bool) bool {
	return slices.ContainsFunc(txn.If, func(c Condition) bool { return keys[c.Key] })
}

func writesAny(txn Txn, keys map[string]bool) bool {
	return slices.ContainsFunc(txn.Then, func(w Write) bool { return keys[w.Key] })
}

func (l *Lane) send(ctx context.Context, apply applier, batch []*proposal) {
	if len(batch) == 0 {
		return
	}
	txns := make([]Txn, len(batch))
	for i, p := range batch {
		txns[i] = p.txn
	}
	l.batches.Add(1)
	l.transactions.Add(int64(len(batch)))

	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, l.timeout+time.Duration(l.extra.Load()))
	defer cancel()
	held, err := apply(ctx, txns)
	if err == nil {
		l.extra.Store(int64(min(max(0, 2*time.Since(began)-l.timeout), 3*l.timeout)))
	} else if ctx.Err() != nil {
		err = ctx.Err() // etcd has several errors for that
	}
	for i, p := range batch {
		switch {
		case err != nil:
			p.err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		case held[i]:
			p.held = true
		default:
			l.conflicts.Add(1)
		}
		close(p.done)
	}
}
