// Package search finds the pages of collections by the words of their texts.
//
// A hit is one version of a page: see package segment. A search finds the versions that match in each of a collection's
// segments, keeps the captures that its Viewer shows (viewer.go), and joins the copies of each version. A version without such
// a capture is no hit, and is in no total. Only then does it read the texts of the few hits that it returns.
//
// The same segments give the history of each page (history.go), and so a collection's changes and diffs.
//
// A search believes a segment only about texts. Whether a crawl is in the collection, withheld or blocked, it asks anew.
package search

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	cacheBytes = 192 << 20
	// A search reads so many collections side by side, and so many places of each.
	parallelCollections, parallelReads = 8, 16
	// mostDamaged bounds the segments that one search drops.
	mostDamaged = 256

	// What work costs.
	portionCost, matchCost, sightingCost, captureCost = 500 * time.Nanosecond, 150 * time.Nanosecond, 3 * time.Nanosecond, 3 * time.Microsecond
)

// An Engine keeps what it has read of segments between searches. It is safe for concurrent use.
type Engine struct {
	tables index.Reader
	cache  *lru.Cache

	cleared *lru.Cache // of trails
	seed    maphash.Seed
}

// NewEngine returns an Engine that has read nothing yet.
func NewEngine(s store.Store) Engine {
	cache := lru.New(cacheBytes)
	return Engine{index.NewReader(s, cache), cache, lru.New(clearedBytes), maphash.MakeSeed()}
}

// A Collection is one that is to be searched.
type Collection struct {
	Record   *wire.CollectionRecord
	Captures *collection.Reader
	Viewer   Viewer
	// Segments returns its latest segments. Unless damaged is empty, it first has that one dropped.
	Segments func(ctx context.Context, damaged string) ([]*wire.Segment, error)
}

// Results are a part of what a search has found.
type Results struct {
	Total     int
	Hits      []Hit
	Next      string           // the cursor of the next part, if there is one
	Unindexed []UnindexedCrawl // of those that the viewer is shown
	Unread    int              // pages, as in wire.Portion, whether or not the viewer is shown them
}

// An UnindexedCrawl is one of which the index lacks some pages.
type UnindexedCrawl struct {
	*wire.Member
	In        *wire.CollectionRecord
	IsDamaged bool
}

// A Hit is a version, with one of its captures: the last that is shown within the dates that were asked for.
type Hit struct {
	collection.Capture
	In          *wire.CollectionRecord
	Type        string
	First, Last time.Time // of all its captures that are shown
	Snippet     string
	Marks       [][2]int // in code points
}

// A source is a collection as one try at a search sees it.
type source struct {
	Collection
	pay     words.Payer
	members segment.Members

	found     []candidate
	unindexed []UnindexedCrawl
	unread    int
}

// A candidate is a version with a capture that is shown. It is a hit if one of those lies within the dates.
type candidate struct {
	id          uint64
	score       float64
	first, last int64

	// The capture to link to. The part is nil if there is none within the dates.
	part    *part
	version int
	linked  int64
}

// Search goes on without any segment that it finds damaged, whose crawls then count as unindexed.
func (e Engine) Search(ctx context.Context, collections []Collection, r Request, pay words.Payer) (Results, error) {
	return pastDamage(func(damaged string) (Results, error) { return e.try(ctx, collections, r, pay, damaged) })
}

// pastDamage repeats some work with the name of each segment that it finds damaged.
func pastDamage[T any](work func(damaged string) (T, error)) (T, error) {
	for try, damaged := 0, ""; ; try++ {
		results, err := work(damaged)
		lost, ok := errors.AsType[*segment.Damaged](err)
		if !ok || try == mostDamaged {
			return results, err
		}
		damaged = lost.Name
	}
}

func (e Engine) try(ctx context.Context, collections []Collection, r Request, pay words.Payer, damaged string) (results Results, _ error) {
	sources := make([]source, len(collections))
	searches, searching := contain.WithContext(ctx)
	searches.SetLimit(parallelCollections)
	for i, c := range collections {
		sources[i] = source{Collection: c, pay: pay}
		searches.Go(func() error { return e.search(searching, &sources[i], r, damaged) })
	}
	if err := searches.Wait(); err != nil {
		return results, err
	}
	var all []candidate
	for _, s := range sources {
		results.Unread += s.unread
		if results.Unindexed = append(results.Unindexed, s.unindexed...); all == nil {
			all = s.found
		} else {
			all = append(all, s.found...)
		}
	}
	page, seen := r.page(all)
	if results.Total, results.Hits = len(all), make([]Hit, len(page)); seen < len(all) && len(page) > 0 {
		results.Next = cursor{seen, page[len(page)-1].id}.String()
	}
	reads, ctx := contain.WithContext(ctx)
	reads.SetLimit(2 * parallelReads)
	for i, c := range page {
		reads.Go(func() (err error) {
			results.Hits[i], err = c.hit(ctx, r)
			return err
		})
	}
	return results, reads.Wait()
}

// partsOf returns the latest segments of a source, which are yet to be opened.
func (e Engine) partsOf(ctx context.Context, s *source, damaged string) (parts []*part, err error) {
	if s.members, err = s.Captures.Members(ctx); err != nil {
		return nil, err
	}
	segments, err := s.Segments(ctx, damaged)
	for _, one := range segments {
		parts = append(parts, &part{Reader: segment.Reader{Segment: one, Tables: e.tables, Cache: e.cache}, of: s})
	}
	return parts, err
}

// search finds the hits of one collection.
func (e Engine) search(ctx context.Context, s *source, r Request, damaged string) error {
	parts, err := e.partsOf(ctx, s, damaged)
	if err != nil {
		return err
	}
	tables := make([]words.Table, len(parts))
	for i, p := range parts {
		tables[i] = p.Words()
	}
	var postings *words.Postings
	reads, reading := contain.WithContext(ctx)
	reads.Go(func() (err error) {
		postings, err = words.Read(reading, r.words, tables, s.pay)
		return err
	})
	reads.Go(func() error {
		return eachPart(reading, parts, func(ctx context.Context, i int) error { return parts[i].open(ctx, r.site) })
	})
	if err := reads.Wait(); err != nil {
		return err
	}
	matches := postings.Matches(func(part, version int) words.Sight { return parts[part].sightOf(version) })
	found := make([][]candidate, len(parts))
	if err := eachPart(ctx, parts, func(ctx context.Context, i int) (err error) {
		found[i], err = parts[i].candidates(ctx, r, matches[i])
		return err
	}); err != nil {
		return err
	}
	s.found = join(found, s.Record.Id)
	return s.findUnindexed(parts)
}

func eachPart(ctx context.Context, parts []*part, do func(ctx context.Context, i int) error) error {
	all, ctx := contain.WithContext(ctx)
	all.SetLimit(parallelReads)
	for i := range parts {
		all.Go(func() error { return do(ctx, i) })
	}
	return all.Wait()
}

func (p *part) open(ctx context.Context, site urlSet) (err error) {
	if p.portions, err = p.Portions(ctx); err != nil {
		return err
	}
	p.sights = make([]words.Sight, len(p.portions))
	for i, portion := range p.portions {
		if p.sights[i], err = p.of.sightOf(portion); err != nil {
			return err
		}
	}
	if p.site, err = p.spansOfSite(ctx, site); err != nil {
		return err
	}
	if p.nearBlocks, err = p.spansNearBlocks(ctx); err != nil {
		return err
	}
	if p.fromBlocked, err = p.spansFromBlocked(ctx); err != nil {
		return err
	}
	if p.cards, err = p.Cards(ctx); err != nil {
		return err
	}
	return p.of.pay(ctx, time.Duration(len(p.portions))*portionCost+time.Duration(p.Segment.Captures)*sightingCost)
}

func (s *source) findUnindexed(parts []*part) error {
	var portions []*wire.Portion
	for _, p := range parts {
		portions = append(portions, p.portions...)
	}
	isDamaged := map[string]bool{}
	for _, p := range portions {
		if s.members.Counts(p) {
			s.unread, isDamaged[p.Crawl] = s.unread+int(p.Unread), isDamaged[p.Crawl] || p.BesideDamage
		}
	}
	for _, gap := range slices.CompactFunc(s.members.Gaps(portions), func(a, b segment.Gap) bool { return a.Crawl == b.Crawl }) {
		if isShown, err := s.showsCrawl(gap.Crawl); err != nil {
			return err
		} else if isShown {
			s.unindexed = append(s.unindexed, UnindexedCrawl{gap.Member, s.Record, isDamaged[gap.Crawl]})
		}
	}
	return nil
}

// candidates returns those of some matches that are of the right site and type, and have a capture that is shown.
func (p *part) candidates(ctx context.Context, r Request, matches []words.Match) ([]candidate, error) {
	matches = slices.DeleteFunc(matches, func(m words.Match) bool {
		kind := p.cards.Kinds[m.Doc]
		return kind == segment.Gone || r.typeName != "" && typeName(kind) != r.typeName || !p.site.has(m.Doc) || p.fromBlocked.has(m.Doc)
	})
	byBlocks, err := p.blockSights(ctx, matches)
	if err != nil {
		return nil, err
	}
	found, cost := make([]candidate, len(matches)), time.Duration(len(matches))*matchCost
	note := func(c *candidate, millis int64) { // in order
		if c.first, c.last = min(c.first, millis), millis; r.from <= millis && millis < r.until {
			c.part, c.linked = p, millis
		}
	}
	doubts, asking := contain.WithContext(ctx)
	doubts.SetLimit(parallelReads)
	for i, m := range matches {
		c := &found[i]
		*c = candidate{id: p.cards.IDs[m.Doc], score: m.Score, first: math.MaxInt64, version: m.Doc}
		portions, millis := p.cards.Captures(m.Doc)
		cost += time.Duration(len(portions)) * sightingCost
		if byBlocks(m.Doc) == words.Hidden {
			continue
		} else if p.mustAsk(m.Doc, byBlocks(m.Doc)) {
			doubts.Go(func() error {
				return p.eachShown(asking, m.Doc, math.MinInt64, func(shown *collection.Capture) bool { note(c, shown.Time.UnixMilli()); return true })
			})
			continue
		}
		for j, portion := range portions {
			if p.sights[portion] == words.Shown {
				note(c, millis[j])
			}
		}
	}
	if err := doubts.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(found, func(c candidate) bool { return c.first == math.MaxInt64 }), p.of.pay(ctx, cost)
}

// join makes one hit of the copies of each version. The first of the lists is that of the largest segment.
// The ids of hits differ between collections.
func join(found [][]candidate, collection string) []candidate {
	if len(found) == 0 {
		return nil
	}
	all, places := found[0], map[uint64]int{}
	var others []candidate
	for _, some := range found[1:] {
		for _, c := range some {
			if i, known := places[c.id]; known {
				others[i].absorb(c)
			} else {
				places[c.id], others = len(others), append(others, c)
			}
		}
	}
	for i := 0; i < len(all) && len(others) > 0; i++ {
		if j, known := places[all[i].id]; known {
			all[i].absorb(others[j])
			others[j].part = nil
		}
	}
	all = slices.DeleteFunc(append(all, others...), func(c candidate) bool { return c.part == nil })
	salt := uint64(crc32.ChecksumIEEE([]byte(collection)))
	for i := range all {
		all[i].id ^= salt
	}
	return all
}

func (c *candidate) absorb(copy candidate) {
	c.first, c.last, c.score = min(c.first, copy.first), max(c.last, copy.last), max(c.score, copy.score)
	if copy.part != nil && (c.part == nil || copy.linked > c.linked) {
		c.part, c.version, c.linked = copy.part, copy.version, copy.linked
	}
}

func (r Request) compare(a, b candidate) int {
	switch {
	case r.order == byRelevance && a.score != b.score:
		return cmp.Compare(b.score, a.score)
	case a.first == b.first:
		return cmp.Compare(a.id, b.id)
	case r.order == oldestFirst:
		return cmp.Compare(a.first, b.first)
	}
	return cmp.Compare(b.first, a.first)
}

// page returns the hits that follow the cursor, and how many come before the next. It sorts no others, unless the cursor's hit has gone.
func (r Request) page(all []candidate) (page []candidate, seen int) {
	last := slices.IndexFunc(all, func(c candidate) bool { return r.after.seen > 0 && c.id == r.after.id })
	if last < 0 && r.after.seen > 0 {
		slices.SortFunc(all, r.compare)
		from := min(len(all), r.after.seen-1)
		page = all[from:min(len(all), from+r.limit)]
		return page, from + len(page)
	}
	for _, c := range all {
		if last >= 0 && r.compare(c, all[last]) <= 0 {
			seen++
		} else if len(page) < r.limit || r.compare(c, page[len(page)-1]) < 0 {
			i, _ := slices.BinarySearchFunc(page, c, r.compare)
			page = slices.Insert(page[:min(len(page), r.limit-1)], i, c)
		}
	}
	return page, seen + len(page)
}

// ErrChanged is what a search fails with if one of its hits has been hidden while it ran. It can be repeated at once.
var ErrChanged = errors.New("the collection has changed during the search")

// hit asks the Viewer about the capture that it returns, whatever the sight of its portion.
func (c candidate) hit(ctx context.Context, r Request) (h Hit, err error) {
	var text string
	reads, reading := contain.WithContext(ctx)
	reads.Go(func() (err error) {
		text, err = c.part.Text(reading, c.version)
		return err
	})
	reads.Go(func() error {
		return c.part.eachShown(reading, c.version, c.linked, func(shown *collection.Capture) bool { h.Capture = *shown; return false })
	})
	if err := reads.Wait(); err != nil {
		return h, err
	} else if h.Crawl == "" || h.Time.UnixMilli() != c.linked {
		return h, ErrChanged
	}
	h.In, h.Type = c.part.of.Record, typeName(c.part.cards.Kinds[c.version])
	h.First, h.Last = time.UnixMilli(c.first).UTC(), time.UnixMilli(c.last).UTC()
	began := time.Now()
	h.Snippet, h.Marks = words.Snippet(r.words, text)
	return h, c.part.of.pay(ctx, min(time.Since(began), time.Second)) // Beyond that, the process was frozen.
}
