package e2e

// These are attacks by one tenant, from journal/runs/attacks.md.

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/sites"
)

// Each script that a retry saves has a renderer name all the pages of its site.
func TestRetriesOfManyScriptsDoNotSwellAWorker(t *testing.T) {
	long(t)
	need(t, sites.Chromium() != "", "Chromium")
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up("--workers", "1", "--worker-memory", "320MiB", "--browser", sites.Chromium())
	var mended atomic.Bool
	s.web.site("scripts.test", routes{"*": func(w http.ResponseWriter, r *http.Request) {
		if mended.Load() {
			respond(200, "1", "Content-Type", "text/javascript")(w, r)
		} else {
			w.WriteHeader(http.StatusNotImplemented) // It is not tried again.
		}
	}})
	spoiled := html(`<script src="//scripts.test/1"></script>`)
	attacker := u.tenant("attacker", "")
	first := attacker.submit(s.web.site("a.test", routes{
		"/": linksTo("/x /y /z /all"), "/x": spoiled, "/y": spoiled, "/z": html(numbered(`<img src="//scripts.test/%d">`, 2000)),
		"/all": linksTo(numbered("/%d", 50_000)), "*": html("a page"),
	}), `"politeness": {"delay_ms": 0, "connections": 64}`)
	for state := ""; state != "finished"; state = first.progress().text("state") {
		time.Sleep(100 * time.Millisecond)
	}
	mended.Store(true)
	worker := u.Nodes[slices.IndexFunc(u.Nodes, func(n node) bool { return n.Role == "worker" })]
	for range 30 {
		var r reply
		eventually(t, "a retry is not refused for now", func() bool { // On busy cores the tenant's calls take longer than its limit allows.
			r = ask(u.API[0], attacker.token, "POST", "/v1/crawls/"+first.id+"/retry", "")
			return r.status != http.StatusTooManyRequests
		})
		same(t, "the answer to a retry", r.status, http.StatusCreated)
	}
	eventually(t, "a retry fetches pages again", func() bool { return len(s.web.requests("a.test", "/1")) > 1 })
	time.Sleep(15 * time.Second)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", worker.PID))
	noError(t, err)
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	if _, err := fmt.Sscan(peak, &peakKiB); err != nil || peakKiB > 320<<10 {
		t.Errorf("the worker took %d of its 320 MiB, or died: %v", peakKiB>>10, err)
	} else {
		t.Logf("the worker took %d MiB", peakKiB>>10)
	}
}

// A request that is dropped on a kept connection costs no try, and the site decides which are.
func TestASiteThatDropsKeptConnectionsCannotKeepAPageBeingTried(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up("--workers", "1")
	// Good pages go on coming for longer than the waits between tries, to show that the host is well.
	submit := func(host, well string, answers routes, fields ...string) job {
		site := routes{"/": linksTo(strings.Join(slices.Sorted(maps.Keys(answers)), " ") + " " + well)}
		for path, answer := range answers {
			site[path] = func(w http.ResponseWriter, r *http.Request) {
				if len(s.web.requests(host, path))%2 == 1 {
					raw("")(w, r)
				} else {
					answer(w, r)
				}
			}
		}
		return u.submit(s.web.site(host, site), append(fields, `"politeness": {"delay_ms": 100}`)...)
	}
	failing := submit("a.test", numbered("/%d", 100), routes{"/408": respond(408, ""), "/500": respond(500, "")})
	// A 429 is never a try, so only the host's patience ends that page. It brings a second's rest, so fewer pages take as long.
	well := numbered("/%d", 12)
	refusing := submit("b.test", well, routes{"/429": respond(429, "", "Retry-After", "1")}, `"limits": {"host_patience_s": 5}`)
	failing.until("finished").has(t, "progress.discovered", 103)
	eventually(t, "the good pages are saved", func() bool { return refusing.progress().number("progress.saved") == 13 })
	refusing.finishes("b.test", "/ "+well, 1)
}
