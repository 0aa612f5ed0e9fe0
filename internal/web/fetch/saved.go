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
	body := wire[len(x.head):]
	if x.framing, _ = x.chooseFraming(); x.framing.chunked {
		if chunked, _ := isChunked(body, Foreign{Bytes: int64(len(body)), Cut: true}); !chunked { // It has nothing to read.
			x.framing = exactly(untilClose)
		}
	}
	content, _ = x.Content(limit)
	if len(content) < min(len(body), limit) && !x.framing.chunked && isDecoded(body[:min(len(body), tellingBytes)], x.codings()) {
		content = body[:min(len(body), limit)]
	}
	return x.Status, x.fields(), bytes.Clone(content) // The buffer may be far larger.
}

// A Saved is a response that is read from an archive as it is needed.
type Saved struct {
	Status  int
	Header  http.Header // the well-formed fields, with any transfer coding but chunked as a Content-Encoding
	Chunked bool
	Payload io.Reader // without chunk framing

	HeadBytes int
}

// A Foreign is what the index says of the body of a response that another program has saved.
type Foreign struct {
	Bytes int64
	Cut   bool
	// Reopen gives the response once more, from its head on.
	Reopen func() (io.Reader, error)
}

// OpenSaved is ParseSaved for a response of any size, whose codings are to stay. Foreign is nil for one that
// was saved as it came. Other programs may have undone a coding, and kept the field that names it, which is then left out.
func OpenSaved(wire io.Reader, foreign *Foreign) (Saved, error) {
	head, rest, err := readHead(wire)
	if err != nil {
		return Saved{}, err
	}
	x := &Exchange{head: string(head)}
	if _, x.Status = warc.StatusLine(x.head); x.Status == 0 {
		return Saved{}, ErrNoResponse
	}
	framing, _ := x.chooseFraming()
	codings := x.codings()
	if foreign != nil && (framing.chunked || len(codings) > 0) {
		rest = bufio.NewReaderSize(rest, int(min(foreign.Bytes, tellingBytes)))
		start, err := rest.Peek(min(rest.Size(), tellingBytes))
		if err != nil && err != io.EOF {
			return Saved{}, err
		}
		if framing.chunked {
			if framing.chunked, err = isChunked(start, *foreign); err != nil {
				return Saved{}, err
			}
		}
		if framing.chunked {
			start, _ = io.ReadAll(&dechunker{framing: framing, wire: bytes.NewReader(start)}) // It is in memory.
		}
		if x.Status != http.StatusPartialContent {
			codings = codingsOf(start, codings)
		}
	} else if first := framing; framing.chunked { // A site may only say that it sends chunks.
		start, _ := rest.Peek(provingBytes) // The next read meets the error again.
		first.next(start)
		framing.chunked = first.state != broken
	}
	saved := Saved{x.Status, x.fields(), framing.chunked, rest, len(head)}
	if framing.chunked {
		saved.Payload = &dechunker{framing: framing, wire: rest}
	}
	if saved.Header.Del("Content-Encoding"); len(codings) > 0 {
		saved.Header.Set("Content-Encoding", strings.Join(codings, ", "))
	}
	return saved, nil
}

func readHead(wire io.Reader) ([]byte, *bufio.Reader, error) {
	var head []byte
	rest := bufio.NewReader(wire)
	for searched := 0; headSize(head, max(searched-2, 0)) == 0; {
		line, err := rest.ReadSlice('\n')
		if searched, head = len(head), append(head, line...); err == io.EOF {
			break
		} else if err != nil && err != bufio.ErrBufferFull || len(head) > 2*maxHeadBytes {
			return nil, nil, cmp.Or(err, ErrNoResponse)
		}
	}
	return head, rest, nil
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
