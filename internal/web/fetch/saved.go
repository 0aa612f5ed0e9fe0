package fetch

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"strings"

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
	x.framing, _ = x.chooseFraming()
	content, _ = x.Content(limit)
	return x.Status, x.fields(), bytes.Clone(content) // The buffer may be far larger.
}

// A Saved is a response that is read from an archive as it is needed.
type Saved struct {
	Status  int
	Header  http.Header // the well-formed fields, with any transfer coding but chunked as a Content-Encoding
	Chunked bool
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
	framing.chunked = framing.chunked && beginsChunk(rest)
	saved := Saved{x.Status, x.fields(), framing.chunked, rest}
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

// beginsChunk is false where a program has saved a body without its chunks, and kept the field that announces them.
func beginsChunk(body *bufio.Reader) bool {
	start, err := body.Peek(20)
	if err != nil && err != io.EOF {
		return true
	}
	after := bytes.TrimLeft(start, "0123456789abcdefABCDEF")
	digits := len(start) - len(after)
	after = bytes.TrimLeft(after, " \t")
	return len(start) == 0 || digits > 0 && len(after) > 0 && bytes.ContainsAny(after[:1], ";\r\n")
}
