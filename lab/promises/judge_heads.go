//go:build linux

package main

// headsPerFailure is how many HEADs a host may get for each GET that fails there. A fault allows as
// many, since it can break a request unseen, or lose what the last HEADs showed.
const headsPerFailure = 2

// judgeHeads wants each HEAD to be for a URL that the crawl has been served, and HEADs to be rare.
// They are no refetches, but count as requests in every other check.
func (j *judge) judgeHeads(c *life) {
	served, allowed := map[string]bool{}, map[string]int{}
	for _, hit := range c.hits {
		host := hostOf(hit.URL)
		if !hit.Head {
			served[hit.URL] = served[hit.URL] || hit.Status == 200
			if hit.Gone || hit.Status < 0 || hit.Status >= 500 {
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
		j.check(3, served[hit.URL], "%v sent a HEAD, %v, for a URL that it had not been served", c, hit)
		j.check(3, allowed[host]+headsPerFailure*faults >= 0, "%v sent a HEAD, %v, which no failure called for", c, hit)
	}
}
