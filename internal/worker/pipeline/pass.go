package pipeline

// This file reads the pages of earlier crawls through which a retry passes. See package retried.

import (
	"cmp"
	"context"
	"errors"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/partition/retried"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/wire"
)

var errRetriedUnread = errors.New("a retried crawl cannot be read")

// pass is readPage for a page that is passed, or the place of a survey. What is gone leads nowhere.
func (r *rereader) pass(ctx context.Context, page int) error {
	read := r.readRetried
	if r.job.Pages[page].Details.Get(crawl.SurveyFrom) != "" {
		read = r.survey
	}
	err := read(ctx, page, r.job.Pages[page].Details.Get(crawl.SavedIn))
	if isGone(err) {
		r.job.Read(page, &wire.Result{})
		return nil
	}
	return err
}

func (r *rereader) survey(ctx context.Context, page int, id string) error {
	old, err := r.shared.cfg.Index.Own(ctx, r.shared.cfg.Archives(id), 0)
	if err != nil {
		return err
	}
	next, err := retried.Survey(ctx, &r.terms.Spec.Retry, r.job.Pages[page], old, reread.ListedAtOnce)
	if err == nil {
		r.job.Surveyed(page, next)
	}
	return err
}

func (r *rereader) readRetried(ctx context.Context, page int, id string) error {
	way := r.job.Pages[page]
	task := r.taskOf(way)
	for redirects := 0; ; redirects++ {
		e, sure, err := r.earlierCrawl(id).Try(ctx, index.NameOf(crawl.Request{URL: task.Url, Details: way.Details}), isGone)
		if !sure {
			return cmp.Or(err, errRetriedUnread)
		} else if e.URL == "" || e.Failure != "" {
			return r.deliver(page, task, &wire.Result{})
		} else if redirects == 0 {
			task = r.taskOf(retried.Passing(&r.terms.Spec.Retry, way, id, &e))
		}
		result, err := r.search(ctx, id, task, &e)
		if err != nil {
			return err
		} else if result.RobotsRedirect == "" || redirects == partition.RobotsRedirects {
			result.Links = append(result.Links, r.wayToRobots(way)...)
			return r.deliver(page, task, result)
		}
		task.Url = result.RobotsRedirect
	}
}

// wayToRobots returns the link that passes through a page's robots.txt, if any. Its sitemaps are links of the best page at its origin.
func (r *rereader) wayToRobots(page crawl.Entry) crawl.Links {
	url := weburl.Origin(page.URL) + "/robots.txt"
	if page.IsEmbed() || page.URL == url || !r.terms.IsRobotsFile(url) {
		return nil
	}
	var link crawl.LinksBuilder
	link.Add([]byte(url), crawl.HopRedirect)
	found := capture.Found{Links: link.Links()}
	page.Details = page.Details.WithFlag(crawl.Followed)
	r.dropRetried(&found, page, r.terms)
	return found.Links
}
