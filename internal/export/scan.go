package export

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/warc"
	"github.com/harborlight/fairshare/internal/weburl"
)

const (
	maxFieldBytes = 16 << 10 // of a header's line; the rest is dropped
	maxMIMEBytes  = 100
)

// A scanner reads the records that package capture writes. It must inflate all
// of each, since nothing else tells where the next begins.
type scanner struct {
	seeds  []string
	source counter
	input  *bufio.Reader // of source. Given one of these, gzip reads no further than its member
	member gzip.Reader
	plain  counter       // of member
	text   *bufio.Reader // of plain
	line   []byte
}

// A counter counts what is read through it, and asks before each read.
type counter struct {
	r      io.Reader
	n      int64
	permit func() error
}

func (c *counter) Read(p []byte) (int, error) {
	if err := c.permit(); err != nil {
		return 0, err
	}
	n, err := c.r.Read(p)
	c.n += int64(n)
	return n, err
}

// newScanner calls permit often, however well a record compresses.
func newScanner(seeds []string, permit func() error) *scanner {
	s := &scanner{seeds: seeds}
	s.source.permit, s.plain = permit, counter{r: &s.member, permit: permit}
	s.input, s.text = bufio.NewReaderSize(&s.source, 256<<10), bufio.NewReaderSize(&s.plain, 32<<10)
	return s
}

// reset makes s read r, whose first byte begins a record at offset.
func (s *scanner) reset(r io.Reader, offset int64) {
	s.source.r, s.source.n = r, offset
	s.input.Reset(&s.source)
}

// offset is where the next record begins.
func (s *scanner) offset() int64 { return s.source.n - int64(s.input.Buffered()) }

// position counts the bytes that have been inflated and used.
func (s *scanner) position() int64 { return s.plain.n - int64(s.text.Buffered()) }

// next reads a record. The entry is nil for a type that the log does not list.
func (s *scanner) next() (*Entry, error) {
	start := s.offset()
	e, err := s.record()
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("record at %d: %w", start, err)
	}
	if e != nil {
		e.Offset, e.Length = start, s.offset()-start
	}
	return e, nil
}

func (s *scanner) record() (*Entry, error) {
	if err := s.member.Reset(s.input); err != nil {
		return nil, err
	}
	s.member.Multistream(false)
	s.text.Reset(&s.plain)
	if version, err := s.readLine(); err != nil || !bytes.HasPrefix(version, []byte("WARC/")) {
		return nil, errors.Join(errors.New("not a WARC record"), err)
	}
	e := new(Entry)
	kind, blockBytes, err := s.readHeader(e)
	switch {
	case err != nil:
	case kind == warc.TypeResponse:
		err = s.readResponse(e, blockBytes)
	case kind == warc.TypeMetadata && e.Failure != "":
		e.Status = failureStatus(e.Failure)
		err = s.readFields(func(name, value []byte) {
			if string(name) == "detail" {
				e.Detail = string(value)
			}
		})
	default:
		e = nil
	}
	for err == nil {
		_, err = s.text.Discard(1 << 30)
		if err == io.EOF {
			return e, nil
		}
	}
	return nil, err
}

func (s *scanner) readHeader(e *Entry) (kind string, blockBytes int64, err error) {
	var robots bool
	err = s.readFields(func(name, value []byte) {
		text := func() string { return printable(string(value), "") }
		switch string(name) {
		case "WARC-Type":
			kind = text()
		case "Content-Length":
			blockBytes = number(text())
		case "WARC-Date":
			e.Time, _ = time.Parse(time.RFC3339, text())
		case "WARC-Target-URI":
			e.URL = text()
		case "WARC-Payload-Digest":
			e.Digest = text()
		case "WARC-Truncated":
			e.Truncated = text()
		case warc.FieldHops:
			e.Hops = text()
		case warc.FieldVia:
			e.Via = text()
		case warc.FieldDuration:
			e.DurationMS = number(text())
		case warc.FieldFailure:
			e.Failure = crawl.Skip(text())
		case warc.FieldRobots:
			robots = true
		case warc.FieldLease:
			e.token = number(string(value[bytes.LastIndexByte(value, '/')+1:]))
		case warc.FieldSeed:
			if i := number(text()); 0 <= i && i < int64(len(s.seeds)) {
				e.Seed = seedName(s.seeds[i])
			}
		}
	})
	if robots {
		e.Hops, e.Seed = e.Hops+hopRobots, "" // It is fetched for a host, whichever seeds lead there.
	}
	return kind, blockBytes, err
}

// seedName is a seed as its user wrote it, unless that would not fit in a field.
func seedName(seed string) string {
	if name := printable(seed, ""); name == seed && len(name) <= crawl.MaxURLBytes {
		return name
	}
	normal, _ := weburl.Normalize(seed)
	return printable(normal[:min(len(normal), crawl.MaxURLBytes)], "")
}

// readResponse reads an HTTP head, which is whatever a site chose to send.
func (s *scanner) readResponse(e *Entry, blockBytes int64) error {
	start := s.position()
	line, err := s.readLine()
	if err != nil {
		return err
	}
	if _, rest, ok := strings.Cut(string(line), " "); ok {
		rest = strings.TrimLeft(rest, " \t")
		e.Status = int(number(rest[:min(len(rest), 3)]))
	}
	typed := false
	err = s.readFields(func(name, value []byte) {
		if !typed && bytes.EqualFold(name, []byte("Content-Type")) {
			if end := bytes.IndexAny(value, "; \t"); end >= 0 {
				value = value[:end]
			}
			typed, e.MIME = true, printable(string(value[:min(len(value), maxMIMEBytes)]), "")
		}
	})
	e.Bytes = max(0, blockBytes-(s.position()-start))
	return err
}

// readFields reads "name: value" lines up to an empty one. A record ends with one.
func (s *scanner) readFields(field func(name, value []byte)) error {
	for {
		line, err := s.readLine()
		if err != nil || len(line) == 0 {
			return err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		field(bytes.TrimRight(name, " \t"), bytes.Trim(value, " \t"))
	}
}

func (s *scanner) readLine() ([]byte, error) {
	for s.line = s.line[:0]; ; {
		part, err := s.text.ReadSlice('\n')
		s.line = append(s.line, part[:min(len(part), maxFieldBytes-len(s.line))]...)
		if err != bufio.ErrBufferFull {
			return bytes.TrimRight(s.line, "\r\n"), err
		}
	}
}
