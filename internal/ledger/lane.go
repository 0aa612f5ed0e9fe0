package ledger

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/wait"
)

const (
	// laneBacklog is how many transactions wait in a lane. Further callers wait
	// at its door, until their own deadlines.
	laneBacklog = 4096
	// A batch is closed once it has this many conditions and writes, or bytes.
	batchOperations = 2048
	batchBytes      = 1 << 20
)

// A lane gathers the transactions of many callers into few calls to the KV.
// etcd collapses when it is offered too much, so under pressure a lane's batches
// grow, and their number does not.
type lane struct {
	mirror  *mirror
	pace    time.Duration // the least time between batches; an idle lane sends at once
	timeout time.Duration
	waiting chan *proposal
	flights chan struct{} // a semaphore

	batches, transactions, conflicts atomic.Int64
}

type proposal struct {
	ctx  context.Context
	txn  Txn
	done chan struct{}
	held bool
	err  error
}

func newLane(m *mirror, inFlight int, pace, timeout time.Duration) *lane {
	return &lane{
		mirror: m, pace: pace, timeout: timeout,
		waiting: make(chan *proposal, laneBacklog), flights: make(chan struct{}, inFlight),
	}
}

// propose reports whether the transaction's conditions held. Unless it fails,
// the mirror has by then reached the state in which they were judged.
func (l *lane) propose(ctx context.Context, txn Txn) (bool, error) {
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

func (l *lane) run(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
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
		select {
		case l.flights <- struct{}{}:
		case <-ctx.Done():
			return
		}
		var batch []*proposal
		batch, next = l.gather(next)
		sending.Go(func() {
			defer func() { <-l.flights }()
			l.send(ctx, batch)
		})
		if len(l.waiting) < batchOperations/16 { // or the next batch is about full already
			wait.Sleep(ctx, l.pace)
		}
	}
}

// gather makes a batch of first and of whatever else waits. It leaves for later
// what does not fit, and what would write a key twice.
func (l *lane) gather(first []*proposal) (batch, later []*proposal) {
	written := map[string]bool{}
	operations, bytes := 0, 0
	full := func() bool { return operations >= batchOperations || bytes >= batchBytes }
	consider := func(p *proposal) {
		if p.ctx.Err() != nil {
			return // its caller has gone elsewhere
		}
		if full() || writesAny(p.txn, written) {
			later = append(later, p)
			return
		}
		batch = append(batch, p)
		operations += len(p.txn.If) + len(p.txn.Then)
		for _, w := range p.txn.Then {
			written[w.Key] = true
			bytes += len(w.Value)
		}
	}
	for _, p := range first {
		consider(p)
	}
	for !full() && len(l.waiting) > 0 && len(later) < laneBacklog {
		consider(<-l.waiting)
	}
	return batch, later
}

func writesAny(txn Txn, keys map[string]bool) bool {
	for _, w := range txn.Then {
		if keys[w.Key] {
			return true
		}
	}
	return false
}

func (l *lane) send(ctx context.Context, batch []*proposal) {
	if len(batch) == 0 {
		return
	}
	txns := make([]Txn, len(batch))
	for i, p := range batch {
		txns[i] = p.txn
	}
	l.batches.Add(1)
	l.transactions.Add(int64(len(batch)))

	ctx, cancel := context.WithTimeout(ctx, l.timeout)
	defer cancel()
	held, revision, err := l.mirror.kv.Apply(ctx, txns)
	if err == nil {
		err = l.mirror.reach(ctx, revision)
	}
	for i, p := range batch {
		if err != nil {
			p.err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		} else if p.held = held[i]; !p.held {
			l.conflicts.Add(1)
		}
		close(p.done)
	}
}
