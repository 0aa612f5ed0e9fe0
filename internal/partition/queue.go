package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A page that was lost with this many borrowers may be what killed them, and is lent no
	// more. If it kills the holder too, the ledger sees that, and tries the crawl in a cell.
	maxLostLoans = 2

	// The crawl takes no URL from the frontier while it has this many in hand.
	maxTasks = 100_000

	// A host with no more retries than this may have new pages even if the crawl is short of memory.
	fewRetries = 5

	// reviewEvery is how often the partition looks at what sends no word when it changes.
	reviewEvery = time.Second

	// hostMemory is how long a host without work is remembered for its gap and its flakiness.
	hostMemory = 10 * time.Second
)

// A queue is the partition's work between the frontier and the loans.
type queue struct {
	hosts    map[string]*host
	turns    map[*gate.Turn]*visit // running, on all loans
	tasks    int                   // alive
	lent     int                   // tasks on loans
	fetching int                   // visits at hosts that were well

	comparing      []*task // those that hold a newcomer's answer: see teasers.go
	newcomersBytes int     // of those answers

	census
	expiring     map[string]bool // in a divided crawl, hosts from which URLs have lately been taken that expire
	hangingBound hangingBound
	window       window
	domains      domains
	reserve      embedReserve
	alarms       alarms // hosts that wait for a time, except for:
	overdue      alarms // overdue hosts, by the ends of their rests

	limited    bool      // some host has been seen to limit its rate with 503
	answeredAt time.Time // the latest good answer from any host
	webDownAt  time.Time // when overdue hosts last had to wait for the web
	troubledAt time.Time // when a host last began to fail under this holder
}

func newQueue() queue {
	return queue{
		hosts: map[string]*host{}, turns: map[*gate.Turn]*visit{}, reserve: embedReserve{held: map[*host]bool{}},
		domains: domains{byName: map[string]*domain{}, due: map[*domain]time.Time{}},
	}
}

// host returns the host of that name, and the caller must then call hostChanged.
func (p *hosts) host(now time.Time, name string) *host {
	h := p.queue.hosts[name]
	if h == nil {
		h = &host{name: name, thirdParty: p.budget.isThirdParty(name), controls: &p.history.controls}
		h.arrived, h.idleSince = now, now
		p.queue.hosts[name] = h
		p.queue.inPhase[noWork]++
		if record := p.history.troubles[digest(name)]; record != nil {
			p.triage.restoreTrouble(now, h, record)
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
func (p *hosts) mayTakeAhead() bool {
	return p.queue.tasks < maxSkipped && !p.frontier.Stats().HandFull
}

// takeFromFrontier puts up to n more of a host's URLs in its lists.
func (p *hosts) takeFromFrontier(now time.Time, h *host, n int) {
	if h.ready == 0 || p.queue.tasks >= maxTasks {
		return
	}
	items, ready := p.frontier.Take(h.name, n)
	h.ready = ready
	for _, item := range items {
		p.takeIn(now, h, item)
	}
}

// takeIn makes a task of a URL that has been taken from the frontier.
func (p *hosts) takeIn(now time.Time, h *host, item frontier.Item) {
	if item.IsEmbed() {
		p.queue.reserve.taken++
	}
	if q := &p.queue; p.isDivided() && item.Expires() && len(q.expiring) < maxSigningSites {
		if q.expiring == nil {
			q.expiring = map[string]bool{}
		}
		q.expiring[h.name] = true
	}
	t := p.queue.newTask(h, item)
	if tries := p.history.triesOf(item.Key()); tries != nil {
		t.failures, t.unrecorded = trouble.RestorePage(now, tries), int(tries.Unrecorded)
	}
	p.queue.putBack(t)
}

func (p *hosts) drop(t *task) {
	t.host.tasks--
	p.queue.tasks--
	p.queue.releaseNewcomers(t)
	if t.failures.Failed() || t.unrecorded > 0 {
		p.history.noteTries(t.item.Key(), &wire.Tries{})
	}
}

// putBack makes a task wait for its host's next turn.
func (q *queue) putBack(t *task) {
	h := t.host
	h.thirdParty = h.thirdParty && (t.lookup != nil || t.item.IsEmbed())
	switch {
	case t.lookup != nil:
		h.lookups = append(h.lookups, t)
	case t.lost >= maxLostLoans:
		h.holderOnly = append(h.holderOnly, t)
	case !t.failures.IsNew():
		h.trouble.Retries = append(h.trouble.Retries, t)
	default:
		h.addPage(t)
	}
}

// hostChanged must follow every change to a host. It tells the frontier and the gate what the
// host wants, sets its alarm, and forgets it once it has no work left.
func (p *hosts) hostChanged(now time.Time, h *host) {
	q := &p.queue
	if q.hosts[h.name] != h {
		return // It has just been forgotten.
	}
	if h.spare != nil && !h.wantsSpare(now) {
		h.pages, h.spare = slices.Insert(h.pages, 0, h.spare), nil
	}
	if q.limited && h.gap > 0 {
		h.trouble.SharesLimit()
	}
	p.budget.checkRoom(h)
	p.reviewBacklog(h)
	q.count(h)
	h.otherWork = p.hasOtherWork(h)
	plan := h.plan(now)
	q.countPutOff(h, h.isPutOff(plan, p.spec.Politeness.Delay()))
	p.announceEmbed(now, h)
	p.table.Want(now, h.name, len(h.lookups)+plan.Requests, h.embedsNext(plan))

	if h.phase != noWork {
		p.setAlarm(now, h, h.nextChange(now, plan))
	} else if forgetAt := h.trouble.RestEnd().Add(hostMemory); h.isWorthRemembering() && now.Before(forgetAt) {
		q.alarms.set(h, forgetAt)
	} else {
		p.forget(h)
	}
}

// reviewBacklog notes what the frontier has for a host.
func (p *hosts) reviewBacklog(h *host) {
	retries, givenUp := len(h.trouble.Retries), h.trouble.GivenUp() != ""
	h.cramped = retries > fewRetries && p.frontier.Stats().HandFull || h.trouble.NeverAnswered() && !p.mayTakeAhead() && !p.needsOtherProbe(h)
	hasFailed := h.trouble.InTrouble() || retries > 0 || givenUp
	h.loading = h.ready == 0 && (hasFailed && p.frontier.Queued(h.name) > 0 || p.frontier.Embeds(h.name) > 0)
	if h.loading && h.trouble.InTrouble() {
		p.frontier.Readmit(h.name)
	}
}

// needsOtherProbe reports whether another URL may be served where the host's first few have failed: the
// host takes connections, or has a bare name that is yet to be tried by http.
func (p *hosts) needsOtherProbe(h *host) bool {
	if len(h.trouble.Retries) > fewRetries || p.queue.tasks >= maxTasks {
		return false
	}
	return slices.ContainsFunc(h.trouble.Retries, func(t *task) bool {
		twin := otherScheme(t.item.Entry)
		return t.failures.MayBeAtFault() || twin != "" && !h.trouble.HasFailedAt(weburl.Origin(twin))
	})
}

// hasOtherWork reports whether a host's last tries can wait. No more URLs wait than the log can count tries for.
func (p *hosts) hasOtherWork(h *host) bool {
	switch {
	case len(h.trouble.Retries) == 0, h.returned, h.limit != "", len(p.history.tries) >= maxTried, p.queue.tasks >= maxTasks:
		return false
	}
	return p.queue.busyHosts > 0 || h.hasMoreThanLastTries()
}

// isWorthRemembering reports whether a host without work is well, and has a slower pace or more tries.
func (h *host) isWorthRemembering() bool {
	if h.trouble.InTrouble() || h.trouble.GivenUp() != "" {
		return false
	}
	return h.paced || h.trouble.HasHistory()
}

func (p *hosts) setAlarm(now time.Time, h *host, change time.Time) {
	q, givenUp := &p.queue, h.trouble.GivenUp() != ""
	switch {
	case givenUp && h.newPages()+len(h.trouble.Retries) > 0, p.budget.hasLinksToDrop(h):
		q.alarms.set(h, now)
	case h.trouble.Overdue() && !givenUp && now.Before(h.trouble.RestEnd()):
		q.overdue.set(h, h.trouble.RestEnd())
	default:
		q.alarms.set(h, change)
	}
}

func (p *hosts) forget(h *host) {
	p.history.noteTrouble(h.name, &wire.Trouble{})
	if h.paced {
		p.table.ForgetPace(h.name)
	}
	p.queue.alarms.set(h, time.Time{})
	p.queue.inPhase[noWork]--
	p.queue.reserve.forget(h)
	p.budget.leaveDomain(h)
	delete(p.queue.hosts, h.name)
}

// refresh applies what has changed in the frontier and at the gate, and the alarms that are due. It returns
// when it should be called again at the latest.
func (p *hosts) refresh(now time.Time) time.Time {
	q := &p.queue
	p.frontier.Changed(func(name string, ready int, note string) {
		h := p.host(now, name)
		if note != "" {
			p.welcomeBack(now, h, note)
		}
		h.ready = ready
		p.hostChanged(now, h)
	})
	p.permits.applyOthersFailures(now)
	p.budget.releaseHeld(now)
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
	next := wait.Earliest(p.budget.reviewLimits(now), wait.Earliest(p.budget.reviewDomains(now), p.reviewWindow(now)))
	next = wait.Earliest(next, wait.Earliest(p.budget.reviewEmbeds(now), p.triage.reviewOverdue(now)))
	for failed := 0; len(q.alarms) > 0 && !q.alarms.next().After(now) && failed < maxFailedAtOnce; {
		h := q.alarms[0]
		if h.trouble.GivenUp() != "" && p.commitLog.throttled() != "" {
			q.alarms.set(h, now.Add(reviewEvery)) // The records of failures need room too.
			continue
		}
		if h.limit != "" {
			failed += max(p.budget.dropLinks(now, h), 1)
		}
		if h.trouble.GivenUp() != "" {
			failed += max(p.triage.abandonURLs(now, h), 1)
		}
		p.hostChanged(now, h)
	}
	return wait.Earliest(next, q.alarms.next())
}
