package frontier

import "slices"

// A kind is one of the trees.
type kind int

const (
	seenTree kind = iota
	queueTree
	hostsTree
	evenLapTree // see filed.go
	oddLapTree
	outsideTree // see outside.go
	scopeTree   // is to the keys of the scope what the seen tree is to fingerprints: see keying.treeOf
	kinds
)

// Each of these groups has a merger of its own.
var (
	urlTrees   = []kind{seenTree, queueTree, hostsTree, outsideTree, scopeTree}
	filedTrees = []kind{evenLapTree, oddLapTree}
)

func (k kind) isFiled() bool { return k == evenLapTree || k == oddLapTree }

// isBare reports whether the tree's records are only keys.
func (k kind) isBare() bool { return k == seenTree || k == scopeTree }

// trees is everything that has been flushed. It is never modified: a flush or
// a merge replaces it, so readers need no lock.
type trees [kinds]tree

// A tree is sorted runs, the oldest first.
type tree []run

// A run is tables in order of key.
//
// A merge proceeds a table at a time, and is part of the tree meanwhile: its
// output stands before its inputs, and their floors hide what it has taken
// over. So it needs no double space, and survives a change of holder.
type run struct {
	tables []table
	floor  key    // records below it do not count
	below  uint64 // every URL in it has a lower number
	inputs int    // how many of the runs after it are being merged into it
}

func (r run) bytes() (sum int64) {
	for _, t := range r.tables {
		sum += t.bytes
	}
	return sum
}

func (r run) records() (sum int64) {
	for _, t := range r.tables {
		sum += t.records
	}
	return sum
}

func (t tree) bytes() (sum int64) {
	for _, r := range t {
		sum += r.bytes()
	}
	return sum
}

// longest returns the most runs that any of the trees has.
func (ts *trees) longest() (runs int) {
	for _, t := range ts {
		runs = max(runs, len(t))
	}
	return runs
}

// objects adds those that the trees need to a set.
func (ts *trees) objects(set map[*object]bool) {
	for _, t := range ts {
		for _, r := range t {
			for _, table := range r.tables {
				set[table.object] = true
			}
		}
	}
}

// replace returns trees in which runs stand for those from i up to j of one kind.
func (ts *trees) replace(k kind, i, j int, runs ...run) *trees {
	next := *ts
	next[k] = slices.Concat(ts[k][:i], runs, ts[k][j:])
	return &next
}

// cursors move through several runs together, the oldest first.
type cursors []cursor

func (j *job) newCursors(k kind, runs tree) cursors {
	cs := make(cursors, len(runs))
	for i, r := range runs {
		cs[i].reset(j, k, r)
	}
	return cs
}

func (cs cursors) seek(k key) error {
	for i := range cs {
		if err := cs[i].seek(k); err != nil {
			return err
		}
	}
	return nil
}

// least returns a cursor on the lowest key, or nil at the end.
func (cs cursors) least() (least *cursor) {
	for i := range cs {
		if c := &cs[i]; !c.ended && (least == nil || c.key.less(least.key)) {
			least = c
		}
	}
	return least
}

// record returns what runs of the hosts tree say about a host, and moves past it.
func (cs cursors) record(host uint64) (r record, err error) {
	for i := range cs {
		c := &cs[i]
		if err := c.seek(key{hi: host}); err != nil {
			return r, err
		}
		if c.ended || c.key.hi != host {
			continue
		}
		d := decoder{rest: c.value}
		r = r.then(d.record())
		if err := c.check(&d); err != nil {
			return r, err
		}
		if err := c.next(); err != nil {
			return r, err
		}
	}
	return r, nil
}
