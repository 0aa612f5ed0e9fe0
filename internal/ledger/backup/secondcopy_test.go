package backup_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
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

func TestGarbageWaitsForASnapshotWhichIsNeverLongInComing(t *testing.T) {
	simulate(t, func(s *set) {
		l, h := s.members[0].Ledger, s.submit()
		for range 20 { // A large ledger has seldom enough changes for a snapshot.
			spec := crawl.DefaultSpec()
			spec.Seeds = []string{"http://news.test/" + strings.Repeat("long/", 50_000)}
			must(l.Submit(s.ctx, "tenant", spec, ""))
		}
		time.Sleep(time.Minute)
		s.saveMany(h, 1)
		var probation ledger.Probation
		began, before := time.Now(), slices.Max(s.objects(".snapshot"))
		for !probation.Passed(l, []string{"garbage"})["garbage"] {
			if time.Sleep(15 * time.Second); time.Since(began) > 6*time.Minute {
				s.Fatal("it never passes")
			}
			s.saveMany(h, 1)
		}
		if slices.Max(s.objects(".snapshot")) == before {
			s.Error("it has passed without a snapshot")
		}
		if probation.Passed(l, []string{"garbage", "new"})["new"] {
			s.Error("new garbage has passed at once")
		}
	})
}

func TestGarbageStaysWhileTheSnapshotBeforeTheLastNeedsIt(t *testing.T) {
	simulate(t, func(s *set) {
		l, h := s.members[0].Ledger, s.submit()
		s.saveMany(h, 200)
		var probation ledger.Probation
		replaced := l.Mark().Revision
		for !probation.Passed(l, []string{"garbage"})["garbage"] {
			s.saveMany(h, 1)
		}
		for _, name := range s.objects(".snapshot") {
			var to int64
			if must(fmt.Sscanf(path.Base(name), "%d-", &to)); to < replaced {
				t.Errorf("what was replaced at revision %d may go, although the store keeps %s", replaced, name)
			}
		}
	})
}
