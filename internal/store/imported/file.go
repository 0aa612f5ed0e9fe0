// Package imported is how the files of an import lie in the store: byte for byte, as pieces in their crawl's folder, with a list of them (list.go).
//
// The crawl's archive names parts of those pieces as it would extents, so a record is stored only once.
// The collector never touches them. They go when the crawl is deleted.
package imported

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// MaxFileBytes bounds the list of a file's pieces, which its readers hold in memory.
	MaxFileBytes = 256 << 30
	// patience is how long the store may fail before gigabytes are given up for it.
	patience = time.Minute
	// parallelPuts pieces are on their way while the next is filled.
	parallelPuts = 2
)

func patiently(ctx context.Context, call func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = wait.Retry(ctx, pack.IsDamage, func() error { err = call(ctx); return err }) // The last failure says more than the deadline.
	return err
}

// Twin returns where the second copy of a list lies. Without the lists no file could be found.
func Twin(list *wire.Ref) *wire.Ref {
	return &wire.Ref{Object: list.Object + ".twin", Length: list.Length, Crc: list.Crc}
}

func write(ctx context.Context, s store.Store, name string, m proto.Message) (*wire.Ref, error) {
	data, err := proto.Marshal(m)
	if err != nil {
		return nil, err
	}
	w := pack.NewWriter(name)
	ref := w.Section(data)
	return ref, patiently(ctx, func(ctx context.Context) error {
		return cmp.Or(w.Upload(ctx, s), store.Write(ctx, s, Twin(ref).Object, data))
	})
}

func read(ctx context.Context, s store.Store, ref *wire.Ref, into proto.Message) error {
	return patiently(ctx, func(ctx context.Context) error {
		data, err := pack.Read(ctx, s, ref)
		if pack.IsDamage(err) {
			data, err = pack.Read(ctx, s, Twin(ref))
		}
		if err == nil && proto.Unmarshal(data, into) != nil {
			err = &pack.Damage{Place: ref, Cause: pack.ErrDamaged}
		}
		return err
	})
}

// FilePrefix begins the names of the pieces of all attempts to store one of a crawl's files.
func FilePrefix(crawl string, number int64) string {
	return fmt.Sprintf("%s%06d-", pack.ImportPrefix(crawl), number)
}

// A File returns no byte that has not passed a checksum. It holds one piece in memory, and is not safe for concurrent use.
type File struct {
	ctx    context.Context
	store  store.Store
	pieces []*wire.Span

	held *wire.Span
	data []byte
}

// Open returns a File that is bound to ctx.
func Open(ctx context.Context, s store.Store, file *wire.ImportFile) (*File, error) {
	var list wire.LogEntry
	err := read(ctx, s, file.Pieces, &list)
	return &File{ctx: ctx, store: s, pieces: list.Spans}, err
}

func (f *File) pieceAt(offset int64) *wire.Span {
	i := sort.Search(len(f.pieces), func(i int) bool { return f.pieces[i].Start+f.pieces[i].Ref.Length > offset })
	if i == len(f.pieces) || offset < 0 {
		return nil
	}
	return f.pieces[i]
}

func (f *File) hold(piece *wire.Span) error {
	if f.held == piece {
		return nil
	}
	if f.held = nil; int64(cap(f.data)) < piece.Ref.Length {
		f.data = make([]byte, piece.Ref.Length)
	}
	f.data = f.data[:piece.Ref.Length]
	err := patiently(f.ctx, func(ctx context.Context) error { return pack.ReadInto(ctx, f.store, piece.Ref, f.data) })
	if err == nil {
		f.held = piece
	}
	return err
}

// Rest frees the File's memory until it is read again.
func (f *File) Rest() { f.held, f.data = nil, nil }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		piece := f.pieceAt(offset + int64(n))
		if piece == nil {
			return n, io.EOF
		} else if err := f.hold(piece); err != nil {
			return n, err
		}
		n += copy(p[n:], f.data[offset+int64(n)-piece.Start:])
	}
	return n, nil
}

// Spans returns those of the bytes between two offsets. They have no place in an archive yet.
func (f *File) Spans(from, to int64) (spans []*wire.Span, _ error) {
	for from < to {
		piece := f.pieceAt(from)
		ref := piece.Ref
		if offset, end := from-piece.Start, min(to-piece.Start, ref.Length); end-offset < ref.Length {
			if err := f.hold(piece); err != nil {
				return nil, err
			}
			ref = &wire.Ref{Object: ref.Object, Offset: offset, Length: end - offset, Crc: pack.Checksum(0, f.data[offset:end])}
		}
		spans, from = append(spans, &wire.Span{Ref: ref, Continued: true}), from+ref.Length
	}
	return spans, nil
}

// A Writer stores a stream in pieces. As a File, it has what was written before the last Flush.
type Writer struct {
	File
	name func(piece int) string
	next []byte
	size int64
	puts *contain.Group
	sane context.Context // ends when a put has failed
}

// NewWriter returns a Writer that is bound to ctx. It must be flushed, so that no upload outlasts it.
func NewWriter(ctx context.Context, s store.Store, name func(piece int) string) *Writer {
	return &Writer{File: File{ctx: ctx, store: s}, name: name}
}

// Size is the number of bytes written.
func (w *Writer) Size() int64 { return w.size }

// Write implements io.Writer.
func (w *Writer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if w.next == nil && len(w.pieces) > 0 {
			w.next = make([]byte, 0, pack.SpanBytes)
		}
		n := min(len(rest), pack.SpanBytes-len(w.next))
		w.next, w.size, rest = append(w.next, rest[:n]...), w.size+int64(n), rest[n:]
		if len(w.next) == pack.SpanBytes {
			if w.put(); w.sane.Err() != nil {
				return 0, context.Cause(w.sane)
			}
		}
	}
	return len(p), nil
}

func (w *Writer) put() {
	if w.puts == nil {
		w.puts, w.sane = contain.WithContext(w.ctx)
		w.puts.SetLimit(parallelPuts)
	}
	piece, ctx := pack.NewWriter(w.name(len(w.pieces))), w.sane
	w.pieces = append(w.pieces, &wire.Span{Start: w.size - int64(len(w.next)), Ref: piece.Section(w.next)})
	w.next = nil
	w.puts.Go(func() error {
		return patiently(ctx, func(ctx context.Context) error { return piece.Upload(ctx, w.store) })
	})
}

// Flush returns nil once all that was written is stored. After an error the Writer is of no use.
func (w *Writer) Flush() error {
	if len(w.next) > 0 {
		w.put()
	}
	if w.puts == nil {
		return nil
	}
	defer func() { w.puts = nil }()
	return w.puts.Wait()
}

// Store reads a file to its end, and notes in it where that lies and what it is. The names of its objects begin with a prefix that is new.
func Store(ctx context.Context, s store.Store, prefix string, content io.Reader, file *wire.ImportFile) error {
	w, digest := NewWriter(ctx, s, func(piece int) string { return fmt.Sprintf("%s.%05d", prefix, piece) }), sha256.New()
	_, err := io.CopyBuffer(io.MultiWriter(w, digest), content, make([]byte, 256<<10))
	if err = cmp.Or(err, w.Flush()); err == nil && w.size > 0 {
		file.Size, file.Sha256 = w.size, digest.Sum(nil)
		file.Pieces, err = write(ctx, s, prefix+".pieces", &wire.LogEntry{Spans: w.pieces})
	}
	return err
}
