package upkeep_test

import (
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// freeze puts the chosen sealed objects of a store in cold storage, and fails the test if one is uploaded again.
func (v *vault) freeze(s *storetest.Store, chosen func(name string) bool) {
	s.SetHook(func(call storetest.Call) (fault storetest.Fault) {
		if isCold := strings.HasPrefix(call.Name, archive.Prefix) && chosen(call.Name); isCold && call.Op == storetest.Get {
			fault.Err = &store.Withheld{Object: call.Name, Cold: true}
		} else if isCold && call.Op == storetest.Put {
			v.Errorf("%s is uploaded again", call.Name)
		}
		return fault
	})
}

func isWARC(name string) bool { return strings.HasSuffix(name, ".warc.gz") }

func TestColdObjectsAreNeitherDamagedNorUploadedAgain(t *testing.T) {
	for what, chosen := range map[string]func(string) bool{"WARC files": isWARC, "all objects": func(string) bool { return true }} {
		for _, where := range []string{"store", "replica", "store and replica"} {
			simulateVault(t, func(v *vault) {
				v.replica, v.period = storetest.New(), time.Hour
				v.lead()
				h := v.ofEveryKind("library")
				v.awaitReplica()
				inStore, inReplica := strings.Contains(where, "store"), strings.Contains(where, "replica")
				if inStore {
					v.freeze(v.checked, chosen)
				}
				if inReplica {
					v.freeze(v.replica, chosen)
				}
				found := v.verify(h.id, "library")
				if found.Damaged+found.Restored+found.Mended > 0 || found.Cold > 0 != inStore || found.ColdReplicated > 0 != inReplica ||
					found.Replicated+found.ColdReplicated != found.Objects {
					v.Errorf("with %s cold in the %s, the check found %v", what, where, found)
				}
				began := time.Now()
				v.until("the patrol has passed it", func() bool {
					return ledger.Ask(v.ledger, (*rules.Checks).Fixity, h.id).CheckedSince > began.UnixNano()
				})
				if record, _ := ledger.View2(v.ledger, (*rules.Checks).Replica); len(ledger.Ask(v.ledger, (*rules.Checks).Damage, h.id)) > 0 || record.BehindSince != 0 {
					v.Errorf("with %s cold in the %s, the crawl has the damage %v, and the replica is %v", what, where, ledger.Ask(v.ledger, (*rules.Checks).Damage, h.id), record)
				}
			})
		}
	}
}

func TestAColdObjectThatIsListedTooShortIsDamaged(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.lead()
		h := v.ofEveryKind("library")
		file := must(archive.FileAt(v.ctx, v.store, must(v.catalog.Crawl(v.ctx, h.id)).Files, 2700))
		whole := must(store.Read(v.ctx, v.store, file.Object))
		check(v.store.Delete(v.ctx, file.Object))
		check(store.Write(v.ctx, v.store, file.Object, whole[:len(whole)-1]))
		v.freeze(v.checked, isWARC)
		if found := v.verify(h.id, "library"); found.Damaged != 1 {
			v.Errorf("the check found %v", found)
		}
	})
}

func TestANewReplicaOwesColdFilesUntilTheyAreBack(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.lead()
		cold := v.ofEveryKind("library")
		v.freeze(v.checked, func(name string) bool { return isWARC(name) && strings.Contains(name, cold.id) })
		warm := v.ofEveryKind("library")
		v.replica = storetest.New()
		v.lead()
		v.until("the filling has passed the cold crawl", func() bool {
			record, _ := ledger.View2(v.ledger, (*rules.Checks).Replica)
			return record.GetFilled()
		})
		if found := v.verify(warm.id, "library"); found.Replicated != found.Objects || len(ledger.Ask(v.ledger, (*rules.Checks).SomeDebts, 2)) != 1 || len(ledger.Ask(v.ledger, (*rules.Checks).Damage, cold.id)) > 0 {
			v.Errorf("the check found %v, the debts are %v, and the damage %v", found, ledger.Ask(v.ledger, (*rules.Checks).SomeDebts, 2), ledger.Ask(v.ledger, (*rules.Checks).Damage, cold.id))
		}
		v.checked.SetHook(nil)
		v.awaitReplica()
	})
}
