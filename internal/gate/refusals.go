package gate

// A host that has refused a request may have a firewall that counts them, so it gets full rests for a while. At first only
// from the tenant that was refused, since a tenant can provoke refusals at will, and must not be able to slow a host for the others.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// fullRestsFor is how long a refusal counts.
	fullRestsFor = 10 * time.Minute
	// restAfterRefusal is the least that a full rest then lasts, however fast the crawl was set to go. Site owners are promised that.
	restAfterRefusal = time.Second
	// A table adds refusalSlack, and a note noteSlack, so that a run of refusals costs few messages and writes.
	refusalSlack, noteSlack = 5 * time.Second, time.Minute
	// maxRefusals bounds the hosts that are remembered for one tenant, of which maxNotes are in the ledger. Further ones bind only their own crawls.
	maxRefusals = 100_000
	// refusalsNote begins the name of a note that holds a host's refusals.
	refusalsNote = "refusals/"
)

// RestInFull notes that host has answered 403, 429 or 503, or has refused a connection.
func (t *Table) RestInFull(now time.Time, host string) {
	t.edit(now, host, func(e *entry, at instant) {
		if e.refusedUntil < at+fullRestsFor {
			e.refusedUntil = at + fullRestsFor + refusalSlack
			e.restInFull(e.refusedUntil)
			t.agent.post(e)
		}
	})
}

// restInFull ends the entry's short rests until then, and the turns that rely on them.
func (e *entry) restInFull(until instant) {
	if l := e.limits(); l.full() != l {
		e.stop()
		e.table.agent.post(e)
	}
	e.fullUntil = max(e.fullUntil, until)
}

// expireFullRests returns when to look again.
func (e *entry) expireFullRests(at instant) instant {
	if e.fullUntil > at {
		return e.fullUntil
	}
	e.fullUntil = 0
	return never
}

// refusals are the latest at one host. They outlast its claims.
type refusals struct {
	host    string
	latest  []refusal // of at most two tenants, the latest first
	expiry  place[refusals]
	payer   string
	hasNote bool
}

type refusal struct {
	tenant       string
	until, noted instant
}

// fullRestsUntil is until when a claim must take full rests.
func (g *Gate) fullRestsUntil(c *claim) instant {
	r := c.host.refusals
	if r != nil && (r.latest[0].tenant == c.tenant() || len(r.latest) > 1 && r.latest[1].until+fullRestsFor > r.latest[0].until) {
		return r.latest[0].until
	}
	return 0
}

// hearRefusal takes what remains of the time for which a claim's own latest refusal counts.
func (g *Gate) hearRefusal(c *claim, remains time.Duration) {
	if remains <= 0 {
		return
	}
	h := c.host
	if g.addRefusal(h.name, cmp.Or(c.tenant(), operatorPays), refusal{tenant: c.tenant(), until: g.now + remains}) {
		h.reorder = true
	}
}

// addRefusal reports whether it is news.
func (g *Gate) addRefusal(host, payer string, added refusal) bool {
	r := g.refusals[host]
	if r == nil {
		if g.refused[payer] >= maxRefusals {
			return false
		}
		r = &refusals{host: host, payer: payer, hasNote: g.refused[payer] < maxNotes || added.noted > 0}
		r.expiry.owner, g.refusals[host] = r, r
		g.refused[payer]++
		g.attachRefusals(host, r)
	}
	if i := slices.IndexFunc(r.latest, func(old refusal) bool { return old.tenant == added.tenant }); i >= 0 {
		if added.until < r.latest[i].until+refusalSlack/2 { // It is the same, and later by its time in transit.
			return false
		}
		added.noted = r.latest[i].noted
		r.latest = slices.Delete(r.latest, i, i+1)
	}
	if added.until > added.noted && r.hasNote {
		added.noted = added.until + noteSlack
		defer g.noteRefusals(r)
	}
	r.latest = append(r.latest, added)
	slices.SortStableFunc(r.latest, func(a, b refusal) int { return cmp.Compare(b.until, a.until) })
	r.latest = r.latest[:min(len(r.latest), 2)]
	g.refusalExpiries.put(&r.expiry, r.latest[0].until)
	return true
}

func (g *Gate) noteRefusals(r *refusals) {
	note := &wire.HostNote{Refusals: map[string]int64{}}
	for _, each := range r.latest {
		note.Refusals[each.tenant] = g.clock.unixNano(each.noted)
		note.Expires = max(note.Expires, note.Refusals[each.tenant])
	}
	g.notes[refusalsNote+r.host] = note
}

func (g *Gate) restoreRefusals(host string, note *wire.HostNote) {
	for _, tenant := range slices.Sorted(maps.Keys(note.Refusals)) {
		until := g.clock.fromUnixNano(note.Refusals[tenant])
		g.addRefusal(host, earlierGatesPay, refusal{tenant, until, until})
	}
}

// attachRefusals spares the host of that name a lookup at each of its orders.
func (g *Gate) attachRefusals(name string, r *refusals) {
	if h := g.hosts[name]; h != nil {
		h.refusals = r
	}
}

func (g *Gate) forgetRefusals(r *refusals) {
	delete(g.refusals, r.host)
	g.attachRefusals(r.host, nil)
	if g.refused[r.payer]--; g.refused[r.payer] == 0 {
		delete(g.refused, r.payer)
	}
	if r.hasNote {
		g.notes[refusalsNote+r.host] = nil
	}
}
