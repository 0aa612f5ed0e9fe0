package warc

import (
	"bufio"
	"crypto/sha1"
	"fmt"
	"io"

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
	out         *bufio.Writer
	short, long *gzip.Writer // made when first needed
	sent        counter      // of out
	err         error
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
