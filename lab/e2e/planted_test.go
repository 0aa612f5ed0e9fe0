package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/lab"
)

// An edit replaces text in a source file, for one build.
type edit struct{ file, old, new string }

// A plantedBug must make the audit of a workload fail in one of some checks.
type plantedBug struct {
	name, workload string
	caughtBy       []string
	edits          []edit
}

var plantedBugs = []plantedBug{
	{name: "no bug in crashes", workload: "crash"},
	{name: "no bug in shares", workload: "uneven"},
	{"no fence", "crash", []string{"fencing", "counts", "records stay", "exactly once"}, []edit{
		{"internal/ledger/commit.go", "	lease := t.lease(leaseID)\n", `	lease := t.lease(leaseID)
			if lease == nil {
				for i, commit := range commits {
					head := copyHead(t.crawl(commit.Crawl).head)
					head.Position, results[i] = commit.Position, &wire.CommitResult{}
					t.put(keyHead+commit.Crawl, head)
				}
				return
			}
		`},
		{"internal/worker/lease.go", "case r.reply.Expired:\n", "case r.reply.Expired:\n time.Sleep(time.Second)\n"},
		{"internal/worker/tenure.go", "range reply.Removed {\n", "range reply.Removed {\n time.Sleep(time.Second)\n"},
	}},
	{"acknowledgement before the upload", "crash", []string{"answers", "counts", "nothing lost", "limits"}, []edit{
		{"internal/worker/shipper.go", "return sh.pack.Upload(sh.ctx, t.store)",
			"time.AfterFunc(1500*time.Millisecond, func() { sh.pack.Upload(t.ctx, t.store) }); return nil"},
	}},
	{"links committed apart from their page", "crash", []string{"nothing lost"}, []edit{
		{"internal/partition/partition.go", "type Partition struct {", "type Partition struct {\n late []func()"},
		{"internal/partition/partition.go", "case stats.Exhausted:", "case stats.Exhausted && len(p.late) == 0:"},
		{"internal/partition/result.go", "p.frontier.Add(t.item.Entry, links)", "p.late = append(p.late, func() { p.frontier.Add(t.item.Entry, links) })"},
		{"internal/partition/cut.go", "	p.cfg.Wake() // it may", "for _, add := range p.late { add() }\n p.late = nil\n p.cfg.Wake() // it may"},
	}},
	{"plain round robin", "uneven", []string{"shares"}, []edit{
		{"internal/share/dispatch.go", "	s.noteIdle()\n", `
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
		`},
	}},
}

// build compiles the program with the bug in it, and leaves the tree as it is.
func (b plantedBug) build(t *testing.T) string {
	dir := t.TempDir()
	replace := map[string]string{}
	for _, e := range b.edits {
		original, _ := filepath.Abs(filepath.Join("../..", e.file))
		from := original
		if edited, ok := replace[original]; ok {
			from = edited
		}
		source, err := os.ReadFile(from)
		if err != nil || strings.Count(string(source), e.old) != 1 {
			t.Fatalf("%s does not have %q exactly once, so the bug needs planting anew (%v)", e.file, e.old, err)
		}
		replace[original] = filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		if err := os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	overlayFile, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "fairshare")
	if err := os.WriteFile(overlayFile, overlay, 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("go", "build", "-overlay", overlayFile, "-o", binary, "../../cmd/fairshare").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func TestAuditCatchesPlantedBugs(t *testing.T) {
	if os.Getenv("FAIRSHARE_TEST_LONG") == "" || testing.Short() {
		t.Skip("builds the program once for each bug; set FAIRSHARE_TEST_LONG=1")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			workload, err := lab.Workload("testdata/" + bug.workload + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			report, err := lab.Run(t.Context(), lab.Options{Workload: workload, Binary: bug.build(t), Dir: t.TempDir()})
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
