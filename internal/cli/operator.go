package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func clusterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cluster", Short: "Show the cluster's capacity and its live workers and renderers", Args: cobra.NoArgs}
	return withCall(cmd, func(ctx context.Context, c *client.Client, _ []string) (api.Cluster, error) {
		return c.Cluster(ctx)
	}, func(w io.Writer, c api.Cluster) {
		fmt.Fprintf(w, "%s with %s; %s running of at most %d, and %d queued\n\n",
			plural(len(c.Workers), "worker"), plural(c.Slots, "slot"), plural(c.Running, "crawl"), c.MaxRunning, c.Queued)
		row(w, "WORKER", "RACK", "SLOTS", "PARTITIONS", "STATE")
		for _, worker := range c.Workers {
			state := "live"
			if worker.Draining {
				state = "draining"
			}
			row(w, worker.Name, worker.Rack, worker.Slots, worker.Partitions, state)
		}
		if len(c.Renderers) > 0 {
			fmt.Fprintln(w)
			row(w, "RENDERER", "BROWSERS", "BUSY", "WAITING", "RENDERS")
		}
		for _, r := range c.Renderers {
			row(w, r.Name, r.Browsers, r.Busy, r.Waiting, r.Renders)
		}
	})
}

// parent returns a command that only holds others. Without a RunE, cobra would
// answer a misspelt subcommand with the help and success.
func parent(use, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(children...)
	return cmd
}

func tenantCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List tenants and their limits", Args: cobra.NoArgs}
	rotate := &cobra.Command{Use: "rotate NAME", Short: "Replace a tenant's token, and print the new one", Args: cobra.ExactArgs(1)}
	revoke := &cobra.Command{Use: "revoke NAME", Short: "Leave a tenant without a token. Its crawls carry on, but its schedules and webhooks stop until it has one", Args: cobra.ExactArgs(1)}
	return parent("tenant", "Add tenants, bound them, and manage their tokens",
		tenantCreateCommand(),
		tenantSetCommand(),
		withCall(list, func(ctx context.Context, c *client.Client, _ []string) (api.TenantList, error) {
			tenants, err := c.ListTenants(ctx)
			if err != nil {
				return api.TenantList{Tenants: tenants}, err
			}
			deleting, err := c.DeletedTenants(ctx)
			return api.TenantList{Tenants: tenants, Deleting: deleting}, err
		}, func(w io.Writer, list api.TenantList) {
			showTenants(w, list.Tenants...)
			for _, t := range list.Deleting {
				fmt.Fprintf(os.Stderr, "%s is being deleted, and still has %s.\n", printable(t.Name), size(t.Bytes))
			}
		}),
		tenantDeleteCommand(),
		withCall(rotate, func(ctx context.Context, c *client.Client, args []string) (api.Credentials, error) {
			return c.RotateToken(ctx, args[0])
		}, showCredentials),
		removing(revoke, (*client.Client).RevokeToken, "%s has no token now; 'fairshare tenant rotate' makes a new one"),
	)
}

func tenantCreateCommand() *cobra.Command {
	var request api.TenantRequest
	cmd := &cobra.Command{Use: "create NAME", Aliases: []string{"add"}, Short: "Add a tenant, and print its token", Args: cobra.ExactArgs(1)}
	addTenantFlags(cmd, &request.TenantPatch)
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Credentials, error) {
		request.Name = args[0]
		return c.CreateTenant(ctx, request)
	}, showCredentials)
}

func tenantDeleteCommand() *cobra.Command {
	var confirm string
	cmd := &cobra.Command{Use: "delete NAME --confirm NAME", Short: "Delete a tenant for good, with all its archives. Its name is never used again", Args: cobra.ExactArgs(1)}
	cmd.Flags().StringVar(&confirm, "confirm", "", "the tenant's `name` again")
	return removing(cmd, func(c *client.Client, ctx context.Context, name string) error {
		if confirm != name {
			return usageError("this deletes all of the tenant's archives for good, so repeat its name with --confirm")
		}
		return c.DeleteTenant(ctx, name, confirm)
	}, "%s is deleted; 'fairshare tenant list' names it until its files have gone")
}

func tenantSetCommand() *cobra.Command {
	var patch api.TenantPatch
	cmd := &cobra.Command{Use: "set NAME", Short: "Change a tenant's limits; \"none\" removes one", Args: cobra.ExactArgs(1)}
	addTenantFlags(cmd, &patch)
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Tenant, error) {
		return c.UpdateTenant(ctx, args[0], patch)
	}, func(w io.Writer, t api.Tenant) { showTenants(w, t) })
}

func addTenantFlags(cmd *cobra.Command, p *api.TenantPatch) {
	flags := cmd.Flags()
	flags.Var(countLimit(&p.MaxRunning), "max-running", "crawls at once; more are queued (a new tenant has 100)")
	flags.Var(countLimit(&p.MaxQueued), "max-queued", "queued crawls; more are refused (a new tenant has 1000)")
	flags.Var(countLimit(&p.MaxWeight), "max-weight", "the highest weight that it may give a crawl")
	flags.Var(countLimit(&p.TotalWeight), "total-weight", "its crawls together get no more than one crawl of this weight (a new tenant has 10)")
	flags.Var(sizeLimit(&p.MaxBytes), "max-bytes", "the most that its archives may take; beyond it, its crawls are paused")
	flags.Var(countLimit(&p.MinDelayMS), "min-delay-ms", "the shortest rest that it may ask for")
	flags.Var(countLimit(&p.MaxConnections), "max-connections", "the most connections to a host that it may ask for")
	optionalBool(flags, &p.MayIgnoreRobots, "may-ignore-robots", "whether it may ignore robots.txt; a new tenant may")
	optionalBool(flags, &p.MaySendChanges, "may-send-changes", "whether it may use --posts all and --clicks all; a new tenant may not")
}

// showCredentials prints the token alone, for TOKEN=$(fairshare tenant create NAME).
func showCredentials(w io.Writer, c api.Credentials) {
	fmt.Fprintf(os.Stderr, "The token of %s, which cannot be shown again:\n", printable(c.Name))
	row(w, c.Token)
}

func showTenants(w io.Writer, tenants ...api.Tenant) {
	row(w, "NAME", "RUNNING", "QUEUED", "BYTES", "MAX RUNNING", "MAX QUEUED", "MAX BYTES", "MAX WEIGHT", "TOTAL WEIGHT",
		"MIN DELAY MS", "MAX CONNECTIONS", "MAY IGNORE ROBOTS", "MAY SEND CHANGES", "REVOKED")
	for _, t := range tenants {
		row(w, t.Name, t.Running, t.Queued, t.Bytes, orNone(t.MaxRunning), orNone(t.MaxQueued), orNone(t.MaxBytes), orNone(t.MaxWeight), orNone(t.TotalWeight),
			orNone(t.MinDelayMS), orNone(t.MaxConnections), t.MayIgnoreRobots, t.MaySendChanges, t.Revoked)
	}
}

func hostCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the hosts that have a politeness of their own", Args: cobra.NoArgs}
	remove := &cobra.Command{Use: "delete HOST", Short: "Leave a host's politeness to the crawls again", Args: cobra.ExactArgs(1)}
	return parent("host", "Set the most that all crawls together may ask of a host",
		hostSetCommand(),
		withCall(list, func(ctx context.Context, c *client.Client, _ []string) (api.HostList, error) {
			hosts, err := c.ListHostPolicies(ctx)
			return api.HostList{Hosts: hosts}, err
		}, func(w io.Writer, list api.HostList) { showHosts(w, list.Hosts...) }),
		removing(remove, (*client.Client).DeleteHostPolicy, "%s has no politeness of its own now"),
	)
}

func hostSetCommand() *cobra.Command {
	var delayMS *int64
	var request api.HostRequest
	cmd := &cobra.Command{Use: "set HOST {--delay DURATION | --widen} [--connections N]", Short: "Slow a host down, or widen it. *.DOMAIN names each host below a domain", Args: cobra.ExactArgs(1)}
	cmd.Flags().Var(optionalMillis(&delayMS), "delay", "each connection's rest after a response")
	cmd.Flags().IntVar(&request.Connections, "connections", 1, "requests open at once")
	cmd.Flags().BoolVar(&request.Widen, "widen", false, "use up to --connections while the host answers well, even if no crawl asks for as many")
	cmd.Long = cmd.Short + ".\n\nThis replaces all three of a host's settings, so give each that is to stay."
	cmd.MarkFlagsOneRequired("delay", "widen")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.HostPolicy, error) {
		if delayMS != nil {
			request.DelayMS = *delayMS
		}
		return c.SetHostPolicy(ctx, args[0], request)
	}, func(w io.Writer, p api.HostPolicy) { showHosts(w, p) })
}

func showHosts(w io.Writer, policies ...api.HostPolicy) {
	row(w, "HOST", "CONNECTIONS", "DELAY", "WIDEN")
	for _, p := range policies {
		row(w, p.Host, p.Connections, millis(p.DelayMS), p.Widen)
	}
}
