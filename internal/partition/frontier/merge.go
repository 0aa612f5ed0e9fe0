package frontier

import (
	"slices"
	"time"
)

const (
	maxInputs       = 32 // among so many runs, the merge that is nearest to its ratio begins
	mergeRestFactor = 3  // times what a step computed
)

// mergeRatio says when a run is merged with all that are newer: once they are
// that many times its size. A high ratio rewrites a record seldom and leaves
// many runs. The hosts tree is small, and all its runs are read on resuming.
// A large run of the seen tree costs every search a request, and its keys cost little to rewrite.
func mergeRatio(k kind, large bool) float64 {
	switch {
	case k == hostsTree:
		return 0.5
	case k == seenTree && large:
		return 1
	case k.isBare():
		return 7
	default:
		return 15
	}
}

// A merge is under way, or about to be, in one tree.
type merge struct {
	kind   kind
	at     int  // where its output stands, or will
	begun  bool // its output is in the tree
	output run
	inputs tree
	passed lapPosition // as it was when the merge was chosen
}

// nextMerge returns the merge to work on in t. New ones begin only among the
// runs after any that are under way, and go first, being smaller.
func (p *Pool) nextMerge(k kind, t tree) (m merge, ok bool) {
	large := p.isLarge(t)
	var newerBytes int64
	free := 0
	for i, r := range t {
		if r.inputs > 0 {
			free = i + 1 + r.inputs
			m, ok = merge{kind: k, at: i, begun: true, output: r, inputs: t[i+1 : free]}, true
		}
	}
	first, ripest := -1, 0.0
	for i := len(t) - 1; i >= max(free, len(t)-maxInputs); i-- {
		bytes := t[i].bytes()
		ripeness := float64(newerBytes) / float64(max(bytes, 1)) / mergeRatio(k, large && bytes > p.largeRunBytes())
		if tooManyRuns := len(t)-free >= maxInputs; ripeness >= 1 || tooManyRuns && ripeness > ripest {
			first, ripest = i, ripeness
		}
		newerBytes += bytes
	}
	if first >= 0 {
		return merge{kind: k, at: first, output: run{below: t[len(t)-1].below}, inputs: t[first:]}, true
	}
	return m, ok
}

// cleaning returns a merge of the whole queue if most of its URLs are done.
func (ts *trees) cleaning(queued int64) (m merge, ok bool) {
	var records int64
	for _, r := range ts[queueTree] {
		records += r.records()
		m.output.below = r.below
	}
	m.kind, m.inputs = queueTree, ts[queueTree]
	return m, queued >= 0 && records > 2*queued && m.dropsDone(ts)
}

// dropsDone reports whether m leaves out the URLs that are done. Finding them
// takes a pass over the hosts tree, which a smaller merge would not repay. One of the whole queue
// keeps to that as its inputs dwindle, or a cleaning would leave most of them, and begin again for ever.
func (m merge) dropsDone(ts *trees) bool {
	return m.kind == queueTree && (m.begun && m.at == 0 || m.inputs.bytes() > ts[hostsTree].bytes())
}

// smallestMerge chooses among the trees, so that a long merge holds up no short one.
func (p *Pool) smallestMerge(ts *trees, among []kind) (smallest merge, found bool) {
	for _, k := range among {
		if m, ok := p.nextMerge(k, ts[k]); ok && (!found || m.inputs.bytes() < smallest.inputs.bytes()) {
			smallest, found = m, true
		}
	}
	return smallest, found
}

func (f *Frontier) mergerOf(k kind) *job {
	if k.isFiled() {
		return f.filer
	}
	return f.merger
}

// mergeStep writes one shelf or one table, in one of some trees.
func (f *Frontier) mergeStep(j *job, among []kind) (time.Duration, error) {
	if wait := time.Until(f.startupEnds); wait > 0 {
		return wait, nil
	}
	var (
		queued  int64
		passed  lapPosition
		loose   shelving
		shelves bool
	)
	f.locked(func() {
		if runs := len(f.trees[outsideTree]); runs > 0 && !f.outside.keeps && slices.Contains(among, outsideTree) {
			f.trees, f.delta.needCheckpoint = f.trees.replace(outsideTree, 0, runs), true
		}
		queued, passed, j.reading = f.queued, f.filed.passed, f.trees
		loose, shelves = f.dueForShelf(among)
	})
	if shelves {
		return 0, f.shelve(j, loose, passed.lap)
	}
	m, ok := j.pool.smallestMerge(j.reading, among)
	if !ok && slices.Contains(among, queueTree) { // and so none is under way
		m, ok = j.reading.cleaning(queued)
	}
	m.passed = passed
	if !ok {
		return idle, nil
	}
	before := j.computed()
	if err := f.advance(j, m); err != nil || j.reading.longest() >= maxRuns/2 {
		return 0, err
	}
	// Nothing waits for this merge yet, so spread it out.
	f.locked(func() { j.reading = nil })
	return 0, j.sleep(mergeRestFactor * (j.computed() - before))
}

// advance writes the next table of a merge.
func (f *Frontier) advance(j *job, m merge) error {
	if err := j.acquire(j.pool.merging); err != nil {
		return err
	}
	defer j.pool.merging.Release(1)

	limit := j.pool.tableBytes()
	b := j.newBuilder(min(limit, int(m.inputs.bytes()))*65/64 + 2*recordBlockBytes)
	b.begin(m.kind)
	inputs := j.newCursors(m.kind, m.inputs)
	var from key
	if m.kind == m.passed.ahead() {
		from = m.passed.key
	}
	if err := inputs.seek(from); err != nil {
		return err
	}
	move := m.mover(j, b, inputs)
	c := inputs.least()
	for ; c != nil && len(b.data) < limit; c = inputs.least() {
		if err := move(c); err != nil {
			return err
		}
	}
	runs := m.after(b.end(), c)
	if err := b.upload(); err != nil {
		return err
	}
	f.locked(func() {
		f.addObject(b.object)
		if m.kind.isFiled() && f.filed.passed.lap != m.passed.lap {
			return
		}
		// Flushes only append, so the runs are still where they were.
		end := m.at + len(m.inputs)
		if m.begun {
			end++
		}
		f.trees = f.trees.replace(m.kind, m.at, end, runs...)
		f.countFiled()
	})
	return nil
}

// mover returns a function that moves the cursors past the least key, and
// writes that key's record if it is still needed.
func (m merge) mover(j *job, b *builder, inputs cursors) func(least *cursor) error {
	switch {
	case m.kind == hostsTree:
		return func(c *cursor) error {
			id := c.key.hi
			r, err := inputs.record(id)
			// An empty record matters only while it hides an older one.
			if r.count > 0 || r.used != (Usage{}) || m.at > 0 {
				b.addRecord(hostRecord{id, r})
			}
			return err
		}
	case m.dropsDone(j.reading):
		hosts := j.newCursors(hostsTree, j.reading[hostsTree])
		var current *hostRecord
		return func(c *cursor) (err error) {
			if current == nil || current.id != c.key.hi {
				current = &hostRecord{id: c.key.hi}
				if current.record, err = hosts.record(current.id); err != nil {
					return err
				}
			}
			if current.pending(c.key) {
				b.add(c.key, c.value)
			}
			return c.next()
		}
	}
	return func(c *cursor) error {
		if m.kind == seenTree && !j.f.cfg.Part.has(c.key.bucket()) {
			return c.next() // It is left over from a split.
		}
		if b.table.records == 0 || c.key != b.table.last { // Only filed and kept links repeat, and URLs that format 10 numbered twice.
			b.add(c.key, c.value)
		}
		return c.next()
	}
}

// after returns the runs that stand for the merge once it has written more
// tables and stopped at a cursor, which is nil at the end.
func (m merge) after(written []table, stopped *cursor) tree {
	output := m.output
	output.tables, output.inputs = slices.Concat(output.tables, written), 0
	var left tree
	for _, r := range m.inputs {
		if stopped == nil {
			break
		}
		if r.floor.less(stopped.key) {
			r.floor = stopped.key
		}
		if i := slices.IndexFunc(r.tables, func(t table) bool { return !t.last.less(r.floor) }); i >= 0 {
			r.tables = slices.Clone(r.tables[i:])
			left = append(left, r)
		}
	}
	output.inputs = len(left)
	if len(output.tables) == 0 && len(left) == 0 {
		return nil
	}
	return append(tree{output}, left...)
}
