package fetch

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/http/httpguts"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

// ParseSaved reads a response that was kept as it arrived, as leniently as it was read then. It returns
// the well-formed fields, and at most limit bytes of the content. The status is zero if wire is no response.
func ParseSaved(wire []byte, limit int) (status int, header http.Header, content []byte) {
	storage, _ := newStorage("") // Only files can fail, here and below.
	x := &Exchange{head: string(wire[:headSize(wire, 0)]), wire: spool{storage: storage, tail: wire}}
	if _, x.Status = warc.StatusLine(x.head); x.Status == 0 {
		return 0, nil, nil
	}
	body := wire[len(x.head):]
	if x.framing, _ = x.chooseFraming(); x.framing.chunked && !beginsChunk(body) {
		x.framing = exactly(untilClose)
	}
	content, _ = x.Content(limit)
	return x.Status, x.fields(), bytes.Clone(content) // The buffer may be far larger.
}

// A Saved is a response that is read from an archive as it is needed.
type Saved struct {
	Status  int
	Header  http.Header // the well-formed fields, with any transfer coding but chunked as a Content-Encoding
	Chunked bool
	Decoded bool      // the payload plainly lacks the Content-Encoding that the header names
	Payload io.Reader // without chunk framing
}

// OpenSaved is ParseSaved for a response of any size, whose codings are to stay.
func OpenSaved(wire io.Reader) (Saved, error) {
	var head []byte
	rest := bufio.NewReader(wire)
	for searched := 0; headSize(head, max(searched-2, 0)) == 0; {
		line, err := rest.ReadSlice('\n')
		if searched, head = len(head), append(head, line...); err == io.EOF {
			break
		} else if err != nil && err != bufio.ErrBufferFull || len(head) > 2*maxHeadBytes {
			return Saved{}, cmp.Or(err, ErrNoResponse)
		}
	}
	x := &Exchange{head: string(head)}
	if _, x.Status = warc.StatusLine(x.head); x.Status == 0 {
		return Saved{}, ErrNoResponse
	}
	framing, _ := x.chooseFraming()
	start, err := rest.Peek(tellingBytes)
	if err != nil && err != io.EOF {
		return Saved{}, err
	}
	framing.chunked = framing.chunked && beginsChunk(start)
	saved := Saved{x.Status, x.fields(), framing.chunked, !framing.chunked && isDecoded(start, x.codings()), rest}
	if framing.chunked {
		saved.Payload = &dechunker{framing: framing, wire: rest}
	}
	if saved.Header.Del("Content-Encoding"); len(x.codings()) > 0 {
		saved.Header.Set("Content-Encoding", strings.Join(x.codings(), ", "))
	}
	return saved, nil
}

// ErrNoResponse is for a block that has no HTTP head.
var ErrNoResponse = errors.New("the record holds no HTTP response")

func (x *Exchange) fields() http.Header {
	header := http.Header{}
	for rest := x.head; rest != ""; {
		var line string
		line, rest, _ = strings.Cut(rest, "\n")
		if name, value, ok := strings.Cut(line, ":"); ok && httpguts.ValidHeaderFieldName(name) {
			if value = unfold(trimBlanks(value), rest); httpguts.ValidHeaderFieldValue(value) {
				header.Add(name, value)
			}
		}
	}
	return header
}

// tellingBytes at the start of a body show how it was saved.
const tellingBytes = 32

// isDecoded goes by gzip's magic number. Brotli has none, but does not begin like a text.
func isDecoded(start []byte, codings []string) bool {
	if slices.Equal(codings, []string{"gzip"}) {
		return len(start) >= len(gzipMagic) && !bytes.HasPrefix(start, []byte(gzipMagic))
	}
	return len(start) == tellingBytes && !bytes.ContainsFunc(start, func(r rune) bool { return r > '~' || r < ' ' && !unicode.IsSpace(r) })
}

// beginsChunk is false where a program has saved a body without its chunks, and kept the field that announces them.
func beginsChunk(body []byte) bool {
	start := body[:min(len(body), tellingBytes)]
	after := bytes.TrimLeft(start, "0123456789abcdefABCDEF")
	digits := len(start) - len(after)
	after = bytes.TrimLeft(after, " \t")
	return len(start) == 0 || digits > 0 && len(after) > 0 && bytes.ContainsAny(after[:1], ";\r\n")
}
