package fetch

// HTTP/2 names each response's request, so its connections can be kept (see surplus.go), and a line begins by offering it.
// Some sites refuse our HTTP/2. Others turn all but HTTP/2 away, or send them elsewhere. So a URL that gets what may be a refusal is asked
// for by the other protocol too, and the better answer stands. A line changes its protocol only for one that has served a page.

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// ProtocolHTTP2 is the name of that in ALPN and in WARC-Protocol.
const ProtocolHTTP2 = "h2"

const (
	habitsBytes = 1 << 20
	// maxTrialFailures take about five minutes at a site that is down. The first protocol's answer then stands, for that URL alone.
	maxTrialFailures = 16
)

// A habit is what a worker knows of the protocols of a line.
type habit uint8

const (
	noHabit     habit = iota // nothing has been asked of it yet
	triesHTTP1               // for want of anything better
	servesHTTP1              // some URLs, at least
	lacksHTTP2               // it is not offered, or gives no answer
	getsHTTP2
	lacksHTTP1
)

// A trial is what has become of the earlier requests for one URL. It travels with the URL, since any worker may make the next.
type trial struct {
	requests    int
	firstStatus int
	nextByHTTP2 bool
	firstTarget uint32 // a checksum, if the first answer was a redirect
}

// firstWasBetter compares x with the other protocol's answer. Of two refusals, that by HTTP/1.1 is likelier to be
// the URL's own. Of two redirects, that by HTTP/2 is, since no site sends browsers away.
func (t trial) firstWasBetter(x *Exchange, known record) bool {
	switch {
	case x.Status/100 == 3 && t.firstStatus/100 == 3:
		return !x.byHTTP2 && x.targetChecksum() != t.firstTarget
	case !isRefusal(x.Status), x.Status == t.firstStatus, namesProtocol(t.firstStatus):
		return false
	}
	return x.byHTTP2 || known.servedHTTP2 || namesProtocol(x.Status) || !isRefusal(t.firstStatus)
}

// targetChecksum leaves out the query, which may differ each time.
func (x *Exchange) targetChecksum() uint32 {
	target, _, _ := strings.Cut(x.Header("Location"), "?")
	return crc32.ChecksumIEEE([]byte(target))
}

func (t trial) String() string {
	return fmt.Sprint(t.requests, t.firstStatus, t.nextByHTTP2, t.firstTarget)
}

func parseTrial(text string) (t trial) {
	if text == "" {
		return t
	}
	if _, err := fmt.Sscan(text, &t.requests, &t.firstStatus, &t.nextByHTTP2, &t.firstTarget); err != nil {
		return trial{} // It begins again.
	}
	return t
}

// Protocol returns the one by which the response came, as WARC-Protocol names it.
func (x *Exchange) Protocol() string {
	if x.byHTTP2 {
		return ProtocolHTTP2
	}
	return "http/" + x.Version()
}

// A record is a line's habit, and which protocols have ever served it. No outage can make a line lack one of those.
type record struct {
	habit                    habit
	servedHTTP1, servedHTTP2 bool
}

func (r record) hasServed(http2 bool) bool { return http2 && r.servedHTTP2 || !http2 && r.servedHTTP1 }

func (c *Client) recordOf(l line) (known record) {
	if !isHTTPS(l.origin) {
		return record{habit: lacksHTTP2}
	}
	known, _ = c.habits.Get(l).(record)
	return known
}

// firstHabit is for HTTP/1.1 where no connection is to be kept, since only that can be archived byte for byte.
func (r Request) firstHabit() habit {
	if r.Alone {
		return triesHTTP1
	}
	return getsHTTP2
}

// wantsHTTP1 overrules a line's habit, which other URLs' failures change, and of which each worker has its own.
// A URL that has failed needs a try by HTTP/1.1. A HEAD asks for a page that was served, and perhaps only that serves it.
func (r Request) wantsHTTP1(known record) bool {
	return r.Failures%2 == 1 || r.HeadOnly && known.servedHTTP1
}

// exchangeByHabit chooses the protocol for a request, and learns from its outcome.
func (c *Client) exchangeByHabit(ctx context.Context, req Request, x *Exchange) error {
	l, tried := req.line(), parseTrial(req.Trial)
	known, to := c.recordOf(l), l
	if known.habit == noHabit {
		known.habit = req.firstHabit()
	}
	was := known.habit
	onTrial := tried.requests > 0 && was != lacksHTTP2 && was != lacksHTTP1
	if to.offersHTTP2 = was == getsHTTP2 && !req.wantsHTTP1(known) || was == lacksHTTP1; onTrial {
		if tried.requests == 1 && c.trialFailures(req) >= maxTrialFailures && !known.hasServed(tried.nextByHTTP2) {
			tried = trial{2, tried.firstStatus, !tried.nextByHTTP2, 0}
		}
		to.offersHTTP2 = tried.nextByHTTP2
	}
	err := c.exchange(ctx, req, to, x)
	x.Duration = time.Since(x.Began)
	if !isHTTPS(l.origin) || ctx.Err() != nil || err != nil && !x.mayBeProtocolsFault(err) {
		return err
	}
	now, failed := was, err != nil || crawl.IsTrouble(x.Status) && !isRefusal(x.Status)
	switch {
	case failed && onTrial:
		otherServes := known.hasServed(!to.offersHTTP2)
		if tried.requests == 1 && !namesProtocol(tried.firstStatus) && c.failTrial(req, err != nil || otherServes) && err != nil && otherServes {
			now = lacking(to.offersHTTP2)
		}
	case failed && to.offersHTTP2:
		if err != nil || req.HeadOnly || !x.byHTTP2 || !known.servedHTTP2 {
			now = triesHTTP1
		}
	case failed:
		if was != lacksHTTP2 && (was == triesHTTP1 || req.NewConnection) { // That is set when a URL is tried again.
			now = getsHTTP2 // If that is refused, a trial leads back.
		}
	case was == getsHTTP2 && !onTrial && x.byHTTP2 && x.brokeOff(): // It may be the site's HTTP/2 that does.
		now = triesHTTP1
	default:
		now = c.judgeAnswer(ctx, l, to.offersHTTP2, known, tried, x)
	}
	c.learn(l, was, now, !failed && x.Status/100 != 3 && !isRefusal(x.Status), x.byHTTP2)
	return err
}

// brokeOff is also true of a body that has stalled.
func (x *Exchange) brokeOff() bool {
	return x.Truncated == TruncatedDisconnect || x.Truncated == TruncatedTime && !x.Live
}

// learn reads the record anew, since other requests may have added to it.
func (c *Client) learn(l line, was, now habit, served, byHTTP2 bool) {
	before := c.recordOf(l)
	after := record{before.habit, before.servedHTTP1 || served && !byHTTP2, before.servedHTTP2 || served && byHTTP2}
	if now == lacksHTTP1 && after.servedHTTP1 || now == lacksHTTP2 && after.servedHTTP2 {
		now = triesHTTP1
	}
	if now != was || before.habit == noHabit {
		after.habit = now
	}
	if after != before {
		l.origin = strings.Clone(l.origin)
		c.habits.Put(l, after, l.size())
	}
}

func (c *Client) trialFailures(req Request) int {
	l := req.line()
	l.origin = req.URL
	n, _ := c.habits.Get(l).(int)
	return n
}

// failTrial notes that a URL's trial has failed, and reports whether that ends it. Two failures do if they look like no outage.
func (c *Client) failTrial(req Request, blamesProtocol bool) bool {
	l, n := req.line(), c.trialFailures(req)+1
	if l.origin = strings.Clone(req.URL); blamesProtocol {
		n += maxTrialFailures/2 - 1
	}
	c.habits.Put(l, n, l.size())
	return n >= maxTrialFailures
}

func preferring(http2 bool) habit {
	if http2 {
		return getsHTTP2
	}
	return servesHTTP1
}

func lacking(http2 bool) habit {
	if http2 {
		return lacksHTTP2
	}
	return lacksHTTP1
}

// mayBeProtocolsFault is false if the site was not reached. One that speaks HTTP/2 may also refuse that by silence.
func (x *Exchange) mayBeProtocolsFault(err error) bool {
	return (CauseOf(err) == BadAnswer || x.byHTTP2) && !errors.Is(err, ErrWithheld) && !errors.As(err, new(Located))
}

// judgeAnswer returns the line's habit after a response, and sets the response's NextTrial unless it stands.
func (c *Client) judgeAnswer(ctx context.Context, l line, offered bool, known record, tried trial, x *Exchange) habit {
	was := known.habit
	switch {
	case was == lacksHTTP2, was == lacksHTTP1:
	case offered && !x.byHTTP2:
		return lacksHTTP2
	case !offered && x.byHTTP2: // The handshake allowed nothing else.
		return lacksHTTP1
	case tried.requests == 0 && x.mayRefuseProtocol(was != triesHTTP1 && known.hasServed(x.byHTTP2)):
		if !x.byHTTP2 && !c.speaksHTTP2(ctx, l) {
			return lacksHTTP2
		}
		x.NextTrial = trial{1, x.Status, !x.byHTTP2, x.targetChecksum()}.String()
		if known.hasServed(!x.byHTTP2) && !known.hasServed(x.byHTTP2) { // Only trouble has led the line here.
			return preferring(!x.byHTTP2)
		}
	case tried.requests == 1 && tried.firstWasBetter(x, known):
		x.NextTrial = trial{2, tried.firstStatus, !x.byHTTP2, 0}.String()
	case x.Status/100 == 3, isRefusal(x.Status):
	case !x.byHTTP2:
		return servesHTTP1
	case x.Status/100 != 2:
	case was == servesHTTP1: // It may be this one URL that needs it.
		return triesHTTP1
	default:
		return getsHTTP2
	}
	return was
}

func namesProtocol(status int) bool {
	return status == http.StatusUpgradeRequired || status == http.StatusHTTPVersionNotSupported
}

func isRefusal(status int) bool {
	return namesProtocol(status) || slices.Contains([]int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotAcceptable, http.StatusMisdirectedRequest}, status)
}

// mayRefuseProtocol takes an ordinary redirect at its word, once its protocol has served something.
func (x *Exchange) mayRefuseProtocol(isProven bool) bool {
	if x.Status/100 != 3 {
		return isRefusal(x.Status)
	}
	target, err := weburl.Resolve(x.URL, x.Header("Location"))
	place := func(url string) string {
		path, _, _ := strings.Cut(weburl.RequestURI(url), "?")
		return strings.TrimPrefix(weburl.Host(url), "www.") + strings.TrimSuffix(path, "/")
	}
	return err == nil && place(target) != place(x.URL) && (!isProven || mentions(place(target), "browser", "unsupported", "upgrade", "legacy", "http1", "http2"))
}

// speaksHTTP2 finds that out without a request. It keeps the connection for the next.
func (c *Client) speaksHTTP2(ctx context.Context, l line) bool {
	ctx, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	l.origin, l.offersHTTP2 = strings.Clone(l.origin), true
	conn, err := c.dialer.connectOnce(ctx, l, c.dialer.secure, nil)
	switch {
	case err != nil:
		return true // That may pass, so the next request finds out.
	case conn.http2 == nil:
		conn.close()
		return false
	}
	c.idle.put(conn)
	return true
}
