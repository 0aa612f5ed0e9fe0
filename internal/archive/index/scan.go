package index

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/post"
)

// maxFieldBytes is the most that is read of a header's line.
const maxFieldBytes = 16 << 10

// Scan returns the entries that a span of these records would have.
// It is for records that were written before there were entries, or whose entries are
// damaged. It is slow, since only inflating a record tells where the next begins.
func Scan(records io.Reader) ([]byte, error) { return scan(records, (*scanner).record) }

// ScanImported is Scan for records that another program wrote.
func ScanImported(records io.Reader, title TitleFinder) ([]byte, error) {
	foreign := Foreign{Title: title}
	return scan(records, func(s *scanner) (*Entry, error) {
		e, err := foreign.Read(s.text, io.Discard)
		if IsUnusable(err) {
			err = nil
		}
		return e, err
	})
}

func scan(records io.Reader, record func(*scanner) (*Entry, error)) (entries []byte, err error) {
	s := &scanner{source: counter{r: records}}
	s.plain.r = &s.member
	s.input, s.text = bufio.NewReader(&s.source), bufio.NewReader(&s.plain)
	var end int64       // of the last entry's record
	var recent []*Entry // which a later record may yet change
	for {
		start := s.offset()
		if err = s.member.Reset(s.input); err == io.EOF {
			if len(recent) > 0 {
				recent[len(recent)-1].Trailing = start - end
			}
			for _, e := range recent {
				entries = e.Append(entries)
			}
			return entries, nil
		}
		var e *Entry
		if s.member.Multistream(false); err == nil {
			s.text.Reset(&s.plain)
			e, err = record(s)
		}
		if err != nil {
			return nil, fmt.Errorf("record at %d: %w", start, err)
		}
		if e != nil {
			if len(recent) > PairedWithin {
				entries, recent = recent[0].Append(entries), recent[1:]
			}
			e.Offset, e.Length = start-end, s.offset()-start
			recent, end = append(recent, e), s.offset()
		}
	}
}

// A scanner reads the records that package capture writes.
type scanner struct {
	source counter
	input  *bufio.Reader // of source. Given one of these, gzip reads no further than its member
	member gzip.Reader
	plain  counter       // of member
	text   *bufio.Reader // of plain
	line   []byte

	request crawl.Details // of the last record, if that was the request of a POST
}

// A counter counts what is read through it.
type counter struct {
	r io.Reader
	n int64
}

func (c *counter) Read(p []byte) (int, error) {
	n, err := c.r.Read(p)
	c.n += int64(n)
	return n, err
}

// offset is where the next record begins.
func (s *scanner) offset() int64 { return s.source.n - int64(s.input.Buffered()) }

// position counts the bytes that have been inflated and used.
func (s *scanner) position() int64 { return s.plain.n - int64(s.text.Buffered()) }

// record returns nil for a type of record that has no entry.
func (s *scanner) record() (*Entry, error) {
	if version, err := s.readLine(); err != nil || !strings.HasPrefix(version, "WARC/") {
		return nil, errors.Join(errors.New("not a WARC record"), err)
	}
	header, err := s.readFields()
	if err != nil {
		return nil, err
	}
	e := entryOf(header.get)
	e.SetRequest(s.request)
	switch s.request = ""; {
	case header.get("WARC-Type") == warc.TypeRequest:
		e, err = nil, s.readRequest()
	case header.get("WARC-Type") == warc.TypeResponse:
		err = s.readResponse(e, number(header.get("Content-Length")))
	case e.IsRevisit():
		err = s.readResponse(e, 0)
		e.Bytes = number(header.get(warc.FieldBytes))
	case e.Kind == KindBuilt:
		e.Detail = header.get(warc.FieldBuiltOn)
	case e.Failure != "":
		var block fieldList
		block, err = s.readFields()
		e.Status, e.Detail = FailureStatus(crawl.Skip(e.Failure)), block.get("detail")
	default:
		e = nil
	}
	if err == nil {
		_, err = s.text.WriteTo(io.Discard)
	}
	return e, err
}

func entryOf(header func(name string) string) *Entry {
	text := func(name string) string { return Printable(header(name), "") }
	e := &Entry{
		URL: text("WARC-Target-URI"), Digest: text("WARC-Payload-Digest"), Truncated: text("WARC-Truncated"),
		Hops: text(warc.FieldHops), Via: text(warc.FieldVia), Failure: text(warc.FieldFailure), Title: header(warc.FieldTitle),
		DurationMS: number(text(warc.FieldDuration)), Seed: number(text(warc.FieldSeed)), Token: Token(text(warc.FieldLease)),
		Original: text(warc.FieldOriginal), Charset: text(warc.FieldCharset), Routes: text(warc.FieldRoutes), Scripted: text(warc.FieldScripted),
		Cookie: text(warc.FieldCookie),
		Kind:   text(warc.FieldKind),
	}
	e.parsePost(header(warc.FieldPost))
	e.Time, _ = time.Parse(time.RFC3339, text("WARC-Date"))
	if e.IsRevisit() { // Its record lacks the payload, but the response was whole.
		e.Truncated = ""
	}
	if text(warc.FieldLive) != "" {
		e.Detail = DetailLive
	}
	if text(warc.FieldRobots) != "" {
		e.Hops += HopRobots
	}
	return e
}

// Token returns the second part of PARTITION/TOKEN.
func Token(lease string) int64 { return number(lease[strings.LastIndexByte(lease, '/')+1:]) }

// number is zero for what is not one.
func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

// readRequest keeps the body of a POST for the record that follows.
func (s *scanner) readRequest() error {
	line, err := s.readLine()
	if err != nil || !strings.HasPrefix(line, http.MethodPost) {
		return err
	}
	header, err := s.readFields()
	if err != nil {
		return err
	}
	body, err := io.ReadAll(io.LimitReader(s.text, min(number(header.get("Content-Length")), post.MaxBodyBytes)))
	s.request = s.request.With(crawl.Method, http.MethodPost).With(crawl.Body, string(body)).With(crawl.ScriptHeaders, "Content-Type: "+header.get("Content-Type"))
	return err
}

// readResponse reads an HTTP head, which is whatever a site chose to send.
func (s *scanner) readResponse(e *Entry, blockBytes int64) error {
	start := s.position()
	line, err := s.readLine()
	if err != nil {
		return err
	}
	_, status := warc.StatusLine(line)
	e.Status = int64(status)
	header, err := s.readFields()
	if contentType, ok := header.find("content-type"); ok {
		e.SetType(contentType)
	}
	e.Bytes = max(0, blockBytes-(s.position()-start))
	return err
}

// A fieldList has a header's fields in order. Few of them are asked for, so a map would cost more than it saves.
type fieldList []field

type field struct{ name, value string }

// get returns the first value of a name, which may be in any case.
func (f fieldList) get(name string) string {
	value, _ := f.find(name)
	return value
}

func (f fieldList) find(name string) (value string, found bool) {
	for _, field := range f {
		if len(field.name) == len(name) && strings.EqualFold(field.name, name) {
			return field.value, true
		}
	}
	return "", false
}

// readFields reads "name: value" lines up to an empty one, with which every record ends.
func (s *scanner) readFields() (fieldList, error) {
	fields := fieldList{}
	for {
		line, err := s.readLine()
		if err != nil || line == "" {
			return fields, err
		}
		fields.add(line)
	}
}

func (f *fieldList) add(line string) {
	name, value, _ := strings.Cut(line, ":")
	*f = append(*f, field{strings.TrimRight(name, " \t"), strings.Trim(value, " \t\r")})
}

func (s *scanner) readLine() (string, error) {
	for s.line = s.line[:0]; ; {
		part, err := s.text.ReadSlice('\n')
		s.line = append(s.line, part[:min(len(part), maxFieldBytes-len(s.line))]...)
		if err != bufio.ErrBufferFull {
			return strings.TrimSuffix(strings.TrimSuffix(string(s.line), "\n"), "\r"), err
		}
	}
}
