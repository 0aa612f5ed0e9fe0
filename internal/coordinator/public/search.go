package public

// This file lets searches see a collection as replay does, for readers and for the API.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/wire"
)

// SignedIn returns a collection as a replay link shows it to a user who is signed in: with its withheld crawls, and
// without what is blocked. The collection must just have been read from the ledger.
func (b Blocks) SignedIn(ctx context.Context, c *wire.CollectionRecord, captures *collection.Reader) search.Collection {
	blocks := b.blocksOf(c.Tenant)
	shows := blocks.spares(captures)
	return b.searchable(c, captures, search.Viewer{
		Shows:      func(c *collection.Capture) (bool, error) { return shows(ctx, c) },
		ShowsCrawl: func(*collection.Capture) (bool, error) { return true, nil },
		Blocks:     blocks.forSearch,
	})
}

// Unblocked returns the test of SignedIn by itself, and a name for the tenant's blocks as they are now.
func (b Blocks) Unblocked(tenant string, captures *collection.Reader) (shows func(context.Context, *collection.Capture) (bool, error), name string) {
	blocks, sum := b.blocksOf(tenant), sha256.New()
	for _, block := range blocks.source {
		fmt.Fprintf(sum, "%q %q %q %q", block.Url, block.Match, block.From, block.To)
	}
	return blocks.spares(captures), string(sum.Sum(nil))
}

func (l *blockList) spares(captures *collection.Reader) func(context.Context, *collection.Capture) (bool, error) {
	originals := captures.Originals(nil)
	return func(ctx context.Context, c *collection.Capture) (bool, error) {
		blocked, err := l.coversCapture(ctx, originals, c)
		return !blocked, err
	}
}

func (b Blocks) searchable(c *wire.CollectionRecord, captures *collection.Reader, viewer search.Viewer) search.Collection {
	return search.Collection{Record: c, Captures: captures, Viewer: viewer, Segments: func(ctx context.Context, damaged string) ([]*wire.Segment, error) {
		if ledger.View(b.ledger, func(s *rules.State) bool { return s.Segments.Has(c.Id, damaged) }) {
			if err := ledger.DropSegment(ctx, b.ledger, c.Id, damaged); err != nil {
				return nil, err
			}
		}
		segments := ledger.Ask(b.ledger, (*rules.Segments).Of, c.Id)
		return slices.DeleteFunc(segments, func(s *wire.Segment) bool { return s.Name == damaged }), nil
	}}
}

// ResultsOf returns what a search has found as the API has it. Each link begins with what home returns for its hit, unless that is empty.
func ResultsOf(found search.Results, home func(search.Hit) string) api.SearchResults {
	results := api.SearchResults{Total: found.Total, UnindexedCrawls: len(found.Unindexed), Hits: make([]api.Hit, len(found.Hits))}
	if found.Next != "" {
		results.Next = &found.Next
	}
	for i, h := range found.Hits {
		results.Hits[i] = api.Hit{
			URL: h.URL, Title: h.Title, Snippet: h.Snippet, Marks: append([][2]int{}, h.Marks...), Type: h.Type, First: h.First, Last: h.Last, Collection: h.In.Name, Tenant: h.In.Tenant,
		}
		results.Hits[i].Link = linkTo(home(h), &h.Capture)
	}
	return results
}

// searchOf takes the parameters of api.SearchQuery.
func searchOf(asked url.Values) (search.Request, error) {
	params := search.Params{
		Words: asked.Get("q"), Site: asked.Get("site"), From: asked.Get("from"), To: asked.Get("to"),
		Type: asked.Get("type"), Sort: asked.Get("sort"), Cursor: asked.Get("cursor"),
	}
	err := checkParameters(asked, "A search", "q", "site", "from", "to", "type", "sort", "limit", "cursor")
	if err == nil {
		params.Limit, err = checkedLimit(asked, api.DefaultHits, api.MostHits)
	}
	if err != nil {
		return search.Request{}, err
	}
	request, err := params.Request()
	return request, refusal(err)
}

func checkParameters(asked url.Values, call string, names ...string) error {
	for name, values := range asked {
		if !slices.Contains(names, name) || len(values) > 1 || len(values[0]) > mostParameterBytes {
			return badRequest(fmt.Sprintf("%s does not take %.40s=%.40s.", call, name, values[len(values)-1]))
		}
	}
	return nil
}

func checkedLimit(asked url.Values, usual, most int) (int, error) {
	if asked.Get("limit") == "" {
		return usual, nil
	} else if limit, _ := strconv.Atoi(asked.Get("limit")); 1 <= limit && limit <= most {
		return limit, nil
	}
	return 0, badRequest(fmt.Sprintf("The limit must be from 1 to %d.", most))
}

// refusal returns an error of package search as a reader is shown it.
func refusal(err error) error {
	if wrong, ok := errors.AsType[*search.ParamError](err); ok {
		return badRequest(wrong.Error() + ".")
	}
	return err
}

// listed returns the collection with the captures that the request's lists would have.
func (r *request) listed() search.Collection {
	return r.searchable(r.collection, r.captures, search.Viewer{Shows: r.isListed, ShowsCrawl: r.exists, Blocks: r.blocks.forSearch})
}

// mostParameterBytes has room for the longest that the API takes.
const mostParameterBytes = 4000

// search finds what the request's parameters ask for, among the captures that its lists would have. Links begin with home.
func (r *request) search(ctx context.Context, home string) (api.SearchResults, error) {
	request, err := searchOf(r.URL.Query())
	if err != nil {
		return api.SearchResults{}, err
	}
	found, err := r.engine.Search(ctx, []search.Collection{r.listed()}, request, r.account.pay)
	if err != nil {
		return api.SearchResults{}, err
	}
	return ResultsOf(found, func(search.Hit) string { return home }), nil
}

func (r *request) serveHits(ctx context.Context) error {
	results, err := r.search(ctx, r.home())
	if err != nil {
		return err
	}
	return json.NewEncoder(r.dataReply("application/json")).Encode(results)
}
