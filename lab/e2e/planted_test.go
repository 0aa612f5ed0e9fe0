package e2e

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/lab"
	"github.com/harborlight/fairshare/lab/plant"
)

// A plantedBug must make the audit of a workload fail in one of some checks.
type plantedBug struct {
	name, workload string
	caughtBy       []string
	edits          []plant.Edit
}

var plantedBugs = []plantedBug{
	{name: "no bug in crashes", workload: "crash"},
	{name: "no bug in shares", workload: "uneven"},
	{"no fence", "crash", []string{"fencing", "counts", "records stay", "exactly once"}, []plant.Edit{
		plant.Replace("internal/ledger/commit.go", "	lease := t.lease(leaseID)\n", `	lease := t.lease(leaseID)
			if lease == nil {
				for i, commit := range commits {
					head := copyHead(t.crawl(commit.Crawl).head)
					head.Position, results[i] = commit.Position, &wire.CommitResult{}
					t.put(keyHead+commit.Crawl, head)
				}
				return
			}
		`),
		plant.Replace("internal/worker/lease.go", "case r.reply.Expired:\n", "case r.reply.Expired:\n time.Sleep(1500 * time.Millisecond)\n"),
		plant.Replace("internal/worker/tenure.go", "range reply.Removed {\n", "range reply.Removed {\n time.Sleep(1500 * time.Millisecond)\n"),
		// Pages arrive meanwhile. Or a worker that froze just after a commit would have no other to make, and the bug would not act.
		plant.Replace("internal/worker/holding.go", "			if err := h.commitCut(", "time.Sleep(250 * time.Millisecond)\n if err := h.commitCut("),
	}},
	{"acknowledgement before the upload", "crash", []string{"answers", "counts", "nothing lost", "limits"}, []plant.Edit{
		plant.Replace("internal/worker/shipper.go", "return sh.pack.Upload(sh.ctx, t.store)",
			"time.AfterFunc(1500*time.Millisecond, func() { sh.pack.Upload(t.ctx, t.store) }); return nil"),
	}},
	{"links committed apart from their page", "crash", []string{"nothing lost"}, []plant.Edit{
		plant.Replace("internal/partition/partition.go", "type Partition struct {", "type Partition struct {\n late []func()"),
		plant.Replace("internal/partition/partition.go", "case stats.Exhausted:", "case stats.Exhausted && len(p.late) == 0:"),
		plant.Replace("internal/partition/result.go", "p.frontier.Add(t.item.Entry, links)", "p.late = append(p.late, func() { p.frontier.Add(t.item.Entry, links) })"),
		plant.Replace("internal/partition/cut.go", "	p.cfg.Wake() // it may", "for _, add := range p.late { add() }\n p.late = nil\n p.cfg.Wake() // it may"),
	}},
	{"plain round robin", "uneven", []string{"shares"}, []plant.Edit{
		plant.Replace("internal/share/dispatch.go", "	s.noteIdle()\n", `
			for len(s.freed) > 0 {
				var next *Flow
				for _, f := range s.flows {
					if f.ready() && (next == nil || f.waiting[0].since < next.waiting[0].since) {
						next = f
					}
				}
				if next == nil {
					break
				}
				start = append(start, s.start(candidate{next, rankDue, 0}))
			}
			if s != nil {
				return start, nil, time.Time{}
			}
			s.noteIdle()
		`),
	}},
}

func TestBugsCanStillBePlanted(t *testing.T) {
	for _, bug := range plantedBugs {
		plant.Lay(t, bug.edits...)
	}
	plant.Lay(t, poison()...)
}

func TestAuditCatchesPlantedBugs(t *testing.T) {
	long(t) // it builds the program once for each bug
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			workload, err := lab.Workload("testdata/" + bug.workload + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			report, err := lab.Run(t.Context(), lab.Options{Workload: workload, Binary: plant.Lay(t, bug.edits...).Program(t), Dir: t.TempDir()})
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("\n%v", report)
			caught := slices.ContainsFunc(report.Broken(), func(check string) bool { return slices.Contains(bug.caughtBy, check) })
			if len(bug.edits) == 0 && !report.Passed() || len(bug.edits) > 0 && !caught {
				t.Errorf("broken checks: %v; want one of %v", report.Broken(), bug.caughtBy)
			}
		})
	}
}
