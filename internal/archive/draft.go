package archive

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha1"
	"errors"
	"hash"
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
)

// A draft is an object of a file's own, which exists only as the store reads it. Each reading of a
// span is checked against its checksum, so all yield the same bytes, and the
// digests, which see each byte once, describe whichever try the store keeps.
type draft struct {
	ctx    context.Context
	sealer Sealer
	info   []byte
	spans  []*wire.Span // all of the file's, or that run of them whose copies the object has
	copied []*wire.Span // those that lie in packs, with their starts counted from the end of info
	size   int64

	entries *sync.Map // by a span's Ref, once they have been read

	mu            sync.Mutex
	current, next *window   // the next is read while the current one is sent
	digested      int64     // bytes of the file
	md5, sha1     hash.Hash // nil unless the object is the whole file
	blocks        pack.Splitter
	whole         *digester // of the crawl's WARC; nil if its state at the file's start is not known
}

func newDraft(ctx context.Context, s Sealer, info []byte, spans []*wire.Span) *draft {
	d := &draft{ctx: ctx, sealer: s, info: info, spans: spans, entries: new(sync.Map)}
	for _, span := range spans {
		if !inExtent(span) {
			d.copied = append(d.copied, &wire.Span{Start: d.size, Ref: span.Ref, Entries: span.Entries})
			d.size += span.Ref.Length
		}
	}
	d.size += int64(len(info))
	return d
}

// storeWhole uploads a file that has no extents, and makes its checksums on the way. It carries
// on the digests of the crawl's WARC, which begins with opening, if they are known.
func (d *draft) storeWhole(file *wire.SealedFile, opening []byte, before *wire.Digests) (err error) {
	if d.md5, d.sha1 = md5.New(), sha1.New(); file.Start == 0 {
		d.whole, _ = newDigester(nil)
		d.whole.Write(opening)
	} else if before != nil {
		if d.whole, err = newDigester(before); err != nil {
			return err
		}
	}
	if err := d.sealer.Store.Put(d.ctx, file.Object, d, d.size); err != nil {
		return err
	}
	// A store that read out of order has left some bytes unhashed.
	if _, err := io.Copy(io.Discard, io.NewSectionReader(d, d.digested, d.size-d.digested)); err != nil {
		return err
	}
	file.Md5, file.Sha1, file.Crcs = d.md5.Sum(nil), d.sha1.Sum(nil), d.blocks.Checksums()
	if d.whole != nil {
		file.Digests = d.whole.state()
	}
	return nil
}

// storeWithLayout uploads a file's own objects and its layout. Each object fits in memory, so no span is read twice.
func (d *draft) storeWithLayout(file *wire.SealedFile) error {
	file.Layout = new(wire.Layout)
	var places []*wire.Span
	for n, info, rest := 0, d.info, d.spans; len(rest) > 0; n, info = n+1, nil {
		own := newDraft(d.ctx, d.sealer, info, firstInMemory(rest, int64(len(info))))
		own.entries, rest = d.entries, rest[len(own.spans):]
		name := ownObject(file, n)
		if err := d.sealer.Store.Put(d.ctx, name, own, own.size); err != nil {
			return err
		}
		places = append(places, own.places(name)...)
	}
	calls, ctx := contain.WithContext(d.ctx)
	calls.SetLimit(parallelReads)
	calls.Go(func() error { return storeLayout(ctx, d.sealer.Store, file, places) })
	for _, span := range d.spans {
		if ref := pack.Entries(span); ref != nil && inExtent(span) && ctx.Err() == nil {
			calls.Go(func() error {
				entries, err := pack.Read(ctx, d.sealer.Store, ref)
				if err == nil {
					d.entries.Store(span.Ref, entries)
				}
				return unlessDamage(err)
			})
		}
	}
	return cmp.Or(calls.Wait(), d.ctx.Err())
}

// firstInMemory returns the first spans, whose copies fit in wholeBytes beside so many other bytes.
// They end where a record does, so they pass that size if their first copied record does.
func firstInMemory(spans []*wire.Span, beside int64) []*wire.Span {
	var copied int64
	whole := 0 // spans, up to the end of a record, with something to copy among them
	for i, span := range spans {
		if !inExtent(span) {
			copied += span.Ref.Length
		}
		if !inExtent(span) && beside+copied > wholeBytes && whole > 0 {
			return spans[:whole]
		}
		if !span.Continued && copied > 0 {
			whole = i + 1
		}
	}
	return spans
}

// places returns where the draft's spans lie once it is stored under a name.
func (d *draft) places(name string) []*wire.Span {
	places, offset := make([]*wire.Span, len(d.spans)), int64(len(d.info))
	for i, span := range d.spans {
		if places[i] = (&wire.Span{Start: span.Start, Ref: span.Ref}); !inExtent(span) {
			places[i].Ref = &wire.Ref{Object: name, Offset: offset, Length: span.Ref.Length, Crc: span.Ref.Crc}
			offset += span.Ref.Length
		}
	}
	return places
}

// storeIndex returns nil if any entries are missing or damaged. Whoever needs the index then makes it from the file.
func (d *draft) storeIndex(name string, base int64) (*wire.Ref, error) {
	batch := index.NewBatch(base + d.spans[0].Start)
	for _, run := range wholeRuns(d.spans) {
		entries, ok := d.entries.LoadAndDelete(run[len(run)-1].Ref)
		if ok {
			d.sealer.Compute(func() { ok = addRun(batch, base, run, entries.([]byte)) == nil })
		}
		if !ok {
			return nil, nil
		}
	}
	return index.NewWriter(d.ctx, d.sealer.Store, name, d.sealer.Compute).Write(batch.AllRows()...)
}

// ReadAt implements io.ReaderAt.
func (d *draft) ReadAt(p []byte, offset int64) (read int, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for read < len(p) {
		data, err := d.from(offset)
		if err != nil {
			return read, err
		}
		n := copy(p[read:], data)
		if d.md5 != nil && offset <= d.digested && d.digested < offset+int64(n) {
			d.digest(data[d.digested-offset:])
		}
		read, offset = read+n, offset+int64(n)
	}
	return read, nil
}

// from returns some of the file's bytes, from offset on.
func (d *draft) from(offset int64) ([]byte, error) {
	if offset >= d.size {
		return nil, io.EOF
	}
	if offset < int64(len(d.info)) {
		return d.info[offset:], nil
	}
	at := offset - int64(len(d.info))
	if !d.current.holds(at) {
		if err := d.moveWindow(at); err != nil {
			return nil, err
		}
	}
	data := d.current.data[at-d.current.start:]
	return data[:min(len(data), digestBytes)], nil
}

// A window is a run of whole spans. Its data and err may be used once it is done.
type window struct {
	start int64
	data  []byte
	done  chan struct{}
	err   error
}

func (w *window) end() int64 { return w.start + int64(len(w.data)) }

func (w *window) holds(at int64) bool { return w != nil && w.start <= at && at < w.end() }

func (d *draft) moveWindow(at int64) error {
	var spare []byte
	if d.current != nil {
		spare = d.current.data
	}
	w := d.next
	if !w.holds(at) {
		w, spare = d.read(at, spare), nil
	}
	d.current, d.next = nil, nil
	if <-w.done; w.err != nil {
		return w.err
	}
	if d.current = w; w.end() < spanEnd(d.copied[len(d.copied)-1]) {
		d.next = d.read(w.end(), spare)
	}
	return nil
}

// read starts filling a window, in buffer's memory, from the span that holds at.
func (d *draft) read(at int64, buffer []byte) *window {
	spans := d.copied
	if d.size > wholeBytes {
		spans = spans[sort.Search(len(spans), func(i int) bool { return spanEnd(spans[i]) > at }):]
		spans = spans[:sort.Search(len(spans), func(i int) bool { return spanEnd(spans[i]) > spans[0].Start+pack.SpanBytes })]
	}
	start := spans[0].Start
	length := int(spanEnd(spans[len(spans)-1]) - start)
	w := &window{start: start, data: slices.Grow(buffer[:0], length)[:length], done: make(chan struct{})}
	contain.Go(func() {
		defer close(w.done)
		reads, ctx := contain.WithContext(d.ctx)
		reads.SetLimit(parallelReads)
		for _, span := range spans {
			reads.Go(func() error {
				if err := ctx.Err(); err != nil { // another read has failed, so the rest are of no use
					return err
				}
				err := d.readSpan(ctx, span, w.data[span.Start-start:spanEnd(span)-start])
				if isDamage(err) {
					return damageError{err, d.spans[slices.IndexFunc(d.spans, func(s *wire.Span) bool { return s.Ref == span.Ref })].Start}
				}
				return err
			})
		}
		w.err = reads.Wait()
	})
	return w
}

// readSpan reads a span's records into data, and keeps its entries unless they are damaged. One read nearly always gets both.
func (d *draft) readSpan(ctx context.Context, span *wire.Span, data []byte) error {
	s, ref := d.sealer.Store, pack.Entries(span)
	if ref == nil {
		return pack.ReadInto(ctx, s, span.Ref, data)
	}
	entries := make([]byte, ref.Length)
	var err error
	if pack.Adjoin(span.Ref, ref) {
		err = pack.ReadInto(ctx, s, pack.JoinRefs(span.Ref, ref), data, entries)
	} else {
		err = errors.Join(pack.ReadInto(ctx, s, span.Ref, data), pack.ReadInto(ctx, s, ref, entries))
	}
	if errors.Is(err, pack.ErrDamaged) {
		return pack.ReadInto(ctx, s, span.Ref, data)
	}
	if err == nil {
		d.entries.Store(span.Ref, entries)
	}
	return err
}

// digest takes the file's next bytes, which lie all in its warcinfo record or all after it.
func (d *draft) digest(data []byte) {
	d.sealer.Compute(func() {
		d.md5.Write(data)
		d.sha1.Write(data)
		if d.digested >= int64(len(d.info)) {
			d.blocks.Write(data)
			if d.whole != nil {
				d.whole.Write(data)
			}
		}
	})
	d.digested += int64(len(data))
}
