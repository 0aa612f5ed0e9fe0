//go:build linux

package main

// This script searches the text of a site that changes.

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
)

type found struct {
	Total     int
	Unindexed int `json:"unindexed_crawls"`
	Hits      []struct{ URL string }
}

func (f found) urls() (urls []string) {
	for _, hit := range f.Hits {
		urls = append(urls, hit.URL)
	}
	return slices.Sorted(slices.Values(urls))
}

// search crawls six pages twice, of which the first changes in between. It then blocks a page, moves one crawl away and deletes the other.
func (s *scene) search() {
	name, path := s.newCollection(203, "private")
	word := fmt.Sprintf("word%x", s.Uint64())
	var changed atomic.Bool
	site := s.site(func(v visit) reply {
		if !strings.HasPrefix(v.path, "/p") {
			return reply{}
		} else if v.number == 0 && changed.Load() {
			return page(word+" says something else ", numbered("/p", 6)...)
		}
		return page(fmt.Sprint(word, " says number", v.number, " "), numbered("/p", 6)...)
	})
	urls := numbered(site+"/p", 6)
	// judge lets an answer lack hits while it says that a crawl is unindexed. It may never have too many.
	judge := func(promise int, after, query string, want ...string) {
		slices.Sort(want)
		var got found
		indexed := s.until(func() bool {
			got = found{}
			s.want(promise, s.api("GET", path+"/search?limit=100&q="+url.QueryEscape(query), nil), 200).decode(&got)
			extra := slices.DeleteFunc(got.urls(), func(u string) bool { return slices.Contains(want, u) })
			s.must(promise, len(extra) == 0 && got.Total <= len(want), "after %s, %s in %s finds %d hits %v, and should find %v", after, query, name, got.Total, got.urls(), want)
			return got.Unindexed == 0
		})
		s.must(203, indexed, "after %s, %s still has %d unindexed crawls", after, name, got.Unindexed)
		s.check(203, got.Total == len(want) && slices.Equal(got.urls(), want), "after %s, %s in %s finds %d hits %v, and should find %v", after, query, name, got.Total, got.urls(), want)
	}
	crawl := func() string {
		id := s.submit(203, spec(fields{"collection": name}, urls[0]))
		s.finish(16, id, urls...)
		return id
	}

	first := crawl()
	judge(203, "one crawl", word, urls...)
	judge(203, "one crawl", `"`+word+` says number3"`, urls[3])
	changed.Store(true)
	second := crawl()
	judge(203, "two crawls", word, append(urls[:1:1], urls...)...)
	judge(203, "two crawls", word+" else", urls[0])

	s.want(204, s.ask(s.stranger(name, "/search?q="+word)), 404)
	foreign := s.request("GET", "/v1/search?q="+word, nil)
	foreign.As = stranger
	var theirs found
	s.want(204, s.ask(foreign), 200).decode(&theirs)
	s.check(204, theirs.Total+len(theirs.Hits) == 0, "another tenant finds %v", theirs.urls())

	block := s.want(176, s.api("POST", "/v1/blocks", fields{"url": urls[5]}), 201).status().ID
	judge(204, "a block", word, append(urls[:1:1], urls[:5]...)...)
	s.remove(176, "/v1/blocks/"+block)
	sleep(pick(s.Rand, 0, s.between(13, 22)))
	s.want(172, s.api("PATCH", "/v1/crawls/"+second, fields{"collection": nil}), 200)
	judge(204, "a move", word+" else")
	judge(204, "a move", word, urls...)
	s.remove(29, "/v1/crawls/"+first)
	judge(204, "a deletion", word)
	s.remove(29, "/v1/crawls/"+second)
	s.remove(172, path)
}
