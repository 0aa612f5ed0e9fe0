package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A tenant has a limiter for each CallKind, so that neither
// its polling nor its downloads hold up its own new crawls.
type CallKind int

const (
	Reads CallKind = iota
	Writes
	downloads
	Uploads
	archives // uploads of files to import
	previews
	Searches
	Counts       // not calls, but the leader's counting of changed pages
	links        // downloads by a link, which may have leaked
	SignIns      // not calls, but the questions to the tenant's provider that they lead to
	largeBodies  // not calls, but their bodies, while those are in memory
	decodings    // and while they are decoded
	recordReads  // not calls, but their reads of ended crawls from the store
	checks       // not calls, but the checking of their seeds and patterns
	UploadWork   // not calls either, but the work on their uploads, and on the indexes that retries read
	allTenants   // the work for all tenants together
	strangers    // calls without a token, from one address; see strangers.go
	allStrangers // and from all together
	probes       // those of them that ask whether the coordinator can serve
)

func (rt Route) kind() CallKind {
	switch {
	case rt.Work == Download:
		return downloads
	case rt.Work == FileUpload:
		return archives
	case rt.Upload != nil, rt.Work == IndexScan:
		return Uploads
	case rt.Work == Search:
		return Searches
	case rt.Work == Preview:
		return previews
	case rt.Method == http.MethodGet:
		return Reads
	}
	return Writes
}

// bounds are what one tenant may ask of one coordinator for one kind of call.
type bounds struct {
	running   int
	perSecond rate.Limit
	burst     int
}

// The bounds lie well above honest use: 300 new crawls in a second, or thousands
// of crawls polled every second.
func (k CallKind) bounds() bounds {
	switch k {
	case Reads:
		return bounds{running: 32, perSecond: 5000, burst: 20_000}
	case Writes:
		return bounds{running: 32, perSecond: 500, burst: 5000}
	case checks, largeBodies, decodings:
		return bounds{running: 1, perSecond: 500, burst: 5000}
	case Uploads:
		return bounds{running: 2, perSecond: 500, burst: 5000}
	case archives: // half a core. Each holds 12 MiB
		return bounds{running: 4, perSecond: 2500, burst: 25_000}
	case UploadWork: // a tenth of a core, as for checks, but with enough saved up for tens of millions of seeds
		return bounds{running: 2, perSecond: 500, burst: int(time.Minute / timePerCall)}
	case recordReads:
		return bounds{perSecond: 2000, burst: 50_000}
	case strangers:
		return bounds{perSecond: 500, burst: 5000}
	case allStrangers, probes:
		return bounds{perSecond: 2000, burst: 20_000}
	case Searches: // half a core. Each may hold 100 bytes for every hit
		return bounds{running: 4, perSecond: 2500, burst: 50_000}
	case Counts: // a quarter of a core
		return bounds{perSecond: 1250, burst: 50_000}
	case SignIns:
		return bounds{running: 32, perSecond: 50, burst: 1000}
	case previews:
		return bounds{running: 1, perSecond: 2, burst: 20}
	default:
		return bounds{running: 64, perSecond: 500, burst: 5000}
	}
}

// takesCPU reports whether a tenant pays for this kind with the coordinator's cores too. Others are no work of their own, or no tenant's.
func (k CallKind) takesCPU() bool { return k <= links || k == checks || k == UploadWork }

// All tenants' calls together get so many cores, and may save up savedWork of each. Whoever stays within
// modestPerSecond calls of a kind, and modestBurst saved up, does not wait for that.
const (
	savedWork                    = 4 * time.Second
	modestPerSecond, modestBurst = 20, 500
)

// Beyond either of these a call is refused rather than queued.
const (
	maxWaiting = 4096 // calls at one limiter; each costs a goroutine and a connection
	maxWait    = 10 * time.Second
)

// A small call takes about timePerCall to serve, and so does encoding BytesPerCall of JSON.
const (
	timePerCall  = 200 * time.Microsecond
	BytesPerCall = 8 << 10
)

var errTooManyCalls = fmt.Errorf("%w: this tenant is making too many calls at once", ledger.ErrRefused)

// A limiter bounds one kind of call from one tenant. Calls beyond the
// bounds wait behind that tenant's own, and so take nothing from anyone else.
type limiter struct {
	// pace counts time twice if it is told an earlier time after a later one, so the clock is read under mu.
	mu   sync.Mutex
	pace *rate.Limiter

	modest, cores *limiter // nil unless its kind takes CPU

	running chan struct{}
	waiting atomic.Int64
}

func newLimiter(b bounds) *limiter {
	return &limiter{pace: rate.NewLimiter(b.perSecond, b.burst), running: make(chan struct{}, b.running)}
}

// enter waits until a call may run. Unless it fails, the caller must call leave.
func (l *limiter) enter(ctx context.Context) error {
	defer l.waiting.Add(-1)
	if l.waiting.Add(1) > maxWaiting {
		return errTooManyCalls
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	select {
	case l.running <- struct{}{}:
	case <-ctx.Done():
		return errTooManyCalls
	}
	// Pacing comes second, so that a call also waits for what the calls before it were charged.
	if l.await(ctx, 1) != nil {
		<-l.running
		return errTooManyCalls
	}
	return nil
}

// await waits until so many more calls are paid for. If that would outlast ctx, it fails at once and charges nothing.
func (l *limiter) await(ctx context.Context, calls int) error {
	l.mu.Lock()
	now := time.Now()
	delay := time.Duration((float64(calls) - l.pace.TokensAt(now)) / float64(l.pace.Limit()) * float64(time.Second))
	if deadline, ok := ctx.Deadline(); ok && delay > deadline.Sub(now) {
		l.mu.Unlock()
		return errTooManyCalls
	}
	l.pace.ReserveN(now, calls)
	l.mu.Unlock()
	wait.Sleep(ctx, delay)
	switch {
	case l.cores == nil:
	case l.modest.covers(calls):
		l.cores.covers(calls)
	default:
		return l.cores.await(ctx, calls)
	}
	return ctx.Err()
}

// covers pays for so many calls, and reports whether that has left nothing owed. It runs up no debt beyond a burst.
func (l *limiter) covers(calls int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	left := l.pace.TokensAt(now)
	if left > 0 {
		l.pace.ReserveN(now, min(calls, l.pace.Burst()))
	}
	return left > float64(calls)
}

// allow pays for a call only if that takes no wait.
func (l *limiter) allow() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pace.Allow()
}

// charge counts a call as so many more: what a list or a crawl with many seeds costs is known only afterwards.
func (l *limiter) charge(calls int) {
	if l.cores != nil && l.modest.covers(calls) {
		l.cores.covers(calls)
	} else if l.cores != nil {
		l.cores.charge(calls)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pace.ReserveN(time.Now(), min(calls, l.pace.Burst()))
}

// meter returns a function by which one long call pays for its work as it goes, and waits until that is paid.
func (l *limiter) meter(ctx context.Context) func(work time.Duration) error {
	var owed time.Duration
	return func(work time.Duration) error {
		calls := (owed + work) / timePerCall
		owed = (owed + work) % timePerCall
		l.charge(int(calls)) // also if the client has hung up
		return l.await(ctx, 0)
	}
}

// leave lets the next call run.
func (l *limiter) leave() { <-l.running }

// Limiters keeps one tenant's calls from delaying another's, with a limiter for each tenant and kind of call.
// It has entries only for tenants that have shown a valid token, and a fixed number for
// strangers, who so cannot make it grow. The zero value is ready to use.
type Limiters struct {
	cores int // for all tenants' calls; at least one
	byKey sync.Map
}

// NewLimiters returns Limiters that leave half of the cores to the ledger and the workers.
func NewLimiters() *Limiters { return &Limiters{cores: runtime.GOMAXPROCS(0) / 2} }

type limiterKey struct {
	tenant string
	kind   CallKind
}

func (ls *Limiters) of(tenant string, kind CallKind) *limiter {
	key := limiterKey{tenant, kind}
	l, ok := ls.byKey.Load(key)
	if !ok {
		l, _ = ls.byKey.LoadOrStore(key, ls.create(kind))
	}
	return l.(*limiter)
}

func (ls *Limiters) create(kind CallKind) *limiter {
	if cores := max(ls.cores, 1); kind == allTenants {
		return newLimiter(bounds{perSecond: rate.Limit(cores) * rate.Every(timePerCall), burst: cores * int(savedWork/timePerCall)})
	}
	l := newLimiter(kind.bounds())
	if kind.takesCPU() {
		l.modest, l.cores = newLimiter(bounds{perSecond: modestPerSecond, burst: modestBurst}), ls.of("", allTenants)
	}
	return l
}

// Charge makes a tenant pay for so many further calls of a kind. Its next calls wait for that.
func (ls *Limiters) Charge(tenant string, kind CallKind, calls int) {
	ls.of(tenant, kind).charge(calls)
}
