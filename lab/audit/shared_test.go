package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// A crowd is crawls of different sites that all use one third party, or else one address.
// Each round takes a little more than their rest, and has as many requests as width says.
type crowd struct {
	sites   int
	party   string
	width   func(round int) int
	refused int  // a round in which one request gets a 429
	slow    bool // every answer takes a second
	readers int  // how many crawls read the third party's robots.txt; all, if zero
}

func (c crowd) broken() []string {
	const period = 2100 * ms
	m := newModel(1000, 5*time.Minute)
	m.Workload.DNS = true
	party, _ := web.PartyNamed(c.party)
	var files []web.Ref
	for n := range c.sites {
		site := web.Site{Name: fmt.Sprint("s", n), LatencyMS: 50, Embeds: party}
		if party == 0 {
			site.Server = 1
		}
		m.submit(workload.Crawl{Site: site, Terms: workload.Terms{Delay: 1900 * ms}, Background: true, IgnoreRobots: party == 0})
		children := site.Graph().Children(nil, web.Seed)
		files = append(files, children[len(children)-1])
		if party == 0 {
			continue
		}
		m.serve(n, web.NewRef(web.Robots, 0, 0), 0)
		m.serve(n, web.Seed, period)
		if c.readers == 0 || n < c.readers {
			m.serve(n, web.NewRef(web.Robots, files[n].Host(), 0), time.Duration(n+2)*period)
		}
	}
	for round := range 40 {
		for n := range c.width(round) {
			crawl := (round + n) % c.sites
			r := m.serve(crawl, files[crawl], time.Duration(c.sites+round+2)*period+time.Duration(n))
			if round > 0 && round == c.refused && n == 0 {
				r.Status, r.Troubled = 429, true
			}
			if c.slow {
				r.Start -= 800 * ms
			}
		}
	}
	return Judge(&m.Run).Broken()
}

func upTo(most int) func(int) int { return func(round int) int { return min(most, 1+2*round) } }

func TestHostsThatManySitesUseAreHeldToTheirWidth(t *testing.T) {
	halvedAfter := func(refused int) func(int) int {
		return func(round int) int {
			if round > refused {
				return min(20, 10+max(0, round-refused-15))
			}
			return upTo(20)(round)
		}
	}
	for name, test := range map[string]struct {
		crowd
		breaks string
	}{
		"one for every two domains":     {crowd{sites: 40, party: "strong", width: upTo(20)}, ""},
		"one more than that":            {crowd{sites: 40, party: "strong", width: upTo(21)}, Politeness},
		"seven domains, one connection": {crowd{sites: 7, party: "strong", width: upTo(1)}, ""},
		"seven domains, two":            {crowd{sites: 7, party: "strong", width: upTo(2)}, Politeness},
		"halved on a 429":               {crowd{sites: 40, party: "strong", width: halvedAfter(15), refused: 15}, ""},
		"not halved":                    {crowd{sites: 40, party: "strong", width: upTo(20), refused: 15}, Politeness},
		"widened again too soon": {crowd{sites: 40, party: "strong", refused: 15, width: func(round int) int {
			return map[bool]int{true: 10, false: upTo(20)(round)}[round > 15 && round < 22]
		}}, Politeness},
		"Crawl-delay, one connection":    {crowd{sites: 40, party: "crawl-delay", width: upTo(1)}, ""},
		"Crawl-delay, two":               {crowd{sites: 40, party: "crawl-delay", width: upTo(2)}, Robots},
		"robots.txt shared by 8 domains": {crowd{sites: 8, party: "strong", width: upTo(1), readers: 1}, ""},
		"robots.txt shared by 7":         {crowd{sites: 7, party: "strong", width: upTo(1), readers: 1}, Robots},
		"weak host not relieved":         {crowd{sites: 40, party: "weak", width: upTo(20), slow: true}, Politeness},
		"address widened step by step":   {crowd{sites: 40, width: func(round int) int { return min(40, 8+2*round) }}, ""},
		"address widened at once":        {crowd{sites: 40, width: func(round int) int { return min(40, 8+4*round) }}, Politeness},
		"address without a bound":        {crowd{sites: 40, width: func(int) int { return 12 }}, Politeness},
	} {
		broken := test.broken()
		if test.breaks == "" && len(broken) > 0 || test.breaks != "" && !slices.Contains(broken, test.breaks) {
			t.Errorf("%s: breaks %v, want %q", name, broken, test.breaks)
		}
	}
}
