package api

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// History is a running crawl's last half hour, as this coordinator saw it.
type History struct {
	Points []Point `json:"points" nullable:"false" doc:"Oldest first."`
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
	History    []Point      `json:"history" nullable:"false" doc:"Of all crawls together, whose share is all the slots."`
	Starts     Timings      `json:"starts" doc:"From admission to the first request."`
	Recoveries Timings      `json:"recoveries" doc:"From a lost worker's last sign of life to a crawl's next saved page."`
	Recovering int          `json:"recovering" doc:"Crawls that lost their worker, and have saved no page since."`
	Short      int          `json:"short" doc:"Crawls that wanted more than their share for five minutes, and got less than 90% of it."`
	Shares     []CrawlShare `json:"shares" nullable:"false"`
}

// CrawlShare is what a crawl was owed and got: on average over five minutes, and over time.
type CrawlShare struct {
	Balance
	Title   string           `json:"title" doc:"Its name, or its first seed."`
	Tenant  string           `json:"tenant"`
	Weight  int              `json:"weight"`
	Limit   crawl.Bottleneck `json:"limit" doc:"As in its standing."`
	History []Point          `json:"history" nullable:"false"`
}

// PreviewRequest asks for an ExclusionPreview.
type PreviewRequest struct {
	Pattern string `json:"pattern" example:"/calendar/" doc:"As in scope.exclude."`
}

// A Point holds the means over the time since the point before.
type Point struct {
	At    time.Time `json:"at"`
	Share float32   `json:"share"`
	InUse float32   `json:"slots_in_use"`
	Done  float32   `json:"done_per_second" doc:"URLs saved or failed."`
	Found float32   `json:"found_per_second" doc:"URLs discovered."`
}

// A Balance is what a crawl was owed and got, on average over five minutes, or
// over its life if that is shorter.
type Balance struct {
	Crawl     string  `json:"crawl"`
	Share     float64 `json:"share"`
	InUse     float64 `json:"slots_in_use"`
	Contended bool    `json:"contended" doc:"It has wanted more than its share for all of five minutes."`
}

// A Timing is how long one crawl waited.
type Timing struct {
	Crawl   string    `json:"crawl"`
	Worker  string    `json:"worker" doc:"The one that made the first request, or that was lost."`
	At      time.Time `json:"at" doc:"When the wait ended."`
	Seconds float64   `json:"seconds"`
}

// Timings describe the latest 2,500 waits of one kind.
type Timings struct {
	Count  int      `json:"count"`
	Median float64  `json:"median_seconds"`
	P99    float64  `json:"p99_seconds"`
	Max    float64  `json:"max_seconds"`
	Latest []Timing `json:"latest" nullable:"false" doc:"Newest first."`
}

// ProfileQuery names a profile as net/http/pprof does.
type ProfileQuery struct {
	Name     string        // "profile" for the CPU, "heap", "allocs" or "goroutine"
	Duration time.Duration // of a CPU profile
	Debug    int           // above zero: as text
}
