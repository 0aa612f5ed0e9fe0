package gate

import (
	"cmp"
	"container/heap"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// The simulation runs real tables, agents and gates on simulated time. This
// file is the cluster and its network; crawler_test.go plays the workers' other
// parts and the sites, and audit_test.go judges the sites' log.

const (
	ms          = time.Millisecond
	second      = time.Second
	leaseTTL    = 3 * second
	callTimeout = 200 * ms
	heartbeat   = 500 * ms
)

// simConfig's zero value is a healthy cluster.
type simConfig struct {
	seed     uint64
	workers  int
	oneWay   time.Duration // the longest that a message takes; default 1 ms
	patience time.Duration // with a call; default callTimeout. If it is set, some replies take nearly as long
	loss     float64       // of requests, replies and doorbells; as many requests are handled late
	remote   float64       // the part of all turns that wait for a slot and hear late of a recall
	late     time.Duration // the longest that any other turn takes to get its first request out
	bug      bug
	maxWidth int // default 512

	mixed       bool // its storm has embeds: see mixedStorm
	inventories bool // gates keep them, and inherit them
	quickStarts bool // leaders pulse, and new crawls take provisional grants
	patient     bool // a request may be so, and a reply that is held back is asked for again after up to 100 ms
}

// A bug breaks the protocol from outside, to show that the audit would notice.
type bug struct {
	skipRelearning, forgetLastLeave, dropNotes bool

	grantUnsaved, dropInherited, skipTerms, unfenced bool // of inventories

	skipBarrier, skipWait, keepRequests, lateLapse, forgetMentions, listEarly bool // of provisional grants

	request func(*wire.GateRequest)
	reply   func(*wire.GateReply)
}

type sim struct {
	held int // replies

	simConfig
	rng    *rand.Rand
	now    time.Duration
	events events
	serial int

	workers []*worker
	leaders []*leader // the last is current, unless it is dead
	crawls  []*simCrawl
	sites   map[string]*site
	calls   int
	tenants []string // own the crawls in turn, if there are any

	// The ledger.
	leases    []*worker
	lastLeave time.Duration
	lastPulse time.Duration
	notes     map[string]*wire.HostNote

	changes []timedChange
	log     []*request
	faults  []span // when a site's wishes may not have reached everyone
}

type span struct{ from, to time.Duration }

// Every node's clock has a different offset, so nothing can depend on sharing one.
type worker struct {
	lease  string
	offset time.Duration
	agent  *Agent
	leader *leader
	held   []*holding

	up, down         time.Duration // by which its calls, and what the gate sends it, take longer than the others'
	calling, pending bool
	cutUntil         time.Duration // from every leader
	dead             bool
	alarm            alarm
}

type leader struct {
	gate  *Gate
	dead  bool
	alarm alarm

	inventory []uint64 // as it is in the ledger; nil before the first write
	saving    bool
}

func newSim(cfg simConfig) *sim {
	s := &sim{simConfig: cfg, rng: rand.New(rand.NewPCG(cfg.seed, 1)), sites: map[string]*site{}, notes: map[string]*wire.HostNote{}}
	if s.oneWay == 0 {
		s.oneWay = ms
	}
	s.elect()
	for range cfg.workers {
		s.workers = append(s.workers, s.startWorker())
	}
	s.every(heartbeat, func() bool {
		if l := s.leader(); !l.dead {
			maps.Copy(s.notes, l.gate.Notes(s.time()))
			maps.DeleteFunc(s.notes, func(_ string, n *wire.HostNote) bool { return n == nil })
		}
		return true
	})
	return s
}

func wallClock(t time.Duration) time.Time { return time.Unix(1_800_000_000, 0).Add(t) }

func (s *sim) time() time.Time            { return wallClock(s.now) }
func (s *sim) timeAt(w *worker) time.Time { return wallClock(s.now + w.offset) }
func (s *sim) leader() *leader            { return s.leaders[len(s.leaders)-1] }
func (s *sim) chance(p float64) bool      { return s.rng.Float64() < p }
func (s *sim) transit() time.Duration     { return s.between(s.oneWay/4, s.oneWay) }

func (s *sim) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(s.rng.Int64N(int64(hi-lo)+1))
}

func pick[T any](s *sim, choices ...T) T { return choices[s.rng.IntN(len(choices))] }

func (s *sim) startWorker() *worker {
	s.serial++
	w := &worker{lease: fmt.Sprint("lease", s.serial), offset: s.between(-time.Hour, time.Hour), leader: s.leader()}
	w.agent = NewAgent(w.lease, func() { s.after(0, func() { s.call(w) }) })
	s.leases = append(s.leases, w)
	s.after(s.transit(), func() {
		if slices.Contains(s.leases, w) {
			s.leader().gate.Join(s.time(), w.lease)
		}
	})
	s.tickAgent(w)
	s.every(heartbeat, func() bool {
		if w.leader != s.leader() && s.chance(0.7) {
			w.leader = s.leader()
		}
		if w.leader.gate.HasOrders(w.lease) {
			s.ring(w.leader, w)
		}
		return !w.dead
	})
	return w
}

func (s *sim) tickAgent(w *worker) {
	if !w.dead {
		next := w.agent.Tick(s.timeAt(w))
		s.set(&w.alarm, next.Sub(s.timeAt(w)), func() { s.tickAgent(w) })
	}
}

func (s *sim) connected(l *leader, w *worker) bool {
	return !l.dead && s.now >= w.cutUntil && !s.chance(s.loss)
}

// call runs one Gate call at a time, as a worker does.
func (s *sim) call(w *worker) {
	if w.pending = w.calling; w.calling || w.dead {
		return
	}
	w.calling = true
	s.calls++
	l, over := w.leader, false
	req := w.agent.Request(s.timeAt(w), l.gate.epoch)
	req.Patient = s.patient && s.chance(0.7)
	if s.bug.request != nil {
		s.bug.request(req)
	}
	finish := func(reply *wire.GateReply) {
		if over || w.dead {
			return
		}
		over, w.calling = true, false
		if reply != nil {
			if s.bug.lateLapse {
				w.agent.sentAt = w.agent.clock.instant(s.timeAt(w))
			}
			w.agent.Deliver(s.timeAt(w), reply)
			s.tickAgent(w)
		}
		if reply == nil || w.pending {
			s.call(w)
		}
	}
	s.after(cmp.Or(s.patience, callTimeout)+2*(w.up+w.down), func() { finish(nil) })
	transit := s.transit()
	if s.chance(s.loss) {
		transit = s.between(0, 3*callTimeout)
	}
	var handle func()
	handle = func() {
		if !s.connected(l, w) {
			return
		}
		s.spoilProvisional(l.gate)
		reply := l.gate.Handle(s.time(), req)
		if s.tickGate(l); reply == nil {
			s.held++
			s.after(s.between(0, 100*ms), handle)
			return
		}
		if s.bug.reply != nil {
			s.bug.reply(reply)
		}
		if s.connected(l, w) {
			back := s.transit()
			if s.patience > 0 && s.chance(0.2) {
				back = s.between(0, s.patience)
			}
			s.after(back+w.down, func() { finish(reply) })
		}
	}
	s.after(transit+w.up, handle)
}

func (s *sim) tickGate(l *leader) {
	if l.dead {
		return
	}
	s.saveInventory(l)
	if next := l.gate.Tick(s.time()); !next.IsZero() {
		s.set(&l.alarm, next.Sub(s.time()), func() { s.tickGate(l) })
	}
	for _, lease := range l.gate.NewOrders() {
		if i := slices.IndexFunc(s.leases, func(w *worker) bool { return w.lease == lease }); i >= 0 {
			s.ring(l, s.leases[i])
		}
	}
}

func (s *sim) ring(l *leader, w *worker) {
	if w.leader == l && s.connected(l, w) {
		s.after(s.transit()+w.down, func() { s.call(w) })
	}
}

func (s *sim) elect() {
	var leases []string
	for _, w := range s.leases {
		leases = append(leases, w.lease)
	}
	var lastLeave time.Time
	if s.lastLeave > 0 && !s.bug.forgetLastLeave {
		lastLeave = wallClock(s.lastLeave)
	}
	listed := leases
	if s.bug.skipRelearning {
		listed = nil
	}
	g := New(s.time(), int64(len(s.leaders)+1), listed, lastLeave)
	g.MaxWidth = cmp.Or(s.maxWidth, g.MaxWidth)
	g.Changed = func(c WidthChange) { s.changes = append(s.changes, timedChange{s.now, c}) }
	s.inherit(g)
	for _, lease := range leases {
		g.Join(s.time(), lease)
	}
	for _, name := range slices.Sorted(maps.Keys(s.sites)) {
		g.SetHostPolicy(s.time(), name, s.sites[name].policy)
	}
	if !s.bug.dropNotes {
		g.Restore(s.time(), s.notes)
	}
	s.leaders = append(s.leaders, &leader{gate: g})
	s.keepPulsing(s.leader())
	s.tickGate(s.leader())
}

// replaceLeader elects a new leader after the gap. The old one goes on
// answering for the overlap, to the workers that still call it.
func (s *sim) replaceLeader(gap, overlap time.Duration) {
	old := s.leader()
	s.faults = append(s.faults, span{s.now, s.now + gap + leaseTTL})
	s.after(overlap, func() { old.dead = true })
	s.after(gap, func() {
		if s.leader() == old {
			s.elect()
		}
	})
}

func (s *sim) cut(w *worker, d time.Duration) {
	w.cutUntil = max(w.cutUntil, s.now+d)
	s.faults = append(s.faults, span{s.now, w.cutUntil})
}

// kill stops a worker after it has gone on alone for a while, at most until its
// lease ends. A new worker takes its place.
func (s *sim) kill(w *worker, alone time.Duration) {
	i := slices.Index(s.workers, w)
	if i < 0 {
		return
	}
	s.workers[i] = s.startWorker()
	s.cut(w, leaseTTL+ms)
	s.after(alone, func() {
		w.dead = true
		for _, h := range w.held {
			h.abort()
		}
	})
	s.after(leaseTTL, func() {
		s.leases, s.lastLeave = without(s.leases, w), s.now
		for _, l := range s.leaders {
			if !l.dead {
				l.gate.Leave(s.time(), w.lease)
				s.tickGate(l)
			}
		}
		for _, h := range w.held {
			if h.crawl.holding == h {
				s.hold(h.crawl, pick(s, s.workers...))
			}
		}
	})
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (s *sim) after(d time.Duration, do func()) {
	s.serial++
	heap.Push(&s.events, event{s.now + max(d, 0), s.serial, do})
}

func (s *sim) every(d time.Duration, do func() (again bool)) {
	s.after(d, func() {
		if do() {
			s.every(d, do)
		}
	})
}

// An alarm is a timer that is only ever brought forward.
type alarm struct {
	set bool
	at  time.Duration
}

func (s *sim) set(a *alarm, d time.Duration, do func()) {
	at := s.now + max(d, 0)
	if a.set && a.at <= at {
		return
	}
	*a = alarm{true, at}
	s.after(d, func() {
		if *a == (alarm{true, at}) {
			a.set = false
			do()
		}
	})
}

func (s *sim) run(d time.Duration) {
	until := s.now + d
	for s.events[0].at <= until {
		e := heap.Pop(&s.events).(event)
		s.now = e.at
		e.do()
	}
	s.now = until
}
