package frontier

// Links that are out of reach are filed: stored in runs, in the order of the seen tree, until the lap comes by (see lap.go).
//
// Those that lie ahead of the lap are in one tree, and those behind it in another, for the next lap. A link is filed before it
// leaves the backlog, and is passed in the step that admits it. So a crash may file a link twice, and loses none.

import (
	"encoding/binary"
	"sort"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A lapPosition lies before a key, in one of the laps.
type lapPosition struct {
	lap uint64
	key key
}

func (p lapPosition) ahead() kind  { return evenLapTree + kind(p.lap%2) }
func (p lapPosition) behind() kind { return evenLapTree + kind((p.lap+1)%2) }

// filed is what a frontier keeps of its filed links, beside their trees.
type filed struct {
	links  int64       // see countFiled
	passed lapPosition // the links before it are dealt with. Only this is stored, and only the sieve changes it
	read   lapPosition // the lap has taken up those before it

	inUse      *semaphore.Weighted // keeps links from being filed ahead of the lap while it moves past them
	candidates []*candidates       // between passed and read

	candidateBytes, scratchBytes int64
	creditBytes                  int64 // that the lap may read
	hurriedUntil                 time.Time
}

// countFiled must follow every change to the filed links. It counts whole tables, so too many, but none if there is none.
func (f *Frontier) countFiled() {
	f.filed.links = 0
	for _, k := range filedTrees {
		for _, r := range f.trees[k] {
			for _, t := range r.tables {
				if k == f.filed.passed.behind() || !t.last.less(f.filed.passed.key) {
					f.filed.links += t.records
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

// probes needs the links to be in order.
func (p *pile) probes(u urgency) []probe {
	probes := make([]probe, len(p.keys))
	for i, k := range p.keys {
		rank := (&decoder{rest: p.value(i)}).filedRank()
		probes[i] = probe{k.ranked(rank), int32(i), rank, u}
	}
	return probes
}

func appendFiled(b []byte, l link) []byte {
	e := l.entry()
	return appendEntry(binary.LittleEndian.AppendUint16(b, uint16(l.rank())), &e, &crawl.Entry{}, l.kind)
}

func (d *decoder) filedRank() crawl.Rank { return crawl.Rank(binary.LittleEndian.Uint16(d.fixed(2))) }

// file stores the links of a batch that were out of reach.
func (s *sieve) file(j *job, batch []*block, found *findings) error {
	var links pile
	var position int
	var mostBytes, paidBytes int64
	defer s.locked(func() { s.filed.creditBytes += paidBytes })
	s.locked(func() { mostBytes = min(s.budget.pileBytes(), maxBlockBytes/4) })
	for i, b := range batch {
		err := s.visit(j, b, func(l link) {
			if v := found.verdicts[position]; v&outOfReach != 0 && s.fitToScope(&l, v) {
				links.add(s.hasher.fingerprintOf(l).ranked(l.rank()), appendFiled(links.values, l))
				paidBytes += l.urgency().payBytes()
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
	if err := j.acquire(s.filed.inUse); err != nil {
		return err
	}
	defer s.filed.inUse.Release(1)
	var read lapPosition
	s.locked(func() { read = s.filed.read })
	at := s.filed.passed
	behind := sort.Search(len(sorted), func(i int) bool { return read.lap == at.lap && !sorted[i].less(read.key) })
	b := j.newBuilder(len(links.values) + len(sorted)*keyBytes + 2*recordBlockBytes)
	write := func(k kind, part []probe) []table {
		b.begin(k)
		for _, p := range part {
			b.add(p.key, links.value(int(p.position)))
		}
		return b.end()
	}
	var tables [kinds][]table
	tables[at.behind()], tables[at.ahead()] = write(at.behind(), sorted[:behind]), write(at.ahead(), sorted[behind:])
	if err := b.upload(); err != nil {
		return err
	}
	s.locked(func() {
		s.addObject(b.object)
		s.addRuns(tables)
		s.lapper.wake()
	})
	return nil
}
