package root

import (
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// The real root runs against parts that are a few lines long. Holders crash, or live on after they were replaced. Messages are
// lost, doubled and reordered, parts split, max_pages is lowered, and the ledger falls back to an earlier state. A page has other links at each fetch.

const urls = 64

type urlSet = uint64

func bucketOf(url int) int32 { return int32(url * 37 % urls * wire.AllBuckets / urls) }

// A toyPart is what a part's head and log hold. Each page is a span of one byte, whose object names the page and its links.
type toyPart struct {
	number, first, end int32
	seen, queue, news  urlSet
	sequence, saved    int64
	bytes              int64 // of its archive
	isNarrowed         bool  // by a split, since its last commit
	letters            int64 // that it has taken
	spans              []*wire.Span
	outbox             []*wire.Batch
	cursors            map[int32]int64

	lastBatch, limitVersion, savedBefore, returned int64
}

func (p toyPart) clone() toyPart {
	p.spans, p.outbox, p.cursors = slices.Clone(p.spans), slices.Clone(p.outbox), maps.Clone(p.cursors)
	return p
}

func (p *toyPart) has(url int) bool { return p.first <= bucketOf(url) && bucketOf(url) < p.end }

func (p *toyPart) admit(url int) {
	p.queue |= 1 << url &^ p.seen
	p.seen |= 1 << url
}

type toyLedger struct {
	parts    []toyPart
	settings Settings
	position *wire.Position
	log      []*wire.LogEntry
	archive  []*wire.Span
	reason   *string // once it has finished
}

// A toyHolder holds the root if its number is zero.
type toyHolder struct {
	number       int32
	token, epoch int64
	settings     Settings

	root       *Root
	committing *Commit
	version    int64 // under which that began

	part, done        toyPart
	dirty             bool
	parcels           []*wire.Parcel
	reports, answered int64
	answer            *wire.PartAnswer
	granted           int64
}

type message struct {
	report *wire.PartReport
	answer *wire.PartAnswer // to that, once it is made
}

type world struct {
	*rand.Rand
	t       *testing.T
	history []toyLedger // the store has the first, and the last is the present
	epoch   int64
	tokens  map[int32]int64
	holders []*toyHolder
	net     []message
}

func (w *world) now() *toyLedger { return &w.history[len(w.history)-1] }

func (w *world) write() *toyLedger {
	l := *w.now()
	l.parts, l.log, l.archive = slices.Clone(l.parts), slices.Clip(l.log), slices.Clip(l.archive)
	w.history = append(w.history, l)
	return w.now()
}

func (w *world) start(number int32) {
	w.tokens[number]++
	l := w.now()
	h := &toyHolder{number: number, token: w.tokens[number], epoch: w.epoch, settings: l.settings}
	if w.holders = append(w.holders, h); number == 0 {
		h.root = Open(time.Time{}, l.settings, l.position, l.log)
		return
	}
	h.part, h.done, h.dirty = l.parts[number-1].clone(), l.parts[number-1], l.parts[number-1].sequence == 0 || l.parts[number-1].isNarrowed
	if p := &h.part; p.limitVersion != l.settings.LimitVersion {
		p.limitVersion, p.savedBefore, p.returned, h.dirty = l.settings.LimitVersion, p.saved, 0, true
	}
}

func (w *world) end(h *toyHolder) {
	w.holders = slices.DeleteFunc(w.holders, func(other *toyHolder) bool { return other == h })
}

func (w *world) mayCommit(h *toyHolder) bool {
	l := w.now()
	ok := l.reason == nil && h.epoch == w.epoch && h.token == w.tokens[h.number] && (h.number == 0 || h.part.limitVersion == l.settings.LimitVersion)
	if !ok {
		w.end(h)
	}
	return ok
}

func (w *world) follow(h *toyHolder) {
	if s := w.now().settings; h.epoch != w.epoch || h.number > 0 && s.LimitVersion != h.settings.LimitVersion {
		w.end(h)
	} else if h.settings = s; h.number == 0 {
		h.root.Update(time.Time{}, s)
	}
}

func (h *toyHolder) room() int64 {
	if h.settings.MaxPages == nil {
		return urls
	}
	return h.part.savedBefore + h.granted - h.part.returned - h.part.saved
}

func (w *world) fetch(h *toyHolder) {
	p := &h.part
	if p.queue == 0 && h.answer.GetShort() && h.room() > 0 && h.settings.MaxPages != nil {
		p.returned, h.dirty = p.returned+h.room(), true
	}
	if p.queue == 0 || h.room() <= 0 {
		return
	}
	url, links, mailed, news := bits.TrailingZeros64(p.queue), urlSet(0), 0, 0
	for range 1 + w.IntN(3) {
		link := w.IntN(urls)
		if links |= 1 << link; p.has(link) {
			p.admit(link)
		} else {
			h.parcels, mailed = append(h.parcels, &wire.Parcel{Bucket: bucketOf(link), Data: []byte{byte(link)}}), mailed+1
		}
	}
	if w.IntN(10) == 0 { // All parts must hear of this page.
		h.parcels, p.news, news = append(h.parcels, &wire.Parcel{Bucket: -1, Data: []byte{byte(url)}}), p.news|1<<url, 1
	}
	p.spans = append(p.spans, &wire.Span{Start: p.bytes, Ref: &wire.Ref{Object: fmt.Sprint(url, links, mailed, news), Length: 1}})
	p.queue, p.saved, p.bytes, h.dirty = p.queue&^(1<<url), p.saved+1, p.bytes+1, true
}

func (w *world) commitPart(h *toyHolder) {
	if !h.dirty || !w.mayCommit(h) {
		return
	}
	p := &h.part
	p.isNarrowed = false
	if p.sequence++; len(h.parcels) > 0 {
		p.outbox, p.lastBatch = append(p.outbox, &wire.Batch{Sequence: p.sequence, Parcels: h.parcels}), p.sequence
	}
	h.done, h.dirty, h.parcels = p.clone(), false, nil
	w.write().parts[h.number-1] = h.done
}

// split is the ledger's copy of a head, and what each half makes of that when it is opened.
func (w *world) split(h *toyHolder) {
	if w.commitPart(h); h.dirty || h.part.end-h.part.first < 2 || len(w.now().parts) >= 8 || !w.mayCommit(h) {
		return
	}
	l := w.write()
	lower, middle := l.parts[h.number-1], (h.part.first+h.part.end)/2
	upper := toyPart{
		number: int32(len(l.parts) + 1), first: middle, end: lower.end, sequence: lower.sequence, bytes: lower.bytes, news: lower.news,
		cursors: maps.Clone(lower.cursors), limitVersion: lower.limitVersion, isNarrowed: true,
	}
	for url := range urls {
		if upper.has(url) {
			upper.seen, upper.queue, lower.queue = upper.seen|lower.seen&(1<<url), upper.queue|lower.queue&(1<<url), lower.queue&^(1<<url)
		}
	}
	upper.cursors[lower.number], lower.end, lower.isNarrowed = lower.lastBatch, middle, true
	l.parts[h.number-1] = lower
	l.parts = append(l.parts, upper)
	w.tokens[h.number]++
}

func (w *world) report(h *toyHolder) {
	p, limit := h.done, h.settings.MaxPages
	h.reports++
	r := &wire.PartReport{
		Part: string(wire.PartID("c", int(h.number))), Epoch: h.epoch, Token: h.token, Number: h.reports, FirstBucket: p.first, EndBucket: p.end,
		State: &wire.PartState{Cursors: p.cursors, LastBatch: p.lastBatch, LimitVersion: p.limitVersion, SavedBefore: p.savedBefore, Returned: p.returned},
		Spans: p.spans, OutboxAfter: h.answer.GetMailHeld(), OutboxThrough: p.lastBatch, Taken: maps.Clone(h.part.cursors),
		Status: &wire.PartStatus{
			Version: h.settings.Version, Fetching: h.part.queue != 0, Granted: h.granted, Wanted: min(int64(bits.OnesCount64(h.part.queue)), 4) - h.room(),
			Done: !h.dirty && (p.queue == 0 || limit != nil && h.answer.GetSaved() >= *limit),
		},
	}
	if p.sequence > 0 && !p.isNarrowed {
		r.Position = &wire.Position{
			Sequence: p.sequence, Saved: p.saved, ArchiveBytes: p.bytes, Discovered: p.saved + int64(bits.OnesCount64(p.queue)), Skips: map[string]int64{"letters": p.letters},
		}
	}
	r.Outbox = slices.DeleteFunc(slices.Clone(p.outbox), func(b *wire.Batch) bool { return b.Sequence <= r.OutboxAfter })
	if n := 1 + w.IntN(3); n < len(r.Outbox) {
		r.Outbox, r.OutboxThrough = r.Outbox[:n], r.Outbox[n-1].Sequence
	}
	w.net = append(w.net, message{report: r})
}

func (w *world) hear(h *toyHolder, m message) {
	if m.report.Number <= h.answered {
		return
	}
	p, a := &h.part, m.answer
	h.answered, h.answer = m.report.Number, a
	for _, mail := range a.Mail {
		for _, b := range mail.Batches[:w.IntN(len(mail.Batches)+1)] { // It may lack the memory for more.
			if b.Sequence <= p.cursors[mail.From] {
				continue
			}
			for _, parcel := range b.Parcels {
				if url := int(parcel.Data[0]); parcel.Bucket < 0 {
					p.news |= 1 << url
				} else if p.has(url) {
					p.admit(url)
					p.letters++
				}
			}
			p.cursors[mail.From], h.dirty = b.Sequence, true
		}
	}
	p.outbox = slices.DeleteFunc(p.outbox, func(b *wire.Batch) bool { return b.Sequence <= a.ConfirmedBatch })
	p.spans = slices.DeleteFunc(p.spans, func(s *wire.Span) bool { return s.Start < a.AdoptedBytes })
	if a.LimitVersion == p.limitVersion {
		h.granted = max(h.granted, a.Granted)
	}
}

// checkMail compares what a root remembers of its batches with what it would find afresh.
func (w *world) checkMail(r *Root) {
	for _, from := range r.parts {
		for _, b := range from.batches {
			if r.covers(adopted) && r.isTakenAsAdopted(from, b) != r.isTaken(adopted, from, b) {
				w.t.Fatalf("the root is wrong about batch %d of part %d", b.sequence, from.adopted.Number)
			}
		}
	}
}

// commitRoot takes two steps, between which the root goes on answering.
func (w *world) commitRoot(h *toyHolder) {
	w.checkMail(h.root)
	c, checkpoint := h.committing, len(w.now().log) > 20
	if c == nil {
		if h.root.IsDue(time.Time{}) {
			h.committing, h.version = h.root.BeginCommit(time.Time{}, checkpoint), h.settings.Version
		}
		return
	}
	if h.committing = nil; !w.mayCommit(h) {
		return
	}
	l := w.write()
	if c.Position.Saved < l.position.GetSaved() || c.Position.Discovered < l.position.GetDiscovered() {
		w.t.Fatalf("a count falls from %v to %v", l.position, c.Position)
	} else if checkpoint {
		l.log = nil
	}
	l.position, l.log, l.archive = c.Position, append(l.log, &wire.LogEntry{Adopted: c.Adopted}), append(l.archive, c.Spans...)
	if h.root.Committed(c.Position); c.Ending != wire.Ending_KEEP {
		if w.end(h); h.version == l.settings.Version {
			l.reason = &c.Reason
		}
	}
}

func (w *world) deliver(harm bool) {
	i := w.IntN(len(w.net))
	m := w.net[i]
	if !harm || w.IntN(5) > 0 {
		w.net = slices.Delete(w.net, i, i+1)
	}
	for _, h := range w.holders {
		switch {
		case h.epoch != m.report.Epoch, harm && w.IntN(8) == 0:
		case m.answer == nil && h.number == 0:
			if err := h.root.Adopt(time.Time{}, m.report); err != nil && h.token == w.tokens[0] {
				w.t.Fatal(err)
			} else if err == nil { // A root that was replaced lacks what its successor has confirmed.
				w.net = append(w.net, message{m.report, h.root.Answer(time.Time{}, m.report)})
			}
		case m.answer != nil && h.number == numberOf(m.report) && h.token == m.report.Token:
			w.hear(h, m)
		}
	}
}

// setLimit is the ledger's rule: no limit is below what the parts have committed, and a lower one voids all grants.
func (w *world) setLimit() {
	old, limit := w.now().settings.MaxPages, int64(w.IntN(12))
	for _, p := range w.now().parts {
		limit += p.saved
	}
	s := &w.write().settings
	if s.Version++; old == nil || limit < *old {
		s.LimitVersion++
	}
	if s.MaxPages = &limit; w.IntN(5) == 0 {
		s.MaxPages = nil
	}
}

func (w *world) step(harm bool) {
	for number := range int32(len(w.now().parts) + 1) {
		if !slices.ContainsFunc(w.holders, func(h *toyHolder) bool { return h.number == number && h.token == w.tokens[number] }) && w.IntN(8) == 0 {
			w.start(number)
		}
	}
	if len(w.holders) == 0 {
		return
	}
	h := w.holders[w.IntN(len(w.holders))]
	switch n := w.IntN(1000); {
	case n < 400 && len(w.net) > 0:
		w.deliver(harm)
	case n < 600 && h.number > 0:
		w.fetch(h)
	case n < 780 && h.number > 0:
		w.report(h)
	case n < 900 && h.number > 0 && harm && w.IntN(40) == 0:
		w.split(h)
	case n < 900 && h.number > 0:
		w.commitPart(h)
	case n < 780:
	case n < 900:
		w.commitRoot(h)
	case n < 940:
		w.follow(h)
	case n < 960:
		w.history = w.history[w.IntN(len(w.history)):]
	case !harm:
		if h.token != w.tokens[h.number] {
			w.end(h)
		}
	case n < 978:
		w.end(h)
	case n < 992 && h.epoch == w.epoch:
		w.start(h.number)
	case n < 992:
	case n < 995:
		w.history, w.epoch = w.history[:1], w.epoch+1
	case n == 999 && w.now().reason == nil:
		w.setLimit()
	}
	w.net = w.net[max(0, len(w.net)-30):]
}

func newWorld(t *testing.T, seed uint64) (_ *world, seeds urlSet) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, history: make([]toyLedger, 1), tokens: map[int32]int64{}}
	l, n := w.now(), int32(1+w.IntN(5))
	if l.settings, seeds = (Settings{Run: true, Parts: int(n)}), []urlSet{0b1000100111, 1}[w.IntN(2)]; w.IntN(3) == 0 {
		l.settings.MaxPages = new(int64(5 + w.IntN(30)))
	}
	for i := range n {
		p := toyPart{number: i + 1, first: i * wire.AllBuckets / n, end: (i + 1) * wire.AllBuckets / n, cursors: map[int32]int64{}}
		for url := range urls {
			if seeds&(1<<url) != 0 && p.has(url) {
				p.admit(url)
			}
		}
		l.parts = append(l.parts, p)
	}
	return w, seeds
}

func TestTheArchiveIsExactWhateverBecomesOfHoldersMessagesAndTheLedger(t *testing.T) {
	runs, err := strconv.Atoi(os.Getenv("FAIRSHARE_SEEDS"))
	if err != nil {
		runs = 300
	}
	for seed := range uint64(runs) {
		w, linked := newWorld(t, seed)
		for step, calm := 0, w.IntN(20_000); w.history[0].reason == nil; step++ {
			if w.step(step < calm); step > calm+200_000 {
				t.Fatalf("seed %d never ends", seed)
			}
		}
		l, saved, letters := w.history[0], urlSet(0), int64(0)
		var announced urlSet
		for _, span := range l.archive {
			var url, links, mailed, news uint64
			if _, err := fmt.Sscan(span.Ref.Object, &url, &links, &mailed, &news); err != nil || saved&(1<<url) != 0 {
				t.Fatalf("seed %d has saved %s twice: %v", seed, span.Ref.Object, err)
			}
			saved, linked, letters, announced = saved|1<<url, linked|links, letters+int64(mailed), announced|news<<url
		}
		at, limit := l.position, l.settings.MaxPages
		switch atLimit := *l.reason == crawl.ReasonMaxPages; {
		case at.Saved != int64(len(l.archive)), at.Discovered != int64(bits.OnesCount64(linked)), at.Skips["letters"] != letters:
			t.Errorf("seed %d counts %v for %d pages with %d links and %d letters", seed, at, len(l.archive), bits.OnesCount64(linked), letters)
		case limit != nil && at.Saved > *limit, atLimit && (limit == nil || at.Saved != *limit):
			t.Errorf("seed %d has saved %d pages, which is not its max_pages", seed, at.Saved)
		case slices.ContainsFunc(l.parts, func(p toyPart) bool { return p.news != announced }):
			t.Errorf("seed %d has a part that lacks mail for all", seed)
		case saved&^linked != 0, !atLimit && saved != linked:
			t.Errorf("seed %d has saved %x, and has links to %x", seed, saved, linked)
		}
	}
}
