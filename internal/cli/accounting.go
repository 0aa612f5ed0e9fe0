package cli

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func usageCommand() *cobra.Command {
	var query api.UsageQuery
	var month string
	var asCSV bool
	cmd := &cobra.Command{
		Use: "usage", Short: "Show the pages, bytes and time that were used in each month", Args: cobra.NoArgs,
		Long: `Show the pages, bytes and time that were used in each month.

Months are those of UTC. The figures do not fall when crawls are deleted.`,
		Example: "  fairshare usage --month 2027-01 --csv > january.csv",
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&month, "month", "", "only this `month`, such as 2027-01")
	flags.StringVar(&query.From, "from", "", "the first `month`")
	flags.StringVar(&query.To, "to", "", "the last `month`")
	flags.StringVar(&query.By, "by", api.ByTenant, "`what` each month has a row for: tenant or collection")
	choices(cmd, "by", api.ByTenant, api.ByCollection)
	flags.StringVar(&query.Tenant, "tenant", "", "for the operator: only the tenant with this `name`")
	flags.BoolVar(&asCSV, "csv", false, "print exact figures for a spreadsheet")
	withCall(cmd, func(ctx context.Context, c *client.Client, _ []string) (all api.UsageList, err error) {
		if month != "" {
			query.From, query.To = month, month
		}
		all.Usage, err = inParts(0, api.MostUsage, func(cursor string, _ int) ([]api.Usage, *string, error) {
			query.Cursor = cursor
			part, err := c.Usage(ctx, query)
			return part.Usage, part.Next, err
		})
		return all, err
	}, func(w io.Writer, list api.UsageList) {
		if asCSV {
			_, _ = w.Write(list.CSV(query.By)) // The table passes on a text without tabs, and reports any error.
		} else {
			showUsage(w, list, query.By)
		}
	})
	cmd.MarkFlagsMutuallyExclusive("month", "from")
	cmd.MarkFlagsMutuallyExclusive("month", "to")
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	return cmd
}

func showUsage(w io.Writer, list api.UsageList, by string) {
	inSeconds := func(n float64) string { return humanize.CommafWithDigits(n, 1) + " s" }
	row(w, "MONTH", strings.ToUpper(by), "PAGES", "NEW", "STORED × DAYS", "SLOT TIME", "BROWSER TIME")
	for _, u := range list.Usage {
		whose := u.Tenant
		if u.CollectionName() != "" {
			whose += "/" + u.CollectionName()
		} else if u.Collection != nil {
			whose += " (no collection)"
		}
		row(w, u.Month, whose, humanize.Comma(u.Pages), size(u.NewBytes), size(int64(u.StoredByteDays)), inSeconds(u.SlotSeconds), inSeconds(u.BrowserSeconds))
	}
}

func auditCommand() *cobra.Command {
	var query api.AuditQuery
	var most uint
	cmd := &cobra.Command{
		Use: "audit", Short: "List who has changed what, newest first", Args: cobra.NoArgs,
		Example: "  fairshare audit --since 7d --who 'Ada Lovelace'",
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&query.Since, "since", "", "only the changes since this `time`, such as 2027-01-31, or so long ago, such as 36h or 7d")
	flags.StringVar(&query.Who, "who", "", "only the changes by tokens with this `name`")
	flags.StringVar(&query.Tenant, "tenant", "", "for the operator: only the tenant with this `name`")
	flags.UintVarP(&most, "limit", "n", 100, "the most to list; 0 for all")
	return withCall(cmd, func(ctx context.Context, c *client.Client, _ []string) (all api.AuditList, err error) {
		all.Events, err = inParts(int(most), api.MostAuditEvents, func(cursor string, limit int) ([]api.AuditEvent, *string, error) {
			query.Cursor, query.Limit = cursor, limit
			part, err := c.Audit(ctx, query)
			all.Next, all.Damaged = part.Next, append(all.Damaged, part.Damaged...)
			return part.Events, part.Next, err
		})
		return all, err
	}, func(w io.Writer, list api.AuditList) {
		row(w, "AT", "TENANT", "WHO", "CALL", "ABOUT", "TOKEN")
		for _, e := range list.Events {
			about := e.Fields
			if e.Subject != "" && !strings.Contains(e.Path, "/"+e.Subject) {
				about = append([]string{e.Subject}, about...)
			}
			row(w, e.At.Local().Format(time.RFC3339), e.Tenant, e.Who, e.Method+" "+e.Path, strings.Join(about, " "), e.TokenID)
		}
		if list.Next != nil {
			row(w, "There may be more; --limit 0 lists all.")
		}
		for _, object := range list.Damaged {
			row(w, "Some changes may be missing, since the store's object "+object+" is damaged.")
		}
	})
}
