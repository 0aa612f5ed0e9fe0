package upkeep_test

import (
	"context"
	"crypto/sha256"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// A bucket keeps what is deleted until its lock ends. Package store tests the real ones.
type bucket struct {
	*storetest.Store
	mu       sync.Mutex
	versions map[string]int64 // their sizes
	until    time.Time
	held     bool
	wrong    string // an object that was uploaded with other bytes
}

func (v *vault) leadWithBucket(lock time.Duration) *bucket {
	v.replica = storetest.New()
	v.bucket = &bucket{Store: v.replica, versions: map[string]int64{}, until: time.Now().Add(lock).Truncate(time.Second)}
	v.lead()
	return v.bucket
}

func (b *bucket) with(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	if size, err := store.ListedSize(ctx, b.Store, name); err == nil && strings.HasPrefix(name, archive.Prefix) {
		b.with(func() { b.versions[name] = size })
	}
	return b.Store.Delete(ctx, name)
}

func (b *bucket) KeptSum(ctx context.Context, name string) ([]byte, error) {
	data, err := store.Read(ctx, b.View(nil), name)
	sum := sha256.Sum256(data)
	b.with(func() {
		if name == b.wrong {
			sum[0]++
		}
	})
	return sum[:], err
}

func (b *bucket) EraseDeleted(_ context.Context, prefix string, spared func(string) bool) (locked store.Locked, _ error) {
	b.with(func() {
		for name, size := range b.versions {
			switch {
			case !strings.HasPrefix(name, prefix) || spared(name):
			case time.Now().Before(b.until):
				locked = store.Locked{Versions: locked.Versions + 1, Bytes: locked.Bytes + size, Until: b.until}
			case b.held:
				locked = store.Locked{Versions: locked.Versions + 1, Bytes: locked.Bytes + size}
			default:
				delete(b.versions, name)
			}
		}
	})
	return locked, nil
}

func (v *vault) lockedCopies() (all []catalog.LockedCopy) {
	for c, err := range catalog.LockedCopies(v.ctx, v.store, "", "") {
		check(err)
		all = append(all, c)
	}
	return all
}

func TestADeletedCrawlsLockedCopiesAreReportedAndErasedOnceTheirLockEnds(t *testing.T) {
	for _, held := range []bool{false, true} {
		simulateVault(t, func(v *vault) {
			b := v.leadWithBucket(20 * time.Minute)
			b.with(func() { b.held = held })
			kept, h := v.ofEveryKind("library"), v.ofEveryKind("library")
			want := store.Locked{Until: b.until.UTC()}
			for name, data := range v.awaitReplica() {
				if strings.Contains(name, h.id) {
					want.Versions, want.Bytes = want.Versions+1, want.Bytes+int64(len(data))
				}
			}
			check(v.delete(v.catalog, h.id))
			isReported := func() bool {
				all := v.lockedCopies()
				return len(all) == 1 && all[0].Crawl == h.id && all[0].Locked == want
			}
			v.until("the locked copies are reported", isReported)
			v.lead()
			if time.Sleep(time.Until(b.until) - time.Second); !isReported() {
				v.Errorf("before the lock ends, the report is %+v", v.lockedCopies())
			}
			if time.Sleep(2 * time.Minute); held {
				want.Until = time.Time{}
				if !isReported() {
					v.Errorf("under a legal hold, the report is %+v", v.lockedCopies())
				}
				return
			}
			b.with(func() {
				if len(b.versions) > 0 || len(v.lockedCopies()) > 0 {
					v.Errorf("after the lock, the bucket has %v, and the report is %+v", b.versions, v.lockedCopies())
				}
			})
			if found := v.verify(kept.id, "library"); found.Replicated != found.Objects || found.Mended > 0 {
				v.Errorf("the check of another crawl found %v", found)
			}
		})
	}
}

func TestAColdCopyWithOtherBytesIsFoundByItsChecksumAndMended(t *testing.T) {
	simulateVault(t, func(v *vault) {
		b := v.leadWithBucket(0)
		h := v.ofEveryKind("library")
		sound := v.awaitReplica()
		v.freeze(v.replica, isWARC)
		if found := v.verify(h.id, "library"); found.Mended > 0 || found.ColdReplicated == 0 {
			v.Errorf("the check of sound copies found %v", found)
		}
		file := must(archive.FileAt(v.ctx, v.store, must(v.catalog.Crawl(v.ctx, h.id)).Files, 2700))
		b.with(func() { b.wrong = file.Object })
		v.replica.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put && call.Name == file.Object {
				b.with(func() { b.wrong = "" })
			} else if call.Op == storetest.Get && isWARC(call.Name) {
				fault.Err = &store.Withheld{Object: call.Name, Cold: true}
			}
			return fault
		})
		if found := v.verify(h.id, "library"); found.Mended != 1 || found.Damaged > 0 || !v.bothHave(sound) {
			v.Errorf("the check of a wrong copy found %v", found)
		}
		if found := v.verify(h.id, "library"); found.Mended > 0 {
			v.Errorf("the next check found %v", found)
		}
	})
}

func TestACrawlThatIsDeletedWhileItFillsTheReplicaLeavesNoVersion(t *testing.T) {
	for _, slow := range []string{archive.Prefix, "copied/"} {
		simulateVault(t, func(v *vault) {
			v.lead()
			h := v.ofEveryKind("library")
			b := v.leadWithBucket(0)
			var begun atomic.Bool
			v.replica.SetHook(func(c storetest.Call) (f storetest.Fault) {
				if c.Op == storetest.Put && strings.HasPrefix(c.Name, slow) && !begun.Swap(true) {
					f.Delay = 3 * time.Minute
				}
				return f
			})
			v.until("an upload has begun", begun.Load)
			check(v.delete(v.catalog, h.id))
			time.Sleep(10 * time.Minute)
			b.with(func() {
				if left := append(v.inReplica(archive.Prefix), v.inReplica("copied/")...); len(left)+len(b.versions) > 0 {
					t.Errorf("with a slow upload to %s, the replica has %v, and versions of %v", slow, left, b.versions)
				}
			})
		})
	}
}
