package faulttest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
)

// Most of the sites have runs of their own, and the rest are single pages that share one. The faults are those of ordinary schedules.
func TestEachSiteIsCrawledOnceWhateverStrikesWhenItIsDue(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/2, noUsers, func(r *run, d *dice) {
		const own, shared = 40, 30
		table, news := []byte("url,scope,every,max_pages\n"), httpapi.CollectionPath{Name: "news"}
		for n := range own + shared {
			s := r.web.sites[0]
			table = fmt.Appendf(table, "http://h%d.s%d.test/-0,One Page,1 0 * * *,%s\n", s.hosts+n, s.index, map[bool]string{true: "1000"}[n < own])
		}
		_, err := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.SiteImport, error) {
			if _, err := b.Collections.CreateCollection(ctx, librarian, api.CollectionRequest{Name: news.Name}, "key"); err != nil {
				return api.SiteImport{}, err
			}
			result, err := b.Sites.Import(ctx, librarian, news, api.SiteImportQuery{}, table)
			return result, errors.Join(err, b.Confirm(ctx))
		})
		check(err)
		r.strikeWhenRunsAreDue(d)

		runsOf, crawls := map[string][]api.Crawl{}, slices.Concat(slices.Collect(maps.Values(r.runsBySchedule()))...)
		for _, c := range crawls {
			for _, seed := range c.Seeds {
				runsOf[seed] = append(runsOf[seed], c)
			}
		}
		page, err := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.SitePage, error) {
			return b.Sites.Sites(ctx, librarian, news, api.SiteQuery{Limit: 1000})
		})
		check(err)
		if len(page.Sites) != own+shared || len(crawls) != own+1 {
			r.breach("%d sites have %d crawls", len(page.Sites), len(crawls))
		}
		for _, s := range page.Sites {
			if made := runsOf[s.URL]; len(made) != 1 || made[0].Progress.Saved < int64(len(made[0].Seeds)) || made[0].ScheduledFor.Format(time.TimeOnly) != "00:01:00" {
				r.breach("%s has these runs: %+v", s.URL, made)
			} else if s.LastGoodCrawl == nil || *s.LastGoodCrawl != made[0].ID || s.Pages != made[0].Progress.Saved || s.LastRun.Outcome != "made" {
				r.breach("%s had the run %s, and shows %+v", s.URL, made[0].ID, s)
			}
		}
	})
}
