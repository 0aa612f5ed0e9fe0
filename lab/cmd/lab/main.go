// Lab runs workloads against a fairshare cluster and judges the outcome. See lab/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/lab"
	"github.com/harborlight/fairshare/lab/audit"
	"github.com/harborlight/fairshare/lab/fault"
	"github.com/harborlight/fairshare/lab/load"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
)

var errVerdict = errors.New("a promise was broken")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	signal.Ignore(syscall.SIGPIPE) // a closed output must not leave the cluster running
	root := &cobra.Command{
		Use: "lab", Short: "Put a fairshare cluster under load, harm it, and judge what happens",
		Long:         "Lab exits with 1 if a promise was broken, and with 2 if the run could not be judged.",
		SilenceUsage: true, SilenceErrors: true,
	}
	root.AddCommand(runCommand(), listCommand(), webCommand(), loadCommand(), auditCommand(), sitesCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if errors.Is(err, errVerdict) {
		os.Exit(1)
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "lab:", err)
		os.Exit(2)
	}
}

// runFlags are those that `run` and `load` share.
type runFlags struct {
	lab.Options
	overrides []string
	seed      uint64
	scale     float64
}

func (f *runFlags) register(c *cobra.Command) {
	flags := c.Flags()
	flags.StringVar(&f.Dir, "out", "", "folder for the report, the record and the logs (default: a new temporary one)")
	flags.Uint64Var(&f.seed, "seed", 0, "in place of the workload's")
	flags.Float64Var(&f.scale, "scale", 1, "multiply the numbers of workers, tenants and crawls")
	flags.StringArrayVar(&f.overrides, "set", nil, "change a value, as in cluster.workers=10 or groups.small.per_minute=600")
	flags.BoolVar(&f.KeepWARCs, "keep-warcs", false, "keep the downloaded archives")
	flags.IntSliceVar(&f.StorePIDs, "store-pids", nil, "the store's processes, to count their CPU")
}

func (f *runFlags) prepare(name string) (err error) {
	if f.Workload, err = lab.Workload(name, f.overrides...); err != nil {
		return err
	}
	if f.Workload.Scale(f.scale); f.seed != 0 {
		f.Workload.Seed = f.seed
	}
	if f.Dir == "" {
		if f.Dir, err = os.MkdirTemp("", "lab-"); err != nil {
			return err
		}
	}
	f.OnReady = func(api []string, _ string) { fmt.Fprintf(os.Stderr, "cluster at %s; results in %s\n", api[0], f.Dir) }
	f.OnEvent = func(at time.Duration, what string) { fmt.Fprintf(os.Stderr, "%6.1fs  %s\n", at.Seconds(), what) }
	var last load.Progress
	f.OnProgress = func(p load.Progress) {
		if elapsed := p.Elapsed - last.Elapsed; elapsed >= max(5*time.Second, f.Workload.Duration/60) {
			f.OnEvent(p.Elapsed, fmt.Sprintf("%d crawls active, %d of %d ended, %d pages saved (%.0f a second)",
				p.Active, p.Ended, p.Planned, p.Saved, float64(p.Saved-last.Saved)/elapsed.Seconds()))
			last = p
		}
	}
	return nil
}

func conclude(report *audit.Report, err error) error {
	if err != nil {
		return err
	}
	if fmt.Print(report); !report.Passed() {
		return errVerdict
	}
	return nil
}

func runCommand() *cobra.Command {
	var f runFlags
	c := &cobra.Command{
		Use: "run WORKLOAD", Short: "Start sites and a cluster on this machine, run a workload, and judge it", Args: cobra.ExactArgs(1),
		RunE: func(c *cobra.Command, args []string) (err error) {
			if err := f.prepare(args[0]); err != nil {
				return err
			}
			if f.Binary == "" {
				if f.Binary, err = lab.Build(c.Context(), f.Dir); err != nil {
					return err
				}
				defer os.Remove(f.Binary)
			}
			var sites siteProcesses
			defer sites.stop()
			if err := sites.start(f.Workload); err != nil {
				return err
			}
			f.Web = sites.addresses
			return conclude(lab.Run(c.Context(), f.Options))
		},
	}
	f.register(c)
	c.Flags().StringVar(&f.Binary, "binary", "", "the fairshare program (default: build it)")
	c.Flags().StringVar(&f.Store, "store", "", "the URL of an empty store (default: a folder)")
	return c
}

func listCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "Name the built-in workloads", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			for _, name := range lab.Workloads() {
				w, err := lab.Workload(name)
				if err != nil {
					return err
				}
				fmt.Printf("%-28s %7v  %s\n", name, w.Duration, w.About)
			}
			return nil
		},
	}
}

func webCommand() *cobra.Command {
	var (
		address, dir string
		servers      []string
	)
	c := &cobra.Command{
		Use: "web", Short: "Serve the synthetic web until interrupted", Args: cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) error {
			if servers != nil {
				resolver, err := web.ListenAmong(address, servers)
				if err != nil {
					return err
				}
				defer resolver.Close()
				<-c.Context().Done()
				return nil
			}
			var folder fs.FS
			if dir != "" {
				folder = os.DirFS(dir)
			}
			server, err := web.Listen(address, folder)
			if err != nil {
				return err
			}
			defer server.Close()
			fmt.Printf("crawl %s with --connect-to '*.test=%s'\n",
				web.Site{Name: "example", Pages: 200, LatencyMS: 20}.Graph().URL(web.Seed), server.Address())
			<-c.Context().Done()
			return nil
		},
	}
	c.Flags().StringVar(&address, "listen", "127.0.0.1:7800", "the address to serve at")
	c.Flags().StringVar(&dir, "folder", "", "files to serve as http://folder.NAME.test/")
	c.Flags().StringSliceVar(&servers, "dns", nil, "also serve DNS, for a web that the servers at these `addresses` share; see lab/fleet.sh")
	c.MarkFlagsMutuallyExclusive("folder", "dns")
	return c
}

func loadCommand() *cobra.Command {
	var (
		f           runFlags
		target      = lab.Target{Cluster: &fault.Cluster{Token: os.Getenv("FAIRSHARE_TOKEN")}}
		clusterFile string
	)
	c := &cobra.Command{
		Use: "load WORKLOAD", Short: "Run a workload on a cluster and sites that are already up, and record it for `lab audit`",
		Args: cobra.ExactArgs(1),
		RunE: func(c *cobra.Command, args []string) (err error) {
			if err := f.prepare(args[0]); err != nil {
				return err
			}
			if clusterFile != "" {
				if target.Cluster, err = fault.Open(clusterFile); err != nil {
					return err
				}
				target.Cluster.LogDir = f.Dir
			} else if len(f.Workload.Schedule()) > 0 {
				fmt.Fprintln(os.Stderr, "without --cluster, the workload's faults are not made")
			}
			_, err = lab.Drive(c.Context(), f.Options, target)
			return err
		},
	}
	f.register(c)
	c.Flags().StringSliceVar(&target.Cluster.API, "api", nil, "the coordinators' URLs; the operator's token is FAIRSHARE_TOKEN")
	c.Flags().StringVar(&clusterFile, "cluster", "",
		"the cluster.json of `fairshare up --no-restart` on this machine, to make faults and measure cost")
	c.Flags().StringSliceVar(&target.Web, "web", nil, "the addresses of all `lab web` servers")
	c.MarkFlagRequired("web")
	c.MarkFlagsOneRequired("api", "cluster")
	c.MarkFlagsMutuallyExclusive("api", "cluster")
	return c
}

func auditCommand() *cobra.Command {
	var (
		faultsFile string
		logs       []string
		cpuSeconds map[string]int
	)
	c := &cobra.Command{
		Use: "audit DIR", Short: "Judge the record that `lab run` or `lab load` left in a folder", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			run, err := record.Load(filepath.Join(args[0], lab.RecordFile))
			if err != nil {
				return err
			}
			if faultsFile != "" {
				text, err := os.ReadFile(faultsFile)
				if err != nil {
					return err
				}
				faults, err := fault.Read(strings.NewReader(string(text)), run.Epoch)
				if err != nil {
					return err
				}
				run.Faults = append(run.Faults, faults...)
			}
			for role, seconds := range cpuSeconds {
				run.Usage.Processes = append(run.Usage.Processes, record.Process{Name: role, Role: role, CPU: time.Duration(seconds) * time.Second})
			}
			return conclude(lab.Judge(run, args[0], logs...))
		},
	}
	c.Flags().StringVar(&faultsFile, "faults", "",
		"a file of faults made by other means, each line: UNIX-SECONDS WHAT NODE[,NODE...] [UNIX-SECONDS-UNDONE]")
	c.Flags().StringSliceVar(&logs, "logs", nil, "the coordinators' log `files`, or only their lines that say \"width changed\"")
	c.Flags().StringToIntVar(&cpuSeconds, "cpu-seconds", nil, "CPU measured by other means, as in workers=900,store=120")
	return c
}
