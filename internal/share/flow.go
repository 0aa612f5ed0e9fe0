package share

import (
	"math"
	"slices"
	"time"
)

const (
	// minRate keeps a flow that is granted nothing in the order of turns.
	minRate = 1e-4

	// A flow may fall creditSeconds behind its grant and still be repaid. More
	// would let it shut the others out for too much of a 30-second window. A
	// fractional grant is served in rare bursts, so it may also save up
	// creditSlotSeconds, and a sluggish flow about one request's time, up to
	// maxCreditSeconds.
	creditSeconds     = 3.0
	creditSlotSeconds = 3.0
	maxCreditSeconds  = 30.0

	// debtSeconds bounds what a flow owes for having used spare slots. Repaying more
	// would leave it short in the next 30-second window. Fractional grants are
	// promised only over five minutes, and if forgiven would take whatever is put down.
	debtSeconds           = 0.5
	fractionalDebtSeconds = 4.0

	// minHorizon is the least time over which a deficit is made up.
	minHorizon = 1.0

	// firstLatency is assumed until something is known of a flow's sites.
	firstLatency = 0.5

	// slowSeconds is the latency beyond which a request counts as slow.
	slowSeconds = 1.0

	// A hungry flow with a latency beyond sluggishSeconds may not burst.
	sluggishSeconds = 2.0

	// freshRequests is how many of a new crawl's requests outrank all others:
	// robots.txt and the first page.
	freshRequests = 2

	// refillSeconds is how long a flow with a backlog may take to ask again.
	refillSeconds = 0.05
)

// Options describe a request for a slot.
type Options struct {
	Aborts   int           // times that this URL was aborted before
	Rest     time.Duration // from its response until its connection may be used again
	Overhead time.Duration // for which it will hold its slot without being open at the site
	Owner    any           // for the caller; the Slicer does not look at it
}

// A Request waits for a slot, and then holds it until it is released.
type Request struct {
	Options
	flow  *Flow
	state requestState
	since float64 // when it began to wait, or to run
	kept  bool    // its connection has only just put a slot down
	due   float64 // since when its connection has been ready
}

type requestState uint8

const (
	waiting requestState = iota
	running
	aborted // still holds its slot
	released
)

// A Flow is one crawl's account with one Slicer. Times are in seconds.
type Flow struct {
	crawl  string
	weight int
	closed bool

	granted  float64 // by the leader, in slots
	rate     float64 // slots that it earns: the grant, or a prompt flow's ceiling
	borrowed bool    // when it last had a grant
	split    bool    // it has grants on several workers
	prompt   bool
	held     bool // its ceiling is no more than its grant
	fresh    int  // requests left that outrank all others

	// paid is the time on the Slicer's clock by which the flow will have earned
	// the slot-time that it has used. Behind the clock it has credit, ahead of it
	// debt. Unlike a deficit counter, it stands still while nothing runs, so
	// flows that only wait can sit in a heap.
	paid    float64
	settled float64 // when paid and the meters were last brought up to date

	waiting, running []*Request // oldest first

	meanLatency float64
	deviation   float64 // of latencies from their mean
	finished    int     // requests, counted only while they weigh on meanLatency
	evicted     float64 // when it last lost a request as a squatter
	respite     int     // requests that it may finish before it loses another
	progressed  float64 // when a request last ended, or one began with none running
	shortSince  float64 // since when it has been asking for more while well short of its grant
	served      float64 // when a request last left the queue

	rest        float64   // of its latest request
	returns     []float64 // when its resting connections are expected back, earliest first
	announced   float64   // when it has said that it will ask
	standby     bool      // it may ask at any moment
	punctuality float64   // the part of those that lately came on time
	leeway      float64   // waiting that it can still afford, over all its connections
	booked      float64   // when leeway last changed
	unblocked   float64   // when a request last began after a wait

	opened  float64
	delayed float64 // for how long its requests have waited in all

	busyMeter, waitMeter float64 // since the last report

	queue      *flowHeap // that it is in, if any
	queueIndex int
	queueTurn  float64
}

// Waiting returns the number of the flow's requests that wait for a slot.
func (f *Flow) Waiting() int { return len(f.waiting) }

// Running returns the number of slots that the flow holds.
func (f *Flow) Running() int { return len(f.running) }

// ready reports whether the flow could use another slot.
func (f *Flow) ready() bool { return len(f.waiting) > 0 }

// starving reports whether the flow has well below its grant running.
func (f *Flow) starving() bool {
	enough := 0.975
	if f.prompt {
		enough = 0.9 // Its use swings about its grant.
	}
	return len(f.running) == 0 || float64(len(f.running)+1) <= enough*f.granted
}

// urgent reports whether the flow goes ahead of hungry ones while it is within
// its rate.
func (f *Flow) urgent() bool { return f.prompt || f.fresh > 0 }

// latency estimates how long the flow's next request will take. Silence counts,
// so that a site that turns slow is noticed before any slow request has ended.
func (f *Flow) latency(now float64) float64 {
	if len(f.running) == 0 {
		return f.meanLatency
	}
	return max(f.meanLatency, now-f.progressed)
}

// sluggish reports whether the flow must not overshoot,
// since any slots that it takes are gone for long.
func (f *Flow) sluggish(now float64) bool {
	return !f.urgent() && f.latency(now) > sluggishSeconds
}

// inStep reports whether the flow would take the fraction of a slot at the top of its
// rate too soon after a request began or ended. Slow requests that begin together end
// together, and the flow would be above its rate, and then below, for minutes on end.
func (f *Flow) inStep(now float64) bool {
	const spacing = 0.8 // of an even one
	n := len(f.running)
	if f.rate < 1 || float64(n+1) <= f.rate {
		return false
	}
	// Even a flow with credit keeps half of the pause that would hold it to its rate.
	pause := f.meanLatency * min(float64(n+1)-f.rate, 0.5) / f.rate / 2
	return now-f.running[n-1].since < spacing*f.meanLatency/f.rate || now-f.progressed < pause
}

// turn is the time on the Slicer's clock at which the flow is due another slot.
// It counts the requests in flight as well as the slot-time used: a flow that
// was judged by its past alone would take every slot while it had credit, and
// a slow one would keep them.
func (f *Flow) turn(now float64) float64 {
	excess := float64(len(f.running)) - math.Floor(f.rate)
	return f.paid + max(minHorizon, 3*f.latency(now))*excess/f.rate
}

// maxCredit is how far paid may fall behind the clock.
func (f *Flow) maxCredit() float64 {
	return creditSeconds + min(maxCreditSeconds, max(creditSlotSeconds/f.rate, f.meanLatency-sluggishSeconds))
}

// maxDebt is how far paid may stay ahead of the clock.
func (f *Flow) maxDebt() float64 {
	if f.rate < 0.9 { // The grant for a share of one slot is often a little less.
		return fractionalDebtSeconds
	}
	return debtSeconds
}

// settle charges the flow for its running requests up to now.
func (f *Flow) settle(now, clock float64) {
	elapsed := now - f.settled
	used := elapsed * float64(len(f.running))
	f.settled = now
	f.paid = max(f.paid+used/f.rate, clock-f.maxCredit())
	f.busyMeter += used
	if f.ready() {
		f.waitMeter += elapsed
	}
}

// setRate keeps the flow's balance in slot-seconds, except that a debt run up
// at a high rate must not take ages to repay at a low one.
func (f *Flow) setRate(clock, rate float64) {
	rate = max(rate, minRate)
	f.paid = clock + (f.paid-clock)*min(f.rate/rate, 2)
	f.rate = rate
}

// finish removes a running request, learns from it, and forgives the debt that
// cannot have come from the flow's own turns.
func (f *Flow) finish(now, clock float64, r *Request) {
	var inFlight float64
	for _, other := range f.running {
		inFlight += now - other.since
	}
	f.paid = min(f.paid, clock+f.maxDebt()+min(inFlight, 2*max(now-r.since, f.latency(now)))/f.rate)
	f.running = without(f.running, r)
	refund := min(r.Overhead.Seconds(), (now-r.since)/10)
	f.paid, f.busyMeter = f.paid-refund/f.rate, f.busyMeter-refund
	if took := now - r.since; r.state != aborted || took > f.meanLatency {
		f.finished = min(f.finished+1, 8)
		if f.finished > 1 {
			f.deviation += (math.Abs(took-f.meanLatency) - f.deviation) / float64(f.finished)
		}
		f.meanLatency += (max(took, 1e-4) - f.meanLatency) / float64(f.finished)
	}
	if r.state == aborted {
		f.respite = respiteRequests
	} else {
		f.progressed, f.respite = now, max(f.respite-1, 0)
	}
}

// without removes x from list, keeping the order.
func without[T comparable](list []T, x T) []T {
	if i := slices.Index(list, x); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}

// flowHeap orders flows that are ready and have nothing running: fresh ones
// first, by arrival, and the others by deadline or turn. It implements heap.Interface.
type flowHeap []*Flow

func (h flowHeap) Len() int { return len(h) }

func (h flowHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	if a.fresh != b.fresh {
		return a.fresh > b.fresh
	}
	return a.queueTurn < b.queueTurn
}

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].queueIndex, h[j].queueIndex = i, j
}

func (h *flowHeap) Push(x any) {
	f := x.(*Flow)
	f.queue, f.queueIndex = h, len(*h)
	*h = append(*h, f)
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], f.queue = nil, nil
	*h = (*h)[:last]
	return f
}
