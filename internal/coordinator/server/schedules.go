package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/calendar"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Server) addScheduleRoutes() {
	add(s, route{id: "create-schedule", method: http.MethodPost, path: "/v1/schedules", access: curator, notesKey: true, status: http.StatusCreated,
		summary: "Make a crawl again and again, at the times of a cron line",
		details: "Each run is made exactly once, and one is skipped while the last has not ended."}, s.createSchedule)
	add(s, route{id: "list-schedules", method: http.MethodGet, path: "/v1/schedules", access: reader,
		summary: "List schedules, newest first"}, s.listSchedules)
	add(s, route{id: "get-schedule", method: http.MethodGet, path: "/v1/schedules/{id}", access: reader,
		summary: "Get a schedule, and what became of its last run"}, s.getSchedule)
	add(s, route{id: "list-schedule-seeds", method: http.MethodGet, path: "/v1/schedules/{id}/seeds", access: reader,
		summary: "List all the seeds of a schedule"}, s.listScheduleSeeds)
	add(s, route{id: "update-schedule", method: http.MethodPatch, path: "/v1/schedules/{id}", access: curator, notesKey: true,
		summary: "Change or pause a schedule. The runs that it has made carry on as they are"}, s.updateSchedule)
	add(s, route{id: "delete-schedule", method: http.MethodDelete, path: "/v1/schedules/{id}", access: admin,
		summary: "Delete a schedule. Its crawls stay, and carry on"}, s.deleteSchedule)
}

type createScheduleInput struct {
	Body api.ScheduleRequest
}

func (s *Server) createSchedule(ctx context.Context, caller Caller, in *createScheduleInput) (*created[api.Schedule], error) {
	schedule, err := s.CreateSchedule(ctx, caller, in.Body, caller.Key)
	return &created[api.Schedule]{Location: "/v1/schedules/" + schedule.ID, Body: schedule}, err
}

// CreateSchedule checks a request as if its crawl were submitted now, except for the tenant's quota and queue.
func (s *Server) CreateSchedule(ctx context.Context, caller Caller, r api.ScheduleRequest, idempotencyKey string) (api.Schedule, error) {
	record := &wire.ScheduleRecord{CreatedBy: caller.Name, Cron: strings.TrimSpace(r.Cron), Timezone: cmp.Or(r.Timezone, "UTC"), Dedup: r.Dedup, Paused: r.Paused}
	if r.KeepDays != nil {
		if err := caller.mustBe(admin, "set keep_days, which deletes runs"); err != nil {
			return api.Schedule{}, err
		}
		record.KeepDays = *r.KeepDays
	}
	var first time.Time
	err := s.runCheck(ctx, caller, func() (err error) {
		first, err = firstRun(record)
		return err
	})
	if err != nil {
		return api.Schedule{}, err
	}
	var schedule ledger.Schedule
	spec, err := s.specOf(ctx, caller, r.Crawl)
	if err == nil {
		err = s.prepare(ctx, caller, caller.Tenant, spec, func(spec crawl.Spec, list string) (err error) {
			schedule, err = s.cfg.Ledger.CreateSchedule(ctx, caller.Tenant, spec, list, idempotencyKey, record, first)
			return err
		})
	}
	if id := s.cfg.Ledger.ScheduleOfKey(caller.Tenant, idempotencyKey); err != nil && id != "" { // as in CreateCrawl
		schedule, err = s.cfg.Ledger.Schedule(ctx, id)
	}
	if err != nil {
		return api.Schedule{}, blameCrawl(err)
	}
	return describeSchedule(schedule)
}

// blameCrawl makes an error in a field of a crawl one in the schedule's crawl.
func blameCrawl(err error) error {
	if field := blamedField(err); field != nil && field.location != "body.cron" && field.location != "body.timezone" {
		return invalid(strings.Replace(field.location, "body", "body.crawl", 1), "%s", field.message)
	}
	return err
}

func firstRun(record *wire.ScheduleRecord) (time.Time, error) {
	times, err := calendar.Parse(record.Cron, record.Timezone)
	if errors.Is(err, calendar.ErrZone) {
		return time.Time{}, invalid("body.timezone", "%v", err)
	} else if err != nil {
		return time.Time{}, invalid("body.cron", "%v", err)
	}
	first := times.Next(time.Now())
	if first.IsZero() {
		return first, invalid("body.cron", "%q names a time that never comes", record.Cron)
	}
	return first, nil
}

func describeSchedule(s ledger.Schedule) (api.Schedule, error) {
	spec, err := s.NextSpec()
	shown := api.Schedule{
		ID: s.ID, Tenant: s.Record.Tenant, Cron: s.Record.Cron, Timezone: s.Record.Timezone, Crawl: shownSpec(spec), Dedup: s.Record.Dedup,
		SeedCount: max(int(s.Listed), len(spec.Seeds)), SeedsVersion: seedsVersion(s.Record, spec),
		CreatedBy: cmp.Or(s.Record.CreatedBy, s.Record.Tenant), CreatedAt: timeOf(s.Record.Created), Paused: s.Record.Paused, LastCrawl: optional(s.Runs.Crawl),
	}
	if !s.Record.Paused {
		shown.NextRunAt = new(timeOf(s.Next()))
	}
	if s.Record.KeepDays > 0 {
		shown.KeepDays = &s.Record.KeepDays
	}
	if s.Runs.Outcome != "" {
		shown.LastRun = &api.Run{DueAt: timeOf(s.Runs.LastDue), Outcome: s.Runs.Outcome, Detail: s.Runs.Detail}
	}
	return shown, err
}

// Schedule returns one of the caller's schedules.
func (s *Server) Schedule(ctx context.Context, caller Caller, id string) (api.Schedule, error) {
	schedule, err := s.cfg.Ledger.Schedule(ctx, id)
	if err != nil || !caller.sees(schedule.Record.Tenant) {
		return api.Schedule{}, cmp.Or(err, ledger.ErrNoSchedule)
	}
	return describeSchedule(schedule)
}

func (s *Server) getSchedule(ctx context.Context, caller Caller, in *idPath) (*reply[api.Schedule], error) {
	return replyWith(s.Schedule(ctx, caller, in.ID))
}

func (s *Server) listSchedules(ctx context.Context, caller Caller, query *api.ScheduleQuery) (*reply[api.SchedulePage], error) {
	schedules, err := s.cfg.Ledger.Schedules(ctx, ledger.Query{Tenant: caller.listsFor(query.Tenant), Before: query.Cursor, Limit: query.Limit})
	page, size := api.SchedulePage{Schedules: []api.Schedule{}}, 0
	for i, schedule := range schedules {
		if i == query.Limit || size > maxPageBytes {
			page.Next = &schedules[i-1].ID
			break
		}
		shown, err := describeSchedule(schedule)
		if err != nil {
			return nil, err
		}
		page.Schedules, size = append(page.Schedules, shown), size+len(schedule.Record.Spec)
	}
	return replyWith(page, err)
}

func (s *Server) deleteSchedule(ctx context.Context, caller Caller, in *idPath) (*struct{}, error) {
	if _, err := s.Schedule(ctx, caller, in.ID); err != nil {
		return nil, err
	}
	return nil, s.cfg.Ledger.DeleteSchedule(ctx, in.ID)
}
