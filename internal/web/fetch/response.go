package fetch

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

const (
	maxHeadBytes = 256 << 10 // as in browsers; it counts interim responses too
	maxInterim   = 16

	// Chunk framing may be as large as the body's limit, and this much more.
	framingSlackBytes = 64 << 10
)

var errNotHTTP = errors.New("not an HTTP response")

// An Unreadable is an answer in HTTP that is beyond our bounds. Unlike other noise, it does not come from a server that is down.
type Unreadable string

func (u Unreadable) Error() string { return string(u) }

const errInterims Unreadable = "too many interim responses"

var errHugeHeader = Unreadable(fmt.Sprintf("header exceeds %d bytes", maxHeadBytes))

// readHead reads up to the end of the final response's header. Interim (1xx)
// responses are dropped: readers of an archive would take one for the page.
// The error is io.EOF only if nothing at all arrived.
func (x *Exchange) readHead(r io.Reader) error {
	budget := maxHeadBytes
	for range maxInterim {
		size, err := x.awaitHead(r, &budget)
		if err == io.EOF && (budget < maxHeadBytes || len(x.wire.tail) > 0) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return err
		}
		x.head = string(x.wire.tail[:size])
		_, x.Status = warc.StatusLine(x.head)
		if x.Status == 0 {
			return fmt.Errorf("%w: %.40q", errNotHTTP, x.head)
		}
		if x.Status >= 200 || x.Status == 101 {
			return nil
		}
		x.dropFront(size, &budget)
	}
	return errInterims
}

// awaitHead reads until the spool begins with a whole header, and returns its size.
func (x *Exchange) awaitHead(r io.Reader, budget *int) (int, error) {
	var err error
	for scanned := 0; ; _, err = x.wire.fill(r) {
		// Stray line ends follow some servers' bodies, and so precede the next response. Some scripts begin with a byte order mark.
		x.dropFront(len(x.wire.tail)-len(trimBeforeHead(x.wire.tail)), budget)
		text := x.wire.tail
		size := headSize(text, scanned)
		switch {
		case !mayBeginWith(text, "HTTP/") && !mayBeginWith(text, "ICY "):
			return 0, fmt.Errorf("%w: %.40q", errNotHTTP, text)
		case size > 0 && size <= *budget:
			return size, nil
		case len(text) > *budget:
			return 0, errHugeHeader
		case err != nil:
			return 0, err
		}
		scanned = max(0, len(text)-len("\n\r"))
	}
}

func mayBeginWith(text []byte, start string) bool {
	n := min(len(text), len(start))
	return strings.EqualFold(string(text[:n]), start[:n])
}

// trimBeforeHead goes byte by byte, since a mark may arrive in pieces.
func trimBeforeHead(text []byte) []byte {
	for len(text) > 0 && strings.IndexByte("\r\n\uFEFF", text[0]) >= 0 {
		text = text[1:]
	}
	return text
}

func (x *Exchange) dropFront(n int, budget *int) {
	if n > 0 {
		x.wire.tail = x.wire.tail[:copy(x.wire.tail, x.wire.tail[n:])]
		*budget -= n
	}
}

// headSize returns where the first empty line after from ends, or zero.
func headSize(text []byte, from int) int {
	for {
		i := bytes.IndexByte(text[from:], '\n')
		if i < 0 {
			return 0
		}
		from += i + 1
		if bytes.HasPrefix(text[from:], []byte("\n")) {
			return from + 1
		}
		if bytes.HasPrefix(text[from:], []byte("\r\n")) {
			return from + 2
		}
	}
}

// Headers yields the value of each header field of that name, with folded lines joined.
func (x *Exchange) Headers(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := x.head; rest != ""; {
			var line string
			line, rest, _ = strings.Cut(rest, "\n")
			if len(line) <= len(name) || !strings.EqualFold(line[:len(name)], name) {
				continue
			}
			value, ok := strings.CutPrefix(trimBlanks(line[len(name):]), ":")
			if ok && !yield(unfold(trimBlanks(value), rest)) {
				return
			}
		}
	}
}

// unfold adds to value the indented lines that rest begins with.
func unfold(value, rest string) string {
	var folded []string
	for rest != "" && (rest[0] == ' ' || rest[0] == '\t') {
		var line string
		line, rest, _ = strings.Cut(rest, "\n")
		folded = append(folded, trimBlanks(line))
	}
	if folded == nil {
		return value
	}
	return trimBlanks(value + " " + strings.Join(folded, " "))
}

// tokens returns the members of a comma-separated field, in lower case.
func (x *Exchange) tokens(name string, buffer []string) []string {
	for value := range x.Headers(name) {
		for token := range strings.SplitSeq(value, ",") {
			token = trimBlanks(token)
			if token != "" {
				buffer = append(buffer, strings.ToLower(token))
			}
		}
	}
	return buffer
}

func trimBlanks(text string) string { return strings.Trim(text, " \t\r") }

// chooseFraming says how the body ends (RFC 9112, 6.3), and whether the
// connection can be used again after it.
func (x *Exchange) chooseFraming() (f framing, keepAlive bool) {
	var buffer [4]string
	old := x.Version() < "1.1"
	options := x.tokens("Connection", buffer[:0])
	keepAlive = !slices.Contains(options, "close") && (!old || slices.Contains(options, "keep-alive"))
	length, hasLength := x.contentLength()
	codings := slices.DeleteFunc(x.tokens("Transfer-Encoding", buffer[:0]), func(coding string) bool { return coding == "identity" })
	switch {
	case x.Status == 101 || x.Status == 204 || x.Status == 304:
		// A body that was announced all the same might yet be sent.
		return exactly(0), keepAlive && x.Status != 101 && length == 0 && len(codings) == 0
	case !old && len(codings) > 0 && codings[len(codings)-1] == "chunked":
		return framing{chunked: true, state: atSize}, keepAlive && !hasLength
	case hasLength:
		return exactly(length), keepAlive && len(codings) == 0
	}
	return exactly(untilClose), false
}

// contentLength reports false if the field is absent, malformed or contradicts itself.
func (x *Exchange) contentLength() (length int64, ok bool) {
	var buffer [2]string
	for _, token := range x.tokens("Content-Length", buffer[:0]) {
		n, err := strconv.ParseUint(token, 10, 62)
		if err != nil || ok && int64(n) != length {
			return 0, false
		}
		length, ok = int64(n), true
	}
	return length, ok
}

// readBody reads the rest of the response, or as much as it can and may. Only
// the spool can make it fail.
func (x *Exchange) readBody(r io.Reader, maxBytes int64) (reusable bool, err error) {
	if x.headOnly { // Some servers send a body all the same, so the connection is not used again.
		x.framing = exactly(0)
		return false, x.wire.finish(len(x.wire.tail) - len(x.head))
	}
	x.framing, reusable = x.chooseFraming()
	x.wire.lean = len(x.head) > smallBytes
	body := bodyTracker{framing: x.framing, payloadLeft: maxBytes, framingLeft: min(maxBytes, math.MaxInt64/2) + framingSlackBytes}
	surplus := body.consume(x.wire.tail[len(x.head):])
	for !body.ended() && err == nil {
		var fresh []byte
		fresh, err = x.wire.fill(r)
		surplus = body.consume(fresh)
	}
	switch {
	case errors.Is(err, ErrSpool):
		return false, err
	case body.exceeded:
		x.Truncated = TruncatedLength
	case body.state == broken:
		x.Truncated, surplus = TruncatedOther, 0 // Someone may yet make sense of what arrived.
	case body.state != complete && !isTimeout(err) && wasHeldBack(r):
		return false, errHeldBack
	case body.state == complete, err == io.EOF && x.framing.left == untilClose:
	case isTimeout(err):
		x.Truncated = TruncatedTime
	default:
		x.Truncated = TruncatedDisconnect
	}
	x.stray = x.Truncated == "" && surplus > 0
	x.twice = x.stray && bytes.HasPrefix(trimBeforeHead(x.wire.tail[len(x.wire.tail)-surplus:]), []byte("HTTP/"))
	return reusable && err == nil && x.Truncated == "" && surplus == 0, x.wire.finish(surplus)
}

// A bodyTracker follows a body as it arrives, to find where it ends or gets too long.
type bodyTracker struct {
	framing
	payloadLeft, framingLeft int64
	exceeded                 bool
}

func (b *bodyTracker) ended() bool { return b.exceeded || b.state >= complete }

// consume returns how many bytes at the end of wire lie beyond the body or its limit.
func (b *bodyTracker) consume(wire []byte) (surplus int) {
	for len(wire) > 0 && !b.ended() {
		payload, rest := b.next(wire)
		b.payloadLeft -= int64(len(payload))
		b.framingLeft -= int64(len(wire) - len(rest) - len(payload))
		b.exceeded = b.payloadLeft < 0 || b.framingLeft < 0
		wire = rest
	}
	return len(wire) + int(max(0, -b.payloadLeft))
}
