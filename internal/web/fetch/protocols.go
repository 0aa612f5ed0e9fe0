package fetch

// Only HTTP/1.1 can be archived byte for byte, so a line begins with that. Browsers prefer HTTP/2, and some sites therefore turn
// all others away, or send them elsewhere. A line that meets what may be such an answer goes over to HTTP/2, if the site offers it.

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// ProtocolHTTP2 is the name of that in ALPN and in WARC-Protocol.
const ProtocolHTTP2 = "h2"

const habitsBytes = 1 << 20

// A habit is what a worker knows of the protocols of a line.
type habit uint8

const (
	unknownHabit habit = iota
	servesHTTP1        // some URLs, at least
	lacksHTTP2
	getsHTTP2
)

// Protocol returns the one by which the response came, as WARC-Protocol names it.
func (x *Exchange) Protocol() string {
	if x.byHTTP2 {
		return ProtocolHTTP2
	}
	return "http/" + x.Version()
}

func (c *Client) habitOf(l line) (known habit) {
	if !isHTTPS(l.origin) {
		return lacksHTTP2
	}
	known, _ = c.habits.Get(l).(habit)
	return known
}

// exchangeByHabit chooses the protocol for a request, and learns from its outcome.
func (c *Client) exchangeByHabit(ctx context.Context, req Request, x *Exchange) error {
	l := req.line()
	was, to := c.habitOf(l), l
	to.offersHTTP2 = was == getsHTTP2 || req.HTTP2 && was != lacksHTTP2
	err := c.exchange(ctx, req, to, x)
	x.Duration = time.Since(x.Began)
	now, suspect := was, was == unknownHabit || req.NewConnection // That is set when a URL is tried again.
	switch {
	case was == lacksHTTP2, ctx.Err() != nil:
	case err != nil && (CauseOf(err) != BadAnswer || errors.Is(err, ErrWithheld) || errors.As(err, new(Located))):
	case err != nil && to.offersHTTP2:
		now = unknownHabit
	case err != nil && suspect, x.byHTTP2:
		now = getsHTTP2
	case err != nil:
	case to.offersHTTP2:
		now = lacksHTTP2
	case x.mayRefuseHTTP1(was), crawl.IsTrouble(x.Status) && suspect: // Trouble is tried again anyway.
		now = c.offerHTTP2(ctx, l)
		x.PrefersHTTP2 = now == getsHTTP2 && x.mayRefuseHTTP1(was)
	case x.Status/100 != 3:
		now = servesHTTP1
	}
	if now != was {
		l.origin = strings.Clone(l.origin)
		c.habits.Put(l, now, l.size())
	}
	return err
}

// mayRefuseHTTP1 takes an ordinary redirect at its word, once the site has served something.
func (x *Exchange) mayRefuseHTTP1(known habit) bool {
	if x.Status/100 != 3 {
		return slices.Contains([]int{
			http.StatusBadRequest, http.StatusForbidden, http.StatusNotAcceptable, http.StatusMisdirectedRequest, http.StatusUpgradeRequired, http.StatusHTTPVersionNotSupported,
		}, x.Status)
	}
	target, err := weburl.Resolve(x.URL, x.Header("Location"))
	place := func(url string) string {
		path, _, _ := strings.Cut(weburl.RequestURI(url), "?")
		return strings.TrimPrefix(weburl.Host(url), "www.") + strings.TrimSuffix(path, "/")
	}
	return err == nil && place(target) != place(x.URL) && (known == unknownHabit || mentions(place(target), "browser", "unsupported", "upgrade", "legacy", "http1", "http2"))
}

// offerHTTP2 finds out whether a site speaks that, without a request. It keeps the connection for the next.
func (c *Client) offerHTTP2(ctx context.Context, l line) habit {
	ctx, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	l.origin, l.offersHTTP2 = strings.Clone(l.origin), true
	conn, err := c.dialer.connectOnce(ctx, l, c.dialer.secure, nil)
	switch {
	case errors.Is(err, errConnect), isTimeout(err): // That may pass, so the next request finds out.
	case err != nil:
		return lacksHTTP2
	case conn.http2 == nil:
		conn.close()
		return lacksHTTP2
	default:
		c.idle.put(conn)
	}
	return getsHTTP2
}
