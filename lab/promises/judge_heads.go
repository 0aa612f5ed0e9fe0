//go:build linux

package main

import "regexp"

// headsPerFailure is how many HEADs a host may get for each GET that fails there. A fault allows as
// many, since it can break a request unseen, or lose what the last HEADs showed.
const headsPerFailure = 2

// After markedAfter seconds of trouble, a HEAD may have a mark in its URL, to pass a cache: see docs/site-owners.md.
const markedAfter = 60

var markedQuery, markedPath = regexp.MustCompile(`[?&]fairshare-check=\w+$`), regexp.MustCompile(`/fairshare-check-\w+$`)

func (h *Hit) failed() bool { return h.Gone || h.Status < 0 || h.Status >= 500 }

// judgeHeads wants each HEAD to be for a URL that the crawl has been served or that is marked, and HEADs to be rare.
// They are no refetches, but count as requests in every other check.
func (j *judge) judgeHeads(c *life) {
	served, allowed := map[string]bool{}, map[string]int{}
	troubled, marks := map[string]float64{}, map[string]bool{} // the former has each host's first failure
	for _, hit := range c.hits {
		host := hostOf(hit.URL)
		if !hit.Head {
			served[hit.URL] = served[hit.URL] || hit.Status == 200
			if hit.failed() {
				allowed[host] += headsPerFailure
				if troubled[host] == 0 {
					troubled[host] = hit.T0
				}
			}
			continue
		}
		faults, lasting := 0, troubled[host] > 0 && hit.T0 >= troubled[host]+markedAfter
		for _, f := range j.Faults {
			if f.T0 < hit.T0 && f.T1 > c.born {
				faults++
				lasting = lasting || hit.T0 >= max(f.T0, c.born)+markedAfter
			}
		}
		allowed[host]--
		plain := markedQuery.ReplaceAllString(hit.URL, "")
		if plain != hit.URL || markedPath.MatchString(hit.URL) {
			j.check(3, lasting && !marks[hit.URL], "%v sent a marked HEAD, %v, twice or before a minute of trouble", c, hit)
			marks[hit.URL] = true
		}
		j.check(3, served[plain] || markedPath.MatchString(hit.URL), "%v sent a HEAD, %v, for a URL that it had not been served", c, hit)
		j.check(3, allowed[host]+headsPerFailure*faults >= 0, "%v sent a HEAD, %v, which no failure called for", c, hit)
	}
}
