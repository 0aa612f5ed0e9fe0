package cli

import (
	"cmp"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func collectionDownloadCommand() *cobra.Command {
	var job crawlJob
	var selection api.Selection
	cmd := &cobra.Command{
		Use: "download NAME", Short: "Download a collection, or one site or some dates of it, as one WACZ that stands alone", Args: cobra.ExactArgs(1),
		Example: "  fairshare collection download state-news --site example.org --from 2027-01-01 -o example.wacz",
	}
	cmd.Flags().StringVarP(&job.output, "output", "o", "", "the `file` to write, which ends in .wacz, or - for standard output (default NAME.wacz)")
	cmd.Flags().StringVar(&selection.Site, "site", "", siteUsage)
	cmd.Flags().StringVar(&selection.From, "from", "", "only what was saved from this `date` on, such as 2027 or 2027-01-31")
	cmd.Flags().StringVar(&selection.To, "to", "", "only what was saved until the end of this `date`")
	job.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if job.output = cmp.Or(job.output, url.PathEscape(args[0])+".wacz"); formatOf(job.output) != "wacz" && !isStdout(job.output) {
			return usageError("--output %s: a collection's download is a WACZ, so its name must end in .wacz", job.output)
		} else if err := job.checkOutput(); err != nil {
			return err
		}
		c, err := job.connect(patience)
		if err == nil {
			_, err = c.Collection(cmd.Context(), args[0]) // fail soon, and before making a file
		}
		if err == nil || client.HasResult(err) { // The download waits for fewer changes than that read.
			c, err = job.connect(followTimeout)
		}
		if err != nil {
			return err
		}
		saved := savedFile{File: job.output}
		if saved.Bytes, err = fetchInto(cmd.Context(), c, client.CollectionWACZ(args[0], selection), job.output, args[0]); err != nil {
			return err
		} else if job.json {
			return printJSON(saved)
		}
		return saved.announce()
	}
	return cmd
}
