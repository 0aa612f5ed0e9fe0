package api

import (
	"context"
	"net/http"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/monitor"
)

// WatchBackend has what people look at while crawls run. It hides crawls as
// CrawlBackend does, and none of it is durable.
type WatchBackend interface {
	History(ctx context.Context, caller Caller, id string) ([]monitor.Point, error)
	// PreviewExclusion fails with ErrConflict if the crawl has ended.
	PreviewExclusion(ctx context.Context, caller Caller, id, pattern string) (ExclusionPreview, error)
	Promises(ctx context.Context, query PromisesQuery) (Promises, error)
}

// History is a running crawl's last half hour, as this coordinator saw it.
type History struct {
	Points []monitor.Point `json:"points" nullable:"false" doc:"Oldest first."`
}

// ExclusionPreview says what a pattern would take from a crawl's queue, as last committed.
type ExclusionPreview struct {
	Pending  int64    `json:"pending"`
	Examined int64    `json:"examined" doc:"How many of those were looked at: all, or of a large queue a sample."`
	Matching int64    `json:"matching" doc:"Of all that are pending. It is an estimate unless all were examined."`
	AtLeast  int64    `json:"at_least" doc:"With at_most, a 95% interval for matching."`
	AtMost   int64    `json:"at_most"`
	Examples []string `json:"examples" nullable:"false"`
}

// PromisesQuery selects the crawls of Promises.
type PromisesQuery struct {
	Order string `query:"order" enum:"share,shortfall" default:"share" doc:"The largest first."`
	Limit int    `query:"limit" minimum:"1" maximum:"100" default:"10"`
}

// Promises is how the cluster has lately done, as this coordinator saw it.
type Promises struct {
	History    []monitor.Point `json:"history" nullable:"false" doc:"Of all crawls together, whose share is all the slots."`
	Starts     monitor.Timings `json:"starts" doc:"From admission to the first request."`
	Recoveries monitor.Timings `json:"recoveries" doc:"From a lost worker's last sign of life to a crawl's next saved page."`
	Recovering int             `json:"recovering" doc:"Crawls that lost their worker, and have saved no page since."`
	Short      int             `json:"short" doc:"Crawls that wanted more than their share for five minutes, and got less than 90% of it."`
	Shares     []CrawlShare    `json:"shares" nullable:"false"`
}

// CrawlShare is what a crawl was owed and got: on average over five minutes, and over time.
type CrawlShare struct {
	monitor.Balance
	Title   string           `json:"title" doc:"Its name, or its first seed."`
	Tenant  string           `json:"tenant"`
	Weight  int              `json:"weight"`
	Limit   crawl.Bottleneck `json:"limit" doc:"As in its standing."`
	History []monitor.Point  `json:"history" nullable:"false"`
}

func (s *server) addWatchRoutes() {
	add(s, route{id: "get-history", method: http.MethodGet, path: "/v1/crawls/{id}/history",
		summary: "Show a running crawl's speed, and its share against what it got, over time"}, s.history)
	add(s, route{id: "preview-exclusion", method: http.MethodPost, path: "/v1/crawls/{id}/exclusion-preview", costly: true,
		summary: "Show what a pattern would remove from the queue. It changes nothing"}, s.previewExclusion)
	add(s, route{id: "get-promises", method: http.MethodGet, path: "/v1/cluster/promises", access: operator,
		summary: "Show shares against what crawls got, start times, and recoveries"}, s.promises)
}

func (s *server) history(ctx context.Context, caller Caller, in *CrawlPath) (*reply[History], error) {
	points, err := s.backend.History(ctx, caller, in.ID)
	return replyWith(History{points}, err)
}

// PreviewRequest asks for an ExclusionPreview.
type PreviewRequest struct {
	Pattern string `json:"pattern" example:"/calendar/" doc:"As in scope.exclude."`
}

type previewInput struct {
	CrawlPath
	Body PreviewRequest
}

func (s *server) previewExclusion(ctx context.Context, caller Caller, in *previewInput) (*reply[ExclusionPreview], error) {
	if _, err := checkPattern("body.pattern", in.Body.Pattern, maxPatternInstructions); err != nil {
		return nil, err
	}
	preview, err := s.backend.PreviewExclusion(ctx, caller, in.ID, in.Body.Pattern)
	preview.Examples = orEmpty(preview.Examples)
	return replyWith(preview, err)
}

func (s *server) promises(ctx context.Context, _ Caller, query *PromisesQuery) (*reply[Promises], error) {
	return replyWith(s.backend.Promises(ctx, *query))
}
