package upkeep_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/fixity"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// A vault is a world whose leader also runs package fixity.
type vault struct {
	*world
	period           time.Duration
	replica, checked *storetest.Store // the second is fixity's view of the store
	stop             func()
	bucket           *bucket // unless nil, fixity sees the replica through it
}

func simulateVault(t *testing.T, test func(*vault)) {
	simulate(t, 1, upkeep.Policy{SealBytes: 1, KeepEnded: time.Second}, func(w *world) {
		w.indexed = true
		test(&vault{world: w, checked: w.store.View(nil), stop: func() {}})
	})
}

// lead begins a term that knows nothing of the last.
func (v *vault) lead() {
	v.stop()
	cfg := fixity.Config{Ledger: v.leaders, Store: v.checked, CheckStore: func(context.Context) error { return nil }, Log: slog.New(slog.DiscardHandler)}
	if cfg.Period = v.period; v.replica != nil {
		cfg.Replica, cfg.Cluster = &fixity.Replica{Store: v.replica, Name: "replica"}, func() (string, error) { return "cluster", nil }
	}
	if v.bucket != nil {
		cfg.Replica.Store = v.bucket
	}
	options := cfg.Options
	v.findReplica = func(ctx context.Context) (store.Store, error) { return options.ReplicaInUse(ctx, v.leaders, v.store) }
	v.elect()
	cfg.Term = v.term.Load()
	ctx, stop := context.WithCancel(v.ctx)
	v.stop = stop
	v.tasks.Go(func() { _ = fixity.Run(ctx, cfg) })
}

func (v *vault) until(what string, holds func() bool) {
	v.Helper()
	for deadline := time.Now().Add(2 * time.Hour); !holds(); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			v.Fatalf("waited in vain until %s", what)
		}
	}
}

func (v *vault) retired(h *holder) *holder {
	v.until("a crawl has retired", func() bool { return !ledger.Ask(v.ledger, (*rules.Crawls).Has, h.id) })
	return h
}

// ofEveryKind makes a crawl with a volume of four files: three share an extent, and one is whole.
func (v *vault) ofEveryKind(tenant string) *holder {
	h := v.submit(tenant, "")
	c, name := must(v.ledger.Crawl(v.ctx, ledger.Latest, h.id)), v.newName()
	generation := pack.Generation(name)
	extent, log := pack.NewWriter(pack.ExtentName(h.id, generation, "shared")), pack.NewWriter(name)
	var spans []*wire.Span
	for i := range int64(3) {
		e := index.Entry{URL: fmt.Sprint("http://news.test/", i), Length: 900}
		spans = append(spans, extent.Extent([]pack.Run{{Records: h.records(900*i, 900), Entries: e.Append(nil)}})...)
		spans[i].Start = 900 * i
	}
	entry := &wire.LogEntry{Sequence: 1, Spans: log.Place(spans), Objects: []string{name}}
	position := &wire.Position{Sequence: 1, ArchiveBytes: extent.Size(), Spans: 3, OldestGeneration: generation, NewestGeneration: generation}
	position.Log = []*wire.Ref{log.Section(must(proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}})))}
	check(extent.Upload(v.ctx, v.store))
	check(log.Upload(v.ctx, v.store))
	commit := &wire.Commit{Crawl: h.id, Token: c.Head.Token, Version: c.Record.Version, Position: position, Generation: generation}
	must(v.ledger.Commit(v.ctx, &wire.CommitRequest{Lease: lease, Commits: []*wire.Commit{commit}}))
	h.commit(0, wire.Ending_FINISH)
	return v.retired(h)
}

func (v *vault) contents(s *storetest.Store) map[string][]byte {
	all := map[string][]byte{}
	for _, o := range s.Objects() {
		if strings.HasPrefix(o.Name, archive.Prefix) {
			all[o.Name], _ = store.Read(v.ctx, s.View(nil), o.Name) // It may just have been deleted.
		}
	}
	return all
}

func (v *vault) bothHave(want map[string][]byte) bool {
	return maps.EqualFunc(v.contents(v.store), want, bytes.Equal) && maps.EqualFunc(v.contents(v.replica), want, bytes.Equal)
}

func (v *vault) awaitReplica() map[string][]byte {
	v.Helper()
	v.until("the replica is like the store", func() bool {
		r, _ := ledger.View2(v.ledger, (*rules.Checks).Replica)
		return r.GetFilled() && len(ledger.Ask(v.ledger, (*rules.Checks).SomeDebts, 1)) == 0 && v.bothHave(v.contents(v.store))
	})
	return v.contents(v.store)
}

func (v *vault) verify(id, tenant string) *wire.Findings {
	check(v.ledger.Update(v.ctx, ledger.OwnWork, func(s *rules.State, t *rules.Tx) error { return s.Checks.AskToVerify(t, id, tenant) }))
	v.until("a check has ended", func() bool {
		return !ledger.Ask(v.ledger, (*rules.Checks).Fixity, id).Verifying
	})
	return ledger.Ask(v.ledger, (*rules.Checks).Fixity, id).Last.Findings
}

func TestAnyHarmToEitherCopyOfAnySealedObjectIsUndone(t *testing.T) {
	simulateVault(t, func(v *vault) {
		h := v.ofEveryKind("library") // before there is a replica
		v.replica = storetest.New()
		v.lead()
		sound := v.awaitReplica()
		if len(sound) != 17 {
			v.Fatalf("the crawl has the objects %v", slices.Sorted(maps.Keys(sound)))
		}
		harms := []func(*storetest.Store, string){
			func(s *storetest.Store, name string) { s.Corrupt(name, 0) },
			func(s *storetest.Store, name string) { s.Corrupt(name, int64(v.intN(len(sound[name])))) },
			func(s *storetest.Store, name string) { s.Corrupt(name, int64(len(sound[name])-1)) },
			func(s *storetest.Store, name string) { check(s.Delete(v.ctx, name)) },
		}
		for round := range 4 * len(harms) { // all in the store, all in the replica, and every other one in each
			var inStore int64
			for i, name := range slices.Sorted(maps.Keys(sound)) {
				if harm := harms[round/4]; []bool{true, false, i%2 == 0, i%2 == 1}[round%4] {
					harm(v.store, name)
					inStore++
				} else {
					harm(v.replica, name)
				}
			}
			if found := v.verify(h.id, "library"); !v.bothHave(sound) || found.Restored != inStore || found.Damaged != 0 || found.Replicated != found.Objects {
				v.Fatalf("round %d harmed %d objects of the store. The check found %v, and all is restored: %t", round, inStore, found, v.bothHave(sound))
			}
		}

		file := must(archive.FileAt(v.ctx, v.store, must(v.catalog.Crawl(v.ctx, h.id)).Files, 2700))
		v.store.Corrupt(file.Object, 0)
		v.replica.Corrupt(file.Object, file.HeaderBytes)
		check(v.ledger.NoteDamage(v.ctx, h.id, &wire.Ref{Object: file.Object, Length: file.HeaderBytes})) // as a download does
		v.until("two copies that are damaged in different places are whole", func() bool {
			return v.bothHave(sound) && ledger.Ask(v.ledger, (*rules.Checks).Damage, h.id) == nil
		})

		v.stop()
		time.Sleep(time.Second)
		v.store.Corrupt(file.Object, 0)
		v.replica.Corrupt(file.Object, 1)
		ours, theirs := v.contents(v.store), v.contents(v.replica)
		v.lead()
		if found := v.verify(h.id, "library"); found.Damaged != 1 || len(ledger.Ask(v.ledger, (*rules.Checks).Damage, h.id)) != 1 {
			v.Errorf("of damage to the same place in both, the check found %v", found)
		}
		if !maps.EqualFunc(ours, v.contents(v.store), bytes.Equal) || !maps.EqualFunc(theirs, v.contents(v.replica), bytes.Equal) {
			v.Error("one damaged copy has replaced the other")
		}
		for tenant, want := range map[string]int{"": 1, "library": 1, "museum": 0} {
			if page := must(v.catalog.Search(v.ctx, ledger.Query{Tenant: tenant, Limit: 5}, catalog.Filter{Warning: crawl.WarnDamaged})); len(page.Crawls) != want {
				v.Errorf("tenant %q is shown %d damaged crawls", tenant, len(page.Crawls))
			}
		}
	})
}

func TestNoFileIsServedOrPassedWithTheHeaderOfAnother(t *testing.T) {
	simulateVault(t, func(v *vault) {
		h := v.ofEveryKind("library")
		files := must(archive.Files(v.ctx, v.store, must(v.catalog.Crawl(v.ctx, h.id)).Files, func(*wire.SealedFile) bool { return true }))
		v.store.LetReplace(archive.OwnObject(files[0]))
		check(store.Write(v.ctx, v.store, archive.OwnObject(files[0]), must(store.Read(v.ctx, v.store, archive.OwnObject(files[1])))))
		v.lead()
		if _, err := archive.OpenFile(v.ctx, v.store, files[0], nil); !pack.IsDamage(err) || v.verify(h.id, "library").Damaged != 1 {
			v.Errorf("opening it gave %v, and the check %v", err, ledger.Ask(v.ledger, (*rules.Checks).Fixity, h.id))
		}
	})
}

func TestThePatrolReadsEveryObjectOnceInEachPeriodWhoeverLeads(t *testing.T) {
	simulateVault(t, func(v *vault) {
		ids := []string{v.ofEveryKind("library").id, v.ofEveryKind("museum").id}
		running := v.submit("library", "")
		running.commit(0, wire.Ending_KEEP)
		v.until("a running crawl has a file", func() bool { return len(must(v.ledger.Crawl(v.ctx, ledger.Latest, running.id)).Files) > 0 })
		names := slices.Sorted(maps.Keys(v.contents(v.store)))
		var mu sync.Mutex
		var badSector string
		reads := map[string][]time.Time{}
		v.checked.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			mu.Lock()
			defer mu.Unlock()
			if reads[call.Name] = append(reads[call.Name], time.Now()); call.Name == badSector {
				fault.Err = storetest.ErrInjected
			}
			return fault
		})
		v.period = 5 * time.Minute
		began := time.Now()
		for range 20 { // four periods
			v.lead()
			time.Sleep(time.Minute)
		}
		mu.Lock()
		for _, name := range names {
			times := slices.Concat([]time.Time{began}, reads[name], []time.Time{time.Now()})
			for i := range times[1:] {
				if gap := times[i+1].Sub(times[i]); gap > v.period {
					v.Errorf("%s was not read for %v", name, gap)
				}
			}
			if strings.HasSuffix(name, ".warc.gz") && !pack.IsExtent(name) && len(reads[name]) > 5 {
				v.Errorf("%s was read %d times", name, len(reads[name]))
			}
		}
		badSector = names[0]
		mu.Unlock()
		for _, id := range append(ids, running.id) {
			if age := time.Since(time.Unix(0, ledger.Ask(v.ledger, (*rules.Checks).Fixity, id).CheckedSince)); age > v.period || v.ledger.Stats().Fixity.Overdue > 0 {
				v.Errorf("%s is said to have been checked %v ago, or the patrol to be overdue", id, age)
			}
		}
		v.until("an object that cannot be read is found", func() bool { return v.ledger.Stats().Fixity.Damaged == 1 })
		found := time.Now().UnixNano()
		v.until("the patrol has gone past it", func() bool {
			return ledger.Ask(v.ledger, (*rules.Checks).Fixity, running.id).CheckedSince > found
		})
		v.stop()
		v.until("a patrol that has stopped is overdue", func() bool { return v.ledger.Stats().Fixity.Overdue > 0 })
	})
}

func TestAReplicaThatHangsHoldsUpNothingAndCatchesUp(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		deleted, thinned := v.ofEveryKind("library"), v.ofEveryKind("library")
		original := v.recordsOf(thinned.id)[1]
		v.retired(v.finishRevisit(thinned.id, original))
		v.awaitReplica()

		v.replica.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 24 * time.Hour} })
		late := v.ofEveryKind("library")
		check(v.delete(v.catalog, deleted.id))
		check(v.delete(v.catalog, thinned.id))
		v.until("the store has let go, and the operator is told", func() bool {
			none, _ := v.objects(archive.Folder(deleted.id))
			few, _ := v.objects(archive.Folder(thinned.id))
			return len(none) == 0 && len(few) == 4 && v.ledger.Stats().Fixity.Lag > 2*time.Minute
		})
		if found := v.verify(late.id, "library"); found.Objects == 0 || found.Replicated+found.Damaged > 0 {
			v.Errorf("meanwhile a check found %v", found)
		}

		v.replica.SetHook(nil)
		v.lead()
		v.awaitReplica()
		if i := slices.IndexFunc(v.replica.Objects(), func(o store.Object) bool { return strings.Contains(o.Name, deleted.id) }); i >= 0 {
			v.Errorf("the replica still has %v", v.replica.Objects()[i])
		}
		sound := v.contents(v.store)
		for name := range sound {
			check(v.store.Delete(v.ctx, name))
		}
		v.period = time.Minute
		v.lead()
		v.until("the patrol has restored all, also what a deleted crawl keeps", func() bool { return v.bothHave(sound) })
		v.read(original)
	})
}

func TestARestoreThatLandsLateBringsNothingBackAndDelaysNoOtherTenant(t *testing.T) {
	for _, thinned := range []bool{false, true} {
		simulateVault(t, func(v *vault) {
			v.replica = storetest.New()
			v.lead()
			h, other, want := v.ofEveryKind("library"), v.ofEveryKind("museum"), 0
			if thinned {
				v.retired(v.finishRevisit(h.id, v.recordsOf(h.id)[1]))
				want = 4
			}
			v.awaitReplica()
			file := must(archive.FileAt(v.ctx, v.store, must(v.catalog.Crawl(v.ctx, h.id)).Files, 2700))
			var sent atomic.Bool
			landing, land := context.WithCancel(v.ctx)
			defer land()
			v.checked.SetHook(func(call storetest.Call) storetest.Fault {
				if call.Op == storetest.Put {
					sent.Store(true)
					<-landing.Done()
				}
				return storetest.Fault{}
			})
			check(v.store.Delete(v.ctx, file.Object))
			check(v.ledger.Update(v.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error { return s.Checks.AskToVerify(tx, h.id, "library") }))
			v.until("the restore is on its way", sent.Load)
			v.verify(other.id, "museum")

			check(v.delete(v.catalog, h.id))
			left := func() int { names, _ := v.objects(archive.Folder(h.id)); return len(names) }
			v.until("the crawl's objects are deleted", func() bool { return left() == want })
			time.Sleep(3 * time.Minute) // beyond upkeep's second look
			land()
			v.verify(v.ofEveryKind("library").id, "library") // It follows the check that was held up.
			if left() != want || ledger.Ask(v.ledger, (*rules.Checks).Damage, h.id) != nil {
				v.Errorf("the crawl has %d objects for %d, and the damage %v", left(), want, ledger.Ask(v.ledger, (*rules.Checks).Damage, h.id))
			}
			v.awaitReplica()
		})
	}
}

func TestNothingIsOverdueByAPeriodThatHasBeenMadeLonger(t *testing.T) {
	simulateVault(t, func(v *vault) {
		check(v.term.Load().Update(v.ctx, func(s *rules.State, tx *rules.Tx) {
			s.Checks.SetPatrol(tx, &wire.Patrol{Began: time.Now().UnixNano(), Deadline: time.Now().Add(5 * time.Second).UnixNano(), Ended: true})
		}))
		v.period = 24 * time.Hour
		v.lead()
		time.Sleep(10 * time.Second)
		if overdue := v.ledger.Stats().Fixity.Overdue; overdue > 0 {
			v.Errorf("the patrol is overdue by %v", overdue)
		}
	})
}
