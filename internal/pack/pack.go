// Package pack is the format of the objects that commits name.
//
// A pack is sections laid end to end, with no header and no index: a section is
// known only by the wire.Ref that a head or a log holds for it. Each is
// checksummed by itself, so damage to one crawl's section never touches another's.
package pack

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"sort"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// Prefix begins the name of every object that the garbage collector looks after.
const Prefix = "data/"

// SpanBytes is the most that a span of records may hold.
const SpanBytes = 4 << 20

// Name returns the name for a new object. Names sort by generation. An object
// that will take long to be committed may be given a generation yet to come.
func Name(generation int64, unique string) string {
	return fmt.Sprintf("%s%08d/%s", Prefix, generation, unique)
}

// Generation returns the generation in which an object was named, or 0, which
// lies below every floor, if Name did not make the name.
func Generation(name string) int64 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, Prefix), "/")
	generation, _ := strconv.ParseInt(digits, 10, 64)
	return generation
}

// Checksum extends crc, which starts at 0, over data.
func Checksum(crc uint32, data []byte) uint32 {
	return crc32.Update(crc, crc32.MakeTable(crc32.Castagnoli), data)
}

// A Writer lays out one pack. It refers to the bytes that it is given rather
// than copying them, so they must not change before Upload has returned.
type Writer struct {
	name   string
	chunks [][]byte
	ends   []int64 // ends[i] is the offset just past chunks[i]
}

// NewWriter starts a pack that will be stored under name.
func NewWriter(name string) *Writer { return &Writer{name: name} }

// Size is the number of bytes added so far.
func (w *Writer) Size() int64 {
	if len(w.ends) == 0 {
		return 0
	}
	return w.ends[len(w.ends)-1]
}

// Section adds chunks as one section.
func (w *Writer) Section(chunks ...[]byte) *wire.Ref {
	ref := &wire.Ref{Object: w.name, Offset: w.Size()}
	for _, chunk := range chunks {
		ref.Length += int64(len(chunk))
		ref.Crc = Checksum(ref.Crc, chunk)
		w.chunks = append(w.chunks, chunk)
		w.ends = append(w.ends, ref.Offset+ref.Length)
	}
	return ref
}

// Records adds runs of whole WARC records, none longer than SpanBytes, and
// returns spans that have no place in an archive yet.
func (w *Writer) Records(runs [][]byte) []*wire.Span {
	var spans []*wire.Span
	for len(runs) > 0 {
		n, size := 1, len(runs[0])
		for n < len(runs) && size+len(runs[n]) <= SpanBytes {
			size += len(runs[n])
			n++
		}
		spans = append(spans, &wire.Span{Ref: w.Section(runs[:n]...)})
		runs = runs[n:]
	}
	return spans
}

// ReadAt implements io.ReaderAt over the pack's bytes.
func (w *Writer) ReadAt(p []byte, offset int64) (int, error) {
	read := 0
	i := sort.Search(len(w.ends), func(i int) bool { return w.ends[i] > offset })
	for ; read < len(p) && i < len(w.chunks); i++ {
		start := w.ends[i] - int64(len(w.chunks[i]))
		read += copy(p[read:], w.chunks[i][offset+int64(read)-start:])
	}
	if read < len(p) {
		return read, io.EOF
	}
	return read, nil
}

// Upload stores the pack, unless it is empty. It may be repeated after an error.
func (w *Writer) Upload(ctx context.Context, s store.Store) error {
	if w.Size() == 0 {
		return nil
	}
	return s.Put(ctx, w.name, w, w.Size())
}

// A Splitter checksums a stream too long for memory, SpanBytes at a time.
type Splitter struct {
	size int64
	crcs []uint32
}

// Write implements io.Writer, and never fails.
func (s *Splitter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		used := int(s.size % SpanBytes)
		if used == 0 {
			s.crcs = append(s.crcs, 0)
		}
		n, last := min(len(rest), SpanBytes-used), len(s.crcs)-1
		s.crcs[last] = Checksum(s.crcs[last], rest[:n])
		s.size += int64(n)
		rest = rest[n:]
	}
	return len(p), nil
}

// Size is the number of bytes written.
func (s *Splitter) Size() int64 { return s.size }

// Checksums returns one checksum for each SpanBytes written, and one for the rest.
func (s *Splitter) Checksums() []uint32 { return s.crcs }

// Split returns the spans of a run of records that a Splitter has seen and that
// lies in the store at offset. Their starts count from the beginning of the run.
func Split(object string, offset, length int64, crcs []uint32) []*wire.Span {
	spans := make([]*wire.Span, len(crcs))
	for i, crc := range crcs {
		start := int64(i) * SpanBytes
		spans[i] = &wire.Span{
			Start:     start,
			Ref:       &wire.Ref{Object: object, Offset: offset + start, Length: min(SpanBytes, length-start), Crc: crc},
			Continued: i < len(crcs)-1,
		}
	}
	return spans
}
