package upkeep_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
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
			check(v.catalog.Relabel(v.ctx, ledger.OwnWork, must(v.catalog.Crawl(v.ctx, h.id)), "", func(spec *crawl.Spec) error { spec.Name = "renamed"; return nil }))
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

func TestADeletedCrawlGetsItsRecordAgainEvenIfItHasBeenThinnedSince(t *testing.T) {
	for _, since := range []bool{false, true} {
		simulateVault(t, func(v *vault) {
			v.replica = storetest.New()
			v.lead()
			base := v.ofEveryKind("library")
			original := v.recordsOf(base.id)[3]
			next := v.retired(v.finishRevisit(base.id, original))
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
			if err != nil || len(v.contents(v.store)) != files {
				v.Fatalf("thinned since: %t; its record gives %v, and %d of %d objects are left", since, err, len(v.contents(v.store)), files)
			}
			v.read(original)
		})
	}
}

func TestARecordThatIsMadeAgainNamesTheCopiesOfTheLatestThinning(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		base := v.ofEveryKind("library")
		records := v.recordsOf(base.id)
		first, second := v.retired(v.finishRevisit(base.id, records[3])), v.retired(v.finishRevisit(base.id, records[1]))
		check(v.delete(v.catalog, base.id))
		v.loseSegmentsAfter(func() { check(v.delete(v.catalog, first.id)) })
		files := v.contents(v.store)
		time.Sleep(10 * time.Minute)
		v.forget()
		v.read(records[1])
		v.replica.SetHook(nil)
		v.until("both sides have just those copies", func() bool { return v.bothHave(files) })
		if found := v.verify(second.id, "library"); found.Damaged > 0 || v.ledger.Stats().Fixity.Damaged > 0 {
			v.Errorf("a check finds %v, and the crawls %v are damaged", found, ledger.View(v.ledger, (*rules.Checks).DamagedCrawls))
		}
	})
}

func TestARecordThatIsMadeAgainHasTheLatestMetadata(t *testing.T) {
	for _, latest := range []crawl.Metadata{{"rights": "closed until 2040", "subject": []any{"floods", "roads"}}, nil} {
		simulateVault(t, func(v *vault) {
			v.replica = storetest.New()
			v.lead()
			id := v.ofEveryKind("library").id
			describe := func(m crawl.Metadata) {
				check(v.catalog.Relabel(v.ctx, ledger.OwnWork, must(v.catalog.Crawl(v.ctx, id)), "", func(spec *crawl.Spec) error { spec.Metadata = m; return nil }))
			}
			describe(crawl.Metadata{"rights": "open"})
			v.loseSegmentsAfter(func() { describe(latest) })
			v.until("it is back", func() bool {
				v.forget()
				_, err := v.catalog.Crawl(v.ctx, id)
				return err == nil
			})
			if got := must(v.catalog.Crawl(v.ctx, id)).Spec.Metadata; !reflect.DeepEqual(got, latest) {
				v.Errorf("its metadata is %v, and was %v", got, latest)
			}
		})
	}
}

func TestACrawlWarnsWhileADeletedOneThatItNeedsHasNoRecord(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.lead()
		base := v.ofEveryKind("library")
		next := v.retired(v.finishRevisit(base.id, v.recordsOf(base.id)[3]))
		before, _ := v.objects("ended/segments/")
		check(v.delete(v.catalog, base.id))
		time.Sleep(10 * time.Minute)
		after, _ := v.objects("ended/segments/")
		for _, name := range after {
			if !slices.Contains(before, name) {
				check(v.store.Delete(v.ctx, name))
			}
		}
		v.lead()
		v.forget()
		if _, err := v.manifests(base.id)(v.ctx); err == nil {
			v.Fatal("its record is not lost")
		}
		time.Sleep(time.Minute)
		if len(ledger.Ask(v.ledger, (*rules.Checks).Damage, next.id)) == 0 {
			v.Error("a page has no original, and its crawl has no warning")
		}
		check(v.delete(v.catalog, next.id))
		v.until("the alert has ended", func() bool {
			return len(ledger.View(v.ledger, (*rules.Checks).DamagedCrawls)) == 0
		})
	})
}
