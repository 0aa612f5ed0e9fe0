package rules

// A tenant's scheduled runs give way to the crawls that its people submit or resume. Such a crawl takes the place of a
// run that is running, or else that of the first run in the queue, and the run goes to the queue's end.
// So a tenant's queue has its runs last, and no tenant gains a place on another.
// If many tenants' runs fill the cluster, those of the busiest give way to other tenants too.

import (
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
)

func (c *crawlState) isRun() bool { return c.record.Schedule != "" }

// queuedRuns returns the end of a tenant's queue.
func (s *Queue) queuedRuns(tenant string) []string {
	queue := s.queues[tenant]
	return queue[sort.Search(len(queue), func(i int) bool { return s.crawlInQueue(queue[i]).isRun() }):]
}

// runsLast returns some crawls in their order, but for the runs among them, and says how many those are.
func (s *Queue) runsLast(ids []string) (sorted []string, runs int) {
	var last []string
	for _, id := range ids {
		if s.crawls.byID[id].isRun() {
			last = append(last, id)
		} else {
			sorted = append(sorted, id)
		}
	}
	return append(sorted, last...), len(last)
}

// displaceRun makes room for a crawl that could start if its tenant had no runs, and reports whether it has.
func (a *Admission) displaceRun(tenant string) bool {
	acc := a.account(tenant)
	running, runs := a.queue.runsLast(slices.DeleteFunc(slices.Clone(a.crawls.lists[listKey{tenant, crawl.Running}]), func(id string) bool { return a.moved[id] }))
	if runs == 0 || min(acc.room, a.room)+runs <= acc.waiting {
		return false
	}
	a.sendBack(running[len(running)-1])
	return true
}

// runsOfBusiest returns the running runs of the tenant that runs most crawls, among those that have any, and how many it runs.
func (s *Queue) runsOfBusiest() (runs []string, most int) {
	for tenant := range s.accounts.tenants {
		if ids := s.crawls.lists[listKey{tenant, crawl.Running}]; len(ids) > most {
			if ids, n := s.runsLast(ids); n > 0 {
				runs, most = ids[len(ids)-n:], len(ids)
			}
		}
	}
	return runs, most
}

// firstBehindRuns returns the queue key of the first crawl that may take the place of one of those, if there is any.
// Its tenant must not then run more than the other. For a run it must not run more than half as many as the other did,
// or tenants that run about equally many would swap places whenever a crawl ends.
func (s *Queue) firstBehindRuns(hidden map[string]int) (keys []string) {
	_, most := s.runsOfBusiest()
	for tenant, queue := range s.queues {
		if tenant == "" || len(queue) == 0 {
			continue
		}
		limit := most - 1
		if s.crawlInQueue(queue[0]).isRun() {
			limit = most / 2
		}
		if min(s.tenantRoom(tenant), limit-s.crawls.count(tenant, crawl.Running)) > hidden[tenant] {
			keys = append(keys, s.whileFitting(queue[:1])...)
		}
	}
	slices.Sort(keys)
	return keys[:min(len(keys), 1)]
}

// overtakeRun sends a tenant's first queued run to the end of the queue. It returns that as it was, or nil.
func (a *Admission) overtakeRun(acc *account) *crawlState {
	for ; len(acc.runs) > 0; acc.runs = acc.runs[1:] {
		if run := a.queue.crawlInQueue(acc.runs[0]); run.isRun() && !a.moved[run.id] {
			a.sendBack(run.id)
			return run
		}
	}
	return nil
}

// sendBack puts a crawl that is running or queued at the end of the queue, but a person's before its tenant's runs.
func (a *Admission) sendBack(id string) {
	c := a.crawls.crawl(a.t, id)
	acc := a.account(c.record.Tenant)
	if c.state() == crawl.Running {
		a.freePlaces(c.size())
		acc.room++
	} else {
		acc.queued--
	}
	a.moved[id] = true
	var overtaken *crawlState
	if !c.isRun() {
		acc.waiting++
		overtaken = a.overtakeRun(acc)
	}
	a.enqueue(id, proto.CloneOf(c.record), c.head, overtaken)
}
