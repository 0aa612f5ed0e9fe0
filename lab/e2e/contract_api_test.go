package e2e

import (
	"archive/zip"
	"bytes"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestContractOfTheAPI(t *testing.T) {
	t.Parallel()
	d := deploy(t, program(t), t.TempDir(), newInternet(t), "--coordinators", "3", "--workers", "2")
	together(t, d.operator, map[string]func(user){
		"tokens": tokens, "defaults": defaults, "invalid requests": invalidRequests, "idempotency": idempotency, "late orders": lateOrders,
		"other tenants": otherTenants, "listing": listing, "queue": queue, "tenant limits": tenantLimits,
		"suspend, resume, cancel": steering, "patch": patching, "patch exclude": patchingExclude,
		"max_pages": maxPages, "max_frontier": maxFrontier, "max_slots": maxSlots, "host settings": hostSettings, "outputs": outputs,
	})
}

func tokens(u user) {
	nobody, forger, tenant := user{u.T, u.deployment, ""}, user{u.T, u.deployment, u.token + "x"}, u.tenant("plain", "")
	for _, path := range []string{"/healthz", "/openapi.json", "/"} {
		nobody.call(200, "GET", path, "")
	}
	for _, path := range []string{"/v1/crawls", "/v1/cluster", "/metrics", "/wasapi/v1/webdata"} {
		nobody.call(401, "GET", path, "")
		forger.call(401, "GET", path, "")
		u.call(200, "GET", path, "")
	}
	tenant.call(403, "GET", "/v1/cluster", "")
	tenant.call(403, "GET", "/metrics", "")
	tenant.call(403, "POST", "/v1/tenants", `{"name": "mine"}`)
	u.call(409, "POST", "/v1/tenants", `{"name": "plain"}`)
	u.call(404, "GET", "/v1/nothing", "")
	u.call(405, "PUT", "/v1/crawls", "")
	for _, api := range u.API {
		same(u.T, "a new token at "+api, ask(api, tenant.token, "GET", "/v1/crawls", "").status, 200)
	}
}

func defaults(u user) {
	owner := u.tenant("defaults", "")
	made := owner.call(201, "POST", "/v1/crawls", `{"seeds": ["http://defaults.test/"]}`)
	made.has(u.T, "name", "", "seeds", "[http://defaults.test/]", "weight", 1, "tenant", "defaults",
		"scope.kind", "host", "scope.include", "[]", "scope.exclude", "[]", "scope.max_depth", nil, "scope.embeds", true,
		"limits.max_pages", nil, "limits.max_frontier", nil, "limits.max_slots", nil, "limits.fetch_timeout_ms", nil, "limits.max_body_bytes", 1<<30,
		"politeness.delay_ms", 1000, "politeness.connections", 1, "politeness.robots", "obey",
		"state", "running", "reason", nil, "queue_position", nil, "finished_at", nil, "progress.saved", 0, "progress.failed", 0, "progress.bytes", 0)
	j := job{owner, made.text("id")}
	for _, api := range u.API {
		ask(api, owner.token, "GET", "/v1/crawls/"+j.id, "").has(u.T, "id", j.id)
	}
	ended := j.until("finished")
	var last time.Time
	for _, field := range []string{"created_at", "started_at", "finished_at"} {
		at, err := time.Parse(time.RFC3339, ended.text(field))
		noError(u.T, err)
		same(u.T, field+" is in order", at.Before(last), false)
		last = at
	}
	j.get("/partitions").has(u.T, "partitions.0.worker", nil)
	for _, verb := range []string{"suspend", "resume", "cancel"} {
		j.do(verb).has(u.T, "state", "finished")
	}
	// The request as the contract spells it, nulls and all.
	owner.submit("http://defaults.test/", `"name": "", "weight": 1, "scope": {"kind": "host", "include": [], "exclude": [], "max_depth": null, "embeds": true},
		"limits": {"max_pages": null, "max_frontier": null, "max_slots": null}, "politeness": {"delay_ms": 1000, "embed_delay_ms": 30, "connections": 1, "robots": "obey"}`)
	owner.submit("http://bounds.test/", `"weight": 1000, "politeness": {"connections": 64}`).get("").has(u.T, "politeness.delay_ms", 1000)
}

func invalidRequests(u user) {
	owner := u.tenant("invalid", "")
	j := owner.submit(u.web.site("invalid.test", broad(1000, 0)))
	defer j.do("cancel")
	refused := func(method, path, body string) {
		r := ask(u.API[0], owner.token, method, path, body)
		if r.status != 400 && r.status != 422 {
			u.Errorf("%s %s %s: got %d", method, path, body, r.status)
		}
		isProblem(u.T, r)
	}
	for _, body := range []string{``, `{`, `[]`, `null`, `{}`, `{"seeds": []}`, `{"seeds": "http://a.test/"}`, `{"seeds": [""]}`, `{"seeds": [null]}`,
		`{"seeds": ["/path"]}`, `{"seeds": ["ftp://a.test/"]}`, `{"seeds": ["file:///etc/passwd"]}`, `{"seeds": ["http://"]}`, `{"seeds": ["http://a.test/"]} x`} {
		refused("POST", "/v1/crawls", body)
	}
	for _, field := range []string{`"weight": 0`, `"weight": 1001`, `"weight": 1.5`, `"weight": "1"`, `"scope": {"kind": "all"}`, `"scope": {"max_depth": -1}`,
		`"scope": {"exclude": ["("]}`, `"scope": {"include": ["(?=a)"]}`, `"limits": {"max_pages": -1}`, `"limits": {"max_slots": 0}`,
		`"limits": {"max_frontier": -1}`, `"limits": {"fetch_timeout_ms": -1}`, `"limits": {"max_body_bytes": -1}`, `"politeness": {"connections": 0}`,
		`"politeness": {"connections": 65}`, `"politeness": {"delay_ms": -1}`, `"politeness": {"delay_ms": 1e18}`, `"politeness": {"robots": "maybe"}`} {
		refused("POST", "/v1/crawls", `{"seeds": ["http://a.test/"], `+field+`}`)
		refused("PATCH", "/v1/crawls/"+j.id, "{"+field+"}")
	}
	for _, query := range []string{"limit=-1", "limit=x", "state=asleep"} {
		refused("GET", "/v1/crawls?"+query, "")
	}
	owner.call(413, "POST", "/v1/crawls", `{"name": "`+strings.Repeat("x", 1<<20)+`"}`)
	owner.call(200, "GET", "/v1/crawls", "").has(u.T, "crawls.#", 1, "crawls.0.weight", 1)
}

func idempotency(u user) {
	const body = `{"seeds": ["http://once.test/"]}`
	owner := u.tenant("repeater", `, "max_running": 1, "max_queued": 0`)
	replies := make([]reply, 12)
	var all sync.WaitGroup
	for i := range replies {
		all.Go(func() { replies[i] = ask(u.API[i%3], owner.token, "POST", "/v1/crawls", body, "Idempotency-Key", "k") })
	}
	all.Wait()
	j := job{owner, replies[0].text("id")}
	for _, r := range replies {
		same(u.T, "status", r.status, 201)
		r.has(u.T, "id", j.id)
	}
	j.until("finished")
	owner.call(201, "POST", "/v1/crawls", body, "Idempotency-Key", "k").has(u.T, "id", j.id, "state", "finished")
	owner.call(200, "GET", "/v1/crawls", "").has(u.T, "crawls.#", 1)
	u.tenant("namesake", "").call(201, "POST", "/v1/crawls", body, "Idempotency-Key", "k").has(u.T, "tenant", "namesake")
}

// A try that was given up arrives after later orders.
func lateOrders(u user) {
	j, finish := u.lasting("late-orders.test")
	defer finish()
	order := func(method, suffix, body, key string) reply {
		return u.call(200, method, "/v1/crawls/"+j.id+suffix, body, "Idempotency-Key", key)
	}
	order("PATCH", "", `{"weight": 2}`, "a").has(u.T, "weight", 2)
	order("PATCH", "", `{"weight": 3}`, "b").has(u.T, "weight", 3)
	order("PATCH", "", `{"weight": 2}`, "a").has(u.T, "weight", 3)
	order("PATCH", "", `{"weight": 4}`, "a").has(u.T, "weight", 4) // another change, whatever its key

	order("POST", "/resume", "", "c").has(u.T, "state", "running") // it had nothing to do
	order("POST", "/suspend", "", "d").has(u.T, "state", "suspended")
	order("POST", "/resume", "", "c").has(u.T, "state", "suspended")
	order("POST", "/suspend", "", "e").has(u.T, "state", "suspended")
	order("POST", "/resume", "", "f").has(u.T, "state", "running")
	order("POST", "/suspend", "", "d").has(u.T, "state", "running")
	order("POST", "/suspend", "", "e").has(u.T, "state", "running")
}

func otherTenants(u user) {
	j, other := u.tenant("owner", "").submit("http://owned.test/"), u.tenant("other", "")
	for _, id := range []string{j.id, "unknown"} {
		for _, suffix := range []string{"", "/warc", "/wacz", "/cdxj", "/log", "/report", "/partitions", "/activity", "/history"} {
			other.call(404, "GET", "/v1/crawls/"+id+suffix, "")
		}
		for _, suffix := range []string{"/suspend", "/resume", "/cancel", "/download-link"} {
			other.call(404, "POST", "/v1/crawls/"+id+suffix, "")
		}
		other.call(404, "PATCH", "/v1/crawls/"+id, `{"weight": 2}`)
		other.call(404, "DELETE", "/v1/crawls/"+id, "")
	}
	j.finishes("owned.test", "/", 0)
	other.call(200, "GET", "/v1/crawls", "").has(u.T, "crawls", "[]", "next", nil)
	other.call(200, "GET", "/wasapi/v1/webdata?crawl="+j.id, "").has(u.T, "files.#", 0)
	job{u, j.id}.get("").has(u.T, "tenant", "owner")
}

func listing(u user) {
	owner := u.tenant("lister", "")
	var ids []string
	for i := range 7 {
		j := owner.submit(fmt.Sprintf("http://list%d.test/", i), hasty)
		defer j.until("finished")
		ids = append(ids, j.id)
	}
	stopped := owner.submit(u.web.site("list.test", broad(1000, 0)))
	stopped.do("suspend")
	list := func(query string) (ids []string) {
		for cursor := ""; cursor != "<nil>"; {
			page := owner.call(200, "GET", "/v1/crawls?"+query+"&cursor="+cursor, "")
			for i := range page.number("crawls.#") {
				ids = append(ids, page.text(fmt.Sprintf("crawls.%d.id", i)))
			}
			cursor = page.text("next")
		}
		slices.Reverse(ids)
		return ids
	}
	same(u.T, "in pages", list("state=&limit=3"), append(ids, stopped.id))
	same(u.T, "at once", list("limit=1000"), append(ids, stopped.id))
	same(u.T, "by state", list("state=suspended&limit="), []string{stopped.id})
	owner.call(200, "GET", "/v1/crawls?limit=3", "").has(u.T, "crawls.#", 3)
}

func queue(u user) {
	owner := u.tenant("queuer", `, "max_running": 1, "max_queued": 3, "max_weight": 5`)
	var jobs []job
	for i := range 4 {
		jobs = append(jobs, owner.submit(u.web.site(fmt.Sprintf("queue%d.test", i), broad(1000, 0))))
	}
	for i, j := range jobs[1:] {
		j.get("").has(u.T, "state", "queued", "queue_position", i+1, "started_at", nil)
	}
	owner.call(429, "POST", "/v1/crawls", `{"seeds": ["http://queue.test/"]}`, "Idempotency-Key", "later")
	owner.call(200, "GET", "/v1/crawls?state=queued", "").has(u.T, "crawls.#", 3, "crawls.0.queue_position", 3)
	urls, _ := jobs[1].archive()
	same(u.T, "a queued crawl's archive", urls, "[]")
	jobs[1].do("cancel").has(u.T, "state", "cancelled", "queue_position", nil)
	jobs[2].patch(`{"weight": 5}`).has(u.T, "queue_position", 1)
	jobs[0].saves(1)
	same(u.T, "requests of a queued crawl", len(u.web.requests("queue2.test", "")), 0)
	jobs[0].do("suspend")
	jobs[2].until("running").has(u.T, "queue_position", nil)
	jobs[3].get("").has(u.T, "state", "queued", "queue_position", 1)
	jobs[0].do("resume").has(u.T, "state", "queued")
	last := job{owner, owner.call(201, "POST", "/v1/crawls", `{"seeds": ["http://queue.test/"]}`, "Idempotency-Key", "later").text("id")}
	for _, i := range []int{2, 3, 0} {
		jobs[i].do("cancel")
	}
	last.finishes("queue.test", "/", 0)
}

func tenantLimits(u user) {
	owner := u.tenant("bounded", `, "max_weight": 5, "min_delay_ms": 500, "max_connections": 2, "may_ignore_robots": false`)
	j := owner.submit(u.web.site("bounded.test", broad(1000, 0)), `"weight": 5, "politeness": {"delay_ms": 500, "connections": 2}`)
	defer j.do("cancel")
	for _, field := range []string{`"weight": 6`, `"politeness": {"delay_ms": 499}`, `"politeness": {"connections": 3}`, `"politeness": {"robots": "ignore"}`} {
		owner.call(422, "POST", "/v1/crawls", `{"seeds": ["http://bounded.test/"], `+field+`}`)
		owner.call(422, "PATCH", "/v1/crawls/"+j.id, "{"+field+"}")
	}
}

// takesEffect is how long the contract gives a change to reach the sites.
const takesEffect = 2 * time.Second

// soon returns the requests of one second, from when a change must have taken effect.
func (u user) soon(host string) []hit {
	time.Sleep(takesEffect)
	before := len(u.web.requests(host, ""))
	time.Sleep(time.Second)
	return u.web.requests(host, "")[before:]
}

func steering(u user) {
	const host = "steered.test"
	j := u.submit(u.web.site(host, broad(2000, 20*time.Millisecond)), hasty)
	j.saves(1)
	first := j.get("/partitions")
	for range 2 {
		j.do("suspend").has(u.T, "state", "suspended")
	}
	same(u.T, "requests while suspended", len(u.soon(host)), 0)
	j.get("/partitions").has(u.T, "partitions.0.worker", nil)
	_, early := j.archive()
	same(u.T, "Fairshare-Lease", early["http://"+host+"/"].header.Get("Fairshare-Lease"), first.text("partitions.0.id")+"/"+first.text("partitions.0.token"))
	for range 2 {
		j.do("resume").has(u.T, "state", "running")
	}
	j.saves(1)
	same(u.T, "the token grew", j.get("/partitions").number("partitions.0.token") > first.number("partitions.0.token"), true)
	j.call(409, "DELETE", "/v1/crawls/"+j.id, "")
	for range 2 {
		j.do("cancel").has(u.T, "state", "cancelled")
	}
	same(u.T, "requests once cancelled", len(u.soon(host)), 0)
	j.call(409, "POST", "/v1/crawls/"+j.id+"/resume", "")
	urls, late := j.archive()
	j.get("").has(u.T, "state", "cancelled", "progress.saved", len(urls))
	same(u.T, "distinct pages", len(slices.Compact(slices.Clone(urls))), len(urls))
	for url, record := range early {
		same(u.T, url, late[url].block, record.block)
	}
	j.call(204, "DELETE", "/v1/crawls/"+j.id, "")
	j.call(404, "GET", "/v1/crawls/"+j.id+"/warc", "")
}

func patching(u user) {
	const host = "patched.test"
	j := u.submit(u.web.site(host, broad(5000, 100*time.Millisecond)), `"name": "n", "limits": {"max_pages": 4000}, "politeness": {"delay_ms": 0}`)
	j.saves(1)
	j.patch(`{"weight": 7}`).has(u.T, "weight", 7, "name", "n", "limits.max_pages", 4000, "politeness.delay_ms", 0)
	j.patch(`{"politeness": {"connections": 5}}`).has(u.T, "weight", 7, "politeness.delay_ms", 0)
	eventually(u.T, "it uses 5 connections", func() bool { return mostAtOnce(u.web.requests(host, ""), 0) == 5 })
	j.patch(`{"limits": {"max_slots": 2}}`).has(u.T, "limits.max_pages", 4000)
	same(u.T, "at most 2 slots", mostAtOnce(u.soon(host), 0) <= 2, true)
	j.patch(`{"limits": {"max_slots": null}, "politeness": {"connections": 1, "delay_ms": 300}}`).has(u.T, "limits.max_slots", nil)
	same(u.T, "at most 1 connection, resting", mostAtOnce(u.soon(host), 300*time.Millisecond) <= 1, true)
	j.patch(`{"politeness": {"delay_ms": 0}}`)
	limit := len(u.web.requests(host, "")) + 40
	j.patch(fmt.Sprintf(`{"limits": {"max_pages": %d}}`, limit))
	j.until("finished").has(u.T, "reason", "max_pages", "progress.saved", limit)
}

func patchingExclude(u user) {
	const host = "excluded.test"
	j := u.submit(u.web.site(host, broad(3000, 0)))
	j.saves(1)
	j.patch(`{"scope": {"exclude": ["/\\d\\d"]}, "politeness": {"delay_ms": 100}}`).has(u.T, "scope.kind", "host", "scope.max_depth", nil)
	j.finishes(host, "/ "+numbered("/%d", 9), 3000-9)

	// A long rest must not outlast the setting that asked for it.
	j = u.submit(u.web.site("hastened.test", broad(3, 0)), `"politeness": {"delay_ms": 60000, "robots": "ignore"}`)
	eventually(u.T, "the first page is saved", func() bool { return j.get("").number("progress.saved") == 1 })
	j.patch("{" + hasty + "}")
	j.finishes("hastened.test", "/ /1 /2 /3", 0)
}

func maxPages(u user) {
	for _, limit := range []int{1, 37} {
		j := u.submit(u.web.site("pages.test", broad(500, 0)), fmt.Sprintf(`"limits": {"max_pages": %d}, "politeness": {"delay_ms": 0, "connections": 64}`, limit))
		j.until("finished").has(u.T, "reason", "max_pages", "progress.saved", limit)
		urls, _ := j.archive()
		same(u.T, "records", len(urls), limit)
	}
	u.submit(u.web.site("fewer.test", broad(2, 0)), hasty, `"limits": {"max_pages": 4}`).finishes("fewer.test", "/ /1 /2", 0)
}

func maxFrontier(u user) {
	seed := u.web.site("frontier.test", broad(50, 0))
	u.submit(seed, hasty, `"limits": {"max_frontier": 50}`).finishes("frontier.test", "/ "+numbered("/%d", 50), 0)
	j := u.submit(seed, hasty, `"limits": {"max_frontier": 49}`)
	j.until("paused").has(u.T, "reason", "max_frontier", "progress.discovered", 51, "finished_at", nil)
	j.do("resume")
	j.until("paused")
	j.patch(`{"limits": {"max_frontier": null}}`)
	j.do("resume").has(u.T, "reason", nil)
	j.finishes("frontier.test", "/ "+numbered("/%d", 50), 0)
}

func maxSlots(u user) {
	u.submit(u.web.site("slots.test", broad(30, 200*time.Millisecond)), `"limits": {"max_slots": 3}, "politeness": {"delay_ms": 0, "connections": 20}`).until("finished")
	same(u.T, "slots", mostAtOnce(u.web.requests("slots.test", ""), 0), 3)
}

func hostSettings(u user) {
	u.call(200, "PUT", "/v1/hosts/fragile.test", `{"delay_ms": 400, "connections": 1}`)
	u.submit(u.web.site("fragile.test", broad(4, 0)), `"politeness": {"delay_ms": 0, "connections": 8}`).until("finished")
	same(u.T, "requests in 400 ms", mostAtOnce(u.web.requests("fragile.test", ""), 400*time.Millisecond), 1)
}

func outputs(u user) {
	owner := u.tenant("reader", "")
	seed := u.web.site("outputs.test", routes{"/": linksTo("/z /a /no"), "/z": respond(404, ""), "/robots.txt": respond(200, "User-agent: *\nDisallow: /no")})
	j := owner.submit(seed, hasty)
	j.finishes("outputs.test", "/ /a /z", 1)
	lines := func(suffix string) []string {
		return strings.Split(strings.TrimSpace(string(j.get(suffix).body)), "\n")
	}
	same(u.T, "the index is sorted and whole", fmt.Sprint(slices.IsSorted(lines("/cdxj")), len(lines("/cdxj"))), "true 4")
	for _, line := range lines("/log") {
		same(u.T, "fields of "+line, len(strings.Fields(line)), 12)
	}
	wacz := j.get("/wacz").body
	files, err := zip.NewReader(bytes.NewReader(wacz), int64(len(wacz)))
	noError(u.T, err)
	for _, name := range []string{"datapackage.json", "pages/pages.jsonl"} {
		_, err := files.Open(name)
		noError(u.T, err)
	}
	for suffix, whole := range map[string][]byte{"/wacz": wacz, "/warc": j.get("/warc").body} {
		part := ask(u.API[2], owner.token, "GET", "/v1/crawls/"+j.id+suffix, "", "Range", "bytes=100-")
		same(u.T, "a range of "+suffix+" from another coordinator", part.status == 206 && bytes.Equal(part.body, whole[100:]), true)
	}
	basic := []string{"Authorization", "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+owner.token))}
	var sealed reply
	eventually(u.T, "a file is sealed", func() bool {
		sealed = owner.call(200, "GET", "/wasapi/v1/webdata", "", basic...)
		return sealed.number("files.#") > 0
	})
	file := ask(sealed.text("files.0.locations.0"), "", "GET", "", "", basic...).body
	sealed.has(u.T, "files.0.size", len(file), "files.0.checksums.sha1", fmt.Sprintf("%x", sha1.Sum(file)))
}
