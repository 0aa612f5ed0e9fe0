//go:build linux

package main

// These scripts judge what single calls promise: refusals, keys, filters and narrow tokens.

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"
)

// listed follows a list of crawls to its end.
func (s *scene) listed(promise int, query string) (crawls []status) {
	for cursor := ""; ; {
		var list struct {
			Crawls []status
			Next   string
		}
		s.want(promise, s.api("GET", "/v1/crawls?"+query+cursor, nil), 200).decode(&list)
		if crawls, cursor = append(crawls, list.Crawls...), "&cursor="+list.Next; list.Next == "" {
			return crawls
		}
	}
}

// calls takes a crawl from a table of seeds to its cancellation, with a wrong or a late call at each step.
func (s *scene) calls() {
	site, name := s.site(chain(5000)), fmt.Sprintf("crawl-%d-of-calls", s.numbers.Add(1))
	upload := s.request("POST", "/v1/seed-lists", []byte("\ufeffTitle,Address\nThe site,"+site+"/p0\n"))
	var list, again struct {
		ID    string
		Seeds int
		Notes []string
	}
	s.want(151, s.ask(upload), 201).decode(&list)
	s.check(151, list.Seeds == 1 && len(list.Notes) > 0, "a table with a heading and one seed was read as %+v", list)
	id := s.submit(151, spec(fields{"name": name, "seed_list": list.ID, "politeness": fields{"delay_ms": 500}}))
	path := "/v1/crawls/" + id
	saves := func(least int64) {
		s.must(12, s.until(func() bool { return s.api("GET", path, nil).status().Progress.Saved >= least }), "crawl %s does not reach %d pages", id, least)
	}
	for _, wrong := range []string{"/v1/crawls", path, path + "/partitions", "/v1/schedules", "/v1/collections", "/v1/me"} {
		s.want(152, s.api("GET", wrong+"?colour=red", nil), 422)
	}
	s.want(123, s.api("GET", "/v1/crawls?cursor=%21", nil), 422)
	s.want(114, s.api("PATCH", path, fields{"scope": fields{"exclude": []string{"/first"}, "exclude_was": []string{}}}), 200)
	s.want(114, s.api("PATCH", path, fields{"scope": fields{"exclude": []string{"/second"}, "exclude_was": []string{}}}), 409)

	saves(1)
	early := s.want(30, s.api("GET", path+"/cdxj", nil), 200)
	saves(int64(bytes.Count(early.data, []byte("\n"))) + 2)
	fixed := early.header.Get("Content-Location")
	s.must(118, strings.HasPrefix(fixed, path), "an index of the running crawl %s has the Content-Location %q", id, fixed)
	s.check(118, bytes.Equal(s.want(118, s.api("GET", fixed, nil), 200).data, early.data), "%s has changed", fixed)

	var reading struct{ Token string }
	s.want(153, s.api("POST", path+"/read-token", nil), 200, 201).decode(&reading)
	try := func(method, path string, statuses ...int) {
		x := s.request(method, path, nil)
		x.bearer = reading.Token
		s.want(153, s.ask(x), statuses...)
	}
	try("GET", path+"/warc", 200)
	try("GET", path+allBelow(site), 200)
	for _, closed := range []string{path, path + "/log", "/v1/crawls", "/wasapi/v1/webdata"} {
		try("GET", closed, 401, 403, 404)
	}
	try("POST", path+"/cancel", 401, 403, 404)

	s.tidy()
	sleep(pick(s.Rand, 0, s.between(13, 22))) // before, while or after its record moves to the store
	found := s.listed(152, "name="+strings.ToUpper(name))
	s.must(152, len(found) == 1 && found[0].ID == id, "a search for the name of crawl %s finds %d crawls", id, len(found))
	s.check(114, slices.Equal(found[0].Scope.Exclude, []string{"/first"}), "crawl %s excludes %v", id, found[0].Scope.Exclude)
	s.want(154, s.ask(upload), 201).decode(&again)
	s.check(154, again.ID == list.ID, "one key made the seed lists %s and %s", list.ID, again.ID)
	s.remove(61, "/v1/seed-lists/"+list.ID)
}

// pausing lets a paused schedule miss a minute, and then gives it another site and resumes it.
func (s *scene) pausing() {
	old, site, since := s.site(chain(2)), s.site(chain(2)), now()
	defer func() { s.history.add(Event{Span: &Span{s.tenant, since, now()}}) }()
	id := s.want(71, s.api("POST", "/v1/schedules", fields{"cron": "0 0 29 2 *", "crawl": spec(nil, old+"/p0")}), 201).status().ID
	path := "/v1/schedules/" + id
	defer s.remove(71, path)
	s.want(181, s.api("PATCH", path, fields{"paused": true}), 200)
	s.want(181, s.api("PATCH", path, fields{"cron": "* * * * *"}), 200)
	time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(65 * time.Second)))
	s.must(181, len(s.listed(181, "schedule="+id)) == 0, "the schedule %s is paused, and has made a run", id)
	if s.closing.Load() {
		return
	}
	s.want(181, s.api("PATCH", path, fields{"paused": false, "crawl": fields{"seeds": []string{site + "/p0"}}}), 200)
	var runs []status
	s.must(181, s.until(func() bool { sleep(3); runs = s.listed(181, "schedule="+id); return len(runs) > 0 }), "the schedule %s is resumed, and makes no run", id)
	s.want(181, s.api("PATCH", path, fields{"paused": true}), 200)
	c, _ := s.finish(181, runs[0].ID, numbered(site+"/p", 2)...)
	s.check(181, c.Politeness.Delay == 100, "a change of its seeds has given the schedule %s a delay of %d ms", id, c.Politeness.Delay)
}
