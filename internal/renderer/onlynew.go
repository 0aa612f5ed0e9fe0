package renderer

// In a crawl with OnlyNew, the browser is also answered from the collection, by the rule by which workers leave embeds to that.

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/wire"
)

// borrowed is the collection, as one task sees it.
type borrowed struct {
	known     atomic.Pointer[collection.Known]
	page      crawl.Entry
	committed archive.Needs

	mu         sync.Mutex
	needs      archive.Needs // of this task
	unsearched []string      // the names of those among them that may have embeds
}

func (a *crawlArchive) openCollection(ctx context.Context, spec *crawl.Spec, page crawl.Entry) error {
	m, err := a.locate(ctx)
	known := collection.NewKnown(a.index, a.coordinators.Collection(a.job.Crawl, a.job.Tenant, spec.Collection), a.coordinators.Archive, a.job.Crawl, spec)
	a.collection = &borrowed{page: page, committed: m.Head.GetPosition().GetNeeds()}
	a.collection.known.Store(known)
	return err
}

// find returns browser.ErrMissing unless the crawl may leave a request to the collection. That has the page itself if it is a leftover.
func (b *borrowed) find(ctx context.Context, name string) (collection.Capture, error) {
	if b == nil {
		return collection.Capture{}, browser.ErrMissing
	}
	embed := name != b.page.URL
	c, err := b.known.Load().Has(ctx, b.page, name, embed, b.committed)
	if err != nil {
		return c, err
	} else if c.Crawl != "" && !embed {
		b.known.Store(b.known.Load().At(c.Time))
		return c, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	needs := archive.NeedsOfEmbed(c.Crawl, &c.Entry)
	if c.Crawl == "" || !b.committed.Admits(needs...) || !b.needs.Admits(needs...) {
		return collection.Capture{}, browser.ErrMissing
	}
	if b.needs = b.needs.With(needs...); c.Status/100 == 3 || links.Searchable(c.URL, c.MIME) {
		b.unsearched = append(b.unsearched, name)
	}
	return c, nil
}

func (b *borrowed) reportTo(reply *wire.RenderReply) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	reply.Needs = b.needs
}

// dropKnown takes out the links to pages that the collection has, and counts them.
func (j *task) dropKnown(ctx context.Context, result *browser.Result) (dropped int64, _ error) {
	if j.archive.collection == nil {
		return 0, nil
	}
	var kept []browser.Link
	var others crawl.LinksBuilder
	for _, link := range result.Links {
		if link.Hop == crawl.HopLink && link.URL == result.Forward && j.hasMoved(*result) { // That is a seed too.
			kept = append(kept, link)
			continue
		}
		if link.Hop == crawl.HopLink && !j.known[link] {
			if c, err := j.archive.collection.known.Load().Has(ctx, j.from, link.URL, false, nil); err != nil {
				return 0, err
			} else if _, maybeList := links.IsList(link.URL, c.MIME); c.Status/100 == 2 && !maybeList && c.Kind != index.KindList {
				if covers, err := j.archive.collection.known.Load().Covers(ctx, &c, j.from.Depth+1); err != nil {
					return 0, err
				} else if covers {
					if own, err := j.archive.collection.known.Load().IsOwn(ctx, &c); err != nil {
						return 0, err
					} else if !own && j.inScope(link.URL, link.Hop) {
						others.Add([]byte(link.URL), link.Hop)
					}
					dropped++
					continue
				}
			}
		} else if !j.known[link] {
			if _, err := j.archive.collection.find(ctx, link.URL); err == nil {
				dropped++
				continue
			}
		}
		kept = append(kept, link)
	}
	j.Skipped = backlogs.Skipped(j.from, others.Links())
	lacking, err := j.searchBorrowed(ctx)
	result.Links = append(kept, lacking...)
	return dropped, err
}

func (b *borrowed) takeUnsearched() (names []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	names, b.unsearched = b.unsearched, nil
	return names
}

// maxBorrowed bounds the embeds that a task looks up in the collection.
const maxBorrowed = 10_000

// searchBorrowed notes the embeds of what scripts have left to the collection, such as a playlist's segments, which
// the browser need not ask for. It returns those that must be fetched. A worker has done the same for the page's text.
func (j *task) searchBorrowed(ctx context.Context) (lacking []browser.Link, _ error) {
	b, searched, judged := j.archive.collection, map[string]bool{}, map[string]bool{}
	for names := b.takeUnsearched(); len(names) > 0; names = append(names[1:], b.takeUnsearched()...) {
		if searched[names[0]] || j.known[browser.Link{URL: names[0], Hop: crawl.HopEmbed}] {
			continue
		}
		searched[names[0]] = true
		embeds, err := j.archive.embedsOf(ctx, names[0])
		if errors.Is(err, browser.ErrRefused) || errors.Is(err, browser.ErrMissing) || errors.Is(err, pack.ErrDamaged) || len(judged)+len(embeds) > maxBorrowed {
			lacking = append(lacking, browser.Link{URL: index.Named(names[0]).URL, Hop: crawl.HopEmbed}) // A worker will search it.
			continue
		} else if err != nil {
			return nil, err
		}
		for _, url := range embeds {
			if judged[url] {
				continue
			}
			judged[url] = true
			if _, err := b.find(ctx, url); errors.Is(err, browser.ErrMissing) {
				lacking = append(lacking, browser.Link{URL: url, Hop: crawl.HopEmbed})
			} else if err != nil {
				return nil, err
			}
		}
	}
	return lacking, nil
}

type embedsKey recordKey

// embedsOf returns what a record embeds, or redirects to. It stops soon after maxBorrowed. Nobody may change them.
func (a *crawlArchive) embedsOf(ctx context.Context, name string) (embeds []string, _ error) {
	key, url := embedsKey{a.job.Crawl, name}, index.Named(name).URL
	if embeds, ok := a.records.Get(key).([]string); ok {
		return embeds, nil
	}
	response, err := a.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	saved, err := io.ReadAll(io.LimitReader(response, links.MaxBytes))
	if err != nil {
		return nil, err
	}
	status, header, body := fetch.ParseSaved(saved, links.MaxBytes)
	if target, err := weburl.Resolve(url, header.Get("Location")); err == nil && status/100 == 3 {
		return []string{target}, nil
	}
	size := len(name)
	doc := links.Document{URL: url, ContentType: header.Get("Content-Type"), Body: body, Proceed: func() bool { return len(embeds) <= maxBorrowed && ctx.Err() == nil }}
	new(links.Finder).Find(doc, func(url []byte, hop crawl.Hop) {
		if hop != crawl.HopLink && len(url) <= crawl.MaxURLBytes {
			embeds, size = append(embeds, string(url)), size+len(url)+16
		}
	})
	if ctx.Err() == nil {
		a.records.Put(key, embeds, int64(size))
	}
	return embeds, ctx.Err()
}
