package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// TestContractOfSharing counts requests, and never seconds, so that a slow machine gives the same answers.
func TestContractOfSharing(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"turns by weight": turnsByWeight, "newcomers first": newcomersFirst, "patch weight": patchingWeight, "rates": rates,
	})
}

// agents returns the crawl that made each request so far, in order.
func (web *internet) agents() (ids []string) {
	web.mu.Lock()
	defer web.mu.Unlock()
	for _, h := range web.hits {
		_, id, _ := strings.Cut(h.agent, "crawl/")
		ids = append(ids, id)
	}
	return ids
}

// divides requires that of the next n requests each crawl makes its part by weight, give or take so many percent.
func (web *internet) divides(t *testing.T, n, percent int, jobs []job, weights ...int) {
	t.Helper()
	from, sum, made := len(web.agents()), 0, map[string]int{}
	for i := range n {
		eventually(t, "another request is made", func() bool { return len(web.agents()) > from+i })
	}
	for _, id := range web.agents()[from : from+n] {
		made[id]++
	}
	for _, weight := range weights {
		sum += weight
	}
	for i, j := range jobs {
		if got, want := made[j.id], n*weights[i]/sum; got < want*(100-percent)/100 || got > want*(100+percent)/100 {
			t.Errorf("with weight %d of %d, a crawl made %d of %d requests", weights[i], sum, got, n)
		}
	}
}

// turnsByWeight watches for long. One turn is up to 32 requests, and what the gate divides is the host's time,
// so the lighter crawl's count is a turn or two off wherever the watch ends. It is due 24 turns here.
func turnsByWeight(s shell) {
	u := s.up("--workers", "3")
	seed := s.web.site("contested.test", broad(5000, 10*time.Millisecond))
	var jobs []job
	for _, weight := range []int{1, 3} {
		jobs = append(jobs, u.submit(seed, fmt.Sprintf(`"weight": %d, "politeness": {"delay_ms": 5}`, weight)))
	}
	for _, j := range jobs {
		j.saves(40)
	}
	s.web.divides(s.T, 3072, 15, jobs, 1, 3)
	same(s.T, "connections", mostAtOnce(s.web.requests("contested.test", ""), 5*time.Millisecond), 1)
}

// newcomersFirst has a crawl arrive that by weight alone would have one turn in six thousand.
func newcomersFirst(s shell) {
	u := s.up("--workers", "2")
	seed := s.web.site("crowded.test", broad(1000, 0))
	const polite = `"politeness": {"delay_ms": 500, "robots": "ignore"}`
	var rivals []job
	for range 6 {
		rivals = append(rivals, u.submit(seed, polite, `"weight": 1000`))
	}
	eventually(s.T, "every rival has had a turn", func() bool {
		return !slices.ContainsFunc(rivals, func(j job) bool { return !slices.Contains(s.web.agents(), j.id) })
	})
	newcomer := u.submit(seed, polite)
	from := len(s.web.agents())
	eventually(s.T, "the newcomer has a turn", func() bool { return slices.Contains(s.web.agents(), newcomer.id) })
	if ahead := slices.Index(s.web.agents(), newcomer.id) - from; ahead >= len(rivals)-1 {
		s.Errorf("%d requests went before the newcomer's", ahead)
	}
}

func patchingWeight(s shell) {
	u := s.up("--workers", "2", "--slots", "4")
	var jobs []job
	for i, weight := range []int{3, 1} {
		seed := s.web.site(fmt.Sprintf("weighed%d.test", i), broad(5000, 250*time.Millisecond))
		jobs = append(jobs, u.submit(seed, fmt.Sprintf(`"weight": %d, "politeness": {"delay_ms": 0, "connections": 16}`, weight)))
	}
	jobs[1].saves(20)
	s.web.divides(s.T, 240, 20, jobs, 3, 1)
	jobs[1].patch(`{"weight": 9}`)
	time.Sleep(takesEffect)
	s.web.divides(s.T, 240, 20, jobs, 3, 9)
}

// rates floods the call that has the lowest rate.
func rates(s shell) {
	u := s.up("--workers", "1")
	flooder, _ := u.tenant("flooder", "").lasting("flooder.test")
	neighbour, _ := u.tenant("neighbour", "").lasting("neighbour.test")
	preview := func(j job) reply {
		return ask(u.API[0], j.token, "POST", "/v1/crawls/"+j.id+"/exclusion-preview", `{"pattern": "/99\\d$"}`)
	}
	replies := make(chan reply, 200)
	var flood sync.WaitGroup
	defer flood.Wait()
	for range cap(replies) {
		flood.Go(func() { replies <- preview(flooder) })
	}
	for i := 1; ; i++ {
		r := <-replies
		if r.status == 429 {
			isProblem(s.T, r)
			break
		} else if r.status != 200 || i == cap(replies) {
			s.Fatalf("call %d of a flood got %d: %s", i, r.status, r.body)
		}
	}
	preview(neighbour).has(s.T, "matching", 10)
	flooder.get("")
}

// TestContractOfLongRests takes as long as the caps that it waits for. The sites ask for a day.
func TestContractOfLongRests(t *testing.T) {
	long(t)
	t.Parallel()
	d := deploy(t, program(t), t.TempDir(), newInternet(t), "--workers", "1")
	rests := func(u user, host string, site routes, limit time.Duration) {
		u.submit(u.web.site(host, site), hasty)
		eventually(u.T, "it begins", func() bool { return len(u.web.requests(host, "")) > 0 })
		time.Sleep(limit / 2) // far from both ends of the rest, even if its beginning was noticed late
		before := len(u.web.requests(host, ""))
		time.Sleep(time.Until(u.web.requests(host, "")[0].start.Add(limit - time.Second)))
		eventually(u.T, "the rest ends", func() bool { return len(u.web.requests(host, "")) > before })
		same(u.T, "requests within the cap", mostAtOnce(u.web.requests(host, "")[before-1:before+1], limit), 1)
	}
	together(t, d.operator, map[string]func(user){
		"the cap on Crawl-delay": func(u user) {
			rests(u, "sleepy.test", routes{"/robots.txt": respond(200, "User-agent: *\nCrawl-delay: 86400"), "/": linksTo("/a")}, time.Minute)
		},
		"the cap on Retry-After": func(u user) {
			if os.Getenv("FAIRSHARE_TEST_PATIENT") == "" {
				u.Skip("takes ten minutes: set FAIRSHARE_TEST_PATIENT=1")
			}
			rests(u, "closed.test", routes{"/": respond(http.StatusServiceUnavailable, "", "Retry-After", "86400")}, 10*time.Minute)
		},
	})
}
