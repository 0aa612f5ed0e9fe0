package audit

import (
	"fmt"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

const ms = time.Millisecond

// A model writes the record that a flawless cluster would leave, for tests to doctor.
type model struct{ record.Run }

func newModel(slots int, duration time.Duration) *model {
	m := new(model)
	m.Workload.Duration, m.End = duration, duration
	m.Capacity = []record.Capacity{{Slots: slots}}
	return m
}

func (m *model) submit(plan workload.Crawl) *record.Crawl {
	plan.Name = fmt.Sprint("crawl-", len(m.Crawls))
	plan.Weight, plan.Connections = max(1, plan.Weight), max(1, plan.Connections)
	c := &record.Crawl{Plan: plan, ID: plan.Name, Submit: record.Call{Sent: plan.At, Received: plan.At + ms}}
	c.Statuses = []record.Status{{Call: c.Submit, State: record.Running}}
	m.Crawls = append(m.Crawls, c)
	m.Log.Crawls, m.Log.Sites = append(m.Log.Crawls, c.ID), append(m.Log.Sites, plan.Site.Domain())
	return c
}

// serve logs a request of the nth crawl, and returns it for changes that come before the next.
func (m *model) serve(n int, ref web.Ref, start time.Duration) *web.Request {
	site := m.Crawls[n].Plan.Site.Graph()
	m.Log.Requests = append(m.Log.Requests, web.Request{
		Start: start, End: start + site.Latency(0), Ref: ref, Status: uint16(site.Status(ref)),
		Crawl: uint32(n), Site: uint32(n), Serial: uint32(len(m.Log.Requests) + 1),
	})
	return &m.Log.Requests[len(m.Log.Requests)-1]
}

const (
	takeoverAfter = 20 // pages
	takeoverTakes = 3 * time.Second
)

// crawl runs a plan to its end with a request every period, committing each page at once. After
// takeoverAfter pages its holder w1 is killed, and w2 carries on.
func (m *model) crawl(plan workload.Crawl, period time.Duration) {
	c, n, site := m.submit(plan), len(m.Crawls)-1, plan.Site.Graph()
	archive := &record.Archive{Final: true, Leases: []record.Lease{{Partition: c.ID, Token: 1}, {Partition: c.ID, Token: 2}}}
	now, lease, queue, seen := plan.At+10*ms, uint32(0), []web.Ref{web.Seed}, map[web.Ref]bool{web.Seed: true}
	m.serve(n, web.NewRef(web.Robots, 0, 0), now)
	var progress record.Progress
	for ; len(queue) > 0; queue = queue[1:] {
		if queue[0].Class() == web.Private || site.NeverServed(queue[0]) {
			progress.Failed++
			continue
		}
		if now += period; progress.Saved == takeoverAfter {
			m.Faults = append(m.Faults, record.Fault{At: now, Do: workload.Kill, Nodes: []string{c.ID + "-w1"}})
			now, lease = now+takeoverTakes, 1
		}
		r := m.serve(n, queue[0], now)
		archive.Pages = append(archive.Pages, record.Page{Ref: r.Ref, Receipt: web.Receipt{Serial: r.Serial}, Lease: lease, Status: r.Status, Intact: true})
		for _, link := range site.Outlinks(nil, r.Ref) {
			if !seen[link] {
				seen[link], queue = true, append(queue, link)
			}
		}
		progress.Saved, progress.Discovered = progress.Saved+1, int64(len(seen))
		c.Holders = append(c.Holders, record.Holder{Call: instant(now), Lease: archive.Leases[lease], Worker: fmt.Sprint(c.ID, "-w", lease+1)})
		c.Statuses = append(c.Statuses, record.Status{Call: instant(r.End + ms), Progress: progress, State: record.Running})
		if progress.Saved == 10 {
			c.Archives = append(c.Archives, &record.Archive{Call: instant(r.End + 3*ms), Leases: archive.Leases, Pages: append([]record.Page(nil), archive.Pages...)})
		}
	}
	c.FinishedAt = now + site.Latency(0) + 5*ms
	archive.Call, c.Archives = instant(m.End+time.Second), append(c.Archives, archive)
	for _, t := range []time.Duration{c.FinishedAt, m.End, m.End + 2*time.Second} {
		c.Statuses = append(c.Statuses, record.Status{Call: instant(t), Progress: progress, State: record.Finished})
	}
}

func instant(t time.Duration) record.Call { return record.Call{Sent: t, Received: t + ms} }

// occupy keeps so many slots of the latest crawl busy from one time to another.
func (m *model) occupy(slots int, from, to time.Duration, nextPage *int64) {
	n := len(m.Crawls) - 1
	for t := from; t < to; t += m.Crawls[n].Plan.Site.Latency(0) {
		for range slots {
			m.serve(n, web.NewRef(web.Page, 0, *nextPage), t)
			*nextPage++
		}
	}
}
