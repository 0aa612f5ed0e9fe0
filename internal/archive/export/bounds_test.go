package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestCoresAreBoundedAndSharedByTenantNotByJob(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const span = 10 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), span)
		defer cancel()
		p := newPacer(2)
		var greedy, modest atomic.Int64
		var jobs sync.WaitGroup
		compute := func(tenant string, worked *atomic.Int64) {
			jobs.Go(func() {
				for p.compute(ctx, tenant, func() { time.Sleep(time.Millisecond) }) == nil {
					worked.Add(int64(time.Millisecond))
				}
			})
		}
		for range 20 {
			compute("greedy", &greedy)
		}
		compute("modest", &modest)
		jobs.Wait()
		for _, worked := range []time.Duration{time.Duration(greedy.Load()), time.Duration(modest.Load())} {
			if want := span / 4; (worked - want).Abs() > want/50 { // Half of a quarter of two cores.
				t.Errorf("a tenant computed for %v, want %v", worked, want)
			}
		}
	})
}

// hangingStore answers no read of a record that the tenant "greedy" has.
type hangingStore struct {
	store.Store
	hanging atomic.Int64
}

func (s *hangingStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if !strings.Contains(name, "greedy") || offset > 0 || strings.Contains(name, "log") {
		return s.Store.Get(ctx, name, offset, length)
	}
	s.hanging.Add(1)
	defer s.hanging.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestATenantWhoseExportsHangDelaysNoOtherAndIsCalledOff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &hangingStore{Store: storetest.New()}
		small := newFixture(s, "small")
		e := small.roomy()
		for i := range maxBuilds + 1 {
			f := newFixture(s, fmt.Sprint("greedy", i))
			f.tenant = "greedy"
			f.respond("http://seed.test/", "", htmlHead, nil)
			out := must(e.Open(t.Context(), f.crawl(), FormatWACZ, f.crawl().Version, nil))
			err := out.LayOut(time.After(time.Millisecond))
			out.Close()
			if _, pending := errors.AsType[*Pending](err); pending == (i == maxBuilds) || !pending && !errors.Is(err, ErrBusy) {
				t.Fatalf("export %d: %v", i, err)
			}
		}
		began := time.Now()
		latest(t, e, small.crawl(), FormatWACZ)
		if waited := time.Since(began); waited > 0 || s.hanging.Load() != 3 {
			t.Errorf("the other tenant waited %v, beside %d reads", waited, s.hanging.Load())
		}
		time.Sleep(2 * abandonAfter)
		if synctest.Wait(); s.hanging.Load() != 0 {
			t.Errorf("%d reads go on for nobody", s.hanging.Load())
		}
	})
}

func TestManyTenantsWhoseExportsHangDelayNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &hangingStore{Store: storetest.New()}
		small := newFixture(s, "small")
		e := small.roomy()
		for i := range 30 {
			f := newFixture(s, fmt.Sprint("greedy", i))
			f.tenant = fmt.Sprint("greedy", i%10)
			f.respond("http://seed.test/", "", htmlHead, nil)
			out := must(e.Open(t.Context(), f.crawl(), FormatWACZ, f.crawl().Version, nil))
			_ = out.LayOut(time.After(time.Millisecond))
			out.Close()
		}
		began := time.Now()
		if latest(t, e, small.crawl(), FormatWACZ); time.Since(began) > 0 {
			t.Errorf("the other tenant waited %v", time.Since(began))
		}
		time.Sleep(2 * abandonAfter)
	})
}

func TestIndexingAnOldArchiveGoesOnBetweenPolls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		f := newFixture(s, "c")
		f.old = true
		f.grow(rand.New(rand.NewPCG(8, 0)), 500, 5)
		f.seal(60_000, true)
		s.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if strings.HasSuffix(call.Name, ".warc.gz") {
				fault.Delay = time.Minute
			}
			return fault
		})
		var counted []int64
		for c, e := f.crawl(), f.roomy(); len(counted) == 0 || counted[len(counted)-1] < 500; time.Sleep(time.Minute / 2) {
			r := must(e.Summary(t.Context(), c, 5, time.After(time.Second)))
			if counted = append(counted, r.Total.Saved+r.Total.Failed); len(counted) > 100 || (r.ReadBytes == r.Version) != (counted[len(counted)-1] == 500) {
				t.Fatalf("read %d of %d; counts so far: %v", r.ReadBytes, r.Version, counted)
			}
		}
		if len(counted) < 5 {
			t.Errorf("counts %v", counted)
		}
	})
}

func TestOpenDownloadsOfRunningCrawlsKeepOnlySoManyEntriesForEachTenant(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		running := func(id, tenant string) Crawl {
			f := newFixture(s, id)
			f.tenant = tenant
			f.grow(rand.New(rand.NewPCG(8, 0)), 100, 5)
			return f.crawl()
		}
		e, first := New(s), running("first", "greedy")
		downloads, hangUp := context.WithCancel(t.Context())
		open := func(ctx context.Context, c Crawl) error {
			_, err := e.Open(ctx, c, FormatLog, c.Version, nil)
			return err
		}
		if err := open(downloads, first); err != nil {
			t.Fatal(err)
		}
		e.views.limitBytes = e.views.heldBytes("greedy") * 3 / 2
		if err := errors.Join(open(downloads, first), open(downloads, first), open(downloads, running("second", "greedy"))); err != nil {
			t.Errorf("the downloads of one crawl share their entries, and yet: %v", err)
		}
		third := running("third", "greedy")
		_, err := e.Lookup(t.Context(), third, must(cdx.Params{URL: "http://seed.test/", Match: "exact", Limit: 1}.Query()), WARCName)
		if !errors.Is(err, ErrBusy) || !errors.Is(open(downloads, third), ErrBusy) {
			t.Errorf("beyond the bound, a lookup or a download was not refused: %v", err)
		}
		if err := open(downloads, running("small", "modest")); err != nil {
			t.Errorf("another tenant: %v", err)
		}
		hangUp()
		synctest.Wait()
		if err := open(t.Context(), third); err != nil {
			t.Errorf("after the downloads have ended: %v", err)
		}
	})
}

func TestAVersionWithinASealedFileIsMadeInItsTenantsTurn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(storetest.New(), "c")
		f.grow(rand.New(rand.NewPCG(9, 0)), 100, 5)
		f.seal(1<<30, true)
		e, c := New(f.store), f.crawl()
		go e.pacer.compute(t.Context(), c.Tenant, func() { time.Sleep(time.Minute) })
		synctest.Wait()
		began := time.Now()
		_, err := e.Open(t.Context(), c, FormatLog, c.Version-1, nil)
		if took := time.Since(began); !errors.Is(err, archive.ErrNoVersion) || took < time.Minute {
			t.Errorf("its rows were made after %v, while its tenant had no turn: %v", took, err)
			time.Sleep(2 * time.Minute)
		}
	})
}
