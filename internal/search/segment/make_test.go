package segment

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"testing"
)

func TestAPageThatPanicsHasNoText(t *testing.T) {
	const response = "HTTP/1.1 200 OK\r\n\r\nwords"
	var record bytes.Buffer
	w := gzip.NewWriter(&record)
	fmt.Fprintf(w, "WARC/1.1\r\nWARC-Type: response\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", len(response), response)
	w.Close()
	var read []byte
	text := extract(record.Bytes(), nil, func(r io.Reader) string {
		read, _ = io.ReadAll(r)
		panic("a defect")
	})
	if text != "" || string(read) != response {
		t.Errorf("%q has the text %q", read, text)
	}
}
