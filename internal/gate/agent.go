package gate

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxTick is the longest that Tick lets its caller sleep, so that a timer set meanwhile needs no wake-up
	// of its own. Shorter timers than linger follow from a call to the gate, or from a ticket whose timer is shorter still.
	maxTick = linger / 3
	// declinedPause is the pause after a gate has declined a request.
	declinedPause = 20 * time.Millisecond
)

// An Agent speaks to the gate for the tables of one lease. It and its tables
// are safe for concurrent use.
type Agent struct {
	lease  string
	notify func()

	mu        sync.Mutex // also guards the tables
	clock     clock
	tables    map[int64]*Table // closed ones stay until their rests are over
	lastTable int64
	idle      map[string]*int // by tenant: see maxIdle
	timers    queue[entry]
	outbox    outbox[entry]
	samples   samples

	epoch     int64
	sequence  int64    // of the latest request
	answered  int64    // the latest request whose reply arrived
	inFlight  []*entry // reported in the latest request, until that is answered
	untold    int      // entries that this epoch's gate may not know
	complete  bool     // this epoch's gate is known to have heard of every entry
	retryAt   instant
	allowance int // as in the latest reply

	sentAt    instant       // of the latest request
	roundTrip time.Duration // a moving mean
}

// NewAgent returns the agent of a lease. It calls notify when it has something
// to tell the gate; notify must not block or call back.
func NewAgent(lease string, notify func()) *Agent {
	return &Agent{lease: lease, notify: notify, tables: map[int64]*Table{}, idle: map[string]*int{}, retryAt: never}
}

// Open returns a table for a crawl held under token. The table calls wake when
// Next or Recalled may have news; wake must not block or call back.
func (a *Agent) Open(crawl string, token int64, p Policy, wake func()) *Table {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastTable++
	t := &Table{
		agent: a, id: a.lastTable, crawl: crawl, token: token, wake: wake,
		idle: new(0), weight: max(p.Weight, 1), limits: newLimits(p.Connections, p.Delay, p.Delay), embedDelay: maxDelay,
		entries: map[string]*entry{}, active: map[*entry]struct{}{},
	}
	a.tables[t.id] = t
	return t
}

// Request returns the next message for the gate. Calling it gives up on the
// reply to the previous one, whose content is then sent again.
func (a *Agent) Request(now time.Time, leaderEpoch int64) *wire.GateRequest {
	at := a.lock(now)
	defer a.mu.Unlock()
	a.resend()
	a.follow(at, leaderEpoch)
	a.sequence++
	a.retryAt, a.sentAt = never, at
	a.inFlight = a.outbox.take(a.allowance)

	req := &wire.GateRequest{Lease: a.lease, Epoch: a.epoch, Sequence: a.sequence, Answered: a.answered}
	sections := map[*Table]*wire.GateTable{}
	sectionOf := func(t *Table) *wire.GateTable {
		if sections[t] == nil {
			sections[t] = t.encode()
			req.Tables = append(req.Tables, sections[t])
		}
		return sections[t]
	}
	for _, e := range a.inFlight {
		if e.isNews() {
			section := sectionOf(e.table)
			section.Reports = append(section.Reports, e.report(at))
		}
		if e.untold {
			e.untold = false
			a.untold--
		}
	}
	a.samples.take(at, sectionOf)
	req.Complete = a.untold == 0
	return req
}

// Deliver applies the reply to the latest request.
func (a *Agent) Deliver(now time.Time, reply *wire.GateReply) {
	at := a.lock(now)
	defer a.mu.Unlock()
	switch {
	case reply.Epoch > a.epoch:
		a.resend()
		a.follow(at, reply.Epoch)
		a.notify()
		return
	case reply.Epoch < a.epoch || reply.Sequence != a.sequence || a.answered == a.sequence:
		a.retryAt = at + declinedPause
		return
	}
	a.answered, a.complete = a.sequence, a.untold == 0
	if a.allowance = 0; a.complete {
		a.allowance = int(reply.Allowance)
	}
	a.roundTrip = blend(a.roundTrip, at-a.sentAt, 4)
	for _, e := range a.inFlight {
		if e.gone && e.posted == unposted && e.ends.latest()+e.table.limits.delay <= at {
			e.table.forget(e)
		}
	}
	a.inFlight = nil
	for _, o := range reply.Orders {
		if t := a.tables[o.Table]; t != nil && t.entries[o.Host] != nil {
			t.entries[o.Host].obey(at, o)
		}
	}
	if reply.More || a.outbox.size > 0 {
		a.notify()
	}
}

// Tick runs the timers that are due, and returns when to call it again.
func (a *Agent) Tick(now time.Time) (next time.Time) {
	at := a.lock(now)
	defer a.mu.Unlock()
	a.runTimers(at)
	if a.retryAt <= at {
		a.retryAt = never
		a.notify()
	}
	if a.samples.callAt() <= at {
		a.samples.asked = true
		a.notify()
	}
	return a.clock.time(min(a.timers.next(), a.retryAt, a.samples.callAt(), at+maxTick))
}

// Settled reports whether the gate has heard all that the agent has to say. A
// worker that waits for this before it gives up its lease spares the next users
// of its hosts a rest.
func (a *Agent) Settled() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.outbox.size == 0 && len(a.inFlight) == 0
}

func (a *Agent) lock(now time.Time) instant {
	a.mu.Lock()
	return a.clock.instant(now)
}

func (a *Agent) runTimers(at instant) {
	for a.timers.next() <= at {
		a.timers.first().settle(at)
	}
}

// post lists an entry for the next request.
func (a *Agent) post(e *entry) { a.postAs(e, e.urgency()) }

// postTurn is post for a turn that has ended or is wanted. Those are nearly all reports, and a late one costs only time. So
// an overloaded gate has them wait here, where an entry's count as one, and its queue stays short for crawls that are starting.
func (a *Agent) postTurn(e *entry) {
	if e.shared != nil && e.urls > 0 && e.table.lastEnd != 0 {
		a.postAs(e, routine)
	} else {
		a.post(e)
	}
}

func (a *Agent) postAs(e *entry, u urgency) {
	idle := a.outbox.size == 0
	a.outbox.post(e, &e.posted, u)
	e.wasRoutine = e.posted == routine
	if idle {
		a.notify()
	}
}

// resend lists again the entries of a request that was not answered.
func (a *Agent) resend() {
	for _, e := range a.inFlight {
		a.retell(e)
	}
	a.inFlight = nil
}

func (a *Agent) retell(e *entry) {
	u := e.urgency()
	if e.wasRoutine && e.urls > 0 && a.complete {
		u = routine
	}
	a.outbox.post(e, &e.posted, u)
	if !a.complete && !e.untold {
		e.untold = true
		a.untold++
	}
}

// follow turns to a newer gate, which must hear of every entry. Exclusive grants and
// tickets stay valid: that gate grants none of their hosts until it knows of them.
// Provisional grants lapse, since that gate may have promised their hosts to others.
func (a *Agent) follow(at instant, epoch int64) {
	if epoch <= a.epoch {
		return
	}
	a.epoch, a.complete, a.allowance = epoch, false, 0
	for _, id := range slices.Sorted(maps.Keys(a.tables)) {
		for _, e := range a.tables[id].sorted() {
			if e.lapsesAt != 0 {
				e.lapsesAt = at
				e.settle(at)
			}
			a.retell(e)
		}
	}
}
