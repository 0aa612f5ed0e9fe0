package importer

// This file finds the records in a file. It never looks for where one might begin, since a page could forge that.

import (
	"archive/tar"
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/mikelolasagasti/xz"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
)

const (
	// A file may unpack to so many times its size, and freeBytes more.
	maxRatio, freeBytes = 100, 64 << 20
	bufferBytes         = 256 << 10
)

var errBomb = fmt.Errorf("the file unpacks to more than %d times its size", maxRatio)

// errWindow is for a file that asks for more than wideWindowBytes.
var errWindow = fmt.Errorf("its compression needs over %d MiB of memory, or over %d MiB within another; pack it with a smaller window", wideWindowBytes>>20, usualWindowBytes>>20)

// errNarrow ends a reading that must be repeated with the wide window.
var errNarrow = errors.New("the window is too narrow")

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

	// widen waits until the file may have the wide window.
	widen func() error

	hasConverted bool // some of the records were those of an ARC

	at        cursor
	last      cursor // behind the last record that was found
	isWide    bool
	isSpent   bool   // errBomb has been reported, and no further part is read
	parts     int64  // that have been met
	within    string // the name of the part
	copied    int64
	member    gzip.Reader
	converted bufio.Reader // the present record of an ARC
	packer    *gzip.Writer
}

// read goes from the cursor to the end.
func (r *reader) read() error {
	r.last = r.at
	err := r.readFile(usualWindowBytes)
	if err != errNarrow {
		return err
	} else if err := r.widen(); err != nil {
		return err
	}
	r.at, r.isWide, r.parts = r.last, true, 0
	return r.readFile(wideWindowBytes)
}

// readFile divides the file into parts, each of which can be read without those before it.
func (r *reader) readFile(windowBytes int) error {
	whole := stream{windowBytes: windowBytes}
	r.within = ""
	switch packingAt(r.file) {
	case inZip:
		unpacked := r.at.unpacked // Each holder lists the parts again, so that has a bound of its own.
		r.at.unpacked = 0
		parts, err := r.listParts(r.file, r.file.Size(), r.file)
		if r.at.unpacked = unpacked; err != nil {
			return r.broken("it is no whole WACZ or ZIP: " + err.Error())
		}
		return r.readZip(whole, parts)
	case inTar:
		return r.report(r.readTar(whole))
	}
	return r.report(r.readStored(whole, r.file))
}

// packingAt leaves an error to the next read.
func packingAt(stored *io.SectionReader) packing {
	return sniff(bufio.NewReaderSize(io.NewSectionReader(stored, 0, sniffBytes), sniffBytes))
}

// nextPart calls read for the file's next part, unless that lies before the cursor.
func (r *reader) nextPart(name string, read func() error) error {
	if r.parts++; r.parts <= r.at.part || r.isSpent {
		return r.pace(0)
	}
	r.within = name
	err := r.spend(0)
	if err == nil {
		err = read()
	}
	err = r.report(err)
	r.at, r.within = cursor{part: r.parts, unpacked: r.at.unpacked}, ""
	return err
}

// readTar reads a file that is a plain tar. The records of its members can stay where they lie.
func (r *reader) readTar(whole stream) error {
	file := io.NewSectionReader(r.file, 0, r.file.Size())
	members := tar.NewReader(struct {
		io.Reader
		io.Seeker
	}{endless{file}, file})
	for {
		header, err := nextMember(members)
		if err != nil {
			return unlessEOF(err)
		}
		offset, _ := file.Seek(0, io.SeekCurrent) // It fails only for a place that is not valid.
		member, stored := whole.member(header.Name, nil), io.NewSectionReader(r.file, offset, min(header.Size, r.file.Size()-offset))
		if packingAt(stored) != inZip {
			err = r.nextPart(member.name, func() error { return r.readStored(member, stored) })
		} else if parts, unlisted := r.listParts(chargedReader{stored, r.spend}, stored.Size(), stored); unlisted != nil {
			err = r.nextPart(member.name, func() error { return unlessOptional(member, unlisted) })
		} else {
			err = r.readZip(member, parts)
		}
		if err != nil {
			return err
		}
	}
}

func (r *reader) take(record stretch, e *index.Entry, next cursor) error {
	r.last = next
	return r.found(record, e, next)
}

// report returns an error only if the reading is to end.
func (r *reader) report(err error) error {
	if err == nil {
		return nil
	} else if err == errNarrow || needsWiderWindow(err) && !r.isWide {
		return errNarrow
	} else if needsWiderWindow(err) {
		err = errWindow
	} else if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, xz.ErrBuf) {
		err = index.ErrCutShort
	}
	r.isSpent = r.isSpent || errors.Is(err, errBomb)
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

// readStored reads a stream that lies in the file as it is.
func (r *reader) readStored(s stream, stored *io.SectionReader) error {
	if packingAt(stored) == inGzip && r.at.records == 0 {
		how := r.packingWithin(restOf(stored, 0))
		if how == plainWARC || how == plainARC || how == unknown && !s.isOptional {
			if err := r.readMembers(stored, how == plainARC); err != errNotByRecord {
				return err
			}
		}
	}
	offset := r.at.offset
	s.open = func() (io.Reader, error) { return restOf(stored, offset), nil }
	return r.copyStream(s, true)
}

func restOf(stored *io.SectionReader, offset int64) io.Reader {
	return io.NewSectionReader(stored, offset, stored.Size()-offset)
}

// errNotByRecord means that what follows the cursor is not one gzip member for each record.
var errNotByRecord = errors.New("it is not compressed by record")

// readMembers reads one record from each gzip member, and so can go on behind a broken record.
func (r *reader) readMembers(stored *io.SectionReader, isARC bool) error {
	_, base, _ := stored.Outer()
	source := &counter{Reader: restOf(stored, r.at.offset), n: r.at.offset}
	packed := bufio.NewReaderSize(source, int(min(bufferBytes, max(stored.Size(), sniffBytes))))
	if sniff(packed) != inGzip {
		return errNotByRecord
	}
	for text := bufio.NewReaderSize(nil, warc.MaxARCLineBytes); ; {
		if err := r.member.Reset(packed); err != nil {
			return unlessEOF(err)
		}
		r.member.Multistream(false)
		text.Reset(&counter{Reader: &r.member, count: r.spend})
		start := r.at
		record, e, err := r.readMember(text, isARC)
		isCut := err == index.ErrCutShort || isARC && err == io.ErrUnexpectedEOF
		if (err == nil || index.IsUnusable(err)) && (index.BeginsRecord(text) || isARC && sniff(text) == plainARC) || isCut && start.offset == 0 {
			r.at = start
			return errNotByRecord
		}
		junk, end := io.Copy(io.Discard, text)
		if end != nil && end != gzip.ErrChecksum {
			return end
		} else if err = cmp.Or(end, err); err == nil && junk > 0 {
			err = index.ErrLength
		} else if err == index.ErrNoRecord {
			err = errNoArchive
		}
		next := source.n - int64(packed.Buffered())
		if !record.copied {
			record = stretch{false, base + start.offset, base + next}
		}
		if err == nil {
			r.at.offset = next
			err = r.take(record, e, r.at)
		} else {
			err = r.report(unlessEOF(err))
		}
		if r.at.offset = next; err != nil {
			return err
		}
	}
}

// readMember copies a record of ARC, and leaves one of WARC where it is.
func (r *reader) readMember(text *bufio.Reader, isARC bool) (stretch, *index.Entry, error) {
	if !isARC {
		e, err := r.foreign.Read(text, io.Discard)
		return stretch{}, e, err
	}
	converted, err := r.nextARC(text)
	if err != nil {
		return stretch{}, nil, err
	}
	return r.copyRecord(converted)
}

// addedHeaderBytes is about what an ARC record grows by as it is converted. That counts as unpacking.
const addedHeaderBytes = 200

// nextARC returns the next record of an ARC as one of WARC.
func (r *reader) nextARC(arc *bufio.Reader) (*bufio.Reader, error) {
	record, err := warc.NextARC(arc)
	if err != nil {
		return nil, err
	}
	r.converted.Reset(record)
	r.hasConverted = true
	return &r.converted, r.spend(addedHeaderBytes)
}

// packingWithin returns that of what a gzip unpacks to.
func (r *reader) packingWithin(packed io.Reader) packing {
	if r.member.Reset(bufio.NewReader(packed)) != nil {
		return unknown
	}
	return sniff(bufio.NewReaderSize(&r.member, sniffBytes))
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
