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
		plant.Replace("internal/ledger/rules/commit.go", "	lease := t.lease(leaseID)\n", `	lease := t.lease(leaseID)
			if lease == nil {
				for i, commit := range commits {
					head := copyHead(t.crawl(commit.Crawl).head)
					head.Position, results[i] = commit.Position, &wire.CommitResult{}
					t.put(keyHead+commit.Crawl, head)
				}
				return
			}
		`),
		plant.Replace("internal/worker/session/renew.go", "case r.reply.Expired:\n", "case r.reply.Expired:\n time.Sleep(1500 * time.Millisecond)\n"),
		plant.Replace("internal/worker/session/ledger.go", "range reply.Removed {\n", "range reply.Removed {\n time.Sleep(1500 * time.Millisecond)\n"),
		// Pages arrive meanwhile. Or a worker that froze just after a commit would have no other to make, and the bug would not act.
		plant.Replace("internal/worker/hold/commit.go", "			if err := h.commit(", "time.Sleep(250 * time.Millisecond)\n if err := h.commit("),
	}},
	{"acknowledgement before the upload", "crash", []string{"answers", "counts", "nothing lost", "limits"}, []plant.Edit{
		plant.Replace("internal/worker/ship/shipper.go", "return sh.pack.Upload(sh.ctx, s.store)",
			"time.AfterFunc(1500*time.Millisecond, func() { sh.pack.Upload(s.ctx, s.store) }); return nil"),
	}},
	// Only the first 24 pages have new links, and later pages link back, which hides the loss of all but the last. So the links
	// of all pages after the first 20 wait until the queue is empty, which takes longer than the workers live.
	{"links committed apart from their page", "crash", []string{"nothing lost"}, []plant.Edit{
		plant.Replace("internal/partition/partition.go", "type Partition struct {", "type Partition struct {\n late []func()"),
		plant.Replace("internal/partition/ending.go", "case stats.Exhausted &&", "case stats.Exhausted && len(p.late) == 0 &&"),
		plant.Replace("internal/partition/save.go", "p.chargeLimits(t, result, p.follow(t.item.Entry, result))",
			`add := func() { p.chargeLimits(t, result, p.follow(t.item.Entry, result)) }
			if p.counts.Saved < 20 { add() } else { p.late = append(p.late, add) }`),
		plant.Replace("internal/partition/commit.go", "	p.cfg.Wake() // it may",
			"if p.frontier.Stats().Exhausted { for _, add := range p.late { add() }; p.late = nil }\n p.cfg.Wake() // it may"),
	}},
	{"plain round robin", "uneven", []string{"shares"}, []plant.Edit{
		plant.Replace("internal/share/slicer.go", "type Flow struct {", "type Flow struct {\n served float64"),
		plant.Replace("internal/share/slicer.go", "	s.open++\n", "s.open++\n f.served = s.now\n"),
		plant.Replace("internal/share/bucket.go", "leeway float64) int {\n", `leeway float64) int {
			for _, other := range s.blocked {
				if other != nil && other.served < f.served {
					return 0
				}
			}
			if s != nil {
				return min(1, max(0, int(s.slots)-s.open))
			}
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
