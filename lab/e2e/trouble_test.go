package e2e

import (
	"sync"
	"testing"

	"github.com/harborlight/fairshare/lab"
)

// These are short forms of the lab's workloads. They mostly wait, so they all run
// at once, where t.Parallel would allow only one for each core.
func TestNoPageIsLostToTroubleOrOldDisks(t *testing.T) {
	long(t)
	var runs sync.WaitGroup
	for workload, overrides := range map[string][]string{
		"site-trouble": {"groups.*.site.trouble_for_s=15", "duration=20s", "random_faults.at=2s"},
		"dns-trouble": {
			"groups.*.site.trouble_for_s=10", "groups.known.site.pages=20", "duration=20s",
			"groups.arriving.count=10", "groups.arriving.at=0s", "groups.arriving.until=20s",
			"faults=[{at: 5s, do: cut, target: resolver, for: 20s}]",
		},
		"cut-off": {
			"groups.long.site.pages=30", "groups.wide.site.pages=25", "duration=35s",
			"faults=[{at: 0s, do: cut, target: w0, for: 15s}, {at: 20s, do: cut, target: worker, count: 3, for: 15s}]",
		},
		"rate-limits":    nil,
		"old-disk-alone": nil,
		"old-disks": {"duration=50s", "groups.giant.count=0", "groups.arriving.site.pages=10..50", `faults=[
			{at: 5s, do: snapshot, target: coordinator, count: 3},
			{at: 18s, do: kill, target: coordinator, count: 3, disk: rollback rollback wipe, for: 1s},
			{at: 34s, do: kill, target: coordinator, count: 3, disk: wipe, for: 1s},
			{at: 42s, do: restore, target: coordinator}]`},
		"store-away": {"duration=35s", "faults=[{at: 5s, do: drop, target: store, for: 30s}]"},
	} {
		runs.Go(func() {
			t.Run(workload, func(t *testing.T) { run(t, lab.Options{}, workload, overrides...) })
		})
	}
	runs.Wait()
}
