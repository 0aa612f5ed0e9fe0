package rules

// A site is stored as a schedule whose record has a SiteRecord in place of a spec. So its runs are made by the code that makes
// all runs, and once each. A site that is never due has no cron line, and is not listed among the schedules.
//
// Single pages with equal settings share a schedule, whose seeds are those of its members. A member has no cron line either.
//
// Deleting a collection makes its sites orphans. Nothing shows or runs those, and the leader deletes them little by little.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/wire"
)

// Sites indexes the schedules that stand for sites. Schedules owns their keys, and tells it of each change.
type Sites struct {
	ordered  sortedSets[string]  // by collection: the site.Order of each site, a space and its id
	shared   sortedSets[runKind] // the schedules that single pages share
	members  sortedSets[string]  // by such a schedule: its sites
	empty    map[string]bool     // those that have none
	unlisted map[string]int      // by collection
	bytes    map[string]int      // by tenant

	// What it needs.
	footprints  *footprints
	accounts    *Accounts
	collections *Collections
	crawls      *Crawls
	schedules   *Schedules
}

func (s *Sites) init(all *State) {
	*s = Sites{
		ordered: sortedSets[string]{}, shared: sortedSets[runKind]{}, members: sortedSets[string]{},
		empty: map[string]bool{}, unlisted: map[string]int{}, bytes: map[string]int{},

		footprints: all.footprints, accounts: all.Accounts, collections: all.Collections, crawls: all.Crawls, schedules: all.Schedules,
	}
}

// keySites is written by each change of a collection's sites, which also depends on it.
const keySites = "sites/" // + tenant/collection's id

var siteKinds = []kind{
	{
		prefix: keySites, awaited: true,
		alters: func(_ *State, w write) Shown {
			tenant, _, _ := strings.Cut(w.name, "/")
			return shownOf(tenant, Subject{TopicSites, ""})
		},
	},
}

func sitesKey(c *wire.CollectionRecord) string { return keySites + c.Tenant + "/" + c.Id }

// ErrNoSite is the ErrNotFound of sites.
var ErrNoSite = fmt.Errorf("site %w", ErrNotFound)

// Site is a site at one revision. Nothing that it points to may be changed.
type Site struct {
	ID     string
	Record *wire.SiteRecord // site.Of decodes it

	Schedule Schedule        // that makes its runs. It is the zero one if there is none
	Last     *wire.RunResult // its latest crawl, which may not have ended. It may be nil
	Good     *wire.RunResult // the latest that has ended with a seed saved. It may be nil
	limits   *wire.TenantLimits
}

// NextSpec returns what the site's next crawl will get of a spec: that spec within the tenant's present limits.
func (s Site) NextSpec(spec crawl.Spec) crawl.Spec { return withinBounds(spec, s.limits) }

func orderKey(url, id string) string { return site.Order(url) + " " + id }
func siteInKey(key string) string    { return key[strings.LastIndexByte(key, ' ')+1:] }

func (s *Sites) index(schedule Schedule, edit func(*sortedSet, string), sign int) {
	record, collection := schedule.Record.Site, schedule.Record.Site.Collection
	s.footprints.charge(schedule.Record.Tenant, sign*siteBytes(record))
	addCount(s.bytes, schedule.Record.Tenant, sign*siteBytes(record))
	if record.Url == "" {
		s.shared.edit(runKindOf(record), schedule.ID, edit)
		s.noteEmpty(schedule.ID, sign > 0)
		return
	}
	s.ordered.edit(collection, orderKey(record.Url, schedule.ID), edit)
	if record.Unlisted {
		addCount(s.unlisted, collection, sign)
	}
	if shared := schedule.Record.Shared; shared != "" {
		s.members.edit(shared, schedule.ID, edit)
		s.noteEmpty(shared, s.schedules.byID[shared].Record != nil && s.schedules.byID[shared].Runs != nil)
	}
}

func (s *Sites) noteEmpty(shared string, exists bool) {
	if s.empty[shared] = true; !exists || len(s.members[shared]) > 0 {
		delete(s.empty, shared)
	}
}

// A runKind is what the pages that share a schedule have in common.
type runKind struct{ collection, every, settings string }

func runKindOf(r *wire.SiteRecord) runKind { return runKind{r.Collection, r.Every, string(r.Settings)} }

// addCount keeps no zero.
func addCount(counts map[string]int, key string, n int) {
	if counts[key] += n; counts[key] == 0 {
		delete(counts, key)
	}
}

// Count returns how many sites the collection with an id has, and how many of those are listed in public.
func (s *Sites) Count(collection string) (all, listed int) {
	return len(s.ordered[collection]), len(s.ordered[collection]) - s.unlisted[collection]
}

// Get describes a site of the collection with an id.
func (s *Sites) Get(collection, id string) (Site, error) {
	own := s.schedules.byID[id]
	if record := own.Record.GetSite(); record.GetUrl() == "" || record.Collection != collection || s.isOrphan(own) {
		return Site{}, ErrNoSite
	}
	found := Site{ID: id, Record: own.Record.Site, limits: s.accounts.tenants[own.Record.Tenant].GetLimits()}
	if runner := s.schedules.byID[cmp.Or(own.Record.Shared, id)]; runner.Record.GetCron() != "" {
		found.Schedule = runner
	}
	found.Last, found.Good = s.results(own)
	return found, nil
}

// At returns the site of a collection that has a URL, which crawl.SpellSeed has spelt.
func (s *Sites) At(collection, url string) (Site, error) {
	return s.Get(collection, s.idAt(collection, url))
}

func (s *Sites) idAt(collection, url string) string {
	keys, start := s.ordered[collection], orderKey(url, "")
	if i, _ := slices.BinarySearch(keys, start); i < len(keys) && strings.HasPrefix(keys[i], start) {
		return siteInKey(keys[i])
	}
	return ""
}

// After returns at most n of a collection's sites, with only their ids and records. They are the first whose site.Order is above after.
func (s *Sites) After(collection, after string, n int) (some []Site) {
	keys := s.ordered[collection]
	first, _ := slices.BinarySearch(keys, after+"!") // which follows the space before an id
	for _, key := range keys[first:min(len(keys), first+n)] {
		some = append(some, Site{ID: siteInKey(key), Record: s.schedules.byID[siteInKey(key)].Record.Site})
	}
	return some
}

func (s *Sites) isOrphan(schedule Schedule) bool {
	record := schedule.Record.GetSite()
	return record != nil && s.collections.byID[record.Collection] == nil
}

// isLeftover reports whether a schedule is an orphan, or a shared one that has no members any more.
// The decision must depend on the schedule, which each member writes when it joins or leaves.
func (s *Sites) isLeftover(schedule Schedule) bool {
	record := schedule.Record.GetSite()
	return s.isOrphan(schedule) || record != nil && record.Url == "" && len(s.members[schedule.ID]) == 0
}

// Leftovers returns some of the schedules for which isLeftover holds.
func (s *Sites) Leftovers(n int) (ids []string) {
	for collection, keys := range s.ordered {
		if s.collections.byID[collection] == nil {
			for _, key := range keys.last(n-len(ids), "") {
				ids = append(ids, siteInKey(key))
			}
		}
	}
	for id := range s.empty {
		if len(ids) == n {
			break
		}
		ids = append(ids, id)
	}
	return ids
}

// DropLeftover deletes one of those.
func (s *Sites) DropLeftover(t *Tx, id string) {
	if s.isLeftover(s.schedules.schedule(t, id)) {
		s.schedules.Delete(t, id)
	}
}

// complete adds what Spec needs to the schedule of a site. It returns any other as it is.
func (s *Sites) complete(schedule Schedule) Schedule {
	if record := schedule.Record.GetSite(); record != nil {
		schedule.collection, schedule.seeds = s.collections.byID[record.Collection].GetName(), nil
		for _, id := range s.members[schedule.ID] {
			schedule.seeds = append(schedule.seeds, s.schedules.byID[id].Record.Site.Url)
		}
	}
	return schedule
}

func (s Schedule) siteSpec() (crawl.Spec, error) {
	own, err := site.Of(s.Record.Site)
	spec := own.Spec()
	if spec.Collection = s.collection; own.URL == "" {
		spec.Name, spec.Seeds = "Single pages, "+own.Every, s.seeds
	}
	return spec, err
}

// pauseOnly lets an edit of a site's schedule pause or resume it, and nothing else.
func (s *Sites) pauseOnly(t *Tx, old, edited *wire.ScheduleRecord, changed *Submission) error {
	collection, rest := s.collections.byID[old.Site.Collection], proto.CloneOf(edited)
	if rest.Paused = old.Paused; collection == nil {
		return ErrNoSchedule
	} else if changed != nil || !proto.Equal(old, rest) {
		return ErrOfSite
	}
	edited.Site.Paused = edited.Paused && old.Site.Url != ""
	t.depend(keyCollection + CollectionPath(collection.Tenant, collection.Name))
	t.touch(sitesKey(collection))
	return nil
}

// ErrOfSite refuses to change or delete a schedule that belongs to sites.
var ErrOfSite = fmt.Errorf("%w: the schedule was made for sites of its collection, so it can only be paused, resumed and run; change or remove those sites instead", ErrConflict)
