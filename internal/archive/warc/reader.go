package warc

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// Block returns the block of a record without any interim responses, and for a resource an HTTP head before it.
func Block(record io.Reader) (io.Reader, error) {
	u := unpackers.Get().(*unpacker)
	if err := u.member.Reset(record); err != nil {
		return nil, fmt.Errorf("read record: %w", err)
	}
	text := u.text
	text.Reset(&u.member)
	fields, err := ReadFields(text)
	if err != nil {
		return nil, fmt.Errorf("read record's header: %w", err)
	} else if fields["warc-segment-number"] != "" {
		return nil, ErrSegment
	}
	length, err := strconv.ParseInt(fields["content-length"], 10, 64)
	if strings.EqualFold(fields["warc-type"], TypeResource) {
		return io.MultiReader(strings.NewReader(ResourceHead(fields["content-type"])), &lent{io.LimitReader(text, length), u, nil}), err
	}
	start, _ := text.Peek(int(min(max(length, 0), maxInterimBytes))) // The next read meets the error again.
	skipped, _ := text.Discard(InterimBytes(start))
	return &lent{io.LimitReader(text, length-int64(skipped)), u, nil}, err
}

// A lent reader gives its unpacker back once it has ended. One that is left unfinished goes to the garbage collector.
type lent struct {
	block io.Reader
	from  *unpacker
	end   error
}

func (l *lent) Read(p []byte) (n int, _ error) {
	if l.end == nil {
		if n, l.end = l.block.Read(p); l.end != nil {
			unpackers.Put(l.from)
		}
	}
	return n, l.end
}

// HasField reports whether a record's header can be read, and has a field.
func HasField(record io.Reader, name string) bool {
	value, err := Field(record, name)
	return err == nil && value != ""
}

// Field returns the value of a field in a record's header, or nothing.
func Field(record io.Reader, name string) (string, error) {
	member, err := gzip.NewReader(record)
	if err != nil {
		return "", err
	}
	fields, err := ReadFields(bufio.NewReader(member))
	return fields[strings.ToLower(name)], err
}

// ErrSegment is for a record that has only a part of its block. The rest may lie in any other file.
var ErrSegment = errors.New("a capture is split into segments, which are not joined")

// ReadFields reads a header of WARC or HTTP. It returns the first value of each name, which is in lower case.
func ReadFields(text *bufio.Reader) (map[string]string, error) {
	var header strings.Builder
	for {
		line, err := text.ReadString('\n')
		if err != nil {
			return nil, err
		} else if strings.Trim(line, "\r\n") != "" {
			header.WriteString(line)
		} else if header.Len() > 0 {
			break
		}
	}
	fields := map[string]string{}
	for line := range strings.Lines(Unfold(header.String())) {
		name, value, _ := strings.Cut(line, ":")
		name = strings.ToLower(strings.TrimRight(name, " \t"))
		fields[name] = cmp.Or(fields[name], strings.TrimSpace(value))
	}
	return fields, nil
}

// Unfold puts each field of a header on one line.
func Unfold(header string) string {
	if !strings.Contains(header, "\n ") && !strings.Contains(header, "\n\t") {
		return header
	}
	return strings.NewReplacer("\r\n ", " ", "\r\n\t", " ", "\n ", " ", "\n\t", " ").Replace(header)
}

// ResourceHead makes a response of the block of a resource record.
func ResourceHead(contentType string) string {
	return "HTTP/1.1 200 OK\r\nContent-Type: " + cmp.Or(contentType, "application/octet-stream") + "\r\n\r\n"
}

// Revisited returns the response that a revisit record stands for: its own head, and its original's body.
func Revisited(revisit, original io.Reader) (io.Reader, error) {
	head, err := Block(revisit)
	if err != nil {
		return nil, err
	}
	block, err := Block(original)
	if err != nil {
		return nil, err
	}
	body := bufio.NewReader(block)
	for line := "-"; err == nil && strings.TrimRight(line, "\r\n") != ""; {
		line, err = body.ReadString('\n')
	}
	if err != nil && err != io.EOF { // Without an end of its head, it had no body.
		return nil, err
	}
	return io.MultiReader(head, body), nil
}

// An unpacker is kept for the next record, since making one takes longer than reading a small page.
type unpacker struct {
	member     gzip.Reader
	rest, text *bufio.Reader
}

var unpackers = sync.Pool{New: func() any { return &unpacker{rest: bufio.NewReaderSize(nil, 16<<10), text: bufio.NewReader(nil)} }}

// UnpacksFrom reports whether it has read whole records. Unless fits is nil, there must be one, and it must accept the start of each.
//
// Gzip's checksum leaves out a member's header. So that of our own records must be one of ours, which differ only in their time.
// For another program's records it cannot vouch for those times, which no reader heeds.
func UnpacksFrom(records io.Reader, own bool, fits func(*bufio.Reader) bool) bool {
	u := unpackers.Get().(*unpacker)
	defer unpackers.Put(u)
	defer u.rest.Reset(nil)
	u.rest.Reset(records)
	for n := 0; ; n++ {
		header, err := u.rest.Peek(len(ownHeader))
		if len(header) == 0 {
			return err == io.EOF && (n > 0 || fits == nil)
		} else if own && string(header) != ownHeader && string(header) != libraryHeader || u.member.Reset(u.rest) != nil {
			return false
		}
		u.member.Multistream(false)
		if u.text.Reset(&u.member); fits != nil && !fits(u.text) {
			return false
		} else if _, err := io.Copy(io.Discard, struct{ io.Reader }{u.text}); err != nil {
			return false
		}
	}
}

// IsInfo reports whether data is exactly what Info would return for the text in it.
func IsInfo(data []byte) bool {
	const before, after = len(ownHeader) + 5, 8
	return len(data) >= before+after && bytes.Equal(data, storedMember(data[before:len(data)-after]))
}

const ownHeader, libraryHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff", "\x1f\x8b\x08\x00\x00\x09\x6e\x88\x00\xff"
