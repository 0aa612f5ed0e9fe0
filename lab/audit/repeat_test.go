package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// A series is a flawless record of two runs of a schedule, and of a retry that found nothing to do.
type series struct {
	*model
	first, second, retry *record.Crawl
}

func newSeries() series {
	m := newModel(10, 2*time.Minute)
	m.Workload.Watch.Webhooks, m.Workload.Judge.Starts = true, true
	plan := workload.Crawl{Site: web.Site{Name: "weekly", Pages: 12, LatencyMS: 100}, Runs: 2}
	m.crawl(plan, 200*ms)
	plan.At, plan.Follows, plan.How, plan.Run = time.Minute, m.Crawls[0].ID, workload.Scheduled, 1
	m.crawl(plan, 200*ms)
	first, second := m.Crawls[0], m.Crawls[1]
	for _, archive := range second.Archives {
		for i := range archive.Pages {
			archive.Pages[i].Revisit = true
		}
	}
	second.Base = first.ID
	second.Outputs = map[string]*record.Archive{
		"WASAPI":             {Pages: slices.Clone(second.Archives[1].Pages)},
		record.WithOriginals: {Pages: slices.Concat(second.Archives[1].Pages, first.Archives[1].Pages)},
	}
	for _, c := range m.Crawls {
		c.Events = []record.Event{
			{Received: c.Plan.At, ID: "a", State: record.Running, Sequence: 1},
			{Received: c.Plan.At + ms, ID: "a", State: record.Running, Sequence: 1, Accepted: true},
			{Received: c.FinishedAt, ID: "b", State: record.Finished, Sequence: 2, Accepted: true},
		}
	}
	retry := &record.Crawl{Plan: workload.Crawl{Name: "retry", Site: plan.Site, Follows: first.ID, How: workload.Retry}, Skipped: true}
	m.Crawls = append(m.Crawls, retry)
	return series{m, first, second, retry}
}

func TestEachBrokenPromiseOfCrawlsThatRepeatIsCaught(t *testing.T) {
	if report := Judge(&newSeries().Run); !report.Passed() {
		t.Fatal(report)
	}
	for _, test := range []struct {
		check, says string
		doctor      func(series)
	}{
		{Revisits, "same body", func(s series) { s.second.Archives[1].Pages[11].Receipt.Digest++ }},
		{Revisits, "no such original", func(s series) { s.second.Archives[1].Pages[11].Date++ }},
		{Revisits, "had not changed", func(s series) { s.second.Archives[1].Pages[11].Revisit = false }},
		{Revisits, "rests on", func(s series) { s.second.Base = "" }},
		{RightBytes, "rests on no crawl", func(s series) { s.first.Archives[1].Pages[11].Revisit = true }},
		{Outputs, "11 pages in WASAPI", func(s series) { s.second.Outputs["WASAPI"].Pages = s.second.Archives[1].Pages[1:] }},
		{Outputs, "no such original", func(s series) { s.second.Outputs[record.WithOriginals].Pages[20].Intact = false }},
		{Outputs, "cannot be read", func(s series) { s.second.Outputs["WASAPI"].Flaws = []string{"checksum"} }},
		{Retries, "was refused", func(s series) { s.first.Archives[1].Pages[11].Status = 503 }},
		{Retries, "which", func(s series) { s.second.Plan.How = workload.Retry }},
		{Schedules, "was not made", func(s series) { s.second.Skipped = true }},
		{Schedules, "still ran", func(s series) { s.serve(0, web.NewRef(web.Robots, 0, 0), 61*time.Second) }},
		{Webhooks, "no event said so", func(s series) { s.first.Events[2].Accepted = false }},
		{Webhooks, "one sequence", func(s series) { s.first.Events[1].ID = "c" }},
		{Webhooks, "after", func(s series) { slices.Reverse(s.first.Events) }},
		{Webhooks, "was announced", func(s series) { s.first.Events[2].Received -= time.Second }},
		{Starts, "to start", func(s series) { s.second.Submit.Sent -= 3 * time.Second }},
	} {
		s := newSeries()
		test.doctor(s)
		report := Judge(&s.Run)
		if !slices.ContainsFunc(report.Checks, func(c Check) bool {
			return c.Name == test.check && strings.Contains(strings.Join(c.Examples, "\n"), test.says)
		}) {
			t.Errorf("%s did not say %q:\n%v", test.check, test.says, report)
		}
	}
}
