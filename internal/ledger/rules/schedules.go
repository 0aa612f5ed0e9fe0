package rules

// This file has schedules, and runs.go makes their runs.

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Schedules has the crawls that repeat. A run is a crawl that a schedule has made, and its base is the crawl
// against which it is deduplicated. The indexes have a schedule only while both its record and its runs are there.
type Schedules struct {
	byID  map[string]Schedule
	ids   sortedSets[string] // by tenant, and all under ""
	queue sortedSets[string] // by tenant: timeKeys of their next runs
	bases sortedSets[string] // by the base of their next runs
	bytes map[string]int     // by tenant

	// What it needs.
	backup     *Backup
	footprints *footprints
	keys       *keyIndex
	requests   *Requests
	accounts   *Accounts
	crawls     *Crawls
	seedLists  *SeedLists
	sites      *Sites
	catalog    interface {
		checkBase(t *Tx, submission Submission) error
		isGone(t *Tx, id string) bool
	}
	collections interface {
		collectionID(t *Tx, tenant, name string) (string, error)
	}
}

func (s *Schedules) init(all *State) {
	*s = Schedules{
		byID:  map[string]Schedule{},
		ids:   sortedSets[string]{},
		queue: sortedSets[string]{},
		bases: sortedSets[string]{},
		bytes: map[string]int{},

		backup: all.Backup, footprints: all.footprints, keys: all.keys, requests: all.Requests, accounts: all.Accounts,
		catalog: all.Catalog, collections: all.Collections, crawls: all.Crawls, seedLists: all.SeedLists, sites: all.Sites,
	}
}

// The keys that Schedules owns, or what they begin with, and their values.
const (
	// Whatever writes a schedule's record also writes its runs.
	keySchedule = "schedule/" // + schedule: wire.ScheduleRecord
	keyRuns     = "runs/"     // + schedule: wire.ScheduleRuns
)

var scheduleKinds = []kind{
	{
		prefix: keySchedule, awaited: true, value: message[wire.ScheduleRecord],
		apply: func(s *State, c *change) { s.Schedules.apply(c) },
		alters: func(s *State, w write) Shown {
			record := s.Schedules.byID[w.name].Record
			if !w.Delete {
				record = written(w, new(wire.ScheduleRecord))
			}
			if record.GetSite() != nil { // One note on keySites stands for all.
				return Shown{}
			}
			return shownOf(record.GetTenant(), Subject{topicSchedules, w.name})
		},
	},
	{
		prefix: keyRuns, value: message[wire.ScheduleRuns],
		apply: func(s *State, c *change) { s.Schedules.apply(c) },
	},
}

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

	// Only Sites.complete sets these, in the schedule of a site.
	collection string   // its name
	seeds      []string // of the sites that share it
}

// NextSpec returns what the next run will get: Spec within the tenant's present limits.
func (s Schedule) NextSpec() (crawl.Spec, error) {
	spec, err := s.Spec()
	return withinBounds(spec, s.limits), err
}

// Spec returns the spec that users have asked for. It may exceed limits that the operator has lowered since.
func (s Schedule) Spec() (spec crawl.Spec, err error) {
	if s.Record.Site != nil {
		spec, err = s.siteSpec()
	} else {
		err = json.Unmarshal(s.Record.Spec, &spec)
	}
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

// Pruning returns those whose runs are deleted at some age, in no certain order.
func (s *Schedules) Pruning() (all []Schedule) {
	for _, schedule := range s.byID {
		if schedule.Keep() > 0 && !isRevoked(s.accounts.tenants[schedule.Record.Tenant]) {
			all = append(all, schedule)
		}
	}
	return all
}

// timeKey sorts by a time. idInKey is its inverse.
func timeKey(at int64, id string) string { return fmt.Sprintf("%016x%s", at, id) }
func idInKey(key string) string          { return key[16:] }

// apply takes a change to either of a schedule's two keys, which come and go in one revision.
func (s *Schedules) apply(c *change) {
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

func (s *Schedules) index(schedule Schedule, edit func(*sortedSet, string), sign int) {
	if record := schedule.Record; record != nil && schedule.Runs != nil {
		if record.Site == nil {
			s.bases.edit(schedule.Runs.Base, schedule.ID, edit)
			s.bytes[record.Tenant] += sign * (bytesPerCrawl + len(record.Spec))
		} else if s.sites.index(schedule, edit, sign); record.Cron == "" {
			return
		}
		s.ids.edit("", schedule.ID, edit)
		s.ids.edit(record.Tenant, schedule.ID, edit)
		if !record.Paused {
			s.queue.edit(record.Tenant, timeKey(schedule.Next(), schedule.ID), edit)
		}
	}
}

// Get describes a schedule of any tenant.
func (s *Schedules) Get(id string) (Schedule, error) {
	if schedule, ok := s.byID[id]; ok && !s.sites.isLeftover(schedule) {
		schedule = s.sites.complete(schedule)
		schedule.Listed = s.seedLists.byID[schedule.Record.GetSeedList()].GetSeeds()
		schedule.limits = s.accounts.tenants[schedule.Record.GetTenant()].GetLimits()
		return schedule, nil
	}
	return Schedule{}, ErrNoSchedule
}

// List returns the newest that match, whatever the query's state, and one more than its limit if there is one.
func (s *Schedules) List(query Query) (page []Schedule) {
	for _, id := range slices.Backward(s.ids[query.Tenant].last(math.MaxInt, query.Before)) {
		if len(page) > query.Limit {
			break
		} else if schedule, err := s.Get(id); err == nil {
			page = append(page, schedule)
		}
	}
	return page
}

// schedule returns a schedule on which the decision now depends, or the zero one.
func (s *Schedules) schedule(t *Tx, id string) Schedule {
	t.depend(keyRuns + id)
	return s.byID[id]
}

// Create makes a schedule of the crawl that s describes, under its id. It completes a copy of the record.
// It fails as Submit does, and like it returns an earlier id if the idempotency key has been used.
func (s *Schedules) Create(t *Tx, submission Submission, record *wire.ScheduleRecord, first time.Time) (id string, err error) {
	if s.schedule(t, submission.ID).Record != nil {
		return submission.ID, nil // an earlier try has landed
	}
	if earlier := s.requests.earlierRequest(t, submission.Request); earlier != "" {
		return earlier, nil
	}
	record = proto.CloneOf(record)
	record.Tenant, record.Created = submission.Tenant, t.env.Now.UnixNano()
	runs := &wire.ScheduleRuns{Due: first.UnixNano()}
	if err := checkBounds(submission.Spec, s.accounts.tenant(t, submission.Tenant).GetLimits()); err != nil {
		return "", err
	}
	if err := s.setCrawl(t, record, runs, submission); err != nil {
		return "", err
	}
	t.put(keySchedule+submission.ID, record)
	t.put(keyRuns+submission.ID, runs)
	s.requests.noteRequest(t, submission.Request, submission.Tenant, submission.ID)
	return submission.ID, nil
}

// setCrawl checks the crawl that a schedule is to make from now on, apart from its bounds, and puts it there.
func (s *Schedules) setCrawl(t *Tx, record *wire.ScheduleRecord, runs *wire.ScheduleRuns, submission Submission) error {
	tenant := s.accounts.tenant(t, submission.Tenant)
	if _, err := s.collections.collectionID(t, submission.Tenant, submission.Spec.Collection); err != nil {
		return err
	}
	if runs.Base == "" || submission.Spec.Base() != runs.Base { // The one that it has is kept for it, even if it has been deleted.
		if err := s.catalog.checkBase(t, submission); err != nil {
			return err
		}
		runs.Base, runs.BaseSaved = submission.Spec.Base(), 0
	}
	t.touch(keyDependents + submission.Tenant)
	if submission.SeedList != "" && submission.SeedList != record.SeedList {
		if _, err := s.seedLists.attach(t, &wire.CrawlRecord{Tenant: submission.Tenant}, submission.SeedList, 0); err != nil {
			return err
		}
	}
	if submission.SeedList != "" {
		submission.Spec.Seeds = []string{s.seedLists.byID[submission.SeedList].GetFirst()}
	}
	before := len(record.Spec)
	if record.SeedList, record.Spec = submission.SeedList, compactJSON(submission.Spec); len(record.Spec) <= before {
		return nil
	}
	if tenant != nil && s.bytes[submission.Tenant] >= maxScheduleBytes { // Writes in flight may pass it by a little.
		return fmt.Errorf("%w: the tenant's schedules take all of their %d MiB; delete some", ErrRefused, maxScheduleBytes>>20)
	}
	return s.footprints.check(submission.Tenant)
}

// A ScheduleEdit changes a copy of a schedule's record, apart from its crawl. It returns that crawl
// if it is to be another, and the first time at which the record's cron line is due.
type ScheduleEdit func(*wire.ScheduleRecord, crawl.Spec) (_ *Submission, first time.Time, _ error)

// Edit changes the runs that are yet to be made, unless the request, a digest of an idempotency key, has been made before.
// No run makes up for those that were due during a pause.
func (s *Schedules) Edit(t *Tx, id, request string, edit ScheduleEdit) error {
	old := s.sites.complete(s.schedule(t, id))
	if old.Record == nil {
		return ErrNoSchedule
	}
	spec, err := old.Spec()
	if err != nil || s.requests.earlierRequest(t, request) != "" {
		return err
	}
	record, runs := proto.CloneOf(old.Record), proto.CloneOf(old.Runs)
	submission, first, err := edit(record, spec)
	if err == nil && submission != nil {
		submission.Tenant = record.Tenant
		if rest := submission.Spec.Politeness.EmbedDelayMS; rest != nil { // The user may have seen a delay that the limits had raised.
			submission.Spec.Politeness.DelayMS = max(submission.Spec.Politeness.DelayMS, *rest)
		}
		if err = checkEditBounds(old, edit, s.accounts.tenant(t, submission.Tenant).GetLimits()); err == nil {
			err = s.setCrawl(t, record, runs, *submission)
		}
	}
	if err == nil && record.Site != nil {
		err = s.sites.pauseOnly(t, old.Record, record, submission)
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
	s.requests.noteRequest(t, request, record.Tenant, CrawlIDPrefix(t.env.Now))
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

// Delete leaves the crawls that a schedule has made as they are.
func (s *Schedules) Delete(t *Tx, id string) {
	t.delete(keySchedule + id)
	t.delete(keyRuns + id)
}

// noteRunEnded makes a run that went well the base of the next. By then it may have left the ledger. One that has
// saved far less than the base has probably met a maintenance page. If the site has shrunk, its runs come to count in the end.
func (s *Schedules) noteRunEnded(t *Tx, id string, record *wire.CrawlRecord, end *wire.Position) {
	if schedule := s.schedule(t, record.Schedule); schedule.Runs != nil {
		runs := proto.CloneOf(schedule.Runs)
		if schedule.Record.Site != nil {
			noteResult(runs, resultOf(schedule, id, record, end))
		} else if schedule.Record.Dedup && s.crawls.byID[id].spec.DedupAgainst != crawl.DedupCollection && crawl.State(record.State) == crawl.Finished && end.GetSaved() > 0 && !end.GetNoSeedSaved() {
			if runs.BaseSaved = runs.BaseSaved * 15 / 16; 2*end.GetSaved() >= runs.BaseSaved {
				runs.Base, runs.BaseSaved = id, end.GetSaved()
			}
		} else if runs.Base == id { // Its finish has been taken back.
			runs.Base = s.crawls.byID[id].spec.Base()
		}
		t.put(keyRuns+schedule.ID, runs)
	}
}

// noteRunDeleted goes back to a deleted run's own base, if users still have that.
func (s *Schedules) noteRunDeleted(t *Tx, doomed Crawl) {
	if schedule := s.schedule(t, doomed.Record.Schedule); schedule.Runs.GetBase() == doomed.ID {
		runs := proto.CloneOf(schedule.Runs)
		if runs.Base = doomed.Spec.Base(); s.catalog.isGone(t, runs.Base) {
			runs.Base = ""
		}
		t.put(keyRuns+schedule.ID, runs)
		t.touch(keyDependents + schedule.Record.Tenant)
	} else if runs := schedule.Runs; (runs.GetEnded().GetCrawl() == doomed.ID || runs.GetGood().GetCrawl() == doomed.ID) && !t.writes(keyRuns+schedule.ID) {
		t.put(keyRuns+schedule.ID, withoutResult(runs, doomed.ID))
	}
}

// Current returns a schedule on which the decision now depends, or the zero one.
func (s *Schedules) Current(t *Tx, id string) Schedule { return s.sites.complete(s.schedule(t, id)) }
