package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/wire"
)

// Salvage writes a WARC of an archive's sound records, with a metadata record in place of each run of damaged ones.
// No record may be begun that cannot be ended, so it reads everything twice. It never looks for where a record
// might begin, since a page could forge that, and goes only by the log and the index.
func (x *Index) Salvage(ctx context.Context, source Source, w io.Writer) error {
	r, err := Open(ctx, x.store, source)
	if isDamage(err) {
		r, err = Open(ctx, x.store, withoutLog(source))
	}
	if err != nil {
		return err
	}
	defer r.Close()
	s := &salvage{Reader: r, index: x, out: w, base: int64(len(r.info))}
	if _, err := w.Write(r.info); err != nil {
		return err
	}
	for s.at < r.size-s.base {
		if err := s.step(); err != nil {
			return err
		}
	}
	return s.noteHole()
}

// withoutLog is for an archive whose log is damaged. Its sealed files do not depend on that.
func withoutLog(source Source) Source {
	return func(ctx context.Context) (Manifest, error) {
		m, err := source(ctx)
		if err == nil && m.Head.GetPosition() != nil {
			m.Head = proto.CloneOf(m.Head)
			m.Head.Position.Log = nil
		}
		return m, err
	}
}

// A salvage counts offsets from the end of the warcinfo record, as spans do.
type salvage struct {
	*Reader
	index    *Index
	out      io.Writer
	base, at int64
	lost     int64  // the bytes just before at
	missing  string // the object that was last found to be
}

// step deals with the rest of the sealed file, or the next unsealed records.
func (s *salvage) step() error {
	file, err := FileAt(s.ctx, s.store, s.files, s.at)
	if isDamage(s.damaged.Check(s.ctx, err)) { // a volume's list
		s.skipTo(fileEnd(s.files[slices.IndexFunc(s.files, func(f *wire.SealedFile) bool { return fileEnd(f) > s.at })]))
		return nil
	} else if err != nil {
		return err
	}
	if file != nil {
		return s.salvageFile(file)
	}
	if err := s.findSpans(s.at); err != nil && !isDamage(err) && !errors.Is(err, ErrThinned) { // Without its log, an archive looks thinned.
		return err
	} else if err != nil { // the log is damaged
		end := s.size - s.base
		if next := slices.IndexFunc(s.files, func(f *wire.SealedFile) bool { return f.Start > s.at }); next >= 0 {
			end = min(end, s.files[next].Start)
		}
		s.skipTo(end)
		return nil
	}
	first := slices.IndexFunc(s.spans, func(span *wire.Span) bool { return spanEnd(span) > s.at })
	end := spanEnd(s.spans[first+max(0, slices.IndexFunc(s.spans[first:], func(span *wire.Span) bool { return !span.Continued }))])
	return s.copyIfSound(end)
}

// copyIfSound writes the records up to an offset, or passes over them.
func (s *salvage) copyIfSound(end int64) error {
	err := s.copyTo(io.Discard, end)
	if isDamage(err) {
		s.skipTo(end)
		return nil
	}
	return s.keep(end, err)
}

func (s *salvage) keep(end int64, err error) error {
	if err == nil {
		err = s.noteHole()
	}
	if err == nil {
		if err = s.copyTo(s.out, end); isDamage(err) {
			err = fmt.Errorf("damaged since it was checked: %v", err) // and too late to pass over
		}
	}
	s.at = end
	return err
}

func (s *salvage) copyTo(w io.Writer, end int64) error {
	_, _ = s.Seek(s.base+s.at, io.SeekStart) // it fails only before the start
	_, err := io.CopyN(w, s.Reader, min(end, s.size-s.base)-s.at)
	return err
}

func (s *salvage) skipTo(end int64) { s.lost, s.at = s.lost+end-s.at, end }

// salvageFile turns to a damaged file's index. One checksum covers megabytes of it, so each page is then judged by its own.
func (s *salvage) salvageFile(file *wire.SealedFile) error {
	err := s.copyTo(io.Discard, fileEnd(file))
	if !isDamage(err) {
		return s.keep(fileEnd(file), err)
	}
	if file.Index != nil {
		if err := s.salvagePages(file); err != nil && !isDamage(err) {
			return err
		}
	}
	s.skipTo(fileEnd(file))
	return nil
}

func (s *salvage) salvagePages(file *wire.SealedFile) error {
	for row, err := range index.Each(s.index.tables.Rows(s.ctx, file.Index, index.NumberKey(index.ByOffset, s.base+s.at+1))) {
		if err != nil {
			return err
		}
		e := index.Decode(row.Value)
		if e.End() > s.size {
			break
		}
		if err := s.salvagePage(file, &e); err != nil {
			return err
		}
	}
	return nil
}

// salvagePage keeps all up to an entry's end if that is sound. Other programs put the request of the page
// before in between, so an imported capture is kept by itself too.
func (s *salvage) salvagePage(file *wire.SealedFile, e *index.Entry) error {
	record, start := e.Place(s.crawl), e.Offset-s.base
	kept, err := s.keepIfSound(file, start+e.Length, record)
	if err == nil && !kept && e.IsImported() && s.at < start {
		s.skipTo(start)
		kept, err = s.keepIfSound(file, start+e.Length, record)
	}
	if err != nil {
		return err
	} else if !kept {
		s.skipTo(start + e.Length)
	}
	if e.Trailing == 0 {
		return nil
	}
	return s.copyIfSound(e.End() - s.base)
}

// noteHole tells whoever gets the file what has just been left out.
func (s *salvage) noteHole() error {
	if s.lost == 0 {
		return nil
	}
	var h warc.Header
	h.Begin(warc.TypeMetadata, warc.NewID(), time.Now())
	h.Add("Content-Type", "application/warc-fields")
	w := warc.NewWriter(s.out)
	w.Write(&h, fmt.Appendf(nil, "damaged-offset: %d\r\ndamaged-bytes: %d\r\n", s.base+s.at-s.lost, s.lost))
	s.lost = 0
	return w.Flush()
}
