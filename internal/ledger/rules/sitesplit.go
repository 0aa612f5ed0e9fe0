package rules

// Single pages share a crawl only to spare the cluster. No page may miss a run because another page's host is slow or in trouble.
// The ledger does not know which host holds a run up. So when a shared run is still fetching as the next falls due, half of
// the hosts move to a new schedule, and both schedules run at once. After about eight such steps the slow host is alone, and only
// then are its runs skipped, as those of any schedule would be.
//
// The slow run is cancelled, since the two new ones ask for all its pages again. What it has saved so joins the collection at once,
// and a failing host holds only one of its tenant's places.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// split divides a shared schedule that is due while its last run goes on, and reports whether it has. Both schedules stay due.
func (s *Sites) split(t *Tx, shared Schedule, last *crawlState, next time.Time) bool {
	// A run that a user has made just now is not slow.
	isSlow := last.state() == crawl.Running && !last.isDivided() && t.env.Now.Sub(time.Unix(0, last.record.Created)) >= next.Sub(t.env.Now)/2
	movers := s.halfOf(shared.ID)
	if !isSlow || len(movers) == 0 {
		return false
	}
	id := newSharedID(t)
	s.crawls.crawl(t, last.id) // The decision now depends on it.
	for _, mover := range movers {
		old := s.schedules.schedule(t, mover)
		record, runs := proto.CloneOf(old.Record), proto.CloneOf(old.Runs)
		leave(shared.Runs, record, runs)
		record.Shared = id
		t.put(keySchedule+mover, record)
		t.put(keyRuns+mover, runs)
	}
	t.put(keySchedule+id, shared.Record)
	t.put(keyRuns+id, &wire.ScheduleRuns{Due: shared.Runs.Due})
	s.crawls.cancel(t, last, copyHead(last.head)) // Its end writes the key of the shared schedule's runs.
	return true
}

// halfOf returns the members at those hosts of a shared schedule that have the fewest, as far as one transaction can write them.
// It returns none if all lie at one host, or if the schedule is not shared.
func (s *Sites) halfOf(shared string) (half []string) {
	byHost := map[string][]SiteChange{}
	for _, id := range s.members[shared] {
		record := s.schedules.byID[id].Record.Site
		host := weburl.Host(record.Url)
		byHost[host] = append(byHost[host], SiteChange{ID: id, New: record})
	}
	hosts := slices.SortedFunc(maps.Keys(byHost), func(a, b string) int { return cmp.Or(len(byHost[a])-len(byHost[b]), cmp.Compare(a, b)) })
	var all []SiteChange
	for _, host := range hosts[:len(hosts)/2] {
		all = append(all, byHost[host]...)
	}
	for _, change := range all[:FitInTxn(all)] {
		half = append(half, change.ID)
	}
	return half
}
