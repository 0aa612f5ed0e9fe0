package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"reflect"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	cronUsage     = "a `line` of minute, hour, day of the month, month and day of the week; or @daily, @weekly, @monthly, @quarterly or @yearly"
	dedupUsage    = "store only what has changed since the last good run"
	keepDaysUsage = "take older runs off the lists; in a collection all their captures stay, and outside one they are deleted"
)

func scheduleCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List schedules, newest first", Args: cobra.NoArgs}
	show := &cobra.Command{Use: "show SCHEDULE", Short: "Show a schedule, and what became of its last run", Args: cobra.ExactArgs(1)}
	run := &cobra.Command{Use: "run SCHEDULE", Short: "Make a run now, and print its id. The schedule's times stay", Args: cobra.ExactArgs(1)}
	remove := &cobra.Command{Use: "delete SCHEDULE", Short: "Delete a schedule. Its crawls stay", Args: cobra.ExactArgs(1)}
	return parent("schedule", "Make a crawl again and again",
		scheduleCreateCommand(), scheduleSetCommand(), scheduleSeedsCommand(), scheduleAddSeedsCommand(), scheduleRemoveSeedsCommand(),
		pausing("pause", "Make no runs, and delete none, until it is resumed", true), pausing("resume", "Make runs again", false),
		withCall(run, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
			return c.RunSchedule(ctx, args[0])
		}, func(w io.Writer, c api.Crawl) { row(w, c.ID) }),
		withCall(list, func(ctx context.Context, c *client.Client, _ []string) (api.SchedulePage, error) {
			all, err := c.ListSchedules(ctx)
			return api.SchedulePage{Schedules: all}, err
		}, func(w io.Writer, page api.SchedulePage) {
			row(w, "ID", "TENANT", "CRON", "NEXT RUN", "LAST RUN", "NAME")
			for _, s := range page.Schedules {
				last := cmp.Or(s.LastRun, &api.Run{Outcome: "none"})
				row(w, s.ID, s.Tenant, s.Cron, nextRun(s), last.Outcome, clip(cmp.Or(s.Crawl.Name, s.Crawl.Seeds[0]), 50))
			}
		}),
		withCall(show, func(ctx context.Context, c *client.Client, args []string) (api.Schedule, error) {
			return c.Schedule(ctx, args[0])
		}, showSchedule),
		removing(remove, (*client.Client).DeleteSchedule, "%s is deleted"))
}

func scheduleCreateCommand() *cobra.Command {
	var job crawlJob
	var request api.ScheduleRequest
	cmd := &cobra.Command{
		Use: "create --cron LINE URL...", Short: "Crawl at the times of a cron line",
		Example: "  fairshare schedule create --cron '0 3 * * MON' --timezone Europe/Berlin --dedup https://example.org/",
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&request.Cron, "cron", "", cronUsage)
	flags.StringVar(&request.Timezone, "timezone", "UTC", "the `zone` of those times, like Europe/Berlin")
	flags.BoolVar(&request.Dedup, "dedup", false, dedupUsage)
	flags.Var(optional[float64]{&request.KeepDays, "days", parseDays}, "keep-days", keepDaysUsage)
	job.addRequestFlags(cmd)
	required(cmd, "cron")
	return withCall(cmd, func(ctx context.Context, c *client.Client, seeds []string) (api.Schedule, error) {
		return job.schedule(ctx, c, request, seeds)
	}, showSchedule)
}

func (j *crawlJob) schedule(ctx context.Context, c *client.Client, request api.ScheduleRequest, seeds []string) (api.Schedule, error) {
	if err := j.readRequest(seeds); err != nil {
		return api.Schedule{}, err
	}
	return withSeeds(ctx, c, j, func(ctx context.Context, crawl api.CrawlRequest) (api.Schedule, error) {
		request.Crawl = crawl
		return c.CreateSchedule(ctx, request)
	})
}

func scheduleSetCommand() *cobra.Command {
	var job crawlJob
	var patch api.SchedulePatch
	var removed removals
	cmd := &cobra.Command{
		Use: "set SCHEDULE [URL...]", Short: "Change a schedule's times, seeds or settings. What you leave out stays", Args: cobra.MinimumNArgs(1),
		Long: `Change a schedule's times, seeds or settings. What you leave out stays.

URLs and --seeds replace all its seeds. To keep those that it has, use
'fairshare schedule add-seeds'.`,
		Example: "  fairshare schedule set SCHEDULE --cron @hourly --exclude /sport/ --keep-days 30",
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.Var(optionalString(&patch.Cron), "cron", cronUsage)
	flags.Var(optionalString(&patch.Timezone), "timezone", "the `zone` of those times, like Europe/Berlin")
	optionalBool(flags, &patch.Dedup, "dedup", dedupUsage)
	flags.Func("keep-days", "after so many `days`, or none, "+keepDaysUsage, func(text string) error {
		if patch.KeepDays = (api.Nullable[float64]{Sent: true}); text == "none" {
			return nil
		}
		return optional[float64]{&patch.KeepDays.Value, "", parseDays}.Set(text)
	})
	job.addRequestFlags(cmd)
	flags.Lookup("collection").Usage = "put later runs into the collection with this `name`; '' for none"
	flags.Lookup("exclude").Usage = "also leave out URLs that match this RE2 `pattern` (repeatable)"
	flags.StringArrayVar(&removed.exclude, "unexclude", nil, "remove this `pattern` from the exclusions (repeatable)")
	flags.StringArrayVar(&removed.include, "uninclude", nil, "remove this `pattern` from the inclusions (repeatable)")
	flags.StringArrayVar(&removed.headers, "unheader", nil, "remove the header with this `name` (repeatable)")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Schedule, error) {
		update := func(ctx context.Context, crawl api.CrawlRequest) (api.Schedule, error) {
			patch.Crawl = &api.CrawlChange{CrawlRequest: crawl}
			if flags.Changed("collection") {
				patch.Crawl.Collection = api.Nullable[string]{Sent: true, Value: &crawl.Collection}
			}
			if flags.Changed("dedup-against") {
				patch.Crawl.DedupAgainst = api.Nullable[string]{Sent: true, Value: &crawl.DedupAgainst}
			}
			var seedsBefore int
			changed, err := amend(ctx, args[0], c.Schedule, c.UpdateSchedule, func(old api.Schedule) (api.SchedulePatch, error) {
				seedsBefore = old.SeedCount
				return keepingTheRest(old.Crawl, patch, removed)
			})
			if err == nil && changed.SeedCount < seedsBefore {
				fmt.Fprintf(os.Stderr, "The seeds that you gave have replaced all %d that it had. 'fairshare schedule add-seeds' adds seeds instead.\n", seedsBefore)
			}
			return changed, err
		}
		if len(args) == 1 && job.seedsFile.path == "" {
			if err := job.readSettings(); err != nil {
				return api.Schedule{}, err
			}
			return update(ctx, job.request)
		}
		if err := job.readRequest(args[1:]); err != nil {
			return api.Schedule{}, err
		}
		return withSeeds(ctx, c, &job, update)
	}, showSchedule)
}

// removals are what flags take out of a schedule's lists.
type removals struct{ exclude, include, headers []string }

// keepingTheRest fills up the lists and the metadata that a patch replaces with what its flags have not named.
func keepingTheRest(old crawl.Spec, patch api.SchedulePatch, removed removals) (_ api.SchedulePatch, err error) {
	change, was := *patch.Crawl, api.CrawlWas{}
	scope := &change.Scope
	if was.Exclude, scope.Exclude, err = withPatterns(old.Scope.Exclude, scope.Exclude, removed.exclude); err != nil {
		return patch, usageError("--unexclude: the schedule %w", err)
	}
	if was.Include, scope.Include, err = withPatterns(old.Scope.Include, scope.Include, removed.include); err != nil {
		return patch, usageError("--uninclude: the schedule %w", err)
	}
	if change.Headers, err = withHeaders(old.Headers, change.Headers, removed.headers); err != nil {
		return patch, err
	}
	was.Metadata, change.Metadata = metadataWas(old.Metadata, change.Metadata), withMetadata(old.Metadata, change.Metadata)
	if patch.Crawl = nil; !reflect.ValueOf(change).IsZero() {
		patch.Crawl, patch.CrawlWas = &change, &was
	}
	return patch, nil
}

// withHeaders refuses to drop a header that no flag names. It cannot keep one, since values are never shown.
func withHeaders(old, given crawl.Headers, remove []string) (crawl.Headers, error) {
	if len(given)+len(remove) == 0 {
		return nil, nil
	}
	removed := crawl.Headers{}
	for _, name := range remove {
		if removed[name] = old.Get(name); removed[name] == "" {
			return nil, usageError("--unheader: the schedule has no header %q", name)
		}
	}
	for name := range old.At("") {
		if given.Redacted().Get(name)+removed.Get(name) == "" {
			return nil, usageError("a schedule's headers are replaced together: give %s again with --header, or remove it with --unheader", name)
		}
	}
	all, passwords := crawl.Headers{}, old.Passwords()
	maps.Copy(all, given)
	for name, shown := range passwords {
		if removed.Get(name) == "" {
			all[name] = shown
		}
	}
	if len(all) > 0 && len(all.Passwords()) < len(passwords) && given.Get("Authorization") == "" {
		return nil, usageError("--unheader: a seed's password can be removed only together with all other headers and passwords")
	}
	return all, nil
}

func pausing(verb, short string, paused bool) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " SCHEDULE", Short: short, Args: cobra.ExactArgs(1)}
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Schedule, error) {
		return c.UpdateSchedule(ctx, args[0], api.SchedulePatch{Paused: &paused})
	}, showSchedule)
}

func parseDays(text string) (float64, error) {
	days, err := strconv.ParseFloat(text, 64)
	if err != nil || !(days > 0) || math.IsInf(days, 0) {
		return 0, errors.New("expected a number of days above zero")
	}
	return days, nil
}

func nextRun(s api.Schedule) string {
	if s.NextRunAt == nil {
		return "paused"
	}
	return inZone(s, *s.NextRunAt)
}

func showSchedule(w io.Writer, s api.Schedule) {
	row(w, "schedule", s.ID)
	row(w, "of", cmp.Or(s.Crawl.Name, s.Crawl.Seeds[0]))
	row(w, "created by", s.CreatedBy)
	for _, seed := range s.Crawl.Seeds {
		row(w, "seed", seed)
	}
	if listed := s.SeedCount - len(s.Crawl.Seeds); listed > 0 {
		row(w, "", "and "+plural(listed, "more seed"))
	}
	if s.Crawl.Collection != "" {
		row(w, "collection", s.Crawl.Collection)
	}
	showMetadata(w, s.Crawl.Metadata)
	showSettings(w, s.Crawl)
	row(w, "cron", s.Cron+" in "+s.Timezone)
	row(w, "dedup", s.Dedup || s.Crawl.DedupAgainst != "")
	if s.Crawl.OnlyNew != nil {
		row(w, "fetches", "only what is new")
	}
	if s.KeepDays != nil {
		row(w, "keeps runs for", fmt.Sprint(*s.KeepDays, " days"))
	}
	if s.Advice != "" {
		row(w, "advice", s.Advice)
	}
	row(w, "next run", nextRun(s))
	if run := s.LastRun; run != nil {
		row(w, "last run", fmt.Sprintf("%s: %s", inZone(s, run.DueAt), run.Outcome))
		if run.Detail != "" {
			row(w, "", run.Detail)
		}
	}
	if s.LastCrawl != nil {
		row(w, "last crawl", *s.LastCrawl)
	}
}

// inZone writes a time as the schedule's own clock shows it.
func inZone(s api.Schedule, t time.Time) string {
	if zone, err := time.LoadLocation(s.Timezone); err == nil {
		t = t.In(zone)
	}
	return t.Format("Mon 2006-01-02 15:04 MST")
}
