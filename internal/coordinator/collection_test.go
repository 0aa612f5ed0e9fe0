package coordinator_test

import (
	"bytes"
	"context"
	"crypto/sha1"
	"encoding/base32"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

var collectionCrawls = flag.Int("collection.crawls", 1000, "how many runs BenchmarkCollection makes")

// Each run captures the front page and the files that all pages share, and then new articles with their images.
const capturesPerRun, sharedPerRun, filesPerArticle = 286, 46, 12

func capturedURL(run, i int) string {
	switch article := (i - sharedPerRun) / filesPerArticle; {
	case i == 0:
		return "https://news.test/"
	case i < sharedPerRun:
		return fmt.Sprintf("https://static.news.test/assets/%d.js", i)
	case (i-sharedPerRun)%filesPerArticle == 0:
		return fmt.Sprintf("https://news.test/section%d/%x", article, sha1.Sum(fmt.Append(nil, run, i)))
	}
	return fmt.Sprintf("https://images.news.test/%x.jpg", sha1.Sum(fmt.Append(nil, run, i)))
}

func timeOfRun(run int) time.Time {
	return time.Date(2026, 1, 1, 0, 15*run, 0, 0, time.UTC)
}

// A newsroom plays a worker whose records have one byte each. Their entries, and all that follows from those, are real.
type newsroom struct {
	ctx        context.Context
	address    string
	store      store.Store
	ledger     rpc.LedgerClient
	generation atomic.Int64
	names      atomic.Int64
	first      func() *wire.Assignment // whose token and version all new crawls have
}

func (n *newsroom) renew() error {
	if reply, err := n.ledger.Renew(n.ctx, &wire.RenewRequest{First: n.generation.Load() == 0, Lease: &wire.Lease{Id: "l1", Name: "w1", Slots: 64}}); err == nil {
		n.generation.Store(reply.Generation)
	}
	return nil
}

func (n *newsroom) newName() string {
	return pack.Name(n.generation.Load(), fmt.Sprint(n.names.Add(1)))
}

func (n *newsroom) seal(leader rpc.LeaderClient, runner int32) {
	sealer := archive.Sealer{Store: n.store, Compute: func(work func()) { work() }}
	for n.ctx.Err() == nil {
		reply, _ := leader.Work(n.ctx, &wire.WorkRequest{Lease: "l1", Runner: runner})
		if job := reply.GetJob(); job == nil || archive.BytesToSeal(job) == 0 {
			wait.Sleep(n.ctx, 100*time.Millisecond)
		} else if request, err := sealer.Seal(n.ctx, job); err == nil {
			_, _ = n.ledger.Seal(n.ctx, request) // The leader gives the job out again.
		}
	}
}

func (n *newsroom) run(number int) *wire.Commit {
	var created api.Crawl
	must(call(n.address, "POST", "/v1/crawls", `{"seeds": ["https://news.test/"], "collection": "news"}`, &created))
	run := pack.Run{Records: make([]byte, capturesPerRun)}
	for i := range capturesPerRun {
		e := index.Entry{URL: capturedURL(number, i), Time: timeOfRun(number).Add(time.Duration(i) * 50 * time.Millisecond), Status: 200, MIME: "image/jpeg", Hops: "LE", Length: 1}
		digest := sha1.Sum([]byte(e.URL))
		if e.Digest, e.Bytes = "sha1:"+base32.StdEncoding.EncodeToString(digest[:]), int64(digest[0])<<8|int64(digest[1]); i == 0 || i >= sharedPerRun && (i-sharedPerRun)%filesPerArticle == 0 {
			e.MIME, e.Hops, e.Title = "text/html", "L", fmt.Sprintf("Council votes on the item no%d of the agenda for day%d", i, number/96)
		}
		run.Entries = e.Append(run.Entries)
	}
	object := n.newName()
	writer, generation := pack.NewWriter(object), pack.Generation(object)
	spans := writer.Records([]pack.Run{run})
	log := writer.Section(must(proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{{Sequence: 1, Spans: spans}}})))
	check(writer.Upload(n.ctx, n.store))
	return &wire.Commit{
		Crawl: created.ID, Token: n.first().Head.Token, Version: n.first().Version, Generation: generation, Ending: wire.Ending_FINISH, Position: &wire.Position{
			Sequence: 1, ArchiveBytes: capturesPerRun, Saved: capturesPerRun, Discovered: capturesPerRun, Spans: 1, Log: []*wire.Ref{log}, OldestGeneration: generation, NewestGeneration: generation,
		},
	}
}

// finish makes some runs at once.
func (n *newsroom) finish(first, runs int) (ids []string) {
	commits := make([]*wire.Commit, runs)
	var running sync.WaitGroup
	for i := range commits {
		running.Go(func() { commits[i] = n.run(first + i) })
	}
	running.Wait()
	for i, result := range must(n.ledger.Commit(n.ctx, &wire.CommitRequest{Lease: "l1", Commits: commits})).Results {
		if ids = append(ids, commits[i].Crawl); result.Rejected {
			panic(result)
		}
	}
	return ids
}

func (n *newsroom) manifest() *wire.CollectionManifest {
	return must(n.ledger.LocateCollection(n.ctx, &wire.CollectionRequest{Tenant: api.OperatorTenant, Name: "news"}))
}

// time makes a call again and again, and checks how often each answer has a text.
func (n *newsroom) time(b *testing.B, name string, times int, ask func(run int) (path, text string, count int)) {
	took := make([]time.Duration, times)
	for i := range took {
		path, text, count := ask(*collectionCrawls/4 + rand.IntN(*collectionCrawls*3/4))
		request := must(http.NewRequest("GET", "http://"+n.address+path, nil))
		request.Header.Set("Authorization", "Bearer "+secret)
		began := time.Now()
		response := must(http.DefaultClient.Do(request))
		body := must(io.ReadAll(response.Body))
		if took[i] = time.Since(began); response.Body.Close() != nil || response.StatusCode != http.StatusOK || bytes.Count(body, []byte(text)) != count {
			b.Fatalf("%s should have %q %d times: %.500s", path, text, count, body)
		}
	}
	slices.Sort(took)
	ms := func(i int) float64 { return took[i].Seconds() * 1000 }
	fmt.Printf("  %-36s %5d calls: median %7.1f ms, p99 %7.1f, worst %7.1f\n", name, times, ms(times/2), ms(times*99/100), ms(times-1))
}

func (n *newsroom) timeAll(b *testing.B) {
	const cdx, front = "/v1/collections/news/cdx?url=", "/v1/collections/news/cdx?url=news.test"
	stamp := func(run int) string { return timeOfRun(run).Format(index.TimeLayout) }
	n.time(b, "an article or image", 2000, func(run int) (string, string, int) {
		return cdx + url.QueryEscape(capturedURL(run, sharedPerRun+rand.IntN(capturesPerRun-sharedPerRun))), stamp(run)[:12], 1
	})
	n.time(b, "a URL that is not there", 1000, func(run int) (string, string, int) { return cdx + url.QueryEscape(capturedURL(-1-run, 100)), "\n", 0 })
	n.time(b, "the front page nearest to a time", 1000, func(run int) (string, string, int) { return front + "&limit=1&closest=" + stamp(run), stamp(run), 1 })
	n.time(b, "its newest capture", 500, func(int) (string, string, int) {
		return front + "&limit=1&sort=reverse&to=" + stamp(*collectionCrawls-1), stamp(*collectionCrawls - 1), 1
	})
	n.time(b, "its 500 nearest", 500, func(run int) (string, string, int) { return front + "&limit=500&closest=" + stamp(run), "\n", 500 })
	n.time(b, "its errors, of which it has none", 5, func(int) (string, string, int) { return front + "&filter=status:404", "\n", 0 })
	n.time(b, "1,000 lines of a host", 500, func(int) (string, string, int) { return cdx + "images.news.test&matchType=host", "\n", 1000 })
	n.time(b, "the newest 100 pages", 200, func(int) (string, string, int) { return "/v1/collections/news/pages?q=council", "Council", 100 })
	n.time(b, "pages, by a word that none has", 5, func(int) (string, string, int) { return "/v1/collections/news/pages?q=nowhere", "Council", 0 })
	n.time(b, "the collection's newest 100 crawls", 100, func(int) (string, string, int) { return "/v1/crawls?collection=news", `"collection":"news"`, 100 })
}

// BenchmarkCollection fills a collection with the runs of a watch, and times lookups over HTTP. The store is a folder under $TMPDIR.
//
//	go test ./internal/coordinator -run '^$' -bench Collection -benchtime 1x -timeout 0 -collection.crawls 35000
func BenchmarkCollection(b *testing.B) {
	address, folder := portstest.Coordinator(b), b.TempDir()
	cfg := coordinator.Config{Name: "a", Dir: b.TempDir(), Peers: map[string]string{"a": address}, StoreURL: "file://" + folder}
	stop := start(b, cfg)
	await(b, address, "/healthz", http.StatusOK, nil)
	pool := rpc.NewPool(must(rpc.NewSecurity(secret)))
	defer pool.Close()
	conn := pool.Conn(must(rpc.NodeAddress(address)))
	n := &newsroom{ctx: b.Context(), address: address, store: must(store.Open(b.Context(), cfg.StoreURL)), ledger: rpc.NewLedgerClient(conn)}
	n.first = sync.OnceValue(func() *wire.Assignment {
		return must(n.ledger.Watch(n.ctx, &wire.WatchRequest{Lease: "l1"})).Changed[0]
	})
	check(n.renew())
	go wait.Every(n.ctx, 200*time.Millisecond, n.renew)
	for runner := range int32(4) {
		go n.seal(rpc.NewLeaderClient(conn), runner)
	}
	must(call(address, "POST", "/v1/collections", `{"name": "news"}`, nil))

	var ids []string
	began := time.Now()
	for len(ids) < *collectionCrawls {
		ids = append(ids, n.finish(len(ids), min(32, *collectionCrawls-len(ids)))...)
	}
	n.describe(fmt.Sprintf("%d crawls with %d captures took %v, and", len(ids), len(ids)*capturesPerRun, time.Since(began).Round(time.Second)))
	for began = time.Now(); len(n.manifest().Tables)+len(n.manifest().Memberships) > 40; {
		time.Sleep(time.Second)
	}
	n.describe(fmt.Sprint(time.Since(began).Round(time.Second), " later"))

	fmt.Println("While 50 runs a second are added, and as many of the oldest deleted:")
	var changes sync.WaitGroup
	changing, enough := context.WithCancel(n.ctx)
	changes.Go(func() {
		for i, tick := 0, time.Tick(200*time.Millisecond); i+10 < len(ids)/4 && changing.Err() == nil; i += 10 {
			for _, id := range ids[i : i+10] {
				changes.Go(func() { must(call(address, "DELETE", "/v1/crawls/"+id, "", nil)) })
			}
			n.finish(len(ids)+i, 10)
			<-tick
		}
	})
	n.timeAll(b)
	enough()
	changes.Wait()
	n.describe("After that")
	n.timeAll(b)

	stop()
	start(b, cfg)
	await(b, address, "/v1/collections/news", http.StatusOK, nil)
	fmt.Println("After a restart:")
	n.timeAll(b)
	n.describe("After that")

	for object := range n.store.List(n.ctx, "collections/", "") {
		check(n.store.Delete(n.ctx, object.Name))
	}
	began = time.Now()
	for must(call(address, "GET", "/v1/collections/news/cdx?url=static.news.test/assets/7.js", "", nil)).StatusCode != http.StatusOK {
		time.Sleep(100 * time.Millisecond)
	}
	n.describe(fmt.Sprint("A lookup is answered ", time.Since(began).Round(time.Second), " after the loss of all tables, and"))
}

func (n *newsroom) describe(when string) {
	manifest, size := n.manifest(), int64(0)
	for _, table := range manifest.Tables {
		for object := range n.store.List(n.ctx, table.Name, "") {
			size += object.Size
		}
	}
	fmt.Printf("%s the index has %d tables of %d MB, and %d memberships.\n", when, len(manifest.Tables), size/1e6, len(manifest.Memberships))
}
