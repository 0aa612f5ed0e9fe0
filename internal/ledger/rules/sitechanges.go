package rules

// This file adds, changes and removes sites.

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/sys/calendar"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// SitesPerTxn bounds the changes of one decision, and so the time for which it holds up all others.
	SitesPerTxn = 64
	// pagesPerRun bounds the single pages that share a schedule.
	pagesPerRun = 200
	// bytesPerSite is apart from its record. The other half of a tenant's footprint stays for its crawls.
	bytesPerSite, maxSiteBytes = bytesPerCrawl, maxTenantBytes / 2
)

// ErrSitesChanged refuses a change whose sites are no longer as they were read.
var ErrSitesChanged = fmt.Errorf("%w: someone else has changed the sites meanwhile; try again", ErrConflict)

// A SiteChange adds a site, changes one, or removes one.
type SiteChange struct {
	ID       string           // a new one, if Old is nil
	Old, New *wire.SiteRecord // Old as it was read. New is nil for a removal
	Shares   bool             // the new site's SharesRuns
}

func siteBytes(record *wire.SiteRecord) int {
	if record == nil {
		return 0
	}
	return bytesPerSite + proto.Size(record)
}

// FitInTxn returns how many of the first changes one decision should take.
func FitInTxn(changes []SiteChange) (n int) {
	for size := 0; n < min(len(changes), SitesPerTxn) && size < kv.BatchBytes/8; n++ {
		size += siteBytes(changes[n].New)
	}
	return n
}

// A SiteGrowth is what some changes add to a collection.
type SiteGrowth struct{ sites, bytes int }

// GrowthOf sums up changes.
func GrowthOf(changes []SiteChange) (g SiteGrowth) {
	for _, c := range changes {
		if g.bytes += siteBytes(c.New) - siteBytes(c.Old); c.Old == nil {
			g.sites++
		} else if c.New == nil {
			g.sites--
		}
	}
	return g
}

// CheckRoom fails with ErrConflict or ErrRefused unless a collection can grow by so much.
func (s *Sites) CheckRoom(c *wire.CollectionRecord, g SiteGrowth) error {
	switch all := len(s.ordered[c.Id]) + g.sites; {
	case g.sites > 0 && all > site.MaxSites:
		return fmt.Errorf("%w: the collection would have %d sites, and may have %d; put some into another collection", ErrConflict, all, site.MaxSites)
	case g.bytes <= 0:
		return nil
	case s.bytes[c.Tenant]+g.bytes > maxSiteBytes:
		return fmt.Errorf("%w: a tenant's sites and their descriptions may take %d MiB; remove some, or shorten them", ErrConflict, maxSiteBytes>>20)
	}
	return s.footprints.check(c.Tenant)
}

// CheckBounds refuses what an edit asks for beyond a tenant's limits. What the site had before is not held against it.
func (s *Sites) CheckBounds(tenant string, old crawl.Spec, edit func(*crawl.Spec)) error {
	limits := s.accounts.tenants[tenant].GetLimits()
	spec := withinBounds(old, limits)
	edit(&spec)
	return checkBounds(spec, limits)
}

// Change makes at most SitesPerTxn changes, of which no two have the same id or URL. It passes over those that it finds made.
// It takes the name of the token that asks. If it fails, the decision must be dropped.
func (s *Sites) Change(t *Tx, c *wire.CollectionRecord, by string, changes []SiteChange) error {
	if s.collections.collection(t, c.Tenant, c.Name).GetId() != c.Id {
		return ErrNoCollection
	}
	t.depend(sitesKey(c))
	t.touch(sitesKey(c))
	changes = slices.DeleteFunc(slices.Clone(changes), func(change SiteChange) bool {
		return proto.Equal(s.schedules.byID[change.ID].Record.GetSite(), change.New)
	})
	e := siteEdit{Sites: s, t: t, collection: c, by: by, shared: map[string]Schedule{}, joined: map[string]int{}}
	for _, change := range changes {
		old := s.schedules.schedule(t, change.ID)
		switch other := s.idAt(c.Id, change.New.GetUrl()); {
		case !proto.Equal(old.Record.GetSite(), change.Old):
			return ErrSitesChanged
		case change.New == nil:
			e.rewrite(old.Record.Shared)
			s.schedules.Delete(t, change.ID)
		case other != "" && other != change.ID:
			return fmt.Errorf("%w: the collection has %.200s already, as the site %s", ErrConflict, change.New.Url, other)
		default:
			e.put(change, old)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(e.shared)) {
		t.put(keyRuns+id, e.shared[id].Runs)
	}
	return s.CheckRoom(c, GrowthOf(changes))
}

// A siteEdit is one decision on a collection's sites.
type siteEdit struct {
	*Sites
	t          *Tx
	collection *wire.CollectionRecord
	by         string
	shared     map[string]Schedule // those that sites join or leave, so that no run is made of seeds that have changed
	joined     map[string]int      // by how many sites
	open       []string            // those that had room when they were last looked at
}

func (e *siteEdit) rewrite(shared string) {
	if _, done := e.shared[shared]; !done && e.schedules.byID[shared].Record != nil {
		e.shared[shared] = e.schedules.schedule(e.t, shared)
	}
}

func (e *siteEdit) newSchedule(record *wire.SiteRecord) Schedule {
	return Schedule{
		Record: &wire.ScheduleRecord{Tenant: e.collection.Tenant, Timezone: "UTC", Dedup: true, Created: e.t.env.Now.UnixNano(), CreatedBy: e.by, Site: record},
		Runs:   &wire.ScheduleRuns{},
	}
}

func (e *siteEdit) put(change SiteChange, old Schedule) {
	if old.Record == nil {
		old = e.newSchedule(nil)
	}
	record, runs, now := proto.CloneOf(old.Record), proto.CloneOf(old.Runs), change.New
	record.Site, record.Paused, record.Cron = now, now.Paused, site.Cron(now.Every, change.ID)
	shares := change.Shares && record.Cron != "" && !now.Paused
	if record.Shared != "" && !(shares && now.Url == change.Old.Url && runKindOf(now) == runKindOf(change.Old)) {
		e.rewrite(record.Shared)
		leave(e.shared[record.Shared].Runs, record, runs)
	}
	if shares && record.Shared == "" {
		record.Shared = e.join(change)
		record.JoinedAfter = e.shared[record.Shared].Runs.Crawl
	}
	if shares {
		record.Cron = ""
	}
	if record.Cron != old.Record.Cron || record.Paused != old.Record.Paused {
		runs.Due, runs.Retry, runs.Name = e.firstRun(record.Cron), 0, ""
	}
	e.t.put(keySchedule+change.ID, record)
	e.t.put(keyRuns+change.ID, runs)
}

// firstRun returns zero for an empty line.
func (e *siteEdit) firstRun(line string) int64 {
	times, err := calendar.Parse(line, "UTC")
	if err != nil {
		return 0
	}
	return times.Next(e.t.env.Now).UnixNano()
}

// leave lets a site keep the results of the runs that it has shared.
func leave(shared *wire.ScheduleRuns, record *wire.ScheduleRecord, runs *wire.ScheduleRuns) {
	for _, result := range []*wire.RunResult{shared.GetGood(), shared.GetEnded()} {
		if result.GetCrawl() > record.JoinedAfter {
			noteResult(runs, result)
		}
	}
	record.Shared, record.JoinedAfter = "", ""
}

func newSharedID(t *Tx) string {
	return fmt.Sprintf("%s%012x", CrawlIDPrefix(t.env.Now), t.env.Random.Uint64()>>16)
}

// join returns a schedule that has room for one more single page. It makes one if need be.
func (e *siteEdit) join(change SiteChange) string {
	kind := runKindOf(change.New)
	fits := func(id string, schedule Schedule) bool {
		return len(e.members[id])+e.joined[id] < pagesPerRun && !schedule.Record.Paused && runKindOf(schedule.Record.Site) == kind
	}
	var found string
	existing := e.Sites.shared[kind]
	if i := slices.IndexFunc(e.open, func(id string) bool { return fits(id, e.shared[id]) }); i >= 0 {
		found = e.open[i]
	} else if i := slices.IndexFunc(existing, func(id string) bool { return fits(id, e.schedules.byID[id]) }); i >= 0 {
		found = existing[i]
		e.rewrite(found)
	} else {
		found = newSharedID(e.t)
		made := e.newSchedule(&wire.SiteRecord{Collection: e.collection.Id, Every: change.New.Every, Settings: change.New.Settings})
		made.Record.Cron = site.Cron(change.New.Every, found)
		made.Runs.Due = e.firstRun(made.Record.Cron)
		e.t.put(keySchedule+found, made.Record)
		e.shared[found] = made
	}
	if e.joined[found]++; e.joined[found] == 1 {
		e.open = append(e.open, found)
	}
	return found
}
