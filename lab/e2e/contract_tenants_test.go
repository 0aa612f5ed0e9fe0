package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestContractOfTenants(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"max_bytes": maxBytes, "store capacity": storeCapacity, "total weight": totalWeight,
	})
}

// heavySite has so many pages of about 20 KB that do not compress.
func heavySite(web *internet, host string, pages int) (seed string) {
	site := routes{"/": linksTo(numbered("/%d", pages))}
	for i := range pages {
		site[fmt.Sprint("/", i)] = func(w http.ResponseWriter, _ *http.Request) {
			noise := make([]byte, 20_000)
			rand.Read(noise)
			w.Write(noise)
		}
	}
	return web.site(host, site)
}

const unhurried = `"politeness": {"delay_ms": 30}`

func maxBytes(s shell) {
	u := s.up("--workers", "1", "--keep-ended", "1s")
	owner := u.tenant("hoarder", `, "max_bytes": 200000`)
	owner.call(200, "GET", "/v1/me", "").has(s.T, "limits.max_running", 100, "limits.max_queued", 1000, "limits.total_weight", 10, "use.bytes", 0)
	j := owner.submit(heavySite(s.web, "heavy.test", 200), unhurried)
	j.until("paused").has(s.T, "reason", "quota")
	refusal := owner.call(429, "POST", "/v1/crawls/"+j.id+"/resume", "")
	same(s.T, "the refusal says why", strings.Contains(refusal.text("detail"), "max_bytes"), true)
	owner.call(429, "POST", "/v1/crawls", `{"seeds": ["http://more.test/"]}`)

	u.call(200, "PATCH", "/v1/tenants/hoarder", `{"max_bytes": null}`)
	j.do("resume")
	stored := j.until("finished")
	stored.has(s.T, "progress.saved", 201)
	owner.call(200, "GET", "/v1/me", "").has(s.T, "use.bytes", stored.number("progress.bytes"), "use.running", 0)
	owner.call(204, "DELETE", "/v1/crawls/"+j.id, "")
	owner.call(200, "GET", "/v1/me", "").has(s.T, "use.bytes", 0)
}

func storeCapacity(s shell) {
	u := s.up("--workers", "1", "--store-capacity", "1MB")
	hoarder, modest := u.tenant("hoarder", ""), u.tenant("modest", "")
	j := hoarder.submit(heavySite(s.web, "heavy.test", 1000), unhurried)
	j.until("paused").has(s.T, "reason", "quota")
	eventually(s.T, "it is seen to have filled 90% of the store", func() bool { return j.get("").number("progress.bytes") > 900_000 })
	modest.submit(heavySite(s.web, "light.test", 5), hasty).until("finished").has(s.T, "progress.saved", 6)
}

func totalWeight(s shell) {
	u := s.up("--workers", "1", "--slots", "20")
	greedy, wide := u.tenant("greedy", `, "total_weight": 3`), `"politeness": {"delay_ms": 0, "connections": 64}`
	held := greedy.submit(s.web.site("greedy.test", broad(5000, 500*time.Millisecond)), wide, `"weight": 1000`)
	other := u.tenant("other", "").submit(s.web.site("other.test", broad(5000, 500*time.Millisecond)), wide)
	standing := func(j job) string {
		r := j.get("")
		return r.text("standing.share") + " " + r.text("standing.limit")
	}
	eventually(s.T, "the slots are divided three to one", func() bool {
		return standing(held) == "15 total_weight" && standing(other) == "5 share"
	})
}

// It takes over a minute, and hardly any CPU.
func TestLongDownloadGivesWayToAnotherTenantAndIsSavedWhole(t *testing.T) {
	long(t)
	t.Parallel()
	const seconds, chunk = 40, 32 << 10
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	site := broad(5000, 0)
	site["/film"] = func(w http.ResponseWriter, r *http.Request) {
		for i := 0; i < seconds && r.Context().Err() == nil; i++ {
			w.Write(make([]byte, chunk))
			http.NewResponseController(w).Flush()
			time.Sleep(time.Second)
		}
	}
	seed, u := s.web.site("shared.test", site), s.up("--workers", "2")
	download := u.tenant("archive", "").submit(seed+"film", unhurried)
	eventually(t, "the download begins", func() bool { return len(s.web.requests("shared.test", "/robots.txt")) > 0 })
	time.Sleep(time.Second)
	rival := u.tenant("rival", "").submit(seed, unhurried)
	time.Sleep(seconds * time.Second)
	same(t, "the rival has had turns", rival.get("").number("progress.saved") > 0, true)
	time.Sleep(seconds * time.Second) // The rival may be owed as long as it had waited, and then the film begins again.
	download.until("finished").has(t, "progress.saved", 1, "warnings", "[]")
	same(t, "requests for the film", len(s.web.requests("shared.test", "/film")), 2)
}
