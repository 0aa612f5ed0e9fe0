package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/export"
	"github.com/harborlight/fairshare/internal/local"
	"github.com/harborlight/fairshare/internal/upkeep"
	"github.com/harborlight/fairshare/internal/worker"
)

const (
	storeUsage      = "the object store's `URL`: file:///DIR, or s3://BUCKET?endpoint=URL with the usual AWS_* variables"
	maxRunningUsage = "crawls that run at once, beyond which they are queued (default: as many as the workers can hold)"
)

func clusterSecret() (string, error) {
	secret := os.Getenv("FAIRSHARE_TOKEN")
	if secret == "" {
		return "", &failure{errors.New("FAIRSHARE_TOKEN is not set"), exitUsage,
			"Give every node the same long, random secret, such as the output of 'openssl rand -hex 24'."}
	}
	return secret, nil
}

// stopped makes a success of a node that ended because it was asked to.
func stopped(ctx context.Context, err error) error {
	if ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(ctx))) {
		return nil
	}
	return err
}

// upkeepFlags should have the same values on every coordinator.
func upkeepFlags(p *upkeep.Policy) *pflag.FlagSet {
	*p = upkeep.DefaultPolicy()
	flags := pflag.NewFlagSet("upkeep", pflag.ContinueOnError)
	flags.Var((*byteSize)(&p.SealBytes), "seal-size", "seal a crawl's records into a WARC file once they have this `size`")
	flags.DurationVar(&p.SealAge, "seal-age", p.SealAge, "and once they have this age, or after about two minutes with a tenth of that size")
	flags.DurationVar(&p.CollectEvery, "gc-period", p.CollectEvery, "the time between garbage collections")
	flags.DurationVar(&p.Grace, "gc-grace", p.Grace,
		"how long an upload may wait for its commit before its pages must be fetched again; even 0 loses nothing")
	flags.DurationVar(&p.KeepEnded, "keep-ended", p.KeepEnded, "move an ended crawl's record from the ledger to the store after this time")
	flags.IntVar(&p.MaxEnded, "max-ended", p.MaxEnded, "and whenever the ledger has more ended crawls than this")
	flags.Var((*byteSize)(&p.RecallBytes), "recall-ended", "keep the latest of the moved records in memory, up to this `size`, so that lists need no store")
	flags.DurationVar(&p.KeepKeys, "keep-keys", p.KeepKeys, "remember an Idempotency-Key for this long, unless there are 500,000 newer ones")
	return flags
}

// tuneForCoordinator suits Go's runtime to a small heap and many tiny calls, unless
// the environment says otherwise. Cores beyond a few are spent on looking for work. Yet
// a collection takes two or three beyond the usual, and every call waits if they are lacking.
func tuneForCoordinator() {
	const cores, gcPercent = 8, 300
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > cores {
		runtime.GOMAXPROCS(cores)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

func coordinatorCommand() *cobra.Command {
	var cfg coordinator.Config
	var logs logFlags
	cmd := &cobra.Command{
		Use:   "coordinator --name NAME --data DIR --listen HOST:PORT --peers NAME=HOST:PORT,... --store URL",
		Short: "Run a coordinator: the API, the ledger and the dashboard",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Secret, err = clusterSecret(); err != nil {
				return err
			}
			if _, ok := cfg.Peers[cfg.Name]; !ok && len(cfg.Peers) > 0 {
				return usageError("--peers must list every coordinator, this one (%s) included", cfg.Name)
			}
			tuneForCoordinator()
			cfg.Log = logs.logger().With("node", cfg.Name)
			return stopped(cmd.Context(), coordinator.Run(cmd.Context(), cfg))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Name, "name", "", "this coordinator's `name` in --peers")
	flags.StringVar(&cfg.Dir, "data", "", "the `directory` for its copy of the ledger")
	flags.StringVar(&cfg.Listen, "listen", "", "the API's `address`; the next three ports are used too")
	flags.StringVar(&cfg.Advertise, "advertise", "", "the `address` at which others reach --listen (default: its own in --peers)")
	flags.StringToStringVar(&cfg.Peers, "peers", nil, "every coordinator, as `NAME=HOST:PORT,...` (default: this one alone)")
	flags.StringVar(&cfg.Replaces, "replaces", "", "take over --name from the coordinator at this `address`; then correct the others' --peers")
	flags.StringVar(&cfg.StoreURL, "store", "", storeUsage)
	flags.IntVar(&cfg.MaxRunning, "max-running", 0, maxRunningUsage)
	flags.AddFlagSet(upkeepFlags(&cfg.Upkeep))
	cfg.WarmRate, cfg.ExportDiskBytes = coordinator.DefaultWarmRate, export.DefaultDiskBytes
	flags.Var((*byteSize)(&cfg.WarmRate), "warm-rate",
		"how much all workers together may read each second to cache the frontiers that they take over")
	flags.Var((*byteSize)(&cfg.ExportDiskBytes), "export-disk",
		"the most disk that indexes, logs and reports may take under --data; one tenant gets half")
	flags.StringVar(&cfg.TLSCert, "tls-cert", "", "serve the API over HTTPS with this certificate `file`")
	flags.StringVar(&cfg.TLSKey, "tls-key", "", "the `file` with that certificate's key")
	logs.add(flags)
	required(cmd, "name", "data", "listen", "store")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return cmd
}

func workerCommand() *cobra.Command {
	var cfg worker.Config
	var logs logFlags
	cmd := &cobra.Command{
		Use:   "worker --name NAME --data DIR --join HOST:PORT,... --store URL",
		Short: "Run a worker, which fetches. On SIGTERM it hands its crawls over",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Secret, err = clusterSecret(); err != nil {
				return err
			}
			if err := cfg.Check(); err != nil {
				return usageError("%w", err)
			}
			program, err := os.Executable()
			if err != nil {
				return err
			}
			cfg.CellCommand = append([]string{program, "cell"}, logs.arguments()...)
			cfg.Log = logs.logger().With("node", cfg.Name)
			return stopped(cmd.Context(), worker.Run(cmd.Context(), cfg))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Name, "name", "", "this worker's `name`")
	flags.StringVar(&cfg.Dir, "data", "", "the `directory` for its cache, which may be lost at any time")
	flags.StringSliceVar(&cfg.Join, "join", nil, "the coordinators' API addresses, as `HOST:PORT,...`")
	flags.StringVar(&cfg.Listen, "listen", "", "the `address` at which it serves other workers (default: any port, on the way to --join)")
	flags.StringVar(&cfg.Advertise, "advertise", "", "the `address` at which they reach --listen")
	flags.StringVar(&cfg.Rack, "rack", "", "a `name` shared by the workers that may fail together")
	flags.StringVar(&cfg.StoreURL, "store", "", storeUsage)
	addFetchFlags(flags, &cfg, "memory")
	logs.add(flags)
	required(cmd, "name", "data", "join", "store")
	return cmd
}

func cellCommand() *cobra.Command {
	var logs logFlags
	cmd := &cobra.Command{
		Use:    "cell",
		Short:  "Run one suspect crawl for the worker that starts this",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return stopped(cmd.Context(), worker.RunCell(cmd.Context(), cmd.InOrStdin(), logs.logger()))
		},
	}
	logs.add(cmd.Flags())
	return cmd
}

func upCommand() *cobra.Command {
	var cfg local.Config
	var workers worker.Config
	var logs logFlags
	var maxRunning int
	forCoordinators := upkeepFlags(new(upkeep.Policy))
	cmd := &cobra.Command{
		Use:   "up --data DIR",
		Short: "Run a whole cluster on this machine",
		Long: `Run each node as a process of its own, restart any that dies, and stop them all
on Ctrl-C or SIGTERM. Run again on the same directory, the cluster carries on.

While it accepts crawls, DIR/cluster.json holds its URLs, its token, and every
node's pid and command line. Other commands read that with --cluster DIR.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := workers.Check(); err != nil {
				return usageError("%w", err)
			}
			if cfg.Program, err = os.Executable(); err != nil {
				return err
			}
			cfg.Token, cfg.Log = os.Getenv("FAIRSHARE_TOKEN"), logs.logger()
			cfg.WorkerFlags = append(fetchArguments(workers), logs.arguments()...)
			cfg.CoordinatorFlags = append(logs.arguments(), "--max-running", strconv.Itoa(maxRunning))
			forCoordinators.VisitAll(func(f *pflag.Flag) {
				if f.Changed {
					cfg.CoordinatorFlags = append(cfg.CoordinatorFlags, "--"+f.Name+"="+f.Value.String())
				}
			})
			return stopped(cmd.Context(), runCluster(cmd.Context(), cfg))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "data", "", "the `directory` for everything")
	flags.StringVar(&cfg.Listen, "listen", "127.0.0.1:7700", "the first coordinator's `address`; each takes four ports, and port 0 picks free ones")
	flags.IntVar(&cfg.Coordinators, "coordinators", 0, "1, 3 or 5 (default 1, or as many as the directory has)")
	flags.IntVar(&cfg.Workers, "workers", min(runtime.NumCPU(), 4), "worker processes, of one core each")
	flags.IntVar(&cfg.Racks, "racks", 1, "racks to deal the workers into")
	flags.StringVar(&cfg.StoreURL, "store", "", storeUsage+" (default DIR/store)")
	flags.BoolVar(&cfg.NoRestart, "no-restart", false, "leave nodes dead when they die")
	flags.IntVar(&maxRunning, "max-running", 0, maxRunningUsage)
	flags.AddFlagSet(forCoordinators)
	addFetchFlags(flags, &workers, "worker-memory")
	logs.add(flags)
	required(cmd, "data")
	return cmd
}

func runCluster(ctx context.Context, cfg local.Config) error {
	cluster, err := local.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	fmt.Printf(`The cluster is up, with %s.

  dashboard  %s/
  token      in %s
  logs       in %s
  try        fairshare crawl --cluster %s https://example.org/

Ctrl-C stops it.
`, plural(cfg.Workers, "worker"), cluster.Info().API[0], filepath.Join(cfg.Dir, "cluster.json"), filepath.Join(cfg.Dir, "logs"), cfg.Dir)
	<-ctx.Done()
	cfg.Log.Info("stopping: first the workers, then the coordinators")
	return nil
}
