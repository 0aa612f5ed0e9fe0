package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// Half of the tenants' receivers are dead or silent until all runs have ended. The test logs how soon a
// bystander's crawls start: first while leaders are killed, and then while the runs are made as well.
func TestTenThousandSchedulesRunOnceEachWhileLeadersAreKilled(t *testing.T) {
	onRequest(t)
	web := newInternet(t)
	d := deploy(t, program(t), t.TempDir(), web, "--coordinators", "3", "--workers", "6")
	operator, due := d.operator(t), time.Now().UTC().Add(2*time.Minute).Truncate(time.Minute)

	var mended atomic.Bool
	var heard, schedules sync.Map
	var making sync.WaitGroup
	const total = 10_000
	for i, count := range []int{4000, 2000, 1000, 1000, 500, 500, 500, 300, 100, 100} {
		receiver := web.site(fmt.Sprintf("receiver%d.test", i), routes{"/": func(w http.ResponseWriter, r *http.Request) {
			var event struct{ Data struct{ ID string } }
			if err := json.NewDecoder(r.Body).Decode(&event); err == nil && (i%2 == 1 || mended.Load()) {
				heard.Store(event.Data.ID, true)
			} else if w.WriteHeader(503); i%4 == 0 {
				<-r.Context().Done()
			}
		}})
		u := operator.tenant(fmt.Sprint("library", i), "")
		u.call(201, "POST", "/v1/webhooks", fmt.Sprintf(`{"url": %q, "events": ["crawl.finished"]}`, receiver))
		for n := range count {
			seed := web.site(fmt.Sprintf("s%d-%d.test", i, n), broad(1+n%8, 20*time.Millisecond))
			making.Go(func() {
				made, _ := racer{user: u}.insist("POST", "/v1/schedules", fmt.Sprintf(
					`{"cron": %q, "dedup": true, "crawl": {"seeds": [%q], "politeness": {"delay_ms": 100}}}`, due.Format("4 15 * * *"), seed), "Idempotency-Key", seed)
				schedules.Store(made.text("id"), 2+n%8)
			})
			if n%50 == 49 {
				making.Wait()
			}
		}
	}
	const phase = 36 * time.Second
	if time.Until(due) < phase {
		t.Fatal("making the schedules took too long")
	}

	bystander := racer{user: operator.tenant("bystander", `, "max_running": 1000`)}
	for _, name := range []string{"alone", "beside the runs"} {
		time.Sleep(time.Until(due.Add(map[string]time.Duration{"alone": -phase}[name])))
		var kills sync.WaitGroup
		kills.Go(func() { killLeaders(t, *d, 3, phase/3) })
		submitted := map[string]time.Time{}
		for end := time.Now().Add(phase); time.Now().Before(end); time.Sleep(rand.N(100 * time.Millisecond)) {
			host := fmt.Sprintf("b%d.test", time.Now().UnixNano())
			submitted[host] = time.Now()
			making.Go(func() {
				bystander.insist("POST", "/v1/crawls", `{"seeds": ["http://`+host+`/"]}`, "Idempotency-Key", host)
			})
		}
		kills.Wait()
		defer func() { logStarts(t, web, name, submitted) }()
	}
	making.Wait()

	count := func(m *sync.Map) (n int) {
		for range m.Range {
			n++
		}
		return n
	}
	var runs []scheduledRun
	for deadline := time.Now().Add(10 * time.Minute); len(runs) < total && time.Now().Before(deadline); time.Sleep(5 * time.Second) {
		runs = finishedRuns(racer{user: operator})
	}
	var late []time.Duration
	for _, run := range runs {
		if pages, once := schedules.LoadAndDelete(run.Schedule); !once || pages != run.Progress.Saved || !run.ScheduledFor.Equal(due) {
			t.Errorf("this run is a second one, or wrong: %+v", run)
		}
		late = append(late, run.CreatedAt.Sub(due))
	}
	same(t, "the schedules without a run", count(&schedules), 0)
	same(t, "the runs", len(runs), total)
	t.Log("runs were made after:", percentiles(late))

	eventually(t, "the receivers that are well have every event", func() bool { return count(&heard) == 3900 })
	mended.Store(true)
	began := time.Now()
	eventually(t, "all receivers have every event", func() bool { return count(&heard) == total })
	t.Log("the other receivers caught up in", time.Since(began).Round(time.Second))
}

// killLeaders kills one at a random moment in the first half of each period.
func killLeaders(t *testing.T, d deployment, periods int, period time.Duration) {
	for began, i := time.Now(), 0; i < periods; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i)*period + rand.N(period/2))))
		d.API, d.Nodes = nil, nil
		d.read()
		cluster, _ := racer{user: d.operator(t)}.insist("GET", "/v1/cluster", "")
		for _, n := range d.Nodes {
			if n.Name == cluster.text("leader") && n.PID > 0 {
				t.Log("killing", n.Name, "while", cluster.text("running"), "crawls run")
				syscall.Kill(n.PID, syscall.SIGKILL)
			}
		}
	}
}

type scheduledRun struct {
	Schedule     string
	ScheduledFor time.Time `json:"scheduled_for"`
	CreatedAt    time.Time `json:"created_at"`
	Progress     struct{ Saved int }
}

func finishedRuns(r racer) (runs []scheduledRun) {
	for cursor := new(""); cursor != nil; {
		var page struct {
			Crawls []scheduledRun
			Next   *string
		}
		answer, _ := r.insist("GET", "/v1/crawls?state=finished&limit=1000&cursor="+*cursor, "")
		noError(r.T, json.Unmarshal(answer.body, &page))
		runs, cursor = append(runs, page.Crawls...), page.Next
	}
	return slices.DeleteFunc(runs, func(run scheduledRun) bool { return run.Schedule == "" })
}

func logStarts(t *testing.T, web *internet, name string, submitted map[string]time.Time) {
	var starts []time.Duration
	for host, at := range submitted {
		if hits := web.requests(host, ""); len(hits) > 0 {
			starts = append(starts, hits[0].start.Sub(at))
		}
	}
	same(t, "the bystander's crawls that started", len(starts), len(submitted))
	t.Logf("%d starts %s: %s", len(starts), name, percentiles(starts))
}

func percentiles(times []time.Duration) string {
	slices.Sort(times)
	var parts []string
	for _, p := range []int{50, 90, 99, 100} {
		if len(times) > 0 {
			parts = append(parts, fmt.Sprintf("p%d %v", p, times[(len(times)-1)*p/100].Round(time.Millisecond)))
		}
	}
	return strings.Join(parts, ", ")
}
