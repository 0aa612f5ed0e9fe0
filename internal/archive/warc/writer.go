package warc

import (
	"cmp"
	"crypto/sha1"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
)

const (
	recordEnd = "\r\n\r\n"

	// The longer a text, the more a fast search loses against gzip's default. Records
	// above shortBytes get a thorough one, which keeps the loss under 15%.
	shortBytes = 48 << 10
	shortLevel = 3
	longLevel  = 5

	// Up to tinyBytes, most of the time would go into fetching a compressor's tables from memory.
	tinyBytes = 2 << 10
)

// A Writer compresses records. It holds a megabyte or two, so reuse it. An error
// sticks until Reset, and Flush reports it.
type Writer struct {
	out         counter
	short, long *gzip.Writer // made when first needed
	text        []byte
}

// A counter counts what is written through it, and keeps the first error.
type counter struct {
	to  io.Writer // or nil
	n   int64
	err error
}

func (c *counter) Write(p []byte) (int, error) {
	if c.n += int64(len(p)); c.err == nil && c.to != nil {
		_, c.err = c.to.Write(p)
	}
	return len(p), c.err
}

func (c *counter) fail(err error) { c.err = cmp.Or(c.err, err) }

// Size is how many bytes the records since Reset take.
func (w *Writer) Size() int64 { return w.out.n }

// NewWriter returns a Writer that writes to w, often in small pieces.
func NewWriter(w io.Writer) *Writer { return &Writer{out: counter{to: w}} }

// Reset makes w write to another destination.
func (w *Writer) Reset(to io.Writer) { w.out = counter{to: to} }

// Write writes a record whose block is in memory. It adds the block's length
// and digest to h.
func (w *Writer) Write(h *Header, block []byte) {
	h.finish(int64(len(block)), sha1.Sum(block))
	w.compress(h, int64(len(block)), func(see func([]byte)) error { see(block); return nil })
}

// Stream writes a record whose block, which has the given digest, is a head and a body.
func (w *Writer) Stream(h *Header, digest Digest, head string, body Body) {
	size := int64(len(head)) + body.Size()
	h.finish(size, digest)
	h.text = append(h.text, head...)
	w.compress(h, size, body.Each)
}

func (w *Writer) compress(h *Header, blockBytes int64, rest func(see func([]byte)) error) {
	if w.out.err != nil {
		return
	}
	if blockBytes <= tinyBytes {
		w.text = append(w.text[:0], h.text...)
		w.out.fail(rest(func(piece []byte) { w.text = append(w.text, piece...) }))
		w.text = append(w.text, recordEnd...)
		w.begin(w.text, true)
		crc, size := crc32.ChecksumIEEE(w.text), uint32(len(w.text))
		w.out.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(w.text[:0], crc), size))
		return
	}
	member := w.compressor(blockBytes)
	member.Reset(&w.out)
	member.Write(h.text) // The errors of out stick.
	w.out.fail(rest(func(piece []byte) { member.Write(piece) }))
	member.Write(append(w.text[:0], recordEnd...))
	w.out.fail(member.Close())
}

// begin writes the header of a gzip member, and a short text. That ends on a byte, so other blocks can follow unless it is final.
func (w *Writer) begin(text []byte, final bool) {
	w.out.Write([]byte(ownHeader))
	w.out.fail(flate.StatelessDeflate(&w.out, text, final, nil))
}

// compressor returns the one for a block of this size.
func (w *Writer) compressor(size int64) *gzip.Writer {
	kept, level := &w.short, shortLevel
	if size > shortBytes {
		kept, level = &w.long, longLevel
	}
	if *kept == nil {
		*kept, _ = gzip.NewWriterLevel(nil, level) // It fails only for an unknown level.
	}
	return *kept
}

// Flush returns the first error since Reset.
func (w *Writer) Flush() error {
	if w.out.err != nil {
		return fmt.Errorf("write WARC record: %w", w.out.err)
	}
	return nil
}
