package frontier

import (
	"encoding/binary"
	"errors"
	"sort"
)

// A table is a sorted run of records in an object: blocks, then their index.
//
// In the seen tree a block is bare keys, which do not compress and can be
// searched as they lie. Elsewhere it is compressed records: the key as its
// difference from the one before, and a value.
//
// A shelf of tables also stands as one: see shelf.go.
type table struct {
	object      *object
	index       extent
	first, last key
	bytes       int64
	records     int64 // in the hosts tree, only those with pending URLs
}

// blocks counts those of a shelf by the size of its objects' indexes.
func (t table) blocks() int64 {
	if t.isShelf() {
		return (t.object.shelvedBytes - t.bytes) / indexEntryBytes
	}
	return t.index.length / indexEntryBytes
}

const (
	seenBlockBytes   = 4 << 10
	recordBlockBytes = 16 << 10 // before compression
)

// An index holds each block's first key, offset, length and checksum at a fixed
// width. It is searched as it was read, so none needs to be kept in memory.
type index []byte

const indexEntryBytes = keyBytes + 12

func (x index) blocks() int     { return len(x) / indexEntryBytes }
func (x index) first(b int) key { return keyAt(x[b*indexEntryBytes:]) }

func (x index) extent(b int) extent {
	entry, le := x[b*indexEntryBytes+keyBytes:], binary.LittleEndian
	return extent{int64(le.Uint32(entry)), int64(le.Uint32(entry[4:])), le.Uint32(entry[8:])}
}

func (x index) add(first key, e extent) index {
	le := binary.LittleEndian
	return le.AppendUint32(le.AppendUint32(le.AppendUint32(appendKey(x, first), uint32(e.offset)), uint32(e.length)), e.crc)
}

// find returns the last block that begins at or before k, or else the first.
func (x index) find(k key) int {
	return sort.Search(x.blocks()-1, func(b int) bool { return k.less(x.first(b + 1)) })
}

// A builder makes the tables of one object, one after the other, in memory.
type builder struct {
	j      *job
	object *object
	data   []byte

	kind       kind
	table      table
	index      index
	block      []byte
	blockFirst key
	value      []byte
}

func (j *job) newBuilder(capacityBytes int) *builder {
	return &builder{j: j, object: &object{}, data: make([]byte, 0, capacityBytes)}
}

func (b *builder) begin(k kind) {
	b.kind, b.table, b.index = k, table{object: b.object}, b.index[:0]
}

// add appends a record. Keys must rise.
func (b *builder) add(k key, value []byte) {
	previous := b.table.last
	if len(b.block) == 0 {
		previous, b.blockFirst = key{}, k
	}
	b.table.last = k
	b.table.records++
	limit := seenBlockBytes
	if b.kind.isBare() {
		b.block = appendKey(b.block, k)
	} else {
		b.block, limit = appendKeyed(b.block, previous, k, value), recordBlockBytes
	}
	if len(b.block) >= min(limit, b.j.pool.tableBytes()/4) {
		b.endBlock()
	}
}

func appendKeyed(block []byte, previous, k key, value []byte) []byte {
	if k.hi != previous.hi {
		previous.lo = 0
	}
	return appendBytes(appendInt(appendInt(block, k.hi-previous.hi), k.lo-previous.lo), value)
}

func (b *builder) addRecord(r hostRecord) {
	if r.count == 0 {
		b.table.records--
	}
	b.value = appendRecord(b.value[:0], r.record)
	b.add(key{hi: r.id}, b.value)
}

func (b *builder) endBlock() {
	if len(b.block) == 0 {
		return
	}
	offset := len(b.data)
	if b.kind.isBare() {
		b.data = append(b.data, b.block...)
	} else {
		b.data = appendBlock(b.data, b.block)
	}
	b.index = b.index.add(b.blockFirst, extentOf(b.data, offset))
	b.table.bytes += int64(len(b.data) - offset)
	b.block = b.block[:0]
	b.j.pace()
}

// end returns the table, or none if it is empty.
func (b *builder) end() []table {
	b.endBlock()
	if len(b.index) == 0 {
		return nil
	}
	offset := len(b.data)
	b.data = append(b.data, b.index...)
	b.table.first, b.table.index = b.index.first(0), extentOf(b.data, offset)
	return []table{b.table}
}

// upload stores the object unless it is empty. It is named only now, because a
// commit accepts only names that were made recently.
func (b *builder) upload() error {
	if len(b.data) == 0 {
		return nil
	}
	b.object.name, b.object.size = b.j.f.cfg.NewName(), int64(len(b.data))
	return b.j.upload(b.object, b.data)
}

// A cursor moves forward through a run. It is on no record until the first seek.
type cursor struct {
	key   key
	value []byte // valid until the cursor moves
	ended bool

	j      *job
	kind   kind
	floor  key
	tables []table // from the current one on
	index  index   // empty until the current table is read
	block  int     // of the current record, or -1
	stored []byte
	plain  []byte
	rest   []byte // the block's records after the current one
}

// reset points the cursor at a run, and keeps its buffers.
func (c *cursor) reset(j *job, k kind, r run) {
	*c = cursor{j: j, kind: k, floor: r.floor, tables: r.tables, block: -1, index: c.index[:0], stored: c.stored, plain: c.plain}
}

// seek moves to the first record at or after k, but never backwards.
func (c *cursor) seek(k key) error {
	if k.less(c.floor) {
		k = c.floor
	}
	if c.ended || c.block >= 0 && !c.key.less(k) {
		return nil
	}
	for len(c.tables) > 0 && (c.tables[0].last.less(k) || c.tables[0].isShelf()) {
		var shelved []table
		if t := c.tables[0]; !t.last.less(k) {
			var err error
			if shelved, err = c.j.unshelve(t); err != nil {
				return err
			}
		}
		c.tables, c.index, c.block = c.tables[1:], c.index[:0], -1
		if shelved != nil {
			c.tables = append(shelved, c.tables...)
		}
	}
	c.ended = len(c.tables) == 0
	if c.ended {
		return nil
	}
	var err error
	if len(c.index) == 0 {
		if c.index, err = c.j.read(c.index, c.tables[0].object, c.tables[0].index); err != nil {
			return err
		}
	}
	if b := c.index.find(k); b > c.block {
		err = c.enter(b)
	}
	for err == nil && !c.ended && c.key.less(k) {
		err = c.next()
	}
	return err
}

func (c *cursor) next() error {
	switch {
	case len(c.rest) > 0:
		return c.decode()
	case c.block+1 < c.index.blocks():
		return c.enter(c.block + 1)
	}
	return c.nextTable()
}

func (c *cursor) nextTable() error {
	c.tables, c.index, c.block = c.tables[1:], c.index[:0], -1
	return c.seek(key{})
}

// enter moves to the first record of a block.
func (c *cursor) enter(block int) (err error) {
	o := c.tables[0].object
	if c.stored, err = c.j.read(c.stored, o, c.index.extent(block)); err != nil {
		return err
	}
	c.block, c.key, c.rest = block, key{}, c.stored
	if !c.kind.isBare() {
		if c.plain, err = expandBlock(c.plain, c.stored); err != nil {
			return c.j.f.unreadable(o, err)
		}
		c.rest = c.plain
	}
	return c.decode()
}

func (c *cursor) decode() error {
	if c.kind.isBare() {
		c.key, c.rest = keyAt(c.rest), c.rest[keyBytes:]
		return nil
	}
	d := decoder{rest: c.rest}
	if step := d.uint(); step != 0 {
		c.key = key{hi: c.key.hi + step}
	}
	c.key.lo += d.uint()
	if c.value, c.rest = d.bytes(), d.rest; !d.bad && c.tables[0].last.less(c.key) { // Two trees may share a table.
		return c.nextTable()
	}
	return c.check(&d)
}

// check returns an error if d found the current record malformed.
func (c *cursor) check(d *decoder) error {
	if d.bad {
		return c.j.f.unreadable(c.tables[0].object, errors.New("malformed record"))
	}
	return nil
}
