package api

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var (
	reading = route{method: http.MethodGet}
	writing = route{method: http.MethodPost}
)

func TestFloodWaitsBehindItselfAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 10_000
		var all turnstiles
		var running, refused atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range flood {
			go func() { // calls that never end
				if err := all.of("flood", reading).enter(ctx); err == nil {
					running.Add(1)
				} else if errors.Is(err, ErrRefused) {
					refused.Add(1)
				}
			}()
			synctest.Wait()
		}
		most := int64(reads.bounds().running)
		if running.Load() != most || refused.Load() != flood-most-maxWaiting {
			t.Errorf("%d run and %d were refused; want %d to run and %d to wait", running.Load(), refused.Load(), most, maxWaiting)
		}

		start := time.Now()
		for name, other := range map[string]*turnstile{"a neighbour": all.of("neighbour", reading), "its own new crawl": all.of("flood", writing)} {
			if err := other.enter(ctx); err != nil || time.Since(start) != 0 {
				t.Errorf("%s waited %v: %v", name, time.Since(start), err)
			}
		}
	})
}

func TestHonestUseNeverWaitsAndFloodsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all turnstiles
		timeFor := func(rt route, calls, replyBytes int) time.Duration {
			start := time.Now()
			for range calls {
				turnstile := all.of("tenant", rt)
				if err := turnstile.enter(t.Context()); err != nil {
					t.Fatal(err)
				}
				turnstile.leave(replyBytes)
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

type noTenants struct{ Backend }

func (noTenants) Tenant(context.Context, string) (Tenant, error) { return Tenant{}, ErrNotFound }

func TestDownloadLinkExpiresAndCannotBeExtended(t *testing.T) {
	s, expiry := &server{secret: "secret", backend: noTenants{}}, time.Unix(1_800_000_000, 0)
	signature, _ := s.signLink(t.Context(), "a.b c", "crawl", expiry)
	if caller, err := s.checkSignature(t.Context(), signature, "crawl", expiry.Add(-time.Second)); err != nil || caller != (Caller{Tenant: "a.b c"}) {
		t.Errorf("in time: %v, %v", caller, err)
	}
	if _, err := s.checkSignature(t.Context(), signature, "crawl", expiry); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("late: %v", err)
	}
	forged, _ := (&server{secret: "guess", backend: noTenants{}}).signLink(t.Context(), "a.b c", "crawl", expiry.Add(time.Hour))
	if _, err := s.checkSignature(t.Context(), forged, "crawl", expiry); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("forged: %v", err)
	}
}
