package rules

// This file keeps what became of each site's latest crawls, so that a list of sites need not look for those in the catalog.

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func resultOf(schedule Schedule, id string, record *wire.CrawlRecord, at *wire.Position) *wire.RunResult {
	result := &wire.RunResult{
		Crawl: id, State: record.State, Finished: record.Finished, Pages: at.GetSaved(), Bytes: at.GetArchiveBytes(),
		SeedSaved: at.GetSaved() > 0 && !at.GetNoSeedSaved(), Shared: schedule.Record.Site.Url == "",
	}
	for _, warning := range at.GetWarnings() {
		result.Warnings = append(result.Warnings, warning.Code)
	}
	return result
}

func isGood(r *wire.RunResult) bool { return r.GetSeedSaved() && crawl.State(r.State).Ended() }

// noteResult takes a run that has ended, or one whose finish has been taken back.
func noteResult(runs *wire.ScheduleRuns, result *wire.RunResult) {
	if result.Crawl < runs.Ended.GetCrawl() {
		return
	} else if result.Crawl != runs.Ended.GetCrawl() && isGood(runs.Ended) {
		runs.Good = runs.Ended
	}
	if runs.Ended = result; !crawl.State(result.State).Ended() {
		runs.Ended = nil
	}
}

func withoutResult(runs *wire.ScheduleRuns, id string) *wire.ScheduleRuns {
	runs = proto.CloneOf(runs)
	if runs.Good.GetCrawl() == id {
		runs.Good = nil
	} else if runs.Ended.GetCrawl() == id {
		runs.Ended = nil
	}
	return runs
}

// results returns a site's latest crawl and its latest good one, among its own and those that it has shared.
func (s *Sites) results(own Schedule) (last, good *wire.RunResult) {
	all := s.shownResults(own, "")
	if shared := s.schedules.byID[own.Record.Shared]; shared.Record != nil {
		all = append(all, s.shownResults(shared, own.Record.JoinedAfter)...)
	}
	slices.SortFunc(all, func(a, b *wire.RunResult) int { return strings.Compare(a.Crawl, b.Crawl) })
	for _, result := range all {
		if last = result; isGood(result) {
			good = result
		}
	}
	return last, good
}

// shownResults returns those of a schedule's runs whose ids are above after. A crawl that is still in the ledger is as users are shown it.
func (s *Sites) shownResults(schedule Schedule, after string) (shown []*wire.RunResult) {
	runs := schedule.Runs
	for _, result := range []*wire.RunResult{runs.Good, runs.Ended, {Crawl: runs.Crawl}} {
		id := result.GetCrawl()
		if c := s.crawls.byID[id]; c != nil && id > after && (result.State != "" || !c.state().Ended()) {
			var at *wire.Position
			if head := s.crawls.backedUpHead(c); head != nil {
				at = head.GetPosition()
			}
			live := resultOf(schedule, id, s.crawls.shownRecord(c), at)
			live.Shared = live.Shared || result.Shared
			shown = append(shown, live)
		} else if id > after && result.State != "" {
			shown = append(shown, result)
		}
	}
	return shown
}
