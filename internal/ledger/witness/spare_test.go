package witness_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestTheLossOfBothCopiesOfTheLastSnapshotCostsNothing(t *testing.T) {
	// A damaged one after which nothing has changed stops the restore, until the operator has made it a missing one.
	for _, c := range []struct {
		how   string
		later int
	}{{"missing", 0}, {"missing", 1}, {"damaged", 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, func(s *set) {
				h := s.submit()
				s.saveMany(h, 200)
				time.Sleep(time.Minute)
				s.saveMany(h, c.later)
				last := slices.Max(s.objects(".snapshot"))
				spoilers()[c.how](s, last)
				spoilers()[c.how](s, last+".twin")
				s.wantRestored(h)
			})
		})
	}
}
