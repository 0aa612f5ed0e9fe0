package warc

// This file reads ARC, the format before WARC, in its versions 1 and 2. A record there is one line and a block:
//
//	http://a.test/ 192.0.2.1 20060504030201 text/html 1234
//
// Version 2 has five more fields before the length, which say nothing that the block does not.

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// MaxARCLineBytes bounds the line of a record. A reader of ARC needs a buffer of this size.
const MaxARCLineBytes = 64 << 10

// What can be wrong with an ARC file.
var (
	ErrNoARCRecord = errors.New("no ARC record begins there")
	ErrARCLength   = errors.New("an ARC record does not have the length that it states")
)

// arcLinePattern finds the fields by the date, since crawlers have left spaces in URLs and types, and some fields empty.
var arcLinePattern = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]*:.*?) (\S*) (\d{12,17}) (?:(.*) )?(\d{1,18})[ \r]*\n`)

type arcLine struct {
	url, address, date, contentType string
	length                          int64
}

func parseARCLine(text []byte) (line arcLine, ok bool) {
	found := arcLinePattern.FindSubmatch(text[:bytes.IndexByte(text, '\n')+1])
	if found == nil {
		return line, false
	}
	line = arcLine{url: string(found[1]), address: string(found[2]), date: (string(found[3]) + "00")[:len("20060102150405")]}
	line.contentType, _, _ = strings.Cut(string(found[4]), " ")
	line.length, _ = strconv.ParseInt(string(found[5]), 10, 64) // It has at most 18 digits.
	return line, true
}

// BeginsARC reports whether the start of a file is that of an ARC record.
func BeginsARC(start []byte) bool {
	_, ok := parseARCLine(bytes.TrimLeft(start, "\r\n"))
	return ok
}

// NextARC returns the next record of an ARC file as a WARC record with the same block, or io.EOF.
// The caller reads that record to its end before it asks for another.
func NextARC(arc *bufio.Reader) (io.Reader, error) {
	if _, err := skipLineEnds(arc); err != nil {
		return nil, err
	}
	text, err := arc.ReadSlice('\n')
	if err == io.EOF {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil && err != bufio.ErrBufferFull {
		return nil, err
	}
	line, ok := parseARCLine(text)
	if !ok {
		return nil, ErrNoARCRecord
	}
	isVersionBlock := strings.HasPrefix(line.url, "filedesc:")
	if isVersionBlock {
		line.length = versionBlockLength(arc, line.length)
	}
	start, _ := arc.Peek(int(min(line.length, 256))) // The next read meets the error again.
	block := &arcBlock{arc: arc, left: line.length, isLoose: isVersionBlock}
	return io.MultiReader(bytes.NewReader(line.header(start)), block), nil
}

// versionBlockLength goes by the two lines that begin a version block, since programs differ in what its length counts.
func versionBlockLength(arc *bufio.Reader, stated int64) int64 {
	start, _ := arc.Peek(2 << 10) // The next read meets the error again.
	lines := bytes.SplitAfterN(start, []byte("\n"), 3)
	if len(lines) < 3 || !bytes.HasPrefix(lines[1], []byte("URL ")) {
		return stated
	}
	both := int64(len(lines[0]) + len(lines[1]))
	if rest := bytes.TrimLeft(lines[2], "\r\n"); len(rest) == 0 || BeginsARC(rest) {
		return both
	}
	return max(stated, both)
}

// header takes the start of the block. A block without a head of HTTP, as servers of HTTP/0.9 sent it, is a resource.
func (l arcLine) header(start []byte) []byte {
	kind, contentType := TypeResource, l.contentType
	if _, status := StatusLine(string(start)); status != 0 {
		kind, contentType = TypeResponse, "application/http; msgtype=response"
	} else if l.length == 0 || strings.HasPrefix(l.url, "filedesc:") { // An empty block stands for a fetch that failed.
		kind = TypeMetadata
	}
	h := Header{text: []byte("WARC/1.1\r\n")}
	h.Add("WARC-Type", kind)
	h.AddID("WARC-Record-ID", NewID())
	if date, err := time.Parse("20060102150405", l.date); err == nil { // Otherwise the record is no capture, and its reader says so.
		h.Add("WARC-Date", date.Format(time.RFC3339))
	}
	h.Add("WARC-Target-URI", strings.ReplaceAll(strings.TrimSpace(l.url), " ", "%20"))
	if address, err := netip.ParseAddr(l.address); err == nil && !address.IsUnspecified() {
		h.Add("WARC-IP-Address", address.String())
	}
	if strings.Contains(contentType, "/") { // It may be "no-type" or "-".
		h.Add("Content-Type", strings.TrimSuffix(contentType, ";"))
	}
	h.AddInt("Content-Length", l.length)
	return append(h.text, "\r\n"...)
}

// An arcBlock is the block of one record. In place of io.EOF it gives an error if the record does not end where its line says.
type arcBlock struct {
	arc     *bufio.Reader
	left    int64
	isLoose bool  // it need not be followed by the end of a line
	end     error // once that is known
}

func (b *arcBlock) Read(p []byte) (int, error) {
	if b.left > 0 {
		n, err := b.arc.Read(p[:min(int64(len(p)), b.left)])
		if b.left -= int64(n); err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
		return n, err
	}
	if b.end == nil {
		b.end = b.checkEnd()
	}
	return 0, b.end
}

func (b *arcBlock) checkEnd() error {
	skipped, err := skipLineEnds(b.arc)
	switch {
	case err == io.ErrUnexpectedEOF && skipped > 0: // The break lies behind this record.
	case err != nil:
		return err
	case skipped == 0 && !b.isLoose:
		if next, _ := b.arc.Peek(2 << 10); !BeginsARC(next) {
			return ErrARCLength
		}
	}
	return io.EOF
}

func skipLineEnds(text *bufio.Reader) (n int, _ error) {
	for ; ; n++ {
		if c, err := text.ReadByte(); err != nil {
			return n, err
		} else if c != '\r' && c != '\n' {
			return n, text.UnreadByte()
		}
	}
}
