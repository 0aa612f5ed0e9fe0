package gate

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// DefaultMaxWidth is enough for 3,000 new crawls a minute beside 10,000 long ones.
	DefaultMaxWidth = 512
	// MaxWidth is the most that an operator may allow.
	MaxWidth = 4096

	growEvery = time.Second
	// holdOff is how long after trouble nothing is added.
	holdOff = 30 * time.Second
	// halveEvery is how long a halving takes to have an effect. Trouble until then is no news.
	halveEvery = 2 * time.Second

	// Times to the first byte below minFirstByte count as that, since they vary as much for
	// our own reasons. One answer counts as at most maxSlowdown times as slow as usual.
	minFirstByte = 25 * time.Millisecond
	maxSlowdown  = 4
	// minSamples is the least number of answers that a mean is taken over. Half as many are
	// needed before anything is added, and a quarter say what is usual for one site on an address.
	minSamples = 16
	// A server that answers this many times as fast as usual was strained when that was measured.
	clearlyFaster = 1.5

	// maxWidths bounds the hosts and addresses whose widths are kept. The least recently used go.
	// A tenant that is the only user of a tenth of them loses its own, so it cannot push out the others.
	maxWidths    = 10_000
	maxOwnWidths = maxWidths / 10
)

// A width is the number of connections that a host or an address has been found to bear.
// It grows by one a second while crawls wait, and is halved when
// the server says that it is overloaded, or takes twice as long to answer.
//
// It outlasts the claims on its host, and through the ledger it outlasts the gate.
type width struct {
	name   string
	expiry place[width]
	own    place[width] // in Gate.ownWidths while a single tenant has used it

	connections int
	growAt      instant
	halvedAt    instant
	answered    bool // since it last grew, so a server that has stopped answering gets no more

	// These are means of logarithms, which one large outlier hardly moves.
	usual    mean    // of the first times to the first byte, from before we pressed the server
	slowdown float64 // of the latest times, over what is usual
	unloaded float64 // the slowdown that a doubling is counted from: zero, or less

	// A tenant can get slow answers at will, by asking for what is costly. So the one that has lately had most of
	// them is a suspect, and a doubling is the server's only if the others' answers have slowed too.
	suspect   string
	suspicion float64
	latest    float64 // the suspect's last excess
	others    float64 // their slowdown

	evidence // of a host

	savedAt instant // when it was last put in a note
}

type mean struct {
	value   float64
	samples int
}

// add takes in a sample, unless the mean has enough.
func (m *mean) add(sample float64, enough int) {
	if m.samples < enough {
		m.samples++
		m.value += (sample - m.value) / float64(m.samples)
	}
}

// width returns the width of a host or an address, and keeps it for as long as evidence lasts.
// tenant is the one that it is for, or empty if that is not a single one.
func (g *Gate) width(name string, initial int, tenant string) *width {
	if g.ownWidths[tenant] == nil {
		g.ownWidths[tenant] = &queue[width]{}
	}
	w, own := g.widths[name], g.ownWidths[tenant]
	alone := tenant != "" && (w == nil || w.own.in == own)
	if w == nil {
		if len(*own) == maxOwnWidths {
			g.forgetWidth(own.first())
		} else if len(g.widths) == maxWidths {
			g.forgetWidth(g.widthExpiries.first())
		}
		w = &width{name: name, connections: initial}
		w.expiry.owner, w.own.owner = w, w
		g.widths[name] = w
		g.attach(name, w)
	}
	if alone {
		own.put(&w.own, g.now)
	} else {
		w.own.leave()
	}
	g.widthExpiries.put(&w.expiry, g.now+evidenceLifetime)
	return w
}

// attach spares the host or address of that name a lookup at each of its turns.
func (g *Gate) attach(name string, w *width) {
	if h := g.hosts[name]; h != nil {
		h.width = w
	}
	if name, ok := strings.CutPrefix(name, addressPrefix); ok && g.addresses[name] != nil {
		g.addresses[name].width = w
	}
}

func (g *Gate) forgetWidth(w *width) {
	w.expiry.leave()
	w.own.leave()
	delete(g.widths, w.name)
	g.attach(w.name, nil)
	delete(g.unsavedWidths, w)
	if w.savedAt > 0 {
		g.notes[widthNote+w.name] = nil
	}
}

// grow is called while a crawl waits because all of the current connections are occupied. It
// returns when to call it again: now if it has added one, and never if that needs an answer first.
func (g *Gate) grow(w *width, current, ceiling int) instant {
	if current >= ceiling || !w.answered || w.usual.samples < minSamples/2 {
		return never
	}
	if g.now < w.growAt {
		return w.growAt
	}
	w.connections, w.growAt, w.answered = current+1, g.now+growEvery, false
	g.unsavedWidths[w] = struct{}{}
	return g.now
}

// halve reacts to trouble that was seen at the given time. Hearing of it again does no harm.
func (g *Gate) halve(w *width, seen instant) {
	w.growAt = max(w.growAt, seen+holdOff)
	if seen >= w.halvedAt+halveEvery {
		w.connections, w.halvedAt, w.slowdown, w.others = max(w.connections/2, 1), g.now, w.unloaded, 0
		g.unsavedWidths[w] = struct{}{}
	}
}

// observe takes in the logarithm of a time to the first byte. At an address, site is what is
// usual for the site that gave it, which may be far from what is usual for its neighbours.
// It reports whether the latest together have doubled.
func (w *width) observe(sample float64, site *mean, tenant string) (doubled bool) {
	w.answered = true
	if w.connections == 1 { // If it is slow now, that is not our doing, and becomes what is usual.
		w.usual.samples = min(w.usual.samples, minSamples-1)
		w.slowdown, w.unloaded, w.others, *site = 0, 0, 0, mean{}
	}
	if usual := cmp.Or(*site, w.usual); usual.samples > 0 {
		// A wider server gives more answers, so its mean can be over more, and less noisy.
		excess := min(sample-usual.value, math.Log(maxSlowdown))
		w.slowdown += (excess - w.slowdown) / float64(max(minSamples, 2*w.connections))
		w.blame(tenant, excess)
	}
	w.usual.add(sample, minSamples)
	site.add(sample-w.slowdown, minSamples/4)
	w.unloaded = min(w.unloaded, w.slowdown+math.Log(clearlyFaster))
	return w.slowdown-w.unloaded > math.Log(2)
}

// blame finds the suspect by a vote in which each answer counts by its excess, and fades.
func (w *width) blame(tenant string, excess float64) {
	const memory = minSamples / 2
	w.suspicion -= w.suspicion / memory
	switch {
	case tenant == w.suspect:
		w.suspicion, w.latest = w.suspicion+excess, excess
	case excess > w.suspicion:
		w.others += (w.latest - w.others) / memory
		w.suspect, w.suspicion, w.latest = tenant, excess-max(w.suspicion, 0), excess
	default:
		w.others += (excess - w.others) / memory
		w.suspicion -= max(excess, 0)
	}
}

// excuse reports whether a doubling is only one tenant's doing, and then narrows that tenant's part of the server.
// It may also have made the answers seem to double, by getting very quick ones before.
func (q *fairQueue[T]) excuse(now instant, w *width) bool {
	slow := w.slowdown > math.Log(clearlyFaster)
	if q.present == 1 || slow && w.others > math.Log(clearlyFaster) {
		return false
	}
	if i, found := q.findTeam(w.suspect); found && slow {
		q.teams[i].narrow(now)
	}
	w.slowdown, w.unloaded = 0, 0
	return true
}

// hearAnswers passes on to a host's width, and to its address's, how the host has answered.
func (g *Gate) hearAnswers(c *claim, r *wire.GateReport) {
	h := c.host
	w := h.width
	if g.policy(h.name).Widen {
		w = g.width(h.name, 1, "")
	}
	if r.OverloadedAgo > 0 {
		seen := g.now - time.Duration(r.OverloadedAgo)
		if w != nil {
			g.halve(w, seen)
		}
		g.overloadedAtAddress(h, seen)
	} else if r.FirstByte > 0 {
		h.setServing(true)
	}
	if r.FirstByte > 0 {
		sample := math.Log(max(time.Duration(r.FirstByte), minFirstByte).Seconds())
		if w != nil && w.observe(sample, &mean{}, c.tenant()) && !h.excuse(g.now, w) {
			g.halve(w, g.now)
		}
		g.observeAtAddress(c, sample)
	}
}
