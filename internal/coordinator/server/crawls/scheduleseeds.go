package crawls

// This file shows all the seeds of a schedule, so that a client can change some of them and keep the rest.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/wire"
)

// seedsVersion names a schedule's seeds. A list never changes, so its id stands for its seeds.
func seedsVersion(record *wire.ScheduleRecord, spec crawl.Spec) string {
	digest := sha256.New()
	fmt.Fprintln(digest, record.SeedList)
	for _, seed := range spec.Seeds {
		fmt.Fprintln(digest, crawl.WithoutPassword(seed))
	}
	return fmt.Sprintf("%x", digest.Sum(nil)[:12])
}

type scheduleSeedsInput struct {
	ID     string `path:"id"`
	Cursor string `query:"cursor" maxLength:"256"`
}

// listScheduleSeeds answers with one part of the schedule's list. A cursor is the seeds' version and the number of the part's first seed.
func (s *Service) listScheduleSeeds(ctx context.Context, caller httpapi.Caller, in *scheduleSeedsInput) (*httpapi.Reply[api.ScheduleSeeds], error) {
	schedule, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (ledger.Schedule, error) { return state.Schedules.Get(in.ID) })
	if err != nil || !caller.Sees(schedule.Record.Tenant) {
		return nil, cmp.Or(err, ledger.ErrNoSchedule)
	}
	shown, err := describeSchedule(schedule)
	if err != nil {
		return nil, err
	}
	page := api.ScheduleSeeds{Seeds: shown.Crawl.Seeds, Version: shown.SeedsVersion}
	version, number, _ := strings.Cut(cmp.Or(in.Cursor, page.Version+".0"), ".")
	first, err := strconv.ParseInt(number, 10, 64)
	switch {
	case err == nil && version != page.Version:
		return nil, httpapi.ErrChanged("seeds")
	case err != nil || first < 0 || first >= max(schedule.Listed, 1):
		return nil, httpapi.Invalid("query.cursor", "it is not one that this list has given")
	case schedule.Record.SeedList == "":
		return httpapi.ReplyWith(page, nil)
	}
	part, err := seedlist.Read(ctx, s.cfg.Store, schedule.Record.SeedList, first)
	if err == nil {
		page.Seeds, err = seedlist.Decode(part)
	}
	if next := first + int64(len(page.Seeds)); next < schedule.Listed {
		page.Next = new(fmt.Sprintf("%s.%d", page.Version, next))
	}
	return httpapi.ReplyWith(page, err)
}
