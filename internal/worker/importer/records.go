package importer

// This file finds the records in a file. It never looks for where one might begin, since a page could forge that.

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/harborlight/fairshare/internal/archive/index"
)

const (
	// A file may unpack to so many times its size, and freeBytes more.
	maxRatio, freeBytes = 100, 64 << 20
	bufferBytes         = 256 << 10
)

var errBomb = fmt.Errorf("the file unpacks to more than %d times its size", maxRatio)

// A cursor is a wire.ImportCursor.
type cursor struct{ part, offset, records, unpacked int64 }

// A stretch is whole records, each in a gzip member of its own: in the file, or among the copies.
type stretch struct {
	copied   bool
	from, to int64
}

// A reader goes through one file. A record that is a gzip member already stays where it is, and any other is copied into one.
type reader struct {
	file    *io.SectionReader
	copies  io.Writer
	foreign index.Foreign
	// found takes a record, its entry if it is a capture, and where the next begins. All copies so far have been written.
	found func(stretch, *index.Entry, cursor) error
	// broken is told of what is passed over. Its error, which is that of the store if that was the cause, ends the reading.
	broken func(problem string) error
	// pace is called after each piece of work, with its size.
	pace func(bytes int) error

	at     cursor
	within string // the name of the part
	copied int64
	member gzip.Reader
	packer *gzip.Writer
}

// read goes from the cursor to the end.
func (r *reader) read() error {
	var magic [2]byte
	if _, err := r.file.ReadAt(magic[:], 0); err != nil || string(magic[:]) != "PK" {
		return r.report(r.readStored(r.file))
	}
	parts, err := r.listParts()
	if err != nil {
		return r.broken("it is no whole WACZ: " + err.Error())
	}
	for ; r.at.part < int64(len(parts)) && r.spend(0) == nil; r.at = (cursor{part: r.at.part + 1, unpacked: r.at.unpacked}) {
		if err := r.report(r.readPart(parts[r.at.part])); err != nil {
			return err
		}
	}
	return r.pace(0)
}

func (r *reader) report(err error) error {
	if err == nil {
		return nil
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		err = index.ErrCutShort
	}
	place := fmt.Sprint("at byte ", r.at.offset)
	if r.at.records > 0 {
		place = fmt.Sprintf("%d records after byte %d", r.at.records, r.at.offset)
	}
	if r.within != "" {
		place += " of " + r.within
	}
	return r.broken(place + ": " + err.Error())
}

// spend counts unpacked bytes.
func (r *reader) spend(bytes int) error {
	if r.at.unpacked += int64(bytes); r.at.unpacked > freeBytes+maxRatio*r.file.Size() {
		return errBomb
	}
	return r.pace(bytes)
}

// readStored reads a WARC that lies in the file as it is.
func (r *reader) readStored(warc *io.SectionReader) error {
	_, base, _ := warc.Outer()
	rest := func() io.Reader { return io.NewSectionReader(warc, r.at.offset, warc.Size()-r.at.offset) }
	source := &counter{Reader: rest(), n: r.at.offset}
	packed := bufio.NewReaderSize(source, bufferBytes)
	if !isGzip(packed) || r.at.records > 0 {
		return r.copyRecords(rest(), true)
	}
	for text := bufio.NewReader(nil); ; {
		if err := r.member.Reset(packed); err != nil {
			return unlessEOF(err)
		}
		r.member.Multistream(false)
		text.Reset(&counter{Reader: &r.member, count: r.spend})
		start := r.at
		e, err := r.foreign.Read(text, io.Discard)
		if (err == nil || index.IsUnusable(err)) && index.BeginsRecord(text) || err == index.ErrCutShort && start.offset == 0 {
			r.at = start // It was not compressed record by record.
			return r.copyRecords(rest(), true)
		}
		junk, end := io.Copy(io.Discard, text)
		if end != nil && end != gzip.ErrChecksum {
			return end
		} else if err = cmp.Or(end, err); err == nil && junk > 0 {
			err = index.ErrLength
		}
		next := source.n - int64(packed.Buffered())
		if err == nil {
			r.at.offset = next
			err = r.found(stretch{false, base + start.offset, base + next}, e, r.at)
		} else {
			err = r.report(unlessEOF(err))
		}
		if r.at.offset = next; err != nil {
			return err
		}
	}
}

// copyRecords reads a WARC from the cursor's offset on. Unless that is plain and seekable, it can only go on after a crash by counting records.
func (r *reader) copyRecords(warc io.Reader, seekable bool) error {
	start, packed := r.at, bufio.NewReaderSize(warc, bufferBytes)
	unpacked := &counter{Reader: packed, count: r.spend}
	if isGzip(packed) {
		if err := r.member.Reset(packed); err != nil {
			return err
		}
		unpacked.Reader, seekable = &r.member, false
	}
	text := bufio.NewReader(unpacked)
	for r.at.records = 0; r.at.records < start.records; r.at.records++ {
		if _, err := r.foreign.Read(text, io.Discard); err != nil && !index.IsUnusable(err) {
			return err
		}
	}
	for {
		copied, e, err := r.copyRecord(text)
		unusable := index.IsUnusable(err)
		if unusable {
			err = r.report(err)
		}
		if err != nil {
			return unlessEOF(err)
		}
		if r.at.records++; seekable {
			r.at.offset, r.at.records = start.offset+unpacked.n-int64(text.Buffered()), 0
			start.unpacked = r.at.unpacked
		}
		if unusable {
			continue
		} else if err := r.found(copied, e, cursor{r.at.part, r.at.offset, r.at.records, start.unpacked}); err != nil {
			return err
		}
	}
}

func (r *reader) copyRecord(text *bufio.Reader) (stretch, *index.Entry, error) {
	if r.packer == nil {
		r.packer, _ = gzip.NewWriterLevel(nil, 3) // It fails only for an unknown level.
	}
	from := r.copied
	r.packer.Reset(writerFunc(func(p []byte) (int, error) {
		r.copied += int64(len(p))
		return r.copies.Write(p)
	}))
	e, err := r.foreign.Read(text, r.packer)
	if err == nil || index.IsUnusable(err) {
		err = cmp.Or(r.packer.Close(), err)
	}
	return stretch{true, from, r.copied}, e, err
}

func isGzip(r *bufio.Reader) bool {
	magic, _ := r.Peek(2) // The next read meets the error again.
	return string(magic) == "\x1f\x8b"
}

func unlessEOF(err error) error {
	if err == io.EOF {
		return nil
	}
	return err
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// A counter counts what is read through it, and keeps its first error.
type counter struct {
	io.Reader
	count func(bytes int) error // may be nil
	n     int64
	err   error
}

func (c *counter) Read(p []byte) (n int, _ error) {
	if c.err != nil {
		return 0, c.err
	}
	n, c.err = c.Reader.Read(p)
	if c.n += int64(n); c.count != nil {
		c.err = cmp.Or(c.count(n), c.err)
	}
	return n, c.err
}
