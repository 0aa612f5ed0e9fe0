package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func tokenCommand() *cobra.Command {
	return parent("token", "Print a token that is derived from the cluster's secret", &cobra.Command{
		Use: "worker", Short: "Print the token for workers", Args: cobra.NoArgs,
		Long: `Prints the token to give workers as their FAIRSHARE_TOKEN. It lets them join
the cluster and fetch. It opens neither the API nor the ledger, and signs no
download link. It is derived from the secret in FAIRSHARE_TOKEN, so no cluster
has to be running, and it changes when the secret does.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			secret, err := clusterSecret(cmd)
			if err != nil {
				return err
			}
			if err := rpc.CheckSecret(secret); err != nil && !errors.Is(err, rpc.ErrWorkerToken) {
				return usageError("%w", err)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), rpc.WorkerToken(secret))
			return err
		},
	})
}
