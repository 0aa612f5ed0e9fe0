package fetch

import (
	"bytes"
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
	header = http.Header{}
	for rest := x.head; rest != ""; {
		var line string
		line, rest, _ = strings.Cut(rest, "\n")
		if name, value, ok := strings.Cut(line, ":"); ok && httpguts.ValidHeaderFieldName(name) {
			if value = unfold(trimBlanks(value), rest); httpguts.ValidHeaderFieldValue(value) {
				header.Add(name, value)
			}
		}
	}
	return x.Status, header, bytes.Clone(content) // The buffer may be far larger.
}
