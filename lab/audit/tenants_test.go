package audit

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

func TestATenantsCrawlsAreOwedNoMoreThanItsTotalWeight(t *testing.T) {
	a := &auditor{Run: &record.Run{}}
	a.Workload.Tenants.Count, a.Workload.Tenants.TotalWeight = 3, 4
	claims := []claim{
		{tenant: 0, weight: 100, demand: 1000, part: 10}, {tenant: 0, weight: 300, demand: 1000, part: 30},
		{tenant: 1, weight: 900, demand: 5, part: 5}, {tenant: 1, weight: 1, demand: 1000, part: 10}, // under its total, since one wants little
		{tenant: 2, weight: 2, demand: 1000, part: 20},
	}
	want := map[[2]float64]bool{}
	for _, c := range claims {
		want[[2]float64{float64(c.tenant), c.part}] = true
	}
	a.divide(claims, 75)
	for _, c := range claims {
		if !want[[2]float64{float64(c.tenant), math.Round(100*c.part) / 100}] {
			t.Errorf("a crawl of tenant %d is owed %.2f", c.tenant, c.part)
		}
	}
}

// The victim has a weight of 20, and each of the attack's 20 crawls a weight of 1. So of 10 slots it is owed 5, and they a quarter each.
func TestAnAttacksCrawlsAreOwedTheirSharesAndNoMore(t *testing.T) {
	const duration, attackers = 330 * time.Second, 20
	for name, test := range map[string]struct {
		victimSlots, busyCrawls int
		period                  time.Duration // of each busy crawl's requests, which take a second
		want                    float64
	}{
		"all get their shares":                 {5, attackers, 4 * time.Second, 1},
		"they take a slot of the victim's":     {4, attackers, 10 * time.Second / 3, 0.8},
		"five take the shares of fifteen idle": {5, 5, time.Second, 5.0 / 8},
	} {
		m := newModel(10, duration)
		m.Workload.Tenants = workload.Tenants{Count: 1, Attacker: "lifted"}
		m.submit(workload.Crawl{Site: web.Site{Name: "victim", LatencyMS: 1000}, Terms: workload.Terms{Weight: 20, Connections: 64}, Background: true, IgnoreRobots: true})
		m.occupy(test.victimSlots, 0, duration, new(int64))
		m.Attacks, m.Workload.Attacks = []*record.Attack{{}}, []workload.Attack{{Group: "none"}}
		for n := range attackers {
			id, period := fmt.Sprint("attacker", n), test.period
			if n >= test.busyCrawls {
				period = duration - 10*time.Second
			}
			m.Attacks[0].Crawls, m.Log.Crawls = append(m.Attacks[0].Crawls, id), append(m.Log.Crawls, id)
			for at := time.Duration(n%4) * time.Second; at < duration; at += period {
				m.Log.Requests = append(m.Log.Requests, web.Request{Start: at, End: at + time.Second, Crawl: uint32(n + 1)})
			}
		}
		if got := Judge(&m.Run).Share5m.Least; math.Abs(got-test.want) > 0.02 {
			t.Errorf("%s: the victim has %.2f of its share, want %.2f", name, got, test.want)
		}
	}
}
