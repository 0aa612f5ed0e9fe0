package e2e

// These are the stored things, beside crawls in every state, that TestContractOfUpgrading carries
// across an upgrade. Each function has the old program make one, and returns its check for the new program.

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// leaveLargeFrontier pauses a crawl with more URLs than a worker of 128 MiB can keep in memory.
// Only one in a thousand is fetched afterwards, and those link to URLs that the old program has seen.
func leaveLargeFrontier(u user) (check func()) {
	const hubs, each, oneIn = 6, 40_000, 1000
	leaf := func(i int) string {
		if i%oneIn == 0 {
			return fmt.Sprintf("/keep/%d", i)
		}
		return fmt.Sprintf("/drop/%d/%x/%s", i, uint64(i)*0x9e3779b97f4a7c15, strings.Repeat("x", 60))
	}
	saved := "/ " + numbered("/hub/%d", hubs)
	site := routes{"/": linksTo(saved)}
	seen := saved
	for hub := range hubs {
		var leaves []string
		for i := hub * each; i < (hub+1)*each; i++ {
			if leaves = append(leaves, leaf(i)); i%oneIn == 0 {
				saved += " " + leaf(i)
			}
		}
		site[fmt.Sprint("/hub/", hub+1)] = linksTo(strings.Join(leaves, " "))
		seen += " " + leaves[0] + " " + leaves[each-1]
	}
	site["*"] = linksTo(seen)
	j := u.submit(u.web.site("large.test", site), hasty, fmt.Sprintf(`"limits": {"max_frontier": %d}`, hubs*each-each/2))
	for last := j.progress(); last.text("state") != "paused"; { // Counting takes the old program 2 s, and far longer on busy cores.
		counted := last.number("progress.discovered")
		eventually(u.T, j.id+" counts on, or is paused", func() bool {
			last = j.progress()
			return last.number("progress.discovered") > counted || last.text("state") == "paused"
		})
	}
	j.awaitRelease()
	dropped := hubs*each - hubs*each/oneIn
	early, _ := j.archive()
	for _, url := range early { // The old program fetched on while it counted the links.
		if strings.Contains(url, "/drop/") {
			saved, dropped = saved+" "+url, dropped-1
		}
	}
	return func() {
		j.patch(`{"scope": {"exclude": ["/drop/"]}, "limits": {"max_frontier": null}}`)
		j.do("resume")
		j.finishes("large.test", saved, dropped)
	}
}

// leaveRevisits makes a chain of three crawls, which the new program reads and makes longer.
func leaveRevisits(u user) (check func()) {
	const pages = 20
	seed := u.web.site("chain.test", routes{
		"/": linksTo(numbered("/%d", pages-1)),
		"*": func(w http.ResponseWriter, r *http.Request) { html(strings.Repeat(r.URL.Path, 500))(w, r) },
	})
	first := u.submit(seed, hasty)
	first.until("finished")
	lengthen := func(base job) job {
		next := u.submit(seed, hasty, fmt.Sprintf(`"dedup_against": %q`, base.id))
		next.until("finished")
		return next
	}
	second := lengthen(first)
	third := lengthen(second)
	originals, _ := first.archive()
	archive := third.get("/warc").body
	return func() {
		same(u.T, "the archive of revisits is as it was", bytes.Equal(third.get("/warc").body, archive), true)
		fourth := lengthen(third)
		records := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(fourth.get("/warc").body)))))
		same(u.T, "revisits that say that they lack their payload", bytes.Count(records, []byte("WARC-Truncated: length")), pages)
		fourth.get("").has(u.T, "warnings", "[]")
		for _, j := range []job{second, third, fourth} {
			j.get("/report").has(u.T, "total.revisits", pages)
			got, _ := readWARC(u.T, j.get("/warc?originals=true").body)
			same(u.T, "the originals", got, originals)
		}
	}
}

// leaveSeedList suspends a crawl whose seeds, and so its scope, lie in a list.
func leaveSeedList(u user) (check func()) {
	const seeds = 1200
	u.web.site("listed.test", routes{"*": linksTo("/1 /linked http://unlisted.test/")})
	list := u.call(201, "POST", "/v1/seed-lists", strings.ReplaceAll(numbered("http://listed.test/%d", seeds), " ", "\n"), "Content-Type", "text/plain").text("id")
	submit := func(politeness string) job {
		return job{u, u.call(201, "POST", "/v1/crawls", fmt.Sprintf(`{"seed_list": %q, %s}`, list, politeness)).text("id")}
	}
	j := submit(`"politeness": {"delay_ms": 200}`)
	j.saves(3)
	j.do("suspend")
	j.awaitRelease()
	return func() {
		j.patch("{" + hasty + "}")
		j.do("resume")
		for _, j := range []job{j, submit(hasty)} {
			j.finishes("listed.test", "/linked "+numbered("/%d", seeds), 0)
		}
	}
}

// leaveSchedule makes one with the old defaults and a secret header. Its runs keep all of those.
func leaveSchedule(u user, format int) (check func()) {
	const oldMaxDepth = 20
	settings := hasty
	if format > 6 { // Those are no longer its defaults.
		settings += fmt.Sprintf(`, "scope": {"max_depth": %d, "www": "apart"}`, oldMaxDepth)
	}
	site := routes{"/": func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Key") == "sesame" {
			linksTo("/1 http://www.scheduled.test/")(w, r)
		}
	}}
	for i := 1; i <= oldMaxDepth+5; i++ {
		site[fmt.Sprint("/", i)] = linksTo(fmt.Sprint("/", i+1))
	}
	request := fmt.Sprintf(`{"cron": "* * * * *", "crawl": {"seeds": [%q], "headers": {"X-Key": "sesame"}, %s}}`, u.web.site("scheduled.test", site), settings)
	path := "/v1/schedules/" + u.call(201, "POST", "/v1/schedules", request).text("id")
	return func() {
		// A run that the old program has left unfinished makes the new one skip the next.
		before := u.poll(path)
		last := before
		for tries := 0; last.text("last_crawl") == before.text("last_crawl"); tries++ {
			if tries == 3 {
				u.Fatalf("the schedule makes no run: %s", last.body)
			}
			due := last.text("next_run_at")
			time.Sleep(time.Until(must(time.Parse(time.RFC3339, due))))
			eventually(u.T, "the schedule moves on", func() bool { last = u.poll(path); return last.text("next_run_at") != due })
		}
		job{u, last.text("last_crawl")}.finishes("scheduled.test", "/ "+numbered("/%d", oldMaxDepth), 0)
		u.call(204, "DELETE", path, "")
	}
}
