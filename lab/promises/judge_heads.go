//go:build linux

package main

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// headsPerFailure is how many HEADs a host may get for each GET that fails there. A fault allows as
// many, since it can break a request unseen, or lose what the last HEADs showed.
const headsPerFailure = 2

// After markedAfter seconds of trouble, a HEAD may have a mark in its URL, to pass a cache: see docs/site-owners.md.
const markedAfter = 60

var markedQuery, markedPath = regexp.MustCompile(`[?&]fairshare-check=\w+$`), regexp.MustCompile(`/fairshare-check-\w+$`)

func (h *Hit) failed() bool { return h.Gone || h.Status < 0 || h.Status >= 500 }

func (h *Hit) marked() bool { return markedQuery.MatchString(h.URL) || markedPath.MatchString(h.URL) }

// markIsDue reports whether a crawl's other requests, in order of time, call for its marked HEAD. One page of the host must have been seen
// to fail for a minute, the host's latest page must have failed, and that failure must have marks left. No fault excuses a mark.
func markIsDue(mark *Hit, hits []*Hit) bool {
	failingSince, left := map[string]float64{}, 0
	for _, h := range hits {
		switch {
		case h == mark || h.T0 > mark.T0 || h.Crawl != mark.Crawl || hostOf(h.URL) != hostOf(mark.URL):
		case h.URL == mark.URL:
			return false
		case h.marked():
			left--
		case h.Head || strings.HasSuffix(h.URL, "/robots.txt"):
		case h.failed():
			failingSince[h.URL], left = cmp.Or(failingSince[h.URL], h.T0), headsPerFailure
		default:
			delete(failingSince, h.URL)
			left = 0
		}
	}
	return left > 0 && slices.Min(slices.Collect(maps.Values(failingSince)))+markedAfter <= mark.T0
}

// judgeHeads wants each HEAD to be for a URL that the crawl has been served or that is marked, and HEADs to be rare.
// They are no refetches, but count as requests in every other check.
func (j *judge) judgeHeads(c *life) {
	served, allowed := map[string]bool{}, map[string]int{}
	for _, hit := range c.hits {
		host := hostOf(hit.URL)
		if !hit.Head {
			served[hit.URL] = served[hit.URL] || hit.Status == 200
			if hit.failed() {
				allowed[host] += headsPerFailure
			}
			continue
		}
		faults := 0
		for _, f := range j.Faults {
			if f.T0 < hit.T0 && f.T1 > c.born {
				faults++
			}
		}
		allowed[host]--
		if hit.marked() {
			j.check(3, markIsDue(hit, c.hits), "%v sent a marked HEAD, %v, twice or without a minute of trouble", c, hit)
		}
		j.check(3, served[markedQuery.ReplaceAllString(hit.URL, "")] || markedPath.MatchString(hit.URL), "%v sent a HEAD, %v, for a URL that it had not been served", c, hit)
		j.check(3, allowed[host]+headsPerFailure*faults >= 0, "%v sent a HEAD, %v, which no failure called for", c, hit)
	}
}
