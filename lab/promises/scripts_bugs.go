//go:build linux

package main

// These scripts play the requests and the sites that lay behind earlier bugs.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

type webdata struct {
	Next  string
	Files []struct{ Filename, Crawl string }
}

// next is the path of the next page, which any coordinator must serve, or empty after the last.
func (list webdata) next() string {
	if next, err := url.Parse(list.Next); err == nil && list.Next != "" {
		return next.RequestURI()
	}
	return ""
}

// sealed waits until WASAPI lists a file of an ended crawl.
func (s *scene) sealed(id string) (name string) {
	var list webdata
	s.must(47, s.until(func() bool {
		json.Unmarshal(s.want(47, s.api("GET", "/wasapi/v1/webdata?crawl="+id, nil), 200).data, &list)
		return len(list.Files) > 0
	}), "crawl %s has ended, and WASAPI lists no file of it", id)
	return list.Files[0].Filename
}

// wasapiPages follows `next` from coordinator to coordinator, and meanwhile deletes crawls that it has passed.
func (s *scene) wasapiPages() {
	var ids []string
	for range 7 {
		ids = append(ids, s.submit(21, spec(nil, s.site(chain(1))+"/p0")))
	}
	for _, id := range ids {
		s.await(12, id, "finished")
	}
	var due []string
	for _, id := range ids {
		due = append(due, s.sealed(id))
	}
	sleep(pick(s.Rand, 0, s.between(8, 20)))
	const first = "/wasapi/v1/webdata?page_size=2"
	for path := first; path != ""; {
		var list webdata
		json.Unmarshal(s.want(81, s.api("GET", path, nil), 200).data, &list)
		for i, file := range list.Files {
			if due = slices.DeleteFunc(due, func(name string) bool { return name == file.Filename }); i == 0 {
				s.remove(29, "/v1/crawls/"+file.Crawl)
			}
		}
		path = list.next()
		s.api("GET", first, nil) // another program with the same token
	}
	s.check(81, len(due) == 0, "a walk through WASAPI's pages ended without an error, and without %v", due)
	for _, id := range ids {
		s.remove(29, "/v1/crawls/"+id)
	}
}

// damage flips a bit of a sealed file, and later puts the file back, unless the replica has done so.
func (s *scene) damage() {
	if s.storeKind == "folder" {
		return
	}
	site := s.site(chain(20))
	id := s.submit(21, spec(nil, site+"/p0"))
	s.finish(16, id, numbered(site+"/p", 20)...)
	_, sound := s.download(id, "")
	key, where := "warc/"+id+"/"+s.sealed(id), s.between(0.3, 0.9)
	sleep(pick(s.Rand, 0, 20.0))
	file := s.store.content(key)
	s.must(47, s.store.flip(key, where), "WASAPI lists %s, which the store lacks", key)
	s.wantNoWrongByte(id, key, sound)
	s.store.set(key, file)
	_, mended := s.download(id, "")
	s.check(55, bytes.Equal(mended, sound), "crawl %s has other bytes than before %s was damaged and restored", id, key)
	s.remove(29, "/v1/crawls/"+id)
}

// wantNoWrongByte downloads a damaged crawl at each coordinator. That may break off.
func (s *scene) wantNoWrongByte(id, key string, sound []byte) {
	for at := range 3 {
		x := s.request("GET", "/v1/crawls/"+id+"/warc", nil)
		x.Op, x.At = "scene-damaged", at
		answer := s.send(x)
		s.check(55, !answer.ok() || bytes.Equal(answer.data, sound), "%v of crawl %s, with %s damaged, ended without an error and has other bytes", &answer.Call, id, key)
		s.check(55, answer.Status != 200 || bytes.HasPrefix(sound, answer.data), "%v of crawl %s, with %s damaged, gave a wrong byte before it broke", &answer.Call, id, key)
	}
}

// fatPatterns queues crawls whose patterns are near and beyond what is accepted. Each must be refused, or run.
func (s *scene) fatPatterns() {
	site := s.site(chain(12))
	ids := []string{s.submit(21, spec(fields{"politeness": fields{"delay_ms": 400}}, site+"/p0"))}
	empty := fields{"scope": fields{"exclude": []string{""}}}
	refused := s.api("PATCH", "/v1/crawls/"+ids[0], empty)
	s.check(94, refused.Status == 422 || refused.Status == 409, "a PATCH of crawl %s that excludes the empty pattern got %d", ids[0], refused.Status)
	for _, size := range []struct {
		count  int
		filler string
	}{{12, "x"}, {12, "x"}, {2, "<"}, {240, "<"}, {240, "<"}} {
		var patterns []string
		for i := range size.count {
			patterns = append(patterns, fmt.Sprint(i, strings.Repeat(size.filler, 4000)))
		}
		var text bytes.Buffer
		encoder := json.NewEncoder(&text)
		encoder.SetEscapeHTML(false) // which the ledger may do, and so store six times as much
		encoder.Encode(spec(fields{"scope": fields{"exclude": patterns}}, site+"/p11"))
		x := s.request("POST", "/v1/crawls", text.Bytes())
		x.headers = map[string]string{"Content-Type": "application/json"}
		if made := s.want(94, s.create(x), 201, 413, 422); made.Status == 201 {
			ids = append(ids, made.status().ID)
		}
	}
	for _, id := range ids[1:] {
		s.finish(94, id, site+"/p11")
		s.remove(29, "/v1/crawls/"+id)
	}
	s.await(94, ids[0], "finished")
}

// leftovers has a site that sends one tenant a second response, just when another's request comes on that connection.
func (s *scene) leftovers() {
	var changed atomic.Pointer[float64]
	leftover := page("This is for the first tenant alone.")
	site := s.site(func(v visit) reply {
		if at := changed.Load(); at != nil && v.previous != nil && v.previous.T0 < *at {
			return leftover
		} else if isRobots(v.URL) {
			return reply{}
		}
		return page(v.path)
	})
	for _, s.tenant = range []string{s.tenant, stranger} {
		var ids []string
		urls := numbered(site+"/"+s.tenant, 4)
		for _, url := range urls {
			ids = append(ids, s.submit(21, spec(nil, url)))
		}
		for i, id := range ids {
			s.finish(16, id, urls[i])
		}
		if at := now(); changed.Load() == nil {
			changed.Store(&at)
		}
	}
	for _, hit := range s.web.hitsAt(site + "/") {
		s.check(98, hit.Payload != digest([]byte(leftover.body)), "%v of crawl %s was answered with what the site had left for another tenant", hit, hit.Crawl)
	}
}

// roughSites are well, but each does something that HTTP allows, or breaks a response once.
func (s *scene) roughSites() {
	const pages = 25
	manners := []func(v visit, r *reply){
		func(_ visit, r *reply) { r.hangUp = true },
		func(_ visit, r *reply) { r.extra = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nextra" },
		func(v visit, r *reply) {
			if v.first && v.number%10 == 3 {
				r.raw = "Transfer-Encoding: chunked\r\n\r\n5\r\n<html\r\nnot a chunk\r\n"
			}
		},
		func(v visit, r *reply) {
			if v.first && isRobots(v.URL) {
				*r = reply{status: 200, raw: pick(s.random(uint64(v.Nonce)).Rand, "Content-Length: 32\r\n\r\nUser-agent: *\n", "Transfer-Encoding: chunked\r\n\r\ne\r\nUser-agent: *\n\r\nnot a chunk\r\n")}
			} else if r.status != 0 {
				r.body += `<a href="/secret">link</a>`
			}
		},
	}
	var ids, sites []string
	for _, manner := range manners {
		site := s.site(func(v visit) reply {
			r := chain(pages)(v)
			if r.status != 0 || isRobots(v.URL) && v.first {
				manner(v, &r)
			}
			return r
		})
		ids, sites = append(ids, s.submit(21, spec(fields{"politeness": fields{"delay_ms": 10}}, site+"/p0"))), append(sites, site)
	}
	odd := s.site(func(v visit) reply {
		if v.path == "/odd" {
			return redirect("http://a\u2260b." + hostOf(v.URL) + "/target")
		}
		return chain(pages)(v)
	})
	id := s.submit(21, spec(nil, odd+"/odd", odd+"/p0"))
	sleep(s.between(1, 2.5))
	s.handOver(id)
	var all sync.WaitGroup // so that one breach hides no other
	for i, id := range ids {
		all.Go(func() {
			_, saved := s.finish(99, id, numbered(sites[i]+"/p", pages)...)
			for url, rec := range saved {
				s.check(99, !rec.Truncated, "crawl %s has %s cut short, which broke only once", id, url)
			}
		})
		all.Wait()
	}
	_, saved := s.finish(99, id)
	s.check(99, saved[fmt.Sprint(odd, "/p", pages-1)] != nil, "crawl %s lacks the last page of %s", id, odd)
}

// tinyOutage is a site whose pages all fail for 25 s, when only one is pending, and whose robots.txt stays up.
func (s *scene) tinyOutage() {
	var began atomic.Pointer[float64]
	harm, from := pick(s.Rand, 500, 503, 429), 1+s.IntN(3)
	site := s.site(func(v visit) reply {
		if at := v.T0; v.number == from {
			began.CompareAndSwap(nil, &at)
		}
		if at := began.Load(); at != nil && v.T0 < *at+25 && !isRobots(v.URL) {
			return reply{status: harm}
		}
		return chain(5)(v)
	})
	id := s.submit(21, spec(nil, site+"/p0"))
	s.finish(84, id, numbered(site+"/p", 5)...)
}

// ignoreRobots asks for a minute between requests, and links to forbidden pages once a PATCH has told the crawl to ignore robots.txt.
func (s *scene) ignoreRobots() {
	var told atomic.Bool
	site := s.site(func(v visit) reply {
		if isRobots(v.URL) {
			return reply{status: 200, body: "User-agent: *\nDisallow: /secret\nCrawl-delay: 60\n"}
		} else if told.Load() {
			return page(v.path, numbered("/secret", 2)...)
		}
		return chain(5000)(v)
	})
	id := s.submit(21, spec(fields{"politeness": fields{"delay_ms": 300}}, site+"/p0"))
	sleep(s.between(1, 4))
	s.want(26, s.api("PATCH", "/v1/crawls/"+id, fields{"politeness": fields{"robots": "ignore"}}), 200)
	sleep(obeyWithin + 1)
	told.Store(true)
	_, pages := s.finish(12, id)
	a, b := pages[site+"/secret0"], pages[site+"/secret1"]
	s.must(26, a != nil && b != nil, "crawl %s was told to ignore robots.txt, and then left out a link that it forbids", id)
	gap := math.Abs(s.web.sent(a.Nonce).T0 - s.web.sent(b.Nonce).T0)
	s.check(26, gap < 59, "crawl %s was told to ignore robots.txt, and then rested for %.0f s", id, gap)
}
