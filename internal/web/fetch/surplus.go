package fetch

// A site that answers one request twice may do so only after the next has been sent. Each later response on that connection is then
// the one before's, and nothing in it shows that. But the last request's answer is still to come. So if a response looks like a second
// answer, the connection's sending is ended, and the response stands only if the site then hangs up without another word.

import (
	"io"
	"net"
	"net/http"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// hangUpWait is how long a site may take to hang up. One that takes longer is asked again.
	hangUpWait = 3 * time.Second
	usualBytes = 1 << 20
	// minRemadeBytes is the least that a page with a clock in it has. Shorter bodies often have one size by chance.
	minRemadeBytes = 32
)

// A likeness is what a response shares with its repetition, and with one that has been made anew and so may have another clock in it.
type likeness struct {
	url, content, outline uint64
}

// A usualAnswer is one that a line has been shown to give to several requests, as it may an error page. It is not doubted again.
type usualAnswer struct {
	line line
	hash uint64
}

func (x *Exchange) likeness() likeness {
	outline := xxh3.HashStringSeed(x.Header("Content-Type"), xxh3.HashStringSeed(x.Header("Location"), uint64(x.Status)))
	l := likeness{url: xxh3.HashString(x.URL), outline: outline + uint64(x.BodySize())}
	if l.content = l.outline; x.wire.file == nil {
		l.content = xxh3.HashSeed(x.wire.tail[len(x.head):], outline)
	}
	return l
}

// mayBeSurplus notes a response, and reports whether it is like the one before it, or is an error that a program may have sent after that.
func (c *Client) mayBeSurplus(conn *conn, x *Exchange) bool {
	if _, isTCP := conn.socket.(*net.TCPConn); !isTCP || x.byHTTP2 || x.Truncated != "" || x.endedByClose {
		return false
	}
	before := conn.last
	conn.last = x.likeness()
	isUnusual := func(hash uint64) bool { return c.usual.Get(usualAnswer{conn.line, hash}) == nil }
	switch {
	case !conn.reused, conn.last.url == before.url:
		return false
	case conn.last.content == before.content:
		return isUnusual(conn.last.content)
	}
	isRemade := conn.last.outline == before.outline && x.BodySize() >= minRemadeBytes
	isError := x.Status == http.StatusBadRequest || x.Status == http.StatusInternalServerError
	return (isRemade || isError) && isUnusual(conn.last.outline)
}

// checkStep uses a connection up, and fails unless its latest response was the last that the site had to give.
func (c *Client) checkStep(conn *conn) error {
	_ = conn.stream.SetDeadline(time.Now().Add(hangUpWait)) // The read finds out if it is closed.
	_ = conn.socket.(*net.TCPConn).CloseWrite()             // Likewise.
	var next [1]byte
	if n, err := io.ReadFull(conn.stream, next[:]); n > 0 || isTimeout(err) {
		return errOutOfStep
	}
	for _, hash := range []uint64{conn.last.content, conn.last.outline} {
		c.usual.Put(usualAnswer{conn.line, hash}, true, conn.line.size()+128)
	}
	return nil
}
