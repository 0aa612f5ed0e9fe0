// Package pack is the format of the objects that commits name.
//
// A pack is sections laid end to end, with no header and no index: a section is
// known only by the wire.Ref that a head or a log holds for it. Each is
// checksummed by itself, so damage to one crawl's section never touches another's.
package pack

import (
	"cmp"
	"context"
	"encoding/binary"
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
const Prefix = store.SweptPrefix

// SpanBytes is the most that a span of records may hold.
const SpanBytes = 4 << 20

// LargeBytes is the size above which a page's records, or those of a crawl's commit, are
// uploaded as an extent, so that no other crawl waits for them.
const LargeBytes = 1 << 20

// Name returns the name for a new object. Names sort by generation. An object
// that will take long to be committed may be given a generation yet to come.
func Name(generation int64, unique string) string {
	return fmt.Sprintf("%s%08d/%s", Prefix, generation, unique)
}

// Generation returns the generation in which an object was named, or 0, which
// lies below every floor, if neither Name nor ExtentName made the name.
func Generation(name string) int64 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, Prefix), "/")
	if IsExtent(name) {
		_, digits, _ = strings.Cut(name, extentMark)
		digits, _, _ = strings.Cut(digits, "-")
	}
	generation, _ := strconv.ParseInt(digits, 10, 64)
	return generation
}

// Checksum extends crc, which starts at 0, over data.
func Checksum(crc uint32, data []byte) uint32 {
	return crc32.Update(crc, crc32.MakeTable(crc32.Castagnoli), data)
}

// AppendChecksum ends a small object, which no wire.Ref describes, with its own checksum.
func AppendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, Checksum(0, data))
}

// CutChecksum undoes AppendChecksum, and reports whether the checksum is right.
func CutChecksum(stored []byte) (data []byte, ok bool) {
	n := len(stored) - crc32.Size
	if n < 0 || Checksum(0, stored[:n]) != binary.LittleEndian.Uint32(stored[n:]) {
		return nil, false
	}
	return stored[:n], true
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

// A Run is whole WARC records, at most SpanBytes of them, and their entries for the archive's index.
type Run struct{ Records, Entries []byte }

// Size is how much the run adds to a pack.
func (r Run) Size() int64 { return int64(len(r.Records) + len(r.Entries)) }

// Records adds runs, and returns spans that have no place in an archive yet.
func (w *Writer) Records(runs []Run) (spans []*wire.Span) {
	for _, runs := range inSpans(runs) {
		spans = append(spans, w.Spans(runs)...)
	}
	return spans
}

// inSpans divides runs into lists that each fit in a span.
func inSpans(runs []Run) (lists [][]Run) {
	for len(runs) > 0 {
		n, size := 1, len(runs[0].Records)
		for n < len(runs) && size+len(runs[n].Records) <= SpanBytes {
			size += len(runs[n].Records)
			n++
		}
		lists, runs = append(lists, runs[:n]), runs[n:]
	}
	return lists
}

func (w *Writer) sectionOf(runs []Run, part func(Run) []byte) *wire.Ref {
	chunks := make([][]byte, len(runs))
	for i, run := range runs {
		chunks[i] = part(run)
	}
	return w.Section(chunks...)
}

// Spans adds one span for each list of runs. All their records come first and then all
// their entries, so that a reader can Join them, and get both with one read.
func (w *Writer) Spans(lists ...[]Run) []*wire.Span {
	spans := make([]*wire.Span, len(lists))
	for i, runs := range lists {
		spans[i] = &wire.Span{Ref: w.sectionOf(runs, func(r Run) []byte { return r.Records })}
	}
	for i, runs := range lists {
		if entries := w.sectionOf(runs, func(r Run) []byte { return r.Entries }); entries.Length > 0 {
			entries.Object, spans[i].Entries = "", entries
		}
	}
	return spans
}

// Entries returns where a span's entries lie, or nil if it has none.
func Entries(span *wire.Span) *wire.Ref {
	if span.Entries == nil {
		return nil
	}
	return &wire.Ref{Object: cmp.Or(span.Entries.Object, span.Ref.Object), Offset: span.Entries.Offset, Length: span.Entries.Length, Crc: span.Entries.Crc}
}

// AppendObjects adds those in which a span's records and entries lie.
func AppendObjects(names []string, span *wire.Span) []string {
	if apart := span.Entries.GetObject(); apart != "" {
		names = append(names, apart)
	}
	return append(names, span.Ref.Object)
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
