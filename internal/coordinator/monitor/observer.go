package monitor

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// StartsLife is how long the leader must repeat a start in its standings, so that a
// coordinator which misses a few still hears of it.
const StartsLife = 8 * time.Second

// An Observer keeps the leader's latest standings, and feeds the Monitor and the counters
// from those and from the ledger.
type Observer struct {
	Monitor
	ledger    *ledger.Ledger
	leads     func() bool
	standings atomic.Pointer[rpc.StandingsReply]       // nil while there is no leader to believe
	byCrawl   atomic.Pointer[map[string]*rpc.Standing] // of those
	started   map[string]time.Time                     // crawls whose start has lately been counted

	saved, failed, bytes, takeovers, regressions prometheus.Counter
	startSeconds, recoverySeconds                prometheus.Histogram
}

// NewObserver returns the Observer of a coordinator, for which leads says whether it is the leader.
func NewObserver(l *ledger.Ledger, leads func() bool) *Observer {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: "fairshare_" + name, Help: help})
	}
	histogram := func(name, help string, buckets ...float64) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: "fairshare_" + name, Help: help, Buckets: buckets})
	}
	o := &Observer{
		ledger: l, leads: leads, started: map[string]time.Time{},
		saved:       counter("pages_saved_total", "Pages committed in the whole cluster."),
		failed:      counter("urls_failed_total", "URLs given up in the whole cluster."),
		bytes:       counter("archived_bytes_total", "Bytes of WARC records committed in the whole cluster."),
		takeovers:   counter("takeovers_total", "Partitions that got a new holder, for any reason."),
		regressions: counter("regressions_total", "Heads whose counts or fencing token fell. It must stay 0."),
		startSeconds: histogram("start_seconds", "From a crawl's admission to its first request.",
			.01, .025, .05, .1, .25, .5, 1, 2, 5, 15, 60),
		recoverySeconds: histogram("recovery_seconds", "From a lost worker's last sign of life to a crawl's next saved page.",
			3, 4, 5, 6, 8, 10, 15, 30, 60, 300),
	}
	o.byCrawl.Store(new(map[string]*rpc.Standing))
	return o
}

// Observe takes the standings that are believed now, or nil. One goroutine calls it, about once a second.
func (o *Observer) Observe(now time.Time, standings *rpc.StandingsReply) {
	byCrawl := make(map[string]*rpc.Standing, len(standings.GetCrawls()))
	for _, s := range standings.GetCrawls() {
		byCrawl[s.Crawl] = s
	}
	o.byCrawl.Store(&byCrawl)
	o.standings.Store(standings)
	news := o.ledger.TakeNews()
	o.saved.Add(float64(news.Saved))
	o.failed.Add(float64(news.Failed))
	o.bytes.Add(float64(news.Bytes))
	o.takeovers.Add(float64(news.Takeovers))
	o.regressions.Add(float64(news.Regressions))
	for _, r := range news.Recoveries {
		seconds := r.To.Sub(r.From).Seconds()
		o.recoverySeconds.Observe(seconds)
		o.Recovered(api.Timing{Crawl: r.Crawl, Worker: r.Worker, At: r.To.UTC(), Seconds: seconds})
	}
	o.observeStarts(now, standings.GetStarts())

	running := o.ledger.Running()
	readings := make([]Reading, len(running))
	for i, c := range running {
		s := byCrawl[c.Crawl]
		readings[i] = Reading{
			Crawl: c.Crawl, Done: c.Position.GetSaved() + c.Position.GetFailed(), Discovered: c.Position.GetDiscovered(),
			Planned: s != nil, Share: s.GetShare(), InUse: s.GetInUse(), Contended: crawl.Bottleneck(s.GetLimit()).IsShare(),
		}
	}
	o.Read(now, readings, news.Saved+news.Failed, o.ledger.Stats().Slots)
}

// observeStarts compares the leader's clock with that of the coordinator which
// admitted the crawl, so it is only as good as they agree.
func (o *Observer) observeStarts(now time.Time, starts []*rpc.Start) {
	maps.DeleteFunc(o.started, func(_ string, counted time.Time) bool { return now.Sub(counted) > 4*StartsLife })
	for _, start := range starts {
		if _, counted := o.started[start.Crawl]; counted {
			continue
		}
		if c, ok := o.ledger.CachedCrawl(start.Crawl); ok && c.Record.GetStarted() != 0 {
			o.started[start.Crawl] = now
			seconds := max(0, time.Duration(start.At-c.Record.Started).Seconds())
			o.startSeconds.Observe(seconds)
			o.Started(api.Timing{Crawl: start.Crawl, Worker: start.Worker, At: time.Unix(0, start.At).UTC(), Seconds: seconds})
		}
	}
}
