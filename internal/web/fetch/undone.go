package fetch

// Programs that get their bodies from a browser or a library save them without chunks or codings, under the site's own head.
// This file tells such a body from one that is what its head says, by trying to read it as that.

import (
	"bytes"
	"io"
	"net/http"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zlib"
)

const (
	// tellingBytes at the start of a body are tried, and unpacked to no more than that.
	tellingBytes = 128 << 10
	// Chunks with so many bytes are no accident, as the lines 1, 2 and 3 of a text would be.
	provingBytes = 16
)

// isChunked takes the start of a body of some size, and whether that may have been cut short.
func isChunked(start []byte, size int64, cut bool) bool {
	f, rest := framing{chunked: true, state: atSize}, start
	var read, proven int // bytes of the payload: all so far, and those whose chunks have ended where they said
	for len(rest) > 0 && f.state < complete {
		var payload []byte
		if payload, rest = f.next(rest); f.state != broken {
			proven = read
		}
		read += len(payload)
	}
	line, _, ended := bytes.Cut(start, []byte("\n"))
	isPlain := ended && bytes.HasSuffix(line, []byte("\r")) && len(bytes.Trim(line, "0123456789abcdefABCDEF \r")) == 0
	switch {
	case f.state == complete, f.state == atTrailer && proven > 0:
		return proven >= provingBytes || len(bytes.TrimSpace(rest)) == 0 && (isPlain || proven > 0)
	case f.state == broken:
		return cut && proven >= provingBytes
	case proven >= provingBytes:
		return true
	}
	return isPlain && (cut || int64(len(start)) < size && int64(len(start))+f.left < size)
}

// isDecoded reports whether the start of a payload lacks the last of some codings.
func isDecoded(start []byte, codings []string) bool {
	if len(codings) == 0 || len(start) == 0 {
		return false
	}
	lacks := func(magic string) bool { return !bytes.HasPrefix([]byte(magic), start[:min(len(start), len(magic))]) }
	var content io.Reader
	switch codings[len(codings)-1] {
	case "br":
		content = brotli.NewReader(bytes.NewReader(start))
	case "deflate": // Sites send it with zlib's header and without.
		var err error
		if content, err = zlib.NewReader(bytes.NewReader(start)); err != nil {
			content = flate.NewReader(bytes.NewReader(start))
		}
	case "zstd":
		return lacks("\x28\xb5\x2f\xfd") && (start[0]&0xf0 != 0x50 || !bytes.HasPrefix(start[1:], []byte("\x2a\x4d\x18"))) // or a skippable frame
	default:
		return lacks(gzipMagic)
	}
	n, err := io.CopyN(io.Discard, content, tellingBytes)
	if err == io.EOF && (n > 0 || len(start) <= provingBytes) {
		return false
	}
	// These codings have no magic number, and any bytes may pass for their start.
	return err != nil && err != io.ErrUnexpectedEOF || http.DetectContentType(start) != "application/octet-stream"
}
