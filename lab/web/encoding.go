package web

import (
	"bytes"
	"io"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
)

// The values of Site.Encoding.
const (
	Gzip   = 1
	Brotli = 2
)

// An encoder compresses pages. It uses the fastest levels, to leave the CPU to the crawler.
type encoder struct {
	gzip   *gzip.Writer
	brotli *brotli.Writer
	output bytes.Buffer
}

// encode returns the body to send and its header, given what the client accepts. The body
// is valid until the next call.
func (e *encoder) encode(body []byte, encoding int, accepted string) ([]byte, string) {
	var (
		writer interface {
			io.WriteCloser
			Reset(io.Writer)
		}
		header string
	)
	switch {
	case encoding == Brotli && strings.Contains(accepted, "br"):
		if e.brotli == nil {
			e.brotli = brotli.NewWriterOptions(nil, brotli.WriterOptions{Quality: 1, LGWin: 16})
		}
		writer, header = e.brotli, "Content-Encoding: br\r\n"
	case encoding != 0 && strings.Contains(accepted, "gzip"):
		if e.gzip == nil {
			e.gzip, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
		}
		writer, header = e.gzip, "Content-Encoding: gzip\r\n"
	default:
		return body, ""
	}
	e.output.Reset()
	writer.Reset(&e.output)
	writer.Write(body) // a buffer cannot fail
	writer.Close()
	return e.output.Bytes(), header
}
