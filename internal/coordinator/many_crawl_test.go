package coordinator_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A manyCrawl takes the turns of one crawl of BenchmarkManyCrawls.
type manyCrawl struct {
	*wire.Assignment
	sequence       int64
	latency, delay time.Duration
	wake           wait.Signal
	dirty, done    atomic.Bool
}

type manyHost struct {
	address string
	latency time.Duration
	left    int
	gallery bool

	turn       *gate.Turn
	began, end time.Time
	requests   int
	rest       time.Duration // between them
}

// manyPopular is lab/web's popularParties: the part of all sites that embed each, and its files.
var manyPopular = [][2]float64{
	{.367, 1.1}, {.26, 1.3}, {.26, 3.5}, {.105, 1.1}, {.10, 1.1}, {.084, 1.1}, {.08, 1.3}, {.078, 1.1}, {.075, 8.1}, {.074, 1.9},
	{.072, 1.1}, {.055, 1.2}, {.054, 1}, {.043, 1.2}, {.033, 1.1}, {.021, 26}, {.040, 19}, {.029, 19}, {.016, 19}, {.013, 19},
}

func between(from, to int) time.Duration {
	return time.Duration(from+rand.N(to-from)) * time.Millisecond
}

// begin draws the crawl's site, and returns the loop that takes its turns.
func (c *manyCrawl) begin(w *manyWorker) func() {
	var spec struct{ Name string }
	check(json.Unmarshal(c.Spec, &spec))
	var sent int64
	var series string
	must(fmt.Sscan(spec.Name, &sent, &series))
	name, isNew, started := "www."+c.Crawl+".test", series == "new", c.sequence > 0
	own := &manyHost{address: fmt.Sprint("server", rand.N(*manyServers)), latency: between(50, 800), left: math.MaxInt32}
	c.latency, c.delay = own.latency, between(500, 1500)
	if isNew {
		c.delay, own.left = between(100, 500), int(5*math.Pow(20, rand.Float64()))
		w.newOpen.Add(1)
	}
	if !started {
		w.unstarted.Add(1)
	}
	if *manyDelay > 0 {
		c.delay = *manyDelay
	}
	ideal := time.Duration(own.left) * (c.latency + c.delay)
	if !isNew && !started {
		w.owed.Add(int64(1000 * time.Second / (c.latency + c.delay)))
	}
	table := w.agent.Open(c.Crawl, c.Head.Token, gate.Policy{Weight: 1 + rand.N(10), Connections: 1, Delay: c.delay}, c.wake.Raise)
	table.SetOwner(c.Owner)
	if *manyQuick {
		table.SetEmbedDelay(time.Now(), 30*time.Millisecond)
	}
	hosts, pages := map[string]*manyHost{name: own}, 0
	embed := func(now time.Time, party string, files int) {
		h := hosts[party]
		if h.left == 0 {
			w.waiting.Add(1)
		}
		h.left += files
		table.Embedded(now, party, name, false)
		table.Want(now, party, h.left-h.requests, h.left-h.requests)
	}
	fetched := func(now time.Time) {
		for rank := 0; pages == 0 && *manyParties && rank < 1000; rank++ {
			p := [2]float64{0.55 / float64(rank), 1.2}
			if rank < len(manyPopular) {
				p = manyPopular[rank]
			}
			if rand.Float64() < p[0] {
				party := fmt.Sprint("www.party", rank, ".test")
				hosts[party] = &manyHost{address: party, latency: 50 * time.Millisecond, gallery: p[1] >= 8}
				embed(now, party, int(p[1]+rand.Float64()))
			}
		}
		if pages++; pages%4 == 0 {
			for party, h := range hosts {
				if h.gallery {
					embed(now, party, 1)
				}
			}
		}
	}
	end := func(now time.Time, host string, h *manyHost) {
		requests := h.requests
		h.left, h.requests = h.left-requests, 0
		if h.turn.Locate {
			table.Located(now, host, h.address)
			h.end = time.Time{}
		} else {
			c.dirty.Store(true)
			table.Observe(now, host, h.latency)
			table.Answered(now, host, h.latency, wire.Answer_PAGE, false)
		}
		if h != own && requests > 0 {
			table.Embedded(now, host, name, true)
			if w.files.Add(int64(requests)); h.left == 0 {
				w.waiting.Add(-1)
			}
		}
		if urls := min(h.left, 100); h == own {
			table.Want(now, host, urls, 0)
		} else {
			table.Want(now, host, urls, urls)
		}
		h.turn.Took(h.latency, h == own)
		table.End(now, h.turn, h.end)
		for h.turn = nil; h == own && requests > 0; requests-- {
			if fetched(now); !isNew {
				w.pages.Add(1)
			}
		}
	}
	return func() {
		table.Want(time.Now(), name, 1, 0)
		defer func() { // also if it has been given to another worker
			table.Close(time.Now())
			if isNew {
				w.newOpen.Add(-1)
			}
			if !started {
				w.unstarted.Add(-1)
			}
		}()
		timer := time.NewTimer(time.Hour)
		for !c.done.Load() {
			now, left := time.Now(), 0
			for _, turn := range table.Recalled() {
				if h := hosts[turn.Host]; h.turn == turn && h.requests > 1 {
					h.requests = min(h.requests, 1+int(now.Sub(h.began)/(h.latency+h.rest)))
					h.end = h.began.Add(time.Duration(h.requests)*(h.latency+h.rest) - h.rest)
				}
			}
			for host, h := range hosts {
				if h.turn != nil && !now.Before(h.end) {
					end(now, host, h)
				}
			}
			turn, next := table.Next(now)
			for ; turn != nil; turn, next = table.Next(now) {
				h := hosts[turn.Host]
				if h.turn, h.began, h.end = turn, now, now.Add(5*time.Millisecond); turn.Locate {
					continue
				}
				if h.requests, h.rest = min(turn.Requests, h.left), turn.Delay; h != own {
					h.rest = gate.Rest(h.latency, turn.EmbedDelay, turn.Delay)
				}
				h.end = now.Add(time.Duration(h.requests)*(h.latency+h.rest) - h.rest)
				if !started {
					started = true
					w.unstarted.Add(-1)
					// A crawl that is moved before its first commit begins again, after a rest.
					if _, again := w.begun.LoadOrStore(c.Crawl, true); !again {
						w.record("start of "+series, time.Unix(0, sent), true)
					}
				}
			}
			if next.IsZero() {
				next = now.Add(time.Hour)
			}
			for _, h := range hosts {
				if left += h.left; h.turn != nil && h.end.Before(next) {
					next = h.end
				}
			}
			if left == 0 {
				w.record("end, beyond own pages", time.Unix(0, sent).Add(ideal), true)
				c.done.Store(true)
				return
			}
			timer.Reset(next.Sub(now))
			select {
			case <-timer.C:
			case <-c.wake:
			}
		}
	}
}
