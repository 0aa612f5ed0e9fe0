package cli

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
)

func profileCommand() *cobra.Command {
	var r remote
	var kind, output string
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "profile [WORKER]",
		Short: "Save a profile of a worker or, without a name, of the coordinator that answers",
		Long: `Save a profile for 'go tool pprof'. A worker's samples of the CPU are labelled
with their crawl, so 'go tool pprof -tags FILE' shows which crawls keep it busy.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := r.connect(patience)
			if err != nil {
				return err
			}
			worker, query := strings.Join(args, ""), api.ProfileQuery{Name: kind, Duration: max(duration, time.Second)}
			if kind == "cpu" {
				query.Name = "profile"
			}
			data, err := c.Profile(cmd.Context(), worker, query)
			if err != nil {
				return err
			}
			output = cmp.Or(output, cmp.Or(worker, "coordinator")+"."+kind+".pprof")
			if err := os.WriteFile(output, data, 0o600); err != nil {
				return err
			}
			if r.json {
				return printJSON(map[string]string{"file": output})
			}
			_, err = fmt.Println(output)
			return err
		},
	}
	r.addFlags(cmd)
	cmd.Flags().StringVar(&kind, "kind", "cpu", "cpu, heap, allocs or goroutine")
	durationVar(cmd.Flags(), &duration, "for", 10*time.Second, "how long to sample the CPU")
	cmd.Flags().StringVarP(&output, "output", "o", "", "the `file` to write (default NAME.KIND.pprof)")
	choices(cmd, "kind", "cpu", "heap", "allocs", "goroutine")
	return cmd
}
