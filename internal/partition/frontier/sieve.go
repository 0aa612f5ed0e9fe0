package frontier

import (
	"math/bits"
	"slices"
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
	hasher    *hasher
	ended     time.Time     // of the last batch
	cost      time.Duration // of checking it
	deadEnds  crawl.DeadEnds
	lapsTurn  bool  // candidates and batches take turns
	seenBytes int64 // that the pool counts for it
}

func (f *Frontier) newSieve() *sieve {
	return &sieve{Frontier: f, hasher: f.hasher.newHasher()}
}

// run returns when the frontier is closed or has failed.
func (s *sieve) run(j *job) {
	j.loop(s.step)
	s.countSeen(0)
}

func (s *sieve) countSeen(bytes int64) {
	s.cfg.Pool.seenBytes.Add(bytes - s.seenBytes)
	s.seenBytes = bytes
}

// spareBlocks are buffers for a block of a backlog that is read back. They are borrowed, since no budget
// counts them, and one for each of a thousand sieves would take a tenth of a worker's heap.
var spareBlocks = sync.Pool{New: func() any { return new([]byte) }}

func (s *sieve) step(j *job) (time.Duration, error) {
	var (
		flush, rescue bool
		filed         []*candidates
		wait          time.Duration
		batch         []*block
	)
	s.locked(func() {
		s.sizeRecent()
		if flush, rescue = s.needsFlush(), s.rescue.due; flush || rescue {
			return
		}
		s.countSeen(s.trees[seenTree].bytes() + s.trees[scopeTree].bytes())
		if wait = s.due(time.Now()); len(s.filed.candidates) > 0 && (wait > 0 || s.lapsTurn) {
			filed = slices.Clone(s.filed.candidates)
		} else if wait == 0 && s.lists.unread() == nil {
			batch = s.nextBatch()
		}
	})
	if flush {
		return 0, s.flush(j)
	}
	if rescue {
		return 0, s.rescueStep(j)
	}
	if s.lapsTurn = filed == nil; filed != nil {
		for _, found := range filed {
			if err := s.admitCandidates(j, found); err != nil {
				return 0, err
			}
		}
		return 0, nil
	}
	if wait > 0 {
		return wait, nil
	}
	defer s.locked(func() { s.scratchBytes = 0 })
	if batch == nil {
		if err := s.admitEmbeds(j); err != nil {
			return 0, err
		}
		return 0, s.admitSeeds(j)
	}
	return 0, s.sift(j, batch, true)
}

// sift admits what is new in a batch, which is either the front of the backlog or seeds.
func (s *sieve) sift(j *job, batch []*block, fromBacklog bool) error {
	var checkScope bool
	var stored []span
	found := &findings{ranks: map[int32][]crawl.Rank{}}
	s.locked(func() {
		j.reading, checkScope = s.trees, fromBacklog && s.lists.scoped()
		found.mindDepth = s.ranks.mindDepth
		for _, b := range batch {
			if b.plain == nil && (stored == nil || stored[len(stored)-1].object != b.object) {
				stored = append(stored, b.object.whole())
			}
		}
	})
	if err := j.download(stored...); err != nil {
		return err
	}
	before, began := j.computed(), time.Now()
	if err := s.check(j, batch, checkScope, found); err != nil {
		return err
	}
	s.ended, s.cost = time.Now(), j.computed()-before
	s.locked(func() { j.reading, s.scratchBytes = nil, s.scratchBytes-int64(len(found.verdicts))*(probeBytes-2) })
	if found.outOfReach {
		if err := s.file(j, batch, found); err != nil {
			return err
		}
	}
	if err := s.admitBatch(j, batch, found, fromBacklog); err != nil || !fromBacklog {
		return err
	}
	took := max(time.Since(began), time.Microsecond)
	s.locked(func() {
		s.backlog.sievable = max(len(found.verdicts)*int(maxTrail)/int(took), 1)
		s.dropOutsideIfQuiet()
	})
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
	s.outside.quiet = blocks == len(s.backlog.blocks) && s.outside.seeds == 0 && !s.lists.skip
	s.scratchBytes = int64(links) * probeBytes
	return slices.Clone(s.backlog.blocks[:blocks])
}

// findings are what the sieve has found out about a batch.
type findings struct {
	verdicts   []verdict              // for each link
	ranks      map[int32][]crawl.Rank // all that each page has had, for those that are to be read again
	mindDepth  bool
	outOfReach bool // some link is
}

// hear is an answer.
func (f *findings) hear(p probe, has crawl.Rank) (enough bool) {
	if p.rank == crawl.RankUnknown {
		f.ranks[p.position] = append(f.ranks[p.position], has)
		return false
	}
	v := &f.verdicts[p.position]
	*v = v.with(has, p.rank, f.mindDepth)
	return v.settles(p.rank) && p.rank != crawl.RankSeed // An added seed must also hear whether its URL was dropped.
}

// check gives each link of the batch its verdict.
func (s *sieve) check(j *job, batch []*block, checkScope bool, found *findings) error {
	links := 0
	for _, b := range batch {
		links += b.links
	}
	found.verdicts = make([]verdict, links)
	if checkScope {
		if err := s.checkScope(j, batch, found.verdicts); err != nil {
			return err
		}
	}
	probes, position := make([]probe, 0, links), int32(0)
	var ofScope []probe
	for _, b := range batch {
		err := s.visit(j, b, func(l link) {
			if !l.kind.isRequeued() && l.kind != toRecall && s.fitToScope(&l, found.verdicts[position]) {
				if p := (probe{s.hasher.fingerprintOf(l), position, l.rank(), l.urgency()}); s.hasher.treeOf(p.key) == scopeTree {
					ofScope = append(ofScope, p)
				} else {
					probes = append(probes, p)
				}
			}
			position++
		})
		if err != nil {
			return err
		}
	}
	sortPaced(j, ofScope)
	if err := s.judge(j, j.reading[scopeTree], ofScope, found, &reach{}); err != nil {
		return err
	}
	sortPaced(j, probes)
	pieces := int(min(max(time.Since(s.ended), usualRest), maxRest)/time.Second) * s.cfg.Pool.reachPieces
	return s.judge(j, j.reading[seenTree], probes, found, &reach{indexPieces: pieces / 8, blockPieces: pieces, beyond: func(p probe) {
		found.verdicts[p.position] |= outOfReach
		found.outOfReach = true
	}})
}

// judge gives sorted probes their verdicts, as far as they are within reach.
func (s *sieve) judge(j *job, runs tree, probes []probe, found *findings, within *reach) error {
	probes, err := search(j, runs, found.withinBatch(j, probes), found.hear, within)
	for part := range slices.Chunk(probes, 4<<10) {
		for _, p := range part {
			s.young.seen.eachRank(p.key, func(has crawl.Rank) { found.hear(p, has) })
		}
		j.pace()
	}
	return err
}

// fitToScope reports whether a link may enter the crawl. One that is out of scope may in another form: see crawl.Scope.FromOutside.
func (s *sieve) fitToScope(l *link, v verdict) bool {
	if v&outOfScope == 0 {
		return true
	}
	if !l.from.MayLose(l.Link) {
		l.Details = l.Details.With(crawl.Listed, "")
		return true
	}
	link, isFollowed := s.cfg.Scope.FromOutside(*l.from, l.Link)
	l.Link = link
	return isFollowed
}

// withinBatch judges sorted probes by the links before them in the batch. It returns those that are not covered.
func (f *findings) withinBatch(j *job, probes []probe) []probe {
	kept, first := probes[:0], 0 // first is where those of the present URL begin
	for i, p := range probes {
		if first < len(kept) && kept[first].key != p.key {
			first = len(kept)
		}
		for _, earlier := range kept[first:] {
			if earlier.rank != crawl.RankUnknown {
				f.hear(p, earlier.rank)
			}
		}
		if !f.verdicts[p.position].settles(p.rank) {
			kept = append(kept, p)
		}
		if first < len(kept) { // A URL's probes are within reach together, and the first stands for those that it covers.
			kept[first].urgency = min(kept[first].urgency, p.urgency)
		}
		if i%(4<<10) == 0 {
			j.pace()
		}
	}
	return kept
}

// admitBatch admits what the links add, in their order of arrival and a block at a time.
// The state is consistent between any two blocks, so a commit may come there.
func (s *sieve) admitBatch(j *job, batch []*block, found *findings, fromBacklog bool) error {
	var admissions []admission
	var position int32
	var recallBytes int64
	s.locked(func() { recallBytes = s.budget.backlogBytes() / 8 })
	for _, b := range batch {
		admissions = admissions[:0]
		var refused Refused
		var kept []keptLink
		var recalls []crawl.Entry
		var leftOutside bool
		var targets []Target
		var deadEnds []string
		var refusals []crawl.Entry
		err := s.visit(j, b, func(l link) {
			if s.hasher.isForeign(s.cfg.Part, l) {
				position++
				return
			}
			if found.verdicts[position]&outOfScope != 0 && l.from.MayLose(l.Link) {
				kept, leftOutside = s.keep(kept, l), leftOutside || l.kind != tooDeep
			}
			isNew := false
			switch v := found.verdicts[position]; {
			case v&outOfReach != 0:
			case l.kind == toRecall:
				recalls = append(recalls, *l.from)
			case l.kind.isRequeued():
				admissions = append(admissions, admission{item: againItem(*l.from, Reason(l.kind-requeued))})
			case l.kind == toReadAgain:
				admissions = append(admissions, readings(*l.from, found.ranks[position], found.mindDepth)...)
			case !s.fitToScope(&l, v):
				if l.kind != foundAgain && l.kind != tooDeep { // Those have been counted.
					refused.note(s.cfg.Scope, l)
				}
				if s.cfg.Part == nil {
					if seed := s.deadEnds.Refused(l.Link); seed != "" {
						deadEnds = append(deadEnds, seed)
					}
				} else if note, isWayOut := refusalOf(l.Link); isWayOut {
					refusals = append(refusals, note)
				}
			default:
				if a, adds := s.hasher.decide(l, v); adds {
					admissions, isNew = append(admissions, a), a.item != nil && a.item.Again == 0
				}
			}
			if l.isTarget() && found.verdicts[position]&outOfReach == 0 {
				targets = append(targets, Target{string(l.URL), isNew})
			}
			position++
		})
		if err != nil {
			return err
		}
		recalled, err := s.recall(j, recalls, &recallBytes)
		if err != nil {
			return err
		}
		err = s.admitAll(j, admissions, func() {
			for _, l := range kept {
				s.young.outside.add(l)
			}
			s.bringBack(recalled)
			if len(s.targets) < maxTargets {
				s.targets = append(s.targets, targets...)
			}
			s.delta.refused.add(refused)
			s.delta.deadEnds = append(s.delta.deadEnds, deadEnds...)
			for _, note := range refusals {
				noteRefusal(s.Frontier, note)
			}
			s.delta.leftOutside = s.delta.leftOutside || leftOutside
			if fromBacklog {
				s.dropBlock()
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// admitAll admits some links, and in the same step has passed note that they no longer wait. Then it flushes, if need be.
func (s *sieve) admitAll(j *job, admissions []admission, passed func()) error {
	var flush bool
	s.locked(func() {
		for _, a := range admissions {
			if s.admit(a); a.widens != nil {
				s.noteWidening(a.widens)
			}
		}
		passed()
		// A large frontier's batches admit several flushes' worth at a time, and each flush waits for the store.
		flush = s.needsFlush() && (s.filed.links == 0 || s.unflushedBytes() > s.budget.burstBytes())
	})
	if j.pace(); !flush {
		return nil
	}
	s.cfg.Wake()
	return s.flush(j)
}

// visit reads a block from wherever it now lies.
func (f *Frontier) visit(j *job, b *block, visit func(link)) error {
	j.pace()
	f.mu.Lock()
	plain, o, e := b.plain, b.object, b.extent
	f.mu.Unlock()
	if plain == nil {
		stored, err := j.read(nil, o, e)
		if err != nil {
			return err
		}
		buffer := spareBlocks.Get().(*[]byte)
		defer spareBlocks.Put(buffer)
		if *buffer, err = expandBlock(*buffer, stored); err != nil {
			return f.unreadable(o, err)
		}
		plain = *buffer
	}
	if err := eachLink(plain, b.links, visit); err != nil {
		return err
	}
	return j.ctx.Err()
}
