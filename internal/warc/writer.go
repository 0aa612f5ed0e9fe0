package warc

import (
	"bufio"
	"crypto/sha1"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/harborlight/fairshare/internal/deflate"
)

const (
	recordEnd = "\r\n\r\n"

	// The longer a text, the more a fast search loses against gzip's default. Records
	// above shortBytes get a thorough one, which keeps the loss under 15%.
	shortBytes = deflate.MaxBytes
	longLevel  = 5

	// outputBytes lets the records of an ordinary page leave in one write.
	outputBytes = 64 << 10
)

// A Writer compresses records. It holds a megabyte or two, so reuse it. An error
// sticks until Reset, and Flush reports it.
type Writer struct {
	out   *bufio.Writer
	short deflate.Encoder
	long  *gzip.Writer // made when first needed
	err   error
}

// NewWriter returns a Writer that writes to w.
func NewWriter(w io.Writer) *Writer {
	return &Writer{out: bufio.NewWriterSize(w, outputBytes)}
}

// Reset makes w write to another destination.
func (w *Writer) Reset(to io.Writer) {
	w.out.Reset(to)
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
	if int64(len(h.text)+len(recordEnd))+size <= shortBytes {
		w.short.Reset()
		if w.err = writeRecord(&w.short, h, copyBlock); w.err == nil {
			_, w.err = w.out.Write(w.short.AppendMember(w.out.AvailableBuffer()))
		}
		return
	}
	if w.long == nil {
		w.long, _ = gzip.NewWriterLevel(nil, longLevel) // It fails only for an unknown level.
	}
	w.long.Reset(w.out)
	if w.err = writeRecord(w.long, h, copyBlock); w.err == nil {
		w.err = w.long.Close()
	}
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
