package model

import "slices"

// adopt takes a part's report, and answers it.
func (w *world) adopt(h *holder, p part) {
	if old, known := h.root.parts[p.id]; !known || p.seq >= old.seq {
		if n := p.saved - old.saved; n > 0 {
			h.root.archive = append(h.root.archive, p.records[max(0, len(p.records)-n):]...)
		}
		h.root.parts[p.id], h.mail[p.id] = p, p.outbox
	}
	committedUnless := func(r rule) *root {
		if w.lacks(r) {
			return &h.root
		}
		return &h.rootDone
	}
	grants := committedUnless(grantsCommitted)
	m := message{to: p.id, epoch: h.epoch, granted: grants.granted[p.id], limitVersion: grants.limitVersion}
	m.adopted = committedUnless(confirmsCommittedRecords).parts[p.id].saved
	for _, b := range p.outbox {
		if !w.isDelivered(b, p, committedUnless(confirmsCommittedCursors)) {
			break
		}
		m.acked = b.seq
	}
	for from, batches := range h.mail {
		m.mail[from] = batches[:w.IntN(len(batches)+1)] // An answer has room for only some.
	}
	w.net = append(w.net, m)
}

// isDelivered reports whether every part that a batch concerns has taken it.
func (w *world) isDelivered(b batch, from part, r *root) bool {
	var left set
	for _, links := range b.links {
		left |= links
	}
	if b.widens && !w.lacks(scopeReachesAll) {
		left |= everything &^ from.own()
	}
	for _, q := range r.parts {
		if q.cursor[from.id] >= b.seq {
			left &^= q.own()
		}
	}
	return left == 0
}

func (w *world) grant(h *holder) {
	r := &h.root
	if r.limitVersion != w.now.limitVersion {
		r.limitVersion, r.granted = w.now.limitVersion, [maxParts]int{}
	}
	free := w.now.limit
	for id, p := range r.parts {
		if p.limitVersion != r.limitVersion {
			return
		}
		free -= p.savedBefore + r.granted[id] - p.returned
	}
	id := w.IntN(maxParts)
	if p, ok := r.parts[id]; ok && free > 0 && p.queue != 0 && r.granted[id]-p.returned-(p.saved-p.savedBefore) < 2 {
		r.granted[id] += min(free, 1+w.IntN(6))
	}
}

func (w *world) commitRoot(h *holder) {
	oldest := 0
	if adopted := h.root.archive[len(h.rootDone.archive):]; len(adopted) > 0 && w.lacks(floorSparesAdoption) {
		oldest = slices.MinFunc(adopted, func(a, b record) int { return a.object - b.object }).object
	}
	if !w.mayCommit(h, oldest) {
		return
	}
	idle, covered := len(h.root.parts) > 0, set(0)
	for _, p := range h.root.parts {
		idle = idle && p.queue == 0 && (len(p.outbox) == 0 || w.lacks(emptyOutboxes)) && (covered&p.own() == 0 || w.lacks(noOverlap))
		covered |= p.own()
	}
	idle = idle && (covered == everything || w.lacks(fullCover))
	h.root.finished = idle || len(h.root.archive) >= w.now.limit
	h.rootDone = h.root.clone()
	w.write(func(l *ledger) { l.root = h.rootDone })
}

// collect deletes the objects below the floor that no head names.
func (w *world) collect() {
	heads := w.history[0]
	if w.lacks(collectsBackedUp) {
		heads = w.now
	}
	withRoot := heads
	if w.lacks(collectsAtOneRevision) {
		withRoot, w.rootSeen = w.rootSeen, heads
	}
	named := map[int]bool{}
	for _, r := range withRoot.unsealed() {
		named[r.object] = true
	}
	for _, p := range heads.parts {
		for _, r := range p.records {
			named[r.object] = named[r.object] || !w.lacks(collectsByParts)
		}
	}
	for name, o := range w.objects {
		if name > 0 && !o.deleted && !named[name] && o.generation < heads.generation-1 {
			w.objects[name].deleted = true
			w.events["deleted objects"]++
		}
	}
}

func (l *ledger) unsealed() []record { return l.root.archive[min(l.sealed, len(l.root.archive)):] }
