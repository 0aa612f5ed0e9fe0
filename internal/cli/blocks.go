package cli

import (
	"cmp"
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func blockCommand() *cobra.Command {
	var r api.BlockRequest
	create := &cobra.Command{
		Use: "create URL", Short: "Keep some captures out of all your public collections", Args: cobra.ExactArgs(1),
		Example: "  fairshare block create https://example.org/court/ --match prefix --reason 'order of 3 May'",
	}
	flags := create.Flags()
	flags.StringVar(&r.Match, "match", "", "exact, prefix, host or domain (default exact)")
	flags.Var(optionalString(&r.From), "from", "only captures from this `time` on, such as 2027-01-31 or 20270131120000")
	flags.Var(optionalString(&r.To), "to", "only captures up to the end of this `time`")
	flags.StringVar(&r.Reason, "reason", "", "a `note` for your own records")
	flags.StringVar(&r.Tenant, "tenant", "", "for the operator: block them in the collections of the tenant with this `name`")
	choices(create, "match", "exact", "prefix", "host", "domain")
	list := &cobra.Command{Use: "list", Short: "List blocks", Args: cobra.NoArgs}
	show := &cobra.Command{Use: "show BLOCK", Short: "Show a block, and how many captures it covers", Args: cobra.ExactArgs(1)}
	remove := &cobra.Command{Use: "delete BLOCK", Short: "Lift a block", Args: cobra.ExactArgs(1)}
	return parent("block", "Take captures down from your public collections",
		withCall(create, func(ctx context.Context, c *client.Client, args []string) (api.Block, error) {
			r.URL = args[0]
			return c.CreateBlock(ctx, r)
		}, showBlock),
		withCall(show, func(ctx context.Context, c *client.Client, args []string) (api.Block, error) {
			return c.Block(ctx, args[0])
		}, showBlock),
		withCall(list, func(ctx context.Context, c *client.Client, _ []string) (api.BlockList, error) {
			return c.ListBlocks(ctx)
		}, showBlocks),
		removing(remove, (*client.Client).DeleteBlock, "%s is lifted"))
}

func showBlock(w io.Writer, b api.Block) {
	showBlocks(w, api.BlockList{Blocks: []api.Block{b}})
	covered := cmp.Or(b.Coverage, new(api.Coverage))
	showLookalikes(w, covered)
	switch {
	case !covered.CountedAll:
		row(w, "It covers at least "+plural(covered.Captures, "capture")+". Not all could be counted.")
	case covered.Captures == 0:
		row(w, "It covers no capture in your collections. Check its URL, --match and dates. It will cover later captures that fit.")
	default:
		row(w, "It covers "+plural(covered.Captures, "capture")+", such as:")
		for _, url := range covered.Examples {
			row(w, "  "+url)
		}
	}
}

func showLookalikes(w io.Writer, c *api.Coverage) {
	if c.LookalikeCount > 0 {
		row(w, "The block leaves out "+plural(c.LookalikeCount, "URL")+" that may show the same. Look at these, and block those that do:")
	}
	for _, url := range c.Lookalikes {
		row(w, "  "+url)
	}
	if c.MayHaveMore {
		row(w, "Not all captures of its domain were compared. Search for the page's words, to find it at other addresses.")
	}
}

func showBlocks(w io.Writer, list api.BlockList) {
	row(w, "ID", "TENANT", "MATCH", "URL", "FROM", "TO", "REASON")
	for _, b := range list.Blocks {
		row(w, b.ID, b.Tenant, b.Match, b.URL, *cmp.Or(b.From, new("-")), *cmp.Or(b.To, new("-")), clip(b.Reason, 50))
	}
}

func releaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "release ID", Short: "Let a crawl that had a session or headers, or an import of one, be public", Args: cobra.ExactArgs(1),
		Long: `Let a crawl that had a session or headers be public, if its collection is.

Its pages may show what only that user should see, so look at them first.`,
	}
	undo := cmd.Flags().Bool("undo", false, "take the release back")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
		if *undo {
			return c.WithholdCrawl(ctx, args[0])
		}
		return c.ReleaseCrawl(ctx, args[0])
	}, func(w io.Writer, c api.Crawl) {
		if c.Withheld {
			row(w, c.ID+" is withheld from the public")
		} else {
			row(w, c.ID+" is public whenever its collection is")
		}
	})
}
