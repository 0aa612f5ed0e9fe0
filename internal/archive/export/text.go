package export

import (
	"cmp"
	"crypto/sha256"
	"hash/crc32"
	"io"
	"iter"
	"sort"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// A chunk is some bytes of an output.
type chunk struct {
	key   string // from which its text makes it again; empty for the first. Chunks in a row that share one are made again together
	data  []byte // valid until the next chunk
	label string // of a block of a WACZ's index: how its first line begins

	originalBytes int64 // in a listing: the length of the originals that have been listed so far
}

// joinKey makes the key of a chunk from a row's, and a number that the text needs too.
func joinKey(n int64, rowKey string) string { return strconv.FormatInt(n, 10) + " " + rowKey }

func splitKey(key string) (n int64, rowKey string) {
	digits, rowKey, _ := strings.Cut(key, " ")
	n, _ = strconv.ParseInt(digits, 10, 64) // the first chunk has none
	return n, rowKey
}

// A text yields its chunks from the one with a key on, and always the same ones.
type text func(j job, key string) iter.Seq2[chunk, error]

func literal(data []byte) text {
	return func(job, string) iter.Seq2[chunk, error] {
		return func(yield func(chunk, error) bool) { yield(chunk{data: data}, nil) }
	}
}

// A listing is the text that some of an index's rows make.
type listing struct {
	from, until string                               // keys; until may be empty
	rows        func(j job, from string) index.Rows  // nil for those of the job's view
	render      func(j job, c *chunk, _ []index.Row) // appends to c.data
	// Unless they are nil, weigh says how many bytes a row counts beyond its own, and stream takes the place of render.
	// That takes its own turns, and may send the chunk on early, which empties it and reports whether to go on.
	weigh  func(index.Row) int
	stream func(j job, c *chunk, _ []index.Row, send func() bool) error
}

// maxAlikeBytes of rows with one key are rendered together. An import can have any number of those.
const maxAlikeBytes = 1 << 20

// chunks gives a chunk a new key only where that of the rows changes, so that is enough to find it again.
func (l listing) chunks(j job, key string) iter.Seq2[chunk, error] {
	return func(yield func(chunk, error) bool) {
		originalBytes, from := splitKey(key)
		c, size := chunk{key: key, originalBytes: originalBytes}, 0
		var rows []index.Row
		var err error
		wanted, alikeBytes, rowBytes := true, 0, 0
		held := j.newHolding()
		defer held.release()
		send := func() bool {
			if err == nil {
				err = held.set(cap(c.data) + rowBytes)
			}
			wanted = wanted && yield(c, err) && err == nil
			c.data = c.data[:0]
			return wanted
		}
		flush := func() bool {
			if rowBytes = int(index.Bytes(rows)); l.stream != nil {
				err = l.stream(j, &c, rows, send)
			} else {
				err = j.compute(func() { l.render(j, &c, rows) })
			}
			rows, size, alikeBytes = rows[:0], 0, 0
			return send()
		}
		from = cmp.Or(from, l.from)
		var source index.Rows
		if l.rows != nil {
			source = l.rows(j, from)
		} else {
			source = j.rows(from)
		}
		for row, err := range index.Each(source) {
			if err != nil {
				yield(chunk{}, err)
				return
			}
			if l.until != "" && row.Key >= l.until {
				break
			}
			if size >= j.sizes.chunkBytes && j.mayPart(rows[len(rows)-1].Key, row.Key, size) {
				if !flush() {
					return
				}
				c.key = joinKey(c.originalBytes, row.Key)
			}
			if len(rows) == 0 || rows[len(rows)-1].Key != row.Key {
				alikeBytes = 0
			} else if alikeBytes += len(row.Key) + len(row.Value); alikeBytes > maxAlikeBytes && !flush() {
				return
			}
			rows, size = append(rows, row), size+len(row.Key)+len(row.Value)
			if l.weigh != nil {
				size += l.weigh(row)
			}
		}
		flush()
	}
}

// A piece is a run of an output's bytes whose length is known. It holds nothing of the job that measured it.
type piece struct {
	size   int64
	memory int64 // that it holds
	from   func(j job, offset int64) iter.Seq2[[]byte, error]

	resolved *resolved // in place of bytes, from findOriginals
	plan     *plan     // likewise, from makePlan
	problems *Problems // likewise, from findProblems
}

func memoryOf(pieces []piece) (bytes int64) {
	for _, p := range pieces {
		bytes += p.memory
	}
	return bytes
}

func bytesPiece(data []byte) piece {
	return piece{size: int64(len(data)), memory: int64(cap(data)), from: func(_ job, offset int64) iter.Seq2[[]byte, error] {
		return func(yield func([]byte, error) bool) { yield(data[offset:], nil) }
	}}
}

// warcPiece is one part of the archive itself, which is never copied.
func warcPiece(part int, size int64) piece {
	return piece{size: size, from: func(j job, offset int64) iter.Seq2[[]byte, error] {
		return func(yield func([]byte, error) bool) {
			r, err := archive.Open(j.ctx, j.store, j.parts[part].Source)
			if err != nil {
				yield(nil, err)
				return
			}
			defer r.Close()
			_, _ = r.Seek(offset, io.SeekStart) // it fails only before the start
			buffer := make([]byte, j.sizes.chunkBytes)
			for offset < size {
				n, err := r.Read(buffer[:min(int64(len(buffer)), size-offset)])
				if !yield(buffer[:n], err) || err != nil {
					return
				}
				offset += int64(n)
			}
		}
	}}
}

// A mark says where a chunk begins.
type mark struct {
	offset int64
	key    string
}

// measure makes some texts once, to learn where their chunks lie. It shows each chunk, and its offset, to see.
func measure(j job, texts []text, see func(c chunk, offset int64)) (pieces []piece, _ error) {
	var start int64
	held, keyBytes := j.newHolding(), 0
	defer held.release()
	for _, t := range texts {
		var p piece
		var marks []mark
		var kept []byte
		for c, err := range t(j, "") {
			if keyBytes += len(c.key) + 2*len(c.label); err == nil {
				err = held.set(keyBytes)
			}
			if err == nil && see != nil {
				err = j.compute(func() { see(c, start+p.size) })
			}
			if err != nil {
				return nil, err
			}
			if len(marks) == 0 || marks[len(marks)-1].key != c.key {
				marks = append(marks, mark{p.size, c.key})
			}
			p.size, p.memory = p.size+int64(len(c.data)), p.memory+int64(2*len(c.key))
			if p.size <= int64(j.sizes.keptBytes) {
				kept = append(kept, c.data...)
			}
		}
		p.from = t.from(marks)
		if p.size == int64(len(kept)) {
			p = bytesPiece(kept)
		}
		pieces, start = append(pieces, p), start+p.size
	}
	return pieces, nil
}

func (t text) from(marks []mark) func(job, int64) iter.Seq2[[]byte, error] {
	return func(j job, offset int64) iter.Seq2[[]byte, error] {
		return func(yield func([]byte, error) bool) {
			m := marks[sort.Search(len(marks), func(i int) bool { return marks[i].offset > offset })-1]
			skip := offset - m.offset
			for c, err := range t(j, m.key) {
				if !yield(c.data[min(skip, int64(len(c.data))):], err) {
					return
				}
				skip = max(0, skip-int64(len(c.data)))
			}
		}
	}
}

// measureMember is measure for texts that make a file of a ZIP.
func measureMember(j job, name string, see func(c chunk, offset int64), texts ...text) (m member, err error) {
	hash := sha256.New()
	m.content, err = measure(j, texts, func(c chunk, offset int64) {
		hash.Write(c.data)
		m.size, m.crc32 = offset+int64(len(c.data)), crc32.Update(m.crc32, crc32.IEEETable, c.data)
		if see != nil {
			see(c, offset)
		}
	})
	m.name, m.sha256 = name, hash.Sum(nil)
	return m, err
}
