package ship

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestCommitIntervalGrowsOnlyWhileTheLedgerStaysSlow(t *testing.T) {
	const ms = time.Millisecond
	type commit struct{ sent, answered time.Duration }
	for name, c := range map[string]struct {
		commits []commit
		want    time.Duration
	}{
		"prompt":         {[]commit{{0, 20 * ms}, {1000 * ms, 1020 * ms}}, time.Second},
		"an election":    {[]commit{{0, 20 * ms}, {1000 * ms, 3000 * ms}, {2000 * ms, 3001 * ms}}, time.Second},
		"slow":           {[]commit{{0, 350 * ms}, {1000 * ms, 1400 * ms}}, 3 * time.Second},
		"very slow":      {[]commit{{0, 2000 * ms}, {3000 * ms, 5000 * ms}}, maxInterval},
		"slow long ago":  {[]commit{{-time.Minute, -50 * time.Second}, {-40 * time.Second, -30 * time.Second}}, time.Second},
		"prompt at last": {[]commit{{0, 2000 * ms}, {3000 * ms, 5000 * ms}, {6000 * ms, 6020 * ms}}, time.Second},
	} {
		s := schedule{origin: time.Unix(1, 0), interval: time.Second}
		for _, commit := range c.commits {
			s.commits.answered(s.origin.Add(commit.sent), s.origin.Add(commit.answered))
		}
		first := s.next(s.origin.Add(7*time.Second), 0)
		if got := s.next(first, 0).Sub(first); got != c.want {
			t.Errorf("%s: the interval is %v, want %v", name, got, c.want)
		}
	}
}

func TestCommitIntervalFollowsTheLedgersAdviceInWholeMultiples(t *testing.T) {
	for advised, want := range map[time.Duration]time.Duration{
		0: time.Second, 2500 * time.Millisecond: 2 * time.Second, time.Minute: maxInterval,
	} {
		s := schedule{origin: time.Unix(1, 0), interval: time.Second}
		if got := s.next(s.origin, advised).Sub(s.origin); got != want {
			t.Errorf("advised %v: the interval is %v, want %v", advised, got, want)
		}
	}
}

func TestCommitIntervalGrowsOnlyWhileTheStoreStaysSlow(t *testing.T) {
	withShipper(t, func(t *testing.T, s *Shipper, _ *fakeLedger, objects *storetest.Store) {
		const ms = time.Millisecond
		for i, step := range []struct{ upload, want time.Duration }{
			{300 * ms, time.Second}, {300 * ms, time.Second}, {8000 * ms, time.Second}, {700 * ms, 3 * time.Second},
			{2000 * ms, 3 * time.Second}, {2000 * ms, maxInterval}, {20 * ms, time.Second},
		} {
			objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: step.upload} })
			if err := ship(t.Context(), s, "c", 10); err != nil {
				t.Fatal(err)
			}
			first := s.NextCommit()
			if got := s.schedule.next(first, 0).Sub(first); got != step.want {
				t.Errorf("step %d: the interval is %v, want %v", i, got, step.want)
			}
		}
	})
}

func TestHurriedCrawlsDoNotSwampASlowStore(t *testing.T) {
	for upload, most := range map[time.Duration]int{400 * time.Millisecond: 45, 2 * time.Second: 25} {
		withShipper(t, func(t *testing.T, s *Shipper, _ *fakeLedger, objects *storetest.Store) {
			objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: upload} })
			var crawls sync.WaitGroup
			for i, began := 0, time.Now(); i < 10; i++ {
				crawls.Go(func() {
					for time.Since(began) < time.Minute {
						time.Sleep(time.Duration(i+1) * 30 * time.Millisecond)
						if err := ship(t.Context(), s, fmt.Sprint(i), 10); err != nil {
							t.Error(err)
						}
					}
				})
			}
			if crawls.Wait(); objects.Stats().Puts > most {
				t.Errorf("%d uploads of %v in a minute", objects.Stats().Puts, upload)
			}
		})
	}
}
