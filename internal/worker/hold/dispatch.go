package hold

// This file chooses among renderers. One may announce itself and yet fail or hang, as it does without the store. A render
// changes nothing, so its first job then goes to a second renderer as well, and the first answer counts.

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// rendererSilence is how long a job stays with a renderer alone, while that answers none of this worker's.
	rendererSilence = 3 * time.Second
	// rendererRest is how long a renderer comes last after another has done its job.
	rendererRest = 30 * time.Second
)

// A dispatcher sends the jobs of all of a worker's crawls. It is safe for concurrent use.
type dispatcher struct {
	mu        sync.Mutex
	byAddress map[string]*rendererRecord
}

type rendererRecord struct {
	address           string
	open              int // calls
	answered, outdone time.Time
}

func newDispatcher() *dispatcher { return &dispatcher{byAddress: map[string]*rendererRecord{}} }

// Send calls one or two of the renderers, and returns nil if neither has answered. When it returns, so have the calls.
func (d *dispatcher) Send(ctx context.Context, log *slog.Logger, live []string, call func(context.Context, string) (*wire.RenderReply, error)) *wire.RenderReply {
	first := d.choose(live, "")
	if first == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	try := func(r *rendererRecord) *wire.RenderReply {
		reply, err := call(ctx, r.address)
		if d.ended(r, err == nil); err != nil {
			return nil
		}
		cancel()
		return reply
	}
	var own *wire.RenderReply
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		own = try(first)
	}()
	var other *wire.RenderReply
	if d.awaitTrouble(first, ended); ctx.Err() == nil {
		if second := d.choose(live, first.address); second != nil {
			other = try(second)
		}
	}
	if <-ended; own == nil && other != nil {
		d.noteOutdone(log, first)
	}
	return cmp.Or(own, other)
}

// awaitTrouble returns once a call has ended, or its renderer has fallen silent.
func (d *dispatcher) awaitTrouble(r *rendererRecord, ended <-chan struct{}) {
	for left := rendererSilence; left > 0; {
		select {
		case <-ended:
			return
		case <-time.After(left):
		}
		d.mu.Lock()
		left = rendererSilence - time.Since(r.answered)
		d.mu.Unlock()
	}
}

// choose opens a call at the renderer that has the fewest, among those that have not lately been outdone if there are any.
func (d *dispatcher) choose(live []string, except string) (best *rendererRecord) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.byAddress, func(address string, r *rendererRecord) bool { return r.open == 0 && !slices.Contains(live, address) })
	for _, i := range rand.Perm(len(live)) {
		r := d.byAddress[live[i]]
		if r == nil {
			r = &rendererRecord{address: live[i]}
			d.byAddress[r.address] = r
		}
		if r.address != except && (best == nil || r.isBetterThan(best)) {
			best = r
		}
	}
	if best != nil {
		best.open++
	}
	return best
}

func (r *rendererRecord) rests() bool { return time.Since(r.outdone) < rendererRest }

func (r *rendererRecord) isBetterThan(other *rendererRecord) bool {
	if r.rests() != other.rests() {
		return other.rests()
	}
	return r.open < other.open
}

func (d *dispatcher) ended(r *rendererRecord, answered bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.open--; answered {
		r.answered = time.Now()
	}
}

// noteOutdone is not called for a job that fails everywhere, so no page can turn a worker from its good renderers.
func (d *dispatcher) noteOutdone(log *slog.Logger, r *rendererRecord) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !r.rests() {
		log.Warn("a renderer has failed or kept a page waiting, so others get its pages for a while", "renderer", r.address)
	}
	r.outdone = time.Now()
}
