package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func reviewCommand() *cobra.Command {
	var top int
	cmd := &cobra.Command{
		Use: "review ID", Aliases: []string{"problems"}, Short: "List a crawl's missing files, by the number of pages that they spoil", Args: cobra.ExactArgs(1),
		Long: `List the style sheets, scripts, pictures and other files that a crawl has failed to save.

The file that spoils most pages comes first. 'fairshare retry ID URL...' asks for such files again.`,
	}
	cmd.Flags().IntVarP(&top, "top", "n", 20, "files to list, up to 1000")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.MissingFileList, error) {
		return c.Problems(ctx, args[0], top)
	}, showProblems)
}

func showProblems(w io.Writer, list api.MissingFileList) {
	if list.Total == 0 {
		row(w, "No file that the crawl asked for is missing from a page.")
	} else {
		row(w, "PAGES", "ROLE", "WHY", "URL", "FIRST PAGE")
	}
	for _, p := range list.Problems {
		row(w, humanize.Comma(p.Pages), p.Role, p.Why, p.URL, p.Examples[0])
	}
	if more := list.Total - len(list.Problems); more > 0 {
		fmt.Fprintf(w, "\nand %s more\n", humanize.Comma(int64(more)))
	}
	if list.Sampled {
		fmt.Fprintln(w, "\nThe crawl is too large to be read whole, so more pages may be spoiled.")
	}
}
