package e2e

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// TestContractOfRaces has users give orders, each to any coordinator, while leaders and holders are killed and frozen. Every
// clause repeats until the faults end. FAIRSHARE_TEST_SEED chooses the faults.
func TestContractOfRaces(t *testing.T) {
	long(t)
	t.Parallel()
	d := deploy(t, program(t), t.TempDir(), newInternet(t), "--coordinators", "3", "--workers", "3", "--slots", "8", "--commit-interval", "200ms",
		"--seal-size", "10KB", "--seal-age", "2s", "--gc-grace", "1s", "--gc-period", "300ms", "--keep-ended", "1s", "--recall-ended", "4KiB")
	seed, _ := strconv.ParseUint(os.Getenv("FAIRSHARE_TEST_SEED"), 10, 64)
	rounds := map[string]func(racer){
		"no PATCH is lost": patchesAddUp, "orders stand": ordersStand, "the deleted stay away": deletedStayAway, "limits move": limitsMove,
		"exclusions move": exclusionsMove, "tenants change": tenantsChange, "outputs agree": outputsAgree, "endings agree": endingsAgree,
	}
	var calm atomic.Bool
	var faults sync.WaitGroup
	faults.Go(func() { defer calm.Store(true); harass(t, *d, rand.New(rand.NewPCG(seed, 0))) })
	defer faults.Wait()
	clauses := map[string]func(user){}
	for name, round := range rounds {
		for twin := range 2 {
			clauses[fmt.Sprint(name, " ", twin)] = func(u user) {
				n := 0
				for ; n == 0 || !calm.Load() && !u.Failed(); n++ {
					round(racer{u, fmt.Sprintf("%s-%d-%d.test", strings.ToLower(strings.ReplaceAll(name, " ", "-")), twin, n), n})
				}
				u.Log(n, "rounds")
			}
		}
	}
	together(t, d.operator, clauses)
}

// harass does 24 faults. It has its own copy of the deployment, to read the pids into.
func harass(t *testing.T, d deployment, random *rand.Rand) {
	for range 24 {
		time.Sleep(time.Duration(2000+random.IntN(3000)) * time.Millisecond)
		d.API, d.Nodes = nil, nil
		d.read()
		leader := "c0"
		for _, api := range d.API {
			if r := ask(api, d.Token, "GET", "/v1/cluster", ""); r.status == 200 {
				leader = r.text("leader")
			}
		}
		worker := d.Nodes[3+random.IntN(3)].Name
		names := []string{leader, leader, worker, worker, leader + worker, leader + worker, "w", "cw"}[random.IntN(8)]
		signal := func(s syscall.Signal) {
			for _, n := range d.Nodes {
				if n.PID > 0 && (strings.Contains(names, n.Name) || names == "cw" || names == n.Name[:1]) {
					syscall.Kill(n.PID, s)
				}
			}
		}
		pause := time.Duration(random.IntN(2)*(1000+random.IntN(5000))) * time.Millisecond
		if t.Logf("%s %s, frozen for %v or else killed", time.Now().Format(time.TimeOnly), names, pause); pause == 0 {
			signal(syscall.SIGKILL)
			continue
		}
		signal(syscall.SIGSTOP)
		time.Sleep(pause)
		signal(syscall.SIGCONT)
	}
}

// A racer is a user in one round of a clause, with a host for it.
type racer struct {
	user
	host  string
	round int
}

// insist repeats a call at any coordinator until there is an answer, and says whether an earlier try may have been obeyed.
func (r racer) insist(method, path, body string, headers ...string) (answer reply, repeated bool) {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if answer = ask(r.API[rand.IntN(len(r.API))], r.token, method, path, body, headers...); answer.status != 0 && answer.status != 503 {
			break
		}
		repeated = true
	}
	return answer, repeated
}

func (r racer) must(status int, method, path, body string, headers ...string) reply {
	r.Helper()
	answer, _ := r.insist(method, path, body, headers...)
	if answer.status != status {
		r.Errorf("%s %s %s %s: got %d, want %d: %.300s", time.Now().Format(time.TimeOnly), method, path, body, answer.status, status, answer.body)
	}
	return answer
}

// begin submits a crawl of the round's host, and returns its path.
func (r racer) begin(site routes, fields string) string {
	r.Helper()
	body := fmt.Sprintf(`{"seeds": [%q], %s}`, r.web.site(r.host, site), fields)
	return "/v1/crawls/" + r.must(201, "POST", "/v1/crawls", body, "Idempotency-Key", r.host).text("id")
}

func (r racer) await(crawl, what string, holds func(reply) bool) (state reply) {
	r.Helper()
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if state = r.must(200, "GET", crawl, ""); holds(state) {
			return state
		} else if r.Failed() || time.Now().After(deadline) {
			r.Fatalf("gave up waiting until it %s: %s", what, state.body)
		}
	}
}

func saving(s reply) bool { return s.number("progress.saved") > 0 }
func ended(s reply) bool  { return s.at("finished_at") != nil }

// whole requires that an ended crawl's archive has what it counts, once each.
func (r racer) whole(crawl string) (reply, []string) {
	r.Helper()
	state := r.await(crawl, "ends", ended)
	urls, _ := readWARC(r.T, r.must(200, "GET", crawl+"/warc", "").body)
	state.has(r.T, "progress.saved", len(urls), "progress.saved", len(slices.Compact(slices.Clone(urls))))
	if state.text("state") == "finished" && state.at("reason") == nil {
		state.has(r.T, "progress.discovered", len(urls)+state.number("progress.failed"))
	}
	return state, urls
}

func dawdle(most time.Duration) { time.Sleep(rand.N(most)) }

const brisk = `"politeness": {"delay_ms": 0, "connections": 4}`

// patchesAddUp gives each field to a client of its own, which follows each change with a late copy of the one before.
func patchesAddUp(r racer) {
	crawl := r.begin(broad(400, 30*time.Millisecond), brisk)
	var clients sync.WaitGroup
	for field, format := range map[string]string{"name": `{"name": "%d"}`, "weight": `{"weight": %d}`, "limits.max_slots": `{"limits": {"max_slots": %d}}`,
		"politeness.delay_ms": `{"politeness": {"delay_ms": %d}}`, "politeness.connections": `{"politeness": {"connections": %d}}`} {
		set := func(n int) reply {
			answer, _ := r.insist("PATCH", crawl, fmt.Sprintf(format, n), "Idempotency-Key", fmt.Sprint(field, n))
			return answer
		}
		clients.Go(func() {
			for n := 2; n < 14; n++ { // 60 changes in all, of the 64 that a crawl remembers
				answer := set(n)
				if answer.status == 409 && ended(r.must(200, "GET", crawl, "")) {
					return
				}
				answer.has(r.T, field, n)
				set(max(2, n-1))
				dawdle(200 * time.Millisecond)
				r.must(200, "GET", crawl, "").has(r.T, field, n)
			}
		})
	}
	clients.Wait()
	state, _ := r.whole(crawl)
	state.has(r.T, "progress.saved", 401)
}

// ordersStand sends each order twice at once, and then again after the next.
func ordersStand(r racer) {
	crawl := r.begin(broad(300, 30*time.Millisecond), brisk)
	order := func(i int) {
		r.must(200, "POST", crawl+[]string{"/suspend", "/resume"}[i%2], "", "Idempotency-Key", fmt.Sprint(i))
	}
	var copies sync.WaitGroup
	for i := range 12 {
		copies.Go(func() { order(i) })
		order(i)
		order(max(0, i-1))
		dawdle(600 * time.Millisecond)
		if got := r.must(200, "GET", crawl, "").text("state"); got != []string{"suspended", "running"}[i%2] && got != "finished" && (got != "queued" || i%2 == 0) {
			r.Errorf("%s is %s after order %d", crawl, got, i)
		}
	}
	copies.Wait()
	state, _ := r.whole(crawl)
	state.has(r.T, "progress.saved", 301)
}

// deletedStayAway deletes a crawl about when it is sealed and retired, and while others download it.
func deletedStayAway(r racer) {
	crawl := r.begin(routes{"/": linksTo(numbered("/%d", 12)), "*": noise(100 << 10)}, hasty)
	r.await(crawl, "ends", ended)
	archive := r.must(200, "GET", crawl+"/warc", "").body
	var readers sync.WaitGroup
	var deleted atomic.Bool
	for range 2 {
		readers.Go(func() {
			for gone := false; !gone; dawdle(100 * time.Millisecond) {
				gone = deleted.Load()
				answer, _ := r.insist("GET", crawl+"/warc", "")
				if answer.status != 404 && (gone || answer.status != 200 || !bytes.Equal(answer.body, archive)) {
					r.Errorf("%s, deleted %v, gave %d and %d bytes of %d: %.100q", crawl, gone, answer.status, len(answer.body), len(archive), answer.body)
				}
			}
		})
	}
	dawdle(4 * time.Second)
	if answer, repeated := r.insist("DELETE", crawl, ""); answer.status != 204 && (answer.status != 404 || !repeated) {
		r.Errorf("deleting %s gave %d: %s", crawl, answer.status, answer.body)
	}
	deleted.Store(true)
	readers.Wait()
	id := crawl[len("/v1/crawls/"):]
	// The operator's list has a deleted crawl's files until the leader has found that no other crawl needs them. They never return.
	files := func() int { return r.must(200, "GET", "/wasapi/v1/webdata?crawl="+id, "").number("files.#") }
	mostFiles := files()
	for range 5 {
		for _, output := range []string{"", "/wacz", "/report", "/partitions"} {
			r.must(404, "GET", crawl+output, "")
		}
		r.must(404, "POST", crawl+"/resume", "")
		now := files()
		same(r.T, crawl+" has more files in WASAPI again", now > mostFiles, false)
		mostFiles = now
		same(r.T, crawl+" is listed", bytes.Contains(r.must(200, "GET", "/v1/crawls?state=finished", "").body, []byte(id)), false)
		dawdle(time.Second)
	}
	r.Cleanup(func() {
		eventually(r.T, crawl+" has no files", func() bool { return len(objects(r.dir, "store/warc/"+id)) == 0 })
		same(r.T, crawl+"'s files in WASAPI", files(), 0)
		r.must(404, "GET", crawl, "")
	})
}

// limitsMove raises max_pages just as it is reached, or lowers it to about what is saved.
func limitsMove(r racer) {
	crawl := r.begin(broad(900, 20*time.Millisecond), `"limits": {"max_pages": 120}, "weight": 50, "politeness": {"delay_ms": 0, "connections": 16}`)
	seen := r.await(crawl, "saves", func(s reply) bool { return s.number("progress.saved") > 10*(r.round%12) }).number("progress.saved")
	limit := []int{200, seen + 40}[r.round%2]
	answer, repeated := r.insist("PATCH", crawl, fmt.Sprintf(`{"limits": {"max_pages": %d}}`, limit))
	state, _ := r.whole(crawl)
	if answer.status != 200 && answer.status != 409 && answer.status != 422 || answer.status == 200 && !repeated && state.number("limits.max_pages") != limit {
		r.Errorf("max_pages %d got %d %s, and it ended as %s", limit, answer.status, answer.body, state.body)
	}
	state.has(r.T, "reason", "max_pages", "progress.saved", state.at("limits.max_pages"))
}

// exclusionsMove excludes odd pages while the crawl is paused at its frontier, and again all from 200 while it runs.
func exclusionsMove(r racer) {
	crawl := r.begin(broad(400, 30*time.Millisecond), brisk+`, "limits": {"max_frontier": 100}`)
	r.await(crawl, "is paused", func(s reply) bool { return s.text("state") == "paused" }).has(r.T, "progress.discovered", 401)
	early, _ := readWARC(r.T, r.must(200, "GET", crawl+"/warc", "").body)
	r.must(200, "PATCH", crawl, `{"scope": {"exclude": ["/\\d*[13579]$"]}, "limits": {"max_frontier": null}}`)
	r.must(200, "POST", crawl+"/resume", "")
	dawdle(time.Second)
	r.insist("PATCH", crawl, `{"scope": {"exclude": ["/\\d*[13579]$", "/[234]\\d\\d$"]}}`)
	state, urls := r.whole(crawl)
	state.has(r.T, "state", "finished", "progress.discovered", 401)
	for n := 1; n < 400; n++ {
		url := fmt.Sprintf("http://%s/%d", r.host, n)
		if saved := slices.Contains(urls, url); n%2 == 1 && saved && !slices.Contains(early, url) || n%2 == 0 && n < 200 && !saved {
			r.Errorf("%s of %s: saved %v", url, crawl, saved)
		}
	}
}

// tenantsChange lets a tenant's queue through one crawl at a time, and changes its token meanwhile.
func tenantsChange(r racer) {
	tenant, owner := "/v1/tenants/"+r.host, r
	r.insist("POST", "/v1/tenants", fmt.Sprintf(`{"name": %q, "max_running": 0, "max_queued": 4}`, r.host))
	rotate := func() {
		former := owner
		for repeated := true; repeated; { // one that got no answer may yet replace the next
			var answer reply
			answer, repeated = r.insist("POST", tenant+"/token", "")
			if owner.token = answer.text("token"); repeated {
				time.Sleep(10 * time.Second)
			}
		}
		if former.token != r.token {
			former.must(401, "GET", "/v1/me", "")
		}
	}
	rotate()
	var crawls []string
	for i := range 4 {
		owner.host = fmt.Sprint(i, ".", r.host)
		crawls = append(crawls, owner.begin(broad(20, 20*time.Millisecond), hasty))
		same(r.T, "it is queued behind the others", owner.must(200, "GET", crawls[i], "").number("queue_position") > i, true)
	}
	owner.must(429, "POST", "/v1/crawls", `{"seeds": ["http://surplus.test/"]}`)
	r.must(200, "PATCH", tenant, `{"max_running": 1}`)
	var last time.Time
	for _, crawl := range crawls {
		rotate()
		state, urls := owner.whole(crawl)
		started, _ := time.Parse(time.RFC3339, state.text("started_at"))
		same(r.T, crawl+" started before the one ahead of it ended, and its pages", fmt.Sprint(started.Before(last), len(urls)), "false 21")
		last, _ = time.Parse(time.RFC3339, state.text("finished_at"))
	}
	r.must(200, "GET", tenant, "").has(r.T, "running", 0, "queued", 0)
	owner.must(200, "GET", "/v1/crawls", "").has(r.T, "crawls.#", 4)
}

// outputsAgree reads a growing crawl in each form, and in the end holds them all against its WARC.
func outputsAgree(r racer) {
	crawl := r.begin(routes{"/": linksTo(numbered("/%d", 100)), "*": noise(3000)}, `"politeness": {"delay_ms": 60}`)
	var archives, indexes []reply
	r.await(crawl, "ends", func(s reply) bool {
		archives, indexes = append(archives, r.must(200, "GET", crawl+"/warc", "")), append(indexes, r.must(200, "GET", crawl+"/cdxj", ""))
		saved := s.number("progress.saved")
		same(r.T, "the index has what was saved", bytes.Count(indexes[len(indexes)-1].body, []byte("\n")) >= saved, true)
		same(r.T, "the report has what was saved", r.must(200, "GET", crawl+"/report", "").number("total.saved") >= saved, true)
		dawdle(time.Second)
		return ended(s)
	})
	final := archives[len(archives)-1].body
	for i, archive := range archives {
		same(r.T, "an earlier WARC begins the last", bytes.HasPrefix(final, archive.body), true)
		for output, earlier := range map[string]reply{"/warc": archive, "/cdxj": indexes[i]} {
			if len(earlier.body) > 10 {
				rest := r.must(206, "GET", crawl+output, "", "Range", "bytes=10-", "If-Range", earlier.header.Get("ETag"))
				same(r.T, "an earlier "+output+" resumes", bytes.Equal(rest.body, earlier.body[10:]), true)
			}
		}
	}
	for line := range strings.Lines(string(indexes[len(indexes)-1].body)) {
		var entry struct {
			URL            string
			Offset, Length int `json:",string"`
		}
		noError(r.T, json.Unmarshal([]byte(line[strings.Index(line, "{"):]), &entry))
		member, err := gzip.NewReader(bytes.NewReader(final[entry.Offset:][:entry.Length]))
		noError(r.T, err)
		record, err := io.ReadAll(member)
		noError(r.T, err)
		same(r.T, "the index leads to "+entry.URL, bytes.Contains(record, []byte("WARC-Target-URI: "+entry.URL+"\r\n")), true)
	}
	r.whole(crawl)
	r.must(200, "GET", crawl+"/report", "").has(r.T, "total.saved", 101, "total.failed", 0)
}

// endingsAgree cancels, suspends and renames a crawl all at once, about when it finishes. However it ends, it stays so.
func endingsAgree(r racer) {
	crawl := r.begin(broad(40, 20*time.Millisecond), brisk)
	r.await(crawl, "saves", saving)
	answers := make([]reply, 4)
	var clients sync.WaitGroup
	for i, call := range [][]string{{"POST", "/cancel", ""}, {"POST", "/suspend", ""}, {"POST", "/resume", ""}, {"PATCH", "", `{"name": "late"}`}} {
		clients.Go(func() {
			dawdle(400 * time.Millisecond)
			if answers[i], _ = r.insist(call[0], crawl+call[1], call[2]); answers[i].status != 200 && (i == 0 || answers[i].status != 409) {
				r.Errorf("%v of %s got %d: %s", call, crawl, answers[i].status, answers[i].body)
			}
		})
	}
	clients.Wait()
	for range 4 {
		state, _ := r.whole(crawl)
		state.has(r.T, "state", answers[0].at("state"), "finished_at", answers[0].at("finished_at"), "progress", answers[0].at("progress"))
		if answers[3].status == 200 {
			state.has(r.T, "name", "late")
		}
		dawdle(1500 * time.Millisecond)
	}
}
