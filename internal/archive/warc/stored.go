package warc

// A body that is compressed already goes into its gzip member as it is, in what RFC 1951 calls non-compressed blocks.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
)

const blockBytes, blockHeaderBytes = math.MaxUint16, 5

// A Body follows the head of an HTTP message.
type Body struct {
	*io.SectionReader
	// Each calls see with the same bytes, in order, and at less cost.
	Each func(see func(piece []byte)) error
}

// A Splicer is a destination that need not keep a body, as long as the body itself lasts.
type Splicer interface {
	// Splice says that the next bytes to be written are those of r.
	Splice(r *io.SectionReader)
}

// Store is Stream for a body that is compressed already. Its gzip member has the
// headers compressed, and then the body as it is.
func (w *Writer) Store(h *Header, digest Digest, head string, body Body) {
	if w.out.err != nil {
		return
	}
	h.finish(int64(len(head))+body.Size(), digest)
	h.text = append(h.text, head...)
	w.begin(h.text, false)

	all := blocks{body.SectionReader}
	if to, ok := w.out.to.(Splicer); ok {
		to.Splice(io.NewSectionReader(all, 0, all.size()))
	}
	crc, at := crc32.ChecksumIEEE(h.text), int64(0)
	w.out.fail(body.Each(func(piece []byte) {
		for crc = crc32.Update(crc, crc32.IEEETable, piece); len(piece) > 0; {
			if at%blockBytes == 0 {
				w.out.Write(all.appendHeader(w.text[:0], at))
			}
			n := min(int64(len(piece)), blockBytes-at%blockBytes)
			w.out.Write(piece[:n])
			piece, at = piece[n:], at+n
		}
	}))
	end := append(appendBlockHeader(w.text[:0], len(recordEnd), true), recordEnd...)
	end = binary.LittleEndian.AppendUint32(end, crc32.Update(crc, crc32.IEEETable, end[blockHeaderBytes:]))
	w.out.Write(binary.LittleEndian.AppendUint32(end, uint32(at)+uint32(len(h.text)+len(recordEnd))))
}

func appendBlockHeader(to []byte, size int, final bool) []byte {
	if to = append(to, 0); final {
		to[len(to)-1] = 1
	}
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(to, uint16(size)), ^uint16(size))
}

// blocks are a body, with a header before each blockBytes of it.
type blocks struct{ body *io.SectionReader }

func (b blocks) size() int64 {
	return b.body.Size() + (b.body.Size()+blockBytes-1)/blockBytes*blockHeaderBytes
}

// appendHeader adds that of the block which begins at an offset of the body.
func (b blocks) appendHeader(to []byte, start int64) []byte {
	return appendBlockHeader(to, int(min(blockBytes, b.body.Size()-start)), false)
}

// ReadAt implements io.ReaderAt within the size.
func (b blocks) ReadAt(p []byte, offset int64) (read int, err error) {
	for n := 0; read < len(p) && err == nil; read, offset = read+n, offset+int64(n) {
		start, within := offset/(blockHeaderBytes+blockBytes)*blockBytes, offset%(blockHeaderBytes+blockBytes)
		if within < blockHeaderBytes {
			n = copy(p[read:], b.appendHeader(nil, start)[within:])
			continue
		}
		within -= blockHeaderBytes
		if n, err = b.body.ReadAt(p[read:min(len(p), read+int(blockBytes-within))], start+within); n > 0 && errors.Is(err, io.EOF) {
			err = nil
		}
	}
	return read, err
}

// Saving returns how many bytes a quick compression takes off a piece of a body.
func (w *Writer) Saving(piece []byte) int64 {
	var out counter
	trial := w.compressor(0)
	trial.Reset(&out)
	trial.Write(piece) // Nothing fails without a destination.
	trial.Close()
	return max(0, int64(len(piece))-out.n)
}
