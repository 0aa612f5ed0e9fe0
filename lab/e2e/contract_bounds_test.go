package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// TestContractOfBounds goes to the end of each allowance. The floods want the machine to themselves, so it is not parallel.
func TestContractOfBounds(t *testing.T) {
	long(t)
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"each rate": eachRate, "256 MiB of seeds": seedAllowance, "a large queue's preview": largePreview,
	})
}

func TestContractOfRemembering(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"keys are kept": keysAreKept, "activity and history": activityAndHistory, "links expire": linksExpire,
	})
}

// bulky is a request of nearly the 1 MiB that a body may have. With more seeds, they would go to the store.
func bulky(host string) string {
	seeds, _ := json.Marshal(strings.Fields(numbered("http://"+host+"/%04d"+strings.Repeat("x", 1025-len(host)), 1000)))
	return `{"seeds": ` + string(seeds) + "}"
}

// eachRate floods each kind of call, with more calls waiting than 10 s allow. Large JSON counts as many.
func eachRate(s shell) {
	u := s.up("--workers", "1")
	owner, neighbour := u.tenant("flooder", `, "max_running": 0`), u.tenant("neighbour", `, "max_running": 0`)
	large, small := owner.call(201, "POST", "/v1/crawls", bulky("large.test")).text("id"), owner.submit("http://small.test/").id
	other := neighbour.submit("http://other.test/")
	for _, kind := range []struct {
		method, path, body     string
		callers, cost, allowed int
	}{
		{"GET", large, "", 1000, 127, 5000},
		{"PATCH", small, `{"name": "n"` + strings.Repeat(" ", 1<<18) + "}", 400, 32, 500},
		{"GET", small + "/warc", "", 7000, 1, 500},
	} {
		what := fmt.Sprint(kind.method, " at ", kind.allowed, " a second")
		var served, refused atomic.Int64
		var flood sync.WaitGroup
		began := time.Now()
		// A slow machine needs longer to use up the burst, and to fill the queue.
		floods := func() bool {
			return time.Since(began) < 15*time.Second || refused.Load() == 0 && time.Since(began) < time.Minute
		}
		for range kind.callers {
			flood.Go(func() {
				for floods() {
					switch r := ask(u.API[0], owner.token, kind.method, "/v1/crawls/"+kind.path, kind.body); r.status {
					case 200:
						served.Add(int64(kind.cost))
					case 429:
						isProblem(s.T, r)
						refused.Add(1)
						time.Sleep(time.Second)
					default:
						s.Errorf("%s: a call got %d: %.200s", what, r.status, r.body)
						return
					}
				}
			})
		}
		for floods() {
			other.get("")
			other.patch(`{"weight": 2}`)
			other.get("/warc")
			time.Sleep(100 * time.Millisecond)
		}
		flood.Wait()
		took := time.Since(began).Seconds()
		s.Logf("%s: %d served in %.1f s, %d refused", what, served.Load(), took, refused.Load())
		same(s.T, what+": some were refused", refused.Load() > 0, true)
		// The size of a burst is not stated. This takes it to be under 15 s of calls.
		same(s.T, what+": no more were served", float64(served.Load()) <= float64(kind.allowed)*(took+15), true)
		same(s.T, what+": a second's calls were served", served.Load() >= int64(kind.allowed), true)
	}
}

func seedAllowance(s shell) {
	u := s.up("--workers", "1", "--keep-ended", "1s", "--gc-period", "500ms")
	owner, body := u.tenant("hoarder", `, "max_running": 0`), bulky("seeds.test")
	var ids []string
	for {
		r := ask(u.API[0], owner.token, "POST", "/v1/crawls", body, "Idempotency-Key", fmt.Sprint(len(ids)))
		if r.status == 429 {
			isProblem(s.T, r)
			break
		} else if r.status != 201 || len(ids) > 300 {
			s.Fatalf("crawl %d got %d: %.200s", len(ids)+1, r.status, r.body)
		}
		ids = append(ids, r.text("id"))
	}
	same(s.T, fmt.Sprint(len(ids), " requests, five times over, are 256 MiB within 2%"), (5*len(ids)*len(body)>>20+2)/5, 256/5)
	patterns, _ := json.Marshal(strings.Fields(numbered("%d"+strings.Repeat("y", 500), 100)))
	grown := slices.IndexFunc(ids, func(id string) bool {
		return ask(u.API[0], owner.token, "PATCH", "/v1/crawls/"+id, `{"scope": {"exclude": `+string(patterns)+"}}").status != 200
	})
	same(s.T, fmt.Sprint("patterns count too, after ", grown), grown >= 0 && grown <= len(body)/len(patterns)+1, true)
	owner.call(201, "POST", "/v1/crawls", body, "Idempotency-Key", "0").has(s.T, "id", ids[0])
	u.tenant("modest", "").submit("http://modest.test/", hasty).finishes("modest.test", "/", 0)

	u.kill(slices.Clone(u.Nodes)...)
	u.awaitHealth()
	owner.call(429, "POST", "/v1/crawls", body)
	last := job{owner, ids[len(ids)-1]}
	last.get("").has(s.T, "seeds.#", 1000, "queue_position", len(ids))
	for _, id := range ids[:2] {
		job{owner, id}.do("cancel")
	}
	eventually(s.T, "ended crawls make room", func() bool { return ask(u.API[0], owner.token, "POST", "/v1/crawls", body).status == 201 })
}

// largePreview has a queue whose parts differ, so that a sample of its front, or of each host alike, would mislead.
func largePreview(s shell) {
	u := s.up("--workers", "1", "--worker-memory", "160MiB")
	const hubs, each = 30, 10000
	site, seeds := routes{}, ""
	for hub := range hubs {
		host := "wide.test"
		if hub >= 27 {
			host = fmt.Sprintf("narrow%d.test", hub)
		}
		site[fmt.Sprint("/hub", hub)] = linksTo(numbered(fmt.Sprintf("http://%s/h%02d/%%d", host, hub), each))
		seeds += fmt.Sprintf("http://hubs.test/hub%d ", hub)
	}
	s.web.site("hubs.test", site)
	for _, host := range []string{"wide.test", "narrow27.test", "narrow28.test", "narrow29.test"} {
		u.call(200, "PUT", "/v1/hosts/"+host, `{"delay_ms": 3600000, "connections": 1}`)
	}
	j := u.submit(seeds, hasty, `"scope": {"kind": "any"}`)
	eventually(s.T, "all is queued", func() bool { return j.get("").number("progress.discovered") == hubs*each+hubs })
	for _, state := range []string{"running", "suspended"} {
		if state == "suspended" {
			j.do("suspend")
		}
		outside := 0
		for pattern, want := range map[string]int{"/h00/": each, "/h26/": each, "/h1": 10 * each, "narrow": 3 * each, "narrow29": each, "7$": hubs * each / 10,
			"/h": hubs * each, "nothing": 0, "/h13/5000$": 1, "/[0-9]{1,3}$": hubs * 999} {
			r := j.call(200, "POST", "/v1/crawls/"+j.id+"/exclusion-preview", fmt.Sprintf(`{"pattern": %q}`, pattern))
			least, guess, most := r.number("at_least"), r.number("matching"), r.number("at_most")
			s.Logf("%s, %q: %d is said to be %d, from %d to %d, by %d of %d", state, pattern, want, guess, least, most, r.number("examined"), r.number("pending"))
			r.has(s.T, "pending", hubs*each)
			if want < least || want > most {
				outside++
			}
			if least > guess || guess > most || max(want-guess, guess-want) > most-least {
				s.Errorf("%s, %q: %d is said to be %d, from %d to %d", state, pattern, want, guess, least, most)
			}
		}
		same(s.T, "at most 3 of 10 intervals of 95% miss", outside <= 3, true)
	}
}

// keysAreKept shortens the day, and lets the crawl leave the ledger, and everything die, within it.
func keysAreKept(s shell) {
	long(s.T)
	const body, day = `{"seeds": ["http://keyed.test/"], ` + hasty + "}", 80 * time.Second
	u := s.up("--workers", "1", "--keep-keys", day.String(), "--keep-ended", "1s", "--gc-period", "200ms")
	began := time.Now()
	j := job{u, u.call(201, "POST", "/v1/crawls", body, "Idempotency-Key", "k").text("id")}
	j.until("finished")
	eventually(s.T, "it is retired", func() bool { return len(objects(s.dir, "store/ended")) > 0 })
	u.kill(slices.Clone(u.Nodes)...)
	u.awaitHealth()
	for u.call(201, "POST", "/v1/crawls", body, "Idempotency-Key", "k").text("id") == j.id {
		if time.Sleep(time.Second); time.Since(began) > 4*time.Minute {
			s.Fatal("the key is never forgotten")
		}
	}
	same(s.T, "it was kept long enough", time.Since(began) >= day, true)
	u.call(200, "GET", "/v1/crawls", "").has(s.T, "crawls.#", 2)
}

func activityAndHistory(s shell) {
	u := s.up("--workers", "1")
	site := broad(700, 0)
	site["/robots.txt"], site["/3"], site["/600"] = respond(200, "User-agent: *\nDisallow: /699"), respond(404, ""), respond(500, "")
	j := u.submit(s.web.site("active.test", site), `"politeness": {"delay_ms": 100}`)
	eventually(s.T, "history shows a speed", func() bool {
		points := j.get("/history")
		for i := range points.number("points.#") {
			var speed float64
			fmt.Sscan(points.text(fmt.Sprintf("points.%d.done_per_second", i)), &speed)
			if speed > 0 {
				return true
			}
		}
		return false
	})
	j.patch("{" + hasty + "}")
	j.until("finished")
	log := strings.Split(strings.TrimSpace(string(j.get("/log").body)), "\n")
	latest := j.get("/activity?limit=20")
	latest.has(s.T, "entries.#", 20, "hosts.#", 1, "hosts.0.name", "active.test")
	for i := range 20 {
		fields := strings.Fields(log[len(log)-1-i])
		latest.has(s.T, fmt.Sprintf("entries.%d.status", i), fields[1], fmt.Sprintf("entries.%d.url", i), fields[3])
	}
	errors := []string{latest.text("errors.0.status"), latest.text("errors.1.status")}
	slices.Sort(errors)
	same(s.T, "the latest errors", errors, []int{-9998, http.StatusInternalServerError})
}

func linksExpire(s shell) {
	if os.Getenv("FAIRSHARE_TEST_PATIENT") == "" {
		s.Skip("takes a quarter of an hour: set FAIRSHARE_TEST_PATIENT=1")
	}
	u := s.up("--workers", "1", "--coordinators", "3", "--keep-ended", "1s")
	owner := u.tenant("patient", "")
	const body = `{"seeds": ["http://expiring.test/"]}`
	j := job{owner, owner.call(201, "POST", "/v1/crawls", body, "Idempotency-Key", "k").text("id")}
	j.until("finished")
	made, links := time.Now(), []string{j.link(""), j.link("?format=wacz")}
	u.kill(slices.Clone(u.Nodes)...)
	for _, at := range []struct {
		age    time.Duration
		status int
	}{{15*time.Minute - 10*time.Second, 200}, {15*time.Minute + 10*time.Second, 401}} {
		time.Sleep(time.Until(made.Add(at.age)))
		for _, api := range u.API {
			for _, link := range links {
				same(s.T, fmt.Sprint("a link of ", at.age), ask(api, "", "GET", link, "").status, at.status)
			}
		}
	}
	owner.call(201, "POST", "/v1/crawls", body, "Idempotency-Key", "k").has(s.T, "id", j.id)
}
