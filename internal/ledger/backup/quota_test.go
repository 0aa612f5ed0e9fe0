package backup_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// snapshotBytes is about the size of a ledger that has been enlarged.
const snapshotBytes = 200_000

// enlarge returns once the store has such a snapshot and such a second copy.
func (s *set) enlarge(h *holding) {
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{"http://news.test/" + strings.Repeat("x", snapshotBytes)}
	must(s.members[0].Submit(s.ctx, "tenant", spec, ""))
	s.saveMany(h, 120)
	time.Sleep(time.Minute)
}

// A quotaView refuses what would take a bucket beyond so many bytes.
type quotaView struct {
	store.Store
	bucket  *storetest.Store
	putting *sync.Mutex
	bytes   int64
	delays  *rand.Rand // guarded by putting
}

// setQuota applies to the members that start next.
func (s *set) setQuota(snapshots float64, seed uint64) {
	putting, delays := new(sync.Mutex), rand.New(rand.NewPCG(seed, 0))
	s.wrap = func(view store.Store) store.Store {
		return quotaView{view, s.bucket, putting, int64(snapshots * snapshotBytes), delays}
	}
}

func (q quotaView) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	q.putting.Lock()
	delay := time.Duration(q.delays.Int64N(int64(50 * time.Millisecond)))
	q.putting.Unlock()
	time.Sleep(delay)

	q.putting.Lock()
	defer q.putting.Unlock()
	used := size
	for _, o := range q.bucket.Objects() {
		used += o.Size
	}
	if used > q.bytes {
		return store.ErrFull
	}
	return q.Store.Put(ctx, name, data, size)
}

func (s *set) awaitConfirmation() {
	s.Helper()
	for began := time.Now(); s.members[0].Confirm(s.ctx, ledger.OwnWork) != nil; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			s.Fatalf("nothing is confirmed, and the store has %v", s.bucket.Objects())
		}
	}
}

func TestRoomForOneMoreSnapshotOutlastsAnyNumberOfRestarts(t *testing.T) {
	for seed, snapshots := range []float64{6.5, 7.5, 8.5, 9.5} {
		t.Run(fmt.Sprint(snapshots), func(t *testing.T) {
			simulate(t, func(s *set) {
				h, random := s.submit(), rand.New(rand.NewPCG(uint64(seed), 1))
				s.enlarge(h)
				s.setQuota(snapshots, uint64(seed))
				for range 12 {
					for range random.IntN(3) { // Some are killed between a snapshot's two copies.
						s.restart(s.kv.Disk())
						s.awaitService()
						time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
					}
					s.restart(s.kv.Disk())
					s.awaitService()
					s.awaitConfirmation()
					s.follow(h)
					s.saveMany(h, 1+random.IntN(15))
					s.awaitConfirmation()
				}
				s.wantRestored(h)
			})
		})
	}
}

func TestAFullStoreKeepsASoundSecondCopyWhateverFollowsIt(t *testing.T) {
	for _, last := range []string{"abandoned", "abandoned and damaged", "damaged"} {
		t.Run(last, func(t *testing.T) {
			simulate(t, func(s *set) {
				h := s.submit()
				s.enlarge(h)
				sound := slices.Concat(s.objects(".snapshot"), s.objects(".snapshot.twin"))
				s.restart(s.kv.Disk())
				s.awaitService()
				time.Sleep(time.Second / 2) // It has yet to compact.
				first := s.objects(".snapshot")[2]
				for _, name := range s.objects("") {
					isFirst := strings.HasPrefix(name, first)
					switch {
					case name > first && !isFirst && strings.Contains(name, ".snapshot"), // Other coordinators may have stored theirs.
						name > first && strings.Contains(last, "abandoned") && !strings.HasSuffix(name, "claim"): // It is not abandoned if changes follow it.
						spoilers()["missing"](s, name)
					case isFirst && strings.Contains(last, "damaged"):
						spoilers()["damaged"](s, name)
					}
				}
				s.bootstrapWith(s.kv.Disk(), storeIsFull)
				time.Sleep(10 * time.Second)
				for _, name := range sound {
					if left := s.objects(""); !slices.Contains(left, name) {
						t.Errorf("%s is not among %v", name, left)
					}
				}
			})
		})
	}
}
