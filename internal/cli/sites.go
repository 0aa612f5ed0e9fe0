package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/site"
)

func siteCommand() *cobra.Command {
	var request api.SiteRequest
	var watch watchFlags
	add := &cobra.Command{
		Use: "add COLLECTION URL", Short: "Add a site to a collection", Args: cobra.ExactArgs(2),
		Example: "  fairshare site add state-news https://example.org/ --every weekly --metadata 'title=The Gazette'",
	}
	addSiteFlags(add, &request.SiteFields, &watch)
	show := &cobra.Command{Use: "show COLLECTION SITE", Short: "Show a site, by its id or its URL, and what became of its last crawl", Args: cobra.ExactArgs(2)}
	run := &cobra.Command{Use: "crawl COLLECTION SITE", Short: "Crawl a site now, and print the crawl's id", Args: cobra.ExactArgs(2)}
	remove := &cobra.Command{Use: "remove COLLECTION SITE", Short: "Remove a site. Its captures stay", Args: cobra.ExactArgs(2)}
	return parent("site", "Keep a collection's sites, each with its description, scope and frequency",
		withCall(add, func(ctx context.Context, c *client.Client, args []string) (_ api.Site, err error) {
			request.URL = args[1]
			if request.Watch, err = siteWatch(watch, api.WatchRule{}); err != nil {
				return api.Site{}, err
			}
			return c.AddSite(ctx, args[0], request)
		}, showSite),
		siteImportCommand(), siteExportCommand(), siteListCommand(), withCall(show, findSite, showSite), siteSetCommand(),
		withCall(run, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
			s, err := findSite(ctx, c, args)
			if err != nil {
				return api.Crawl{}, err
			}
			return c.CrawlSite(ctx, args[0], s.ID)
		}, func(w io.Writer, c api.Crawl) { row(w, c.ID) }),
		withCall(remove, func(ctx context.Context, c *client.Client, args []string) (removal, error) {
			s, err := findSite(ctx, c, args)
			if err != nil {
				return removal{}, err
			}
			return removal{s.ID}, c.RemoveSite(ctx, args[0], s.ID)
		}, func(w io.Writer, r removal) { row(w, r.Removed+" is removed") }))
}

// findSite takes a collection's name, and a site's id or URL.
func findSite(ctx context.Context, c *client.Client, args []string) (api.Site, error) {
	if _, err := crawl.ParseSeed(args[1]); err != nil {
		return c.Site(ctx, args[0], args[1])
	}
	page, err := c.Sites(ctx, args[0], api.SiteQuery{URL: args[1]})
	if err != nil || len(page.Sites) == 0 {
		return api.Site{}, cmp.Or(err, fmt.Errorf("the collection has no site with exactly that URL; 'fairshare site list %s WORD' finds sites", args[0]))
	}
	return page.Sites[0], nil
}

// addSiteFlags takes those of a crawl's flags that a site has.
func addSiteFlags(cmd *cobra.Command, s *api.SiteFields, watch *watchFlags) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.Var(optionalString(&s.Every), "every", "how often it is crawled: never, hourly, twice-daily, daily, weekly, monthly, bimonthly, quarterly, semiannual, yearly, a time like 15m, or a cron line (a new site's: never)")
	addMetadataFlag(cmd, &s.Metadata)
	optionalBool(flags, &s.Listed, "listed", "list it on the collection's public pages (a new site's: true)")
	optionalBool(flags, &s.Paused, "paused", "make no runs for now")
	watch.add(cmd)
	addScopeFlags(cmd, &s.Scope)
	addLimitFlags(cmd, &s.Limits, &s.Politeness)
}

// siteWatch returns nil if no flag changes a site's watch.
func siteWatch(flags watchFlags, old api.WatchRule) (*api.WatchRule, error) {
	if !flags.areGiven() {
		return nil, nil
	}
	return &old, flags.change(&old.Within, &old.Ignore)
}

func siteSetCommand() *cobra.Command {
	var patch api.SitePatch
	var watch watchFlags
	var removed removals
	cmd := &cobra.Command{Use: "set COLLECTION SITE", Short: "Change a site. What you leave out stays", Args: cobra.ExactArgs(2)}
	flags := cmd.Flags()
	flags.Var(optionalString(&patch.URL), "seed", "the site's new `URL`")
	addSiteFlags(cmd, &patch.SiteFields, &watch)
	flags.StringArrayVar(&removed.exclude, "unexclude", nil, "remove this `pattern` from the exclusions (repeatable)")
	flags.StringArrayVar(&removed.include, "uninclude", nil, "remove this `pattern` from the inclusions (repeatable)")
	flags.StringArrayVar(&watch.unignore, "unignore", nil, "remove this `pattern` from the lines to ignore (repeatable)")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Site, error) {
		found, err := findSite(ctx, c, args)
		if err != nil {
			return found, err
		}
		read := func(ctx context.Context, id string) (api.Site, error) { return c.Site(ctx, args[0], id) }
		update := func(ctx context.Context, id string, p api.SitePatch) (api.Site, error) {
			return c.UpdateSite(ctx, args[0], id, p)
		}
		return amend(ctx, found.ID, read, update, func(old api.Site) (p api.SitePatch, err error) {
			p = patch
			p.MetadataWas, p.Metadata = metadataWas(old.Metadata, p.Metadata), withMetadata(old.Metadata, p.Metadata)
			if p.ExcludeWas, p.Scope.Exclude, err = withPatterns(old.Scope.Exclude, p.Scope.Exclude, removed.exclude); err != nil {
				return p, usageError("--unexclude: the site %w", err)
			}
			if p.IncludeWas, p.Scope.Include, err = withPatterns(old.Scope.Include, p.Scope.Include, removed.include); err != nil {
				return p, usageError("--uninclude: the site %w", err)
			}
			if p.Watch, err = siteWatch(watch, old.Watch); p.Watch != nil {
				p.WatchWas = &old.Watch
			}
			return p, err
		})
	}, showSite)
}

func siteImportCommand() *cobra.Command {
	var preview, removeOthers bool
	cmd := &cobra.Command{
		Use: "import COLLECTION FILE", Short: "Add and change sites as a table says; - is standard input", Args: cobra.ExactArgs(2),
		Example: "  fairshare site import state-news sites.csv --preview",
	}
	cmd.Flags().BoolVar(&preview, "preview", false, "say what would change, and change nothing")
	cmd.Flags().BoolVar(&removeOthers, "remove-others", false, "also remove the collection's sites that the table lacks; their captures stay")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.SiteImport, error) {
		file, err := openSeeds(args[1])
		if err != nil {
			return api.SiteImport{}, usageError("%w", err)
		}
		defer file.Close()
		table, err := io.ReadAll(io.LimitReader(file, site.MaxTableBytes+1))
		if err != nil {
			return api.SiteImport{}, usageError("%w", err)
		}
		return c.ImportSites(ctx, args[0], api.SiteImportQuery{Preview: preview, Others: map[bool]string{true: "remove", false: "keep"}[removeOthers]}, table)
	}, showSiteImport)
}

func showSiteImport(w io.Writer, result api.SiteImport) {
	const most = 20
	for _, c := range result.Changes[:min(len(result.Changes), most)] {
		row(w, c.Kind, clip(c.URL, 70), c.Scope, c.Every, strings.Join(c.Columns, ", "))
	}
	if more := result.Added + result.Changed + result.Removed - most; more > 0 {
		row(w, "and "+plural(more, "more change")+"; --json lists the first 1,000")
	}
	for _, note := range result.Notes {
		row(w, note)
	}
	row(w, fmt.Sprintf("%d added, %d changed, %d removed, %d unchanged.", result.Added, result.Changed, result.Removed, result.Unchanged))
	if result.Preview {
		row(w, "This was a preview, so nothing has been changed.")
	}
}

func siteExportCommand() *cobra.Command {
	r := new(remote)
	cmd := &cobra.Command{
		Use: "export COLLECTION", Short: "Print all of a collection's sites as CSV", Args: cobra.ExactArgs(1),
		Example: "  fairshare site export state-news > sites.csv",
		RunE: func(cmd *cobra.Command, args []string) error {
			if r.json {
				return usageError("for JSON, use 'fairshare site list --json --limit 0'")
			}
			c, err := r.connect(patience)
			if err != nil {
				return err
			}
			table, err := c.ExportSites(cmd.Context(), args[0])
			if err == nil {
				_, err = os.Stdout.Write(table)
			}
			return err
		},
	}
	r.addFlags(cmd)
	return cmd
}

func siteListCommand() *cobra.Command {
	var most int
	cmd := &cobra.Command{Use: "list COLLECTION [WORD...]", Short: "List a collection's sites, or those with some words in their URLs and metadata", Args: cobra.MinimumNArgs(1)}
	cmd.Flags().IntVarP(&most, "limit", "n", 200, "the most to list; 0 for all")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (all api.SitePage, _ error) {
		sites, err := inParts(most, 1000, func(cursor string, limit int) (_ []api.Site, _ *string, err error) {
			all, err = c.Sites(ctx, args[0], api.SiteQuery{Words: strings.Join(args[1:], " "), Cursor: cursor, Limit: limit})
			return all.Sites, all.Next, err
		})
		all.Sites = append([]api.Site{}, sites...)
		return all, err
	}, func(w io.Writer, page api.SitePage) {
		row(w, "ID", "URL", "SCOPE", "EVERY", "LAST CRAWL", "PROBLEMS", "TITLE")
		for _, s := range page.Sites {
			titles, _ := s.Metadata.Texts("title")
			row(w, s.ID, clip(s.URL, 60), s.Scope.Kind, frequency(s), lastCrawl(s), len(s.Problems), clip(cmp.Or(titles...), 40))
		}
		if page.Next != nil {
			row(w, "The collection has "+plural(page.Total, "site")+"; --limit 0 lists all.")
		}
	})
}

func frequency(s api.Site) string {
	if s.Paused {
		return s.Every + ", paused"
	}
	return s.Every
}

func lastCrawl(s api.Site) string {
	if s.FinishedAt != nil {
		return string(s.State) + " " + s.FinishedAt.Local().Format(time.DateOnly)
	}
	return cmp.Or(string(s.State), "none")
}

func showSite(w io.Writer, s api.Site) {
	row(w, "site", s.ID)
	row(w, "seed", s.URL)
	showMetadata(w, s.Metadata)
	spec := crawl.DefaultSpec()
	spec.Scope, spec.Limits, spec.Politeness = s.Scope, s.Limits, s.Politeness
	showSettings(w, spec)
	if s.Watch.Within != "" {
		row(w, "within", s.Watch.Within)
	}
	for _, pattern := range s.Watch.Ignore {
		row(w, "ignore", pattern)
	}
	row(w, "listed", s.Listed)
	row(w, "every", frequency(s))
	if s.NextRunAt != nil {
		row(w, "next run", s.NextRunAt.Local().Format("Mon 2006-01-02 15:04 MST"))
	}
	if run := s.LastRun; run != nil && run.Detail != "" {
		row(w, "last run", run.Outcome+": "+run.Detail)
	}
	if s.LastCrawl != nil {
		row(w, "last crawl", fmt.Sprintf("%s, %s, %s saved in %s", *s.LastCrawl, lastCrawl(s), humanize.Comma(s.Pages), size(s.Bytes)))
	}
	for _, code := range s.Problems {
		row(w, "warning", code)
	}
}
