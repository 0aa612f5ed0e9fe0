package faulttest

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/long"
)

// What a site does during an outage, apart from answering with a status.
const (
	resets = 0
	hangs  = -1 // until the outage is over, and then it resets
)

// A siteOutage is a time for which all of a site's hosts fail every request.
type siteOutage struct {
	interval
	status    int
	pagesOnly bool // robots.txt is still served
}

func (o *siteOutage) responds() bool { return o.status > 0 }

func (s *site) outageAt(now time.Duration, robots bool) *siteOutage {
	for i, o := range s.outages {
		if o.from <= now && now < o.to && !(robots && o.pagesOnly) {
			return &s.outages[i]
		}
	}
	return nil
}

// The judge demands every page, as its site serves it when it is well.
func TestNoPageIsLostToOutagesOfSitesAmidAStormOfFaults(t *testing.T) {
	t.Parallel()
	addOutages := func(r *run) {
		d := r.dice.split()
		for _, s := range r.web.sites {
			// Together they stay within the patience for a seed's host that has never answered.
			for range 2 {
				from := max(0, d.between(-5*second, stormTime))
				length := pick(d, second, 15*second, 55*second)
				s.outages = append(s.outages, siteOutage{interval: interval{from, from + length}, status: pick(d, resets, hangs, 429, 500, 503)})
			}
		}
		for _, u := range r.users {
			for n := 1; n < u.site.hosts; n++ {
				u.spec.Seeds = append(u.spec.Seeds, u.site.url(n))
			}
		}
	}
	forSeeds(t, seeds(t)/2, addOutages, func(r *run, d *dice) { r.storm(d, stormFaults()) })
}

// Each host then has only its last few pages pending, and robots.txt is all that answers.
func TestNoPageIsLostWhileSitesServeOnlyRobotsFilesAmidAStormOfFaults(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	addOutages := func(r *run) {
		d := r.dice.split()
		for _, s := range r.web.sites[1:] {
			s.pages, s.large = 3+d.below(8), -1
			s.atLastPage = &siteOutage{interval: interval{0, d.between(20*second, 55*second)}, status: pick(d, resets, 429, 500, 503), pagesOnly: true}
		}
	}
	forSeeds(t, seeds(t)/2, addOutages, func(r *run, d *dice) { r.storm(d, stormFaults()) })
}
