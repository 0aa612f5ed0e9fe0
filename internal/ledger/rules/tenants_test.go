package rules_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func newBookOfTenants(t *testing.T, maxRunning int, limits map[string]*wire.TenantLimits) *book {
	b := newBook(t, maxRunning)
	b.do(b.renewal("a"))
	for name, l := range limits {
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Accounts.CreateTenant(t, name, []byte(name), l)) })
	}
	return b
}

// store commits so many bytes to a crawl that has none yet.
func (b *book) store(id string, bytes int64) {
	head := b.crawl(id).Head
	commit := &wire.Commit{Crawl: id, Token: head.Token, Generation: 1, Position: &wire.Position{Sequence: 1, ArchiveBytes: bytes}}
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Workers.Commit(t, head.Holder, []*wire.Commit{commit}, make([]*wire.CommitResult, 1), true)
	})
}

func (b *book) wantState(id string, state crawl.State, reason string) {
	b.Helper()
	if got := b.crawl(id).Record; got.State != string(state) || got.Reason != reason {
		b.Errorf("%s of %s is %s (%q), want %s (%q)", id, got.Tenant, got.State, got.Reason, state, reason)
	}
}

func (b *book) resume(id string) (err error) {
	b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, func(a *rules.Admission) { err = a.Resume(id, "") }) })
	return err
}

func (b *book) tenant(name string) rules.Tenant {
	tenant, err := b.Accounts.Tenant(name)
	b.check(err)
	return tenant
}

func TestATenantPaysForItsArchivesUntilItDeletesThem(t *testing.T) {
	b := newBookOfTenants(t, 10, map[string]*wire.TenantLimits{"hoarder": {MaxBytes: new(int64(100)), MaxRunning: new(int64(1))}, "other": {}})
	old := b.submit("hoarder")
	b.store(old, 70)
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, old)) })
	retired := b.crawl(old)
	for range 2 { // as when the outcome of the first try is unknown
		b.do(func(s *rules.State, t *rules.Tx) { s.Catalog.Retire(t, []string{old}) })
	}
	running, queued, other := b.submit("hoarder"), b.submit("hoarder"), b.submit("other")
	b.store(other, 1000)
	b.do(func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) })
	b.wantState(running, crawl.Running, "")

	b.store(running, 30)
	b.do(func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) })
	b.wantState(running, crawl.Paused, crawl.ReasonQuota)
	b.wantState(queued, crawl.Paused, crawl.ReasonQuota)
	b.wantState(other, crawl.Running, "")
	if err := b.resume(running); !errors.Is(err, rules.ErrRefused) || b.tenant("hoarder").Bytes != 100 {
		t.Errorf("with %d bytes, resuming got %v", b.tenant("hoarder").Bytes, err)
	}

	for range 2 {
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Catalog.Delete(t, retired, s.Catalog.LastRetirement())) })
	}
	if err := b.resume(running); err != nil || b.tenant("hoarder").Bytes != 30 {
		t.Errorf("with %d bytes, resuming got %v", b.tenant("hoarder").Bytes, err)
	}
}

func TestANearlyFullStorePausesOnlyTenantsWithMoreThanAnEqualPart(t *testing.T) {
	b := newBookOfTenants(t, 10, map[string]*wire.TenantLimits{"large": {}, "small": {}, "idle": {}})
	b.env.StoreCapacity = 3000
	large, small, operators := b.submit("large"), b.submit("small"), b.submit("operator")
	b.store(large, 1001)
	b.store(small, 500)
	b.store(operators, 1199)
	b.do(func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) })
	b.wantState(large, crawl.Running, "")

	b.store(b.submit("small"), 1)
	b.do(func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) })
	b.wantState(large, crawl.Paused, crawl.ReasonQuota)
	b.wantState(small, crawl.Running, "")
	b.wantState(operators, crawl.Running, "")

	b.env.StoreCapacity = 1
	b.do(func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) })
	b.wantState(small, crawl.Running, "")
}

func TestTenantsTogetherStoreLittleMoreThanACapacityThatIsGiven(t *testing.T) {
	const capacity, step = 100_000, 500
	for n := 1; n <= 6; n++ {
		limits := map[string]*wire.TenantLimits{}
		for i := range n {
			limits[fmt.Sprint("tenant", i)] = &wire.TenantLimits{}
		}
		b := newBookOfTenants(t, 1000, limits)
		b.env.StoreCapacity, b.env.CapacityIsGiven = capacity, true
		var all int64
		for tenant := range limits { // One after another takes all that it can.
			first := b.submit(tenant)
			for own := int64(0); all < 3*capacity; all, own = all+step, own+step {
				b.store(b.submit(tenant), step)
				if b.do(func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) }); b.crawl(first).Record.Reason == crawl.ReasonQuota {
					if all += step; own+step <= capacity/10/int64(n) {
						t.Errorf("one of %d tenants is paused at %d bytes", n, own+step)
					}
					break
				}
			}
		}
		if all <= 0.9*capacity || all > 1.1*capacity {
			t.Errorf("%d tenants have stored %d bytes", n, all)
		}
	}
}

func TestSeedListsThatAreCompletedTogetherShareTheirTenantsRoom(t *testing.T) {
	for size, limits := range map[int64]*wire.TenantLimits{600: {MaxBytes: new(int64(1000))}, 3 << 29: {}} {
		b := newBookOfTenants(t, 10, map[string]*wire.TenantLimits{"library": limits})
		var err error
		complete := func(id string) func(*rules.State, *rules.Tx) {
			b.do(func(s *rules.State, t *rules.Tx) {
				b.check(s.SeedLists.Begin(t, id, "library", b.env.Now.Add(time.Hour)))
			})
			return func(s *rules.State, t *rules.Tx) {
				err = s.SeedLists.Complete(t, id, &wire.SeedListRecord{Tenant: "library", Expires: 1, Seeds: 1, Bytes: size})
			}
		}
		first, second := complete("first"), complete("second")
		late := b.plan(second)
		b.do(first)
		b.do(first)
		if b.check(err); b.write(late) {
			t.Errorf("two lists of %d bytes are stored", size)
		}
		if b.plan(second); !errors.Is(err, rules.ErrRefused) {
			t.Errorf("a second list of %d bytes gets %v", size, err)
		}
	}
}

func TestATenantThatFillsTheClusterGivesWayToOthers(t *testing.T) {
	const places = rules.SafeRunning + 2
	b := newBookOfTenants(t, places, map[string]*wire.TenantLimits{"hog": {}, "other": {}})
	for range places + 5 {
		b.submit("hog")
	}
	first, second, third := b.submit("other"), b.submit("other"), b.submit("other")
	for range 3 {
		b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, (*rules.Admission).StartQueued) })
	}
	b.wantState(first, crawl.Running, "")
	b.wantState(second, crawl.Running, "")
	b.wantState(third, crawl.Queued, "")
	if hog := b.tenant("hog"); hog.Running != rules.SafeRunning || hog.Queued != 7 {
		t.Errorf("the hog has %d running and %d queued", hog.Running, hog.Queued)
	}
}

func TestAFloodOfIdempotencyKeysExpiresNoneEarlyAndIsRefused(t *testing.T) {
	b := newBook(t, 100)
	b.State = rules.NewState(rules.Config{MaxRunning: 100, MaxBytes: 8 << 10})
	for _, tenant := range []string{"flooder", "other"} {
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Accounts.CreateTenant(t, tenant, nil, nil)) })
	}
	submit := func(tenant, id, key string) (got string, err error) {
		s := rules.Submission{ID: rules.CrawlIDPrefix(b.env.Now) + id, Tenant: tenant, Spec: crawl.DefaultSpec(), Request: key}
		b.do(func(state *rules.State, t *rules.Tx) {
			state.Admit(t, func(a *rules.Admission) { got, err = a.Submit(s) })
		})
		if err == nil {
			b.do(func(s *rules.State, t *rules.Tx) { s.Catalog.Retire(t, []string{got}) })
		}
		return got, err
	}
	expire := func(before time.Time) {
		for _, key := range b.Requests.Leftovers(before) {
			b.do(func(s *rules.State, t *rules.Tx) { t.Drop(key) })
		}
	}
	first, err := submit("flooder", "first", "0")
	for i := 1; err == nil && i < 1000; i++ {
		_, err = submit("flooder", fmt.Sprint(i), fmt.Sprint(i))
	}
	if !errors.Is(err, rules.ErrRefused) {
		t.Fatalf("the flood ended with %v", err)
	}
	expire(b.env.Now)
	if again, err := submit("flooder", "again", "0"); again != first {
		t.Errorf("repeating the first key gave %s, %v", again, err)
	}
	_, err = submit("other", "new", "other's")
	b.check(err)
	expire(b.env.Now.Add(time.Second))
	_, err = submit("flooder", "later", "later")
	b.check(err)
}

func TestATenantPaysForItsFrontiersAndForIndexesThatOutgrowTheirRecords(t *testing.T) {
	b := newBookOfTenants(t, 10, map[string]*wire.TenantLimits{"hoarder": {MaxBytes: new(int64(100))}})
	id := b.submit("hoarder")
	head := b.crawl(id).Head
	position := &wire.Position{Sequence: 1, ArchiveBytes: 10, EntryBytes: 30, FrontierBytes: 70}
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Workers.Commit(t, head.Holder, []*wire.Commit{{Crawl: id, Token: head.Token, Generation: 1, Position: position}}, make([]*wire.CommitResult, 1), true)
	})
	b.do(func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) })
	b.wantState(id, crawl.Paused, crawl.ReasonQuota)

	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, id)) })
	retired := b.crawl(id)
	b.do(func(s *rules.State, t *rules.Tx) { s.Catalog.Retire(t, []string{id}) })
	held := b.tenant("hoarder").Bytes
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Catalog.Delete(t, retired, s.Catalog.LastRetirement())) })
	if left := b.tenant("hoarder").Bytes; held != 100 || left != 0 {
		t.Errorf("it had %d bytes, and %d after deleting the crawl", held, left)
	}
}

// What a worker has stored must be committed, so the bound is the leader's first look afterwards: see docs/limits.md.
func TestAFastTenantStopsAtItsQuota(t *testing.T) {
	b := newBookOfTenants(t, 10, map[string]*wire.TenantLimits{"fast": {MaxBytes: new(int64(100))}})
	fast, idle := b.submit("fast"), b.submit("fast")
	b.store(fast, 99)
	b.do(func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) })
	b.wantState(fast, crawl.Running, "")
	b.store(idle, 1000)
	b.do(func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) })
	b.wantState(fast, crawl.Paused, crawl.ReasonQuota)
	b.wantState(idle, crawl.Paused, crawl.ReasonQuota)
	if bytes, err := b.tenant("fast").Bytes, b.resume(fast); bytes != 1099 || !errors.Is(err, rules.ErrRefused) {
		t.Errorf("it is charged for %d bytes of 1099, and resuming gives %v", bytes, err)
	}
}
