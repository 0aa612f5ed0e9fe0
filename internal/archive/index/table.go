package index

// A table is sorted rows in the store, as a tree of compressed blocks. The rows of a leaf are
// the table's own. Those of any other block have the first key of a child, and say where
// it lies. A table is known by the Ref of its root, and its blocks fill objects NAME.0, NAME.1, ...

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// blockBytes is what a lookup reads, before compression.
	blockBytes = 32 << 10
	// leastChildren is how many rows an inner block has before it may end, however long their keys are.
	// So each level has at most a quarter of the blocks of the one below it.
	leastChildren = 4
	// leafMark ends each leaf. It reads as a row without a key, which no other block has (tall.go).
	leafMark = 0
	// A scan reads at most aheadBlocks at once, and beyond the first of them no more than aheadBytes. A block may be as large as a row.
	aheadBlocks, aheadBytes = 32, 1 << 20
)

// A Writer stores one table. It holds about pack.SpanBytes at a time.
type Writer struct {
	ctx        context.Context
	store      store.Store
	compute    func(work func())
	name       string
	compressor *zstd.Encoder

	objects int64
	object  *pack.Writer // the next to be stored
	levels  []draft      // leaves first
	ranking Ranking
}

// A draft is the block that a level of the tree is filling.
type draft struct {
	firstKey string
	rows     int
	data     []byte
}

func (d *draft) isFull(level int) bool {
	return len(d.data) >= blockBytes && (level == 0 || d.rows >= leastChildren)
}

// NewWriter starts a table under a name that is new. It passes each piece of heavy work to compute, which runs it.
func NewWriter(ctx context.Context, s store.Store, name string, compute func(work func())) *Writer {
	// It fails only for options that are not valid.
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(2*blockBytes), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	return &Writer{
		compressor: compressor, ctx: ctx, store: s, compute: compute, name: name,
		object: pack.NewWriter(objectName(name, 0)), levels: make([]draft, 1), ranking: Ranking{},
	}
}

func objectName(table string, n int64) string { return table + "." + strconv.FormatInt(n, 10) }

// Name returns the name of the table to which an object belongs.
func Name(object string) string { return object[:max(0, strings.LastIndexByte(object, '.'))] }

// Objects returns the names of all of a table's objects. Its root lies in the last.
func Objects(root *wire.Ref) (names []string) {
	table := Name(root.Object)
	for n := range number(strings.TrimPrefix(root.Object, table+".")) + 1 {
		names = append(names, objectName(table, n))
	}
	return names
}

// Section stores data beside the table, once Write has returned.
func (w *Writer) Section(data []byte) *wire.Ref { return w.object.Section(data) }

// Write stores the rows, which are in order, and then the busiest of the totals among them. It returns the root.
func (w *Writer) Write(sources ...Rows) (*wire.Ref, error) {
	busiest := func(yield func([]Row, error) bool) { yield(w.ranking.Rows(), nil) }
	for _, source := range append(slices.Clip(sources), busiest) {
		for row, err := range Each(source) {
			if err == nil {
				err = w.add(0, row)
			}
			if err != nil {
				return nil, err
			}
			if Sum <= row.Key && row.Key < Busiest {
				w.ranking.Add(Keyed{row.Key, DecodeTotal(row.Value)})
			}
		}
	}
	for level := 0; level < len(w.levels)-1; level++ {
		if err := w.endBlock(level); err != nil {
			return nil, err
		}
	}
	root := w.writeBlock(len(w.levels) - 1)
	return root, w.object.Upload(w.ctx, w.store)
}

func (w *Writer) add(level int, row Row) error {
	if level == len(w.levels) {
		w.levels = append(w.levels, draft{})
	}
	if w.levels[level].isFull(level) {
		if err := w.endBlock(level); err != nil {
			return err
		}
	}
	d := &w.levels[level]
	if d.rows == 0 {
		d.firstKey = row.Key
	}
	d.rows++
	d.data = appendText(appendText(d.data, row.Key), row.Value)
	return nil
}

// endBlock writes a level's block, and enters it in the level above.
func (w *Writer) endBlock(level int) error {
	if w.object.Size() >= pack.SpanBytes {
		if err := w.object.Upload(w.ctx, w.store); err != nil {
			return err
		}
		w.objects++
		w.object = pack.NewWriter(objectName(w.name, w.objects))
	}
	ref := w.writeBlock(level)
	place := blockPlace{w.objects, ref.Offset, ref.Length, int64(ref.Crc)}
	return w.add(level+1, Row{w.levels[level].firstKey, place.encode()})
}

// A blockPlace is the value of a row of an inner block.
type blockPlace struct{ object, offset, length, crc int64 }

func (p *blockPlace) fields() []*int64 { return []*int64{&p.object, &p.offset, &p.length, &p.crc} }

func (p blockPlace) encode() string { return string(appendFields(nil, p.fields(), nil)) }

func decodePlace(value string) (p blockPlace) {
	d := decoder(value)
	d.fields(p.fields(), nil)
	return p
}

func (w *Writer) writeBlock(level int) *wire.Ref {
	d, block := &w.levels[level], []byte{byte(level)}
	if level == 0 {
		d.data = append(d.data, leafMark)
	}
	w.compute(func() { block = w.compressor.EncodeAll(d.data, slices.Grow(block, len(d.data)/2)) })
	d.rows, d.data = 0, d.data[:0]
	return w.object.Section(block)
}

// A Reader reads tables. It is safe for concurrent use.
type Reader struct {
	store        store.Store
	cache        *lru.Cache
	decompressor *zstd.Decoder
}

// NewReader returns a Reader that keeps blocks in a cache. A scan adds only its first blocks, or it would leave nothing else.
func NewReader(s store.Store, cache *lru.Cache) Reader {
	decompressor, _ := zstd.NewReader(nil) // it fails only for options that are not valid
	return Reader{s, cache, decompressor}
}

type block struct {
	level  byte // above the leaves, modulo 256
	isLeaf bool
	rows   []Row
}

type blockKey struct {
	object string
	offset int64
}

// Rows yields a table's rows of one kind, from a key on.
func (r Reader) Rows(ctx context.Context, root *wire.Ref, from string) Rows {
	switch from[:1] {
	case Domains:
		return r.domainRows(ctx, root, from)
	case Busiest:
		return r.busiestRows(ctx, root, from)
	}
	return r.storedRows(ctx, root, from)
}

func (r Reader) storedRows(ctx context.Context, root *wire.Ref, from string) Rows {
	return func(yield func([]Row, error) bool) {
		s := &walk{Reader: r, ctx: ctx, table: Name(root.Object), from: from, until: string(from[0] + 1), yield: yield}
		s.descend(root)
	}
}

// RowsBefore yields a table's stored rows of one kind that lie before a key, the last first.
func (r Reader) RowsBefore(ctx context.Context, root *wire.Ref, until string) Rows {
	return func(yield func([]Row, error) bool) {
		s := &walk{Reader: r, ctx: ctx, table: Name(root.Object), from: until[:1], until: until, backward: true, yield: yield}
		s.descend(root)
	}
}

// A walk is one pass through a table. Its methods report whether it goes on.
type walk struct {
	Reader
	ctx                context.Context
	table, from, until string
	backward           bool
	yield              func([]Row, error) bool
	leaves             int // read so far
}

func (s *walk) descend(ref *wire.Ref) bool {
	b, err := s.cached(s.ctx, ref, s.leaves <= 1)
	if err != nil {
		s.yield(nil, err)
		return false
	}
	return s.enter(b)
}

func (s *walk) enter(b *block) bool {
	if b.isLeaf {
		return s.visit(b)
	}
	s.noteHeight(s.table, b)
	// A key may repeat, so the child before the first that begins with it may have it too.
	children := s.inOrder(b.rows[max(0, search(b.rows, s.from)-1):search(b.rows, s.until)])
	for len(children) > 0 {
		n, more := 1, false
		if b.level == 1 && s.leaves > 1 {
			n, more = s.readAhead(children[:min(len(children), s.leaves, aheadBlocks)])
		} else {
			more = s.descend(s.child(children[0]))
		}
		if !more {
			return false
		}
		children = children[n:]
	}
	return true
}

func (s *walk) visit(leaf *block) bool {
	s.leaves++
	return s.yield(s.inOrder(leaf.rows[search(leaf.rows, s.from):search(leaf.rows, s.until)]), nil)
}

func (s *walk) inOrder(rows []Row) []Row {
	if s.backward {
		rows = slices.Clone(rows)
		slices.Reverse(rows)
	}
	return rows
}

func (s *walk) child(row Row) *wire.Ref {
	p := decodePlace(row.Value)
	return &wire.Ref{Object: objectName(s.table, p.object), Offset: p.offset, Length: p.length, Crc: uint32(p.crc)}
}

// readAhead visits those of the leaves that lie side by side, with one read, and returns how many they were.
func (s *walk) readAhead(leaves []Row) (n int, more bool) {
	all := s.child(leaves[0])
	refs := []*wire.Ref{all}
	for _, leaf := range leaves[1:] {
		next := s.child(leaf)
		first, second := all, next
		if s.backward {
			first, second = next, all
		}
		if !pack.Adjoin(first, second) || all.Length+next.Length > aheadBytes {
			break
		}
		all, refs = pack.JoinRefs(first, second), append(refs, next)
	}
	data, err := pack.Read(s.ctx, s.store, all)
	for i := 0; err == nil && i < len(refs); i++ {
		var leaf *block
		leaf, err = s.decodeBlock(data[refs[i].Offset-all.Offset:][:refs[i].Length])
		if err == nil && !s.enter(leaf) {
			return 0, false
		}
	}
	if err != nil {
		s.yield(nil, err)
	}
	return len(refs), err == nil
}

// cached adds a block to the cache if it is to keep it. With long keys, a quarter of all blocks are no leaves.
func (r Reader) cached(ctx context.Context, ref *wire.Ref, keep bool) (*block, error) {
	key := blockKey{ref.Object, ref.Offset}
	if b, ok := r.cache.Get(key).(*block); ok {
		return b, nil
	}
	data, err := pack.Read(ctx, r.store, ref)
	if err != nil {
		return nil, err
	}
	b, err := r.decodeBlock(data)
	if err == nil && keep {
		r.cache.Put(key, b, Bytes(b.rows))
	}
	return b, err
}

func (r Reader) decodeBlock(data []byte) (*block, error) {
	plain, err := r.decompressor.DecodeAll(data[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("a block of an index: %w: %w", pack.ErrDamaged, err)
	}
	b := &block{level: data[0], rows: make([]Row, 0, min(len(plain)/bytesPerEntry, stepRows))}
	for d := decoder(plain); d != ""; {
		b.rows = append(b.rows, Row{d.text(), d.text()})
	}
	if last := len(b.rows) - 1; last >= 0 && b.rows[last].Key == "" {
		b.rows, b.isLeaf = b.rows[:last], true
	} else {
		b.isLeaf = isUnmarkedLeaf(b)
	}
	return b, nil
}
