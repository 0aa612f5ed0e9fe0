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
	// Nor are so many chunks that end where they say, though any one line of a table may.
	provingChunks = 4
)

// isChunked takes the start of a body.
func isChunked(start []byte, body Foreign) (bool, error) {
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
	isStandard := ended && bytes.HasSuffix(line, []byte("\r"))
	isPlain := isStandard && len(bytes.Trim(line, "0123456789abcdefABCDEF \r")) == 0
	isNumbers := len(bytes.Trim(start, "0123456789;,.- \r\n")) == 0
	switch {
	case f.state == broken:
		return body.Cut && proven >= provingBytes, nil
	case proven >= provingBytes, isStandard && !isNumbers && (proven > 0 || f.state == afterChunk):
		return true, nil
	case f.state == complete, f.state == atTrailer && proven > 0:
		return len(bytes.TrimSpace(rest)) == 0 && (isPlain || proven > 0), nil
	case int64(len(start)) == body.Bytes || int64(len(start))+f.left >= body.Bytes:
		return isPlain && body.Cut, nil
	case isPlain && !isNumbers || body.Reopen == nil:
		return isPlain, nil
	default:
		return body.readsAsChunks()
	}
}

// readsAsChunks goes on through a long first chunk, whose size might be the first line of a table.
func (body Foreign) readsAsChunks() (bool, error) {
	response, err := body.Reopen()
	if err != nil {
		return false, err
	}
	_, wire, err := readHead(response)
	f, buffer := framing{chunked: true, state: atSize}, make([]byte, 32<<10)
	for chunks := 0; err == nil && f.state < complete; {
		var n int
		n, err = wire.Read(buffer)
		for rest := buffer[:n]; len(rest) > 0 && f.state < complete; {
			var payload []byte
			if payload, rest = f.next(rest); len(payload) > 0 && f.state == afterChunk {
				if chunks++; chunks > provingChunks {
					return true, nil
				}
			}
		}
	}
	if err == io.EOF {
		err = nil
	}
	return f.state != broken && (body.Cut || f.state != inPayload), err
}

// codingsOf returns those of some codings that the start of a payload has.
func codingsOf(start []byte, codings []string) []string {
	if n := len(codings) - 1; n >= 0 && codings[n] == "deflate" && bytes.HasPrefix(start, []byte(gzipMagic)) {
		return append(codings[:n:n], "gzip")
	} else if isDecoded(start, codings) {
		return nil
	}
	return codings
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
