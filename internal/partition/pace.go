package partition

import (
	"cmp"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// The gap between requests to an overloaded host grows by half, and by gapStep. Each good
	// answer takes 1/gapDecay off it, so about one request in fifty finds the host's limit again.
	// A long gap would take hours to shrink so. It also shrinks with the time that it takes, to a third in gapMemory.
	gapStep   = 20 * time.Millisecond
	gapDecay  = 128
	gapMemory = 2 * time.Minute
	maxGap    = time.Minute
	// The pace that a host keeps up is measured over at least so many pages.
	paceSample = 20

	// A URL's second try comes firstRetry after its first.
	firstRetry = 2 * time.Second

	// A URL gets minTries. At a host whose failures tend to pass, it gets up to maxTries.
	minTries = 3
	maxTries = 10
)

// pace is what a host's failures have taught a crawl. It outlasts each spell of trouble.
type pace struct {
	gap      time.Duration // between the starts of requests, once the host has said that it is overloaded
	passed   int           // failures that turned out to be the host's: one for each page, and minTries for an outage
	limiting bool          // it has served a page after refusing it as often as a bad one, so its 503s are like 429s

	// A host that limits our rate refuses us only at a pace that it has never kept up. Others refuse
	// some requests at any pace, and there the gap would grow for ever. These tell the two apart.
	since   time.Time     // a refusal
	served  int           // pages since then
	fastest time.Duration // for each page, from one refusal to another
	erratic bool          // it has refused us at a gap well beyond that
}

// slowDown follows a refusal.
func (p *pace) slowDown(now time.Time) {
	if p.served >= paceSample {
		each := now.Sub(p.since) / time.Duration(p.served)
		p.fastest, p.since = min(cmp.Or(p.fastest, each), each), time.Time{}
	}
	if p.since.IsZero() {
		p.since, p.served = now, 0
	}
	if p.erratic || p.fastest > 0 && p.gap > p.fastest*3/2 {
		p.gap, p.fastest, p.erratic = 0, 0, true
		return
	}
	p.gap = p.widerGap()
}

func (p *pace) widerGap() time.Duration { return min((p.gap+gapStep)*3/2, maxGap) }

// speedUp follows each page that is served. That shows its earlier refusals to have been the host's, so the
// gap is at least what they asked for. Those that came at the same gap thus widen it only once.
func (p *pace) speedUp(atLeast time.Duration) {
	if !p.since.IsZero() {
		p.served++
	}
	p.gap -= p.gap/gapDecay + time.Duration(float64(p.gap)*float64(p.gap)/float64(p.gap+gapMemory))
	if !p.erratic {
		p.gap = max(p.gap, atLeast)
	}
	if p.gap < time.Millisecond {
		p.gap = 0
	}
}

// tries is how many tries a page gets here. One page that needed another may well be chance. But each
// further one earns a try, so a rate limit that lets one page through in each round loses none.
func (p *pace) tries() int { return min(minTries+max(p.passed-1, 0), maxTries) }

func (p *pace) isLastTry(t *task) bool { return t.tries >= p.tries()-1 }

// quiet is how long a host that has refused us is left alone before a last try: one of its usual rests for each try.
// The gap may not have found a slow limit yet, so each try that the host has earned also doubles the shortest such wait.
func (p *pace) quiet(delay time.Duration) time.Duration {
	least := wait.Backoff(p.tries()-minTries, minTries*minRest, maxGap/2)
	return min(max(time.Duration(p.tries())*max(p.gap, delay), least), maxGap)
}

// retryIn is how long a page waits after so many tries, of which the latest got that status.
func retryIn(tries int, status int32) time.Duration {
	first, longest := firstRetry, 2*firstRetry
	if status == http.StatusTooManyRequests { // A host may count requests by the minute.
		first, longest = 2*firstRetry, maxGap
	}
	in := wait.Backoff(max(tries-1, 0), first, longest)
	if tries >= minTries && status != http.StatusTooManyRequests { // Even waits could keep in step with a site that flaps.
		in += time.Duration(min(tries, maxTries)-minTries+1) * 700 * time.Millisecond
	}
	return in
}
