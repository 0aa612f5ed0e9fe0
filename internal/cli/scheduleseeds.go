package cli

// This file shows and changes some of a schedule's seeds.

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
)

func scheduleSeedsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "seeds SCHEDULE", Short: "Print all the seeds of a schedule", Args: cobra.ExactArgs(1)}
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.ScheduleSeeds, error) {
		return c.ScheduleSeeds(ctx, args[0])
	}, func(w io.Writer, all api.ScheduleSeeds) {
		for _, seed := range all.Seeds {
			fmt.Fprintln(w, printable(seed))
		}
	})
}

func scheduleAddSeedsCommand() *cobra.Command {
	return seedsEditing("add-seeds", "Add seeds to a schedule, and keep those that it has", func(old, named []string) ([]string, error) {
		has := setOf(old)
		for _, seed := range named {
			if !has[seed] {
				old, has[seed] = append(old, seed), true
			}
		}
		return old, nil
	})
}

func scheduleRemoveSeedsCommand() *cobra.Command {
	return seedsEditing("remove-seeds", "Take seeds out of a schedule, and keep the others", func(old, named []string) ([]string, error) {
		has, goes := setOf(old), setOf(named)
		for _, seed := range named {
			if !has[seed] {
				return nil, usageError("the schedule has no seed %s; 'fairshare schedule seeds' shows those that it has", seed)
			}
		}
		if old = slices.DeleteFunc(old, func(seed string) bool { return goes[seed] }); len(old) == 0 {
			return nil, usageError("a schedule needs at least one seed; pause or delete it instead")
		}
		return old, nil
	})
}

func setOf(seeds []string) map[string]bool {
	set := make(map[string]bool, len(seeds))
	for _, seed := range seeds {
		set[seed] = true
	}
	return set
}

// seedsEditing makes a command that replaces a schedule's seeds by what edit makes of them. It begins again if someone else has changed them meanwhile.
func seedsEditing(verb, short string, edit func(old, named []string) ([]string, error)) *cobra.Command {
	const maxTries = 20
	var file seedsFile
	cmd := &cobra.Command{Use: verb + " SCHEDULE URL...", Short: short, Args: cobra.MinimumNArgs(1)}
	file.addFlags(cmd)
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (changed api.Schedule, err error) {
		var named []string
		if err := file.each(args[1:], func(seed string) { named = append(named, seed) }); err != nil {
			return changed, err
		}
		for range maxTries {
			changed, err = replaceSeeds(ctx, c, args[0], func(old []string) ([]string, error) { return edit(old, named) })
			if client.StatusOf(err) != http.StatusConflict {
				break
			}
		}
		return changed, err
	}, showSchedule)
}

func replaceSeeds(ctx context.Context, c *client.Client, id string, edit func(old []string) ([]string, error)) (none api.Schedule, _ error) {
	old, err := c.ScheduleSeeds(ctx, id)
	if err != nil {
		return none, err
	}
	for i, seed := range old.Seeds {
		if spelt, err := crawl.SpellSeed(seed); err == nil {
			old.Seeds[i] = spelt
		}
	}
	seeds, err := edit(old.Seeds)
	if err != nil {
		return none, err
	}
	var job crawlJob
	if job.request.Seeds, job.seedText, err = job.seedsFile.read(seeds); err != nil {
		return none, err
	}
	return withSeeds(ctx, c, &job, func(ctx context.Context, r api.CrawlRequest) (api.Schedule, error) {
		return c.UpdateSchedule(ctx, id, api.SchedulePatch{Crawl: &api.CrawlChange{CrawlRequest: r}, CrawlWas: &api.CrawlWas{SeedsVersion: old.Version}})
	})
}
