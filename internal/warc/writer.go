package warc

import (
	"bufio"
	"crypto/sha1"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"github.com/klauspost/compress/gzip"
)

const (
	recordEnd = "\r\n\r\n"

	// The longer a text, the more a fast level loses against gzip's default.
	// These keep the loss under 15% (journal/warc-compression-levels.md).
	shortBlockBytes = 48 << 10
	shortLevel      = 3
	longLevel       = 5

	// outputBytes lets the records of an ordinary page leave in one write.
	outputBytes = 64 << 10
)

// A Writer compresses records. It holds a megabyte or two, so reuse it. An error
// sticks until Reset, and Flush reports it.
type Writer struct {
	out         *bufio.Writer
	compressors [longLevel + 1]*gzip.Writer // by level, made when first needed
	err         error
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
	member := w.beginMember(size)
	// The compressor's errors stick too: Close reports those of the writes.
	member.Write(h.text)
	if w.err = copyBlock(member); w.err == nil {
		member.Write([]byte(recordEnd))
		w.err = member.Close()
	}
}

func (w *Writer) beginMember(blockBytes int64) *gzip.Writer {
	level := shortLevel
	if blockBytes > shortBlockBytes {
		level = longLevel
	}
	if w.compressors[level] == nil {
		w.compressors[level], _ = gzip.NewWriterLevel(nil, level) // It fails only for an unknown level.
	}
	w.compressors[level].Reset(w.out)
	return w.compressors[level]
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

// appendStored appends data as a gzip member that is not compressed.
func appendStored(member, data []byte) []byte {
	member = append(member, 0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff)
	for rest, final := data, byte(0); final == 0; {
		n := min(len(rest), math.MaxUint16)
		if n == len(rest) {
			final = 1
		}
		member = append(member, final, byte(n), byte(n>>8), ^byte(n), ^byte(n>>8))
		member, rest = append(member, rest[:n]...), rest[n:]
	}
	member = binary.LittleEndian.AppendUint32(member, crc32.ChecksumIEEE(data))
	return binary.LittleEndian.AppendUint32(member, uint32(len(data)))
}
