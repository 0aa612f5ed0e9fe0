package gate

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// This file has what a table tells the gate for the sake of widths and addresses. Most of it
// waits for the claim's next report, so that an exclusive grant still costs no calls.

// maxEmbeds bounds the embedding domains that wait for one report. Further ones are dropped.
const maxEmbeds = 16

// embedded is what an entry needs only at a host that serves embeds to other sites.
type embedded struct {
	embeds       []*wire.GateEmbed
	sites        []uint32 // digests of the registered domains whose embeds it has served, sorted
	served       bool     // the host has served one of them
	ownRobots    *wire.RobotsRules
	ownFailure   *wire.RobotsFailure
	othersRobots []*wire.RobotsRules
}

func (e *entry) makeEmbedded() *embedded {
	if e.embedded == nil {
		e.embedded = &embedded{}
	}
	return e.embedded
}

// addNews moves into a report what has waited for one.
func (e *entry) addNews(r *wire.GateReport) *wire.GateReport {
	r.FirstByte, r.FirstByteOf, e.firstByte = int64(e.firstByte), wire.Answer(e.firstByteOf), 0
	if news := e.embedded; news != nil {
		r.Embeds, r.Robots, r.RobotsFailure = news.embeds, news.ownRobots, news.ownFailure
		news.embeds, news.ownRobots, news.ownFailure = nil, nil, nil
	}
	return r
}

// Located records the address that a turn has looked up. The host gets no further turn until
// the gate has counted it there.
func (t *Table) Located(now time.Time, host, address string) {
	t.edit(now, host, func(e *entry, at instant) {
		if t.hasLocated = true; e.address == "" {
			e.address, e.lookedUpAt = address, at
			e.exclusive = false // So the gate need not recall the grant if the address is crowded.
			e.stop()
			t.agent.post(e)
		}
		for _, turn := range e.turns {
			turn.overdue = never // Slow DNS is not the crawl's fault, so these turns cost it nothing.
		}
	})
}

// Answered records how long the host took to begin an answer of some kind, other than to robots.txt, which
// is often much faster than a page. overloaded says that it has answered 429 or 503.
func (t *Table) Answered(now time.Time, host string, firstByte time.Duration, kind wire.Answer, overloaded bool) {
	t.edit(now, host, func(e *entry, at instant) {
		if e.firstByte, e.firstByteOf = firstByte, uint8(kind); e.exclusive && e.lane.kind() != plainGrant {
			t.agent.samples.add(at, e)
		}
		if overloaded {
			e.overloadedAt = at
			t.agent.post(e)
		}
	})
}

// Embedded records that a page at pageHost embeds a file at host, and whether the host served
// the file or it is yet to be asked for, or robots.txt forbade it.
func (t *Table) Embedded(now time.Time, host, pageHost string, fetched bool) {
	domain := registeredDomain(pageHost)
	if domain == "" || domain == registeredDomain(host) {
		return
	}
	t.edit(now, host, func(e *entry, _ instant) {
		news, embed := e.makeEmbedded(), &wire.GateEmbed{Domain: digest(domain), Fetched: fetched}
		known := slices.ContainsFunc(news.embeds, func(old *wire.GateEmbed) bool { return old.Domain == embed.Domain && old.Fetched == fetched })
		if !known && len(news.embeds) < maxEmbeds {
			news.embeds = append(news.embeds, embed)
		}
		// A file is known to be served only after its turn, and at a narrow host the next turn is far off.
		if fetched && !news.served && e.shared != nil && e.shared.limits.connections < minDomains {
			t.agent.post(e)
		}
		news.served = news.served || fetched
		if i, known := slices.BinarySearch(news.sites, embed.Domain); fetched && !known && len(news.sites) < MaxWidth {
			news.sites = slices.Insert(news.sites, i, embed.Domain)
		}
	})
}

// sites is how many of the crawl's sites embed the host, if embeds wait and that is more than its own connections.
func (e *entry) sites() int {
	if e.embedded == nil || e.embeds == 0 || len(e.embedded.sites) <= e.table.limits.connections {
		return 0
	}
	return len(e.embedded.sites)
}

// OfferRobots offers other crawls the rules that this one has fetched from host.
func (t *Table) OfferRobots(now time.Time, host string, rules *wire.RobotsRules) {
	t.edit(now, host, func(e *entry, _ instant) {
		// A giant would keep too many for too long.
		if robotsSize(rules) <= maxRobotsBytes && (!e.exclusive || len(t.entries) <= smallTable) {
			e.makeEmbedded().ownRobots = rules
		}
	})
}

// RobotsFailed tells the crawls that wait for host that its robots.txt could not be had.
func (t *Table) RobotsFailed(now time.Time, host string, failure *wire.RobotsFailure) {
	t.edit(now, host, func(e *entry, _ instant) {
		if !e.exclusive {
			e.makeEmbedded().ownFailure = failure
		}
	})
}

// OthersFailures returns, once each, what other crawls have passed to RobotsFailed while this one waited, by host.
func (t *Table) OthersFailures() map[string]*wire.RobotsFailure {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	failures := t.othersFailures
	t.othersFailures = nil
	return failures
}

// hearNews takes from an order what other crawls have found out.
func (e *entry) hearNews(o *wire.GateOrder) {
	if o.Address != "" {
		e.address, e.located = o.Address, true
	}
	if len(o.Robots) > 0 {
		e.makeEmbedded().othersRobots = o.Robots
	}
	if t := e.table; o.RobotsFailure != nil {
		if t.othersFailures == nil {
			t.othersFailures = map[string]*wire.RobotsFailure{}
		}
		t.othersFailures[e.host] = o.RobotsFailure
		t.wake()
	}
}

// OthersRobots returns the rules that another crawl has fetched from one of host's origins,
// if many sites embed the host and the rules have not expired.
func (t *Table) OthersRobots(now time.Time, host, origin string) *wire.RobotsRules {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	e := t.entries[host]
	if e == nil || e.embedded == nil {
		return nil
	}
	for _, rules := range e.embedded.othersRobots {
		if rules.Origin == origin && now.Unix() < rules.ExpiresUnix {
			return rules
		}
	}
	return nil
}
