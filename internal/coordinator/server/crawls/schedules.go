package crawls

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/calendar"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Service) addScheduleRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-schedule", Method: http.MethodPost, Path: "/v1/schedules", Access: httpapi.Curator, Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Summary: "Make a crawl again and again, at the times of a cron line",
		Details: "Each run is made exactly once, and one is skipped while the last has not ended."}, s.createSchedule)
	httpapi.Add(r, httpapi.Route{ID: "list-schedules", Method: http.MethodGet, Path: "/v1/schedules", Access: httpapi.Reader,
		Summary: "List schedules, newest first"}, s.listSchedules)
	httpapi.Add(r, httpapi.Route{ID: "get-schedule", Method: http.MethodGet, Path: "/v1/schedules/{id}", Access: httpapi.Reader,
		Summary: "Get a schedule, and what became of its last run"}, s.getSchedule)
	httpapi.Add(r, httpapi.Route{ID: "list-schedule-seeds", Method: http.MethodGet, Path: "/v1/schedules/{id}/seeds", Access: httpapi.Reader,
		Summary: "List all the seeds of a schedule"}, s.listScheduleSeeds)
	httpapi.Add(r, httpapi.Route{ID: "update-schedule", Method: http.MethodPatch, Path: "/v1/schedules/{id}", Access: httpapi.Curator, Key: httpapi.KeptByHandler,
		Summary: "Change or pause a schedule. The runs that it has made carry on as they are"}, s.updateSchedule)
	httpapi.Add(r, httpapi.Route{ID: "run-schedule", Method: http.MethodPost, Path: "/v1/schedules/{id}/run", Access: httpapi.Curator, Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Summary: "Make a run of a schedule now. Its times stay as they are",
		Details: "A paused schedule stays paused. The answer is 409 while the last run has not ended."}, s.runSchedule)
	httpapi.Add(r, httpapi.Route{ID: "delete-schedule", Method: http.MethodDelete, Path: "/v1/schedules/{id}", Access: httpapi.Admin,
		Summary: "Delete a schedule. Its crawls stay, and carry on"}, s.deleteSchedule)
}

type createScheduleInput struct {
	Body api.ScheduleRequest
}

func (s *Service) createSchedule(ctx context.Context, caller httpapi.Caller, in *createScheduleInput) (*httpapi.Created[api.Schedule], error) {
	schedule, err := s.CreateSchedule(ctx, caller, in.Body, caller.Key)
	return &httpapi.Created[api.Schedule]{Location: "/v1/schedules/" + schedule.ID, Body: schedule}, err
}

// CreateSchedule checks a request as if its crawl were submitted now, except for the tenant's quota and queue.
func (s *Service) CreateSchedule(ctx context.Context, caller httpapi.Caller, r api.ScheduleRequest, idempotencyKey string) (api.Schedule, error) {
	if made := s.cfg.Ledger.ScheduleOfKey(caller.Call, caller.Tenant, idempotencyKey); made != "" {
		return s.Schedule(ctx, caller, made)
	}
	record := &wire.ScheduleRecord{CreatedBy: caller.Name, Cron: strings.TrimSpace(r.Cron), Timezone: cmp.Or(r.Timezone, "UTC"), Dedup: r.Dedup, Paused: r.Paused}
	if r.KeepDays != nil {
		if err := caller.MustBe(httpapi.Admin, "set keep_days, which deletes runs"); err != nil {
			return api.Schedule{}, err
		}
		record.KeepDays = *r.KeepDays
	}
	var first time.Time
	err := s.cfg.Limiters.RunCheck(ctx, caller, func() (err error) {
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
			schedule, err = s.cfg.Ledger.CreateSchedule(ctx, caller.Call, caller.Tenant, spec, list, idempotencyKey, record, first)
			return err
		})
	}
	if err != nil {
		return api.Schedule{}, blameCrawl(err)
	}
	return describeSchedule(schedule)
}

// blameCrawl makes an error in a field of a crawl one in the schedule's crawl.
func blameCrawl(err error) error {
	if field := httpapi.BlamedField(err); field != nil && field.Location != "body.cron" && field.Location != "body.timezone" {
		return httpapi.Invalid(strings.Replace(field.Location, "body", "body.crawl", 1), "%s", field.Message)
	}
	return err
}

func firstRun(record *wire.ScheduleRecord) (time.Time, error) {
	times, err := calendar.Parse(record.Cron, record.Timezone)
	if errors.Is(err, calendar.ErrZone) {
		return time.Time{}, httpapi.Invalid("body.timezone", "%v", err)
	} else if err != nil {
		return time.Time{}, httpapi.Invalid("body.cron", "%v", err)
	}
	first := times.Next(time.Now())
	if first.IsZero() {
		return first, httpapi.Invalid("body.cron", "%q names a time that never comes", record.Cron)
	}
	return first, nil
}

const dedupAdvice = "In a collection, keep_days takes old runs off the lists and frees no room. " +
	"Turn dedup on, so that unchanged pages are not stored again."

func describeSchedule(s ledger.Schedule) (api.Schedule, error) {
	spec, err := s.NextSpec()
	shown := api.Schedule{
		ID: s.ID, Tenant: s.Record.Tenant, Cron: s.Record.Cron, Timezone: s.Record.Timezone, Crawl: shownSpec(spec), Dedup: s.Record.Dedup,
		SeedCount: max(int(s.Listed), len(spec.Seeds)), SeedsVersion: seedsVersion(s.Record, spec),
		CreatedBy: cmp.Or(s.Record.CreatedBy, s.Record.Tenant), CreatedAt: httpapi.TimeOf(s.Record.Created), Paused: s.Record.Paused, LastCrawl: httpapi.Optional(s.Runs.Crawl),
	}
	shown.NextRunAt, shown.LastRun = httpapi.RunsOf(s)
	if s.Record.Site.GetUrl() != "" {
		shown.Site = s.ID
	} else if s.Record.Site != nil {
		shown.Site = "pages"
	}
	if s.Record.KeepDays > 0 {
		shown.KeepDays = &s.Record.KeepDays
		if spec.Collection != "" && spec.DedupAgainst == "" {
			shown.Advice = dedupAdvice
		}
	}
	return shown, err
}

// Schedule returns one of the caller's schedules.
func (s *Service) Schedule(ctx context.Context, caller httpapi.Caller, id string) (api.Schedule, error) {
	schedule, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (ledger.Schedule, error) { return state.Schedules.Get(id) })
	if err != nil || !caller.Sees(schedule.Record.Tenant) {
		return api.Schedule{}, cmp.Or(err, ledger.ErrNoSchedule)
	}
	return describeSchedule(schedule)
}

func (s *Service) getSchedule(ctx context.Context, caller httpapi.Caller, in *httpapi.IDPath) (*httpapi.Reply[api.Schedule], error) {
	return httpapi.ReplyWith(s.Schedule(ctx, caller, in.ID))
}

func (s *Service) listSchedules(ctx context.Context, caller httpapi.Caller, query *api.ScheduleQuery) (*httpapi.Reply[api.SchedulePage], error) {
	schedules, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]ledger.Schedule, error) {
		return state.Schedules.List(ledger.Query{Tenant: caller.ListsFor(query.Tenant), Before: query.Cursor, Limit: query.Limit}), nil
	})
	page, size := api.SchedulePage{Schedules: []api.Schedule{}}, 0
	for i, schedule := range schedules {
		if i == query.Limit || size > httpapi.MaxPageBytes {
			page.Next = &schedules[i-1].ID
			break
		}
		shown, err := describeSchedule(schedule)
		if err != nil {
			return nil, err
		}
		page.Schedules, size = append(page.Schedules, shown), size+proto.Size(schedule.Record)+rules.SeedBytes(shown.Crawl.Seeds)
	}
	return httpapi.ReplyWith(page, err)
}

func (s *Service) runSchedule(ctx context.Context, caller httpapi.Caller, in *httpapi.IDPath) (*httpapi.Created[api.Crawl], error) {
	if run, err := s.RunOfKey(ctx, caller, in.ID); run != nil {
		return run, err
	}
	schedule, err := s.Schedule(ctx, caller, in.ID)
	if err == nil {
		err = s.cfg.AdminRules.CheckScheduling(ctx, caller, in.ID)
	}
	if err != nil {
		return nil, err
	}
	return s.RunNow(ctx, caller, schedule.Tenant, in.ID)
}

// RunNow makes a run of one of a tenant's schedules, or of one of its sites. The caller's right to it must have been checked.
func (s *Service) RunNow(ctx context.Context, caller httpapi.Caller, tenant, schedule string) (*httpapi.Created[api.Crawl], error) {
	id, err := s.cfg.Ledger.RunSchedule(ctx, caller.Call, tenant, schedule, caller.Name, caller.Key)
	if err != nil {
		return nil, err
	}
	return s.madeRun(ctx, caller, id)
}

// RunOfKey returns the run that an earlier RunNow with the caller's key has made of a schedule. It returns nil if there is none.
func (s *Service) RunOfKey(ctx context.Context, caller httpapi.Caller, schedule string) (*httpapi.Created[api.Crawl], error) {
	if id := s.cfg.Ledger.RunOfKey(caller.Call, schedule, caller.Key); id != "" {
		return s.madeRun(ctx, caller, id)
	}
	return nil, nil
}

func (s *Service) madeRun(ctx context.Context, caller httpapi.Caller, id string) (*httpapi.Created[api.Crawl], error) {
	run, err := s.Answer(s.cfg.Owned.Crawl(ctx, caller, id))
	if errors.Is(err, ledger.ErrNoCrawl) {
		err = ledger.ErrKeyOfDeleted
	}
	return &httpapi.Created[api.Crawl]{Location: "/v1/crawls/" + id, Body: run}, err
}

func (s *Service) deleteSchedule(ctx context.Context, caller httpapi.Caller, in *httpapi.IDPath) (*struct{}, error) {
	if schedule, err := s.Schedule(ctx, caller, in.ID); err != nil {
		return nil, err
	} else if schedule.Site != "" {
		return nil, rules.ErrOfSite
	}
	return nil, s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error {
		state.Schedules.Delete(t, in.ID)
		return nil
	})
}
