package store

// A gateway that is cut off hangs rather than fails, and a store that loses a
// machine pauses as a whole, for up to ten seconds. A client cannot tell the two
// apart. The first calls for asking elsewhere soon; the second for patience, and
// for not tripling the load. So a slow try is hedged but left running, and every
// try but a call's first is paid from a budget. The exception is a call that waits
// on a silent gateway while others answer, since that does tell the two apart.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	maxTries = 3 // of one call, hedges and repeats together

	hedgeAfter        = time.Second // and the time that its bytes take at hedgeByteRate
	hurriedHedgeAfter = 150 * time.Millisecond
	hedgeByteRate     = 10 << 20
	stallAfter        = 15 * time.Second // without a byte sent or an answer
	minByteRate       = 256 << 10        // a try that trickles on more slowly is ended too
	repeatAfter       = 100 * time.Millisecond
	minAvoid          = 2 * time.Second // doubles with each failure in a row
	maxAvoid          = 30 * time.Second
	maxBudget         = 16              // tries
	budgetPerCall     = 0.1             // earned by each that succeeds
	budgetInterval    = 5 * time.Second // earns one more, so that an idle client can still fail over
)

var errStalled = errors.New("the store did not answer in time")

type gateway struct {
	client        *minio.Core
	direct        *minio.Core // only reads, keeps no connection, and needs no proof
	marks         marks
	proven        atomic.Bool               // it has served the cluster's claim, and not failed since
	onCopy        atomic.Bool               // it had the claim and lacked the last mark, which another had
	claimVersion  atomic.Value              // a string: see findClaim
	served        atomic.Pointer[time.Time] // any request, last
	overdueProofs atomic.Int32              // see awaitProof
	turns         sync.Map                  // see awaitTurn

	logMu    sync.Mutex
	reminder wait.Reminder

	// Guarded by gateways.mu.
	avoid      time.Duration // zero while it is healthy
	avoidUntil time.Time
	answered   time.Time // any call, last
}

func (gw *gateway) name() string { return gw.client.EndpointURL().Host }

// gateways chooses where each try goes, and whether it may be made.
type gateways struct {
	mu     sync.Mutex
	all    []*gateway
	next   int
	budget budget
}

func newGateways(all []*gateway) *gateways {
	return &gateways{all: all, next: rand.IntN(len(all)), budget: budget{maxBudget, time.Now()}}
}

// pick takes gateways in turn, preferring those that this call has not used, and
// then those that are not avoided. It takes none that leads to a copy of the store, since not all do.
func (g *gateways) pick(used []*gateway) *gateway {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	best, bestRank := 0, 8
	for step := range g.all {
		i, rank := (g.next+step)%len(g.all), 0
		if slices.Contains(used, g.all[i]) {
			rank += 2
		}
		if now.Before(g.all[i].avoidUntil) {
			rank++
		}
		if g.all[i].onCopy.Load() {
			rank += 4
		}
		if rank < bestRank {
			best, bestRank = i, rank
		}
	}
	g.next = best + 1
	chosen := g.all[best]
	chosen.avoidUntil = now.Add(chosen.avoid) // one call at a time finds out whether it is back
	return chosen
}

func (g *gateways) blame(gw *gateway) {
	g.mu.Lock()
	defer g.mu.Unlock()
	gw.avoid = min(max(2*gw.avoid, minAvoid), maxAvoid)
	gw.avoidUntil = time.Now().Add(gw.avoid)
}

func (g *gateways) praise(gw *gateway) {
	g.mu.Lock()
	defer g.mu.Unlock()
	gw.avoid, gw.avoidUntil, gw.answered = 0, time.Time{}, time.Now()
	g.budget.earn(budgetPerCall)
}

// hasAnswered reports whether a gateway has answered any call since a time.
func (g *gateways) hasAnswered(gw *gateway, since time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return gw.answered.After(since)
}

// stranded reports whether a gateway that a call has not used has answered since its
// last try began, and long after any that it has used.
func (g *gateways) stranded(used []*gateway, since time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, gw := range used {
		if silent := gw.answered.Add(hedgeAfter); silent.After(since) {
			since = silent
		}
	}
	return slices.ContainsFunc(g.all, func(gw *gateway) bool { return gw.answered.After(since) })
}

// spend reports whether the budget allows one more try.
func (g *gateways) spend() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.budget.spend()
}

// A budget counts the further tries that may be made. Its owner locks it.
type budget struct {
	tries float64
	at    time.Time
}

func (b *budget) earn(tries float64) { b.tries = min(b.tries+tries, maxBudget) }

func (b *budget) spend() bool {
	now := time.Now()
	b.earn(float64(now.Sub(b.at)) / float64(budgetInterval))
	if b.at = now; b.tries < 1 {
		return false
	}
	b.tries--
	return true
}

// try is one attempt at a call.
type try struct {
	ctx context.Context // ends when the try has stalled, or the call is over
	*gateway
	progress func() // says that it has not stalled
}

// reader returns the client for a request that changes nothing. A hurried one does not wait for a new connection
// to prove itself, since its answer has a checksum or is followed by a proof.
func (t try) reader() *minio.Core {
	if isHurried(t.ctx) && t.direct != nil {
		return t.direct
	}
	return t.client
}

type outcome[T any] struct {
	try   int
	value T
	err   error
}

// discard releases a value that has come too late, if it has such a method.
func (o outcome[T]) discard() {
	if late, ok := any(o.value).(interface{ discard() }); ok && o.err == nil {
		late.discard()
	}
}

// call returns the first answer to up to maxTries runs of f, which sends size
// bytes. A value that comes too late is discarded, if it has such a method.
func call[T any](ctx context.Context, g *gateways, size int64, f func(try) (T, error)) (T, error) {
	var none T
	if err := ctx.Err(); err != nil {
		return none, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[T])
	var used []*gateway
	var running []int
	var launched time.Time
	defer func() { // It may have been the gateway that was slow, and not the disk.
		if last := used[len(used)-1]; context.Cause(ctx) == errOvertaken && !g.hasAnswered(last, launched) {
			g.blame(last)
		}
	}()
	launch := func() {
		launched = time.Now()
		i, gw := len(used), g.pick(used)
		used, running = append(used, gw), append(running, i)
		go func() {
			value, err := watch(ctx, gw, size, f)
			select {
			case outcomes <- outcome[T]{i, value, err}:
			case <-ctx.Done():
				outcome[T]{i, value, err}.discard()
			}
		}()
	}
	patience := hedgeAfter
	if isHurried(ctx) {
		patience = hurriedHedgeAfter
	}
	patience += timeFor(size, hedgeByteRate)
	timer := time.NewTimer(patience)
	defer timer.Stop()
	var failure error
	for launch(); ; {
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-timer.C:
			wanted := len(running) == 0 || size <= maxHedgedBytes
			if wanted && len(used) < maxTries && (len(running) > 0 && g.stranded(used, launched) || len(running) > 0 && isHurried(ctx) || g.spend()) {
				launch()
			} else if len(running) == 0 {
				return none, failure
			}
			timer.Reset(patience * time.Duration(len(used)))
		case o := <-outcomes:
			if o.err == nil || isFinal(o.err) {
				for _, i := range running {
					if i < o.try { // overtaken
						g.blame(used[i])
					}
				}
				g.praise(used[o.try])
				return o.value, o.err
			}
			if ctx.Err() != nil {
				return none, ctx.Err()
			}
			g.blame(used[o.try])
			failure, running = o.err, slices.DeleteFunc(running, func(i int) bool { return i == o.try })
			timer.Reset(pauseBeforeRepeat(ctx))
		}
	}
}

func pauseBeforeRepeat(ctx context.Context) time.Duration {
	if isHurried(ctx) {
		return 0
	}
	return rand.N(repeatAfter)
}

// watch runs f, and ends its context if it stalls.
func watch[T any](ctx context.Context, gw *gateway, size int64, f func(try) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*stallAfter+timeFor(size, minByteRate))
	defer cancel()
	watchdog := time.AfterFunc(stallAfter, cancel)
	defer watchdog.Stop()
	value, err := f(try{ctx, gw, func() { watchdog.Reset(stallAfter) }})
	if err != nil && ctx.Err() != nil {
		err = errStalled // and not the error of a context that the caller knows nothing of
	}
	return value, err
}

func timeFor(size, bytesPerSecond int64) time.Duration {
	return time.Duration(float64(size) / float64(bytesPerSecond) * float64(time.Second))
}
