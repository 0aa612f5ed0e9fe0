//go:build linux

package main

// These scripts judge the rules by which a crawl leaves something out, or keeps a secret to itself.

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
)

// anyPage is a site that has the given replies, and a page at every other path.
func anyPage(known func(visit) reply) func(visit) reply {
	return func(v visit) reply {
		if r := known(v); r.status != 0 || isRobots(v.URL) {
			return r
		}
		return page(v.path)
	}
}

func below(site string, paths ...string) (urls []string) {
	for _, path := range paths {
		urls = append(urls, site+path)
	}
	return urls
}

func subdomain(label, site string) string { return strings.Replace(site, "//", "//"+label+".", 1) }

// actions has links that would change their site, beside some that only look so, and a page under www.
func (s *scene) actions() {
	changes, harmless := []string{"/user/logout", "/shop?add-to-cart=3", "/post/5/delete"}, []string{"/blog/logout/", "/how-to-log-out"}
	site := s.site(anyPage(func(v visit) reply {
		if v.path != "/" {
			return reply{}
		}
		return page(`<img src="/secret.png">`, slices.Concat(changes, harmless, []string{"/secret", subdomain("www", v.URL) + "twin"})...)
	}))
	www, robots := pick(s.Rand, "together", "apart"), pick(s.Rand, "obey", "links")
	due := below(site, append(harmless, "/")...)
	if www == "together" {
		due = append(due, subdomain("www", site)+"/twin")
	}
	id := s.submit(21, spec(fields{"scope": fields{"www": www}, "politeness": fields{"delay_ms": 400, "robots": robots}}, site+"/"))
	sleep(s.between(0, 2))
	s.handOver(id)
	c, pages := s.finish(146, id)
	for _, change := range changes {
		s.check(146, len(s.web.hitsAt(site+change)) == 0, "crawl %s has asked for %s", id, change)
	}
	s.check(146, c.warnings()["action_not_followed"] == len(changes), "crawl %s has met %d actions, and warns %v", id, len(changes), c.warnings())
	s.check(157, (pages[site+"/secret.png"] != nil) == (robots == "links"), "crawl %s has robots: %s, and saved %v", id, robots, slices.Sorted(maps.Keys(pages)))
	delete(pages, site+"/secret.png")
	slices.Sort(due)
	saved := slices.Sorted(maps.Keys(pages))
	s.check(147, slices.Equal(saved, due), "crawl %s has www: %s, and saved %v", id, www, saved)
}

// aliases links to one article under a new name from each page of a chain.
func (s *scene) aliases() {
	const pages = 12
	site := s.site(func(v visit) reply {
		if strings.HasPrefix(v.path, "/article") {
			return page("The article")
		}
		r := chain(pages)(v)
		r.body += fmt.Sprintf(`<a href="/article?utm_source=%d">link</a>`, v.number)
		return r
	})
	id := s.submit(21, spec(fields{"politeness": fields{"delay_ms": 300}}, site+"/p0"))
	sleep(s.between(0, 4))
	s.handOver(id)
	c := s.await(145, id, "finished")
	recs, _ := s.download(id, "")
	var fetched []int
	for i, name := range numbered(site+"/article?utm_source=", pages) {
		found := slices.DeleteFunc(slices.Clone(recs), func(r *Rec) bool { return r.Type != "response" || r.URL != name })
		s.must(145, len(found) == 1, "crawl %s has %d responses for %s", id, len(found), name)
		status, asked := found[0].Status, len(s.web.hitsAt(name)) > 0
		s.check(145, status == 200 && asked || status == 302 && !asked, "crawl %s has %s as a %d (asked for: %v)", id, name, status, asked)
		if status == 200 {
			fetched = append(fetched, i)
		}
	}
	if s.check(145, len(fetched) == 2, "crawl %s has fetched the aliases %v, and not two", id, fetched) && fetched[1] != 1 {
		s.history.note("figure", "crawl %s has fetched the aliases %v; the old judge of row 145 wanted the first two", id, fetched)
	}
	s.check(32, c.Progress.Saved == 2*pages && c.Progress.Discovered == 2*pages, "crawl %s has met %d URLs, and finished with %+v", id, 2*pages, c.Progress)
	s.remove(29, "/v1/crawls/"+id)
}

// domainLimit crawls a farm of subdomains, beside a seed whose host is down until the farm is done.
func (s *scene) domainLimit() {
	const hosts = 20
	most := 3 + s.IntN(12)
	var farm string
	farm = s.site(anyPage(func(v visit) reply {
		if v.URL != farm+"/" {
			return reply{}
		}
		var links []string
		for _, label := range numbered("h", hosts) {
			links = append(links, subdomain(label, farm)+"/"+label)
		}
		return page("The farm", links...)
	}))
	var isUp atomic.Bool
	down := s.site(anyPage(func(visit) reply {
		if isUp.Load() {
			return reply{}
		}
		return reply{status: 502}
	})) + "/"
	limits := fields{"max_pages_per_domain": most, "max_slots": 2}
	id := s.submit(168, spec(fields{"scope": fields{"kind": "domain"}, "limits": limits, "politeness": fields{"delay_ms": 500}}, down, farm+"/"))
	sleep(s.between(0, 2))
	s.handOver(id)
	s.must(168, s.until(func() bool { return s.api("GET", "/v1/crawls/"+id, nil).status().Progress.Saved >= int64(most) }), "crawl %s waits for a host that is down", id)
	isUp.Store(true)
	c, pages := s.finish(168, id)
	s.check(168, len(pages) == most+1 && pages[down] != nil, "crawl %s may have %d pages of the farm and one more, and has %d", id, most, len(pages))
	s.check(67, maps.Equal(c.warnings(), map[string]int{"domain_limit_reached": hosts + 1 - most}), "crawl %s left out %d links, and warns %v", id, hosts+1-most, c.warnings())
}

// secondChance watches an outlet whose article fails, and is off the front page by the next run.
// That run then moves to another collection, and the first, which has its logo, is deleted.
func (s *scene) secondChance() {
	name, _ := s.newCollection(173, "private")
	var later atomic.Bool
	site := s.site(anyPage(func(v visit) reply {
		switch {
		case v.path == "/" && later.Load():
			return page(`Today <img src="/logo">`, "/good", "/new")
		case v.path == "/":
			return page(`Yesterday <img src="/logo">`, "/good", "/failing")
		case v.path == "/logo":
			return typed("image/png", v.path)
		case v.path == "/failing" && !later.Load():
			return reply{status: 501}
		}
		return reply{}
	}))
	var runs []string
	var logo *Rec
	for _, due := range [][]string{{"/", "/logo", "/good", "/failing"}, {"/", "/failing", "/new"}, {"/"}} {
		id := s.submit(173, spec(fields{"collection": name, "only_new": fields{}}, site+"/"))
		_, pages := s.finish(173, id, below(site, due...)...)
		runs, logo = append(runs, id), cmp.Or(logo, pages[site+"/logo"])
		later.Store(true)
		sleep(pick(s.Rand, 0, s.between(13, 22))) // before, while or after its record moves to the store
	}
	other, _ := s.newCollection(174, "public")
	s.want(172, s.api("PATCH", "/v1/crawls/"+runs[1], fields{"collection": other}), 200)
	moved := now()
	sleep(pick(s.Rand, 0, 2.0))
	s.remove(174, "/v1/crawls/"+runs[0])
	// The contract gives captures five seconds to reach a collection. Faults may cost more time.
	s.until(func() bool {
		return s.ask(s.stranger(other, newest(logo.URL))).Status == 200 || now() > moved+5 && !s.stormBegun.Load()
	})
	for _, wait := range []float64{0, 30} { // before and after garbage is collected
		sleep(wait)
		s.wantCapture(other, logo)
	}
}

// session signs a crawl in. Its pages embed another site's picture, by way of a redirect too.
func (s *scene) session() {
	cookie := fmt.Sprintf("%s%016x", wordMark, s.Uint64())
	other := s.site(anyPage(func(visit) reply { return reply{} }))
	site := s.site(func(v visit) reply {
		if v.path == "/moved" {
			return redirect(other + "/target")
		}
		r := chain(8)(v)
		r.body += `<img src="/moved"><img src="` + other + `/picture">`
		return r
	})
	name, _ := s.newCollection(175, "public")
	state := fields{"origins": []fields{}, "cookies": []fields{{"name": "sid", "value": cookie, "domain": hostOf(site), "path": "/", "expires": -1, "sameSite": "Lax"}}}
	id := s.submit(178, spec(fields{"collection": name, "session": state, "politeness": fields{"delay_ms": 300}}, site+"/p0"))
	sleep(s.between(0, 3))
	s.handOver(id)
	s.finish(16, id, append(numbered(site+"/p", 8), site+"/moved", other+"/target", other+"/picture")...)
	for _, hit := range slices.Concat(s.web.hitsAt(site+"/p"), s.web.hitsAt(other+"/")) {
		s.check(178, strings.Contains(hit.Cookie, cookie) == (hostOf(hit.URL) == hostOf(site)), "%v of crawl %s had the cookies %q", hit, id, hit.Cookie)
	}
	s.want(175, s.ask(s.stranger(name, newest(site+"/p0"))), 404)
	sleep(25) // so that its record moves to the store
	_, warc := s.download(id, "")
	shown := gunzipped(warc)
	for _, path := range []string{"", "/log", "/report", "/activity", "/cdx?url=" + url.QueryEscape(site+"/p0")} {
		shown = append(shown, s.want(180, s.api("GET", "/v1/crawls/"+id+path, nil), 200).data...)
	}
	s.check(180, bytes.Contains(shown, []byte("[redacted]")) && !bytes.Contains(shown, []byte(cookie)), "the session of crawl %s is in its archive or in an answer", id)
	key, uploaded := s.store.words.Load(cookie)
	s.check(180, !uploaded, "the session of crawl %s was uploaded in %v", id, key)
}

func gunzipped(data []byte) []byte {
	z, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil
	}
	data, _ = io.ReadAll(z) // what is missing fails a comparison
	return data
}
