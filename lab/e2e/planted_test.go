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
	failpoints     []string
}

var plantedBugs = []plantedBug{
	{name: "no bug in crashes", workload: "crash"},
	{name: "no bug in shares", workload: "uneven"},
	{"no fence", "crash", []string{"fencing", "counts", "records stay", "exactly once"}, []string{"no-fence"}},
	{"acknowledgement before the upload", "crash", []string{"answers", "counts", "nothing lost", "limits"}, []string{"late-upload"}},
	{"links committed apart from their page", "crash", []string{"nothing lost"}, []string{"links-at-the-end"}},
	{"plain round robin", "uneven", []string{"shares"}, []string{"round-robin"}},
}

func TestBugsCanStillBePlanted(t *testing.T) {
	for _, bug := range plantedBugs {
		plant.Check(t, bug.failpoints...)
	}
	plant.Check(t, "poison")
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
			report, err := lab.Run(t.Context(), lab.Options{Workload: workload, Binary: plant.Program(t, bug.failpoints...), Dir: t.TempDir()})
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("\n%v", report)
			caught := slices.ContainsFunc(report.Broken(), func(check string) bool { return slices.Contains(bug.caughtBy, check) })
			if len(bug.failpoints) == 0 && !report.Passed() || len(bug.failpoints) > 0 && !caught {
				t.Errorf("broken checks: %v; want one of %v", report.Broken(), bug.caughtBy)
			}
		})
	}
}
