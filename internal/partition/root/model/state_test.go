package model

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// URLs below listed are in scope. Those from there to inScope come into it when the seed movedSeed is saved.
const urls, listed, inScope, movedSeed, buckets, maxParts = 64, 46, 52, 0, 8, 6

type set = uint64 // of URLs

const (
	everything set = 1<<urls - 1
	late       set = 1<<inScope - 1<<listed
)

// span returns the URLs of a range of buckets.
func span(lo, hi int) set { return (1<<hi - 1<<lo) * 0x0101010101010101 }

type record struct {
	url    int
	links  set
	object int // that has it; zero until it is uploaded
}

type batch struct {
	seq    int
	links  []set // one for each page
	widens bool  // the scope
}

// A part is what a part's head and log hold.
type part struct {
	id, seq, lo, hi int
	seen, queue     set
	kept            set // links that are not in scope yet
	widened         bool
	saved, skips    int
	records         []record      // the last of those saved: the root has not confirmed them
	outbox          []batch       // for other parts, until the root confirms that those have them
	cursor          [maxParts]int // the last batch that it has taken from each part

	limitVersion, savedBefore, granted, returned int // its allowance under that version of max_pages
}

func (p part) clone() part {
	p.records, p.outbox = slices.Clone(p.records), slices.Clone(p.outbox)
	return p
}

func (p *part) own() set  { return span(p.lo, p.hi) }
func (p *part) room() int { return p.granted - p.returned - (p.saved - p.savedBefore) }

// A root is what the crawl's own head and log hold. Users see nothing else.
type root struct {
	archive      []record
	parts        map[int]part // as last adopted. The real one keeps neither their frontiers, records nor links
	granted      [maxParts]int
	limitVersion int
	finished     bool
}

func (r root) clone() root {
	r.archive, r.parts = slices.Clone(r.archive), maps.Clone(r.parts)
	return r
}

type ledger struct {
	root                root
	sealed              int // records of the archive, which need their objects no more
	parts               []part
	limit, limitVersion int
	savedAtLowering     int
	generation          int // of new objects. The floor is one less
}

// A holder holds a part, or the root if its id is -1.
type holder struct {
	id, token, epoch int
	part, partDone   part // in memory, and as last committed
	out              batch
	held             set // redirects that wait for their targets
	uploaded         int // the first object that its next commit adds, if any
	root, rootDone   root
	mail             [maxParts][]batch // only in memory
}

type message struct {
	to, epoch                             int
	report                                part
	mail                                  [maxParts][]batch
	adopted, acked, granted, limitVersion int
}

type redirect struct {
	target    int
	temporary bool
}

type object struct {
	generation int
	deleted    bool
}

type world struct {
	*rand.Rand
	without   rule
	now       ledger
	history   []ledger // since the one that the store has, which is the first
	epoch     int
	fan       int // the most links on a page
	lazy      int // the root commits at one of so many chances
	redirects map[int]redirect
	tokens    map[int]int
	holders   []*holder
	net       []message
	objects   []object // the first is none
	rootSeen  ledger   // by a collector that reads the heads one by one
	shown     []record
	events    map[string]int
}

func (w *world) lacks(r rule) bool { return w.without == r }

func (w *world) write(change func(*ledger)) {
	w.now.parts = slices.Clone(w.now.parts)
	change(&w.now)
	w.history = append(w.history, w.now)
}

func (w *world) start(id int) {
	w.tokens[id]++
	h := &holder{id: id, token: w.tokens[id], epoch: w.epoch}
	if id < 0 {
		h.root, h.rootDone = w.now.root.clone(), w.now.root
	} else {
		h.part, h.partDone = w.now.parts[id].clone(), w.now.parts[id]
		if p := &h.part; p.limitVersion != w.now.limitVersion {
			p.limitVersion, p.savedBefore, p.granted, p.returned = w.now.limitVersion, p.saved, 0, 0
		}
	}
	w.holders = append(w.holders, h)
}

func (w *world) current(h *holder) bool { return h.token == w.tokens[h.id] && h.epoch == w.epoch }

func (w *world) end(h *holder) {
	w.holders = slices.DeleteFunc(w.holders, func(o *holder) bool { return o == h })
}

// mayCommit is the ledger's check of a commit that newly names an object, or none. A holder that fails it ends.
func (w *world) mayCommit(h *holder, oldest int) bool {
	if w.lacks(noCatchingUp) && h.id < len(w.now.parts) {
		h.epoch = w.epoch
	}
	ok := !w.now.root.finished && h.epoch == w.epoch && (h.token == w.tokens[h.id] || w.lacks(fence))
	ok = ok && (oldest == 0 || w.objects[oldest].generation >= w.now.generation-1 || w.lacks(floorBindsParts))
	if ok = ok && (h.id < 0 || h.part.limitVersion == w.now.limitVersion); !ok {
		w.end(h)
	}
	return ok
}
