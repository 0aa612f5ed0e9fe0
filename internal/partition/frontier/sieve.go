package frontier

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// The sieve rests between batches, because a larger batch costs less per link.
const (
	restFactor  = 8 // times what the last batch took to check
	usualRest   = time.Second
	awaitedRest = 10 * time.Millisecond
	maxRest     = 4 * time.Second // bounds how far Discovered trails
)

// A sieve is the state of the job that admits links and flushes.
type sieve struct {
	*Frontier
	hasher *hasher
	ended  time.Time     // of the last batch
	cost   time.Duration // of checking it
}

// spareBlocks are buffers for a block of a backlog that is read back. They are borrowed, since no budget
// counts them, and one for each of a thousand sieves would take a tenth of a worker's heap.
var spareBlocks = sync.Pool{New: func() any { return new([]byte) }}

// A probe asks whether a link of the batch has been seen.
type probe struct {
	key
	position int // in the batch; set to alreadySeen once it is found
}

const (
	probeBytes  = 24
	alreadySeen = -1
)

func (s *sieve) step(j *job) (time.Duration, error) {
	var (
		flush bool
		wait  time.Duration
		batch []*block
	)
	s.locked(func() {
		s.sizeRecent()
		flush = s.needsFlush()
		if flush {
			return
		}
		wait = s.due(time.Now())
		if wait == 0 && s.lists.unread() == nil {
			batch = s.nextBatch()
		}
	})
	if flush {
		return 0, s.flush(j)
	}
	if wait > 0 {
		return wait, nil
	}
	defer s.locked(func() { s.scratchBytes = 0 })
	if batch == nil {
		return 0, s.admitSeeds(j)
	}
	return 0, s.sift(j, batch, true)
}

// sift admits what is new in a batch, which is either the front of the backlog or seeds.
func (s *sieve) sift(j *job, batch []*block, fromBacklog bool) error {
	var checkScope bool
	s.locked(func() { j.reading, checkScope = s.trees, fromBacklog && s.lists.scoped() })
	before, began := j.computed(), time.Now()
	verdicts, err := s.check(j, batch, checkScope)
	if err != nil {
		return err
	}
	s.ended, s.cost = time.Now(), j.computed()-before
	s.locked(func() { j.reading, s.scratchBytes = nil, s.scratchBytes-int64(len(verdicts))*(probeBytes-1) })
	if err := s.admitBatch(j, batch, verdicts, fromBacklog); err != nil || !fromBacklog {
		return err
	}
	took := max(time.Since(began), time.Microsecond)
	s.locked(func() { s.backlog.sievable = max(len(verdicts)*int(maxTrail)/int(took), 1) })
	return nil
}

// sizeRecent fits the cache of recent links to the crawl and its budget.
func (s *sieve) sizeRecent() {
	want := min(s.budget.recentLinks(), max(int(s.young.end()/2), 4<<10))
	if have := len(s.backlog.recent); want >= 2*have || want < have/2 {
		s.backlog.recent = make([]key, 1<<(bits.Len(uint(want))-1))
	}
}

// due returns how long the next batch should wait.
func (s *sieve) due(now time.Time) time.Duration {
	rest := max(restFactor*s.cost, usualRest)
	switch untaken := s.pending - s.taken; {
	case s.backlog.links == 0 && s.lists.unread() == nil:
		return idle
	case untaken <= s.taken: // The whole crawl is about to stand still.
		rest = s.cost
	case now.Before(s.startupEnds):
		return s.startupEnds.Sub(now)
	case s.lists.unread() != nil, s.sieveIsBehind():
		return 0
	case s.backlog.hurried:
		rest = s.cost
	case s.backlog.awaited:
		rest = max(restFactor*s.cost, awaitedRest)
	}
	return max(min(rest, maxRest)-now.Sub(s.ended), 0)
}

func (s *sieve) nextBatch() []*block {
	s.backlog.endBlock()
	blocks, links := 0, 0
	for blocks < len(s.backlog.blocks) && links < s.budget.batchLinks() {
		links += s.backlog.blocks[blocks].links
		blocks++
	}
	if blocks == len(s.backlog.blocks) {
		s.backlog.awaited, s.backlog.hurried = false, false
	}
	s.scratchBytes = int64(links) * probeBytes
	return slices.Clone(s.backlog.blocks[:blocks])
}

// A verdict is what the sieve has found out about a link.
type verdict byte

const (
	repeated verdict = iota
	firstSeen
	outOfScope
	firstSeenAsEmbed // it is out of scope, but see Scope.TakesAsEmbed
)

// check returns a verdict for each link of the batch.
func (s *sieve) check(j *job, batch []*block, checkScope bool) ([]verdict, error) {
	links := 0
	for _, b := range batch {
		links += b.links
	}
	verdicts := make([]verdict, links)
	if checkScope {
		if err := s.checkScope(j, batch, verdicts); err != nil {
			return nil, err
		}
	}
	probes, position, asEmbed := make([]probe, 0, links), 0, map[int]bool{}
	for _, b := range batch {
		err := s.visit(j, b, func(l link) {
			if verdicts[position] == outOfScope && s.cfg.Scope.TakesAsEmbed(l.Hop) {
				verdicts[position], asEmbed[position] = repeated, true
			}
			if verdicts[position] != outOfScope {
				probes = append(probes, probe{s.fingerprintOf(l), position})
			}
			position++
		})
		if err != nil {
			return nil, err
		}
	}
	sortPaced(j, probes)
	probes, err := unseen(j, slices.CompactFunc(probes, func(a, b probe) bool { return a.key == b.key }))
	for part := range slices.Chunk(probes, 4<<10) {
		for _, p := range part {
			switch {
			case s.young.has(p.key):
			case asEmbed[p.position]:
				verdicts[p.position] = firstSeenAsEmbed
			default:
				verdicts[p.position] = firstSeen
			}
		}
		j.pace()
	}
	return verdicts, err
}

func (s *sieve) fingerprintOf(l link) key {
	if l.kind == scopeKey {
		return s.hasher.scopeFingerprint(l.URL)
	}
	return s.hasher.fingerprint(l.Key())
}

// unseen returns those of the sorted probes that the seen tree lacks.
func unseen(j *job, probes []probe) ([]probe, error) {
	var p prober
	for _, r := range j.reading[seenTree] {
		if err := p.searchRun(j, r, probes); err != nil {
			return nil, err
		}
		probes = slices.DeleteFunc(probes, func(p probe) bool { return p.position == alreadySeen })
	}
	return probes, nil
}

// admitBatch admits the new links in their order of arrival, a block at a time.
// The state is consistent between any two blocks, so a commit may come there.
func (s *sieve) admitBatch(j *job, batch []*block, verdicts []verdict, fromBacklog bool) error {
	var urls []youngURL
	for _, b := range batch {
		urls = urls[:0]
		var refused int64
		err := s.visit(j, b, func(l link) {
			switch {
			case verdicts[0] == outOfScope:
				refused++
			case verdicts[0] == firstSeen && l.kind == scopeKey:
				urls = append(urls, youngURL{fingerprint: s.fingerprintOf(l)})
			case verdicts[0] == firstSeenAsEmbed:
				l.Hop = crawl.HopEmbed
				fallthrough
			case verdicts[0] == firstSeen:
				urls = append(urls, youngURL{s.fingerprintOf(l), &Item{Entry: l.entry(), host: s.hasher.hostOf(l.URL)}})
			}
			verdicts = verdicts[1:]
		})
		if err != nil {
			return err
		}
		var flush bool
		s.locked(func() {
			for _, u := range urls {
				s.admit(u.fingerprint, u.item)
			}
			s.delta.outOfScope += refused
			if fromBacklog {
				s.dropBlock()
			}
			flush = s.needsFlush()
		})
		if flush {
			s.cfg.Wake()
			if err := s.flush(j); err != nil {
				return err
			}
		}
	}
	return nil
}

// visit reads a block from wherever it now lies.
func (s *sieve) visit(j *job, b *block, visit func(link)) error {
	j.pace()
	s.mu.Lock()
	plain, o, e := b.plain, b.object, b.extent
	s.mu.Unlock()
	if plain == nil {
		stored, err := j.read(nil, o, e)
		if err != nil {
			return err
		}
		buffer := spareBlocks.Get().(*[]byte)
		defer spareBlocks.Put(buffer)
		if *buffer, err = expandBlock(*buffer, stored); err != nil {
			return s.unreadable(o, err)
		}
		plain = *buffer
	}
	if err := eachLink(plain, b.links, visit); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return j.ctx.Err()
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
	index   index
	data    []byte
	extents []extent
}

// A span of blocks is read in one call if at least one in sparseBlocks is needed.
const (
	spanBlocks   = 32
	sparseBlocks = 3
)

func firstAtLeast(probes []probe, k key) int {
	return sort.Search(len(probes), func(i int) bool { return !probes[i].less(k) })
}

func (p *prober) searchRun(j *job, r run, probes []probe) error {
	probes = probes[firstAtLeast(probes, r.floor):]
	for _, t := range r.tables {
		probes = probes[firstAtLeast(probes, t.first):]
		n := sort.Search(len(probes), func(i int) bool { return t.last.less(probes[i].key) })
		if n == 0 {
			continue
		}
		if err := p.searchTable(j, t, probes[:n]); err != nil {
			return err
		}
	}
	return nil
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
		first := p.index.find(probes[0].key)
		n := before(first + spanBlocks)
		last := p.index.find(probes[n-1].key)
		if n*sparseBlocks < last-first {
			last, n = first, before(first+1)
		}
		p.extents = p.extents[:0]
		for b := first; b <= last; b++ {
			p.extents = append(p.extents, p.index.extent(b))
		}
		if p.data, err = j.read(p.data, t.object, p.extents...); err != nil {
			return err
		}
		markSeen(p.data, probes[:n])
		probes = probes[n:]
	}
	return nil
}

// markSeen marks the probes that are among the sorted keys.
func markSeen(keys []byte, probes []probe) {
	const leap = 16 * keyBytes
	for i := range probes {
		k := probes[i].key
		for len(keys) > leap && keyAt(keys[leap:]).hi < k.hi {
			keys = keys[leap:]
		}
		for len(keys) > 0 && keyAt(keys).less(k) {
			keys = keys[keyBytes:]
		}
		if len(keys) > 0 && keyAt(keys) == k {
			probes[i].position = alreadySeen
		}
	}
}
