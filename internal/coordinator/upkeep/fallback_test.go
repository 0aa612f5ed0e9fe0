package upkeep_test

import (
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// loseSegmentsAfter makes a change of which the replica gets no record, and then takes all records from the store.
func (v *vault) loseSegmentsAfter(change func()) {
	time.Sleep(10 * time.Minute)
	v.replica.SetHook(func(call storetest.Call) (fault storetest.Fault) {
		if call.Op == storetest.Put {
			fault.Err = store.ErrFull
		}
		return fault
	})
	change()
	time.Sleep(time.Hour)
	names, _ := v.objects("ended/segments/")
	for _, name := range names {
		check(v.store.Delete(v.ctx, name))
	}
	v.lead()
}

func TestAFullReplicaRestoresARecordThatHasChangedSinceItsCopy(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		h := v.ofEveryKind("library")
		v.loseSegmentsAfter(func() {
			check(v.catalog.Relabel(v.ctx, must(v.catalog.Crawl(v.ctx, h.id)), "", func(spec *crawl.Spec) error { spec.Name = "renamed"; return nil }))
		})
		v.until("it is back under its new name", func() bool {
			v.forget()
			c, _ := v.catalog.Crawl(v.ctx, h.id)
			return c.Spec.Name == "renamed" && v.ledger.Stats().Fixity.Damaged == 0
		})
		check(h.audit(0))
		v.replica.SetHook(nil)
		time.Sleep(time.Minute)
		ours, _ := v.objects("ended/segments/")
		var theirs []string
		for _, o := range v.replica.Objects() {
			if strings.HasPrefix(o.Name, "ended/") {
				theirs = append(theirs, o.Name)
			}
		}
		if len(theirs) != 1 || theirs[0] != ours[0] {
			v.Errorf("with room again the replica has %v, and the store %v", theirs, ours)
		}
	})
}

func TestADeletedCrawlGetsAnEarlierRecordUnlessItHasBeenThinnedSince(t *testing.T) {
	for _, since := range []bool{false, true} {
		simulateVault(t, func(v *vault) {
			v.replica = storetest.New()
			v.lead()
			base := v.ofEveryKind("library")
			next := v.retired(v.finishRevisit(base.id, v.recordsOf(base.id)[3]))
			thin := func() { check(v.delete(v.catalog, base.id)) }
			change, kept := thin, base.id
			if !since { // A retry needs all of its crawl.
				v.retired(&holder{id: v.finishRetry(next.id)})
				change, kept = func() { check(v.delete(v.catalog, next.id)) }, next.id
			}
			v.loseSegmentsAfter(change)
			files := len(v.contents(v.store))
			time.Sleep(time.Hour)
			v.forget()
			_, err := v.catalog.Needed(v.ctx, "", kept)
			if !since && err != nil || len(v.contents(v.store)) != files {
				v.Errorf("thinned since: %t; its record gives %v, and %d of %d objects are left", since, err, len(v.contents(v.store)), files)
			} else if since {
				knownbug.Shows(v.T, "315", err)
			}
		})
	}
}
