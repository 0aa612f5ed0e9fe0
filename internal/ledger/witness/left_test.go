package witness_test

// What is still open about full stores and spares.

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestTwoSetsThatConveneTogetherOnAFullStoreIssueNoTokenTwice(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		time.Sleep(2 * time.Second)
		disk := s.kv.Disk()
		for _, m := range s.members {
			m.kill()
		}
		sets := []*set{s, {T: t, ctx: s.ctx, tasks: s.tasks, bucket: s.bucket, kv: ledgertest.NewCluster()}}
		for _, each := range sets {
			each.kv.Convene(disk)
			for i := range each.members {
				each.startWith(i, func(call storetest.Call) (fault storetest.Fault) {
					switch call.Op {
					case storetest.Put:
						fault.Err = store.ErrFull
					case storetest.Delete: // so both have chosen before either deletes
						fault.Delay = 100 * time.Millisecond
					}
					return fault
				})
			}
		}
		var tokens []int64
		for _, each := range sets {
			each.awaitService()
			tokens = append(tokens, must(each.members[0].Crawl(s.ctx, h.id)).Head.Token)
		}
		knownbug.Shows(t, "L1 (two sets take the same spare)", breachIf(tokens[0] == tokens[1] && tokens[0] > h.token, "a token has been issued twice"))
	})
}

// The client sent each spare once, and had its answer. A proxy that repeats requests may have sent it twice.
func TestASpareThatAProxyRepeatsIssuesNoTokenTwice(t *testing.T) {
	simulate(t, func(s *set) {
		h, land := s.submit(), s.keep("spare")
		time.Sleep(time.Second)
		old := s.kv.Disk()
		var full atomic.Bool
		full.Store(true)
		nextToken := func() int64 {
			s.restartWhile(old, &full)
			time.Sleep(time.Second)
			return must(s.members[0].Crawl(s.ctx, h.id)).Head.Token
		}
		first := nextToken()
		land()
		knownbug.Shows(t, "L1 (a proxy repeats a spare's upload)", breachIf(nextToken() <= first, "a token has been issued twice"))
	})
}

// The store then looks just as if a second set had convened on it while it was full.
func TestALostGuardStopsNoCoordinator(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		must(0, s.bucket.Delete(s.ctx, slices.Min(s.objects("spare"))))
		s.members[2].kill()
		s.start(2)
		time.Sleep(5 * time.Second)
		stopped := len(s.members[2].ended) > 0
		s.restart(s.kv.Disk())
		s.awaitService()
		s.wantShown(h, crawl.Running, 3)
		knownbug.Shows(t, "L1 (the store loses a guard)", breachIf(stopped, "a coordinator of the only set takes itself for replaced"))
	})
}

func TestALateObjectThatHasBeenShownOutlastsALateFirstSnapshot(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.showALateObjectAndLandAFirstSnapshot()
		s.restart(ledgertest.Disk{})
		s.awaitService()
		fell := must(s.members[0].Crawl(s.ctx, h.id)).Head.Position.Saved < 4
		knownbug.Shows(t, "L1 (a first snapshot that lands late lacks a late object)", breachIf(fell, "a count has fallen"))
	})
}

func TestALateObjectThatOtherDisksHaveShownOutlastsAnOlderReleasesClaim(t *testing.T) {
	simulate(t, func(s *set) {
		fell := s.fallsAfterARestoreByAnOlderRelease(storeRefuses(".snapshot"))
		knownbug.Shows(t, "L1 (a late object after an older release's claim)", breachIf(fell, "a count has fallen"))
	})
}

// The claim drops the record that says what the full store has shown.
func TestACountThatAFullStoreHasShownOutlastsALateFirstSnapshotAndAClaim(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.showALateObjectAndLandAFirstSnapshot()
		s.restartAllWith(storeRefuses(".snapshot"))
		s.restartAllWith(storeIsFull)
		fell := must(s.members[0].Crawl(s.ctx, h.id)).Head.Position.Saved < 4
		s.mendStore()
		time.Sleep(5 * time.Second)
		s.wantShown(h, crawl.Running, 4)
		knownbug.Shows(t, "L1 (a full store shows a first snapshot that lands late)", breachIf(fell, "a count has fallen"))
	})
}

// The claim drops the record from before the object landed.
func TestAnIgnoredObjectThatOtherDisksHaveShownOutlastsAClaimAndAnOpeningThatWasCutShort(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		land := s.saveIntoALateObject(h)
		s.conveneWith(ledgertest.Disk{}, storeIsFull)
		s.awaitService()
		land()
		s.restartAllWith(storeRefuses(".snapshot"))
		s.beginToOpenOnAFullStore()
		fell := s.returnAfterOthersHaveShown(h, func() {})
		knownbug.Shows(t, "L1 (other disks take the spare of an opening that was cut short)", breachIf(fell, "a count has fallen"))
	})
}

// The spare that the opening has deleted looks as if other disks had used it.
func TestChangesAfterARestoreOutlastALateObjectAndAnOpeningThatHasUsedItsSpare(t *testing.T) {
	simulate(t, func(s *set) {
		land := s.saveIntoALateObject(s.submit())
		s.conveneWith(ledgertest.Disk{}, storeIsFull)
		s.awaitService()
		accepted := s.submit()
		var deleted atomic.Bool
		s.conveneWith(s.kv.Disk(), func(call storetest.Call) storetest.Fault {
			if call.Op == storetest.Delete && strings.HasSuffix(call.Name, "spare") {
				deleted.Store(true)
			} else if deleted.Load() {
				return storeIsAway(call)
			}
			return storeIsFull(call)
		})
		for !deleted.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		land()
		s.restartAllWith(storeIsFull)
		_, err := s.members[0].Crawl(s.ctx, accepted.id)
		knownbug.Shows(t, "L1 (a late object after an opening that was cut short)", err)
	})
}

// The record does not say that the object came from this very ledger.
func TestChangesOnAFullStoreUnderAnOlderReleaseOutlastALateObject(t *testing.T) {
	simulate(t, func(s *set) {
		land := s.saveIntoALateObject(s.submit())
		s.restartAllWith(storeIsFull)
		s.dropFormerRecord()
		accepted := s.submit()
		land()
		s.restartAllWith(storeIsFull)
		_, err := s.members[0].Crawl(s.ctx, accepted.id)
		knownbug.Shows(t, "L1 (a late object after an older release's opening on a full store)", err)
	})
}
