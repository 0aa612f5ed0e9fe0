package crawls

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/web/signin"
	"github.com/harborlight/fairshare/internal/wire"
)

type updateScheduleInput struct {
	ID   string `path:"id"`
	Body api.SchedulePatch
}

func (s *Service) updateSchedule(ctx context.Context, caller httpapi.Caller, in *updateScheduleInput) (*httpapi.Reply[api.Schedule], error) {
	shown, err := s.Schedule(ctx, caller, in.ID)
	if caller.Call.IsRepeat() {
		return httpapi.ReplyWith(shown, err)
	} else if err == nil && !onlyPauses(in.Body) {
		err = s.cfg.AdminRules.CheckScheduling(ctx, caller, in.ID)
	}
	if err != nil {
		return nil, err
	}
	content, err := json.Marshal(in.Body)
	if err != nil {
		return nil, err
	}
	var schedule ledger.Schedule
	change := &scheduleChange{SchedulePatch: in.Body, caller: caller.Asking(string(content))}
	write := func(sent crawl.Spec, list string) (err error) {
		change.seeds, change.list = sent.Seeds, list
		schedule, err = s.cfg.Ledger.EditSchedule(ctx, caller.Call, in.ID, change.caller.Key, change.apply)
		return err
	}
	if change.endsDedup() {
		change.Crawl = cmp.Or(change.Crawl, new(api.CrawlChange))
	}
	if r := change.Crawl; r == nil {
		err = write(crawl.Spec{}, "")
	} else if err = s.cfg.Limiters.RunCheck(ctx, caller, func() error { return change.check(shown.Crawl) }); err == nil {
		err = s.prepare(ctx, caller, shown.Tenant, r.Request().Spec(), write)
	}
	if err != nil {
		return nil, blameCrawl(err)
	}
	s.cfg.Limiters.ChargeRewrite(caller, httpapi.Writes, schedule.Record)
	return httpapi.ReplyWith(describeSchedule(schedule))
}

// onlyPauses reports whether a patch can lead to no run, and to no other content of one.
func onlyPauses(patch api.SchedulePatch) bool {
	return patch == api.SchedulePatch{Paused: patch.Paused} && *cmp.Or(patch.Paused, new(true))
}

// A scheduleChange is a patch on its way into the ledger.
type scheduleChange struct {
	api.SchedulePatch
	caller  httpapi.Caller
	session *crawl.Session
	inClear []string // of that session
	seeds   []string // unless they have gone into the list
	list    string
}

func (c *scheduleChange) endsDedup() bool { return c.Dedup != nil && !*c.Dedup }

func (c *scheduleChange) check(old crawl.Spec) (err error) {
	r := c.Crawl.Request()
	if c.session, err = sessionOf(r); err != nil {
		return err
	}
	changed := old
	if changed.Session = c.session; r.Seeds != nil {
		changed.Seeds = r.Seeds
	}
	c.inClear = signin.InClear(&changed)
	if r.Seeds == nil && r.SeedList == "" {
		r.Seeds = old.Seeds[:1]
	}
	r.Headers = maps.Clone(r.Headers) // A password may be sent back as it is shown, so that headers which keep only that are not empty.
	passwords := r.Headers.Passwords()
	maps.DeleteFunc(r.Headers, func(name, _ string) bool { return passwords[name] == crawl.Redacted })
	if err := checkRequest(r); err != nil {
		return err
	}
	return httpapi.HidePassword(new(c.Crawl.Spec()))
}

// apply is a rules.ScheduleEdit.
func (c *scheduleChange) apply(record *wire.ScheduleRecord, spec crawl.Spec) (*rules.Submission, time.Time, error) {
	if c.CronWas != nil && *c.CronWas != record.Cron {
		return nil, time.Time{}, httpapi.ErrChanged("times")
	}
	if was, now := c.CrawlWas, shownSpec(spec); was != nil {
		if was.SeedsVersion != "" && was.SeedsVersion != seedsVersion(record, spec) {
			return nil, time.Time{}, httpapi.ErrChanged("seeds")
		}
		err := cmp.Or(httpapi.CheckListWas("seeds", was.Seeds, now.Seeds), httpapi.CheckListWas("inclusions", was.Include, now.Scope.Include),
			httpapi.CheckListWas("exclusions", was.Exclude, now.Scope.Exclude), httpapi.CheckMetadataWas(was.Metadata, now.Metadata))
		if err != nil {
			return nil, time.Time{}, err
		}
	}
	kept, resumes := record.KeepDays, record.Paused && c.Paused != nil && !*c.Paused // Nothing is pruned during a pause.
	if c.KeepDays.Sent {
		record.KeepDays = *cmp.Or(c.KeepDays.Value, new(0.0))
	}
	if record.KeepDays != kept || record.KeepDays > 0 && (c.Crawl != nil || resumes) {
		if err := c.caller.MustBe(httpapi.Admin, "change keep_days, or resume a schedule that has it, or change its crawl"); err != nil {
			return nil, time.Time{}, err
		}
	}
	record.Cron, record.Timezone = strings.TrimSpace(*cmp.Or(c.Cron, &record.Cron)), *cmp.Or(c.Timezone, &record.Timezone)
	record.Dedup, record.Paused = *cmp.Or(c.Dedup, &record.Dedup), *cmp.Or(c.Paused, &record.Paused)
	first, err := firstRun(record)
	if err != nil || c.Crawl == nil {
		return nil, first, err
	}
	s := &rules.Submission{Spec: spec, SeedList: record.SeedList}
	if c.endsDedup() {
		s.Spec.DedupAgainst = ""
	}
	if c.Crawl.ApplyTo(&s.Spec); c.seeds != nil || c.list != "" {
		s.Spec.Seeds, s.SeedList = c.seeds, c.list
	}
	keepsPassword := s.Spec.KeepPasswords(spec.Headers)
	if c.seeds != nil {
		err = httpapi.HidePassword(&s.Spec)
	}
	if c.Crawl.Session != nil {
		s.Spec.Session, s.Spec.SessionOf, s.Spec.InClear = c.session, c.caller.Identity(), c.inClear
	}
	return s, first, cmp.Or(err, c.checkSecrets(spec, s, keepsPassword))
}

// checkSecrets lets nobody have secrets that they cannot see sent to another site.
func (c *scheduleChange) checkSecrets(old crawl.Spec, s *rules.Submission, keepsPassword bool) error {
	origins := func(seeds []string) (all []string) {
		for _, seed := range seeds {
			if url, err := crawl.ParseSeed(seed); err == nil {
				all = append(all, weburl.Origin(url))
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(all)))
	}
	keepsSome := keepsPassword || old.Headers.HasOwn() && c.Crawl.Headers == nil || old.HasSession() && c.Crawl.Session == nil
	switch {
	case len(s.Spec.Headers) > 0 && s.SeedList != "":
		return httpapi.Invalid("body.headers", "cannot be used with a seed list, or with more than %d seeds", crawl.MaxInlineSeeds)
	case s.Spec.HasSession() && s.SeedList != "":
		return httpapi.Invalid("body.session", "cannot be used with a seed list, or with more than %d seeds", crawl.MaxInlineSeeds)
	case !keepsSome:
		s.Spec.Encrypted = ""
	case c.list != "" || len(origins(slices.Concat(old.Seeds, c.seeds))) > len(origins(old.Seeds)) || old.VerifiesTLS() && !s.Spec.VerifiesTLS():
		return httpapi.Invalid("body.seeds", "to add a site or end verify_tls, send the schedule's headers and session again, or remove them with {} and null")
	case old.Encrypted != "" && (c.Crawl.Headers != nil || c.Crawl.Session != nil || c.seeds != nil):
		return httpapi.Invalid("body.headers", "the cluster's secret has changed, so send both the headers and the session again")
	}
	return nil
}
