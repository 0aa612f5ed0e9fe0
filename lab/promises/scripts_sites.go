//go:build linux

package main

// These scripts judge what could cost a page, or give a secret away, without any error.

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// fetchedOnce wants each HEAD to be for a page that was served or to be marked, as judgeHeads does, and no GET to follow the one that is saved.
// A fault can deliver an earlier GET late, so in the storm it counts only those that follow a saved one by a minute.
func (s *scene) fetchedOnce(site string, pages map[string]*Rec) {
	hits, late := s.web.hitsAt(site+"/"), 0.0
	if s.stormBegun.Load() {
		late = 60
	}
	for _, hit := range hits {
		if hit.Head {
			plain, isPath := markedQuery.ReplaceAllString(hit.URL, ""), markedPath.MatchString(hit.URL)
			if hit.marked() {
				due := markIsDue(hit, sortedBy(hits, func(h *Hit) float64 { return h.T0 }))
				s.check(3, due, "crawl %s sent a marked HEAD, %v, twice or without a minute of trouble", hit.Crawl, hit)
			}
			served := slices.ContainsFunc(hits, func(h *Hit) bool { return !h.Head && h.URL == plain && h.Status == 200 && h.T0 < hit.T0 })
			s.check(3, served || isPath, "crawl %s sent a HEAD, %v, for a URL that it had not been served", hit.Crawl, hit)
		} else if rec := pages[hit.URL]; rec != nil {
			s.check(3, hit.T0 <= s.web.sent(rec.Nonce).T0+late, "crawl %s sent %v after the request that it saved", hit.Crawl, hit)
		}
	}
}

// badPage has a site whose last page always fails. The crawl must not wait out its hour of patience.
func (s *scene) badPage() {
	last, harm := 1+s.IntN(12), pick(s.Rand, 500, 503, 408)
	site := s.site(func(v visit) reply {
		if v.number == last {
			return reply{status: harm}
		}
		return chain(last + 1)(v)
	})
	id := s.submit(21, spec(nil, site+"/p0"))
	sleep(s.between(0, 5))
	s.handOver(id)
	c, pages := s.finish(140, id, numbered(site+"/p", last+1)...)
	saved := pages[site+"/p"+strconv.Itoa(last)].Status
	s.check(140, saved == harm, "crawl %s has its last page with %d, and not %d", id, saved, harm)
	s.check(67, maps.Equal(c.warnings(), map[string]int{"url_failed": 1}), "crawl %s has one bad page, and warns %v", id, c.warnings())
	s.fetchedOnce(site, pages)
}

// cookieCheck sends a visitor without its cookie back to the same page, at once or by way of a check that sets it.
func (s *scene) cookieCheck() {
	const pages, cookie = 25, "Set-Cookie: passed=yes; Path=/\r\n"
	direct, firstGuarded := s.IntN(2) == 0, s.IntN(2)
	site := s.site(func(v visit) reply {
		n := strconv.Itoa(v.number)
		back := redirect("/p" + n)
		back.headers += cookie
		switch {
		case isRobots(v.URL):
			return reply{}
		case strings.HasPrefix(v.path, "/check"):
			return back
		case v.Cookie != "" || v.number < firstGuarded:
			return page(v.path, numbered("/p", min(2*v.number+3, pages))...)
		case direct:
			return back
		}
		return redirect("/check?from=" + n)
	})
	id := s.submit(21, spec(nil, site+"/p0"))
	sleep(s.between(0, 5))
	s.handOver(id)
	c, saved := s.finish(141, id, numbered(site+"/p", pages)...)
	for url, rec := range saved {
		s.check(141, rec.Status == 200, "crawl %s has %s as a %d", id, url, rec.Status)
	}
	s.check(67, len(c.Warnings) == 0, "crawl %s lacks nothing, and warns %v", id, c.warnings())
	s.fetchedOnce(site, saved)
}

// depths has a second seed that is a short cut, and is down until the long way has reached max_depth.
func (s *scene) depths() {
	most := 4 + s.IntN(5)
	shortCut := 2 + s.IntN(most-1)
	var walked atomic.Bool
	site := s.site(func(v visit) reply {
		if !strings.HasPrefix(v.path, "/p") {
			return reply{}
		} else if v.number == most {
			walked.Store(true)
		}
		return page(v.path, "/p"+strconv.Itoa(v.number+1), "/leaf"+strconv.Itoa(v.number), "/p0")
	})
	second := s.site(func(v visit) reply {
		if !walked.Load() {
			return reply{status: 502}
		} else if isRobots(v.URL) {
			return reply{}
		}
		return page(v.path, site+"/p"+strconv.Itoa(shortCut))
	}) + "/"
	id := s.submit(21, spec(fields{"scope": fields{"max_depth": most}}, site+"/p0", second))
	sleep(s.between(0, 4))
	s.handOver(id)
	deepest := shortCut + most - 1
	c, pages := s.finish(106, id, slices.Concat(numbered(site+"/p", deepest+1), numbered(site+"/leaf", deepest), []string{second})...)
	s.check(67, maps.Equal(c.warnings(), map[string]int{"depth_limit_reached": 2}), "max_depth kept two URLs from crawl %s, which warns %v", id, c.warnings())
	s.fetchedOnce(site, pages)
}

// trap has a pager without an end. Its first pages lead to articles, and so does one behind some empty ones.
func (s *scene) trap() {
	const tooMany = 1000
	articles := []int{0, 1, 2, 3, 4, 20 + s.IntN(60)}
	site := s.site(func(v visit) reply {
		next := "/list?page=" + strconv.Itoa(v.number+1)
		switch {
		case isRobots(v.URL), v.number >= tooMany: // so that a crawl that is caught ends too
			return reply{}
		case strings.HasPrefix(v.path, "/article"):
			return page("All about the l" + strings.Repeat("o", 1+v.number%7) + "m")
		case slices.Contains(articles, v.number):
			return page("There is news.", "/article"+strconv.Itoa(v.number), next)
		}
		return page("Nothing was found.", next)
	})
	id := s.submit(21, fields{"seeds": []string{site + "/list?page=0"}, "politeness": fields{"delay_ms": 50}})
	sleep(s.between(0, 12))
	s.handOver(id)
	c, pages := s.finish(142, id)
	for _, n := range articles {
		s.check(142, pages[site+"/article"+strconv.Itoa(n)] != nil, "crawl %s lacks the article of page %d", id, n)
	}
	s.check(142, len(pages) < 300 && c.warnings()["trap_suspected"] > 0, "crawl %s saved %d pages of a trap, and warns %v", id, len(pages), c.warnings())
}

// orphanRetry deletes a crawl while or after its retry runs. The retry must stay whole when garbage has been collected.
func (s *scene) orphanRetry() {
	const pages, bad = 20, 9
	var mended atomic.Bool
	site := s.site(func(v visit) reply {
		if v.number == bad && !mended.Load() {
			return reply{status: 501}
		}
		r := chain(pages)(v)
		r.body += `<a href="/p1">link</a>`
		return r
	})
	urls := numbered(site+"/p", pages)
	old := s.submit(21, spec(nil, urls[0]))
	_, due := s.finish(16, old, urls[:bad+1]...)
	mended.Store(true)
	retire := func() { sleep(pick(s.Rand, 0, s.between(0, 2), s.between(13, 22))) } // before, while or after a record moves to the store
	retire()
	id := s.want(66, s.create(s.request("POST", "/v1/crawls/"+old+"/retry", nil)), 201).status().ID
	retire()
	s.remove(143, "/v1/crawls/"+old)
	s.want(29, s.api("GET", "/v1/crawls/"+old, nil), 404)
	_, own := s.finish(143, id, urls[bad:]...)
	maps.Copy(due, own)
	for _, wait := range []float64{0, 30} {
		sleep(wait)
		warc, _ := s.download(id, "?originals=true")
		x := s.request("GET", "/v1/crawls/"+id+"/wacz", nil)
		x.Crawl, x.read = id, s.readWACZ
		for name, recs := range map[string][]*Rec{"WARC": warc, "WACZ": s.recordsOf(s.want(143, s.ask(x), 200))} {
			missing := slices.DeleteFunc(slices.Clone(urls), func(url string) bool {
				return slices.ContainsFunc(recs, func(r *Rec) bool { return r.Type == "response" && r.Sum == due[url].Sum })
			})
			s.check(143, len(missing) == 0, "crawl %s is deleted, and the %s of its retry %s lacks %v", old, name, id, few(missing))
		}
	}
	s.remove(29, "/v1/crawls/"+id)
}

// secrets gives a password to a schedule, a crawl and its retry. Their name shows that the store's search can find such a word.
func (s *scene) secrets() {
	if s.storeKind == "folder" {
		return
	}
	password, name := fmt.Sprintf("%s%016x", wordMark, s.Uint64()), fmt.Sprintf("%s%016x", wordMark, s.Uint64())
	site := s.site(func(v visit) reply {
		if v.number == 9 {
			return reply{status: 501}
		}
		return chain(10)(v)
	})
	request := spec(fields{"name": name, "headers": fields{passwordHeader: password}}, site+"/p0")
	schedule := s.want(71, s.api("POST", "/v1/schedules", fields{"cron": "@yearly", "crawl": request}), 201).status().ID
	id := s.submit(68, request)
	sleep(s.between(0, 1.5))
	s.handOver(id)
	s.finish(16, id, numbered(site+"/p", 10)...)
	s.finish(66, s.want(66, s.create(s.request("POST", "/v1/crawls/"+id+"/retry", nil)), 201).status().ID, site+"/p9")
	sleep(25) // so that their records move to the store
	s.remove(71, "/v1/schedules/"+schedule)
	for _, hit := range s.web.hitsAt(site + "/") {
		s.check(68, hit.Password == password, "%v of crawl %s had the password %q", hit, hit.Crawl, hit.Password)
	}
	if _, seen := s.store.words.Load(name); !seen {
		s.history.note("no-verdict", "the name of crawl %s was seen in no upload, so its password might not be either", id)
	}
	key, seen := s.store.words.Load(password)
	s.check(144, !seen, "the password of crawl %s was uploaded in %v", id, key)
	for _, n := range s.nodes() {
		log, err := os.ReadFile(filepath.Join(s.out, n.name+".log"))
		s.check(68, err == nil && !bytes.Contains(log, []byte(password)), "the password of crawl %s is in the log of %s (%v)", id, n.name, err)
	}
}
