package cli

import (
	"context"
	"fmt"
	"io"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

// pywbSetUp is a read token, and the address of its crawl with that token in it.
type pywbSetUp struct {
	api.ReadToken
	URL string `json:"url"`
}

func pywbCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pywb ID", Short: "Print a config.yaml with which pywb replays a crawl from the cluster", Args: cobra.ExactArgs(1),
		Long: `Print a config.yaml with which pywb replays a crawl from the cluster.

pywb shows these addresses to its visitors, so the token in them can only read
this crawl's archive. It lasts until your own token changes.`,
		Example: "  fairshare pywb ID >config.yaml && pywb",
	}
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (pywbSetUp, error) {
		token, err := c.ReadToken(ctx, args[0])
		address := c.CrawlURL(args[0])
		address.User = url.UserPassword("pywb", token.Token)
		return pywbSetUp{token, address.String()}, err
	}, func(w io.Writer, s pywbSetUp) {
		fmt.Fprintf(w, "collections:\n  mine:\n    index: cdx+%s/cdx?request={alt_url}\n    archive_paths: %s/warc?name=\n", s.URL, s.URL)
	})
}
