package rules

// This file has schedules, and runs.go makes their runs.

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxScheduleBytes holds about 20,000 small schedules. It also bounds what a tenant's runs write in a minute.
const maxScheduleBytes = 32 << 20

// ErrNoSchedule is the ErrNotFound of schedules.
var ErrNoSchedule = fmt.Errorf("schedule %w", ErrNotFound)

// Schedule is a schedule at one revision. Nothing that it points to may be changed.
type Schedule struct {
	ID     string
	Record *wire.ScheduleRecord
	Runs   *wire.ScheduleRuns

	// Only State.Schedule and State.Schedules set these.
	Listed int64 // seeds in its list
	limits *wire.TenantLimits
}

// NextSpec returns what the next run will get: Spec within the tenant's present limits.
func (s Schedule) NextSpec() (crawl.Spec, error) {
	spec, err := s.Spec()
	return withinBounds(spec, s.limits), err
}

// Spec returns the spec that users have asked for. It may exceed limits that the operator has lowered since.
func (s Schedule) Spec() (spec crawl.Spec, err error) {
	err = json.Unmarshal(s.Record.Spec, &spec)
	if s.Record.Dedup && spec.Collection != "" {
		spec.DedupAgainst = crawl.DedupCollection
	} else if spec.DedupAgainst != crawl.DedupCollection {
		spec.DedupAgainst = s.Runs.Base
	}
	return spec, err
}

// Next is when its next run is tried.
func (s Schedule) Next() int64 { return max(s.Runs.Due, s.Runs.Retry) }

// Keep is the age at which its runs are deleted. It is zero if they are not, for now.
func (s Schedule) Keep() time.Duration {
	if s.Record.GetPaused() {
		return 0
	}
	return time.Duration(math.Ceil(s.Record.GetKeepDays() * float64(24*time.Hour)))
}

// PruningSchedules returns those whose runs are deleted at some age, in no certain order.
func (s *State) PruningSchedules() (all []Schedule) {
	for _, schedule := range s.schedules.byID {
		if schedule.Keep() > 0 && !isRevoked(s.tenants[schedule.Record.Tenant]) {
			all = append(all, schedule)
		}
	}
	return all
}

type scheduleState struct {
	byID  map[string]Schedule
	ids   sortedSets[string] // by tenant, and all under ""
	queue sortedSets[string] // by tenant: timeKeys of their next runs
	bases sortedSets[string] // by the base of their next runs
	bytes map[string]int     // by tenant
}

// timeKey sorts by a time. idInKey is its inverse.
func timeKey(at int64, id string) string { return fmt.Sprintf("%016x%s", at, id) }
func idInKey(key string) string          { return key[16:] }

// apply takes a change to either of a schedule's two keys, which come and go in one revision.
func (s *scheduleState) apply(c *change) {
	schedule := s.byID[c.name]
	s.index(schedule, (*sortedSet).remove, -1)
	schedule.ID = c.name
	if c.kind == keySchedule {
		schedule.Record = as[wire.ScheduleRecord](c)
	} else {
		schedule.Runs = as[wire.ScheduleRuns](c)
	}
	s.index(schedule, (*sortedSet).add, +1)
	s.byID[c.name] = schedule
	if schedule.Record == nil && schedule.Runs == nil {
		delete(s.byID, c.name)
	}
}

func (s *scheduleState) index(schedule Schedule, edit func(*sortedSet, string), sign int) {
	if record := schedule.Record; record != nil && schedule.Runs != nil {
		s.ids.edit("", schedule.ID, edit)
		s.ids.edit(record.Tenant, schedule.ID, edit)
		if !record.Paused {
			s.queue.edit(record.Tenant, timeKey(schedule.Next(), schedule.ID), edit)
		}
		s.bases.edit(schedule.Runs.Base, schedule.ID, edit)
		s.bytes[record.Tenant] += sign * (bytesPerCrawl + len(record.Spec))
	}
}

// Schedule describes a schedule of any tenant.
func (s *State) Schedule(id string) (Schedule, error) {
	if schedule, ok := s.schedules.byID[id]; ok {
		schedule.Listed = s.seedLists[schedule.Record.GetSeedList()].GetSeeds()
		schedule.limits = s.tenants[schedule.Record.GetTenant()].GetLimits()
		return schedule, nil
	}
	return Schedule{}, ErrNoSchedule
}

// Schedules returns the newest that match, whatever the query's state, and one more than its limit if there is one.
func (s *State) Schedules(query Query) (page []Schedule) {
	ids := s.schedules.ids[query.Tenant].last(query.Limit+1, query.Before)
	for i := range ids {
		schedule, _ := s.Schedule(ids[len(ids)-1-i])
		page = append(page, schedule)
	}
	return page
}

// schedule returns a schedule on which the decision now depends, or the zero one.
func (t *Tx) schedule(id string) Schedule {
	t.depend(keyRuns + id)
	return t.schedules.byID[id]
}

// CreateSchedule makes a schedule of the crawl that s describes, under its id. It completes a copy of the record.
// It fails as Submit does, and like it returns an earlier id if the idempotency key has been used.
func (t *Tx) CreateSchedule(s Submission, record *wire.ScheduleRecord, first time.Time) (id string, err error) {
	if t.schedule(s.ID).Record != nil {
		return s.ID, nil // an earlier try has landed
	}
	if earlier := t.earlierRequest(s.Request); earlier != "" {
		return earlier, nil
	}
	record = proto.CloneOf(record)
	record.Tenant, record.Created = s.Tenant, t.env.Now.UnixNano()
	runs := &wire.ScheduleRuns{Due: first.UnixNano()}
	if err := checkBounds(s.Spec, t.tenant(s.Tenant).GetLimits()); err != nil {
		return "", err
	}
	if err := t.setCrawl(record, runs, s); err != nil {
		return "", err
	}
	t.put(keySchedule+s.ID, record)
	t.put(keyRuns+s.ID, runs)
	t.noteRequest(s.Request, s.Tenant, s.ID)
	return s.ID, nil
}

// setCrawl checks the crawl that a schedule is to make from now on, apart from its bounds, and puts it there.
func (t *Tx) setCrawl(record *wire.ScheduleRecord, runs *wire.ScheduleRuns, s Submission) error {
	tenant := t.tenant(s.Tenant)
	if _, err := t.collectionID(s.Tenant, s.Spec.Collection); err != nil {
		return err
	}
	if runs.Base == "" || s.Spec.Base() != runs.Base { // The one that it has is kept for it, even if it has been deleted.
		if err := t.checkBase(s); err != nil {
			return err
		}
		runs.Base, runs.BaseSaved = s.Spec.Base(), 0
	}
	t.touch(keyDependents + s.Tenant)
	if s.SeedList != "" && s.SeedList != record.SeedList {
		if _, err := t.attach(&wire.CrawlRecord{Tenant: s.Tenant}, s.SeedList, 0); err != nil {
			return err
		}
	}
	if s.SeedList != "" {
		s.Spec.Seeds = []string{t.seedLists[s.SeedList].GetFirst()}
	}
	before := len(record.Spec)
	if record.SeedList, record.Spec = s.SeedList, compactJSON(s.Spec); len(record.Spec) <= before {
		return nil
	}
	if tenant != nil && t.schedules.bytes[s.Tenant] >= maxScheduleBytes { // Writes in flight may pass it by a little.
		return fmt.Errorf("%w: the tenant's schedules take all of their %d MiB; delete some", ErrRefused, maxScheduleBytes>>20)
	}
	return t.checkFootprint(s.Tenant)
}

// A ScheduleEdit changes a copy of a schedule's record, apart from its crawl. It returns that crawl
// if it is to be another, and the first time at which the record's cron line is due.
type ScheduleEdit func(*wire.ScheduleRecord, crawl.Spec) (_ *Submission, first time.Time, _ error)

// EditSchedule changes the runs that are yet to be made, unless the request, a digest of an idempotency key, has been made before.
// No run makes up for those that were due during a pause.
func (t *Tx) EditSchedule(id, request string, edit ScheduleEdit) error {
	old := t.schedule(id)
	if old.Record == nil {
		return ErrNoSchedule
	}
	spec, err := old.Spec()
	if err != nil || t.earlierRequest(request) != "" {
		return err
	}
	record, runs := proto.CloneOf(old.Record), proto.CloneOf(old.Runs)
	s, first, err := edit(record, spec)
	if err == nil && s != nil {
		s.Tenant = record.Tenant
		if rest := s.Spec.Politeness.EmbedDelayMS; rest != nil { // The user may have seen a delay that the limits had raised.
			s.Spec.Politeness.DelayMS = max(s.Spec.Politeness.DelayMS, *rest)
		}
		if err = checkEditBounds(old, edit, t.tenant(s.Tenant).GetLimits()); err == nil {
			err = t.setCrawl(record, runs, *s)
		}
	}
	if err != nil {
		return err
	}
	if old.Record.Paused || record.Cron != old.Record.Cron || record.Timezone != old.Record.Timezone {
		runs.Due, runs.Retry = first.UnixNano(), 0
	}
	runs.Name = "" // It may be older than the new crawl's collection.
	t.put(keySchedule+id, record)
	t.put(keyRuns+id, runs)
	t.noteRequest(request, record.Tenant, CrawlIDPrefix(t.env.Now))
	return nil
}

// checkEditBounds refuses only what the edit itself asks for beyond a tenant's limits. Other settings that
// exceed them stay in the schedule, and its runs get those settings again if the operator raises the limits.
func checkEditBounds(old Schedule, edit ScheduleEdit, limits *wire.TenantLimits) error {
	old.limits = limits
	shown, err := old.NextSpec()
	if err != nil {
		return err
	}
	s, _, err := edit(proto.CloneOf(old.Record), shown)
	if err != nil || s == nil {
		return err
	}
	return checkBounds(s.Spec, limits)
}

// DeleteSchedule leaves the crawls that a schedule has made as they are.
func (t *Tx) DeleteSchedule(id string) {
	t.delete(keySchedule + id)
	t.delete(keyRuns + id)
}

// noteRunEnded makes a run that went well the base of the next. By then it may have left the ledger. One that has
// saved far less than the base has probably met a maintenance page. If the site has shrunk, its runs come to count in the end.
func (t *Tx) noteRunEnded(id string, record *wire.CrawlRecord, end *wire.Position) {
	if s := t.schedule(record.Schedule); s.Runs != nil {
		runs := proto.CloneOf(s.Runs)
		if s.Record.Dedup && t.crawls[id].spec.DedupAgainst != crawl.DedupCollection && crawl.State(record.State) == crawl.Finished && end.GetSaved() > 0 && !end.GetNoSeedSaved() {
			if runs.BaseSaved = runs.BaseSaved * 15 / 16; 2*end.GetSaved() >= runs.BaseSaved {
				runs.Base, runs.BaseSaved = id, end.GetSaved()
			}
		} else if runs.Base == id { // Its finish has been taken back.
			runs.Base = t.crawls[id].spec.Base()
		}
		t.put(keyRuns+s.ID, runs)
	}
}

// noteRunDeleted goes back to a deleted run's own base, if users still have that.
func (t *Tx) noteRunDeleted(doomed Crawl) {
	if s := t.schedule(doomed.Record.Schedule); s.Runs.GetBase() == doomed.ID {
		runs := proto.CloneOf(s.Runs)
		if runs.Base = doomed.Spec.Base(); t.isGone(runs.Base) {
			runs.Base = ""
		}
		t.put(keyRuns+s.ID, runs)
		t.touch(keyDependents + s.Record.Tenant)
	}
}
