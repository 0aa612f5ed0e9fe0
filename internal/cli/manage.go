package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
)

func listCommand() *cobra.Command {
	const pageSize = 1000
	var query api.CrawlQuery
	var most int
	cmd := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List crawls, newest first", Args: cobra.NoArgs}
	cmd.Flags().StringVar((*string)(&query.State), "state", "", "only crawls in this state")
	cmd.Flags().StringVar(&query.Tenant, "tenant", "", "for the operator: only this tenant's crawls")
	cmd.Flags().StringVar(&query.Name, "name", "", "only crawls whose name contains this `text`")
	cmd.Flags().StringVar(&query.Collection, "collection", "", "only the crawls in the collection with this `name`")
	cmd.Flags().BoolVar(&query.Pruned, "pruned", false, "with --collection: the runs that keep_days has taken off this list")
	cmd.Flags().StringVar(&query.Schedule, "schedule", "", "only the runs of the schedule with this `id`")
	cmd.Flags().StringVar((*string)(&query.Warning), "warning", "", "only crawls that have the warning with this `code`, or any")
	cmd.Flags().IntVarP(&most, "limit", "n", 50, "the most to list; 0 for all")
	choices(cmd, "state", "queued", "running", "suspended", "paused", "finished", "cancelled")
	return withCall(cmd, func(ctx context.Context, c *client.Client, _ []string) (api.CrawlPage, error) {
		all := api.CrawlPage{Crawls: []api.Crawl{}}
		for {
			query.Limit = pageSize
			if most != 0 {
				query.Limit = min(pageSize, most-len(all.Crawls))
			}
			page, err := c.ListCrawls(ctx, query)
			all.Crawls, all.Next = append(all.Crawls, page.Crawls...), page.Next
			all.Damaged = append(all.Damaged, page.Damaged...)
			if err != nil || page.Next == nil || most != 0 && len(all.Crawls) >= most {
				return all, err
			}
			query.Cursor = *page.Next
		}
	}, func(w io.Writer, page api.CrawlPage) {
		showCrawls(w, page.Crawls)
		for _, id := range page.Damaged {
			fmt.Fprintf(w, "The record of %s is damaged. Tell the operator.\n", id)
		}
		if page.Next != nil {
			row(w, "There are more; --limit 0 lists all.")
		}
	})
}

func showCrawls(w io.Writer, crawls []api.Crawl) {
	row(w, "ID", "TENANT", "STATE", "SAVED", "FAILED", "PENDING", "SIZE", "CREATED", "NAME")
	for _, c := range crawls {
		row(w, c.ID, c.Tenant, stateOf(c), humanize.Comma(c.Progress.Saved), humanize.Comma(failures(c)),
			humanize.Comma(c.Pending), size(c.Progress.Bytes), humanize.Time(c.CreatedAt), clip(title(c), 50))
	}
}

func title(c api.Crawl) string { return cmp.Or(c.Name, c.Seeds[0]) }

func stateOf(c api.Crawl) string {
	switch {
	case c.Pruned:
		return "pruned"
	case c.QueuePosition != nil:
		return fmt.Sprintf("%s (%s)", c.State, humanize.Ordinal(*c.QueuePosition))
	case c.Reason != nil:
		return fmt.Sprintf("%s (%s)", c.State, *c.Reason)
	}
	return string(c.State)
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status ID", Short: "Show a crawl's progress, and what limits it now", Args: cobra.ExactArgs(1)}
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
		return c.Crawl(ctx, args[0])
	}, showCrawl)
}

func partitionsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "partitions ID", Short: "Show which worker holds a crawl, and each part of a divided one", Args: cobra.ExactArgs(1)}
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.PartitionList, error) {
		return c.Partitions(ctx, args[0])
	}, func(w io.Writer, list api.PartitionList) {
		row(w, "PARTITION", "WORKER", "TOKEN")
		for _, p := range list.Partitions {
			row(w, p.ID, *cmp.Or(p.Worker, new("none")), p.Token)
		}
	})
}

func showCrawl(w io.Writer, c api.Crawl) {
	row(w, "crawl", c.ID)
	if c.Name != "" {
		row(w, "name", c.Name)
	}
	row(w, "tenant", c.Tenant)
	row(w, "created by", c.CreatedBy)
	if c.Withheld {
		row(w, "withheld", "from the public, until an admin releases it")
	}
	if len(c.InClear) > 0 {
		row(w, "scripts can read", fmt.Sprintf("%q of the session; hide any secret among them with --session-secret", c.InClear))
	}
	if c.Collection != "" {
		row(w, "collection", c.Collection)
	}
	showMetadata(w, c.Metadata)
	seeds := c.Seeds[0]
	if c.SeedCount > 1 {
		seeds += " and " + humanize.Comma(int64(c.SeedCount-1)) + " more"
	}
	row(w, "seeds", seeds)
	if c.IsRetry() {
		row(w, "retries", c.Retry.Of[len(c.Retry.Of)-1])
	}
	for _, id := range c.Retries {
		row(w, "retried by", id)
	}
	if c.DedupAgainst != "" {
		row(w, "deduplicated against", c.DedupAgainst)
	}
	row(w, "state", stateOf(c))
	if c.LimitedBy != "" {
		row(w, "limited by", c.LimitedBy)
	}
	row(w, "progress", counts(c))
	if c.Files == nil {
		row(w, "", "The size is that of the compressed archive. 'fairshare report' counts the bodies as sites sent them.")
	}
	if c.State == crawl.Running {
		row(w, "slots", fmt.Sprintf("%.1f in use, %.1f owed, %.1f wanted", c.Standing.InUse, c.Standing.Share, c.Standing.Demand))
	}
	for _, warning := range c.Warnings {
		row(w, "warning", summary(warning))
		row(w, "", warning.Advice)
	}
	for i, why := range slices.Sorted(maps.Keys(c.Skips)) {
		label := ""
		if i == 0 {
			label = "left out"
		}
		row(w, label, humanize.Comma(c.Skips[why])+" "+strings.ReplaceAll(string(why), "_", " "))
	}
	showSettings(w, c.Spec)
	row(w, "created", c.CreatedAt.Local().Format(time.DateTime))
	if c.FinishedAt != nil {
		row(w, "ended", c.FinishedAt.Local().Format(time.DateTime))
	}
	if c.Fixity.CheckedAt != nil {
		row(w, "files checked", c.Fixity.CheckedAt.Local().Format(time.DateTime))
	}
}

func showSettings(w io.Writer, c crawl.Spec) {
	depth := "any depth"
	if limit := c.Scope.MaxDepth; limit != nil {
		depth = fmt.Sprint("depth ", *limit)
	}
	row(w, "scope", fmt.Sprintf("%s, to %s, embeds %t", c.Scope.Kind, depth, c.Scope.Embeds))
	mostFiles := "as many as the default allows"
	if limit := c.Limits.MaxLinkedFiles; limit != nil {
		mostFiles = "at most " + orNone(limit)
	}
	row(w, "linked files", fmt.Sprintf("%s, %s outside the scope", c.Scope.LinkedFiles, mostFiles))
	row(w, "advertising", c.Ads)
	for _, pattern := range c.Scope.Include {
		row(w, "include", pattern)
	}
	for _, pattern := range c.Scope.Exclude {
		row(w, "exclude", pattern)
	}
	row(w, "weight", c.Weight)
	row(w, "politeness", fmt.Sprintf("%s a host, %v between pages, rests from %v, robots.txt: %s",
		plural(c.Politeness.Connections, "connection"), c.Politeness.Delay(), c.Politeness.EmbedDelay(), c.Politeness.Robots))
	row(w, "limits", fmt.Sprintf("pages %s, frontier %s, slots %s",
		orNone(c.Limits.MaxPages), orNone(c.Limits.MaxFrontier), orNone(c.Limits.MaxSlots)))
	row(w, "links stop at", fmt.Sprintf("bytes %s, seconds %s; for each host: pages %s, bytes %s; for each domain: pages %s, bytes %s",
		orNone(c.Limits.MaxBytes), orNone(c.Limits.MaxSeconds), orNone(c.Limits.MaxPagesPerHost), orNone(c.Limits.MaxBytesPerHost),
		orNone(c.Limits.MaxPagesPerDomain), orNone(c.Limits.MaxBytesPerDomain)))
}

// failures leaves out the seeds without a scheme that failed by https and were saved by http.
func failures(c api.Crawl) int64 { return c.Progress.Failed - c.Skips[crawl.FailScheme] }

func counts(c api.Crawl) string {
	if c.Files != nil {
		return importCounts(c)
	}
	return fmt.Sprintf("%s saved, %s failed, %s pending, %s",
		humanize.Comma(c.Progress.Saved), humanize.Comma(failures(c)), humanize.Comma(c.Pending), size(c.Progress.Bytes))
}

func setCommand() *cobra.Command {
	var patch api.CrawlPatch
	var exclude, unexclude []string
	cmd := &cobra.Command{
		Use: "set ID", Short: "Change a crawl, also while it runs; its name, collection and metadata also afterwards", Args: cobra.ExactArgs(1),
		Example: "  fairshare set ID --exclude '/calendar/' --max-frontier none",
	}
	addPaceFlags(cmd, &patch.Name, &patch.Weight, &patch.Limits, &patch.Politeness)
	addConnectionFlags(cmd, &patch.VerifyTLS, &patch.KeepAlive)
	cmd.Flags().Var(countLimit(&patch.Scope.MaxDepth), "max-depth", maxDepthUsage)
	cmd.Flags().StringArrayVar(&exclude, "exclude", nil, "also leave out URLs that match this RE2 `pattern` (repeatable)")
	cmd.Flags().StringArrayVar(&unexclude, "unexclude", nil, "remove this `pattern` from the exclusions (repeatable)")
	cmd.Flags().Func("collection", "move it, with its retries, into the collection with this `name`; '' for none", func(name string) error {
		patch.Collection = api.Nullable[string]{Sent: true, Value: &name}
		return nil
	})
	addMetadataFlag(cmd, &patch.Metadata)
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
		if patch.Metadata == nil && len(exclude)+len(unexclude) == 0 {
			return c.UpdateCrawl(ctx, args[0], patch)
		}
		return amend(ctx, args[0], c.Crawl, c.UpdateCrawl, func(old api.Crawl) (p api.CrawlPatch, err error) {
			p = patch
			p.MetadataWas, p.Metadata = metadataWas(old.Metadata, p.Metadata), withMetadata(old.Metadata, p.Metadata)
			if p.Scope.ExcludeWas, p.Scope.Exclude, err = withPatterns(old.Scope.Exclude, exclude, unexclude); err != nil {
				return p, usageError("--unexclude: the crawl %w", err)
			}
			return p, nil
		})
	}, showCrawl)
}

func addConnectionFlags(cmd *cobra.Command, verify, keepAlive **bool) {
	optionalBool(cmd.Flags(), keepAlive, "keep-alive", "send several requests on one connection (a new crawl's: true)")
	optionalBool(cmd.Flags(), verify, "verify-tls", "send the crawl's headers over https only to a site whose certificate is valid (a new crawl's: true)")
}

func retryCommand() *cobra.Command {
	var patch api.CrawlPatch
	cmd := &cobra.Command{
		Use: "retry ID [URL...]", Short: "Make a new crawl of the URLs that failed, were cut short or got an error that may pass", Args: cobra.MinimumNArgs(1),
		Long: `Make a new crawl of the URLs of an ended one that failed, were cut short or got an error that may pass.

Given URLs, it takes just those, even after a 404. 'fairshare review' lists the ones that pages lack.

It also fetches the pages that only those link to. It has the old crawl's settings,
apart from those given here. 'fairshare download --wait' follows it.`,
		Example: "  fairshare retry ID --max-body 4GiB\n  fairshare retry ID https://example.org/site.css",
	}
	addPaceFlags(cmd, &patch.Name, &patch.Weight, &patch.Limits, &patch.Politeness)
	addConnectionFlags(cmd, &patch.VerifyTLS, &patch.KeepAlive)
	cmd.Flags().Var(countLimit(&patch.Scope.MaxDepth), "max-depth", maxDepthUsage)
	cmd.Flags().BoolP("detach", "d", false, "print the retry's id, and do not wait for it; retry always does so")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
		return c.RetryCrawl(ctx, args[0], patch, args[1:]...)
	}, func(w io.Writer, c api.Crawl) { row(w, c.ID) })
}

func suspendCommand() *cobra.Command {
	return stateCommand("suspend", "Stop a crawl's fetching until it is resumed", (*client.Client).SuspendCrawl)
}

func resumeCommand() *cobra.Command {
	return stateCommand("resume", "Carry on with a suspended or paused crawl", (*client.Client).ResumeCrawl)
}

func cancelCommand() *cobra.Command {
	return stateCommand("cancel", "End a crawl, and keep what it has saved", (*client.Client).CancelCrawl)
}

func stateCommand(verb, short string, change func(*client.Client, context.Context, string) (api.Crawl, error)) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " ID", Short: short, Args: cobra.ExactArgs(1)}
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
		return change(c, ctx, args[0])
	}, func(w io.Writer, c api.Crawl) {
		row(w, fmt.Sprintf("%s is %s: %s", c.ID, stateOf(c), counts(c)))
	})
}

func deleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete ID", Short: "Delete a crawl that has ended, and its archive. Later crawls keep the pages that they need", Args: cobra.ExactArgs(1)}
	discard := cmd.Flags().Bool("discard", false, "even if damage hides whether pages would be lost; also for a deleted crawl that damage holds")
	return removing(cmd, func(c *client.Client, ctx context.Context, id string) error {
		if *discard {
			return c.DiscardCrawl(ctx, id)
		}
		return c.DeleteCrawl(ctx, id)
	}, "%s is deleted")
}

// removal is the result of a call that returns nothing.
type removal struct {
	Removed string `json:"removed"`
}

func removing(cmd *cobra.Command, remove func(*client.Client, context.Context, string) error, format string) *cobra.Command {
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (removal, error) {
		return removal{args[0]}, remove(c, ctx, args[0])
	}, func(w io.Writer, r removal) { row(w, fmt.Sprintf(format, r.Removed)) })
}
