package httpapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/wire"
)

var (
	reading = Route{Method: http.MethodGet}
	writing = Route{Method: http.MethodPost}
)

func TestFloodWaitsBehindItselfAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 10_000
		var all Limiters
		var running, refused atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range flood {
			go func() { // calls that never end
				if err := all.of("flood", reading.kind()).enter(ctx); err == nil {
					running.Add(1)
				} else if errors.Is(err, ledger.ErrRefused) {
					refused.Add(1)
				}
			}()
			synctest.Wait()
		}
		most := int64(Reads.bounds().running)
		if running.Load() != most || refused.Load() != flood-most-maxWaiting {
			t.Errorf("%d run and %d were refused; want %d to run and %d to wait", running.Load(), refused.Load(), most, maxWaiting)
		}

		start := time.Now()
		for name, other := range map[string]*limiter{"a neighbour": all.of("neighbour", reading.kind()), "its own new crawl": all.of("flood", writing.kind())} {
			if err := other.enter(ctx); err != nil || time.Since(start) != 0 {
				t.Errorf("%s waited %v: %v", name, time.Since(start), err)
			}
		}
	})
}

func TestHonestUseNeverWaitsAndFloodsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all Limiters
		timeFor := func(rt Route, calls, replyBytes int) time.Duration {
			start := time.Now()
			for range calls {
				limiter := all.of("tenant", rt.kind())
				if err := limiter.enter(t.Context()); err != nil {
					t.Fatal(err)
				}
				limiter.charge(replyBytes / BytesPerCall)
				limiter.leave()
			}
			return time.Since(start)
		}
		for range 20 {
			if waited := timeFor(writing, 300, 700) + timeFor(reading, 4000, 700) + timeFor(reading, 10, 700_000); waited != 0 {
				t.Fatalf("300 new crawls, 4,000 polls and 10 long lists a second waited %v", waited)
			}
			time.Sleep(time.Second)
		}
		if took := timeFor(writing, 10_000, 700); took < 9*time.Second {
			t.Errorf("10,000 writes took only %v", took)
		}
		if took := timeFor(reading, 1000, 700_000); took < 9*time.Second {
			t.Errorf("1,000 lists of 1,000 crawls took only %v", took)
		}
	})
}

// This needs the real clock, on which threads are overtaken between reading it and using what they read.
func TestContendingCallsGetNoMoreThanTheRate(t *testing.T) {
	b, began := bounds{running: 64, perSecond: 200_000, burst: 10}, time.Now()
	l := newLimiter(b)
	var served atomic.Int64
	var callers sync.WaitGroup
	for range b.running {
		callers.Go(func() {
			for time.Since(began) < 300*time.Millisecond && l.enter(t.Context()) == nil {
				served.Add(1)
				l.charge(0)
				l.leave()
			}
		})
	}
	callers.Wait()
	if most := int64(b.burst) + int64(time.Since(began).Seconds()*float64(b.perSecond)); served.Load() > most {
		t.Errorf("%d calls were served, and %d allowed", served.Load(), most)
	}
}

func TestDownloadLinkExpiresAndCannotBeExtended(t *testing.T) {
	noTenants := ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
	go noTenants.Run(t.Context(), ledgertest.NewCluster().Client(0))
	s, expiry := Links{Secret: "secret", Ledger: noTenants}, time.Unix(1_800_000_000, 0)
	signature, _ := s.Sign(t.Context(), ledger.Latest, Caller{}, "a.b c", "crawl", expiry)
	if caller, err := s.checkSignature(t.Context(), ledger.Latest, signature, "crawl", expiry.Add(-time.Second)); err != nil || caller != (Caller{Tenant: "a.b c", Role: "reader", Token: caller.Token, ByLink: true}) {
		t.Errorf("in time: %v, %v", caller, err)
	}
	if _, err := s.checkSignature(t.Context(), ledger.Latest, signature, "crawl", expiry); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("late: %v", err)
	}
	forged, _ := Links{Secret: "guess", Ledger: noTenants}.Sign(t.Context(), ledger.Latest, Caller{}, "a.b c", "crawl", expiry.Add(time.Hour))
	if _, err := s.checkSignature(t.Context(), ledger.Latest, forged, "crawl", expiry); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("forged: %v", err)
	}
}

// A change of a few bytes rewrites the crawl's whole record, on every coordinator and in the backup.
func TestChangeToACrawlWithManySeedListsCostsManyCalls(t *testing.T) {
	for lists, want := range map[int]int{10: 0, 1000: 56} {
		synctest.Test(t, func(t *testing.T) {
			s, record := NewLimiters(), &wire.CrawlRecord{Spec: make([]byte, 1000)}
			for i := range lists {
				record.Lists = append(record.Lists, &wire.SeedListRef{Id: strings.Repeat("x", 26), First: int64(i), Seeds: 1})
			}
			s.ChargeRewrite(Caller{Tenant: "a"}, Writes, record)
			if got := Writes.bounds().burst - int(s.of("a", Writes).pace.Tokens()); got != want {
				t.Errorf("%d lists cost %d further calls, want %d", lists, got, want)
			}
		})
	}
}

func TestUploadsOfATenantHaveATenthOfACoreAfterTheFirstMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all Limiters
		const work = 100 * time.Millisecond // for each read
		upload := func(ctx context.Context, tenant string, reads int) time.Duration {
			start, u := time.Now(), Upload{
				body: strings.NewReader(strings.Repeat("x", reads)), deadline: http.NewResponseController(httptest.NewRecorder()),
				pay: all.of(tenant, UploadWork).meter(ctx),
			}
			for _, err := u.Read([]byte{0}); err == nil; _, err = u.Read([]byte{0}) {
				time.Sleep(work)
			}
			return time.Since(start)
		}
		if took := upload(t.Context(), "library", 600); took != time.Minute {
			t.Errorf("the first minute of work took %v", took)
		}
		if took := upload(t.Context(), "library", 1200); took < 18*time.Minute || took > 20*time.Minute {
			t.Errorf("two more took %v", took)
		}
		var worked time.Duration
		for range 10_000 {
			ctx, hangUp := context.WithTimeout(t.Context(), work/2)
			if took := upload(ctx, "hangs up", 1); took >= work {
				worked += took
			}
			hangUp()
			time.Sleep(work)
		}
		if limit := time.Minute + 10_000*2*work/10; worked > limit {
			t.Errorf("a tenant that hangs up got %v of work, want at most %v", worked, limit)
		}
	})
}

func TestAnUploadDoesNotPayForItsWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, work, waiting = 600, 100 * time.Millisecond, time.Second // a minute of work, which is saved up
		admitted := admission{pay: new(Limiters).of("library", UploadWork).meter(t.Context()), idle: new(atomic.Int64)}
		waited := NoWork(context.WithValue(t.Context(), admissionKey{}, admitted))
		start, u := time.Now(), Upload{
			body: strings.NewReader(strings.Repeat("x", reads)), deadline: http.NewResponseController(httptest.NewRecorder()),
			pay: admitted.pay, idle: admitted.idle,
		}
		for _, err := u.Read([]byte{0}); err == nil; _, err = u.Read([]byte{0}) {
			time.Sleep(work + waiting)
			waited(waiting)
		}
		if took := time.Since(start); took != reads*(work+waiting) {
			t.Errorf("it took %v, want %v", took, reads*(work+waiting))
		}
	})
}

func TestLargeBodiesAreBoundedTogetherAndEachTenantKeepsRoomForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, held := NewRouter(Config{Limiters: NewLimiters()}, http.NewServeMux(), prometheus.NewRegistry()), 0
		for range 2 * spareBodies {
			if _, err := s.roomForBody(t.Context(), "hoarder"); err == nil {
				held++
			}
		}
		began := time.Now()
		decoded, free, err := s.receive(httptest.NewRequest(http.MethodPost, "/", strings.NewReader("{}")), "neighbour")
		if held != spareBodies+1 || err != nil || time.Since(began) > 0 {
			t.Fatalf("one tenant holds %d bodies, and another waited %v: %v", held, time.Since(began), err)
		}
		decoded()
		free()
	})
}

func TestTenantsCannotTakeACoordinatorsCores(t *testing.T) {
	for name, attack := range map[string]struct {
		tenants, atOnce int
		kind            CallKind
	}{
		"one with its uploads":  {1, Uploads.bounds().running, UploadWork},
		"many with their reads": {20, 1, Reads},
	} {
		synctest.Test(t, func(t *testing.T) {
			const span, piece = 10 * time.Second, 10 * time.Millisecond
			var all Limiters
			var worked atomic.Int64
			var callers sync.WaitGroup
			for i, began := 0, time.Now(); i < attack.tenants*attack.atOnce; i++ {
				callers.Go(func() {
					for pay := all.of(fmt.Sprint(i%attack.tenants), attack.kind).meter(t.Context()); time.Since(began) < span && pay(piece) == nil; {
						worked.Add(int64(piece))
						time.Sleep(piece)
					}
				})
			}
			callers.Wait()
			if cores := float64(worked.Load()) / float64(span); cores > 1.5 || cores < 1 {
				t.Errorf("%s took %.1f cores for %v", name, cores, span)
			}
		})
	}
}

func TestAModestTenantDoesNotWaitForThoseThatTakeAllTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all Limiters
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var callers sync.WaitGroup
		for i := range 20 {
			callers.Go(func() {
				for pay := all.of(fmt.Sprint(i), Reads).meter(ctx); pay(10*time.Millisecond) == nil; {
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		for range 500 {
			began, modest := time.Now(), all.of("modest", Writes)
			if err := modest.enter(ctx); err != nil || time.Since(began) > 0 {
				t.Fatalf("it waited for %v: %v", time.Since(began), err)
			}
			modest.leave()
			time.Sleep(100 * time.Millisecond)
		}
		callers.Wait()
	})
}

func TestFloodOfHealthChecksIsSlowedAndNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := NewRouter(Config{Limiters: NewLimiters()}, http.NewServeMux(), prometheus.NewRegistry()), time.Now()
		r := httptest.NewRequestWithContext(context.WithValue(t.Context(), connKey{}, &conn{}), http.MethodGet, HealthPath, nil)
		for range probes.bounds().burst + 1 {
			if !s.paceStranger(r, http.StatusOK, http.Header{}) {
				t.Fatal("one was refused")
			}
		}
		if took := time.Since(began); took != probeWait {
			t.Errorf("they took %v", took)
		}
	})
}
