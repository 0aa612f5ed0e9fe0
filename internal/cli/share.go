package cli

import (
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
