package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func scheduleCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List schedules, newest first", Args: cobra.NoArgs}
	show := &cobra.Command{Use: "show SCHEDULE", Short: "Show a schedule, and what became of its last run", Args: cobra.ExactArgs(1)}
	remove := &cobra.Command{Use: "delete SCHEDULE", Short: "Delete a schedule. Its crawls stay", Args: cobra.ExactArgs(1)}
	return parent("schedule", "Make a crawl again and again",
		scheduleCreateCommand(),
		withCall(list, func(ctx context.Context, c *client.Client, _ []string) (api.SchedulePage, error) {
			all, err := c.ListSchedules(ctx)
			return api.SchedulePage{Schedules: all}, err
		}, func(w io.Writer, page api.SchedulePage) {
			row(w, "ID", "TENANT", "CRON", "NEXT RUN", "LAST RUN", "NAME")
			for _, s := range page.Schedules {
				last := cmp.Or(s.LastRun, &api.Run{Outcome: "none"})
				row(w, s.ID, s.Tenant, s.Cron, inZone(s, s.NextRunAt), last.Outcome, clip(cmp.Or(s.Crawl.Name, s.Crawl.Seeds[0]), 50))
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
	flags.StringVar(&request.Cron, "cron", "", "a `line` of minute, hour, day of the month, month and day of the week; or @daily, @weekly or @monthly")
	flags.StringVar(&request.Timezone, "timezone", "UTC", "the `zone` of those times, like Europe/Berlin")
	flags.BoolVar(&request.Dedup, "dedup", false, "store only what has changed since the last good run")
	job.addRequestFlags(cmd)
	required(cmd, "cron")
	return withCall(cmd, func(ctx context.Context, c *client.Client, seeds []string) (api.Schedule, error) {
		if err := job.readRequest(seeds); err != nil {
			return api.Schedule{}, err
		}
		return withSeeds(ctx, c, &job, func(ctx context.Context, crawl api.CrawlRequest) (api.Schedule, error) {
			request.Crawl = crawl
			return c.CreateSchedule(ctx, request)
		})
	}, showSchedule)
}

func showSchedule(w io.Writer, s api.Schedule) {
	row(w, "schedule", s.ID)
	row(w, "of", cmp.Or(s.Crawl.Name, s.Crawl.Seeds[0]))
	row(w, "cron", s.Cron+" in "+s.Timezone)
	row(w, "dedup", s.Dedup)
	row(w, "next run", inZone(s, s.NextRunAt))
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
