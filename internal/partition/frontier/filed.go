package frontier

// Links that are out of reach are filed: stored in runs, in the order of the seen tree, until the lap comes by (see lap.go).
//
// Those that lie ahead of the lap are in one tree, and those behind it in another, for the next lap; a new table is shared by both.
// A link is filed before it leaves the backlog, and is passed in the step that admits it. So a crash may file a link twice, and loses none.

import (
	"context"
	"encoding/binary"
	"errors"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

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
	full   bool        // the crawl must wait for the lap
	passed lapPosition // the links before it are dealt with. Only this is stored, and only the sieve changes it
	read   lapPosition // the lap has taken up those before it

	candidates []*candidates // between passed and read
	takingUp   bool          // the lap is reading on, in the trees as they were when it began to
	late       []filedTable  // were filed meanwhile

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
	// Where links lie so close, reading costs them little, and the lap would gain nothing from more.
	f.filed.full = f.filed.links*8*keyBytes > max(f.trees[seenTree].bytes(), f.cfg.Pool.wholeSeenBytes)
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

// file stores the links of a batch that were out of reach. It gathers the next pile while the last are uploaded.
func (s *sieve) file(j *job, batch []*block, found *findings) (err error) {
	var mostBytes, paidBytes int64
	s.locked(func() { mostBytes = min(s.budget.pileBytes()/2, maxBlockBytes/4) })
	var uploads errgroup.Group
	uploads.SetLimit(2)
	links, position := &pile{}, 0
	for i := 0; i < len(batch) && err == nil; i++ {
		err = s.visit(j, batch[i], func(l link) {
			if v := found.verdicts[position]; v&outOfReach != 0 && s.fitToScope(&l, v) {
				links.add(s.hasher.fingerprintOf(l).ranked(l.rank()), appendFiled(links.values, l))
				paidBytes += l.urgency().payBytes()
			}
			position++
		})
		if full := links; err == nil && len(full.keys) > 0 && (full.bytes() > mostBytes || i == len(batch)-1) {
			links = &pile{}
			err = j.wait(func(ctx context.Context) error {
				uploads.Go(func() error {
					_, err := s.newJob(ctx, false).do(func(j *job) (time.Duration, error) { return 0, s.storePile(j, full) })
					return err
				})
				return nil
			})
		}
	}
	err = errors.Join(err, j.wait(func(context.Context) error { return uploads.Wait() }))
	s.locked(func() { s.filed.creditBytes += paidBytes })
	return err
}

func (f *Frontier) storePile(j *job, links *pile) error {
	if err := f.awaitMerges(j); err != nil {
		return err
	}
	f.locked(func() { f.scratchBytes += 2 * links.bytes() })
	defer f.locked(func() { f.scratchBytes -= 2 * links.bytes() })
	sorted := inOrder(j, len(links.keys), func(i int) key { return links.keys[i] })
	b := j.newBuilder(len(links.values) + len(sorted)*keyBytes + 2*recordBlockBytes)
	b.begin(evenLapTree)
	for _, p := range sorted {
		b.add(p.key, links.value(int(p.position)))
	}
	stored := filedTable{b.end()[0], sorted}
	if err := b.upload(); err != nil {
		return err
	}
	f.locked(func() {
		filed := &f.filed
		f.addObject(b.object)
		f.addFiled(filed.passed.behind(), stored, lapPosition{lap: filed.passed.lap}, filed.read)
		if filed.read.lap == filed.passed.lap {
			f.addFiled(filed.passed.ahead(), stored, filed.read, lapPosition{lap: filed.read.lap + 1})
		}
		if filed.takingUp {
			filed.late = append(filed.late, stored)
		}
		f.lapper.wake()
	})
	return nil
}

// A filedTable is a pile that has been stored.
type filedTable struct {
	table
	sorted []probe
}

// addFiled adds a run to a tree, with those links of a table that a lap meets from one position up to another.
func (f *Frontier) addFiled(k kind, t filedTable, from, to lapPosition) {
	before := func(p lapPosition) int {
		return sort.Search(len(t.sorted), func(i int) bool { return p.lap == from.lap && !t.sorted[i].less(p.key) })
	}
	if links := t.sorted[before(from):before(to)]; len(links) > 0 {
		t.first, t.last = links[0].key, links[len(links)-1].key
		t.bytes, t.records = t.bytes*int64(len(links))/int64(len(t.sorted)), int64(len(links))
		f.addRun(k, run{tables: []table{t.table}, floor: t.first})
		f.countFiled()
	}
}
