package frontier

// A seed that redirects widens the scope, perhaps days after a page has linked to its target. So the sieve keeps the links
// that no listed seed covers, in a tree of their own and in the order of their hosts. A redirect that adds a key to the scope
// puts a recall into the backlog, and the recall moves the kept links that the key covers back into the backlog.
//
// The links are dropped once every seed has an outcome. That is only a guess that they are needless: a key that
// comes later sets PendingCommit.Widened, as does any key of a list, and the caller then reads its saved pages again.
// A part never drops them, and recalls them for the keys of lists too, since the pages that had those links may be other parts'.

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// byRedirect is the Via of a key of the scope that Widen has added.
const byRedirect = "redirect"

// keptLinkBytes is what a kept link takes in memory, beside its value.
const keptLinkBytes = 96

// outside says whether a frontier keeps the links that are out of scope.
// Invariant: while keeps holds, each link that the sieve has ever refused is in young.outside or in the outside tree.
type outside struct {
	keeps bool
	seeds int64 // items of seeds and of their targets that are not done
	quiet bool  // since the sieve took its batch, which was the whole backlog, there has been no such item and no recall
}

func (o *outside) count(item *Item, n int64) {
	if item.seed && item.Again != setAside && item.Again != WiderScope {
		o.seeds, o.quiet = o.seeds+n, false
	}
}

// A keptLink has as its value an entry of the backlog: a page, and one of its links.
type keptLink struct {
	key   key
	value []byte
}

// keptLinks are those since the last flush, each once. A commit may share the list, so it only grows.
type keptLinks struct {
	list  []keptLink
	keys  map[key]bool
	bytes int64
}

func (k *keptLinks) add(l keptLink) {
	if k.keys == nil {
		k.keys = map[key]bool{}
	}
	if !k.keys[l.key] {
		k.keys[l.key], k.list, k.bytes = true, append(k.list, l), k.bytes+keptLinkBytes+int64(len(l.value))
	}
}

func (b *builder) outside(links []keptLink) []table {
	b.begin(outsideTree)
	for _, p := range inOrder(b.j, len(links), func(i int) key { return links[i].key }) {
		b.add(p.key, links[p.position].value)
	}
	return b.end()
}

func (o outside) append(b []byte, links []keptLink) []byte {
	b = appendInt(appendInt(appendBool(b, o.keeps), max(o.seeds, 0)), len(links))
	for _, l := range links {
		b = appendBytes(appendKey(b, l.key), l.value)
	}
	return b
}

func (d *decoder) outside(into *keptLinks) outside {
	o := outside{keeps: d.bool(), seeds: d.count()}
	for n := d.length(); n > 0 && !d.bad; n-- {
		into.add(keptLink{d.key(), slices.Clone(d.bytes())})
	}
	return o
}

// placesOf returns the first and the last place in the outside tree for what a key of the scope covers. A place has some bits
// for each label of the host, from the right, or in a scope of folders for the host and each folder. Other links may lie there too.
func (h *hasher) placesOf(seedKey []byte, byHost bool) (first, last uint64) {
	widths, parts := []int{6, 26, 20, 12}, bytes.Split(seedKey, []byte("."))
	if slices.Reverse(parts); !byHost {
		widths, parts = []int{32, 12, 10, 10}, bytes.Split(bytes.TrimSuffix(seedKey, []byte("/")), []byte("/"))
	}
	free := 64
	for i, part := range parts[:min(len(parts), len(widths))] {
		first |= xxh3.HashSeed(part, h.seed) >> (64 - widths[i]) << (free - widths[i])
		free -= widths[i]
	}
	return first, first | (1<<free - 1)
}

// keptKey is the same for two links only if the second would add nothing to the first.
func (h *hasher) keptKey(scope *crawl.Scope, l link) key {
	name := weburl.HostBytes(l.URL)
	if !scope.GoesByHost() {
		name = []byte(scope.SeedKey(string(l.URL)))
	}
	place, _ := h.placesOf(name, scope.GoesByHost())
	return key{place, h.sum(l.Key()).lo ^ uint64(l.rank()) ^ uint64(l.Hop)<<16}
}

// keep appends a refused link to those of its block, unless the frontier has lately kept the same.
func (s *sieve) keep(kept []keptLink, l link) []keptLink {
	if !s.outside.keeps { // Only the sieve changes that, and the young links.
		return kept
	}
	k := s.hasher.keptKey(s.cfg.Scope, l)
	if s.young.outside.keys[k] {
		return kept
	}
	if l.kind == toFollow {
		l.kind = foundAgain
	}
	l.Unchecked, l.Details = false, l.Details.With(crawl.Chain, "") // No redirect will be waiting for it.
	var only crawl.LinksBuilder
	only.AddLink(l.Link)
	return append(kept, keptLink{k, appendBytes(appendEntry(nil, l.from, &crawl.Entry{}, l.kind), only.Links())})
}

// noteWidening needs the lock. It takes a key that has just entered the scope.
func (s *sieve) noteWidening(seedKey *crawl.Entry) {
	switch {
	case !s.outside.keeps, seedKey.Via != byRedirect && s.cfg.Part == nil:
		s.delta.widened = true
	case seedKey.Via == byRedirect, len(s.young.outside.list)+len(s.trees[outsideTree]) > 0:
		s.queueRecall(crawl.Entry{URL: seedKey.URL})
	}
}

// queueRecall needs the lock. The entry's URL is a key of the scope. Its Via is where to go on in the outside tree, or empty.
func (s *sieve) queueRecall(e crawl.Entry) {
	s.outside.quiet = false
	s.tellSieve(toRecall, e)
}

// A recalling is what the recalls of one block bring back.
type recalling struct {
	links      [][]byte      // the values of kept links
	unfinished []crawl.Entry // for queueRecall
	tooLate    bool          // the kept links have been dropped
}

// recall reads kept links until it has used up roomBytes. A link that comes back twice does no harm.
func (s *sieve) recall(j *job, recalls []crawl.Entry, roomBytes *int64) (r recalling, err error) {
	if r.tooLate = len(recalls) > 0 && !s.outside.keeps; r.tooLate || len(recalls) == 0 {
		return r, nil
	}
	s.locked(func() { j.reading = s.trees })
	j.piecewise = true
	defer s.locked(func() { j.reading, j.piecewise = nil, false })
	for _, e := range recalls {
		if *roomBytes <= 0 {
			r.unfinished = append(r.unfinished, e)
		} else if err := s.recallOne(j, e, roomBytes, &r); err != nil {
			return r, err
		}
	}
	return r, nil
}

func (s *sieve) recallOne(j *job, e crawl.Entry, roomBytes *int64, r *recalling) error {
	j.pace()
	isKey := func(seedKey []byte) bool { return string(seedKey) == e.URL }
	take := func(value []byte) error {
		*roomBytes -= int64(len(value))
		return eachLink(value, 1, func(l link) {
			if s.cfg.Scope.CoveredBy(l.URL, isKey) {
				r.links = append(r.links, slices.Clone(value))
			}
		})
	}
	first, last := s.hasher.placesOf([]byte(e.URL), s.cfg.Scope.GoesByHost())
	from := key{hi: first}
	if len(e.Via) == keyBytes {
		from = keyAt([]byte(e.Via))
	} else {
		for _, l := range s.young.outside.list {
			if first <= l.key.hi && l.key.hi <= last {
				if err := take(l.value); err != nil {
					return err
				}
			}
		}
	}
	runs := j.reading[outsideTree]
	if err := j.prefetch(runs, []key{from}, 0); err != nil {
		return err
	}
	inputs := j.newCursors(outsideTree, runs)
	err := inputs.seek(from)
	for c := inputs.least(); err == nil && c != nil && c.key.hi <= last; c = inputs.least() {
		if *roomBytes <= 0 && from.less(c.key) {
			r.unfinished = append(r.unfinished, crawl.Entry{URL: e.URL, Via: string(appendKey(nil, c.key))})
			break
		}
		if err = take(c.value); err == nil {
			err = c.next()
		}
	}
	return err
}

// bringBack needs the lock.
func (s *sieve) bringBack(r recalling) {
	for _, value := range r.links {
		d := decoder{rest: value}
		from, kind := d.entry(&crawl.Entry{})
		s.backlog.append(linkKind(kind), &from, d.bytes(), 1, s.budget)
		s.backlog.awaited = true
	}
	for _, e := range r.unfinished {
		s.queueRecall(e)
	}
	s.delta.widened = s.delta.widened || r.tooLate
}

// dropOutsideIfQuiet needs the lock, and follows a batch. The merger drops the tree, since it may be at work there.
func (s *sieve) dropOutsideIfQuiet() {
	if s.outside.keeps && s.outside.quiet && s.cfg.Part == nil && s.filed.links == 0 { // A seed may be among the filed links.
		s.outside.keeps, s.young.outside, s.delta.needCheckpoint = false, keptLinks{}, true
		s.merger.wake()
	}
}
