package model

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

func (w *world) step(harm bool) {
	for id := -1; id < len(w.now.parts); id++ {
		if !slices.ContainsFunc(w.holders, func(h *holder) bool { return h.id == id && h.token == w.tokens[id] }) && w.IntN(8) == 0 {
			w.start(id)
		}
	}
	if len(w.holders) == 0 {
		return
	}
	h := w.holders[w.IntN(len(w.holders))]
	switch n := w.IntN(1000); {
	case n < 380 && len(w.net) > 0:
		w.deliver(harm)
	case n < 600 && h.id >= 0:
		w.fetch(h)
	case n < 620 && h.id >= 0:
		w.upload(h, false)
	case n < 750 && h.id >= 0:
		w.report(h)
	case n < 750:
		w.grant(h)
	case n < 910 && h.id >= 0:
		w.commitPart(h, harm && w.IntN(25) == 0)
	case n < 910:
		if w.IntN(w.lazy) == 0 {
			w.commitRoot(h)
		}
	case n < 960:
		w.keepHouse()
	case harm:
		w.harm(h)
	}
	if len(w.net) > 30 {
		w.net = w.net[1:]
	}
}

func (w *world) deliver(harm bool) {
	i := w.IntN(len(w.net))
	m := w.net[i]
	if !harm || w.IntN(5) > 0 {
		w.net = slices.Delete(w.net, i, i+1)
	}
	for _, h := range w.holders {
		if h.id != m.to || harm && w.IntN(8) == 0 || m.epoch != h.epoch && !w.lacks(epochs) {
			continue
		} else if h.id < 0 {
			w.adopt(h, m.report)
		} else {
			w.hear(h, m)
		}
	}
}

func (w *world) keepHouse() {
	switch n := w.IntN(10); {
	case n < 4:
		w.history = w.history[w.IntN(len(w.history)):]
	case n < 6:
		w.write(func(l *ledger) { l.generation++ })
	case n < 7:
		w.write(func(l *ledger) { l.sealed = len(l.root.archive) })
	default:
		w.collect()
	}
}

func (w *world) harm(h *holder) {
	switch n := w.IntN(40); {
	case n < 18:
		w.events["crashes"]++
		w.end(h)
	case n < 32 && w.current(h):
		w.events["replaced holders"]++
		w.start(h.id)
	case n < 35:
		w.events["restores"]++
		w.now, w.history = w.history[0], w.history[:1]
		w.epoch++
		w.holders = slices.DeleteFunc(w.holders, func(*holder) bool { return w.IntN(2) == 0 })
	case n == 39 && w.IntN(6) == 0 && !w.now.root.finished:
		w.lowerLimit(len(w.now.root.archive) + 1 + w.IntN(12))
	}
}

// lowerLimit takes a limit below the parts' pages too, which the real ledger refuses.
func (w *world) lowerLimit(limit int) {
	if limit >= w.now.limit {
		return
	}
	w.events["lowered limits"]++
	w.write(func(l *ledger) {
		if l.limit, l.savedAtLowering = limit, 0; !w.lacks(loweringVoidsGrants) {
			l.limitVersion++
		}
		for _, p := range l.parts {
			l.savedAtLowering += p.saved
		}
	})
}

func newWorld(seed uint64, without rule, events map[string]int) (_ *world, seeds set) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), without: without, redirects: map[int]redirect{}, tokens: map[int]int{}, objects: make([]object, 1), events: events}
	w.fan, w.lazy, seeds = 1+w.IntN(3), 1+4*w.IntN(3), []set{0b1000100111, 0b1}[w.IntN(2)]
	for range 8 * w.IntN(3) {
		from, to := 1+w.IntN(listed-1), 1+w.IntN(listed-1)
		if w.redirects[from] = (redirect{to, w.IntN(3) > 0}); w.IntN(4) == 0 {
			w.redirects[to] = redirect{from, true}
		}
	}
	w.write(func(l *ledger) {
		l.root.parts, l.limit = map[int]part{}, []int{1000, 1000, 5 + w.IntN(30)}[w.IntN(3)]
		for n := 1 << w.IntN(3); len(l.parts) < n; {
			p := part{id: len(l.parts), seq: 1, lo: len(l.parts) * buckets / n, hi: (len(l.parts) + 1) * buckets / n}
			w.admit(&p, seeds)
			l.parts = append(l.parts, p)
		}
	})
	return w, seeds
}

// run returns what went wrong, if anything. It counts what happened in events.
func run(seed uint64, without rule, events map[string]int) string {
	w, seeds := newWorld(seed, without, events)
	for step, calm := 0, w.IntN(20_000); !w.history[0].root.finished; step++ {
		if w.step(step < calm); step > calm+200_000 {
			return "never ends"
		}
		shown := w.history[0].root.archive
		if len(shown) < len(w.shown) || len(shown) > len(w.shown) && !slices.Equal(shown[:len(w.shown)], w.shown) {
			return "the archive changed"
		}
		if w.shown = shown; slices.ContainsFunc(w.now.unsealed(), func(r record) bool { return w.objects[r.object].deleted }) {
			return "a saved page was deleted"
		}
	}
	return w.judge(w.history[0], seeds)
}

func (w *world) judge(l ledger, seeds set) string {
	saved, linked, skips, counted := set(0), seeds, 0, 0
	for _, r := range l.root.archive {
		if saved&(1<<r.url) != 0 {
			return "saved twice"
		}
		saved, linked, skips = saved|1<<r.url, linked|r.links&(1<<inScope-1), skips+bits.OnesCount64(r.links>>inScope)
	}
	for _, p := range l.root.parts {
		counted, skips = counted+p.saved, skips-p.skips
	}
	switch n := len(l.root.archive); {
	case n > max(l.limit, l.savedAtLowering):
		return "beyond max_pages"
	case counted != n:
		return "a wrong count of pages"
	case n >= l.limit:
		w.events["ends at max_pages"]++
	case linked&^saved != 0:
		return "a link was lost"
	case saved&^linked != 0:
		return "a page that no saved page leads to"
	case skips != 0:
		return "a wrong count of skips"
	}
	return ""
}
