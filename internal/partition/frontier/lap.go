package frontier

// The lap goes round the seen tree with the filed links, so that one read serves many. It reads what they have
// paid for, and nothing where no link lies. It is a job of its own, and hands the few links that may be new to the sieve.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	leastLapRate = 4 << 20 // bytes a second, beside what links pay
	lapPieces    = 2048    // are read in one step
	hurriedFor   = 5 * time.Second
	filedBytes   = 160 // a link seldom takes more
)

// A lapper is the state of that job.
type lapper struct {
	*Frontier
	credited time.Time
	stride   int // links to take up in a step
}

// candidates are the filed links of one step that the seen tree did not cover.
type candidates struct {
	pile
	findings
	below uint64      // the tree had every key with a lower number
	next  lapPosition // after the step
}

func (f *Frontier) newLapper() *lapper {
	return &lapper{Frontier: f, credited: time.Now(), stride: 8 * blockLinks}
}

// due returns how long the next step should wait.
func (l *lapper) due(now time.Time) time.Duration {
	const mostCredit = 4 * lapPieces * pieceBytes
	filed := &l.filed
	filed.creditBytes = min(filed.creditBytes+int64(now.Sub(l.credited).Seconds()*leastLapRate), mostCredit)
	l.credited = now
	switch {
	case filed.links == 0, filed.read.lap > filed.passed.lap, filed.candidateBytes > l.budget.pileBytes():
		return idle
	case now.Before(l.startupEnds):
		return l.startupEnds.Sub(now)
	case filed.full, l.pending-l.taken <= filed.links, now.Before(filed.hurriedUntil): // The crawl waits, or may soon.
		filed.creditBytes = max(filed.creditBytes, 0)
	}
	if filed.creditBytes >= 0 {
		return 0
	}
	// A wait for the last byte alone would be too short to earn it.
	return min(time.Duration(-filed.creditBytes)*time.Second/leastLapRate+time.Millisecond, maxRest)
}

func (l *lapper) step(j *job) (wait time.Duration, _ error) {
	var from lapPosition
	if l.locked(func() { wait, from = l.due(time.Now()), l.filed.read }); wait > 0 {
		return wait, nil
	}
	j.piecewise = true
	before := j.downloadedBytes
	found, err := l.check(j, from)
	l.locked(func() {
		filed := &l.filed
		filed.creditBytes -= j.downloadedBytes - before
		if filed.read, filed.scratchBytes = from, 0; err == nil {
			filed.read, filed.candidates = found.next, append(filed.candidates, found)
			filed.candidateBytes += found.bytes()
			l.siever.wake()
		}
	})
	j.pool.cache.dropAll(l.Frontier, true) // or the lap would push all else out
	return 0, err
}

// check looks the next filed links up, as far as one step reaches.
func (l *lapper) check(j *job, from lapPosition) (*candidates, error) {
	all, err := l.takeUp(j, from)
	if err != nil {
		return nil, err
	}
	probes, reached := all.probes(whenever), len(all.keys)
	if len(probes) > 0 {
		probes[0].urgency = atOnce
	}
	all.verdicts = make([]verdict, len(probes))
	_, err = search(j, j.reading[seenTree], all.withinBatch(j, probes), all.hear, &reach{
		indexPieces: j.pool.lapPieces, blockPieces: j.pool.lapPieces, prepaid: true,
		beyond: func(p probe) { reached = min(reached, int(p.position)) },
	})
	found := &candidates{below: all.below, next: all.next, findings: findings{mindDepth: all.mindDepth}}
	if l.stride = max(l.stride, 2*reached); reached < len(all.keys) {
		l.stride, found.next = max(reached+reached/8, blockLinks), lapPosition{from.lap, all.keys[reached]}
	}
	for i, v := range all.verdicts[:reached] {
		if !v.settles((&decoder{rest: all.value(i)}).filedRank()) {
			found.add(all.keys[i], append(found.values, all.value(i)...))
			found.verdicts = append(found.verdicts, v)
		}
	}
	return found, err
}

// takeUp reads the links that the lap comes to next. A link that is filed among them meanwhile, or later, waits for the next lap.
func (l *lapper) takeUp(j *job, from lapPosition) (*candidates, error) {
	all := &candidates{next: lapPosition{lap: from.lap + 1}}
	var mostBytes int64
	l.locked(func() {
		j.reading, l.filed.takingUp = l.trees, true
		all.below, all.mindDepth, mostBytes = l.young.first, l.ranks.mindDepth, l.budget.pileBytes()
	})
	runs := j.reading[from.ahead()]
	inputs := j.newCursors(from.ahead(), runs)
	err := j.prefetch(runs, []key{from.key}, min(int64(l.stride)*filedBytes, mostBytes))
	if err == nil {
		err = inputs.seek(from.key)
	}
	for c := inputs.least(); c != nil && err == nil; c = inputs.least() {
		if n := len(all.keys); n == 0 || c.key != all.keys[n-1] {
			if n >= l.stride || all.bytes() > mostBytes {
				all.next = lapPosition{from.lap, c.key}
				break
			}
			all.add(c.key, append(all.values, c.value...))
		}
		err = c.next()
	}
	l.locked(func() {
		filed := &l.filed
		if err == nil {
			filed.read, filed.scratchBytes = all.next, all.bytes()
			for _, t := range filed.late {
				l.addFiled(from.behind(), t, from, all.next)
			}
		}
		filed.takingUp, filed.late = false, nil
	})
	return all, err
}

// admitCandidates checks them against what has been admitted since the lap looked, admits what they add, and passes them.
// A commit may come between any two blocks.
func (s *sieve) admitCandidates(j *job, found *candidates) error {
	s.locked(func() { j.reading = s.trees })
	newer := slices.DeleteFunc(slices.Clone(j.reading[seenTree]), func(r run) bool { return r.below <= found.below })
	if err := s.judge(j, newer, found.probes(atOnce), &found.findings, &reach{}); err != nil {
		return err
	}
	s.locked(func() { j.reading = nil })
	var admissions []admission
	for i, v := range found.verdicts {
		if len(admissions) == blockLinks {
			if err := s.admitAll(j, admissions, func() { s.pass(lapPosition{s.filed.passed.lap, found.keys[i]}) }); err != nil {
				return err
			}
			admissions = admissions[:0]
		}
		d := decoder{rest: found.value(i)}
		d.filedRank()
		e, kind := d.entry(&crawl.Entry{})
		if d.bad {
			return errMalformedLinks
		}
		l := ownLink(linkKind(kind), &e)
		if a, adds := s.hasher.decide(l, v); adds && !s.hasher.isForeign(s.cfg.Part, l) {
			admissions = append(admissions, a)
		}
	}
	return s.admitAll(j, admissions, func() {
		s.pass(found.next)
		s.filed.candidates[0], s.filed.candidates = nil, s.filed.candidates[1:]
		s.filed.candidateBytes -= found.bytes()
		s.lapper.wake()
	})
}

func (f *Frontier) pass(to lapPosition) {
	if k := f.filed.passed.ahead(); to.lap != f.filed.passed.lap {
		f.trees = f.trees.replace(k, 0, len(f.trees[k]))
	}
	f.filed.passed, f.delta.needCheckpoint = to, true
	f.countFiled()
}
