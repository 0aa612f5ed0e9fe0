package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A page that was lost with this many borrowers may be what killed them, and is lent no
	// more. If it kills the holder too, the ledger sees that, and tries the crawl in a cell.
	maxLostLoans = 2

	// The crawl takes no URL from the frontier while it has this many in hand.
	maxTasks = 100_000

	// hostMemory is how long a host without work is remembered for its gap and its flakiness.
	hostMemory = 10 * time.Second
)

// A task is a URL that has left the frontier's queue and has no outcome yet, or
// a robots.txt. It is in one place at a time: one of a host's lists, or a loan.
type task struct {
	item     frontier.Item
	host     *host
	aborts   int32
	cuts     int  // those of its aborts that the gate asked for
	lost     int  // loans that expired with it
	allowed  bool // by robots.txt
	repeated bool // it has been asked for again, to show that cookies are kept

	checkedUnder uint64 // the ID of the exclusions for which excluded is known
	excluded     bool
	awaited      bool // its turn had come when it had to wait for that

	tries      int       // that have failed
	asked      int       // failed requests, probes included
	slow       bool      // the latest of them took long
	refusals   int       // with 429. They say nothing about the page, and are no tries
	unrecorded int       // responses for which a worker had no room
	refusedAt  time.Time // the first under this holder
	retrying   bool      // it is counted in host.retrying
	faulted    bool      // its latest failure was no sign of overload
	broken     bool      // its latest response was a good one, but broke off
	failedID   int64     // the last id that had been given out when it last failed
	due        time.Time // of its retry
	postponed  bool      // it has had a Retry-After
	dropped    bool      // its latest failure may have been that of an idle connection

	gapIfServed time.Duration // what its latest refusal asks of the host's gap, unless the page is simply bad

	lookup *lookup // set if it fetches a robots.txt
}

func (t *task) failures() int { return t.tries + t.refusals }

// mayBeBad reports whether t has failed, and never in a way that its host has owned up to.
func (t *task) mayBeBad() bool { return t.tries > 0 && t.refusals == 0 }

// isOwedTries reports whether t should be asked for again before its host is given up. Pages that hang would make that too slow.
func (t *task) isOwedTries() bool { return t.mayBeBad() && t.asked < minTries && !t.slow }

// A queue is the partition's work between the frontier and the loans.
type queue struct {
	hosts    map[string]*host
	turns    map[*gate.Turn]*visit // running, on all loans
	tasks    int                   // alive
	lent     int                   // tasks on loans
	fetching int                   // visits at hosts that were well

	reserve     embedReserve
	inPhase     [phases]int // hosts
	ownHosts    int         // those that are neither third parties nor overdue, and have work
	busyHosts   int         // those of them that are well, and have more than last tries
	putOffHosts int         // working hosts that only wait for a retry, or for the end of a gap
	alarms      alarms      // hosts that wait for a time, except for:
	overdue     alarms      // overdue hosts, by the ends of their rests

	limited    bool      // some host has been limiting: see pace
	answeredAt time.Time // the latest good answer from any host
	webDownAt  time.Time // when overdue hosts last had to wait for the web
	troubledAt time.Time // when a host last began to fail under this holder
}

func newQueue() queue {
	return queue{hosts: map[string]*host{}, turns: map[*gate.Turn]*visit{}, reserve: embedReserve{held: map[*host]bool{}}}
}

// host returns the host of that name, and the caller must then call hostChanged.
func (p *Partition) host(now time.Time, name string) *host {
	h := p.queue.hosts[name]
	if h == nil {
		h = &host{name: name, thirdParty: p.isThirdParty(name)}
		p.queue.hosts[name] = h
		p.queue.inPhase[noWork]++
		if trouble := p.history.troubles[digest(name)]; trouble != nil {
			h.restore(now, trouble)
			h.waitUntil(now) // It is remembered from now on.
			if trouble.LastTriesUnixMs != 0 {
				h.quietUntil = now.Add(min(time.UnixMilli(trouble.LastTriesUnixMs).Sub(now), maxGap))
			}
		}
		if h.troubled() {
			p.scheduleProbe(now, h)
		}
		// The last holder may have reached no site, or have failed only at a robots.txt that no longer matters.
		if h.inherited || h.troubled() && h.standing != wire.HostStanding_ANSWERED && !p.obeysRobots() {
			h.notBefore = now
		}
	}
	return h
}

func (q *queue) newTask(h *host, item frontier.Item) *task {
	h.tasks++
	q.tasks++
	return &task{item: item, host: h}
}

// mayTakeAhead reports whether the crawl has room for URLs that it will not fetch at once.
func (p *Partition) mayTakeAhead() bool {
	return p.queue.tasks < maxSkipped && !p.frontier.Stats().HandFull
}

// takeFromFrontier puts up to n more of a host's URLs in its lists.
func (p *Partition) takeFromFrontier(now time.Time, h *host, n int) {
	if h.ready == 0 || p.queue.tasks >= maxTasks {
		return
	}
	items, ready := p.frontier.Take(h.name, n)
	h.ready = ready
	for _, item := range items {
		h.thirdParty = h.thirdParty && item.IsEmbed()
		if item.IsEmbed() {
			p.queue.reserve.taken++
		}
		t := p.queue.newTask(h, item)
		if tries := p.history.triesOf(item.URL); tries != nil {
			t.tries, t.refusals, t.unrecorded, t.failedID = int(tries.Spent), int(tries.Refusals), int(tries.Unrecorded), p.lastID
			t.asked = t.tries
			t.due = now.Add(min(time.UnixMilli(tries.DueUnixMs).Sub(now), maxRest))
			if tries.Controlled {
				t.failedID = -1
			}
		}
		p.queue.putBack(t)
	}
}

func (p *Partition) drop(t *task) {
	t.host.tasks--
	p.queue.tasks--
	if t.failures()+t.unrecorded > 0 {
		p.history.noteTries(t.item.URL, &wire.Tries{})
	}
}

// putBack makes a task wait for its host's next turn.
func (q *queue) putBack(t *task) {
	switch h := t.host; {
	case t.lookup != nil:
		h.lookups = append(h.lookups, t)
	case t.lost >= maxLostLoans:
		h.holderOnly = append(h.holderOnly, t)
	case t.failures() > 0 || !t.due.IsZero():
		h.retries = append(h.retries, t)
	default:
		h.addPage(t)
	}
}

// hostChanged must follow every change to a host. It tells the frontier and the gate what the
// host wants, sets its alarm, and forgets it once it has no work left.
func (p *Partition) hostChanged(now time.Time, h *host) {
	q := &p.queue
	if q.hosts[h.name] != h {
		return // It has just been forgotten.
	}
	p.recallPostponed(now, h)
	if h.control != nil && !h.wantsControl(now) {
		h.pages, h.control = slices.Insert(h.pages, 0, h.control), nil
	}
	// Hosts often share a limit, so one that has served a refused page is taken to be like the others.
	q.limited = q.limited || h.limiting
	h.limiting = h.limiting || q.limited && h.passed > 0 && h.gap > 0
	h.cramped = len(h.retries) > fewPages && p.frontier.Stats().HandFull
	p.checkRoom(h)
	aside := h.troubled() && h.givenUp == "" && h.limit == "" && now.Before(h.notBefore) && h.rest() >= minRest
	if aside != h.aside {
		h.aside, h.ready = aside, p.frontier.SetAside(h.name, aside)
	}
	h.loading = h.ready == 0 && (h.troubled() || len(h.retries) > 0 || h.givenUp != "") && p.frontier.Queued(h.name) > 0
	q.count(h)
	h.holdsLastTries = p.holdsLastTries(now, h)
	q.countPutOff(h, h.isPutOff(now))
	p.announceEmbed(now, h)
	p.table.Want(now, h.name, h.waiting(now))

	forgetAt := h.notBefore.Add(hostMemory)
	switch {
	case h.phase == noWork && !h.troubled() && h.givenUp == "" && h.hostHealth != (hostHealth{}) && now.Before(forgetAt):
		q.alarms.set(h, forgetAt)
	case h.phase == noWork:
		p.forget(h)
	case h.givenUp != "" && h.ready+len(h.pages)+len(h.holderOnly)+len(h.retries) > 0, p.hasLinksToDrop(h):
		q.alarms.set(h, now)
	case len(h.postponed) > 0:
		q.alarms.set(h, wait.Earliest(h.nextChange(now), now.Add(minRest)))
	case h.overdue && h.givenUp == "" && now.Before(h.notBefore):
		q.overdue.set(h, h.notBefore)
	default:
		q.alarms.set(h, h.nextChange(now))
	}
}

// count brings the queue's counts of hosts up to date with h.
func (q *queue) count(h *host) {
	q.inPhase[h.phase]--
	if h.own {
		q.ownHosts--
	}
	if h.busy {
		q.busyHosts--
	}
	h.phase = h.currentPhase()
	h.busy = !h.thirdParty && !h.held && h.phase == working && h.hasMoreThanLastTries()
	if h.busy {
		q.busyHosts++
	}
	h.own = !h.thirdParty && !h.held && (h.phase == working || h.phase == resting)
	q.inPhase[h.phase]++
	if h.own {
		q.ownHosts++
	}
}

func (q *queue) countPutOff(h *host, putOff bool) {
	if h.putOff {
		q.putOffHosts--
	}
	if h.putOff = putOff; putOff {
		q.putOffHosts++
	}
}

func (h *host) currentPhase() phase {
	switch {
	case h.ready == 0 && h.tasks+len(h.postponed) == 0 && !h.loading && !h.blocked:
		return noWork
	case h.overdue, h.givenUp != "":
		return overdue
	case h.troubled():
		return resting
	}
	return working
}

func (p *Partition) forget(h *host) {
	p.history.noteTrouble(h.name, &wire.Trouble{})
	if h.aside {
		p.frontier.SetAside(h.name, false)
	}
	p.queue.alarms.set(h, time.Time{})
	p.queue.inPhase[noWork]--
	p.queue.reserve.forget(h)
	delete(p.queue.hosts, h.name)
}

// refresh applies what has changed in the frontier and at the gate, and the alarms that are due. It returns
// when it should be called again at the latest.
func (p *Partition) refresh(now time.Time) time.Time {
	q := &p.queue
	p.frontier.Changed(func(name string, ready int) {
		h := p.host(now, name)
		h.ready = ready
		p.hostChanged(now, h)
	})
	p.applyOthersFailures(now)
	p.releaseHeld(now)
	for _, turn := range p.table.Recalled() {
		if v := q.turns[turn]; v != nil {
			v.recall()
			if turn.Cut {
				v.cut, v.loan.cut = true, append(v.loan.cut, v.id)
			}
		}
	}
	if len(p.local.recalled)+len(p.local.cut) > 0 {
		p.cfg.Wake()
	}
	next := wait.Earliest(p.reviewLimits(now), wait.Earliest(p.reviewEmbeds(now), p.reviewOverdue(now)))
	for failed := 0; len(q.alarms) > 0 && !q.alarms.next().After(now) && failed < maxFailedAtOnce; {
		h := q.alarms[0]
		if h.givenUp != "" && p.throttled() != "" {
			q.alarms.set(h, now.Add(minRest)) // The records of failures need room too.
			continue
		}
		if h.limit != "" {
			failed += max(p.dropLinks(now, h), 1)
		}
		if h.givenUp != "" {
			failed += max(p.abandonURLs(now, h), 1)
		}
		p.hostChanged(now, h)
	}
	return wait.Earliest(next, q.alarms.next())
}
