package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func changesCommand() *cobra.Command {
	var query api.ChangeQuery
	var most uint
	cmd := &cobra.Command{
		Use: "changes COLLECTION", Short: "List the pages whose text has changed, newest first", Args: cobra.ExactArgs(1),
		Long: `List the pages whose text has changed, newest first.

To see a change, give its URL to 'fairshare diff', and its time as --to.`,
		Example: "  fairshare changes state-news --since 1d",
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&query.Since, "since", "", "only what was noticed since this `time`, such as 2027-01-31, or so long ago, such as 36h or 7d")
	flags.StringVar(&query.Site, "site", "", siteUsage)
	flags.StringVar(&query.Kind, "kind", "", "only these `kinds`, with commas between them: added, changed, gone, back")
	choices(cmd, "kind", api.ChangeAdded, api.ChangeChanged, api.ChangeGone, api.ChangeBack)
	flags.StringVar(&query.Crawl, "crawl", "", "only what the crawl with this `id` noticed")
	flags.UintVarP(&most, "limit", "n", api.DefaultChanges, "the most to list; 0 for all")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (all api.ChangeList, _ error) {
		changes, err := inParts(int(most), api.MostChanges, func(cursor string, limit int) (_ []api.Change, _ *string, err error) {
			query.Cursor, query.Limit = cursor, limit
			all, err = c.Changes(ctx, args[0], query)
			return all.Changes, all.Next, err
		})
		all.Changes = changes
		return all, err
	}, func(w io.Writer, list api.ChangeList) {
		row(w, "NOTICED", "KIND", "WORDS", "TITLE", "URL")
		for _, c := range list.Changes {
			row(w, c.After.Local().Format(time.RFC3339), c.Kind, fmt.Sprintf("+%d -%d", c.WordsAdded, c.WordsRemoved), clip(c.Title, 40), c.URL)
		}
		if list.Next != nil {
			row(w, "There may be more; --limit 0 lists all.")
		}
		showUnindexed(w, "Changes", list.UnindexedCrawls, list.IndexingStopped)
	})
}

func diffCommand() *cobra.Command {
	var collection string
	var query api.DiffQuery
	var around uint
	cmd := &cobra.Command{
		Use: "diff URL --collection NAME", Short: "Show how a page's text has changed", Args: cobra.ExactArgs(1),
		Long: `Show how a page's text has changed. Without --from and --to, that is its last change.

Lines of the earlier text begin with a minus, and those of the later with a plus.
The words that differ are «marked».`,
		Example: "  fairshare diff https://example.org/notice --collection state-news --from 2027-01-01",
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&collection, "collection", "", "the `name` of the page's collection")
	flags.StringVar(&query.From, "from", "", "the earlier text is the one of this `time`, such as 2027-01-31 or 2027-01-31T12:00:00Z")
	flags.StringVar(&query.To, "to", "", "the later text is the one of this `time` (default now)")
	flags.BoolVar(&query.Whole, "whole", false, "also compare what the collection's --within and --ignore leave out")
	flags.UintVar(&around, "context", 1, "show so many unchanged `lines` on each side of a change")
	required(cmd, "collection")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Diff, error) {
		query.URL = args[0]
		return c.Diff(ctx, collection, query)
	}, func(w io.Writer, d api.Diff) { showDiff(w, d, int(min(around, uint(len(d.Rows))))) })
}

func showDiff(w io.Writer, d api.Diff, around int) {
	row(w, "--- "+describeSide(d.Before))
	row(w, "+++ "+describeSide(&d.After))
	line := func(sign string, spans []api.DiffSpan) {
		var text strings.Builder
		for _, span := range spans {
			text.WriteString(markedIf(span.Differs, span.Text))
		}
		if text.Len() > 0 {
			row(w, sign+text.String())
		}
	}
	for _, block := range d.Blocks(around) {
		if block.Folded {
			row(w, "@@ "+plural(len(block.Rows), "line")+" without a change")
			continue
		}
		for _, r := range block.Rows {
			if r.Kind == api.RowSame {
				line("  ", r.After)
			} else {
				line("- ", r.Before)
				line("+ ", r.After)
			}
		}
	}
	row(w, fmt.Sprintf("%s added, %s removed.", plural(d.WordsAdded, "word"), plural(d.WordsRemoved, "word")))
}

// describeSide leaves out the link. People pass diffs on, and the link may open all of a private collection.
func describeSide(side *api.DiffSide) string {
	if side == nil {
		return "no earlier text"
	}
	gone := ""
	if side.Gone {
		gone = " (the page was gone)"
	}
	return side.Time.Local().Format(time.RFC3339) + gone + " " + clip(side.Title, 200)
}
