package importer

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/sys/growth"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestNoFileOutgrowsItsSize(t *testing.T) {
	if long.Only(t); !growth.Counting(t) {
		return
	}
	const head = "WARC/1.0\r\nWARC-Type: response\r\nWARC-Date: 2020-01-02T03:04:05Z\r\nWARC-Target-URI: http://a.test/"
	sound := string(record("response", "http://a.test/", "", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<title>a"))
	packed := string(gzipped([]byte(sound)))
	parser := growth.Parser{
		Starts: "|" + head + "|" + sound + "|" + packed + "|filedesc://a.arc 0.0.0.0 20200102030405 text/plain 0\n\n",
		Fragments: "a|\r\n|\n| a\r\n|A\x01: b\r\n|WARC/1.0\r\n|\r\nContent-Length: 99999999\r\n\r\n|\r\nContent-Length: 9\r\n\r\n|HTTP/1.1 200 OK\r\n|\x1f\x8b\x08|\x1f\x8b\x08\x08|\x00|PK\x03\x04|BZh9|\x28\xb5\x2f\xfd|\x5d\x2a\x4d\x18|" +
			"http://a.test/ 0.0.0.0 20200102030405 text/html 1\na\n|http://a.test/ 0.0.0.0 20200102030405 text/html 99999999\n|" + head + "|" + sound,
		Parse: func(text string, proceed func() bool) {
			r := reader{
				file: io.NewSectionReader(bytes.NewReader([]byte(text)), 0, int64(len(text))), copies: new(bytes.Buffer),
				widen:  func() error { return nil },
				broken: func(string) error { return nil }, found: func(stretch, *index.Entry, cursor) error { return nil },
				pace: func(int) error {
					if !proceed() {
						return context.Canceled
					}
					return nil
				},
			}
			r.read()
		},
	}
	parser.Check(t)
}
