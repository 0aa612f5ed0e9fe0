package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A tenant has a turnstile for each callKind, so that neither
// its polling nor its downloads hold up its own new crawls.
type callKind int

const (
	reads callKind = iota
	writes
	downloads
	previews
)

func (rt route) kind() callKind {
	switch {
	case rt.download:
		return downloads
	case rt.costly:
		return previews
	case rt.method == http.MethodGet:
		return reads
	}
	return writes
}

// bounds are what one tenant may ask of one coordinator for one kind of call.
type bounds struct {
	running   int
	perSecond rate.Limit
	burst     int
}

// The bounds lie well above honest use: 300 new crawls in a second, or thousands
// of crawls polled every second.
func (k callKind) bounds() bounds {
	switch k {
	case reads:
		return bounds{running: 32, perSecond: 5000, burst: 20_000}
	case writes:
		return bounds{running: 32, perSecond: 500, burst: 5000}
	case previews:
		return bounds{running: 1, perSecond: 2, burst: 20}
	default:
		return bounds{running: 64, perSecond: 500, burst: 5000}
	}
}

// Beyond either of these a call is refused rather than queued.
const (
	maxWaiting = 4096 // calls at one turnstile; each costs a goroutine and a connection
	maxWait    = 10 * time.Second
)

// bytesPerCall is how much of a reply takes about as long to encode as a whole
// small call takes to serve.
const bytesPerCall = 8 << 10

var errTooManyCalls = fmt.Errorf("%w: this tenant is making too many calls at once", ErrRefused)

// A turnstile bounds one kind of call from one tenant. Calls beyond the
// bounds wait behind that tenant's own, and so take nothing from anyone else.
type turnstile struct {
	pace    *rate.Limiter
	running chan struct{}
	waiting atomic.Int64
}

func newTurnstile(b bounds) *turnstile {
	return &turnstile{pace: rate.NewLimiter(b.perSecond, b.burst), running: make(chan struct{}, b.running)}
}

// enter waits until a call may run. Unless it fails, the caller must call leave.
func (t *turnstile) enter(ctx context.Context) error {
	defer t.waiting.Add(-1)
	if t.waiting.Add(1) > maxWaiting {
		return errTooManyCalls
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	select {
	case t.running <- struct{}{}:
	case <-ctx.Done():
		return errTooManyCalls
	}
	// Pacing comes second, so that a call waits for the debts of all that ran before it.
	if t.pace.Wait(ctx) != nil {
		<-t.running
		return errTooManyCalls
	}
	return nil
}

// leave ends a call, and charges for the JSON that it brought and produced: what a
// list or a crawl with many seeds costs is known only afterwards.
func (t *turnstile) leave(jsonBytes int) {
	t.pace.ReserveN(time.Now(), min(jsonBytes/bytesPerCall, t.pace.Burst()))
	<-t.running
}

// turnstiles has entries only for tenants that have shown a valid token, so
// strangers cannot make it grow. The zero value is ready to use.
type turnstiles struct{ byKey sync.Map }

type turnstileKey struct {
	tenant string
	kind   callKind
}

func (ts *turnstiles) of(tenant string, rt route) *turnstile {
	key := turnstileKey{tenant, rt.kind()}
	t, ok := ts.byKey.Load(key)
	if !ok {
		t, _ = ts.byKey.LoadOrStore(key, newTurnstile(key.kind.bounds()))
	}
	return t.(*turnstile)
}
