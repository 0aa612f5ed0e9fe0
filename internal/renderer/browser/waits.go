package browser

// This file keeps a page alive while its crawl fetches what the page has missed. The request stays open, the page's
// clock stands still, and the browser's processes are stopped. So to the page the site seems to answer at once.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/chromedp/cdproto/runtime"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// gatherTime bounds how long a miss waits for the others that the page is about to ask for.
	gatherTime = 250 * time.Millisecond
	// peekTime bounds a look at a page that may be standing still for a synchronous request.
	peekTime = time.Second
)

// A Wait is a page that stands still.
type Wait struct {
	Result             // what it has found since it last said so. It waits for those of Missed that have Again
	Shown       []Link // some of the page's links, if a miss may be the page of one
	MemoryBytes int64
}

// waits are the misses of one render that are to be fetched. Those that come together make one Wait.
type waits struct {
	still sync.RWMutex // locked while the page stands still

	next *gathered // guarded by requests.mu, like the rest
	over bool      // The render is ending.

	listens  bool // A script would learn of a picture's failure.
	askedYes bool // The page has asked whether the reader is sure of the latest click.
}

type gathered struct {
	misses []Miss
	ended  chan struct{}
}

// obtain returns the answer to a request, after waiting for the crawl if the page needs the answer to go on.
func (r *requests) obtain(ctx context.Context, q request, res *resource) response {
	res.loading.Lock()
	defer res.loading.Unlock()
	answer := r.cached(ctx, res)
	// The first wait may bring a visitor's page, and the second then brings the script's own answer.
	for range 2 {
		miss, ok := r.missToAwait(ctx, q, res)
		if !ok {
			break
		}
		if r.locked(func() { r.remember(res) }); !r.await(ctx, miss) {
			break
		}
		r.locked(func() { res.missed, res.waitedFor = false, miss.Name()+fmt.Sprint(miss.Second) })
		res.answer.Store(nil)
		answer = r.cached(ctx, res)
	}
	return answer
}

// cached reads a resource from the archive, unless its answer is still at hand. It needs res.loading.
func (r *requests) cached(ctx context.Context, res *resource) response {
	if answer := res.answer.Load(); answer != nil {
		return *answer
	}
	answer := r.load(ctx, res)
	res.answer.Store(&answer)
	return answer
}

// missToAwait returns what the crawl must fetch for a resource, if that is beyond doubt and the page is to wait for it.
func (r *requests) missToAwait(ctx context.Context, q request, res *resource) (Miss, bool) {
	if r.page.Wait == nil {
		return Miss{}, false
	}
	var mayListen, isNew bool
	r.locked(func() { mayListen = res.missed && res.isImage && !res.doubtful && !res.awaited && !r.listens })
	listens := false
	if mayListen {
		r.tab.peek(ctx, 0, "__fairshare.listens()", &listens)
	}
	r.vouchFor(want{q, res})
	var miss Miss
	r.locked(func() {
		r.listens = r.listens || listens
		if second, ok := r.secondOf(res); ok && !res.doubtful {
			miss = second
		} else if res.missed && !res.doubtful && (res.wire == "" || r.tripped[res.wire]) {
			miss = r.missOf(res)
			miss.Again = miss.Again || res.isImage && r.listens
		}
		isNew = res.waitedFor != miss.Name()+fmt.Sprint(miss.Second)
	})
	return miss, miss.Again && miss.Used && isNew && r.page.Takes(miss.URL, crawl.HopEmbed)
}

// await returns once the crawl has dealt with a miss, or false at once if the page can no longer wait.
func (r *requests) await(ctx context.Context, miss Miss) bool {
	r.reading.Add(1)
	defer r.reading.Add(-1)
	r.mu.Lock()
	if r.over {
		r.mu.Unlock()
		return false
	}
	isFirst := r.next == nil
	if isFirst {
		r.next = &gathered{ended: make(chan struct{})}
	}
	g := r.next
	g.misses = append(g.misses, miss)
	r.mu.Unlock()
	if isFirst {
		r.tab.waitFor(g)
		close(g.ended)
	}
	<-g.ended
	return ctx.Err() == nil
}

// waitFor lets further misses join, and then has the page wait for them all.
func (t *tab) waitFor(g *gathered) {
	r := t.requests
	for began := time.Now(); time.Since(began) < gatherTime && wait.Sleep(t.ctx, poll); {
		waiting := 0
		if r.locked(func() { waiting = len(g.misses) }); r.open.Load() <= int64(waiting) && t.rests() {
			break
		}
	}
	var w Wait
	r.locked(func() { r.next, w.Result = nil, r.soFar(g.misses) })
	if slices.ContainsFunc(w.Missed, func(m Miss) bool { return m.Details.Get(crawl.Apart) != "" && !m.Second }) {
		w.Shown = t.shownLinks()
	}
	t.standStill(w)
}

// shownLinks returns the page's first and last links, which is where a pager lies.
func (t *tab) shownLinks() (links []Link) {
	ctx, cancel := context.WithTimeout(t.ctx, peekTime)
	defer cancel()
	var urls [maxURLs]string
	t.peek(ctx, 0, fmt.Sprintf("__fairshare.outerLinks(%d)", maxURLs/2), &urls)
	for _, raw := range urls {
		if url, err := weburl.Normalize(raw); err == nil {
			links = append(links, Link{t.page.Session.Hide(url), crawl.HopLink})
		}
	}
	return links
}

// standStill stops the browser for the length of Page.Wait.
func (t *tab) standStill(w Wait) {
	r := t.requests
	r.reading.Add(1)
	defer r.reading.Add(-1)
	r.still.Lock()
	defer r.still.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	w.MemoryBytes = t.jail.usage().memoryBytes + r.bytesKept()
	t.jail.freeze(true)
	defer t.jail.freeze(false)
	if err := t.page.Wait(w); err != nil {
		t.stop(err)
	}
}

func (r *requests) bytesKept() int64 {
	r.decoding.Lock()
	defer r.decoding.Unlock()
	return int64(r.bytesRead)
}

// unlessStill runs f once the page is not standing still.
func (w *waits) unlessStill(f func()) {
	w.still.RLock()
	defer w.still.RUnlock()
	f()
}

// peek is evaluateIn for any goroutine, and for a page that may be between two documents. A failure leaves value as it is.
func (t *tab) peek(ctx context.Context, frame runtime.ExecutionContextID, script string, value any) {
	var reply runtime.EvaluateResult
	err := t.tools.call(ctx, t.session, runtime.Evaluate.Method, runtime.EvaluateParams{Expression: script, ContextID: frame, ReturnByValue: new(true)}, &reply)
	if err == nil && reply.Result != nil && reply.ExceptionDetails == nil {
		json.Unmarshal(reply.Result.Value, value)
	}
}
