package pipeline

// A crawl that is deduplicated, or retries another, looks URLs up in earlier crawls. It does so without
// a slot and without a turn at the CPU. A URL that cannot be looked up counts as new, which costs only room.
// A retry first waits out an outage, since it would otherwise crawl the whole site again.

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/retried"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

func (p *Pipeline) earlierCrawl(id string) *archive.Earlier {
	earlier, ok := p.earlier.Load(id)
	if !ok {
		earlier, _ = p.earlier.LoadOrStore(id, p.shared.cfg.Index.Earlier(p.opts.Tenant, p.shared.cfg.Archives(id)))
	}
	return earlier.(*archive.Earlier)
}

func (p *Pipeline) logUnread(crawl string, err error) {
	if err != nil && p.ctx.Err() == nil {
		p.opts.Log.Info("an earlier crawl cannot be read, so for a while all pages count as new", "earlier", crawl, "error", err)
	}
}

// findInBase returns the entry that a response of some size may be a revisit of. It is empty if there is none, or its payload cannot be read.
func (p *Pipeline) findInBase(spec *crawl.Spec, url string, size int64) index.Entry {
	base := spec.Base()
	entry, _, err := p.earlierCrawl(base).FindSound(p.ctx, base, url, spec.IsSignedIn())
	p.logUnread(base, err)
	return p.ifSound(base, entry, size)
}

func (p *Pipeline) ifSound(base string, entry index.Entry, size int64) index.Entry {
	if entry.URL == "" || entry.Failure != "" || entry.Bytes > 2*size+4096 { // a small page must not have a large one read
		return index.Entry{}
	}
	original := entry.Payload(base)
	sound, err := p.earlierCrawl(original.Crawl).Holds(p.ctx, original, entry.Bytes)
	if p.logUnread(original.Crawl, err); !sound {
		return index.Entry{}
	}
	return entry
}

// dropRetried keeps a retry from fetching links that the crawls before it have saved, and from warning that those lie too deep.
func (p *Pipeline) dropRetried(found *capture.Found, from crawl.Entry, terms *partition.Terms) {
	if !terms.Spec.IsRetry() {
		return
	}
	cpu, began := p.cpuSeat(), time.Now()
	find := func(crawl, name string) index.Entry {
		entry, _, waited, err := p.earlierCrawl(crawl).Await(p.ctx, name, isGone)
		p.logUnread(crawl, err)
		if began = began.Add(waited); time.Since(began) > bulkhead.TurnTime {
			cpu.Pay(time.Since(began))
			began = time.Now()
		}
		return entry
	}
	var kept, tooDeep crawl.LinksBuilder
	for link := range found.Links.Each() {
		link, follow := retried.Judge(&terms.Spec.Retry, from, link, find)
		if follow {
			kept.AddLink(link)
		}
		if !follow || link.Details.Get(crawl.SavedIn) != "" {
			found.Skip(crawl.SkipRetried, 1)
		}
	}
	for link := range found.TooDeep.Links().Each() {
		if link, follow := retried.Judge(&terms.Spec.Retry, from, link, find); follow && link.Details.Get(crawl.SavedIn) == "" {
			tooDeep.AddLink(link)
		}
	}
	found.Links, found.TooDeep = kept.Links(), tooDeep
}

// retriedCharset returns the encoding of the page that embedded a retry's seed, if the response may need that.
// The retry does not fetch the page again, but the crawl in which the seed went wrong has kept it.
func (p *Pipeline) retriedCharset(r *response, seed crawl.Entry) string {
	retry := &r.terms.Spec.Retry
	if !retry.WasEmbed(seed) || !capture.Searchable(r.Exchange) && capture.RedirectTarget(r.Exchange) == "" {
		return ""
	}
	for _, crawl := range retry.Of {
		entry, _, _, err := p.earlierCrawl(crawl).Await(p.ctx, seed.URL, isGone)
		if p.logUnread(crawl, err); entry.Charset != "" {
			return strings.Clone(entry.Charset)
		}
	}
	return ""
}

// isGone takes an error of locating an archive.
func isGone(err error) bool {
	return status.Code(err) == codes.NotFound || status.Code(err) == codes.DataLoss
}

// isForScripts reports whether a script may be of this type, or read it.
func isForScripts(mime string) bool {
	kind, format, _ := strings.Cut(strings.ToLower(mime), "/")
	return kind == "text" && format != "css" || kind == "application" &&
		slices.ContainsFunc([]string{"script", "json", "xml", "wasm"}, func(end string) bool { return strings.HasSuffix(format, end) })
}
