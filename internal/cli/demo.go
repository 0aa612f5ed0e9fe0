package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/lab"
	"github.com/harborlight/fairshare/lab/load"
	"github.com/harborlight/fairshare/lab/workload"
)

// This is the only file of the program that imports lab.

func demoCommand() *cobra.Command {
	var dir string
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a cluster share itself fairly, and survive a crash",
		Long: `Start a cluster and a synthetic web on this machine, and submit one giant crawl
and a stream of small ones. Partway through, a worker is killed and its disk
wiped. At the end every archive is checked against what the sites served.

Nothing leaves this machine.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			w, err := demoWorkload(duration)
			if err != nil {
				return err
			}
			return runDemo(cmd.Context(), w, dir)
		},
	}
	cmd.Flags().StringVar(&dir, "out", "", "the `directory` for the archives, logs and report (default: a new temporary one)")
	durationVar(cmd.Flags(), &duration, "duration", 0, "keep crawling for this long, to leave time for the dashboard")
	return cmd
}

func demoWorkload(duration time.Duration) (*workload.Workload, error) {
	w, err := lab.Workload("demo")
	if err != nil || duration <= w.Duration {
		return w, err
	}
	// Small crawls keep coming, about one a second.
	return lab.Workload("demo", fmt.Sprint("duration=", duration),
		fmt.Sprint("groups.library.until=", duration-time.Second), fmt.Sprint("groups.library.count=", int(duration.Seconds())))
}

func runDemo(ctx context.Context, w *workload.Workload, dir string) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if dir == "" {
		dir, err = os.MkdirTemp("", "fairshare-demo-")
		if err != nil {
			return err
		}
	}
	fmt.Printf("Starting a synthetic web, and %s of %d slots each.\n", plural(w.Cluster.Workers, "worker"), w.Cluster.Slots)
	meter := newMeter(os.Stderr)
	report, err := lab.Run(ctx, lab.Options{
		Workload: w, Dir: dir, KeepWARCs: true, Binary: program,
		OnReady: func(api []string, token string) {
			// This cluster listens on loopback and ends with the demo, so its token may be shown.
			fmt.Printf("\n  dashboard  %s/\n  token      %s\n\n", api[0], token)
			fmt.Printf("For %v a giant crawl wants every slot, while small crawls keep arriving.\n", w.Duration)
		},
		OnProgress: func(p load.Progress) { showDemo(meter, p, w.Duration) },
		OnEvent: func(at time.Duration, what string) {
			meter.clear()
			fmt.Printf("at %.0f s: %s\n", at.Seconds(), what)
		},
	})
	meter.clear()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		return err
	}
	fmt.Printf("\n%s\nThe archives are in %s\n", report, filepath.Join(dir, lab.WARCDir))
	if !report.Passed() {
		return &failure{errors.New("the audit found a broken promise"), exitFailure, "The report and the nodes' logs are in " + dir}
	}
	return nil
}

func showDemo(m *meter, p load.Progress, duration time.Duration) {
	const mostShown = 8
	var active []gauge
	for _, c := range p.Crawls {
		if !crawl.State(c.State).Ended() && len(active) < mostShown {
			active = append(active, gauge{c.Saved + c.Failed, c.Discovered,
				fmt.Sprintf("  %-12s weight %d  %6s saved of %s found", c.Name, c.Weight, humanize.Comma(c.Saved), humanize.Comma(c.Discovered))})
		}
	}
	m.show(gauge{p.Elapsed.Milliseconds(), duration.Milliseconds(), fmt.Sprintf("%.0f s: %s running, %d done, %s saved",
		p.Elapsed.Seconds(), plural(p.Active, "crawl"), p.Ended, plural(p.Saved, "page"))}, active...)
}
