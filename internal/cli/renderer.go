package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborlight/fairshare/internal/renderer"
	"github.com/harborlight/fairshare/internal/renderer/browser"
)

// browserFlags choose a renderer's browsers, under whichever command starts it.
type browserFlags struct {
	setting string
	count   int
}

func (b *browserFlags) add(flags *pflag.FlagSet, count int) {
	flags.StringVar(&b.setting, "browser", "", "the Chromium that runs pages' scripts: auto, off or a `path` (default: FAIRSHARE_BROWSER, or else auto)")
	flags.IntVar(&b.count, "browsers", count, "pages that the renderer runs at once; each takes a core and up to 1GiB")
}

// localBrowsers is the default for a renderer that shares its machine with a whole cluster.
func localBrowsers() int { return min(thisMachine().browsers(), 4) }

func (b *browserFlags) find() (program string, err error) {
	if b.count < 1 {
		return "", usageError("--browsers must be at least 1")
	}
	return browser.Find(b.setting)
}

// findUsable returns a Chromium that can be contained here. If there is none it says why,
// and returns no program. That is an error only if the user has named one.
func (b *browserFlags) findUsable(ctx context.Context) (string, error) {
	program, err := b.find()
	if err == nil {
		var trial *browser.Browser
		if trial, err = browser.Start(ctx, browser.Config{Program: program}); err == nil {
			trial.Close()
			return program, nil
		}
	}
	return "", b.doWithout(ctx, err)
}

// doWithout says why there is no browser, or returns that if the user has asked for one.
func (b *browserFlags) doWithout(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, browser.ErrOff):
	case b.count < 1 || ctx.Err() != nil || cmp.Or(b.setting, os.Getenv("FAIRSHARE_BROWSER"), "auto") != "auto":
		return err
	default:
		fmt.Fprintf(os.Stderr, "Pages' scripts will not be run: %v\n", err)
	}
	return nil
}

func rendererCommand() *cobra.Command {
	var health healthPort
	cfg := renderer.Config{ShowHealth: health.show}
	var browsers browserFlags
	var logs logFlags
	cmd := &cobra.Command{
		Use:   "renderer --name NAME --data DIR --join HOST:PORT,... --store URL",
		Short: "Run a renderer, which finds what saved pages' scripts load. It needs Chromium",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			cfg.Secret, err = clusterSecret(cmd)
			if err != nil {
				return err
			}
			cfg.Program, err = browsers.find()
			if err != nil {
				return err
			}
			cfg.Browsers, cfg.Log = browsers.count, logs.logger().With("node", cfg.Name)
			cfg.SpareBytes = thisMachine().spareOfRenderer(cfg.Browsers)
			if cfg.Cgroup, err = browser.DivideCgroup(); err != nil {
				cfg.Log.Info("browsers get no cgroups, so their bounds are only checked every 50 ms", "reason", err)
			}
			debug.SetMemoryLimit(cfg.HeapLimit())
			return stopped(cmd.Context(), health.serveDuring(func() error { return renderer.Run(cmd.Context(), cfg) }))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Name, "name", "", "this renderer's `name`")
	flags.String("data", "", "a `directory`, as for other nodes; a renderer keeps nothing there")
	flags.StringSliceVar(&cfg.Join, "join", nil, "the coordinators' API addresses, as `HOST:PORT,...`")
	flags.StringVar(&cfg.Listen, "listen", "", "the `address` at which it serves workers (default: any port, on the way to --join)")
	flags.StringVar(&cfg.Advertise, "advertise", "", "the `address` at which other nodes reach --listen")
	flags.StringVar(&cfg.StoreURL, "store", "", storeUsage)
	health.addFlag(flags)
	browsers.add(flags, thisMachine().browsers())
	logs.add(flags)
	required(cmd, "name", "join", "store")
	return cmd
}
