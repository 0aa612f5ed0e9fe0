package gate

import (
	"strings"
	"time"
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

	// answersBeforeGrowth show how a server answers before it is pressed.
	answersBeforeGrowth = 8

	// maxWidths bounds the hosts and addresses whose widths are kept. The least recently used go.
	// A tenant that is the only user of a tenth of them loses its own, so it cannot push out the others.
	maxWidths    = 10_000
	maxOwnWidths = maxWidths / 10
)

// A width is the number of connections that a host or an address has been found to bear.
// It grows by one a second while crawls wait, and is halved when
// the server says that it is overloaded, or takes twice as long to answer (slowness.go, strain.go).
//
// It outlasts the claims on its host, and through the ledger it outlasts the gate.
// So does what is usual for a host. A new gate must measure that anew for each of an address's sites.
type width struct {
	name   string
	expiry place[width]
	own    place[width] // in Gate.ownWidths while a single tenant has used it

	connections int
	grewAt      instant
	growAt      instant
	halvedAt    instant
	answered    bool // since it last grew, so a server that has stopped answering gets no more
	answers     int  // that this gate has heard of
	halvedFrom  int  // until it is back there

	onTrial    int // its connections until trialUntil
	trialUntil instant

	slowness slowness
	strain   strain
	usuals   usuals // of a host, over all crawls

	evidence // of a host

	savedAt instant // when it was last put in a note
}

// inForce is how many connections it has now.
func (w *width) inForce(now instant) int {
	if now < w.trialUntil {
		return min(w.onTrial, w.connections)
	}
	return w.connections
}

// isInDoubt reports whether a verdict waits for further answers. Those of a host with one connection are not judged.
func (w *width) isInDoubt() bool {
	return w.connections > 1 && (w.slowness.phase == suspecting || w.strain.phase != watching)
}

// half goes by the connections that are in use, since to take away idle ones would spare the server nothing.
func (w *width) half(inUse int) int { return max(min(w.connections, max(inUse, addressWidth))/2, 1) }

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
	switch {
	case g.now < w.trialUntil:
		return w.trialUntil
	case current >= ceiling || !w.answered || w.answers < answersBeforeGrowth || w.isInDoubt():
		return never
	case g.now < w.growAt:
		return w.growAt
	}
	change := WidthChange{Server: w.name, From: w.connections, To: current + 1}
	if w.halvedFrom > 0 && change.To >= w.halvedFrom {
		w.halvedFrom, change.Reason = 0, Recovered
	} else if w.grewAt < w.halvedAt {
		change.Reason = Growing
	}
	if change.Reason != "" {
		g.Changed(change)
	}
	w.connections, w.grewAt, w.growAt, w.answered = change.To, g.now, g.now+growEvery, false
	g.unsavedWidths[w] = struct{}{}
	return g.now
}

// refuse reacts to a 429 or 503 that was seen at the given time. Hearing of it again does no harm.
func (g *Gate) refuse(w *width, seen instant) {
	if w.growAt = max(w.growAt, seen+holdOff); seen >= w.halvedAt+halveEvery {
		from := w.inForce(g.now)
		g.halve(w, max(from/2, 1), seen, WidthChange{Server: w.name, From: from, Reason: Refused})
	}
}

// halve narrows a width to so many connections, for trouble that was seen at the given time.
func (g *Gate) halve(w *width, to int, seen instant, change WidthChange) {
	if change.To = to; to < change.From {
		w.halvedFrom = max(w.halvedFrom, min(w.connections, 2*to))
		g.Changed(change)
	}
	w.connections, w.halvedAt, w.growAt, w.trialUntil = to, g.now, max(w.growAt, seen+holdOff), 0
	w.slowness.halved(g.now)
	w.strain.yield(g.now, holdOff)
	g.unsavedWidths[w] = struct{}{}
}
