package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/archive/index"
)

func reportCommand() *cobra.Command {
	var top int
	cmd := &cobra.Command{
		Use:   "report ID",
		Short: "Show a crawl's totals by seed, host, status, MIME type, and reason for skipping",
		Long: `Show a crawl's totals by seed, host, status, MIME type, and reason for skipping.

This shows the busiest rows. 'fairshare download ID -o report.json' has them all.`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().IntVarP(&top, "top", "n", 10, "rows of each table, up to 1000")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (export.Report, error) {
		meter := newMeter(os.Stderr)
		defer meter.clear()
		return c.Report(ctx, args[0], top, meter.showPreparation)
	}, showReport)
}

func showReport(w io.Writer, r export.Report) {
	heading := func(name string) { row(w, name, "SAVED", "ERRORS", "FAILED", "SIZE") }
	counts := func(name string, c index.Counts) {
		row(w, clip(name, 70), humanize.Comma(c.Saved), humanize.Comma(c.Errors), humanize.Comma(c.Failed), size(c.Bytes))
	}
	table := func(name string, rows []export.Row) {
		row(w)
		heading(name)
		for _, r := range rows {
			counts(r.Name, r.Counts)
		}
	}
	heading("SEED")
	for _, seed := range r.Seeds {
		counts(seed.Name, seed.Counts)
	}
	counts("all", r.Total)
	if r.Total.Revisits > 0 {
		row(w, "of those, revisits", humanize.Comma(r.Total.Revisits))
	}
	table("DOMAIN", r.Domains)
	table("HOST", r.Hosts)
	table("STATUS", r.Statuses)
	table("MIME TYPE", r.MIMETypes)
	if len(r.Skips) > 0 {
		row(w)
		row(w, "LEFT OUT", "URLS")
		for _, why := range slices.Sorted(maps.Keys(r.Skips)) {
			row(w, why, humanize.Comma(r.Skips[why]))
		}
	}
	if len(r.LeftOut) > 0 {
		row(w)
		row(w, "LEFT OUT, BY HOST", "LINKS", "REASON")
		for _, links := range r.LeftOut {
			row(w, links.Host, humanize.Comma(links.Links), links.Reason)
		}
	}
	if len(r.Errors) > 0 {
		row(w)
		row(w, "LATEST ERRORS")
		for _, e := range r.Errors {
			what := string(e.Failure)
			if what == "" {
				what = fmt.Sprint(e.Status)
			}
			row(w, what, e.URL, e.Detail)
		}
	}
	row(w)
	fmt.Fprint(w, "SIZE counts the bodies as sites sent them. 'fairshare status' gives the size of the archive's records,\nwhich are compressed, and also hold requests and headers.\n")
	if r.Approximate {
		row(w)
		row(w, "With so many hosts or types, their counts may be too low. The downloaded report is exact.")
	}
}
