package frontier

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A probe asks for the keys of one URL. Probes are sorted by their fingerprints, which is the order of those keys too.
type probe struct {
	key                 // the fingerprint
	position int32      // of its link in the batch; set to answered once no further key matters
	rank     crawl.Rank // that the link would give it
	urgency  urgency
}

func (p probe) isAnswered() bool { return p.position == answered }

const (
	probeBytes = 24
	answered   = -1
)

// An answer takes the rank in a key that a probe has found, and reports whether it has heard enough.
type answer func(p probe, has crawl.Rank) (enough bool)

// search looks sorted probes up in runs of the seen tree, and returns those that have not heard enough.
// If the tree is large, that leaves out the probes that are beyond reach.
func search(j *job, runs tree, probes []probe, found answer, within *reach) (_ []probe, err error) {
	if j.pool.isLarge(j.reading[seenTree]) {
		j.piecewise = true
		defer func() { j.piecewise = false }()
		if probes, err = within.prepare(j, runs, probes); err != nil {
			return nil, err
		}
	}
	p := prober{found: found}
	for i := range runs {
		searches, err := j.divide(runs[i:i+1], probes)
		if err != nil {
			return nil, err
		}
		for _, next := range searches {
			if err := p.searchTable(j, next.table, next.probes); err != nil {
				return nil, err
			}
		}
		probes = slices.DeleteFunc(probes, probe.isAnswered)
	}
	return probes, nil
}

func (p probe) before(o probe) bool {
	if p.hi != o.hi {
		return p.hi < o.hi
	}
	return p.lo < o.lo || p.lo == o.lo && p.position < o.position
}

// sortPaced is a quicksort that can give up its turn, which the library's cannot.
// Its pivots are random and no two probes are equal, so no input makes it slow.
func sortPaced(j *job, probes []probe) {
	for len(probes) > 12 {
		last := len(probes) - 1
		pivotAt := rand.IntN(len(probes))
		probes[pivotAt], probes[last] = probes[last], probes[pivotAt]
		pivot, lower := probes[last], 0
		for i, p := range probes[:last] {
			// Swapping always, and counting conditionally, leaves no branch to mispredict.
			probes[i], probes[lower] = probes[lower], p
			_, borrow := bits.Sub64(uint64(p.position), uint64(pivot.position), 0)
			_, borrow = bits.Sub64(p.lo, pivot.lo, borrow)
			_, borrow = bits.Sub64(p.hi, pivot.hi, borrow)
			lower += int(borrow)
			if i&(4<<10-1) == 4<<10-1 {
				j.pace()
			}
		}
		probes[lower], probes[last] = pivot, probes[lower]
		sortPaced(j, probes[:lower])
		probes = probes[lower+1:]
	}
	for i := 1; i < len(probes); i++ {
		for k := i; k > 0 && probes[k].before(probes[k-1]); k-- {
			probes[k], probes[k-1] = probes[k-1], probes[k]
		}
	}
}

// A prober looks sorted probes up in the seen tree. It reads only the blocks
// that they fall into, so a few links cost a few reads, and a large batch
// costs one pass.
type prober struct {
	found   answer
	index   index
	data    []byte
	extents []extent
}

// A span of blocks is read in one call if at least one in sparseBlocks is needed.
const (
	spanBlocks   = 32
	sparseBlocks = 3
)

// firstAtLeast returns the first probe that can find no key below k.
func firstAtLeast(probes []probe, k key) int {
	return sort.Search(len(probes), func(i int) bool { return !probes[i].least().less(k) })
}

// A tableSearch is the probes that may find keys in one table.
type tableSearch struct {
	table
	probes []probe
}

func appendSearches(searches []tableSearch, tables []table, probes []probe) []tableSearch {
	for _, t := range tables {
		probes = probes[firstAtLeast(probes, t.first.least()):]
		if n := sort.Search(len(probes), func(i int) bool { return t.last.less(probes[i].least()) }); n > 0 {
			searches = append(searches, tableSearch{t, probes[:n]})
		}
	}
	return searches
}

// divide returns the searches for sorted probes in some runs. None is a shelf.
func (j *job) divide(runs tree, probes []probe) (searches []tableSearch, _ error) {
	var outer []tableSearch
	for _, r := range runs {
		outer = appendSearches(outer, r.tables, probes[firstAtLeast(probes, r.floor.least()):])
	}
	var shelves []span
	for _, p := range outer {
		if p.isShelf() {
			shelves = append(shelves, p.object.span(p.index))
		}
	}
	if err := j.download(shelves...); err != nil {
		return nil, err
	}
	for _, p := range outer {
		if !p.isShelf() {
			searches = append(searches, p)
			continue
		}
		tables, err := j.unshelve(p.table)
		if err != nil {
			return nil, err
		}
		searches = appendSearches(searches, tables, p.probes)
	}
	return searches, nil
}

func (p *prober) searchTable(j *job, t table, probes []probe) (err error) {
	if p.index, err = j.read(p.index, t.object, t.index); err != nil {
		return err
	}
	// before counts the probes that belong to blocks before b.
	before := func(b int) int {
		if b >= p.index.blocks() {
			return len(probes)
		}
		return firstAtLeast(probes, p.index.first(b))
	}
	for len(probes) > 0 {
		first := p.index.find(probes[0].least())
		n := before(first + spanBlocks)
		if j.piecewise { // Other pieces may not be in the cache.
			n = inOnePiece(p.index, probes)
		}
		if n*sparseBlocks < p.index.find(probes[n-1].least())-first {
			n = before(first + 1)
		}
		last := p.index.find(probes[n-1].most()) // The keys of one URL may go on in the next block.
		p.extents = p.extents[:0]
		for b := first; b <= last; b++ {
			p.extents = append(p.extents, p.index.extent(b))
		}
		if p.data, err = j.read(p.data, t.object, p.extents...); err != nil {
			return err
		}
		p.match(p.data, probes[:n])
		probes = probes[n:]
	}
	return nil
}

// match gives each probe its own among the sorted keys.
func (p *prober) match(keys []byte, probes []probe) {
	const leap = 16 * keyBytes
	for i, probe := range probes {
		least := probe.least()
		for len(keys) > leap && keyAt(keys[leap:]).hi < least.hi {
			keys = keys[leap:]
		}
		for len(keys) > 0 && keyAt(keys).less(least) {
			keys = keys[keyBytes:]
		}
		for own := keys; len(own) > 0 && keyAt(own).least() == least; own = own[keyBytes:] {
			if probe.position == answered || p.found(probe, probe.rankIn(keyAt(own))) {
				probes[i].position = answered
				break
			}
		}
	}
}
