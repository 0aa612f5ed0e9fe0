package rules_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// The ledger stalls again and again. Of ten workers one is slow and then dies, and some are late all the time.
func TestADeadWorkersLeaseEndsHoweverOftenTheLedgerStalls(t *testing.T) {
	for _, late := range []int{0, 4, 9} {
		for _, pulsesPerStall := range []int{5, 25, 80} {
			b := newBook(t, 0)
			const diesAt, renewals = 40, int(timing.RenewEvery / rules.PulseInterval)
			var from time.Time
			var silent []string
			pulse := 0
			for ; len(silent) == 0 && pulse < 1000; pulse++ {
				if b.env.Now = b.env.Now.Add(rules.PulseInterval); pulse%pulsesPerStall == 0 {
					b.env.Now = b.env.Now.Add(1100 * time.Millisecond)
					from = b.env.Now
				}
				b.do(func(s *rules.State, t *rules.Tx) { s.Workers.Pulse(t) })
				if pulse == 0 || pulse == 2 || pulse == 20 || pulse == diesAt {
					b.do(b.renewal("dead"))
				}
				for i := range 9 {
					if pulse == 0 || i < late && (pulse+3*i)%14 == 0 || i >= late && pulse%renewals == 0 {
						b.do(b.renewal(fmt.Sprint("w", i)))
					}
				}
				if pulse > diesAt {
					silent = b.Workers.Silent(from, b.env.Now, nil)
				}
			}
			if waited := time.Duration(pulse-diesAt) * rules.PulseInterval; !slices.Equal(silent, []string{"dead"}) || waited > 8*time.Second {
				t.Errorf("with %d late workers and a stall every %d pulses, %v are silent after pulses for %v", late, pulsesPerStall, silent, waited)
			}
		}
	}
}
