package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

func saveCommand() *cobra.Command {
	var job crawlJob
	cmd := &cobra.Command{
		Use: "save URL... --collection NAME", Short: "Archive pages now, and print the links to cite", Args: cobra.RangeArgs(1, crawl.MaxInlineSeeds),
		Long: `Archive pages now, with all that they embed, and print a link to cite for each.

The links need no token, and last for as long as the collection has the pages.`,
		Example:           "  fairshare save https://example.org/article --collection state-news",
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, args []string) error { return job.cite(cmd.Context(), args) },
	}
	job.addRequestFlags(cmd)
	job.addFlags(cmd)
	cmd.Flags().Lookup("scope").Usage = "page, prefix, host, domain or any (default page)"
	must(cmd.Flags().MarkHidden("seeds"))
	must(cmd.Flags().MarkHidden("seeds-format"))
	required(cmd, "collection")
	return cmd
}

// cite saves the pages even if no link can be given yet, since they may be gone by the time that is mended.
func (j *crawlJob) cite(ctx context.Context, urls []string) error {
	j.request.Scope.Kind = cmp.Or(j.request.Scope.Kind, new(crawl.ScopePage))
	if err := j.readRequest(urls); err != nil {
		return err
	}
	c, err := j.connectToWait()
	if err != nil {
		return err
	}
	last, err := withSeeds(ctx, c, j, c.CreateCrawl)
	if err == nil {
		c, err = j.connect(followTimeout)
	}
	if err == nil {
		last, err = follow(ctx, c, last.ID)
	}
	if err != nil {
		return err
	}
	printWarnings(os.Stderr, last.Warnings)
	if err := checkOutcome(last); err != nil {
		return err
	}
	if last.SeedCount <= len(last.Seeds) { // It shows only the first of a list.
		urls = last.Seeds
	}
	links, err := linksTo(ctx, c, last, urls)
	if j.json {
		return cmp.Or(printJSON(struct {
			api.Crawl
			Links []string `json:"links"`
		}{last, links}), err)
	}
	for _, link := range links {
		fmt.Println(link)
	}
	return err
}

// linksTo returns those of a finished crawl's seeds that have a capture, and an error unless all of them work.
func linksTo(ctx context.Context, c *client.Client, saved api.Crawl, seeds []string) (links []string, outcome error) {
	collection, err := c.Collection(ctx, saved.Collection)
	switch {
	case err != nil:
		return nil, err
	case collection.Access == api.AccessPrivate:
		return nil, &failure{errors.New("the pages are saved, but a private collection has no links"), exitFailure,
			fmt.Sprintf("An admin can publish it: fairshare collection set %s --access unlisted", collection.Name)}
	case collection.PublicURL == nil:
		return nil, &failure{errors.New("the pages are saved, but this cluster serves no public links"), exitFailure, "Its coordinators need --public-listen."}
	case saved.Withheld:
		outcome = &failure{errors.New("the pages were fetched with secrets, so their links do not work yet"), exitFailure,
			"An admin who has looked at them can publish them: fairshare release " + saved.ID}
	}
	for _, seed := range seeds {
		url, _ := crawl.ParseSeed(seed) // The cluster has taken it.
		tried := []string{url}
		if crawl.IsBareName(seed) {
			tried = append(tried, "http"+strings.TrimPrefix(url, "https"))
		}
		capture, err := (&trail{c, saved.ID, map[int64]bool{}}).toPage(ctx, tried...)
		if _, route := crawl.SplitRoute(seed); err != nil {
			return links, err
		} else if capture == nil {
			outcome = &failure{fmt.Errorf("%s led to no page that was saved, and has no link", seed), exitIncomplete,
				fmt.Sprintf("'fairshare report %s' shows what became of it.", saved.ID)}
		} else {
			links = append(links, *collection.PublicURL+"/"+capture.Timestamp+"/"+api.InLink(capture.URL)+route)
		}
	}
	return links, outcome
}

// A trail follows redirects through a crawl's captures.
type trail struct {
	client *client.Client
	crawl  string
	passed map[int64]bool // by offset
}

// toPage returns the first capture of the URLs that is a page, or whose redirects end at one, or else nil.
func (t *trail) toPage(ctx context.Context, urls ...string) (*client.Capture, error) {
	for _, url := range urls {
		for _, spelling := range slices.Compact([]string{url, urlwords.Untracked(url), urlwords.Bare(url)}) {
			captures, err := t.client.CapturesOf(ctx, t.crawl, spelling)
			if err != nil {
				return nil, err
			}
			for _, capture := range captures {
				if ok, err := t.endsWell(ctx, capture); ok || err != nil {
					return &capture, err
				}
			}
		}
	}
	return nil, nil
}

func (t *trail) endsWell(ctx context.Context, capture client.Capture) (bool, error) {
	if capture.Status/100 != 3 || t.passed[capture.Offset] {
		return capture.Status/100 == 2, nil
	}
	t.passed[capture.Offset] = true
	location, err := t.client.Location(ctx, t.crawl, capture)
	target, invalid := weburl.Resolve(capture.URL, location)
	if err != nil || invalid != nil {
		return false, err
	}
	page, err := t.toPage(ctx, target)
	return page != nil, err
}
