package coordinator_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

var (
	yearsCrawls  = flag.Int("years.crawls", 100_000, "how many ended crawls BenchmarkFiveYears makes up")
	yearsLatency = flag.Duration("years.latency", 10*time.Millisecond, "of each read from its store")
)

// A history makes up five years of 400 tenants. Tenant t1 has the most crawls, and a schedule with 1,800 runs.
type history struct {
	*rand.Rand
	began    time.Time
	made, of int
	lastRun  string
	middle   *wire.RetiredCrawl
}

const dailySchedule = "0000000000000000daily"

func (h *history) next() *wire.RetiredCrawl {
	created := h.began.Add(5 * 365 * 24 * time.Hour / time.Duration(h.of) * time.Duration(h.made))
	id := rules.CrawlIDPrefix(created) + fmt.Sprintf("%012s", strconv.FormatUint(h.Uint64()>>4, 32))
	site := h.IntN(1 + h.IntN(1_000_000))
	spec, took := crawl.DefaultSpec(), time.Duration(h.ExpFloat64()*float64(time.Minute))
	record := &wire.CrawlRecord{Tenant: fmt.Sprint("t", int(math.Pow(400, h.Float64()))), State: "finished", Version: 2}
	position := &wire.Position{Sequence: 9, Saved: h.Int64N(1000), ArchiveBytes: 1 + h.Int64N(1<<25)}
	if h.IntN(2) == 0 {
		spec.Name = fmt.Sprint("Site ", site)
	}
	if h.IntN(1000) == 0 {
		record.State, took = "cancelled", took*10_000
	}
	for i, code := range []crawl.WarningCode{crawl.WarnURLFailed, crawl.WarnTruncated} {
		if h.IntN([]int{5, 20_000}[i]) == 0 {
			position.Warnings = append(position.Warnings, &wire.Warning{Code: string(code), Count: 1, Example: "https://news.test/a"})
		}
	}
	if h.made%max(1, h.of/1800) == 0 {
		record.Tenant, record.Schedule, spec.Name, spec.DedupAgainst, h.lastRun = "t1", dailySchedule, "Daily", h.lastRun, id
	}
	record.Created, record.Started, record.Finished, record.Spec = created.UnixNano(), created.UnixNano(), created.Add(took).UnixNano(), must(json.Marshal(spec))
	digests := binary.BigEndian.AppendUint64(nil, h.Uint64())
	for range 4 {
		digests = binary.BigEndian.AppendUint64(digests, h.Uint64())
	}
	retired := &wire.RetiredCrawl{
		Record: record, Seeds: []string{fmt.Sprintf("https://www.site%d.test/", site)}, Head: &wire.Head{Partition: id, Position: position, SealedBytes: position.ArchiveBytes},
		Files: []*wire.SealedFile{{
			Object: fmt.Sprintf("%s%s-%015d-%08x.warc.gz", archive.Folder(id), id, 0, h.Uint32()), Length: position.ArchiveBytes,
			SealedUnix: created.Add(took).Unix(), Md5: digests[:16], Sha1: digests[16:36],
		}},
	}
	if h.made++; h.made == h.of/2 {
		h.middle = retired
	}
	return retired
}

// retire adds crawls to the catalog as the leader does.
func (h *history) retire(ctx context.Context, editor *catalog.Editor, crawls, batch int) {
	for ; crawls > 0; crawls -= batch {
		var retired []*wire.RetiredCrawl
		for range min(crawls, batch) {
			retired = append(retired, h.next())
		}
		must(0, errors.Join(editor.Add(ctx, retired), editor.Term.Retire(ctx, []string{retired[len(retired)-1].Head.Partition}), editor.Tidy(ctx)))
	}
}

// BenchmarkFiveYears times the first page of each list, in a coordinator that has read nothing yet.
//
//	go test ./internal/coordinator -run '^$' -bench FiveYears -benchtime 1x -timeout 0 -years.crawls 10000000
func BenchmarkFiveYears(b *testing.B) {
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	kv, objects, log := ledgertest.NewCluster(), storetest.New(), slog.New(slog.DiscardHandler)
	l := ledger.New(ledger.Config{Log: log})
	running.Go(func() { _ = l.Run(ctx, kv.Client(0)) })
	must(0, l.Sync(ctx, ledger.Latest))
	editor := &catalog.Editor{
		Catalog: catalog.Catalog{Ledger: l, Cache: catalog.Unheard(), Store: objects}, Term: must(l.Lead(ctx, "leader")),
		Shape: catalog.DefaultShape(), CheckStore: func(context.Context) error { return nil },
	}
	must(editor.MoveOld(ctx))
	n := *yearsCrawls
	h := &history{Rand: rand.New(rand.NewPCG(1, 0)), began: time.Now().AddDate(-5, -1, 0), of: n}
	// Most come in batches so large that they go straight to the largest tree. The last fill the other two, and show the usual cost.
	recent, last := min(n/4, 200_000), min(n/4, 30_000)
	h.retire(ctx, editor, n-recent-last, 400_000)
	h.retire(ctx, editor, recent, 50_000)
	h.retire(ctx, editor, last/2, 250)
	before, began := objects.Stats(), time.Now()
	h.retire(ctx, editor, last-last/2, 250)
	after, each := objects.Stats(), float64(last-last/2)
	fmt.Printf("retiring a crawl takes %.2f writes, %.2f reads, %.0f KB and %v\n", float64(after.Puts-before.Puts)/each,
		float64(after.Gets-before.Gets)/each, float64(after.PutBytes-before.PutBytes)/each/1e3, time.Since(began)/time.Duration(each))
	time.Sleep(4 * time.Second) // the grace for garbage
	must(0, editor.Tidy(ctx))
	var bytes int64
	for _, object := range objects.Objects() {
		bytes += object.Size
	}
	fmt.Printf("%d crawls are %d objects, and %d MB\n", n, len(objects.Objects()), bytes/1e6)

	tokens := map[string]string{"operator": "operator"}
	for _, tenant := range []string{"t1", "t399"} {
		tokens[tenant] = must(l.CreateTenant(ctx, tenant, &wire.TenantLimits{}))
	}
	file, middle := path.Base(h.middle.Files[0].Object), time.Unix(0, h.middle.Record.Created).UTC().Format(time.DateOnly)
	const crawls, files = "/v1/crawls?", "/wasapi/v1/webdata?"
	for _, call := range []string{
		crawls, crawls + "limit=1000", crawls + "brief=true&limit=50", crawls + "state=cancelled", crawls + "state=running", crawls + "warning=any", crawls + "warning=truncated",
		crawls + "warning=truncated&state=cancelled", crawls + "schedule=" + dailySchedule, crawls + "name=daily", crawls + "name=nowhere", crawls + "cursor=" + h.middle.Head.Partition,
		files, files + "page_size=2000", files + "page=1000", files + "crawl-time-after=" + middle, files + "crawl-time-before=" + middle,
		files + "crawl-start-after=" + middle, files + "crawl-start-before=" + middle, files + "collection=Daily&collection=Site+7", files + "crawl=" + h.middle.Head.Partition,
		files + "filename=" + file, files + "filename=*.warc.gz", files + "filename=" + file[30:44],
	} {
		fmt.Printf("%-72.72s", call)
		for _, caller := range []string{"operator", "t1", "t399"} {
			fmt.Printf(" | %s %s", caller, timeFirstCall(ctx, kv, objects, tokens[caller], call))
		}
		fmt.Println()
	}
}

func timeFirstCall(ctx context.Context, kv *ledgertest.Cluster, objects *storetest.Store, token, call string) string {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var reads atomic.Int64
	slow := objects.View(func(call storetest.Call) storetest.Fault {
		if strings.HasPrefix(call.Name, "catalog/") || strings.HasPrefix(call.Name, "ended/") {
			reads.Add(1)
		}
		return storetest.Fault{Delay: *yearsLatency}
	})
	network := rpctest.New()
	defer network.Close()
	node := coordinator.New(coordinator.Parts{
		Address: "only", Store: slow, Network: network.From("only"), OperatorToken: "operator", Secret: "operator", Log: slog.New(slog.DiscardHandler),
	})
	running.Go(func() { _ = node.Run(ctx, kv.Client(1), func() bool { return false }) })
	handler := node.Server().Handler(prometheus.NewRegistry())
	get := func(path string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", path, nil)
		r.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(w, r)
		return w
	}
	for get("/v1/schedules").Code != http.StatusOK {
		time.Sleep(10 * time.Millisecond)
	}
	began := time.Now()
	w := get(call)
	took := time.Since(began)
	var page struct {
		Crawls, Files []json.RawMessage
		Count         int
	}
	if err := json.Unmarshal(w.Body.Bytes(), &page); err != nil || w.Code != http.StatusOK {
		panic(fmt.Sprint(call, w.Code, w.Body))
	}
	return fmt.Sprintf("%5d ms %5d reads %4d of %8d", took.Milliseconds(), reads.Load(), len(page.Crawls)+len(page.Files), page.Count)
}
