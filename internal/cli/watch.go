package cli

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/calendar"
)

const (
	// watchDepth reaches an article through a feed that only the front page names.
	watchDepth = 2
	// shortestWatchRun lets the first run of a frequent watch save a whole front page's articles.
	shortestWatchRun = 15 * time.Minute
)

func watchCommand() *cobra.Command {
	var job crawlJob
	var request api.ScheduleRequest
	var interval string
	var counts watchFlags
	cmd := &cobra.Command{
		Use: "watch URL... --collection NAME", Short: "Save what is new on some pages, again and again",
		Long: `Make a schedule that saves what is new on some pages.

Each run fetches the URLs, and any feeds and sitemaps, and then only the pages
that the collection lacks. So give an outlet's front page, sections and feeds.

Unless you say otherwise, a run follows links two deep, and follows none once
the next run is due and 15 minutes have passed. The next one carries on.

'fairshare changes' lists what is new or has changed. --within and --ignore say
what counts as a change on the URLs' sites. The collection keeps those settings.`,
		Example: "  fairshare watch https://example.org/ https://example.org/feed --every 15m --collection state-news --keep-days 30",
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&interval, "every", "15m", "a `duration`: minutes that divide an hour, hours that divide a day, or 1d")
	flags.Var(optional[float64]{&request.KeepDays, "days", parseDays}, "keep-days", keepDaysUsage)
	counts.add(cmd)
	job.addRequestFlags(cmd)
	required(cmd, "collection")
	return withCall(cmd, func(ctx context.Context, c *client.Client, seeds []string) (_ api.Schedule, err error) {
		every, _ := calendar.ParseDuration(interval) // cronEvery refuses zero.
		if request.Cron, err = cronEvery(every); err != nil {
			return api.Schedule{}, err
		}
		r := &job.request
		job.onlyNew.on, r.DedupAgainst = cmp.Or(job.onlyNew.on, new(true)), cmp.Or(r.DedupAgainst, crawl.DedupCollection)
		r.Scope.MaxDepth = cmp.Or(r.Scope.MaxDepth, api.Nullable[int]{Sent: true, Value: new(watchDepth)})
		r.Limits.MaxSeconds = cmp.Or(r.Limits.MaxSeconds, api.Nullable[int64]{Sent: true, Value: new(int64(max(every, shortestWatchRun).Seconds()))})
		if counts.areGiven() { // It comes first, since it can be repeated and a schedule cannot.
			sites, err := sitesOf(seeds)
			if err != nil || job.seedsFile.path != "" {
				return api.Schedule{}, usageError("--within and --ignore need URLs as arguments; for other seeds, give them to 'fairshare collection set'")
			}
			if _, err := amendCollection(ctx, c, r.Collection, api.CollectionPatch{}, counts, sites); err != nil {
				return api.Schedule{}, err
			}
		}
		return job.schedule(ctx, c, request, seeds)
	}, showSchedule)
}

// sitesOf returns the domains of some seeds, of which there must be one.
func sitesOf(seeds []string) (sites []string, _ error) {
	for _, seed := range seeds {
		if !strings.Contains(seed, "://") {
			seed = "http://" + seed
		}
		parsed, err := url.Parse(seed)
		if err != nil {
			return nil, err
		}
		sites = append(sites, strings.TrimPrefix(strings.ToLower(parsed.Hostname()), "www."))
	}
	if len(sites) == 0 {
		return nil, errors.New("no seeds")
	}
	return sites, nil
}

func cronEvery(every time.Duration) (string, error) {
	if line, ok := calendar.LineEvery(every); ok {
		return line, nil
	}
	return "", usageError("--every takes minutes that divide an hour, or hours that divide a day; for other times, use 'schedule create --cron LINE --only-new'")
}

// onlyNewFlags set a request's OnlyNew.
type onlyNewFlags struct {
	on   *bool
	ages api.OnlyNewRequest
}

func (o *onlyNewFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	optionalBool(flags, &o.on, "only-new", "apart from seeds, feeds and sitemaps, fetch only what the collection lacks")
	flags.Var(secondsLimit(&o.ages.PagesS), "page-age", "with --only-new, fetch a page again once its capture is this old (default none)")
	flags.Var(secondsLimit(&o.ages.EmbedsS), "embed-age", "likewise for an embed, or none (default 24h)")
}

func (o *onlyNewFlags) request() api.Nullable[api.OnlyNewRequest] {
	if *cmp.Or(o.on, new(o.ages != api.OnlyNewRequest{})) {
		return api.Nullable[api.OnlyNewRequest]{Sent: true, Value: &o.ages}
	}
	return api.Nullable[api.OnlyNewRequest]{Sent: o.on != nil}
}
