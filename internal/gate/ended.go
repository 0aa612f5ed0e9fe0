package gate

// A claim lasts until its rests are over, which can be a day after its crawl was deleted. So the long
// rests of a crawl that has ended are taken off its claims, and kept in a note at a few bytes each.

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// restsNote begins the name of a note that holds such rests.
	restsNote = "rests/"
	// These bound the rests in notes, of one tenant and of all. Beyond them the rests stay with their claims, within maxLongRests.
	maxTenantsNotedRests, maxNotedRests = 25_000, 500_000
	// A note holds up to restsPerNote, and itself counts as restsNoteCost.
	restsPerNote, restsNoteCost = 5000, 10
	// notedWithin is how long the claims outlast the making of the note. A leader that cannot write for so long loses their leases too.
	notedWithin = 5 * time.Second
)

// notedRests are the rests that outlast their claims.
type notedRests struct {
	byHost   map[uint32]notedRest // by digest
	notes    queue[restsRecord]   // by when their rests are over
	byTenant map[string]int
	size     int
}

// A notedRest occupies all of its host's connections.
type notedRest struct {
	end   instant
	delay time.Duration
}

type restsRecord struct {
	name   string
	rests  *wire.HostRests
	expiry place[restsRecord]
}

// over is when a host with that delay has had the rests that are noted for it.
func (n *notedRests) over(h *host, delay time.Duration) instant {
	if len(n.byHost) == 0 {
		return 0
	}
	r := n.byHost[digest(h.name)]
	return r.end + min(r.delay, delay)
}

// reviewSlow looks whether a table with a long delay belongs to a crawl that has ended. If so it
// first notes its rests, and a little later lets its claims go as if their delay were maxLostRest.
func (g *Gate) reviewSlow(t *remoteTable) {
	g.slowTables.put(&t.review, g.now+maxLostRest)
	if !t.noted {
		if t.noted = g.Ended(t.crawl) && g.noteRests(t); t.noted {
			g.slowTables.put(&t.review, g.now+notedWithin)
		}
		return
	}
	t.ended = true
	for _, c := range t.sorted() {
		if !c.counted {
			c.shortenRests()
			g.changed(c)
			g.post(c)
		}
	}
	if t.session == nil {
		g.lostTables.put(&t.expiry, g.now)
	}
}

// noteRests reports whether the table will make no more rests, and there is room for those that it has.
func (g *Gate) noteRests(t *remoteTable) bool {
	n, tenant := &g.notedRests, t.owner.GetTenant()
	cost := len(t.claims) + restsNoteCost
	if n.size+cost > maxNotedRests || n.byTenant[tenant]+cost > maxTenantsNotedRests {
		return false
	}
	claims := t.sorted()
	if slices.ContainsFunc(claims, func(c *claim) bool { return c.counted }) {
		return false
	}
	for part := range slices.Chunk(claims, restsPerNote) {
		rests, over := &wire.HostRests{Tenant: tenant}, instant(0)
		for _, c := range part {
			if end := max(c.ends.latest(), c.lostEnd); end+c.limits.delay > g.now {
				rests.Hosts, rests.Ended = append(rests.Hosts, digest(c.host.name)), append(rests.Ended, g.clock.unixNano(end))
				rests.Delay, over = max(rests.Delay, int64(c.limits.delay)), max(over, end)
			}
		}
		if len(rests.Hosts) > 0 {
			name := fmt.Sprint(restsNote, g.epoch, "/", part[0].arrival)
			over += time.Duration(rests.Delay)
			g.notes[name] = &wire.HostNote{Rests: rests, Expires: g.clock.unixNano(over)}
			g.keepRests(name, rests, over)
		}
	}
	return true
}

func (g *Gate) keepRests(name string, rests *wire.HostRests, over instant) {
	n := &g.notedRests
	if len(n.notes) == 0 {
		n.byHost, n.byTenant = map[uint32]notedRest{}, map[string]int{}
	}
	record := &restsRecord{name: name, rests: rests}
	record.expiry.owner = record
	n.notes.put(&record.expiry, over)
	n.count(rests, 1)
	for i, host := range rests.Hosts[:min(len(rests.Hosts), len(rests.Ended))] {
		old, end := n.byHost[host], g.clock.fromUnixNano(rests.Ended[i])
		latest := max(old.end, end)
		n.byHost[host] = notedRest{latest, max(old.end+old.delay, end+time.Duration(rests.Delay)) - latest}
	}
}

func (n *notedRests) count(rests *wire.HostRests, sign int) {
	cost := sign * (len(rests.Hosts) + restsNoteCost)
	n.size += cost
	if n.byTenant[rests.Tenant] += cost; n.byTenant[rests.Tenant] == 0 {
		delete(n.byTenant, rests.Tenant)
	}
}

// forgetRests drops the note whose rests are the first to be over.
func (g *Gate) forgetRests() {
	n := &g.notedRests
	record := n.notes.pop()
	n.count(record.rests, -1)
	g.notes[record.name] = nil
	for _, host := range record.rests.Hosts {
		if r := n.byHost[host]; r.end+r.delay <= g.now {
			delete(n.byHost, host)
		}
	}
}
