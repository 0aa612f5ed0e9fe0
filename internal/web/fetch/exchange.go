package fetch

import (
	"errors"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

// Why a response is incomplete, in the words of WARC-Truncated.
const (
	TruncatedLength     = "length"
	TruncatedTime       = "time"
	TruncatedDisconnect = "disconnect"
	TruncatedOther      = "unspecified" // its chunks made no sense
)

const maxRetryAfter = 10 * time.Minute

// An Exchange is a request and its response. It is for one goroutine at a time.
// After Close, the bytes of the response are gone; all else remains.
type Exchange struct {
	URL       string
	Request   []byte     // as sent, except that the values of the crawl's own headers are redacted
	IP        netip.Addr // of the site; not valid behind a proxy, or if Config.Dial's connection has none
	Began     time.Time
	Duration  time.Duration
	FirstByte time.Duration // from sending the request to the end of the response's header
	Took      time.Duration // the server: from sending the request to the response's last byte, less a round trip
	Status    int
	Truncated string // empty if the response is whole
	Live      bool   // it is truncated because it has no end, so another try would bring no more
	// NextTrial is set if the response may only be the site's way of refusing its protocol. A request with that Trial goes by the other.
	NextTrial string
	// Doubt is nil if the response is surely this request's. Otherwise it must not be saved until it stands.
	Doubt *Doubt

	sent          []byte // the request
	headOnly      bool   // it is a HEAD
	forwarded     bool   // by our proxy
	byHTTP2       bool
	endedByClose  bool    // its body ended with its connection
	closedByProxy bool    // its body ended with a connection that the site is not known to have closed
	head          string  // status line, fields and the empty line
	framing       framing // at the start of the body
	stray         bool    // more followed its end
	twice         bool    // and that began like another response
	gzipped       bool    // the content is a gzip file, as sitemaps often are
	wire          spool
	decoded       decoded
}

// Size returns the length of the response as it arrived, header included.
func (x *Exchange) Size() int64 { return x.wire.size() }

// BodySize returns the length of the body as it arrived.
func (x *Exchange) BodySize() int64 { return x.Size() - int64(len(x.head)) }

// Version returns the response's version of HTTP, such as "1.1".
func (x *Exchange) Version() string {
	version, _ := warc.StatusLine(x.head)
	return version
}

// Header returns the value of the response's first field of that name.
func (x *Exchange) Header(name string) string {
	for value := range x.Headers(name) {
		return value
	}
	return ""
}

// Response reads the response as it arrived.
func (x *Exchange) Response() io.Reader { return x.wire.from(0) }

// Head returns the response up to its body.
func (x *Exchange) Head() string { return x.head }

// Body reads the rest of the response as it arrived.
func (x *Exchange) Body() io.Reader { return x.wire.from(int64(len(x.head))) }

// Payload reads the body without chunk framing, but still in its content encoding.
func (x *Exchange) Payload() io.Reader {
	body := x.Body()
	if x.framing.chunked {
		return &dechunker{framing: x.framing, wire: body}
	}
	return body
}

// RetryAfter returns how long the site asks to be left alone, at most ten minutes.
func (x *Exchange) RetryAfter() time.Duration { return RetryAfter(x.Header, x.Began.Add(x.Duration)) }

// RetryAfter is Exchange.RetryAfter for any response, of which it takes the header and the time of arrival.
func RetryAfter(header func(name string) string, arrived time.Time) time.Duration {
	value := header("Retry-After")
	if value == "" {
		return 0
	}
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	until, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	// A date is a reading of the site's clock, which need not agree with ours.
	now, err := http.ParseTime(header("Date"))
	if err != nil {
		now = arrived
	}
	return min(max(until.Sub(now), 0), maxRetryAfter)
}

// Close gives back the response's memory and disk space. It may be called twice.
func (x *Exchange) Close() {
	x.wire.storage.release(x.decoded.buffer)
	x.decoded = decoded{}
	x.wire.close()
}
