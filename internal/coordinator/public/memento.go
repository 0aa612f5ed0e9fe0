package public

// This file is RFC 7089, in its pattern 2.1: a TimeGate that redirects to Mementos, each of which has a URL of its own.

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl/post"
)

const (
	timeMapType = "application/link-format"
	// sameVisit is how far apart the captures of one visit to a site may lie.
	sameVisit = 24 * time.Hour
)

// inLink escapes what would end a URL in a Link header.
func inLink(url string) string { return index.Printable(api.InLink(url), `<>"`) }

func (r *request) mementoURL(c *collection.Capture) string { return r.urlAt(c, stampOf(c.Time)) }

func (r *request) urlAt(c *collection.Capture, stamp string) string {
	return r.home() + "/" + stamp + "/" + inLink(c.ReplayURL())
}

func (r *request) mementoLink(c *collection.Capture, stamp, relation string) string {
	return fmt.Sprintf(`<%s>; rel="%s"; datetime="%s"`, r.urlAt(c, stamp), relation, c.Time.Format(http.TimeFormat))
}

// linksOf gives a URL's TimeMap some relation, which is "self" within that.
func (r *request) linksOf(url, ofTimeMap string) []string {
	return []string{
		fmt.Sprintf(`<%s>; rel="original"`, inLink(url)),
		fmt.Sprintf(`<%s/%s>; rel="timegate"`, r.home(), inLink(url)),
		fmt.Sprintf(`<%s/timemap/link/%s>; rel="%s"; type="%s"`, r.home(), inLink(url), ofTimeMap, timeMapType),
	}
}

func (r *request) setLinks(url string, more ...string) {
	r.reply.Header().Set("Link", strings.Join(append(r.linksOf(url, "timemap"), more...), ", "))
}

func (r *request) redirect(status int, url string) {
	r.reply.Header().Set("Location", url)
	r.reply.WriteHeader(status)
}

func (r *request) serveTimeGate(ctx context.Context, l link) (err error) {
	r.reply.Header().Set("Vary", "accept-datetime")
	r.setLinks(l.url)
	at := time.Now()
	if wanted := r.Header.Get("Accept-Datetime"); wanted != "" {
		if at, err = time.Parse(http.TimeFormat, wanted); err != nil {
			return badRequest("Accept-Datetime must be like Sun, 31 Jan 2027 12:00:00 GMT.")
		}
	}
	c, err := r.choose(ctx, index.Named(l.url), at, r.isListed)
	if err == errNotArchived {
		if _, err = r.choose(ctx, index.Named(l.url), at, r.exists); err == nil {
			err = errBlocked
		}
	}
	if err != nil {
		return err
	}
	var ends []string
	relation := "memento"
	for _, end := range []struct {
		relation string
		at       time.Time
	}{{"last ", time.Now().Add(sameVisit)}, {"first ", time.Unix(0, 0)}} {
		switch other, found, err := r.captures.Nearest(ctx, l.url, end.at, ofPage(l.url, r.isListed)); {
		case err != nil:
			return err
		case !found || r.mementoURL(&other) == r.mementoURL(c):
			relation = end.relation + relation
		default:
			ends = append(ends, r.mementoLink(&other, other.ExactTimestamp(), end.relation+"memento"))
		}
	}
	r.setLinks(l.url, append(ends, r.mementoLink(c, stampOf(c.Time), relation))...)
	r.redirect(http.StatusFound, r.mementoURL(c))
	return nil
}

// secondsApart works for times whose distance no time.Duration can hold.
func secondsApart(a, b time.Time) int64 { return max(a.Unix()-b.Unix(), b.Unix()-a.Unix()) }

// eachCapture calls see with those of a URL that are listed, oldest first, within a period that is the start of a timestamp. It fails if there is none.
func (r *request) eachCapture(ctx context.Context, url, period string, see func(*collection.Capture) error) error {
	if err := r.checkRecords(ctx, anyCrawl); err != nil {
		return err
	}
	var outcome error = errNotArchived
	var inSecond []collection.Capture
	from, isOwn := index.URLPrefix(url)+period, ofPage(url, r.exists)
	for c, err := range r.captures.Scan(ctx, from, from+"~", false) {
		if err == nil {
			err = r.account.pay(ctx, 0)
		}
		if err != nil {
			return err
		}
		if len(inSecond) > 0 && c.Key != inSecond[0].Key {
			if err := eachOfSecond(inSecond, see); err != nil {
				return err
			}
			inSecond = inSecond[:0]
		}
		exists, unknown := isOwn(&c)
		switch blocked, err := r.isBlocked(r.blocks, &c); {
		case unknown != nil, err != nil:
			return cmp.Or(unknown, err)
		case !exists:
		case !blocked:
			inSecond, outcome = append(inSecond, c), nil
		case outcome != nil:
			outcome = errBlocked
		}
	}
	return cmp.Or(outcome, eachOfSecond(inSecond, see))
}

// serveTimeMap writes as it reads, so a URL may have any number of captures. It marks none as first or last, since some clients then skip them.
func (r *request) serveTimeMap(l link) error {
	r.reply.Header().Set("Content-Type", timeMapType)
	r.reply.Header().Set("Link", fmt.Sprintf(`%s; anchor="%s"`, r.linksOf(l.url, "timemap")[2], inLink(l.url)))
	text := bufio.NewWriterSize(r.reply, pieceBytes)
	start := strings.Join(r.linksOf(l.url, "self"), ",\n")
	err := r.eachCapture(r.ctx, l.url, "", func(c *collection.Capture) error {
		_, err := text.WriteString(start + ",\n" + r.mementoLink(c, c.ExactTimestamp(), "memento"))
		start = ""
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(text.WriteByte('\n'), text.Flush())
}

// wantsPage reports whether a browser is opening the URL for its user.
func (r *request) wantsPage() bool { return strings.Contains(r.Header.Get("Accept"), "text/html") }

// wantsEmbed reports whether a page that is being replayed asks for the URL.
func (r *request) wantsEmbed() bool { return r.forViewer && !r.wantsPage() }

// serveMemento answers 451 where the capture that the link means is blocked, and never shows another in its place.
func (r *request) serveMemento(ctx context.Context, l link) error {
	at, wanted := l.time(), index.Named(l.url)
	if !r.wantsEmbed() {
		r.cited = l.stamp
	}
	var body []byte
	if r.Method == http.MethodPost {
		var err error
		if body, err = r.reply.receive(r.Body, post.MaxKeyedBytes); err != nil || len(body) > post.MaxKeyedBytes {
			return errNotArchived
		}
		r.account.owed.Add(int64(len(body)) * 20 * int64(byteCost))
		wanted.SetPost(r.Header.Get("Content-Type"), string(body))
	}
	c, err := r.exactly(ctx, l)
	if err == errNotArchived {
		if c, err = r.choose(ctx, wanted, at, r.exists); err == nil && c.Method == "" && !r.wantsPage() {
			c, err = r.inLanguage(ctx, wanted, at, c)
		}
	}
	if err == errNotArchived && len(body) > 0 {
		earlier := *wanted
		if earlier.Query = index.Printable(post.EarlierQuery(r.Header.Get("Content-Type"), string(body)), ""); earlier.Query != wanted.Query {
			c, err = r.choose(ctx, &earlier, at, r.exists)
		}
	}
	if err == errNotArchived {
		c, err = r.namesake(ctx, wanted, at)
	}
	if err == errNotArchived && r.wantsEmbed() && !r.blocks.covers(l.url, at) {
		c, err = r.standIn(ctx, wanted, at)
	}
	if err == errNotArchived {
		c, err = r.guess(ctx, wanted, at)
	}
	if err == errNotArchived && r.blocks.covers(l.url, at) {
		return errBlocked
	} else if err != nil {
		return err
	} else if blocked, err := r.isBlocked(r.blocks, c); blocked {
		return cmp.Or[error](err, errBlocked)
	}
	return r.serveCapture(c, l)
}

func (r *request) serveCapture(c *collection.Capture, l link) error {
	stamp := stampOf(c.Time)
	if len(l.stamp) == index.ExactDigits && c.HasTimestamp(l.stamp) {
		stamp = l.stamp
	}
	r.setLinks(c.URL, r.mementoLink(c, stamp, "memento"))
	framed := l.view == replayed && c.Status/100 != 3
	if framed && (l.stamp != stamp || !isAt(c, l.url)) {
		r.redirect(http.StatusFound, r.urlAt(c, stamp))
		return nil
	}
	if own, _ := r.cfg.Origin.replaying(r.tenant, r.name); framed && r.needsOwnSite() {
		r.redirect(http.StatusFound, own.String()+strings.TrimPrefix(r.urlAt(c, stamp), r.cfg.Origin.String()))
		return nil
	}
	r.sending.Store(c)
	r.reply.Header().Set("Memento-Datetime", c.Time.Format(http.TimeFormat))
	r.reply.Header().Set("Vary", "accept")
	if framed && r.wantsPage() {
		return r.showFrame(c, stamp)
	}
	return r.send(c, l)
}
