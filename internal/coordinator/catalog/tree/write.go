package tree

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Shape says how large things grow, in bytes of rows. Any shape can go on from the forest of another.
type Shape struct {
	Node  int64
	Spill int64   // what moves from one tree to the next at a time
	Trees []int64 // all but the last, which has no bound
}

// Name returns what the names of the nodes begin with that are written for a version. They sort by it.
func Name(prefix string, version int64) string {
	return fmt.Sprintf("%s%07d/%03d-", prefix, version/1000, version%1000)
}

// Version is the inverse of Name. It returns zero for any other name.
func Version(prefix, name string) int64 {
	digits, _, _ := strings.Cut(strings.Replace(strings.TrimPrefix(name, prefix), "/", "", 1), "-")
	version, _ := strconv.ParseInt(digits, 10, 64)
	return version
}

// A Writer makes the next version of a forest, which it shows meanwhile. It stores nothing before Flush. After an error it is of no use.
type Writer struct {
	Forest
	shape   Shape
	prefix  string
	version int64
	cut     []*Row

	mu       sync.Mutex
	replaced []string
}

// NewWriter returns a Writer whose nodes' names begin with prefix.
func NewWriter(f Forest, shape Shape, prefix string, version int64) *Writer {
	f.unstored, f.Trees = new(sync.Map), slices.Clone(f.Trees)
	for len(f.Trees) <= len(shape.Trees) {
		f.Trees = append(f.Trees, &wire.Tree{})
	}
	return &Writer{Forest: f, shape: shape, prefix: prefix, version: version}
}

// An edit puts a row under a key, or removes whatever is there.
type edit struct {
	key string
	row *Row
}

func sizeOf(row *Row) int64 {
	n := 16 + len(row.Key) + len(row.Value) + len(row.Last) + len(row.Child)
	for _, tag := range row.Tags {
		n += len(tag)
	}
	return int64(n)
}

// Change removes the rows of some keys, and then adds rows whose keys no other has.
func (w *Writer) Change(ctx context.Context, remove []string, add []*Row) error {
	var size int64
	for _, row := range add {
		size += sizeOf(row)
	}
	target := sort.Search(len(w.shape.Trees), func(i int) bool { return size <= w.shape.Trees[i] })
	for i := range w.Trees {
		rows := map[string]*Row{}
		for _, key := range remove {
			rows[key] = nil
		}
		for j := 0; i == target && j < len(add); j++ {
			rows[add[j].Key] = add[j]
		}
		edits := make([]edit, 0, len(rows))
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			edits = append(edits, edit{key, rows[key]})
		}
		if err := w.apply(ctx, i, edits); err != nil {
			return err
		}
	}
	return nil
}

// Cut takes out nodes that are lost, with all that lay beneath them.
func (w *Writer) Cut(ctx context.Context, lost []*Row) error {
	w.cut = lost
	for i := range w.Trees {
		var edits []edit
		for _, node := range lost {
			var other *Lost // on the way to it
			if has, err := (Forest{w.Nodes, w.Trees[i : i+1]}).Has(ctx, node.Child, node.Key); has {
				edits = append(edits, edit{key: node.Key})
			} else if err != nil && !(errors.As(err, &other) && w.isCut(other.Row)) {
				return err
			}
		}
		slices.SortFunc(edits, func(a, b edit) int { return strings.Compare(a.key, b.key) })
		if err := w.apply(ctx, i, edits); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) isCut(row *Row) bool {
	return slices.ContainsFunc(w.cut, func(lost *Row) bool { return lost.Child == row.Child })
}

// Overflows reports whether some tree is beyond its bound.
func (s Shape) Overflows(trees []*wire.Tree) bool { return s.overflowing(trees) >= 0 }

func (s Shape) overflowing(trees []*wire.Tree) int {
	for i := min(len(s.Trees), len(trees)) - 1; i >= 0; i-- {
		if trees[i].Root.GetBytes() > s.Trees[i] {
			return i
		}
	}
	return -1
}

// Spill moves a run of rows out of a tree that is beyond its bound, if there is one. The runs go round, so each has as many rows for its keys as can be.
func (w *Writer) Spill(ctx context.Context) error {
	i := w.shape.overflowing(w.Trees)
	if i < 0 {
		return nil
	}
	var out, in []edit
	var size int64
	from, next := w.Trees[i].SpillFrom, ""
	if from > w.Trees[i].Root.Last {
		from = ""
	}
	for row, err := range (Forest{w.Nodes, w.Trees[i : i+1]}).Scan(ctx, Range{from, Prefixed("").Before}, nil) {
		if err != nil {
			return err
		}
		if size >= w.shape.Spill {
			next = row.Key[:min(len(row.Key), len(commonPrefix(row.Key, out[len(out)-1].key))+1)] // It outlasts the row, so it says little of it.
			break
		}
		out, in, size = append(out, edit{key: row.Key}), append(in, edit{row.Key, row}), size+sizeOf(row)
	}
	w.Trees[i] = &wire.Tree{Root: w.Trees[i].Root, SpillFrom: next}
	if err := w.apply(ctx, i, out); err != nil {
		return err
	}
	return w.apply(ctx, i+1, in)
}

func commonPrefix(a, b string) string {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

func (w *Writer) apply(ctx context.Context, i int, edits []edit) error {
	rows, changed, err := w.edited(ctx, rootsOf(w.Trees[i]), edits)
	for err == nil && changed && (len(rows) > 1 || len(rows) == 1 && rows[0].Child == "") {
		rows, err = w.Pack(w.prefix, rows)
	}
	if err != nil || !changed {
		return err
	}
	tree := &wire.Tree{}
	for len(rows) == 1 && rows[0].Child != "" { // A root with one child gives way to it.
		if tree.Root != nil {
			w.Drop(tree.Root.Child)
		}
		tree.Root, tree.SpillFrom = rows[0], w.Trees[i].SpillFrom
		if rows, err = w.child(ctx, rows[0]); err != nil {
			return err
		}
	}
	w.Trees[i] = tree
	return nil
}

// edited returns what a node's rows become. They may be too many for one node, or none.
func (w *Writer) edited(ctx context.Context, rows []*Row, edits []edit) (result []*Row, changed bool, _ error) {
	if len(rows) == 0 || rows[0].Child == "" {
		result, changed = editedLeaf(rows, edits)
		return result, changed, nil
	}
	contents, dirty := make([][]*Row, len(rows)), make([]bool, len(rows))
	var touched []int
	var shares [][]edit
	for i, row := range rows {
		n := len(edits)
		if i+1 < len(rows) {
			n = sort.Search(n, func(j int) bool { return edits[j].key >= rows[i+1].Key })
		}
		if slices.ContainsFunc(edits[:n], func(e edit) bool { return e.row != nil || row.Key <= e.key && e.key <= row.Last }) {
			touched, shares = append(touched, i), append(shares, edits[:n])
		}
		edits = edits[n:]
	}
	err := Each(len(touched), func(j int) error {
		i := touched[j]
		if dirty[i] = w.isCut(rows[i]); dirty[i] {
			return nil
		}
		old, err := w.child(ctx, rows[i])
		if err == nil {
			contents[i], dirty[i], err = w.edited(ctx, old, shares[j])
		}
		return err
	})
	var run []*Row // of the neighbours that are being replaced
	var size int64
	for i := 0; err == nil && i < len(rows); i++ {
		if !dirty[i] && len(run) == 0 {
			result = append(result, rows[i])
			continue
		}
		if !dirty[i] { // It joins one that has become small.
			contents[i], err = w.child(ctx, rows[i])
		}
		w.Drop(rows[i].Child)
		for _, row := range contents[i] {
			run, size = append(run, row), size+sizeOf(row)
		}
		if changed = true; err == nil && (size >= w.shape.Node/4 || i+1 == len(rows)) {
			run, err = w.Pack(w.prefix, run)
			result, run, size = append(result, run...), nil, 0
		}
	}
	return result, changed, err
}

func editedLeaf(rows []*Row, edits []edit) (result []*Row, changed bool) {
	result = make([]*Row, 0, len(rows)+len(edits))
	for _, e := range edits {
		for len(rows) > 0 && rows[0].Key < e.key {
			result, rows = append(result, rows[0]), rows[1:]
		}
		if len(rows) > 0 && rows[0].Key == e.key {
			rows, changed = rows[1:], true
		}
		if e.row != nil {
			result, changed = append(result, e.row), true
		}
	}
	return append(result, rows...), changed
}

// Pack puts sorted rows into new nodes of about equal sizes, and returns a row for each.
func (w *Writer) Pack(prefix string, rows []*Row) (children []*Row, _ error) {
	var left int64
	for _, row := range rows {
		left += sizeOf(row)
	}
	for len(rows) > 0 {
		want, n := left/((left+w.shape.Node-1)/w.shape.Node), 0
		for size := int64(0); n < len(rows) && (size < want || n == 1 && rows[0].Child != ""); n++ { // Each level must have fewer rows.
			size, left = size+sizeOf(rows[n]), left-sizeOf(rows[n])
		}
		child := summaryOf(rows[:n])
		child.Child = Name(prefix, w.version) + strings.ToLower(rand.Text()[:12])
		data, err := w.encode(child.Child, rows[:n])
		if err != nil {
			return nil, err
		}
		w.unstored.Store(child.Child, data)
		children, rows = append(children, child), rows[n:]
	}
	return children, nil
}

func summaryOf(rows []*Row) *Row {
	sum := &Row{Key: rows[0].Key, Last: lastKey(rows[len(rows)-1]), Low: rows[0].Low, High: rows[0].Low}
	for _, row := range rows {
		count, bytes, high := row.Count, row.Bytes, row.High
		if row.Child == "" {
			count, bytes, high = 1, sizeOf(row), row.Low
		}
		sum.Count, sum.Bytes, sum.Low, sum.High = sum.Count+count, sum.Bytes+bytes, min(sum.Low, row.Low), max(sum.High, high)
		for _, tag := range row.Tags {
			if i, found := slices.BinarySearch(sum.Tags, tag); !found {
				sum.Tags = slices.Insert(sum.Tags, i, tag)
			}
		}
	}
	return sum
}

// Drop lets go of a node.
func (w *Writer) Drop(name string) {
	if _, unstored := w.unstored.LoadAndDelete(name); !unstored {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.replaced = append(w.replaced, name)
	}
}

// Replaced returns the nodes that the new version does not need.
func (w *Writer) Replaced() []string { return w.replaced }

// Flush stores the new nodes.
func (w *Writer) Flush(ctx context.Context) error {
	writes := store.NewGroup(ctx)
	for name, data := range w.unstored.Range {
		for _, object := range []string{name.(string), name.(string) + Twin} {
			writes.Go(func(ctx context.Context) error { return store.Write(ctx, w.Store, object, data.([]byte)) })
		}
	}
	return writes.Wait()
}
