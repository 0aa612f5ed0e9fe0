package archive

// This file judges the records of a damaged file one by one, by gzip's checksums.

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// keepIfSound writes the records up to an offset, of which one is the last, if their own checksums hold. They may lie in several objects.
func (s *salvage) keepIfSound(file *wire.SealedFile, end int64, last index.Place) (kept bool, _ error) {
	spans, err := cachedSpans(s.ctx, s.store, s.index.cache, file)
	if err != nil {
		return false, err
	}
	var small bytes.Buffer
	sum := crc32.NewIEEE()
	for try := 0; !kept && try < 2; try++ { // They may have been garbled on their way.
		small.Reset()
		sum.Reset()
		echo := io.Writer(&small)
		if end-s.at > pack.SpanBytes {
			echo = sum
		}
		if kept, err = s.check(s.unchecked(spans, end), echo, end-s.at-last.Length, last); err != nil {
			return false, err
		}
	}
	if !kept {
		return false, nil
	} else if err = s.noteHole(); err == nil && small.Len() > 0 {
		_, err = small.WriteTo(s.out)
	} else if err == nil {
		again, raw := crc32.NewIEEE(), s.unchecked(spans, end)
		defer raw.Close()
		if _, err = io.Copy(io.MultiWriter(s.out, again), raw); raw.err != nil || again.Sum32() != sum.Sum32() {
			err = fmt.Errorf("a record has changed since it was checked: %v", err) // and it is too late to pass over it
		}
	}
	s.at = end
	return true, err
}

// check reports whether raw is sound records, of which a certain one follows so many bytes. It fails only if the store does.
func (s *salvage) check(raw *uncheckedReader, echo io.Writer, before int64, last index.Place) (bool, error) {
	defer raw.Close()
	all, own := io.TeeReader(raw, echo), !pack.IsImported(spanAt(raw.spans, raw.at).GetRef().GetObject())
	sound := warc.UnpacksFrom(io.LimitReader(all, before), own, nil) && warc.UnpacksFrom(all, own, last.Names) && raw.at == raw.end
	if raw.err != nil && !errors.Is(raw.err, store.ErrNotFound) && !errors.Is(raw.err, io.ErrUnexpectedEOF) && !errors.Is(raw.err, pack.ErrDamaged) {
		return false, raw.err
	}
	return sound, nil
}

// An uncheckedReader reads some bytes of a sealed file's spans, whatever their checksums say.
type uncheckedReader struct {
	salvage *salvage
	spans   []*wire.Span
	at, end int64
	body    io.ReadCloser
	left    int64 // of body
	err     error
}

func (s *salvage) unchecked(spans []*wire.Span, end int64) *uncheckedReader {
	return &uncheckedReader{salvage: s, spans: spans, at: s.at, end: end}
}

func (u *uncheckedReader) Read(p []byte) (n int, _ error) {
	if u.at == u.end {
		return 0, io.EOF
	} else if u.err == nil && u.left == 0 {
		u.err = u.open()
	}
	if u.err == nil {
		n, u.err = io.ReadFull(u.body, p[:min(int64(len(p)), u.left)])
		u.at, u.left = u.at+int64(n), u.left-int64(n)
	}
	if u.err == io.EOF {
		u.err = io.ErrUnexpectedEOF
	}
	return n, u.err
}

func (u *uncheckedReader) open() error {
	u.Close()
	s, span := u.salvage, spanAt(u.spans, u.at)
	if span == nil || span.Ref.Object == s.missing {
		return store.ErrNotFound
	}
	length := min(u.end, spanEnd(span)) - u.at
	body, err := s.store.Get(s.ctx, span.Ref.Object, span.Ref.Offset+u.at-span.Start, length)
	if errors.Is(err, store.ErrNotFound) {
		s.missing = span.Ref.Object
	} else if err == nil {
		u.body, u.left = body, length
	}
	return err
}

func (u *uncheckedReader) Close() {
	if u.body != nil {
		u.body.Close()
	}
	u.body = nil
}
