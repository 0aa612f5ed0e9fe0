package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/ledger/member"
)

func ledgerCommand() *cobra.Command {
	cmd := parent("ledger", "See what the coordinators wait for, and get them going without a quorum",
		ledgerStatusCommand(), ledgerRestoreCommand(), ledgerOverrideCommand())
	cmd.Long = `These commands call the coordinators directly, with the cluster's secret in
FAIRSHARE_TOKEN, and so work while the API says 503. HOST:PORT is as in --peers.

To replace a coordinator at the same address, start it with an empty --data.
At another address, start it with the same --name, corrected --peers and
--replaces OLD-HOST:PORT; then restart the others in turn with those --peers.`
	return cmd
}

func ledgerStatusCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use: "status HOST:PORT...", Short: "Show each coordinator's part in the ledger", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, addresses []string) error {
			secret, err := clusterSecret(cmd)
			if err != nil {
				return err
			}
			statuses := []member.Status{}
			var silent error
			for _, address := range addresses {
				status, err := member.Inspect(cmd.Context(), secret, address)
				if silent = errors.Join(silent, err); err == nil {
					statuses = append(statuses, status)
				}
			}
			if asJSON {
				err = printJSON(statuses)
			} else {
				err = showMembers(statuses)
			}
			if silent != nil {
				return &failure{silent, exitTryLater, "Check that they run, that FAIRSHARE_TOKEN is the cluster's secret, and that `fairshare --version` shows the same format here as there."}
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func showMembers(statuses []member.Status) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	row(table, "NAME", "ADDRESS", "LOG (EPOCH/TERM/INDEX)", "STATE")
	for _, s := range statuses {
		log, state := "-", "waiting: "+s.Waiting
		if s.Session != "" {
			log = fmt.Sprintf("%d/%d/%d", s.Disk.Epoch, s.Disk.Term, s.Disk.Index)
		}
		if len(s.Leads) > 0 {
			state = "leader"
		} else if s.Serving && s.Unled {
			state = "waiting: it hears no leader"
		} else if s.Serving {
			state = "voter"
		}
		row(table, s.Name, s.Address, log, state)
	}
	return table.Flush()
}

func ledgerRestoreCommand() *cobra.Command {
	var order member.RestoreOrder
	cmd := &cobra.Command{
		Use:   "restore HOST:PORT",
		Short: "Bring a cluster back from its store, after all coordinators have lost their disks",
		Long: `Coordinators that all start with an empty --data, on a store that has a cluster, wait
for this command. Start all of them, and give it the address of any one. They become
that cluster, with its tenants, its crawls and every page that was shown as saved.

If the cluster's old coordinators are still running somewhere, they lose the store.
If they do not answer at their addresses, the restore waits a little over two minutes,
after which they can no longer serve users. --old-stopped spares that wait.

Coordinators on old copies of their disks need no command: they catch up by themselves.

A cluster on a copy of the store uses no --replica or --ledger-store until it is given
--take-over. That also works for coordinators that have data, and then restores nothing.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			secret, err := clusterSecret(cmd)
			if err != nil {
				return err
			}
			slow := time.AfterFunc(10*time.Second, func() {
				fmt.Fprintln(os.Stderr, "Still waiting. If the old coordinators do not answer, this takes 130 s. If they are stopped, run it again with --old-stopped.")
			})
			defer slow.Stop()
			if err := member.Restore(cmd.Context(), secret, args[0], order); err != nil {
				return err
			}
			fmt.Println("The coordinators have taken the order. They are done when /healthz answers 200.")
			return nil
		},
	}
	cmd.Flags().BoolVar(&order.TakeOver, "take-over", false, "take the coordinators' --replica and --ledger-store from any other copy of the cluster")
	cmd.Flags().BoolVar(&order.FormerStopped, "old-stopped", false, "do not wait for the old coordinators, which you know to be stopped")
	return cmd
}

func ledgerOverrideCommand() *cobra.Command {
	var without []string
	var accepted bool
	cmd := &cobra.Command{
		Use:   "override HOST:PORT --without NAME,... --accept-data-loss",
		Short: "Go on without coordinators that are gone for good. This can lose recent changes",
		Long: `Once the coordinators have lost their quorum to restarts, they wait until most are
back and the store answers, since a missing one may hold the latest writes. This tells
those that are here, through any one of them, to stop waiting for the others' disks.

` + member.OverrideRisk,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !accepted {
				return &failure{errors.New("nothing was done"), exitUsage, member.OverrideRisk + "\nTo go ahead, add --accept-data-loss."}
			}
			secret, err := clusterSecret(cmd)
			if err != nil {
				return err
			}
			if err := member.Override(cmd.Context(), secret, args[0], without); err != nil {
				return err
			}
			fmt.Printf("The ledger goes on without the disks of %s.\n", strings.Join(without, ", "))
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&without, "without", nil, "the `names` of the coordinators that are missing, or back without their data")
	cmd.Flags().BoolVar(&accepted, "accept-data-loss", false, "go ahead, knowing the risks above")
	required(cmd, "without")
	return cmd
}
