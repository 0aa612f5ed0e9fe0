package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func shareCommand() *cobra.Command {
	var format string
	cmd := &cobra.Command{Use: "share ID", Short: "Print a link with which anyone can download a crawl for 15 minutes", Args: cobra.ExactArgs(1)}
	cmd.Long = cmd.Short + ".\n\nFor links that last, put the crawl into a collection that is not private."
	cmd.Flags().StringVar(&format, "format", "wacz", "warc, wacz, cdxj, text, log or report")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.DownloadLink, error) {
		return c.DownloadLink(ctx, args[0], format)
	}, func(w io.Writer, link api.DownloadLink) {
		fmt.Fprintf(os.Stderr, "This link needs no token, until %s:\n", link.ExpiresAt.Format(time.RFC3339))
		row(w, link.URL)
	})
}

func replayLinkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "replay-link NAME [URL]", Short: "Print a link that replays a collection for 12 hours, also a private one", Args: cobra.RangeArgs(1, 2),
		Example: "  fairshare collection replay-link state-news https://example.org/",
	}
	signedIn := cmd.Flags().Bool("signed-in", false, "show withheld crawls too, to the browser that opens the link within a minute")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.ReplayLink, error) {
		link, err := c.ReplayLink(ctx, args[0], *signedIn)
		if len(args) == 2 {
			link.URL += "/" + api.InLink(args[1])
			if *signedIn {
				link.SignedInURL += "/" + api.InLink(args[1])
			}
		}
		return link, err
	}, func(w io.Writer, link api.ReplayLink) {
		fmt.Fprintf(os.Stderr, "This link opens the whole collection without a token, until %s:\n", link.ExpiresAt.Format(time.RFC3339))
		row(w, cmp.Or(link.SignedInURL, link.URL))
	})
}
