package frontier

// Links that are out of reach are filed: stored in runs, in the order of the seen tree. A lap goes round that order and checks them
// when they have gathered, so that one read serves many. It reads what they have paid for, and nothing where no link lies.
//
// Those that lie ahead of the lap are in one tree, and those behind it in another, for the next lap. A link is filed before it
// leaves the backlog, and the lap passes it in the step that admits it. So a crash may file a link twice, and loses none.

import (
	"encoding/binary"
	"maps"
	"sort"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	leastLapRate = 4 << 20 // bytes a second, beside what links pay
	lapPieces    = 1024    // are read in one step
	hurriedFor   = 5 * time.Second
	filedBytes   = 128 // about what a link takes
)

// filed is where the lap stands.
type filed struct {
	lap      uint64
	position key // the links before it have been checked in this lap
}

func (f filed) ahead() kind  { return evenLapTree + kind(f.lap%2) }
func (f filed) behind() kind { return evenLapTree + kind((f.lap+1)%2) }

// countFiled must follow every change to the filed links. It counts whole tables, so too many, but none if there is none.
func (f *Frontier) countFiled() {
	f.filedLinks = 0
	for _, k := range filedTrees {
		for _, r := range f.trees[k] {
			for _, t := range r.tables {
				if k == f.filed.behind() || !t.last.less(f.filed.position) {
					f.filedLinks += t.records
				}
			}
		}
	}
}

// A pile is filed links in memory. Each is its rank, and then its entry with its kind.
type pile struct {
	keys   []key // ranked
	ends   []int32
	values []byte
}

func (p *pile) add(k key, values []byte) {
	p.keys, p.ends, p.values = append(p.keys, k), append(p.ends, int32(len(values))), values
}

func (p *pile) value(i int) []byte {
	if i == 0 {
		return p.values[:p.ends[0]]
	}
	return p.values[p.ends[i-1]:p.ends[i]]
}

func (p *pile) bytes() int64 { return int64(len(p.values) + len(p.keys)*(keyBytes+4+probeBytes)) }

func appendFiled(b []byte, l link) []byte {
	e := l.entry()
	return appendEntry(binary.LittleEndian.AppendUint16(b, uint16(l.rank())), &e, &crawl.Entry{}, l.kind)
}

func (d *decoder) filedRank() crawl.Rank { return crawl.Rank(binary.LittleEndian.Uint16(d.fixed(2))) }

// file stores the links of a batch that were out of reach.
func (s *sieve) file(j *job, batch []*block, found *findings) error {
	var links pile
	var position int
	var mostBytes int64
	s.locked(func() { mostBytes = min(s.budget.pileBytes(), maxBlockBytes/4) })
	for i, b := range batch {
		err := s.visit(j, b, func(l link) {
			if v := found.verdicts[position]; v&outOfReach != 0 && s.fitToScope(&l, v) {
				links.add(s.hasher.fingerprintOf(l).ranked(l.rank()), appendFiled(links.values, l))
				s.lap.creditBytes += l.urgency().payBytes()
			}
			position++
		})
		if err == nil && len(links.keys) > 0 && (links.bytes() > mostBytes || i == len(batch)-1) {
			err = s.storePile(j, &links)
			links = pile{links.keys[:0], links.ends[:0], links.values[:0]}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sieve) storePile(j *job, links *pile) error {
	if err := s.awaitMerges(j); err != nil {
		return err
	}
	s.locked(func() { s.scratchBytes += 2 * links.bytes() })
	defer s.locked(func() { s.scratchBytes -= 2 * links.bytes() })
	sorted := inOrder(j, len(links.keys), func(i int) key { return links.keys[i] })
	behind := sort.Search(len(sorted), func(i int) bool { return !sorted[i].less(s.filed.position) })
	b := j.newBuilder(len(links.values) + len(sorted)*keyBytes + 2*recordBlockBytes)
	write := func(k kind, part []probe) []table {
		b.begin(k)
		for _, p := range part {
			b.add(p.key, links.value(int(p.position)))
		}
		return b.end()
	}
	var tables [kinds][]table
	tables[s.filed.behind()], tables[s.filed.ahead()] = write(s.filed.behind(), sorted[:behind]), write(s.filed.ahead(), sorted[behind:])
	if err := b.upload(); err != nil {
		return err
	}
	s.locked(func() {
		s.addObject(b.object)
		s.addRuns(tables)
	})
	return nil
}

// A lap is what the sieve keeps between its steps through the filed links.
type lap struct {
	creditBytes int64 // what it may read
	credited    time.Time
	stride      int              // links to take up in a step
	took        time.Duration    // its steps since the last batch
	brought     map[string]table // into the cache, for it alone
}

// lapDue returns how long the lap's next step should wait.
func (s *sieve) lapDue(now time.Time) time.Duration {
	l := &s.lap
	const mostCredit = 8 * lapPieces * pieceBytes
	l.creditBytes = min(l.creditBytes+int64(min(now.Sub(l.credited), time.Minute).Seconds()*leastLapRate), mostCredit)
	l.credited = now
	switch {
	case s.filedLinks == 0:
		return idle
	case now.Before(s.startupEnds):
		return s.startupEnds.Sub(now)
	case s.pending-s.taken <= s.filedLinks, now.Before(s.hurriedUntil): // The crawl may run out of work, or waits for a count.
		l.creditBytes = max(l.creditBytes, 0)
	}
	return time.Duration(max(-l.creditBytes, 0)) * time.Second / leastLapRate
}

// lapStep checks the next filed links.
func (s *sieve) lapStep(j *job) error {
	began, read := time.Now(), j.downloadedBytes
	defer func() {
		s.lap.took += time.Since(began)
		s.lap.creditBytes -= j.downloadedBytes - read
	}()
	found := &findings{}
	var mostBytes int64
	s.locked(func() { j.reading, found.mindDepth, mostBytes = s.trees, s.ranks.mindDepth, s.budget.pileBytes() })
	links, next, err := s.nextFiled(j, mostBytes)
	if err != nil {
		return err
	}
	s.locked(func() { s.scratchBytes = links.bytes() })
	probes, reached := make([]probe, len(links.keys)), len(links.keys)
	for i, k := range links.keys {
		rank := (&decoder{rest: links.value(i)}).filedRank()
		probes[i] = probe{key: k.ranked(rank), position: int32(i), rank: rank, urgency: whenever}
	}
	if len(probes) > 0 {
		probes[0].urgency = atOnce
	}
	found.verdicts = make([]verdict, len(probes))
	err = s.judge(j, probes, found, &reach{
		pieces: s.cfg.Pool.lapPieces, prepaid: true,
		beyond: func(p probe) { reached = min(reached, int(p.position)) },
		brings: func(t table) { s.lap.brought[t.object.name] = t },
	})
	if err != nil {
		return err
	}
	s.locked(func() { j.reading = nil })
	if s.lap.stride = reached + reached/2; reached < len(links.keys) {
		s.lap.stride, next = reached+reached/8, filed{s.filed.lap, links.keys[reached]}
	}
	err = s.admitFiled(j, links, found.verdicts[:reached], next)
	s.dropPassed(j)
	return err
}

// nextFiled reads the links that the lap comes to next, and returns where it stands after them.
func (s *sieve) nextFiled(j *job, mostBytes int64) (links *pile, next filed, err error) {
	j.piecewise = true
	defer func() { j.piecewise = false }()
	links = &pile{}
	runs, stride := j.reading[s.filed.ahead()], max(s.lap.stride, blockLinks)
	if err := j.prefetch(runs, []key{s.filed.position}, min(int64(stride)*filedBytes, mostBytes)); err != nil {
		return nil, next, err
	}
	inputs := j.newCursors(s.filed.ahead(), runs)
	for err = inputs.seek(s.filed.position); err == nil; {
		c := inputs.least()
		switch n := len(links.keys); {
		case c == nil:
			return links, filed{lap: s.filed.lap + 1}, nil
		case n > 0 && c.key == links.keys[n-1]:
		case n >= stride || links.bytes() > mostBytes:
			return links, filed{s.filed.lap, c.key}, nil
		default:
			links.add(c.key, append(links.values, c.value...))
		}
		err = c.next()
	}
	return nil, next, err
}

// admitFiled admits what the links that have verdicts add, and moves the lap on to next. A commit may come at any point between.
func (s *sieve) admitFiled(j *job, links *pile, verdicts []verdict, next filed) error {
	var admissions []admission
	for i, v := range verdicts {
		if len(admissions) == blockLinks {
			if err := s.admitAll(j, admissions, func() { s.moveLap(filed{s.filed.lap, links.keys[i]}) }); err != nil {
				return err
			}
			admissions = admissions[:0]
		}
		if v&covered != 0 {
			continue
		}
		d := decoder{rest: links.value(i)}
		d.filedRank()
		e, kind := d.entry(&crawl.Entry{})
		if d.bad {
			return errMalformedLinks
		}
		if a, adds := s.hasher.decide(ownLink(linkKind(kind), &e), v); adds {
			admissions = append(admissions, a)
		}
	}
	return s.admitAll(j, admissions, func() { s.moveLap(next) })
}

func (f *Frontier) moveLap(to filed) {
	if k := f.filed.ahead(); to.lap != f.filed.lap {
		f.trees = f.trees.replace(k, 0, len(f.trees[k]))
	}
	f.filed, f.delta.needCheckpoint = to, true
	f.countFiled()
}

// dropPassed keeps the lap from pushing everything else out of the cache.
func (s *sieve) dropPassed(j *job) {
	maps.DeleteFunc(s.lap.brought, func(_ string, t table) bool {
		passed := t.last.less(s.filed.position) || s.filed.position == key{}
		if passed {
			j.pool.cache.drop(s.Frontier, t.object)
		}
		return passed
	})
}
