package seedfile

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"regexp"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxRowBytes bounds a row of a table. As much of a text's start decides its layout.
const maxRowBytes = 64 << 10

// otherFormats are the files that users take for lists, by how they begin.
var otherFormats = []struct {
	start  *regexp.Regexp
	advice string
}{
	{regexp.MustCompile(`^(PK\x03\x04|..\x11.{1,3}\x1a)`), "this is a workbook, a document or a ZIP file; save the seeds as CSV or as plain text"},
	{regexp.MustCompile(`^(%PDF-|\{\\rtf)`), "this is a PDF or RTF document; save the seeds as plain text"},
	{regexp.MustCompile(`^[^\n]*\n?\x00`), "this is not text in UTF-8, nor in UTF-16 with a byte order mark; save it with the encoding UTF-8"},
	{regexp.MustCompile(`^\s*<([?!]|\w+[\s>])`), "this is XML or HTML, such as a sitemap, a feed or bookmarks; give the URL at which it is served as a seed, or list its URLs one a line"},
	{regexp.MustCompile(`^\s*(\{|\[\s*["{\[])`), "this is JSON; list its URLs one a line, or give them as the seeds of a request"},
}

// decode returns the text in UTF-8 with a line feed after each line, and a copy of its first lines.
func decode(raw io.Reader, maxBytes int, tooLarge error) (text io.Reader, start string, err error) {
	packed := bufio.NewReader(raw)
	text = packed
	if magic, _ := packed.Peek(2); string(magic) == "\x1f\x8b" { // The next read repeats any error that matters.
		if text, err = gzip.NewReader(packed); err != nil {
			return nil, "", err
		}
	}
	text = &boundedReader{text: text, left: maxBytes, excess: tooLarge}
	text = &lineFeeds{text: transform.NewReader(text, unicode.BOMOverride(transform.Nop))}
	buffered := bufio.NewReaderSize(text, maxRowBytes)
	first, err := buffered.Peek(maxRowBytes)
	if err != nil && err != io.EOF {
		return nil, "", err
	}
	for _, format := range otherFormats {
		if format.start.Match(first) {
			return nil, "", errors.New(format.advice)
		}
	}
	if err == nil {
		first = first[:bytes.LastIndexByte(first, '\n')+1]
	}
	return buffered, string(first), nil
}

// A boundedReader fails with excess once more than left bytes have been read.
type boundedReader struct {
	text   io.Reader
	left   int
	excess error
}

func (r *boundedReader) Read(p []byte) (int, error) {
	n, err := r.text.Read(p)
	if r.left -= n; r.left < 0 {
		return 0, r.excess
	}
	return n, err
}

// lineFeeds puts a line feed in place of the line ends of Windows and of old Macs.
type lineFeeds struct {
	text io.Reader
	last byte
}

func (r *lineFeeds) Read(p []byte) (int, error) {
	n, err := r.text.Read(p)
	if r.last != '\r' && bytes.IndexByte(p[:n], '\r') < 0 {
		return n, err
	}
	kept := p[:0]
	for _, c := range p[:n] {
		if c == '\r' {
			kept = append(kept, '\n')
		} else if c != '\n' || r.last != '\r' {
			kept = append(kept, c)
		}
		r.last = c
	}
	return len(kept), err
}
