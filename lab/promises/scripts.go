//go:build linux

package main

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// stranger is a second tenant for the scripts that need one.
const stranger = "stranger"

var scripts = []script{
	{name: "seed-lists", play: (*scene).seedLists},
	{name: "index", play: (*scene).index},
	{name: "dedup", play: (*scene).dedup},
	{name: "retry", play: (*scene).retry},
	{name: "headers", play: (*scene).headers},
	{name: "host-limit", play: (*scene).hostLimit},
	{name: "schedules", play: (*scene).schedules},
	{name: "quota", play: (*scene).quota, limits: fields{"max_bytes": 200_000}},
	{name: "bounds", play: (*scene).bounds, limits: fields{"max_weight": 3, "max_connections": 2, "min_delay_ms": 100, "may_ignore_robots": false}},
	{name: "wasapi-pages", play: (*scene).wasapiPages},
	{name: "damage", play: (*scene).damage},
	{name: "fat-patterns", play: (*scene).fatPatterns, limits: fields{"max_running": 1}},
	{name: "leftovers", play: (*scene).leftovers},
	{name: "rough-sites", play: (*scene).roughSites},
	{name: "tiny-outage", play: (*scene).tinyOutage},
	{name: "ignore-robots", play: (*scene).ignoreRobots},
	{name: "turns", play: (*scene).turns},
	{name: "backup", play: (*scene).backup},
	{name: "links", play: (*scene).links},
	{name: "link-limits", play: (*scene).linkLimits},
	{name: "preview", play: (*scene).preview},
	{name: "bad-page", play: (*scene).badPage},
	{name: "cookie-check", play: (*scene).cookieCheck},
	{name: "depths", play: (*scene).depths},
	{name: "trap", play: (*scene).trap},
	{name: "orphan-retry", play: (*scene).orphanRetry},
	{name: "secrets", play: (*scene).secrets},
	{name: "news", play: (*scene).news},
	{name: "collections", play: (*scene).collections},
	{name: "watching", play: (*scene).watching},
	{name: "publishing", play: (*scene).publishing},
	{name: "roles", play: (*scene).roles},
	{name: "actions", play: (*scene).actions},
	{name: "aliases", play: (*scene).aliases},
	{name: "domain-limit", play: (*scene).domainLimit},
	{name: "second-chance", play: (*scene).secondChance},
	{name: "session", play: (*scene).session},
	{name: "calls", play: (*scene).calls},
	{name: "pausing", play: (*scene).pausing},
	{name: "replica", play: (*scene).replica},
	{name: "imports", play: (*scene).imports},
	{name: "accounts", play: (*scene).accounts},
	{name: "search", play: (*scene).search},
}

// chain is a site of so many pages, from /p0, each of which links to the next.
func chain(pages int) func(visit) reply {
	return func(v visit) reply {
		if !strings.HasPrefix(v.path, "/p") {
			return reply{}
		}
		return page(v.path, "/p"+strconv.Itoa(min(v.number+1, pages-1)))
	}
}

func noise(size int) string {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	return string(data)
}

func (s *scene) uploadList(seeds []string) string {
	text := []byte("# seeds\n\n" + strings.Join(seeds, "\n") + "\n")
	if s.IntN(2) == 0 {
		text = gzipped(text)
	}
	return s.want(61, s.api("POST", "/v1/seed-lists", text), 201).status().ID
}

// seedLists deletes a list that a crawl has just named, and adds seeds at about the time when the crawl ends.
func (s *scene) seedLists() {
	site := s.site(func(v visit) reply {
		if strings.HasPrefix(v.path, "/seed") && v.number%10 == 0 {
			return page(v.path, "/leaf"+strconv.Itoa(v.number))
		} else if isRobots(v.URL) {
			return reply{}
		}
		return page(v.path)
	})
	seedsOn := func(name string, n int) (seeds, pages []string) {
		for i := range n {
			host := strings.Replace(site, "//", fmt.Sprintf("//%s%d.", name, i%7), 1)
			if seeds = append(seeds, fmt.Sprintf("%s/seed%d", host, i)); i%10 == 0 {
				pages = append(pages, fmt.Sprintf("%s/leaf%d", host, i))
			}
		}
		return seeds, append(pages, seeds...)
	}
	wrong := s.want(61, s.api("POST", "/v1/seed-lists", []byte(site+"/\nftp://wrong.test/\n")), 422)
	s.check(61, strings.Contains(wrong.Text, "line 2"), "the 422 does not name the line: %s", wrong.Text)

	seeds, due := seedsOn("a", pick(s.Rand, 20, 40, 60, 1100))
	var id string
	if len(seeds) > 1000 {
		id = s.submit(61, spec(nil, seeds...))
	} else {
		list := s.uploadList(seeds)
		id = s.submit(61, spec(fields{"seed_list": list}))
		s.remove(61, "/v1/seed-lists/"+list)
	}
	sleep(s.between(0, 2.5))
	more, further := seedsOn("b", 12)
	add := s.request("POST", "/v1/crawls/"+id+"/seeds", fields{"seeds": more})
	if s.IntN(2) == 0 {
		add.Body = body(fields{"seed_list": s.uploadList(more)})
	}
	added, promise := s.want(62, s.ask(add), 200, 409).Status, 61
	if added == 200 {
		seeds, due, promise = append(seeds, more...), append(due, further...), 62
	}
	s.finish(promise, id, due...)
	s.want(62, s.ask(add), added)
	count := s.api("GET", "/v1/crawls/"+id, nil).status().SeedCount
	s.check(62, count == len(seeds), "crawl %s was given %d seeds, and counts %d", id, len(seeds), count)
}

// index looks pages up while their crawl runs, and again when it has been sealed and has left the ledger.
func (s *scene) index() {
	site := s.site(chain(120))
	id := s.submit(63, spec(fields{"politeness": fields{"delay_ms": 200}}, site+"/p0"))
	for range 10 {
		sleep(s.between(1, 4))
		s.pages(id)
	}
	c, _ := s.finish(16, id, numbered(site+"/p", 120)...)
	s.check(67, len(c.Warnings) == 0, "crawl %s lacks nothing, and warns %v", id, c.warnings())
	sleep(25)
	s.pages(id)
}

// dedup makes a chain of crawls of a site that changes, and then lets a deletion race a new dependant.
func (s *scene) dedup() {
	var week atomic.Int64
	site := s.site(func(v visit) reply {
		if !strings.HasPrefix(v.path, "/p") {
			return reply{}
		}
		return page(fmt.Sprint(v.path, " changed: ", int64(v.number%4) <= week.Load()), numbered("/p", 10)...)
	})
	var ids []string
	var last map[string]*Rec
	originals := map[string]*Rec{}       // by URL and date
	left := map[string]map[string]*Rec{} // the pages of the crawls that have not been deleted
	judge := func(id string) {
		_, pages := s.finish(64, id, numbered(site+"/p", 10)...)
		alone, _ := s.download(id, "?originals=true")
		for url, rec := range pages {
			payload := s.web.sent(rec.Nonce).Payload
			if rec.Type == "response" {
				originals[url+" "+rec.Date] = rec
				s.check(64, last == nil || s.web.sent(last[url].Nonce).Payload != payload || s.stormBegun.Load(), "crawl %s stored %s again, with no fault near", id, url)
				continue
			}
			original := originals[rec.RefersTo]
			if s.check(64, original != nil && original.URL == url && s.web.sent(original.Nonce).Payload == payload, "crawl %s: the revisit of %s names %q, which is not what the site sent", id, url, rec.RefersTo) {
				s.check(65, slices.ContainsFunc(alone, func(r *Rec) bool { return r.Type == "response" && r.Sum == original.Sum }), "crawl %s: its download with originals lacks that of %s", id, url)
			}
		}
		ids, last, left[id] = append(ids, id), pages, pages
		week.Add(1)
	}
	othersStand := func(deleted string) {
		delete(left, deleted)
		for id, pages := range left {
			alone, _ := s.download(id, "?originals=true")
			for url, rec := range pages {
				if original := originals[rec.RefersTo]; original != nil {
					s.check(65, slices.ContainsFunc(alone, func(r *Rec) bool { return r.Type == "response" && r.Sum == original.Sum }), "crawl %s: after the deletion of %s, its download lacks the original of %s", id, deleted, url)
				}
			}
		}
	}
	next := func() fields {
		if len(ids) == 0 {
			return spec(nil, site+"/p0")
		}
		return spec(fields{"dedup_against": ids[len(ids)-1]}, site+"/p0")
	}
	retire := func() { sleep(pick(s.Rand, 0, 0, s.between(13, 22))) } // before, while or after a record moves to the store
	for range 3 {
		judge(s.submit(64, next()))
		retire()
	}
	first := ids[s.IntN(2)]
	s.remove(65, "/v1/crawls/"+first)
	retire()
	othersStand(first)

	var race sync.WaitGroup
	deleted, base, lead := &exchange{}, ids[2], s.between(-0.02, 0.02)
	race.Go(func() { sleep(lead); deleted = s.api("DELETE", "/v1/crawls/"+base, nil) })
	sleep(-lead)
	made := s.create(s.request("POST", "/v1/crawls", next()))
	race.Wait()
	s.must(65, made.Status == 201 || made.Status == 422, "a crawl against %s, whose DELETE got %d, got %d: %s", base, deleted.Status, made.Status, made.Text)
	s.want(65, deleted, 204, 404)
	if made.Status == 201 {
		judge(made.status().ID) // Its originals lie in crawls that have been deleted.
		retire()
	}
	othersStand(base)
	for _, id := range ids {
		s.remove(65, "/v1/crawls/"+id)
		sleep(s.between(0, 4)) // for the leader to find out what is needed
		othersStand(id)
	}
}

// retry crawls a site with two errors, a file that is too large and a forbidden page, and then what went wrong.
func (s *scene) retry() {
	var mended atomic.Bool
	large := noise(60_000)
	site := s.site(func(v visit) reply {
		switch strings.TrimRight(v.path, "0123456789") {
		case "/p":
			return page(v.path, append(numbered("/p", 6), "/bad0", "/bad1", "/large", "/secret")...)
		case "/bad":
			if !mended.Load() {
				return reply{status: 501}
			}
			return page(v.path, "/behind"+strconv.Itoa(v.number), "/p1")
		case "/behind":
			return page(v.path, "/p2")
		case "/large":
			return reply{status: 200, headers: "Content-Type: image/png\r\n", body: large}
		}
		return reply{}
	})
	wrong := []string{site + "/bad0", site + "/bad1", site + "/large"}
	old := s.submit(66, spec(fields{"limits": fields{"max_body_bytes": 20_000}}, site+"/p0"))
	c, pages := s.finish(16, old, append(numbered(site+"/p", 6), wrong...)...)
	s.check(45, pages[site+"/large"].Truncated, "crawl %s has /large without WARC-Truncated", old)
	s.check(67, maps.Equal(c.warnings(), map[string]int{"url_failed": 2, "truncated": 1, "url_blocked": 1}), "crawl %s warns %v", old, c.warnings())

	mended.Store(true)
	sleep(pick(s.Rand, 0, s.between(13, 22)))
	x := s.request("POST", "/v1/crawls/"+old+"/retry", fields{"limits": fields{"max_body_bytes": 100_000}, "politeness": fields{"robots": "ignore"}})
	id := s.want(66, s.create(x), 201).status().ID
	_, pages = s.finish(66, id, append(wrong, site+"/behind0", site+"/behind1", site+"/secret")...)
	s.check(66, pages[wrong[0]].Status == 200 && pages[wrong[1]].Status == 200 && !pages[wrong[2]].Truncated, "the retry %s has the old failures", id)
	again := s.want(66, s.ask(x), 201).status().ID
	s.check(66, again == id, "one key made the retries %s and %s", id, again)
	s.want(66, s.create(s.request("POST", "/v1/crawls/"+id+"/retry", nil)), 409)
}

// settingOf returns a cookie that tells crawls apart and yet is spelt as a word, since no two pages share a cookie that looks like an id.
func settingOf(crawl string) string {
	word := sha256.Sum256([]byte(crawl))
	for i := range word {
		word[i] = 'a' + word[i]%26
	}
	return "crawl=" + string(word[:10])
}

// headers has two crawls at a site that sets cookies and leads elsewhere. One of them has a password.
func (s *scene) headers() {
	password := fmt.Sprintf("password-%x", s.Uint64())
	other := s.site(func(v visit) reply {
		if isRobots(v.URL) {
			return reply{}
		}
		return page(v.path)
	})
	site := s.site(func(v visit) reply {
		if v.path == "/away" {
			return redirect(other + "/target")
		} else if isRobots(v.URL) {
			return reply{}
		}
		r := page(`<img src="`+other+`/image">`, "/p"+strconv.Itoa(min(v.number+1, 19)), "/away")
		if v.number == 0 {
			r.headers += "Set-Cookie: " + settingOf(v.Crawl) + "\r\n"
		}
		return r
	})
	with := s.submit(68, spec(fields{"headers": fields{passwordHeader: password}, "user_agent": "Archivist/2"}, site+"/p0"))
	plain := s.submit(68, spec(nil, site+"/p0"))
	sleep(s.between(0.5, 2.5))
	s.handOver(with)
	for _, id := range []string{with, plain} {
		s.finish(16, id, append(numbered(site+"/p", 20), site+"/away", other+"/target", other+"/image")...)
	}
	for _, hit := range append(s.web.hitsAt(site+"/"), s.web.hitsAt(other+"/")...) {
		home := strings.HasPrefix(hit.URL, site+"/")
		s.check(68, hit.Password == password == (home && hit.Crawl == with), "%v of crawl %s had the password %q", hit, hit.Crawl, hit.Password)
		s.check(68, strings.HasPrefix(hit.Agent, "Archivist/2") == (hit.Crawl == with), "%v of crawl %s came as %q", hit, hit.Crawl, hit.Agent)
		optional := !home || isRobots(hit.URL) || hit.URL == site+"/p0"
		s.check(69, home && hit.Cookie == settingOf(hit.Crawl) || optional && hit.Cookie == "", "%v of crawl %s had the cookie %q", hit, hit.Crawl, hit.Cookie)
	}
	_, shown := s.download(with, "")
	if z, err := gzip.NewReader(bytes.NewReader(shown)); err == nil {
		shown, _ = io.ReadAll(z)
	}
	for _, path := range []string{"", "/" + with, "/" + with + "/log", "/" + with + "/report", "/" + with + "/activity"} {
		shown = append(shown, s.want(68, s.api("GET", "/v1/crawls"+path, nil), 200).data...)
	}
	s.check(68, !bytes.Contains(shown, []byte(password)), "the password of crawl %s is in its archive or in an answer", with)
}

func (s *scene) hostLimit() {
	const pages = 40
	site := s.site(func(v visit) reply {
		if strings.HasPrefix(v.path, "/image") {
			return reply{status: 200, headers: "Content-Type: image/png\r\n", body: v.path}
		} else if isRobots(v.URL) {
			return reply{}
		}
		return page(fmt.Sprintf(`<img src="/image%d">`, v.number), numbered("/p", pages)...)
	})
	most := 5 + s.IntN(25)
	id := s.submit(70, spec(fields{"limits": fields{"max_pages_per_host": most}, "politeness": fields{"delay_ms": 300, "connections": 3}}, site+"/p0"))
	sleep(s.between(0, 3))
	s.handOver(id)
	c, saved := s.finish(70, id)
	whole := slices.DeleteFunc(numbered("", pages), func(n string) bool { return saved[site+"/p"+n] == nil || saved[site+"/image"+n] == nil })
	s.check(70, len(whole) == most && len(saved) == 2*most, "crawl %s may have %d pages, and has %d with their images, in %d records", id, most, len(whole), len(saved))
	s.check(67, maps.Equal(c.warnings(), map[string]int{"host_limit_reached": pages - most}), "crawl %s left out %d links, and warns %v", id, pages-most, c.warnings())
}

// schedules keeps three that are due every minute, from the calm through the storm. The runs of one take longer than that.
func (s *scene) schedules() {
	type schedule struct {
		id, site string
		pages    int
		post     exchange
	}
	all, since := []*schedule{{pages: 5}, {pages: 3}, {pages: 75}}, now()
	defer func() {
		for range all {
			s.history.add(Event{Span: &Span{s.tenant, since, now()}})
		}
	}()
	for i, k := range all {
		k.site = s.site(chain(k.pages))
		request, list := spec(nil, k.site+"/p0"), ""
		if i == 1 {
			list = s.uploadList([]string{k.site + "/p0"})
			request = spec(fields{"seed_list": list})
		} else if i == 2 {
			delete(request, "politeness")
		}
		k.post = s.request("POST", "/v1/schedules", fields{"cron": "* * * * *", "dedup": i == 0, "crawl": request})
		if k.id = s.want(71, s.ask(k.post), 201).status().ID; list != "" {
			s.remove(72, "/v1/seed-lists/"+list)
		}
	}
	from := time.Now()
	for !s.closing.Load() {
		sleep(0.5)
	}
	to := time.Now()
	for _, k := range all {
		again := s.want(71, s.ask(k.post), 201).status().ID
		s.check(71, again == k.id, "one key made the schedules %s and %s", k.id, again)
		s.remove(71, "/v1/schedules/"+k.id)
	}
	deleted := time.Now()
	if late := s.ask(all[0].post); !s.check(71, late.Status != 201 || late.status().ID == all[0].id, "a late copy of its POST made the deleted schedule %s again, as %s", all[0].id, late.status().ID) {
		s.remove(71, "/v1/schedules/"+late.status().ID)
	}
	sleep(65)
	var list struct{ Crawls []status }
	json.Unmarshal(s.want(25, s.api("GET", "/v1/crawls?limit=1000", nil), 200).data, &list)
	for i, k := range all {
		var runs []status
		for _, c := range slices.Backward(list.Crawls) {
			if c.Schedule == k.id {
				c, _ = s.finish(map[bool]int{true: 72, false: 71}[i == 1], c.ID, numbered(k.site+"/p", k.pages)...)
				s.check(71, c.Created.Before(deleted), "the run %s was made after its schedule was deleted", c.ID)
				if n := len(runs); n > 0 {
					last := runs[n-1]
					s.check(71, c.Due.After(last.Due) && !c.Created.Before(last.Finished), "the run %s for %v was made at %v, and %s for %v ended at %v", c.ID, c.Due, c.Created, last.ID, last.Due, last.Finished)
					s.check(72, i != 0 || c.Base == last.ID, "the run %s has the base %q, and not %s", c.ID, c.Base, last.ID)
				}
				runs = append(runs, c)
			}
		}
		for due := from.Truncate(time.Minute).Add(time.Minute); due.Before(to.Add(-30 * time.Second)); due = due.Add(time.Minute) {
			s.check(71, slices.ContainsFunc(runs, func(c status) bool {
				return c.Due.Equal(due) || c.Due.Before(due) && c.Finished.After(due.Add(-time.Second))
			}),
				"the schedule %s made no run for %v, although the last had ended", k.id, due)
		}
		for id, hits := range groupBy(s.web.hitsAt(k.site+"/"), func(h *Hit) string { return h.Crawl }) {
			s.check(71, slices.ContainsFunc(runs, func(c status) bool { return c.ID == id }), "%v came from crawl %s, which is no run of the schedule %s", hits[0], id, k.id)
		}
	}
}

func (s *scene) quota() {
	site := s.site(func(v visit) reply {
		r := chain(400)(v)
		if r.status != 0 {
			r.body += fmt.Sprintf("%x", noise(20_000))
		}
		return r
	})
	request := spec(fields{"politeness": fields{"delay_ms": 300}}, site+"/p0")
	var made *exchange
	s.until(func() bool { made = s.create(s.request("POST", "/v1/crawls", request)); return made.Status != 429 }) // the last scene's crawl is deleted
	id := s.want(82, made, 201).status().ID
	defer func() {
		s.tidy()
		s.remove(29, "/v1/crawls/"+id)
	}()
	c := s.await(82, id, "paused")
	s.check(82, c.Reason == "quota" && len(s.pages(id)) >= int(c.Progress.Saved), "crawl %s is paused for %q with %+v", id, c.Reason, c.Progress)
	s.want(82, s.create(s.request("POST", "/v1/crawls", request)), 429)
	s.want(82, s.api("POST", "/v1/crawls/"+id+"/resume", nil), 429)
}

// bounds asks for what a tenant may not have, and tries credentials on what they were not made for.
func (s *scene) bounds() {
	private := "http://" + siteIP + sitePort // the judge finds any request that gets there
	site := s.site(func(v visit) reply {
		if v.path == "/inward" {
			return redirect(private + "/redirected")
		}
		return chain(30)(v)
	})
	id := s.submit(50, spec(nil, site+"/p0", site+"/inward", private+"/seed", "http://"+linkLocalIP+sitePort+"/"))
	for _, bold := range []fields{{"weight": 4}, {"politeness": fields{"connections": 3}}, {"politeness": fields{"delay_ms": 99}}, {"politeness": fields{"robots": "ignore"}}} {
		s.want(50, s.create(s.request("POST", "/v1/crawls", spec(bold, site+"/p0"))), 422)
		s.want(50, s.api("PATCH", "/v1/crawls/"+id, bold), 422, 409)
	}
	s.finish(51, id, append(numbered(site+"/p", 30), site+"/inward")...)
	s.want(76, s.api("POST", "/v1/webhooks", fields{"url": private + "/hook"}), 422)

	other := s.submit(50, spec(nil, site+"/p29"))
	s.finish(16, other, site+"/p29")
	var link struct{ URL string }
	json.Unmarshal(s.want(54, s.api("POST", "/v1/crawls/"+id+"/download-link?format=warc", nil), 200, 201).data, &link)
	try := func(bearer, path string) *exchange {
		x := s.request("GET", path, nil)
		x.bearer = bearer
		return s.ask(x)
	}
	s.want(54, try("none", link.URL), 200)
	for _, change := range [][2]string{{id, other}, {"/warc", "/log"}, {"/warc", ""}} {
		s.want(54, try("none", strings.Replace(link.URL, change[0], change[1], 1)), 401, 403, 404)
	}
	token, err := s.command("token", "worker")
	s.must(93, err == nil, "fairshare token worker: %v: %s", err, token)
	for _, path := range []string{"/v1/crawls", "/v1/tenants", "/v1/crawls/" + id + "/warc", "/metrics"} {
		s.want(93, try(strings.TrimSpace(token), path), 401, 403)
	}
}

// turns has two tenants' crawls, of weights 1 and 3, at one host. Their parts are judged while there has been no fault.
func (s *scene) turns() {
	site := s.site(func(v visit) reply {
		if isRobots(v.URL) {
			return reply{}
		}
		return page(v.path, "/p"+strconv.Itoa(2*v.number+1), "/p"+strconv.Itoa(2*v.number+2))
	})
	var ids []string
	tenants := []string{s.tenant, stranger}
	for i, tenant := range tenants {
		s.tenant = tenant
		ids = append(ids, s.submit(21, spec(fields{"weight": 1 + 2*i, "politeness": fields{"delay_ms": 50}}, site+"/p0")))
	}
	from := now() + 3
	sleep(33)
	hits := slices.DeleteFunc(s.web.hitsAt(site+"/"), func(h *Hit) bool { return h.T0 < from })
	parts := groupBy(hits, func(h *Hit) string { return h.Crawl })
	for i, id := range ids {
		if owed := float64(len(hits)*(1+2*i)) / 4; !s.stormBegun.Load() {
			s.check(39, len(hits) > 0 && float64(len(parts[id])) >= 0.9*owed, "crawl %s was owed %.0f of %d turns at %s, and had %d", id, owed, len(hits), site, len(parts[id]))
		}
		s.tenant = tenants[i]
		s.want(28, s.api("POST", "/v1/crawls/"+id+"/cancel", nil), 200)
		s.closed(id)
	}
}

// backup collects a busy tenant's new files as the guide says, visit by visit. In the end it must have all of them.
func (s *scene) backup() {
	s.tenant = libraries[0]
	walk := func(query string, into map[string]bool) {
		for path := "/wasapi/v1/webdata?page_size=50" + query; path != ""; {
			var list webdata
			json.Unmarshal(s.want(81, s.api("GET", path, nil), 200).data, &list)
			for _, file := range list.Files {
				into[file.Filename] = true
			}
			path = list.next()
		}
	}
	collected, all, last := map[string]bool{}, map[string]bool{}, time.Now()
	visit := func() {
		began := time.Now()
		walk("&crawl-time-after="+last.Add(-time.Minute).UTC().Format(time.RFC3339), collected)
		last = began
	}
	for ; !s.closing.Load(); sleep(s.between(10, 70)) {
		visit()
	}
	walk("", all)
	visit()
	remaining := map[string]bool{} // since its crawls are deleted all the time
	walk("", remaining)
	for name := range all {
		s.check(81, collected[name] || !remaining[name], "no visit with crawl-time-after had %s", name)
	}
}
