package gate

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// crawlDelayMemory is how long a Crawl-delay is believed without a report from a crawl
	// that has read it. It is renewed half way.
	crawlDelayMemory = 10 * time.Minute
	// maxNotes bounds the hosts whose wishes are kept in the ledger for one payer. That is the tenant
	// whose crawl heard them, or else one of these, which no tenant's name can be.
	maxNotes                                  = 2000
	operatorPays, workersPay, earlierGatesPay = "/operator", "/workers", "/earlier"
	// maxVouchers is how many of a Crawl-delay's readers are known by name. Further ones count as unnamed, who can take nothing back.
	maxVouchers, unnamed = 8, ""
	// maxRefused is how many of a host's latest Retry-Afters are held against the tenants that got them.
	maxRefused = 8
	// widthNote begins the name of a note that holds a width.
	widthNote = "width/"
	// A width that changes is saved at most every saveWidthEvery, except after a halving.
	// One that is in use and does not change is saved every resaveEvery.
	saveWidthEvery = 5 * time.Second
	resaveEvery    = time.Hour
)

// wishes are what a site has asked for.
type wishes struct {
	crawlDelay time.Duration              // the longest that is believed
	delayUntil instant                    // for how long its present readers are believed
	readers    map[time.Duration][]*claim // the claims whose crawls have read a Crawl-delay themselves, by its length
	vouchers   map[string]instant         // the crawls that have read crawlDelay, and for how long each one's word outlasts its claims, and this gate

	retryAt instant // from Retry-After
	payer   string  // for their note; empty if they have none

	// A tenant may be able to get a Retry-After at will, and so keep a host closed. So the tenant
	// that got the latest stays away for as long again, though only while others want the host.
	// Tenants could take turns at that, so those that got the ones just before stay away too, while any want it that got none.
	refused                []string // the latest last
	yieldUntil             instant
	byOther, byUnconcerned awaiting
}

// awaiting says whether the host has users of some kind.
type awaiting struct {
	now bool    // when the host was last settled
	at  instant // when it last had
}

func (a *awaiting) note(h *host, now instant, counts func(tenant string) bool) {
	was := a.now
	a.now = slices.ContainsFunc(h.teams, func(t *team[claim]) bool { return t.weight > 0 && counts(t.tenant) })
	if was || a.now {
		a.at = now
	}
}

// refuse notes who got a Retry-After. It continues a run of them, unless the last has been made up for.
func (s *wishes) refuse(tenant string, now, yieldUntil instant) {
	if s.yieldUntil <= now {
		s.refused = nil
	}
	s.refused, s.yieldUntil = slices.Compact(append(s.refused, tenant)), yieldUntil // One answer may be reported several times.
	s.refused = s.refused[max(0, len(s.refused)-maxRefused):]
}

// cap is what the operator and the site's Crawl-delay allow.
func (g *Gate) cap(h *host) limits {
	p := g.policy(h.name)
	l := fullLimits(cmp.Or(p.Connections, MaxWidth), p.Delay)
	if h.wishes != nil {
		l = l.withCrawlDelay(h.wishes.crawlDelay)
	}
	return l
}

func (h *host) makeWishes() *wishes {
	if h.wishes == nil {
		h.wishes = &wishes{}
	}
	return h.wishes
}

func (h *host) retryAt() instant {
	if h.wishes == nil {
		return 0
	}
	return h.wishes.retryAt
}

// hearWishes takes a Crawl-delay or a Retry-After from a report.
func (g *Gate) hearWishes(c *claim, r *wire.GateReport) {
	h := c.host
	g.hearDelay(c, max(time.Duration(r.CrawlDelay), 0))
	if d := time.Duration(r.Hold); d > 0 {
		g.retryAfter(h, d)
		if s := h.wishes; g.now+2*d > s.yieldUntil {
			s.refuse(c.tenant(), g.now, g.now+2*d)
		}
	}
	if r.CrawlDelay > 0 || r.Hold > 0 {
		g.keepWishes(h, cmp.Or(c.table.owner.GetTenant(), operatorPays))
	}
}

// hearDelay takes the Crawl-delay that a claim's crawl has read, or zero.
func (g *Gate) hearDelay(c *claim, d time.Duration) {
	h, old := c.host, c.crawlDelay
	if c.ignoresRobots() {
		for _, k := range c.group.claims { // A former holder never hears of the change.
			k.setCrawlDelay(0)
		}
		g.takeDelayBack(c)
		return
	}
	c.setCrawlDelay(d)
	switch s := h.wishes; {
	case s == nil:
	case d > s.crawlDelay:
		g.believeDelay(h, d)
	case d < old && old == s.crawlDelay:
		g.takeDelayBack(c)
	case d > 0 && d == s.crawlDelay && s.vouch(c):
		g.noteWishes(h)
	}
}

// takeDelayBack ends the word of a claim's crawl for its host's Crawl-delay, unless another claim of the crawl keeps it.
func (g *Gate) takeDelayBack(c *claim) {
	s := c.host.wishes
	if s == nil || s.vouchers[c.table.crawl] == 0 {
		return
	}
	delete(s.vouchers, c.table.crawl)
	for _, reader := range s.readers[s.crawlDelay] {
		s.vouch(reader)
	}
	g.noteWishes(c.host)
}

func (c *claim) setCrawlDelay(d time.Duration) {
	if d == c.crawlDelay {
		return
	}
	s := c.host.makeWishes()
	if s.readers == nil {
		s.readers = map[time.Duration][]*claim{}
	}
	s.readers[c.crawlDelay] = without(s.readers[c.crawlDelay], c)
	s.readers[d] = append(s.readers[d], c)
	maps.DeleteFunc(s.readers, func(d time.Duration, claims []*claim) bool { return d == 0 || len(claims) == 0 })
	c.crawlDelay = d
}

// ignoresRobots reports whether the claim's crawl does, as its latest holder at the host says.
func (c *claim) ignoresRobots() bool {
	latest := c.table
	for sibling := range c.siblings() {
		if sibling.table.token > latest.token {
			latest = sibling.table
		}
	}
	return latest.ignoresRobots
}

// vouch has a reader's crawl believed until delayUntil, and reports whether that is news.
func (s *wishes) vouch(c *claim) bool {
	name := c.table.crawl
	if _, known := s.vouchers[name]; !known && len(s.vouchers) >= maxVouchers {
		name = unnamed
	}
	if s.vouchers[name] >= s.delayUntil {
		return false
	}
	s.vouchers[name] = s.delayUntil
	return true
}

// vouchedUntil is for how long crawlDelay is believed without any claim that has read it.
func (s *wishes) vouchedUntil() (latest instant) {
	for _, until := range s.vouchers {
		latest = max(latest, until)
	}
	return latest
}

// believeDelay replaces a host's Crawl-delay with one that a claim has now, or with zero.
func (g *Gate) believeDelay(h *host, d time.Duration) {
	s := h.wishes
	s.crawlDelay, s.vouchers = d, map[string]instant{}
	h.reorder = true
	g.renewDelay(h)
}

// renewDelay takes the word of the claims that have read a host's Crawl-delay anew.
func (g *Gate) renewDelay(h *host) {
	s := h.wishes
	s.delayUntil = g.now + crawlDelayMemory
	maps.DeleteFunc(s.vouchers, func(_ string, until instant) bool { return until <= g.now })
	for _, c := range s.readers[s.crawlDelay] {
		s.vouch(c)
	}
	g.noteWishes(h)
}

// keepWishes gives a host's wishes a note, unless they have one or the payer has too many. Wishes without
// a note are obeyed all the same. But they last only while a crawl knows them, or until a Retry-After ends.
func (g *Gate) keepWishes(h *host, payer string) {
	if s := h.wishes; s != nil && s.payer == "" && g.noted[payer] < maxNotes {
		s.payer = payer
		g.noted[payer]++
		g.noteWishes(h)
	}
}

// RetryAfter keeps every crawl away from a host for d, and recalls the turns there. It may
// come from any worker, since the table whose request was refused may never hear of it.
func (g *Gate) RetryAfter(now time.Time, name string, d time.Duration) {
	g.now = g.clock.instant(now)
	h := g.host(name)
	g.retryAfter(h, d)
	g.keepWishes(h, workersPay)
	g.touch(h)
	g.settleTouched()
}

func (g *Gate) retryAfter(h *host, d time.Duration) {
	if d <= 0 || g.now+d <= h.retryAt() {
		return
	}
	// With the margin, one that is reported again, later by its time in transit, is no news.
	h.makeWishes().retryAt = g.now + d + notice
	h.stop = true
	for _, c := range h.waiting() {
		g.post(c) // Its crawl has no demand here meanwhile.
	}
	g.noteWishes(h)
}

// noteAwaited looks for the tenants that the refused ones yield to.
func (g *Gate) noteAwaited(h *host) {
	s := h.wishes
	if s == nil || s.yieldUntil <= g.now {
		return
	}
	s.byOther.note(h, g.now, func(tenant string) bool { return tenant != s.refused[len(s.refused)-1] })
	s.byUnconcerned.note(h, g.now, func(tenant string) bool { return !slices.Contains(s.refused, tenant) })
}

// yieldsUntil is when the claim may next be considered for a ticket, as far as its tenant's last Retry-After goes.
// It lingers, because a crawl wants nothing between a page and the links on it.
func (c *claim) yieldsUntil() instant {
	s := c.host.wishes
	if s == nil || !slices.Contains(s.refused, c.tenant()) {
		return 0
	}
	awaited := s.byUnconcerned
	if c.tenant() == s.refused[len(s.refused)-1] {
		awaited = s.byOther
	}
	if awaited.at == 0 {
		return 0
	}
	return min(s.yieldUntil, awaited.at+linger)
}

// reviewWishes renews or forgets them, and returns when to look again.
func (g *Gate) reviewWishes(h *host) instant {
	s := h.wishes
	if s == nil {
		return never
	}
	if s.crawlDelay > 0 && len(s.readers[s.crawlDelay]) == 0 && (s.vouchedUntil() <= g.now || s.payer == "") {
		var longest time.Duration
		for d := range s.readers {
			longest = max(longest, d)
		}
		g.believeDelay(h, longest)
	}
	switch {
	case len(s.readers[s.crawlDelay]) > 0:
		if s.delayUntil-crawlDelayMemory/2 <= g.now {
			g.renewDelay(h)
		}
		return s.delayUntil - crawlDelayMemory/2
	case s.crawlDelay > 0:
		return s.vouchedUntil()
	}
	if end := max(s.retryAt, s.yieldUntil); end > g.now {
		return end
	}
	if s.payer != "" {
		g.noted[s.payer]--
		g.notes[h.name] = nil
	}
	h.wishes = nil
	return never
}

func (g *Gate) noteWishes(h *host) {
	s := h.wishes
	if s.payer == "" {
		return
	}
	note := &wire.HostNote{Hold: g.clock.unixNano(s.retryAt), Expires: g.clock.unixNano(max(s.retryAt, s.vouchedUntil()))}
	if len(s.vouchers) > 0 {
		note.CrawlDelay, note.Readers = int64(s.crawlDelay), map[string]int64{}
	}
	for crawl, until := range s.vouchers {
		note.Readers[crawl] = g.clock.unixNano(until)
	}
	g.notes[h.name] = note
}

// Notes returns the notes that have changed since the last call, by name. The caller writes
// each to the ledger in place of the earlier one, and deletes those that are nil or have expired.
func (g *Gate) Notes(now time.Time) map[string]*wire.HostNote {
	g.now = g.clock.instant(now)
	for w := range g.unsavedWidths {
		if w.halvedAt >= w.savedAt || w.savedAt+saveWidthEvery <= g.now {
			g.noteWidth(w)
			delete(g.unsavedWidths, w)
		}
	}
	notes := g.notes
	g.notes = map[string]*wire.HostNote{}
	return notes
}

func (g *Gate) noteWidth(w *width) {
	note := &wire.HostWidth{
		Connections: int32(w.connections), Halved: g.clock.unixNano(w.halvedAt), Grows: g.clock.unixNano(w.growAt),
		FutileUntil: g.clock.unixNano(w.slowness.futileUntil), Robots: w.robots, Usuals: w.usuals.encode(),
	}
	for _, e := range w.embedders {
		note.Embedders = append(note.Embedders, &wire.Embedder{Domain: e.domain, Tenant: e.tenant, Fetched: e.fetched, SeenUnix: g.clock.time(e.seen).Unix()})
	}
	w.savedAt, w.saved = g.now, len(w.embedders)
	g.notes[widthNote+w.name] = &wire.HostNote{Width: note, Expires: g.clock.unixNano(w.expiry.key)}
}

// Restore puts in force the notes that earlier gates left in the ledger.
func (g *Gate) Restore(now time.Time, notes map[string]*wire.HostNote) {
	g.now = g.clock.instant(now)
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		n := notes[name]
		expires := g.clock.fromUnixNano(n.Expires)
		switch {
		case expires <= g.now:
		case n.Refusals != nil:
			g.restoreRefusals(strings.TrimPrefix(name, refusalsNote), n)
		case n.Width != nil:
			w := g.width(strings.TrimPrefix(name, widthNote), 1, "")
			g.widthExpiries.put(&w.expiry, expires)
			g.restoreWidth(w, n.Width)
		case !strings.Contains(name, "/"): // Earlier releases had a further kind, which expires by itself.
			h := g.host(name)
			h.wishes, h.reorder = g.restoreWishes(n, expires), true
			g.noted[earlierGatesPay]++
			g.touch(h)
		}
	}
	g.settleTouched()
}

func (g *Gate) restoreWishes(note *wire.HostNote, expires instant) *wishes {
	s := &wishes{
		crawlDelay: time.Duration(note.CrawlDelay), delayUntil: expires, vouchers: map[string]instant{},
		retryAt: g.clock.fromUnixNano(note.Hold), payer: earlierGatesPay,
	}
	for crawl, until := range note.Readers {
		s.vouchers[crawl] = g.clock.fromUnixNano(until)
	}
	if s.crawlDelay > 0 && len(s.vouchers) == 0 {
		s.vouchers[unnamed] = expires
	}
	return s
}

func (g *Gate) restoreWidth(w *width, note *wire.HostWidth) {
	w.connections, w.robots, w.slowness.futileUntil = int(note.Connections), note.Robots, g.clock.fromUnixNano(note.FutileUntil)
	w.halvedAt, w.growAt = g.clock.fromUnixNano(note.Halved), g.clock.fromUnixNano(note.Grows)
	if w.growAt <= g.now { // Otherwise a halving may still hold it back.
		w.grewAt = g.now
	}
	w.usuals.decode(g.now, note.Usuals)
	// What was usual for an address's sites is lost, and may be learned anew while we strain it. So one that was lately halved gets a trial.
	w.strain.again = len(note.Usuals) == 0 && g.now < w.halvedAt+provenFor && w.slowness.futileUntil <= g.now
	for _, e := range note.Embedders {
		w.embedders = append(w.embedders, embedder{e.Domain, e.Tenant, e.Fetched, g.clock.instant(time.Unix(e.SeenUnix, 0))})
	}
	w.dropEmbedders(0)
	w.savedAt, w.saved = g.now, len(w.embedders)
}
