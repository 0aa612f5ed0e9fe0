package warc

import (
	"bufio"
	"crypto/sha1"
	"encoding/binary"
	"errors"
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

	// outputBytes lets the records of an ordinary page leave in one write.
	outputBytes = 64 << 10
)

// A Writer compresses records. It holds a megabyte or two, so reuse it. An error
// sticks until Reset, and Flush reports it.
type Writer struct {
	out           *bufio.Writer
	short, long   *gzip.Writer  // made when first needed
	heads, bodies *flate.Writer // likewise, for Store
	sent          counter       // of out
	err           error
}

// A counter counts what is written through it.
type counter struct {
	to io.Writer
	n  int64
}

func (c *counter) Write(p []byte) (int, error) {
	c.n += int64(len(p))
	return c.to.Write(p)
}

// Size is how many bytes the records since Reset take.
func (w *Writer) Size() int64 { return w.sent.n + int64(w.out.Buffered()) }

// NewWriter returns a Writer that writes to w.
func NewWriter(w io.Writer) *Writer {
	writer := &Writer{sent: counter{to: w}}
	writer.out = bufio.NewWriterSize(&writer.sent, outputBytes)
	return writer
}

// Reset makes w write to another destination.
func (w *Writer) Reset(to io.Writer) {
	w.sent = counter{to: to}
	w.out.Reset(&w.sent)
	w.err = nil
}

// Write writes a record whose block is in memory. It adds the block's length
// and digest to h.
func (w *Writer) Write(h *Header, block []byte) {
	w.Stream(h, int64(len(block)), sha1.Sum(block), func(to io.Writer) error {
		_, err := to.Write(block)
		return err
	})
}

// Stream writes a record whose block, of the given size and digest, comes from copyBlock.
func (w *Writer) Stream(h *Header, size int64, digest Digest, copyBlock func(io.Writer) error) {
	if w.err != nil {
		return
	}
	h.finish(size, digest)
	member := w.compressor(size)
	member.Reset(w.out)
	if w.err = writeRecord(member, h, copyBlock); w.err == nil {
		w.err = member.Close()
	}
}

// Store is Stream for a block that is a head, and a body which is compressed already. Its gzip member has
// the headers compressed, and then the body as it is. A flush ends on a byte, so another compressor can go on there.
func (w *Writer) Store(h *Header, size int64, digest Digest, head string, copyBody func(io.Writer) error) {
	if w.err != nil {
		return
	}
	if w.heads == nil {
		w.heads, _ = flate.NewWriter(nil, flate.BestSpeed) // It fails only for an unknown level.
		w.bodies, _ = flate.NewWriter(nil, flate.NoCompression)
	}
	h.finish(size, digest)
	w.heads.Reset(w.out)
	w.bodies.Reset(w.out)
	crc := crc32.NewIEEE()
	heads, body := io.MultiWriter(crc, w.heads), io.MultiWriter(crc, w.bodies)
	w.out.WriteString("\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff") // The errors of out stick.
	heads.Write(h.text)
	io.WriteString(heads, head)
	if w.err = errors.Join(w.heads.Flush(), copyBody(body)); w.err == nil {
		io.WriteString(body, recordEnd)
		w.err = errors.Join(w.bodies.Close(), binary.Write(w.out, binary.LittleEndian, []uint32{crc.Sum32(), uint32(size) + uint32(len(h.text)+len(recordEnd))}))
	}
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

func writeRecord(to io.Writer, h *Header, copyBlock func(io.Writer) error) error {
	if _, err := to.Write(h.text); err != nil {
		return err
	}
	if err := copyBlock(to); err != nil {
		return err
	}
	_, err := io.WriteString(to, recordEnd)
	return err
}

// Flush writes out what is buffered, and returns the first error since Reset.
func (w *Writer) Flush() error {
	if w.err == nil {
		w.err = w.out.Flush()
	}
	if w.err != nil {
		return fmt.Errorf("write WARC record: %w", w.err)
	}
	return nil
}
