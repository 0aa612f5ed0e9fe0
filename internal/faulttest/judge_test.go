package faulttest

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/textproto"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A record is one record of a download, read without the system's own code.
type record struct {
	header textproto.MIMEHeader
	block  []byte
	end    int // of its gzip member, in the download
}

func readRecords(archive []byte) (records []record, err error) {
	in := bytes.NewReader(archive)
	var member gzip.Reader
	for in.Len() > 0 {
		if err := member.Reset(in); err != nil {
			return nil, err
		}
		member.Multistream(false)
		for text := textproto.NewReader(bufio.NewReader(&member)); ; {
			version, err := text.ReadLine()
			if err == io.EOF {
				break
			}
			if err != nil || version != "WARC/1.1" {
				return nil, fmt.Errorf("record %d begins with %q: %v", len(records), version, err)
			}
			r, err := readRecord(text)
			if err != nil {
				return nil, err
			}
			r.end = len(archive) - in.Len()
			records = append(records, r)
		}
	}
	return records, nil
}

func readRecord(text *textproto.Reader) (r record, err error) {
	if r.header, err = text.ReadMIMEHeader(); err != nil {
		return r, err
	}
	length, err := strconv.Atoi(r.header.Get("Content-Length"))
	if err != nil {
		return r, err
	}
	block := make([]byte, length+len("\r\n\r\n"))
	_, err = io.ReadFull(text.R, block)
	r.block = block[:length]
	return r, err
}

func (r record) url() string { return r.header.Get("WARC-Target-URI") }

func (r record) isPage() bool {
	return r.header.Get("WARC-Type") == "response" && !strings.HasSuffix(r.url(), "/robots.txt")
}

// judgeCrawl holds a crawl that has ended against its site and its archive.
func (u *user) judgeCrawl(log []request) {
	c := u.c
	final, err := insist(c, u.status)
	if err == nil {
		u.seen, err = final.Progress, u.download()
	}
	if err != nil {
		c.breach("%s cannot be downloaded: %v", u.id, err)
		return
	}
	records, err := readRecords(u.archive)
	if err != nil {
		c.breach("the archive of %s cannot be read: %v", u.id, err)
		return
	}
	saved, failed := u.judgeRecords(records, log)
	u.judgeHeads(log)
	for _, d := range u.downloads {
		if pages := count(records, func(r record) bool { return r.isPage() && r.end <= d.size }); int64(pages) < d.after.Saved {
			c.breach("a download of %s has %d pages, after %d were reported saved", u.id, pages, d.after.Saved)
		}
	}
	progress := final.Progress
	if progress.Saved != int64(len(saved)) || progress.Failed != int64(len(failed))+final.Skips[crawl.FailExcluded]+final.Skips[crawl.FailHostPages] {
		c.breach("%s counts %+v, but its archive has %d pages and %d failures", u.id, progress, len(saved), len(failed))
	}
	limit := final.Limits.MaxPages
	switch {
	case limit != nil && progress.Saved > *limit, final.State == crawl.Finished && final.Reason != nil && (limit == nil || progress.Saved != *limit):
		c.breach("%s has saved %d pages, which is not its max_pages", u.id, progress.Saved)
	case final.State == crawl.Cancelled && !u.cancelled:
		c.breach("%s was cancelled by nobody", u.id)
	case final.State == crawl.Finished && final.Reason == nil:
		u.judgeComplete(progress, saved, failed)
	}
	if u.judgeMore != nil {
		u.judgeMore(final, saved, failed)
	}
	page, err := insist(c, func(ctx context.Context, b *server.Server) (api.CrawlPage, error) {
		return b.Crawls.ListCrawls(ctx, u.caller(), api.CrawlQuery{Limit: 10})
	})
	if len(page.Crawls) != 1 {
		c.breach("one idempotency key of %s made %d crawls: %v", u.name, len(page.Crawls), err)
	}
}

// judgeHeads checks that each HEAD is for a page that the site has served to this crawl, and that HEADs are rare. There may
// be two for each GET that has failed, and two for each further process, which may not know what the last HEADs showed.
func (u *user) judgeHeads(log []request) {
	served, processes := map[string]bool{}, map[string]bool{}
	heads, failures := 0, u.c.web.unheard(u.id)
	for _, r := range log {
		if r.crawl != u.id {
			continue
		}
		processes[r.from] = true
		switch {
		case r.head && !served[r.url]:
			u.c.breach("%s sent a HEAD for %s at %v, which it had not been served", u.id, r.url, r.start)
		case r.head:
			if heads++; failures == 0 || heads > 2*(failures+len(processes)-1) {
				u.c.breach("%s sent a HEAD for %s at %v, which no failure called for", u.id, r.url, r.start)
			}
		case r.refused, r.outage != nil, !r.answered:
			failures++
		default:
			served[r.url] = r.page >= 0 && r.site.kind(r.page) != missing && r.site.kind(r.page) != moved
		}
	}
}

func count[T any](all []T, matches func(T) bool) (n int) {
	for _, one := range all {
		if matches(one) {
			n++
		}
	}
	return n
}

// judgeRecords checks that no URL has two outcomes, that each response is one
// that the site gave to this crawl, and that no holder wrote after its successor.
func (u *user) judgeRecords(records []record, log []request) (saved, failed map[string]bool) {
	saved, failed = map[string]bool{}, map[string]bool{}
	latest := map[string]int{} // by partition
	for _, r := range records {
		isFailure := r.header.Get("Fairshare-Failure") != ""
		if !isFailure && !r.isPage() {
			continue
		}
		if saved[r.url()] || failed[r.url()] {
			u.c.breach("%s is in the archive of %s twice", r.url(), u.id)
		}
		partition, number, _ := strings.Cut(r.header.Get("Fairshare-Lease"), "/")
		token, _ := strconv.Atoi(number)
		if token < max(latest[partition], 1) || wire.PartitionID(partition).Crawl() != u.id {
			u.c.breach("the archive of %s has a record of token %d after one of token %d", u.id, token, latest[partition])
		}
		if latest[partition] = token; isFailure {
			failed[r.url()] = true
			continue
		}
		saved[r.url()] = true
		if !u.wasGiven(r, log) {
			u.c.breach("the record of %s in %s is not what the site sent: %.200q", r.url(), u.id, r.block)
		}
	}
	return saved, failed
}

func (u *user) wasGiven(r record, log []request) bool {
	response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(r.block)), nil)
	if err != nil {
		return false
	}
	serial, err := strconv.Atoi(response.Header.Get("Request"))
	if err != nil || serial >= len(log) {
		return false
	}
	asked := log[serial]
	return asked.crawl == u.id && asked.url == r.url() && !asked.head && !asked.refused && asked.outage == nil && bytes.Equal(asked.response(), r.block)
}

// judgeComplete checks that a crawl which ran to its end has missed nothing.
func (u *user) judgeComplete(progress crawl.Progress, saved, failed map[string]bool) {
	if progress.Discovered != progress.Saved+progress.Failed {
		u.c.breach("%s finished with URLs pending: %+v", u.id, progress)
	}
	for n := range u.site.pages {
		url, kind := u.site.url(n), u.site.kind(n)
		if u.emptied && !saved[url] && !failed[url] {
			continue
		}
		fails := kind == forbidden || kind == unreachable
		if excused := kind == optional && u.excluded; failed[url] != fails || saved[url] == fails && !excused {
			u.c.breach("%s finished, and %s is saved: %v, failed: %v", u.id, url, saved[url], failed[url])
			return
		}
	}
}

const (
	// wantSlack is how long after it was seen to end a crawl may still count as
	// wanting a host: its worker may be cut off, and go on until its lease ends.
	wantSlack = 5 * second
	// stopWithin is the contract's time for a suspension. It also serves for a
	// Retry-After to reach everyone. Both are judged only when no fault is near.
	stopWithin = 2 * second
)

// judgePoliteness reads the sites' log. A request occupies a connection until its
// rest is over, whatever has crashed meanwhile.
func (c *cluster) judgePoliteness(users []*user, log []request, calm func(interval) bool) {
	byID := map[string]*user{}
	for _, u := range users {
		byID[u.id] = u
	}
	recent := map[string][]request{}
	for _, r := range log {
		u := byID[r.crawl]
		if u == nil || u.site != r.site || r.page >= 0 && (r.url != r.site.url(r.page) || r.site.kind(r.page) == forbidden) {
			c.breach("%s may not ask for %s", r.crawl, r.url)
			continue
		}
		longestRest := max(r.site.retryAfter, second)
		recent[r.host] = slices.DeleteFunc(recent[r.host], func(p request) bool { return p.end+longestRest < r.start })
		if rule := u.brokenRule(r, recent[r.host], users, calm); rule != "" {
			c.breach("%s asked for %s at %v, against %s", r.crawl, r.url, r.start, rule)
		}
		recent[r.host] = append(recent[r.host], r)
	}
}

func (u *user) brokenRule(r request, recent []request, users []*user, calm func(interval) bool) string {
	own, boldest := u.spec.Politeness, u.spec.Politeness
	for _, other := range users {
		if p := other.spec.Politeness; other.site == u.site && other.arrival <= r.start && r.start <= other.ended+wantSlack {
			boldest.Connections, boldest.DelayMS = max(boldest.Connections, p.Connections), min(boldest.DelayMS, p.DelayMS)
			boldest.EmbedDelayMS = new(min(boldest.EmbedDelay(), p.EmbedDelay()).Milliseconds())
		}
	}
	ownResting := func(rest time.Duration) int {
		return count(recent, func(p request) bool { return p.end+rest > r.start && p.crawl == r.crawl })
	}
	// A rest that began under a bolder crawl, which has left since, was that crawl's to keep.
	maker := func(p request) crawl.Politeness {
		return users[slices.IndexFunc(users, func(other *user) bool { return other.id == p.crawl })].spec.Politeness
	}
	shared := count(recent, func(p request) bool { return p.end+min(p.rest(boldest), p.rest(maker(p))) > r.start })
	sharedPages := count(recent, func(p request) bool { return p.isPage() && p.end+min(boldest.Delay(), maker(p).Delay()) > r.start })
	ownPages := count(recent, func(p request) bool { return p.isPage() && p.end+own.Delay() > r.start && p.crawl == r.crawl })
	forbids := func(i interval) bool {
		return i.from+stopWithin < r.start && r.start < i.to && calm(interval{i.from, r.start})
	}
	switch {
	case count(recent, func(p request) bool { return p.end+p.rest(own) > r.start && p.crawl == r.crawl }) >= own.Connections, r.isPage() && ownPages >= own.Connections:
		return "its own politeness"
	case shared >= boldest.Connections, r.isPage() && sharedPages >= boldest.Connections:
		return "the politeness of the boldest crawl"
	case ownResting(own.Delay()) >= own.Connections && u.wasRefused(r, calm):
		return "the full rest after a refusal"
	case r.page >= 0 && r.site.crawlDelay > 0 && ownResting(r.site.crawlDelay) > 0:
		return "Crawl-delay"
	case slices.ContainsFunc(recent, func(p request) bool {
		return p.refused && p.answered && forbids(interval{p.end, p.end + p.site.retryAfter})
	}):
		return "Retry-After"
	case slices.ContainsFunc(u.quiet, forbids):
		return "its user's wish that it stop"
	}
	return ""
}

// wasRefused reports whether r's host has refused the crawl lately, at a time when no fault could keep that from the gate.
func (u *user) wasRefused(r request, calm func(interval) bool) bool {
	return slices.ContainsFunc(u.c.web.requests()[:r.serial], func(p request) bool {
		return p.refused && p.answered && p.crawl == r.crawl && p.host == r.host &&
			p.end+stopWithin+second < r.start && r.start < p.end+10*time.Minute && calm(interval{p.end, p.end + stopWithin})
	})
}

// judgeLeaks looks for goroutines that still work for crawls which have ended.
// Those that outlive their node are left to synctest, which lets none survive.
func (c *cluster) judgeLeaks(users []*user) {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // a Builder does not fail
	for stack := range strings.SplitSeq(profile.String(), "\n\n") {
		if slices.ContainsFunc(users, func(u *user) bool { return strings.Contains(stack, `"crawl":"`+u.id) }) {
			c.breach("a goroutine outlives its crawl: %s", stack)
		}
	}
}

// judgeGarbage waits for the collector. Once every crawl has ended and is sealed,
// no pack is needed; one that landed late may have to wait for a full sweep.
func (c *cluster) judgeGarbage() {
	isPack := func(o store.Object) bool { return strings.HasPrefix(o.Name, pack.Prefix) }
	for deadline := c.now() + finishWithin; slices.ContainsFunc(c.objects.Objects(), isPack); c.sleep(second) {
		if c.now() > deadline {
			c.breach("%d packs are never collected", count(c.objects.Objects(), isPack))
			return
		}
	}
}

// judgeLog finds what the nodes themselves call errors. No fault justifies one.
func (c *cluster) judgeLog() {
	for line := range strings.Lines(c.trace.String()) {
		if strings.Contains(line, " level=ERROR ") {
			c.breach("a node logged: %.2000s", line)
		}
	}
}
