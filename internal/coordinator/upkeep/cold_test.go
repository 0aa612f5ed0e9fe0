package upkeep_test

import (
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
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
				v.until("the patrol has passed it", func() bool { return v.ledger.Fixity(h.id).CheckedSince > began.UnixNano() })
				if record, _ := v.ledger.Replica(); len(v.ledger.Damage(h.id)) > 0 || record.BehindSince != 0 {
					v.Errorf("with %s cold in the %s, the crawl has the damage %v, and the replica is %v", what, where, v.ledger.Damage(h.id), record)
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
		v.until("the filling has passed the cold crawl", func() bool { record, _ := v.ledger.Replica(); return record.GetFilled() })
		if found := v.verify(warm.id, "library"); found.Replicated != found.Objects || len(v.ledger.SomeDebts(2)) != 1 || len(v.ledger.Damage(cold.id)) > 0 {
			v.Errorf("the check found %v, the debts are %v, and the damage %v", found, v.ledger.SomeDebts(2), v.ledger.Damage(cold.id))
		}
		v.checked.SetHook(nil)
		v.awaitReplica()
	})
}
