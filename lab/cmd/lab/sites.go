package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/lab/sites"
)

func sitesCommand() *cobra.Command {
	c := &cobra.Command{Use: "sites", Short: "Serve the sites that scripts/sites.sh builds with real programs, and judge archives of them"}
	var address string
	serve := &cobra.Command{
		Use: "serve FOLDER", Short: "Serve them until interrupted", Args: cobra.ExactArgs(1),
		RunE: withSites(func(ctx context.Context, web *sites.Web, _ []string) error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			go http.Serve(listener, web)
			for _, site := range web.Sites {
				fmt.Printf("fairshare crawl %s --connect-to '*=%s'\n", site.Home(), listener.Addr())
			}
			<-ctx.Done()
			return listener.Close()
		}),
	}
	serve.Flags().StringVar(&address, "listen", "127.0.0.1:7900", "the address to serve at")
	c.AddCommand(serve, &cobra.Command{
		Use: "judge FOLDER SITE WARC...", Short: "Compare archives of a site with what Chromium asks of it, and replay them if FAIRSHARE_PYTOOLS is set",
		Args: cobra.MinimumNArgs(3), RunE: withSites(judgeArchives),
	})
	return c
}

func withSites(run func(context.Context, *sites.Web, []string) error) func(*cobra.Command, []string) error {
	return func(c *cobra.Command, args []string) error {
		web, err := sites.Open(args[0])
		if err != nil {
			return err
		}
		defer web.Close()
		return run(c.Context(), web, args[1:])
	}
}

func judgeArchives(ctx context.Context, web *sites.Web, args []string) error {
	i := slices.IndexFunc(web.Sites, func(s sites.Site) bool { return s.Name == args[0] })
	if i < 0 {
		return fmt.Errorf("no site is called %s", args[0])
	}
	site := web.Sites[i]
	reading, err := web.Read(ctx, site)
	if err != nil {
		return err
	}
	for _, warc := range args[1:] {
		verdict, err := reading.Judge(warc)
		if err != nil {
			return err
		}
		fmt.Printf("%s: %v", warc, verdict)
		if pytools := os.Getenv("FAIRSHARE_PYTOOLS"); pytools != "" {
			blank, err := sites.Replay(ctx, pytools, warc, site.Pages, 5*time.Second)
			if err != nil {
				return err
			}
			fmt.Printf("; %d of %d pages replay", len(site.Pages)-len(blank), len(site.Pages))
		}
		fmt.Println()
		for _, url := range verdict.Missing[:min(len(verdict.Missing), 5)] {
			fmt.Println("    lacks", url)
		}
	}
	return nil
}
