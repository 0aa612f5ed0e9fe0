package importer

// This file reads what cannot be entered in the middle, such as a compressed tar. Each of its records is copied.
// After a crash it is unpacked again from its start, and the records before the cursor are passed over.

import (
	"archive/tar"
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
)

// maxLayers of packing may lie around a record. A gzipped WARC in a WACZ in a gzipped tar has four.
const maxLayers = 5

var (
	errTooDeep   = errors.New("it lies too deep within other packed files")
	errNoArchive = fmt.Errorf("%w, nor anything else that imports can read", index.ErrNoRecord)
)

// A stream is a file, a member of one, or what either unpacks to.
type stream struct {
	name        string                    // of the member, if any
	open        func() (io.Reader, error) // from its start
	layers      int                       // around it
	windowBytes int                       // that it may ask for
	isOptional  bool                      // nothing says that it holds records, so it is no problem if it does not
}

// within returns what lies one layer further in.
func (s stream) within(open func() (io.Reader, error)) stream {
	s.open, s.layers = open, s.layers+1
	return s
}

func (s stream) member(name string, open func() (io.Reader, error)) stream {
	if s = s.within(open); s.name != "" {
		s.name += "/"
	}
	s.name, s.isOptional = s.name+name[:min(len(name), 256)], !isNamedLikeAnArchive(name)
	return s
}

// A copier goes through one stream and all that is packed in it. It counts the records of all of those together.
type copier struct {
	*reader
	start    cursor
	seekable bool // the stream is a plain WARC that lies in the file, so offsets serve in place of that count
}

// copyStream reads a stream that begins at the cursor's offset.
func (r *reader) copyStream(s stream, isStored bool) error {
	c := &copier{reader: r, start: r.at}
	content, err := s.open()
	if err != nil {
		return unlessOptional(s, err)
	}
	text := bufio.NewReaderSize(content, bufferBytes)
	c.seekable, r.at.records = isStored && (sniff(text) == plainWARC || r.at.offset > 0 && sniff(text) != inGzip), 0
	return c.copy(s, text)
}

// copy takes the stream, and its content from the start.
func (c *copier) copy(s stream, content io.Reader) error {
	c.within = s.name
	text := bufio.NewReaderSize(content, sniffBytes)
	how := sniff(text)
	switch {
	case how == plainWARC, c.seekable:
		return c.copyWARC(text)
	case how == plainARC:
		return c.copyARC(text)
	case how == unknown:
		if n, err := io.CopyN(io.Discard, text, sniffBytes); unlessEOF(err) != nil {
			return unlessOptional(s, err)
		} else if n == 0 && s.name != "" { // A crawler has left a member without records.
			return nil
		}
		return unlessOptional(s, errNoArchive)
	case s.layers >= maxLayers:
		return errTooDeep
	case how == inTar:
		return c.copyTar(s, text)
	case how == inZip:
		return c.copyZip(s, text)
	}
	unpack := func(packed io.Reader) (io.Reader, error) {
		unpacked, err := decompress(bufio.NewReader(packed), how, s.windowBytes)
		return &counter{Reader: unpacked, count: c.spend}, err
	}
	inner := s.within(then(s.open, unpack))
	if how == inZstd || how == inXz { // Only one layer gets a wide window.
		inner.windowBytes = usualWindowBytes
	}
	unpacked, err := unpack(text)
	if err != nil {
		return unlessOptional(s, err)
	}
	return c.copy(inner, unpacked)
}

// unlessOptional keeps the errors that are not about the stream alone, or that leave open what it is.
func unlessOptional(s stream, err error) error {
	if s.isOptional && err != errBomb && !needsWiderWindow(err) {
		return nil
	}
	return err
}

func then(open func() (io.Reader, error), next func(io.Reader) (io.Reader, error)) func() (io.Reader, error) {
	return func() (io.Reader, error) {
		content, err := open()
		if err != nil {
			return nil, err
		}
		return next(content)
	}
}

func (c *copier) copyTar(s stream, content io.Reader) error {
	source, again := &counter{Reader: content}, &unpacker{open: s.open} // All the members that are read twice share that second pass.
	for members := tar.NewReader(endless{source}); ; {
		c.within = s.name
		header, err := nextMember(members)
		if err == io.EOF { // The checksum of a layer around it comes last.
			if _, err = io.Copy(io.Discard, source); err == gzip.ErrHeader { // Some programs fill the last block of a .tar.gz with zeros.
				return nil
			}
			return err
		} else if err != nil {
			return err
		}
		offset := source.n
		member := s.member(header.Name, func() (io.Reader, error) { return io.NewSectionReader(again, offset, header.Size), nil })
		counted := offset
		spendHoles := func(bytes int) error { // A sparse member has more bytes than the tar.
			holes := int64(bytes) - (source.n - counted)
			counted = source.n
			return c.spend(int(max(holes, 0)))
		}
		if err := c.report(c.copy(member, &counter{Reader: members, count: spendHoles})); err != nil {
			return err
		}
	}
}

// An endless reader takes its end for a break. A whole tar ends with a mark, behind which nothing is read.
type endless struct{ io.Reader }

func (e endless) Read(p []byte) (int, error) {
	n, err := e.Reader.Read(p)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// nextMember passes over folders, links and empty files. No name is ever used as a path.
func nextMember(members *tar.Reader) (*tar.Header, error) {
	for {
		header, err := members.Next()
		if err != nil && err != tar.ErrInsecurePath {
			return nil, err
		} else if header.FileInfo().Mode().IsRegular() && header.Typeflag != tar.TypeLink && header.Size > 0 && !isLitter(header.Name) {
			return header, nil
		}
	}
}

// copyZip reads a ZIP twice: to its end for the directory, and again for its members.
func (c *copier) copyZip(s stream, content io.Reader) error {
	zipped, err := skim(content, s.open)
	if err != nil {
		return unlessOptional(s, err)
	}
	parts, err := c.listParts(zipped, zipped.size, nil)
	if zipped.forget(); err != nil {
		return unlessOptional(s, err)
	}
	for _, p := range parts {
		member := p.streamIn(s, c.spend)
		content, err := member.open()
		if c.within = member.name; err == nil {
			err = c.copy(member, content)
		} else {
			err = unlessOptional(member, err)
		}
		if err := cmp.Or(c.report(err), c.spend(0)); err != nil {
			return err
		}
	}
	return nil
}

func (c *copier) copyWARC(content io.Reader) error {
	source := &counter{Reader: content}
	text := bufio.NewReader(source)
	for {
		if err := c.copyNext(text, func() int64 { return source.n - int64(text.Buffered()) }); err != nil {
			return unlessEOF(err)
		}
	}
}

func (c *copier) copyARC(content io.Reader) error {
	for arc := bufio.NewReaderSize(&counter{Reader: content}, warc.MaxARCLineBytes); ; {
		text, err := c.nextARC(arc)
		if err == nil {
			err = c.copyNext(text, nil)
		}
		if err != nil {
			return unlessEOF(err)
		}
	}
}

// copyNext copies one record, unless that lies before the cursor. Only a seekable stream needs bytesRead.
func (c *copier) copyNext(text *bufio.Reader, bytesRead func() int64) error {
	if c.at.records < c.start.records {
		if _, err := c.foreign.Read(text, io.Discard); err != nil && !index.IsUnusable(err) {
			return err
		}
		c.at.records++
		return nil
	}
	copied, e, err := c.copyRecord(text)
	unusable := index.IsUnusable(err)
	if unusable {
		err = c.report(err)
	}
	if err != nil {
		return err
	}
	if c.at.records++; c.seekable {
		c.at.offset, c.at.records = c.start.offset+bytesRead(), 0
		c.start.unpacked = c.at.unpacked
	}
	if unusable {
		return nil
	}
	return c.take(copied, e, cursor{c.at.part, c.at.offset, c.at.records, c.start.unpacked})
}
