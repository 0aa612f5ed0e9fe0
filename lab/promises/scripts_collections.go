//go:build linux

package main

// These scripts are a library's: it gathers crawls, watches an outlet, publishes, and hands out tokens.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const publicPort = ":7780"

func (s *scene) newCollection(promise int, access string) (name, path string) {
	name = fmt.Sprint("c", s.numbers.Add(1))
	s.want(promise, s.api("POST", "/v1/collections", fields{"name": name, "access": access}), 201, 409) // An earlier copy may have made it.
	return name, "/v1/collections/" + name
}

// captures counts the lines of an answer from an index by their URLs, apart from robots.txt.
func captures(x *exchange) map[string]int {
	counts := map[string]int{}
	for text := range strings.Lines(string(x.data)) {
		var line struct{ URL string }
		if json.Unmarshal([]byte(text[max(0, strings.Index(text, "{")):]), &line); !isRobots(line.URL) {
			counts[line.URL]++
		}
	}
	return counts
}

func allBelow(site string) string { return "/cdx?matchType=prefix&url=" + url.QueryEscape(site+"/") }

// collections moves crawls in and out. The index must follow at once.
func (s *scene) collections() {
	name, path := s.newCollection(172, "private")
	site := s.site(chain(6))
	urls, members := numbered(site+"/p", 6), 0
	judge := func(after string) {
		want := map[string]int{}
		for _, u := range urls[:min(members, 1)*len(urls)] {
			want[u] = members
		}
		got := captures(s.want(172, s.api("GET", path+allBelow(site), nil), 200))
		s.check(172, maps.Equal(got, want), "after %s, %s has %d crawls and the captures %v", after, name, members, got)
		var shown struct{ Crawls int }
		s.want(172, s.api("GET", path, nil), 200).decode(&shown)
		s.check(172, shown.Crawls == members, "after %s, %s shows %d crawls of %d", after, name, shown.Crawls, members)
	}
	var ids []string
	for range 3 {
		request, later := fields{"collection": name}, s.IntN(2) == 0
		if later {
			request = nil
		}
		id := s.submit(172, spec(request, urls[0]))
		if s.finish(16, id, urls...); later {
			judge("a crawl outside it")
			s.want(172, s.api("PATCH", "/v1/crawls/"+id, fields{"collection": name}), 200)
		}
		ids, members = append(ids, id), members+1
		judge(id + " came")
	}
	for _, id := range ids {
		if sleep(s.between(0, 12)); s.IntN(2) == 0 {
			s.remove(172, "/v1/crawls/"+id)
		} else {
			s.want(172, s.api("PATCH", "/v1/crawls/"+id, fields{"collection": nil}), 200)
		}
		members--
		judge(id + " left")
	}
	s.remove(172, path)
}

// stranger returns a reader's call, which has no token and goes to the public origin.
func (s *scene) stranger(collection, path string) exchange {
	x := s.request("GET", "/"+s.tenant+"/"+collection+path, nil)
	x.bearer, x.Public = "none", true
	return x
}

func newest(page string) string { return "/29991231235959id_/" + page }

// watching crawls an outlet again and again, and deletes some runs. It lists its three latest articles, which share a logo.
func (s *scene) watching() {
	name, _ := s.newCollection(173, "public")
	var latest atomic.Int64
	site := s.site(func(v visit) reply {
		switch n := int(latest.Load()); {
		case isRobots(v.URL):
			return reply{}
		case v.path == "/":
			return page(`<img src="/logo">`, numbered("/article", n+1)[max(n-2, 0):]...)
		case strings.HasPrefix(v.path, "/article"):
			return page(v.path + `<img src="/logo"><img src="/picture` + strconv.Itoa(v.number) + `">`)
		}
		return reply{status: 200, headers: "Content-Type: image/png\r\n", body: v.path}
	})
	sent, kept := map[string]string{}, map[string][]string{} // each URL's payload, and what must replay of each run
	hasLogo := ""                                            // the run that fetched it. Once that is deleted, no crawl of the collection has it
	var logo *Rec
	logos := map[string]*Rec{} // on which each run relies. A later one does not stand in for it
	for run := 0; run < 6 && !s.closing.Load(); run++ {
		news := []string{}
		if run == 0 || s.IntN(4) > 0 {
			n := fmt.Sprint(latest.Add(int64(min(run, 1))))
			news = append(news, site+"/article"+n, site+"/picture"+n)
		}
		fetched := append([]string{site + "/"}, news...)
		if hasLogo == "" {
			fetched = append(fetched, site+"/logo")
		}
		id := s.submit(173, spec(fields{"collection": name, "only_new": fields{}, "dedup_against": "collection"}, site+"/"))
		_, pages := s.finish(173, id, fetched...)
		hasLogo, logo = cmp.Or(hasLogo, id), cmp.Or(pages[site+"/logo"], logo)
		logos[id] = logo
		for u, rec := range pages {
			sent[u] = s.web.sent(rec.Nonce).Payload
		}
		if len(kept) > 0 && s.IntN(2) == 0 {
			old := slices.Min(slices.Collect(maps.Keys(kept)))
			listed := numbered(site+"/article", int(latest.Load())+1)[max(latest.Load()-2, 0):]
			if !slices.ContainsFunc(kept[old], func(u string) bool { return slices.Contains(listed, u) }) {
				s.remove(174, "/v1/crawls/"+old)
				if delete(kept, old); old == hasLogo {
					hasLogo = ""
				}
			}
		}
		kept[id] = append(news, site+"/", site+"/logo")
		sleep(s.between(1, 15))
		for _, u := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(kept))...)))) {
			x := s.ask(s.stranger(name, newest(u)))
			s.check(174, x.Status == 200 && digest(x.data) == sent[u], "after run %d, %s in %s gives %d: %.80q", run, u, name, x.Status, x.data)
		}
		s.wantCapture(name, logos[slices.Min(slices.Collect(maps.Keys(kept)))])
	}
}

// wantCapture wants a public link to give that very capture.
func (s *scene) wantCapture(collection string, rec *Rec) {
	at, _ := time.Parse(time.RFC3339, rec.Date) // a wrong one fails the comparison
	x := s.ask(s.stranger(collection, "/"+at.Format("20060102150405")+"id_/"+rec.URL))
	given := x.header.Get("Memento-Datetime")
	s.check(174, x.Status == 200 && given == at.Format(http.TimeFormat) && digest(x.data) == s.web.sent(rec.Nonce).Payload,
		"%s of %s in %s gives %d, of %s: %.80q", rec.URL, rec.Date, collection, x.Status, given, x.data)
}

// everywhere sends a call to each coordinator at once. Any may fail to answer, but none may give another answer.
func (s *scene) everywhere(promise int, when string, x exchange, want int) {
	var calls sync.WaitGroup
	for at := range s.apis() {
		x := x
		x.At = at
		calls.Go(func() {
			got := s.send(x)
			s.check(promise, got.Status == want || got.Status == 0 || got.Status == 503, "%s, %v: %s got %d, and not %d", when, &got.Call, x.Path, got.Status, want)
		})
	}
	calls.Wait()
	s.want(promise, s.ask(x), want)
}

// publishing opens a collection, takes a page down, and closes it again.
func (s *scene) publishing() {
	name, path := s.newCollection(175, "private")
	open, signedIn := s.site(chain(3)), s.site(chain(1))
	withheld := s.submit(175, spec(fields{"collection": name, "headers": fields{passwordHeader: "secret"}}, signedIn+"/p0"))
	s.finish(16, s.submit(175, spec(fields{"collection": name}, open+"/p0")), numbered(open+"/p", 3)...)
	s.finish(16, withheld, signedIn+"/p0")
	read := func(promise int, when, page string, want int) {
		s.everywhere(promise, when, s.stranger(name, newest(page)), want)
	}

	read(175, "while it is private", open+"/p0", 404)
	s.want(175, s.api("PATCH", path, fields{"access": "public"}), 200)
	read(175, "once it is public", open+"/p0", 200)
	read(175, "before its release", signedIn+"/p0", 404)
	s.want(175, s.api("POST", "/v1/crawls/"+withheld+"/release", nil), 200, 204)
	read(175, "after its release", signedIn+"/p0", 200)

	block := s.want(176, s.api("POST", "/v1/blocks", fields{"url": open + "/p1"}), 201).status().ID
	for range 4 {
		read(176, "under a block", open+"/p1", 451)
		listed := captures(s.want(176, s.ask(s.stranger(name, allBelow(open))), 200))
		s.check(176, maps.Equal(listed, map[string]int{open + "/p0": 1, open + "/p2": 1}), "under a block of /p1, %s lists %v", name, listed)
		sleep(s.between(0, 8))
	}
	s.remove(176, "/v1/blocks/"+block)
	read(176, "after the block", open+"/p1", 200)
	s.want(175, s.api("PATCH", path, fields{"access": "private"}), 200)
	for range 3 {
		read(175, "once it is private again", open+"/p0", 404)
		sleep(s.between(0, 8))
	}
}

// roles has a reader and a curator try what they may not, and then revokes their tokens.
func (s *scene) roles() {
	site := s.site(chain(2))
	id := s.submit(177, spec(nil, site+"/p0"))
	s.finish(16, id, numbered(site+"/p", 2)...)
	for role, mayChange := range map[string]int{"reader": 403, "curator": 200} {
		var token struct{ ID, Token string }
		s.want(177, s.api("POST", "/v1/tokens", fields{"name": fmt.Sprint(role, s.numbers.Add(1)), "role": role}), 201).decode(&token)
		with := func(method, path string, content any) exchange {
			x := s.request(method, path, content)
			x.bearer = token.Token
			return x
		}
		s.everywhere(177, "with a new token", with("GET", "/v1/crawls/"+id, nil), 200)
		s.want(177, s.ask(with("PATCH", "/v1/crawls/"+id, fields{"name": role})), mayChange)
		s.want(177, s.ask(with("DELETE", "/v1/crawls/"+id, nil)), 403)
		s.want(177, s.ask(with("POST", "/v1/collections", fields{"name": role, "access": "public"})), 403)
		s.want(177, s.ask(with("POST", "/v1/tokens", fields{"name": "more", "role": "admin"})), 403)
		s.remove(177, "/v1/tokens/"+token.ID)
		for range 4 {
			s.everywhere(177, "with a deleted token", with("GET", "/v1/crawls/"+id, nil), 401)
			sleep(s.between(0, 8))
		}
	}
}
