//go:build linux

package main

// This script is the only one with the default politeness, under which embeds get short rests.

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

const (
	fullRest, leastRest = 1.0, 0.03 // seconds
	newsHosts           = "news-"
	newsFiles           = 20 // on each page
)

// news has one or two crawls save an outlet's articles. Some outlets refuse one picture at first.
func (s *scene) news() {
	articles, refused := 1+s.IntN(3), -1
	if s.IntN(3) == 0 {
		refused = articles*newsFiles - 5
	}
	site := s.site(func(v visit) reply {
		switch {
		case isRobots(v.URL):
			return reply{}
		case strings.HasPrefix(v.path, "/picture") && v.number == refused && v.first:
			return reply{status: 503}
		case strings.HasPrefix(v.path, "/picture"):
			return reply{status: 200, headers: "Content-Type: image/png\r\n", body: v.path, takes: []float64{0.001, 0.02, 0.005, 0.06}[v.number%4]}
		}
		r := page(v.path, numbered("/p", articles)...)
		for i := range newsFiles {
			r.body += `<img src="/picture` + strconv.Itoa(v.number*newsFiles+i) + `">`
		}
		r.takes = 0.1
		return r
	})
	ids := []string{s.submit(21, fields{"seeds": []string{site + "/p0"}})}
	if s.IntN(2) == 0 && refused < 0 {
		sleep(s.between(0, 3))
		ids = append(ids, s.submit(21, fields{"seeds": []string{site + "/p0"}}))
	}
	if s.IntN(2) == 0 {
		sleep(s.between(0, 3))
		s.handOver(ids[0])
	}
	for _, id := range ids {
		c, _ := s.finish(16, id, slices.Concat(numbered(site+"/p", articles), numbered(site+"/picture", articles*newsFiles))...)
		s.check(67, len(c.Warnings) == 0, "crawl %s lacks nothing, and warns %v", id, c.warnings())
	}
}

// judgeRests holds all the crawls of each outlet together to one connection's rests.
func (j *judge) judgeRests() {
	var quick, all int
	hosts := groupBy(slices.DeleteFunc(slices.Clone(j.Hits), func(h *Hit) bool { return !strings.HasPrefix(hostOf(h.URL), newsHosts) }), byHost)
	for _, host := range slices.Sorted(maps.Keys(hosts)) {
		var last, lastPage *Hit
		wary := false
		for _, hit := range sortedBy(hosts[host], func(h *Hit) float64 { return h.T0 }) {
			if j.late(hit) {
				continue
			}
			isPage := !isRobots(hit.URL) && !strings.Contains(hit.URL, "/picture")
			if last != nil {
				rested, rest := hit.T0-j.heldUntil(last, hit), min(max(3*(last.T1-last.T0), leastRest), fullRest)
				if last.Gone || wary {
					rest = fullRest
				}
				j.check(161, rested >= rest-tolerance, "%v came %.3f s after %v, which asks for %.3f s (gone: %v; refused before: %v)", hit, rested, last, rest, last.Gone, wary)
				if all++; rested < fullRest/2 {
					quick++
				}
			}
			if isPage && lastPage != nil {
				rested := hit.T0 - j.heldUntil(lastPage, hit)
				j.check(161, rested >= fullRest-tolerance, "%v came %.3f s after the page %v", hit, rested, lastPage)
			}
			if last = hit; isPage {
				lastPage = hit
			}
			// As with Retry-After, a worker that dies or is cut off may not get to pass the word on.
			wary = wary || hit.Status == 503 && !hit.Gone && j.undisturbed(hit.T1-5, hit.T1+obeyWithin)
		}
	}
	if all > 0 {
		j.check(162, 2*quick > all, "only %d of %d rests at the outlets were short", quick, all)
		j.figure("%d of %d rests at news outlets were short", quick, all)
	}
}
