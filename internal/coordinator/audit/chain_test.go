package audit

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// A trail is a history that has moved to the store.
type trail struct {
	*testing.T
	objects *storetest.Store
	rows    []*wire.AuditRow
	links   map[string]*wire.AuditLink
}

// storeTrail stores its first rows as format 14 did, without links. Some rows land late, and some batches are stored again.
func storeTrail(t *testing.T, random *rand.Rand, rows, unlinked int) trail {
	tr := trail{t, storetest.New(), history(random, rows), map[string]*wire.AuditLink{}}
	for left := slices.Clone(tr.rows); len(left) > 0; {
		tenant := left[0].Tenant
		batch := slices.DeleteFunc(slices.Clone(left), func(row *wire.AuditRow) bool { return row.Tenant != tenant || random.IntN(3) == 0 })
		if batch = batch[:min(len(batch), 1+random.IntN(6))]; len(batch) == 0 {
			continue
		}
		isOld := rows-len(left) < unlinked
		if isOld {
			batch = batch[:1]
		}
		link, err := Store(t.Context(), tr.objects, tr.links[tenant], batch)
		if check(t, err); random.IntN(8) == 0 {
			continue
		} else if !isOld {
			tr.links[tenant] = link
		}
		left = slices.DeleteFunc(left, func(row *wire.AuditRow) bool { return slices.Contains(batch, row) })
	}
	return tr
}

// lose deletes copies of the batches that are under all/.
func (tr trail) lose(choose func(copies []string) []string) {
	var doomed []string
	for object, err := range tr.objects.List(tr.Context(), folderOf(0), "") {
		check(tr.T, err)
		b, _ := parseName(object.Name)
		doomed = append(doomed, choose(b.names())...)
	}
	for _, name := range doomed {
		check(tr.T, tr.objects.Delete(tr.Context(), name))
	}
}

// turnPages reports whether the pages have all of a query's rows, and what damage they name.
func (tr trail) turnPages(q Query) (whole bool, damaged []string) {
	want, got := newest(tr.rows, q, len(tr.rows)), []*wire.AuditRow(nil)
	for more := true; more; more = q.Before != "" {
		page, err := Read(tr.Context(), tr.objects, q, InLedger{Links: linksFor(q, tr.links)})
		check(tr.T, err)
		got, damaged, q.Before = append(got, page.Rows...), append(damaged, page.Damaged...), page.Next
	}
	return sameRows(got, want), damaged
}

func (tr trail) someQuery(random *rand.Rand) Query {
	q := Query{Limit: []int{1, 3, 20, 1000}[random.IntN(4)]}
	if random.IntN(2) == 0 {
		q.Tenant = "tenant1"
	}
	if random.IntN(3) == 0 {
		q.Since = tr.rows[random.IntN(len(tr.rows))].At
	}
	if random.IntN(3) == 0 {
		q.Who = "user0"
	}
	return q
}

func TestNoRowIsMissedWhileOneCopyOfItIsLeft(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		tr, share, side := storeTrail(t, random, 80, 0), []float64{0.05, 0.5, 1}[seed%3], random.IntN(3)
		tr.lose(func(copies []string) []string {
			if random.Float64() >= share {
				return nil
			}
			return []string{copies[[]int{0, 1, random.IntN(2)}[side]]}
		})
		q := tr.someQuery(random)
		if whole, damaged := tr.turnPages(q); !whole || damaged != nil {
			t.Errorf("seed %d, %+v: whole: %t, damaged: %v", seed, q, whole, damaged)
		}
	}
}

func TestRowsAreNeverLostInSilence(t *testing.T) {
	lacked := 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 1))
		tr, share, isFull := storeTrail(t, random, 80, 0), []float64{0.02, 0.3, 1}[seed%3], random.IntN(2) == 0
		tr.lose(func(copies []string) []string {
			if random.Float64() >= share {
				return nil
			}
			return copies[:1+random.IntN(2)]
		})
		tr.objects.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if isFull && call.Op == storetest.Put {
				fault.Err = storetest.ErrInjected
			}
			return fault
		})
		q := tr.someQuery(random)
		if whole, damaged := tr.turnPages(q); !whole && damaged == nil {
			t.Errorf("seed %d, %+v: rows are missing, and no damage is named", seed, q)
		} else if !whole {
			lacked++
		}
	}
	if lacked == 0 {
		t.Error("no trail lacked a row")
	}
}

func TestATrailThatFormat14HasBegunIsReadWhole(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 2))
		tr := storeTrail(t, random, 80, 40+40*int(seed%2))
		q := tr.someQuery(random)
		if whole, damaged := tr.turnPages(q); !whole || damaged != nil {
			t.Errorf("seed %d, %+v: whole: %t, damaged: %v", seed, q, whole, damaged)
		}
	}
}

func TestTheLossOfABatchOfFormat14IsNoticed(t *testing.T) {
	tr := storeTrail(t, rand.New(rand.NewPCG(0, 3)), 10, 10)
	tr.lose(func(copies []string) []string { return copies[:1] })
	var breach error
	if whole, damaged := tr.turnPages(Query{Tenant: tr.rows[0].Tenant, Limit: 100}); !whole && damaged == nil {
		breach = errors.New("rows are missing, and no damage is named")
	}
	knownbug.Shows(t, "4105", breach)
}
