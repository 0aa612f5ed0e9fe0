package model

import (
	"cmp"
	"math/bits"
	"slices"
)

func (w *world) admit(p *part, links set) {
	links &= p.own()
	p.skips += bits.OnesCount64(links >> inScope)
	if links &= 1<<inScope - 1; !p.widened {
		if !w.lacks(ownerKeepsLinks) {
			p.kept |= links & late
		}
		links &^= late
	}
	p.queue |= links &^ p.seen
	p.seen |= links
}

func (w *world) widen(p *part) {
	p.widened = true
	w.admit(p, p.kept)
}

// follow admits a page's links, and mails those of other parts.
func (w *world) follow(h *holder, links set) {
	w.admit(&h.part, links)
	if foreign := links &^ h.part.own(); foreign != 0 {
		h.out.links = append(slices.Clip(h.out.links), foreign)
	}
}

// awaits reports whether a held redirect still waits for its target. Of another part's target it learns what that part has committed,
// as letters would tell it. A part can see a circle only among its own redirects.
func (w *world) awaits(h *holder, url int) bool {
	target := w.redirects[url].target
	switch {
	case h.part.own()&(1<<target) != 0:
		return h.part.queue&^h.held&(1<<target) != 0
	case w.redirects[target].temporary && !w.lacks(circlesAreEnded):
		return false
	}
	return slices.ContainsFunc(w.now.parts, func(p part) bool { return p.queue&(1<<target) != 0 })
}

func (w *world) fetch(h *holder) {
	p, ready := &h.part, h.part.queue
	for held := h.held & ready; held != 0; held &= held - 1 {
		if url := bits.TrailingZeros64(held); w.awaits(h, url) {
			ready &^= 1 << url
		}
	}
	if ready == 0 {
		p.returned += p.room()
	} else if p.room() > 0 {
		w.request(h, bits.TrailingZeros64(ready))
	}
}

// request saves a URL, unless that is a temporary redirect which can wait for its target.
func (w *world) request(h *holder, url int) {
	to, redirects := w.redirects[url]
	if !redirects {
		w.save(h, url, w.links())
		return
	}
	target, isFirst := set(1)<<to.target, to.temporary && h.held&(1<<url) == 0
	if isFirst {
		h.held |= 1 << url
		w.follow(h, target)
		w.events["held redirects"]++
		return
	}
	w.save(h, url, target)
}

func (w *world) links() (links set) {
	for range 1 + w.IntN(w.fan) {
		links |= 1 << w.IntN(urls)
	}
	return links
}

func (w *world) keep(h *holder, url int, links set) {
	p := &h.part
	p.queue &^= 1 << url
	p.records, p.saved = append(p.records, record{url: url, links: links}), p.saved+1
}

func (w *world) save(h *holder, url int, links set) {
	w.keep(h, url, links)
	if w.follow(h, links); url == movedSeed {
		w.widen(&h.part)
		h.out.widens = true
	}
}

// upload stores the records that lie in no object yet. With all, it moves the others too, as a whole crawl does to free old packs.
func (w *world) upload(h *holder, all bool) {
	name := len(w.objects)
	for i, r := range h.part.records {
		if r.object == 0 || all {
			h.part.records[i].object, h.uploaded = name, cmp.Or(h.uploaded, name)
			w.objects = append(w.objects[:name], object{generation: w.now.generation})
		}
	}
}

func (h *holder) next() part {
	p := h.part.clone()
	if p.seq++; len(h.out.links) > 0 || h.out.widens {
		p.outbox = append(p.outbox, batch{p.seq, h.out.links, h.out.widens})
	}
	return p
}

// commitPart may also split the part. That is one transaction, which makes the new part's head.
func (w *world) commitPart(h *holder, split bool) {
	if w.upload(h, w.lacks(partsMoveNothing) && w.IntN(2) == 0); !w.mayCommit(h, h.uploaded) {
		return
	}
	p := h.next()
	w.write(func(l *ledger) {
		if mid := (p.lo + p.hi) / 2; split && mid > p.lo && len(l.parts) < maxParts {
			l.parts = append(l.parts, w.splitOff(&p, mid, len(l.parts)))
		}
		l.parts[h.id] = p
	})
	h.part, h.partDone, h.out, h.uploaded = p.clone(), p, batch{}, 0
}

func (w *world) splitOff(p *part, mid, id int) part {
	half := span(mid, p.hi)
	child := part{id: id, seq: 1, lo: mid, hi: p.hi, seen: p.seen & half, queue: p.queue & half, kept: p.kept & half, limitVersion: p.limitVersion}
	if child.widened = p.widened && !w.lacks(inheritedScope); !w.lacks(inheritedCursors) {
		child.cursor = p.cursor
	}
	p.hi, p.seen, p.queue, p.kept = mid, p.seen&^half, p.queue&^half, p.kept&^half
	w.events["splits"]++
	return child
}

func (w *world) report(h *holder) {
	m := message{to: -1, epoch: h.epoch, report: h.partDone}
	if w.lacks(reportsCommitted) {
		m.report = h.next()
	}
	w.net = append(w.net, m)
}

func (w *world) hear(h *holder, m message) {
	p := &h.part
	for from, batches := range m.mail {
		for _, b := range batches {
			if from == p.id || b.seq <= p.cursor[from] && !w.lacks(cursors) {
				continue
			}
			for _, links := range b.links {
				w.admit(p, links)
			}
			if p.cursor[from] = max(p.cursor[from], b.seq); b.widens {
				w.widen(p)
			}
		}
	}
	p.outbox = slices.DeleteFunc(p.outbox, func(b batch) bool { return b.seq <= m.acked })
	p.records = p.records[max(0, len(p.records)-max(0, p.saved-m.adopted)):]
	if m.limitVersion == p.limitVersion {
		p.granted = max(p.granted, m.granted)
	}
}
