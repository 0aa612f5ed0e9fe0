package renderer

// This file applies package retried to the links that only a browser finds, and renders the pages through which a retry passes.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/retried"
	"github.com/harborlight/fairshare/internal/renderer/browser"
)

// oldCrawls are those before a retry, as one task sees them.
type oldCrawls struct {
	archive *crawlArchive
	retry   *crawl.Retry
	sources func(crawl string) archive.Source
	opened  sync.Map // by crawl: an *archive.Earlier, which is nil if it is gone
}

// find is a retried.Find. A task must not wait with its turn, so it fails while a crawl cannot be read, and the holder calls again.
func (o *oldCrawls) find(ctx context.Context, id, name string) (index.Entry, error) {
	opened, ok := o.opened.Load(id)
	if !ok {
		var earlier *archive.Earlier
		if _, err := o.sources(id)(ctx); err == nil {
			earlier = o.archive.index.Earlier(o.archive.job.Tenant, o.sources(id))
		} else if !isGone(err) { // A lookup would go on trying for seconds.
			return index.Entry{}, err
		}
		opened, _ = o.opened.LoadOrStore(id, earlier)
	}
	earlier := opened.(*archive.Earlier)
	if earlier == nil {
		return index.Entry{}, nil
	}
	e, sure, err := earlier.Try(ctx, name, isGone)
	if !sure {
		return e, cmp.Or(err, errors.New("the retried crawl cannot be read"))
	}
	return e, nil
}

// findSaved returns the latest capture that needs no retry, or else browser.ErrMissing.
func (o *oldCrawls) findSaved(ctx context.Context, name string) (collection.Capture, error) {
	if o == nil {
		return collection.Capture{}, browser.ErrMissing
	}
	for _, id := range slices.Backward(o.retry.Of) {
		if e, err := o.find(ctx, id, name); err != nil || e.URL != "" && !e.NeedsRetry() {
			return collection.Capture{Entry: e, Crawl: id}, err
		}
	}
	return collection.Capture{}, browser.ErrMissing
}

// notePassing has the browser answered from the old crawls too, if only they have the page.
func (j *task) notePassing(ctx context.Context, old *oldCrawls) error {
	if len(old.retry.Lead) == 0 {
		return nil
	}
	if _, own, err := j.archive.index.Find(ctx, j.archive.locate, j.from.URL); own || err != nil {
		return err
	}
	saved, err := old.findSaved(ctx, j.from.URL)
	if errors.Is(err, browser.ErrMissing) {
		return nil
	} else if err == nil {
		j.from, j.archive.passed = retried.Passing(old.retry, j.from, saved.Crawl, &saved.Entry), old
	}
	return err
}

// dropRetried judges a retry's links, as a worker does with those in a page's text.
func (j *task) dropRetried(ctx context.Context, result *browser.Result, old *oldCrawls) (err error) {
	find := func(id, name string) (e index.Entry) {
		if err == nil {
			e, err = old.find(ctx, id, name)
		}
		return e
	}
	result.Links = slices.DeleteFunc(result.Links, func(link browser.Link) bool {
		if len(old.retry.Of) == 0 || j.known[link] {
			return false
		}
		judged, follow := retried.Judge(old.retry, j.from, crawl.Link{URL: []byte(link.URL), Hop: link.Hop}, find)
		if id := judged.Details.Get(crawl.SavedIn); id != "" {
			j.savedIn[link] = id
		}
		return !follow
	})
	return err
}
