package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func searchCommand() *cobra.Command {
	var collection string
	var query api.SearchQuery
	var most uint
	cmd := &cobra.Command{
		Use: "search WORD...", Short: "Find words in the pages and PDFs of your collections", Args: cobra.MinimumNArgs(1),
		Long: `Find words in the pages and PDFs of your collections.

A hit has all the words. Case and accents do not matter. A query can also have
"a phrase", -word, OR and word*. Put such a query in single quotes.`,
		Example: `  fairshare search 'lead "parts per billion" -paint' --collection state-news`,
	}
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		return fmt.Errorf("%w. If you meant to leave a word out, put the query in single quotes: 'lead -paint'", err)
	})
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&collection, "collection", "", "search only the collection with this `name`")
	flags.StringVar(&query.Site, "site", "", siteUsage)
	flags.StringVar(&query.From, "from", "", "only what was saved from this `time` on, such as 2027 or 2027-01-31, in UTC")
	flags.StringVar(&query.To, "to", "", "only what was saved up to and including this `time`")
	flags.StringVar(&query.Type, "type", "", "only html, pdf or text")
	choices(cmd, "type", "html", "pdf", "text")
	flags.StringVar(&query.Sort, "sort", "relevance", "relevance, newest or oldest")
	choices(cmd, "sort", "relevance", "newest", "oldest")
	flags.UintVarP(&most, "limit", "n", api.DefaultHits, "the most to list; 0 for all")
	return withCall(cmd, func(ctx context.Context, c *client.Client, words []string) (all api.SearchResults, _ error) {
		query.Words = strings.Join(words, " ")
		hits, err := inParts(int(most), api.MostHits, func(cursor string, limit int) (_ []api.Hit, _ *string, err error) {
			query.Cursor, query.Limit = cursor, limit
			all, err = c.Search(ctx, collection, query)
			return all.Hits, all.Next, err
		})
		all.Hits = hits
		return all, err
	}, showHits)
}

const siteUsage = "only this `domain` with its subdomains, or only URLs that begin so"

// inParts gathers a list that the API gives in parts, up to the most items unless that is 0.
func inParts[T any](most, partSize int, part func(cursor string, limit int) (items []T, next *string, _ error)) ([]T, error) {
	all := []T{}
	for cursor := new(""); cursor != nil && (most == 0 || len(all) != most); {
		limit := partSize
		if most != 0 {
			limit = min(partSize, most-len(all))
		}
		items, next, err := part(*cursor, limit)
		if err != nil {
			return nil, err
		}
		all, cursor = append(all, items...), next
	}
	return all, nil
}

func showHits(w io.Writer, found api.SearchResults) {
	for _, hit := range found.Hits {
		row(w, clip(cmp.Or(hit.Title, hit.URL), 200))
		var snippet strings.Builder
		for _, piece := range hit.Pieces() {
			snippet.WriteString(markedIf(piece.Marked, piece.Text))
		}
		saved := hit.First.Local().Format(time.DateTime)
		if last := hit.Last.Local().Format(time.DateTime); last != saved {
			saved += " to " + last
		}
		for _, line := range []string{strings.Join(strings.Fields(snippet.String()), " "), fmt.Sprintf("%s, saved %s in %s", hit.URL, saved, hit.Collection), hit.Link} {
			if line != "" {
				row(w, "  "+line)
			}
		}
		row(w)
	}
	if found.Next != nil {
		row(w, fmt.Sprintf("%d of %s; --limit 0 lists all.", len(found.Hits), plural(found.Total, "hit")))
	} else {
		row(w, plural(found.Total, "hit")+".")
	}
	if slices.ContainsFunc(found.Hits, func(hit api.Hit) bool { return strings.Contains(hit.Link, "/.link/") }) {
		row(w, "Keep the links with /.link/ to yourself. Until one expires, it opens its whole collection to anyone.")
	}
	showUnindexed(w, "Hits", found.UnindexedCrawls, found.IndexingStopped)
	if found.UnreadPages > 0 {
		row(w, fmt.Sprintf("The text of %s could not be read in full.", plural(found.UnreadPages, "page")))
	}
}

func markedIf(marked bool, text string) string {
	if marked {
		return "«" + text + "»"
	}
	return text
}

func showUnindexed(w io.Writer, what string, crawls int, stopped string) {
	if crawls > 0 {
		row(w, fmt.Sprintf("%s may be missing from %s that the index lacks: %s.", what, plural(crawls, "crawl"), cmp.Or(stopped, "a crawl is indexed soon after it has ended")))
	}
}
