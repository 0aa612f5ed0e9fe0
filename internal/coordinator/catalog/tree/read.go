package tree

import (
	"context"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/wire"
)

// A Forest is one version of the rows.
type Forest struct {
	Nodes
	Trees []*wire.Tree
}

// A Range is the keys from one on, and before another.
type Range struct{ From, Before string }

// Prefixed returns the range of the keys that begin with a text. Keys are ASCII.
func Prefixed(prefix string) Range { return Range{prefix, prefix + "\x7f"} }

// At returns the range of one key.
func At(key string) Range { return Range{key, key + "\x00"} }

func lastKey(row *Row) string { return max(row.Key, row.Last) }

// of returns the rows that reach into the range.
func (r Range) of(rows []*Row) []*Row {
	rows = rows[sort.Search(len(rows), func(i int) bool { return lastKey(rows[i]) >= r.From }):]
	return rows[:sort.Search(len(rows), func(i int) bool { return rows[i].Key >= r.Before })]
}

func rootsOf(tree *wire.Tree) []*Row {
	if tree.Root == nil {
		return nil
	}
	return []*Row{tree.Root}
}

// Get returns the row of each key, or nil. The keys are in order.
func (f Forest) Get(ctx context.Context, keys []string) ([]*Row, error) {
	found := make([]*Row, len(keys))
	return found, Each(len(f.Trees), func(i int) error { return f.get(ctx, rootsOf(f.Trees[i]), keys, found) })
}

func (f Forest) get(ctx context.Context, rows []*Row, keys []string, found []*Row) error {
	type visit struct {
		child    *Row
		from, to int
	}
	var visits []visit
	for i, key := range keys {
		switch at := At(key).of(rows); {
		case len(at) == 0:
		case at[0].Child == "":
			found[i] = at[0]
		case len(visits) > 0 && visits[len(visits)-1].child == at[0]:
			visits[len(visits)-1].to = i + 1
		default:
			visits = append(visits, visit{at[0], i, i + 1})
		}
	}
	return Each(len(visits), func(i int) error {
		v := visits[i]
		rows, err := f.child(ctx, v.child)
		if err != nil {
			return err
		}
		return f.get(ctx, rows, keys[v.from:v.to], found[v.from:v.to])
	})
}

// Has reports whether a node, of which this is the first key, is a part of the forest.
func (f Forest) Has(ctx context.Context, name, key string) (_ bool, err error) {
	at := At(key)
	for _, tree := range f.Trees {
		for rows := at.of(rootsOf(tree)); len(rows) > 0 && rows[0].Child != ""; rows = at.of(rows) {
			if rows[0].Child == name {
				return true, nil
			}
			if rows, err = f.child(ctx, rows[0]); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// Scan yields the rows of a range in order. It passes over the children of which the judge wants no
// row. It yields unwanted rows of the others too, so that its caller can bound the work.
func (f Forest) Scan(ctx context.Context, r Range, judge Judge) iter.Seq2[*Row, error] {
	return func(yield func(*Row, error) bool) {
		walks := make([]*walk, len(f.Trees))
		err := Each(len(walks), func(i int) error {
			walks[i] = &walk{nodes: f.Nodes, Range: r, judge: judge, ahead: 1}
			walks[i].push(rootsOf(f.Trees[i]))
			return walks[i].fill(ctx)
		})
		for err == nil {
			var first *walk
			for _, w := range walks {
				if len(w.stack) > 0 && (first == nil || w.next().Key < first.next().Key) {
					first = w
				}
			}
			if first == nil {
				return
			}
			if first.next().Child != "" {
				err = first.fill(ctx)
			} else if row := first.next(); yield(row, nil) {
				first.stack = first.stack[:len(first.stack)-1]
			} else {
				return
			}
		}
		yield(nil, err)
	}
}

// A walk is a scan of one tree.
type walk struct {
	nodes Nodes
	Range
	judge Judge
	stack []*Row // what is to come, the next last
	ahead int    // how many leaves it reads at once
}

func (w *walk) next() *Row { return w.stack[len(w.stack)-1] }

func (w *walk) push(rows []*Row) {
	for _, row := range slices.Backward(w.of(rows)) {
		if row.Child == "" || w.judge.Wants(row) {
			w.stack = append(w.stack, row)
		}
	}
}

// fill reads children until a row of a leaf comes next, or nothing.
func (w *walk) fill(ctx context.Context) error {
	for len(w.stack) > 0 && w.next().Child != "" {
		from := max(0, len(w.stack)-w.ahead)
		children, read := w.stack[from:], make([][]*Row, len(w.stack)-from)
		err := Each(len(read), func(i int) (err error) {
			if read[i] = []*Row{children[i]}; children[i].Child != "" {
				read[i], err = w.nodes.child(ctx, children[i])
			}
			return err
		})
		if err != nil {
			return err
		}
		w.stack = w.stack[:from]
		for _, rows := range read {
			w.push(rows)
		}
	}
	w.ahead = min(2*w.ahead, readsAtOnce)
	return nil
}

// A Judge says whether any of the rows that one stands for may be wanted, and whether all are. For a leaf's row only the first counts.
type Judge func(*Row) (some, all bool)

// Wants reports whether any may be. A nil Judge wants all.
func (j Judge) Wants(row *Row) bool {
	if j == nil {
		return true
	}
	some, _ := j(row)
	return some
}

// Tagged wants the rows that have all of some tags.
func Tagged(tags ...string) Judge {
	return func(row *Row) (some, all bool) {
		return !slices.ContainsFunc(tags, func(tag string) bool { return !slices.Contains(row.Tags, tag) }), len(tags) == 0
	}
}

// Count returns how many rows of a range are wanted.
func (f Forest) Count(ctx context.Context, r Range, judge Judge) (int64, error) {
	var n atomic.Int64
	err := Each(len(f.Trees), func(i int) error { return f.count(ctx, rootsOf(f.Trees[i]), r, judge, &n) })
	return n.Load(), err
}

func (f Forest) count(ctx context.Context, rows []*Row, r Range, judge Judge, sum *atomic.Int64) error {
	var children []*Row
	var n int64
	for _, row := range r.of(rows) {
		switch some, all := judge(row); {
		case !some:
		case row.Child == "":
			n++
		case all && r.From <= row.Key && row.Last < r.Before:
			n += row.Count
		default:
			children = append(children, row)
		}
	}
	sum.Add(n)
	return Each(len(children), func(i int) error {
		rows, err := f.child(ctx, children[i])
		if err != nil {
			return err
		}
		return f.count(ctx, rows, r, judge, sum)
	})
}
