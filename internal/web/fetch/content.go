package fetch

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

const (
	maxCodings         = 5
	maxUsualRatio      = 50
	maxLargeWindows    = 2
	maxZstdWindowBytes = 8 << 20 // RFC 9659

	gzipMagic = "\x1f\x8b"
	zstdMagic = "\x28\xb5\x2f\xfd"
)

// decoded is what SmallContent found out.
type decoded struct {
	tried, fits bool
	unfinished  bool   // the coding had more to come
	failed      bool   // some reading has met an error of the coding
	buffer      []byte // from storage
	lent        []byte // during WithContent
}

// SmallContent returns the body with its content encoding undone, if that is
// cheap: if it takes no more than MemoryBytes, whatever the site claims. The
// result is kept, and is valid until Close.
func (x *Exchange) SmallContent() ([]byte, bool) {
	codings := x.codings()
	switch {
	case x.wire.file != nil:
		return nil, false
	case len(codings) == 0 && !x.framing.chunked:
		return x.wire.tail[len(x.head):], true
	case hasLargeWindow(codings), x.claimedSize() >= MemoryBytes:
		return nil, false
	}
	if d := &x.decoded; !d.tried {
		d.tried = true
		x.ReadContent(MemoryBytes, func(content io.Reader) {
			into := spool{storage: x.wire.storage, tail: x.wire.storage.buffer(max(x.claimedSize()+1, int(x.BodySize())))}
			var err error
			for err == nil && len(into.tail) < MemoryBytes {
				_, err = into.fill(content)
			}
			d.unfinished = errors.Is(err, io.ErrUnexpectedEOF)
			d.fits = len(into.tail) < MemoryBytes
			if d.fits {
				d.buffer = into.tail
			} else {
				into.close()
			}
		})
	}
	return x.decoded.buffer, x.decoded.fits
}

// CodingBreaksOff reports whether a small body ended with its connection, and before the end of its
// content encoding. Nothing else shows that such a body is incomplete.
func (x *Exchange) CodingBreaksOff() bool {
	if x.hasOpenEnd() {
		x.SmallContent()
	}
	return x.hasOpenEnd() && x.decoded.unfinished
}

// hasOpenEnd reports whether nothing but the end of its connection ends the body. HTTP/2 marks that end itself.
func (x *Exchange) hasOpenEnd() bool { return x.framing.left == untilClose && !x.byHTTP2 }

// CodingFailed reports whether the content that has been read so far was less than the body holds, because that is damaged or cannot be decoded.
func (x *Exchange) CodingFailed() bool { return x.decoded.failed }

// IsEncoded reports whether the body has a content encoding.
func (x *Exchange) IsEncoded() bool { return len(x.codings()) > 0 }

// NeedsWindow reports whether decoding even a little of the body may take tens of megabytes.
func (x *Exchange) NeedsWindow() bool { return largeWindows(x.codings()) > 0 }

// WithContent undoes the body's content encoding, and calls use, during which Content returns
// that. It reports false, and calls nothing, unless the content is certainly shorter than limit.
func (x *Exchange) WithContent(limit int, use func()) bool {
	codings, expected := x.codings(), x.claimedSize()
	if x.Size() >= int64(limit) || expected >= limit || hasLargeWindow(codings) {
		return false
	}
	if len(codings) == 0 {
		expected = int(x.BodySize())
	}
	room := cmp.Or(expected, limit-1) + 1
	buffer := x.wire.storage.buffer(room)[:room]
	defer x.wire.storage.release(buffer)
	var size int
	var err error
	x.ReadContent(int64(len(buffer)), func(content io.Reader) { size, err = io.ReadFull(content, buffer) })
	if size == len(buffer) || errors.Is(err, ErrSpool) {
		return false
	}
	x.decoded.lent = buffer[:size]
	defer func() { x.decoded.lent = nil }()
	use()
	return true
}

// claimedSize is what the trailer of a whole gzip body in memory says, or 0. The site writes
// that, so a wrong one may cost time, and nothing else.
func (x *Exchange) claimedSize() int {
	body := x.wire.tail
	if x.framing.chunked {
		body = body[:max(0, bytes.LastIndex(body, []byte("\r\n0\r\n")))]
	}
	if len(body) < len(x.head)+4 || x.Truncated != "" || x.hasOpenEnd() || x.Header("Content-Encoding") != "gzip" {
		return 0
	}
	if size := int64(binary.LittleEndian.Uint32(body[len(body)-4:])); size < maxUsualRatio*x.BodySize() {
		return int(size)
	}
	return 0
}

// hasLargeWindow reports whether a few bytes in these codings can ask for megabytes.
func hasLargeWindow(codings []string) bool {
	return len(codings) > 1 || largeWindows(codings) > 0
}

func largeWindows(codings []string) (n int) {
	for _, coding := range codings {
		if coding == "br" || coding == "zstd" {
			n++
		}
	}
	return n
}

// Content returns at most limit bytes of the body with its content encoding
// undone: as much as can be made out, if that is damaged or unknown. Only the
// spool can make it fail. The result is valid until Close.
func (x *Exchange) Content(limit int) (content []byte, err error) {
	if lent := x.decoded.lent; lent != nil {
		return lent[:min(len(lent), limit)], nil
	}
	if content, ok := x.SmallContent(); ok {
		return content[:min(len(content), limit)], nil
	}
	x.ReadContent(int64(limit), func(r io.Reader) {
		if len(x.codings()) > 0 {
			content, err = io.ReadAll(r)
			return
		}
		// The size is known, so the buffer need not grow.
		buffer := bytes.NewBuffer(make([]byte, 0, min(x.Size(), int64(limit))+bytes.MinRead))
		_, err = buffer.ReadFrom(r)
		content = buffer.Bytes()
	})
	if errors.Is(err, ErrSpool) {
		return nil, err
	}
	return content, nil
}

// Start returns the first bytes of the content, or nothing if those could take much memory.
func (x *Exchange) Start(size int64) (start []byte) {
	if !x.NeedsWindow() {
		x.ReadContent(size, func(r io.Reader) { start, _ = io.ReadAll(r) }) // Recording notices a spool that fails.
	}
	return start
}

// codings returns the content and transfer codings in the order in which the site applied
// them. Like browsers, it overlooks unknown ones, such as "none" or "utf-8".
// A gzip file counts as having that coding too.
func (x *Exchange) codings() []string {
	var codings []string
	if x.gzipped {
		codings = []string{"gzip"}
	}
	return slices.DeleteFunc(x.tokens("Transfer-Encoding", x.tokens("Content-Encoding", codings)), func(coding string) bool {
		return !slices.Contains([]string{"gzip", "x-gzip", "deflate", "br", "zstd"}, coding)
	})
}

// isGzipFile goes by the first bytes. If a coding hides those, it goes by the name and the type: a wrong yes does no harm.
func (x *Exchange) isGzipFile() bool {
	if len(x.codings()) > 0 {
		path, _, _ := strings.Cut(x.URL, "?")
		return strings.HasSuffix(path, ".gz") || strings.Contains(x.Header("Content-Type"), "gzip")
	}
	var magic [len(gzipMagic)]byte
	_, err := io.ReadFull(x.Payload(), magic[:])
	return err == nil && string(magic[:]) == gzipMagic
}

// ReadContent calls use with a reader of what Content would return.
func (x *Exchange) ReadContent(limit int64, use func(io.Reader)) {
	content, codings := x.Payload(), x.codings()
	if len(codings) > maxCodings || largeWindows(codings) > maxLargeWindows {
		codings, limit, x.decoded.failed = nil, 0, true
	}
	for _, coding := range slices.Backward(codings) {
		// Bounding the input too stops a stream that decodes to nothing, for ever.
		var release func()
		input := x.wire.storage.input(io.LimitReader(content, 2*limit+MemoryBytes))
		defer x.wire.storage.inputs.Put(input)
		defer input.Reset(nil)
		content, release = x.wire.storage.decoder(coding, input)
		defer release()
	}
	if len(codings) > 0 && x.Truncated == "" {
		content = watchedReader{content, &x.decoded.failed}
	}
	use(io.LimitReader(content, limit))
}

type watchedReader struct {
	io.Reader
	failed *bool
}

func (r watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	*r.failed = *r.failed || err != nil && err != io.EOF
	return n, err
}

// narrowWindow lowers the window that a frame of zstd asks for to the one that we allow (RFC 8878, 3.1.1.1.2).
// Programs ask for a large one whatever their input's size, and no content can refer further back than its start.
func narrowWindow(encoded *bufio.Reader) {
	const singleSegment, allowed = 0x20, 13 << 3 // maxZstdWindowBytes
	if header, err := encoded.Peek(6); err == nil && string(header[:4]) == zstdMagic && header[4]&singleSegment == 0 {
		header[5] = min(header[5], allowed)
	}
}

// input has a large buffer, since the inflater is quick only while much is left in that.
func (s *storage) input(encoded io.Reader) *bufio.Reader {
	r, ok := s.inputs.Get().(*bufio.Reader)
	if !ok {
		return bufio.NewReaderSize(encoded, 32<<10)
	}
	r.Reset(encoded)
	return r
}

func (s *storage) decoder(coding string, encoded *bufio.Reader) (_ io.Reader, release func()) {
	nothing := func() {}
	magic, err := encoded.Peek(2)
	if err != nil {
		return failedReader{err}, nothing
	}
	switch coding {
	case "br":
		return brotli.NewReader(encoded), nothing
	case "zstd":
		narrowWindow(encoded)
		r, err := zstd.NewReader(encoded, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
		if err != nil {
			return failedReader{err}, nothing
		}
		return r, r.Close
	case "deflate": // It should have zlib's header, but often comes bare.
		if magic[0]&0x0f == 8 && (int(magic[0])<<8|int(magic[1]))%31 == 0 {
			encoded.Discard(2)
		}
		return flate.NewReader(encoded), nothing
	}
	if string(magic) != gzipMagic { // Some sites only say that they compress.
		return encoded, nothing
	}
	r, ok := s.gzipReaders.Get().(*gzip.Reader)
	if !ok {
		r = new(gzip.Reader)
	}
	if err := r.Reset(encoded); err != nil {
		return failedReader{err}, nothing
	}
	return gzipMembers{r, encoded}, func() { s.gzipReaders.Put(r) }
}

// gzipMembers ends where no further member follows. Programs append comments and line breaks to what they have compressed.
type gzipMembers struct {
	member  *gzip.Reader
	encoded *bufio.Reader
}

func (g gzipMembers) Read(p []byte) (int, error) {
	for {
		g.member.Multistream(false)
		n, err := g.member.Read(p)
		if err != io.EOF {
			return n, err
		}
		if magic, _ := g.encoded.Peek(len(gzipMagic)); string(magic) != gzipMagic {
			return n, io.EOF
		}
		if err = g.member.Reset(g.encoded); n > 0 || err != nil {
			return n, err
		}
	}
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }
