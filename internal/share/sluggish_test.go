package share

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestPoliteCrawlsLeaveAMachineThatIsAlwaysLate(t *testing.T) {
	for name, c := range map[string]struct {
		wait, others, until float64
		leave               bool
	}{
		"it alone is late":  {0.045, 0.004, 60, true},
		"all are late":      {0.045, 0.02, 60, false},
		"it froze for once": {0.4, 0.004, 5, false},
	} {
		p := NewPlanner()
		waits := func(wait float64) func(float64) (float64, float64) {
			return func(float64) (float64, float64) { return wait, 0.16 }
		}
		late, well := newMachine(p, "late", 2, waits(c.wait)), newMachine(p, "well", 6, waits(c.others))
		late.holdPolite(4)
		for i := range 6 {
			well.hold(i, wants(fmt.Sprint("giant", i), 1, 1000))
		}
		runMachines(p, 0, c.until, late, well)
		late.cpu = waits(c.others)
		runMachines(p, c.until, 60, late, well)
		moves, shunned := p.Grants("late0").Moves, p.Load("late0") >= math.MaxFloat64
		if (len(moves) == 2) != c.leave || shunned != c.leave || late.used() < 0.98*128 {
			t.Errorf("%s: it is ordered %v, is shunned: %v, and uses %.0f of 128 slots", name, moves, shunned, late.used())
		}
		if runMachines(p, 60, 120, late, well); p.Load("late0") > 1 {
			t.Errorf("%s: a minute after its waits, it still gets no new crawl", name)
		}
	}
}

func TestCrawlsDoNotSoonReturnToAMachineThatWasLateUnderTheirLoad(t *testing.T) {
	p := NewPlanner()
	waits := func(wait float64) func(float64) (float64, float64) {
		return func(float64) (float64, float64) { return wait, 0.16 }
	}
	late, well := newMachine(p, "late", 2, waits(0.045)), newMachine(p, "well", 6, waits(0.004))
	late.holdPolite(4)
	var breach error
	for minute := range 4 { // It is late in every other minute, as it is whenever it has crawls.
		late.cpu = waits([]float64{0.045, 0.004}[minute%2])
		runMachines(p, float64(60*minute), float64(60*minute+60), late, well)
	}
	if p.Load("late0") < math.MaxFloat64 {
		breach = errors.New("it gets crawls again a minute after it was late for the second time")
	}
	knownbug.Shows(t, "5285", breach)
}
