package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/coordinator/fixity"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/calendar"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify ID", Short: "Check a crawl's sealed files now, and restore damaged ones from the replica", Args: cobra.ExactArgs(1)}
	var damage error
	cmd.PostRunE = func(*cobra.Command, []string) error { return damage }
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
		checked, err := c.VerifyCrawl(ctx, args[0])
		for err == nil && checked.Fixity.Verifying {
			wait.Sleep(ctx, time.Second)
			checked, err = c.Crawl(ctx, args[0])
		}
		for _, w := range checked.Warnings {
			if w.Code == crawl.WarnDamaged {
				damage = &failure{fmt.Errorf("%s is damaged, for instance in %s", checked.ID, w.Example), exitFailure, w.Advice}
			}
		}
		return checked, err
	}, func(w io.Writer, c api.Crawl) {
		if v := c.Fixity.Verified; v != nil && !c.Fixity.Verifying { // Until then, these are the findings of an earlier check.
			row(w, fmt.Sprintf("%s checked: %d damaged, %d restored, %d sound in a replica", plural(int(v.Objects), "object"), v.Damaged, v.Restored, v.Replicated))
			if v.Cold+v.ColdReplicated > 0 {
				row(w, fmt.Sprintf("%d in the store and %d in the replica are cold or withheld, so their bytes were not read", v.Cold, v.ColdReplicated))
			}
		}
	})
}

func replicaCommand() *cobra.Command {
	locked := &cobra.Command{Use: "locked", Short: "List the deleted crawls of which the replica's Object Lock keeps copies", Args: cobra.NoArgs}
	return parent("replica", "Look after the second copy", withCall(locked, func(ctx context.Context, c *client.Client, _ []string) (api.LockedCopies, error) {
		return c.LockedCopies(ctx)
	}, func(w io.Writer, list api.LockedCopies) {
		row(w, "CRAWL", "OBJECTS", "SIZE", "LOCKED UNTIL")
		for _, c := range list.Copies {
			until := "no date: a legal hold or a policy"
			if c.Until != nil {
				until = c.Until.Format(time.RFC3339)
			}
			row(w, c.Crawl, c.Objects, size(c.Bytes), until)
		}
	}))
}

func addFixityFlags(flags *pflag.FlagSet, every *time.Duration, replica *string) {
	*every = fixity.DefaultPeriod
	flags.Var((*period)(every), "fixity-period", "read and check every sealed file once in this `time`")
	flags.StringVar(replica, "replica", "", "keep a second copy of sealed files at this `URL`, which is like that of --store, and restore damaged ones from it")
}

// A period is a duration that may be given in days.
type period time.Duration

const day = 24 * time.Hour

func (p *period) Type() string { return "duration" }

func (p *period) String() string {
	if d := time.Duration(*p); d%day != 0 {
		return d.String()
	}
	return fmt.Sprintf("%dd", time.Duration(*p)/day)
}

func (p *period) Set(text string) error {
	const mostDays = 3650
	d, err := calendar.ParseDuration(text)
	if err != nil || d < time.Second || d > mostDays*day {
		return errors.New("expected a time from 1s to 3650d, such as 90d or 12h")
	}
	*p = period(d)
	return nil
}
