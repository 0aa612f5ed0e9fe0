package searching

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/search/words"
)

func TestOnlyAFewCallsOfAllTenantsCompareAtOnceAndTenantsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Limiters: httpapi.NewLimiters()})
		var calls sync.WaitGroup
		var mu sync.Mutex
		running, most := map[httpapi.CallKind]int{}, map[httpapi.CallKind]int{}
		count := func(kind httpapi.CallKind, more int) {
			mu.Lock()
			defer mu.Unlock()
			running[kind] += more
			most[kind] = max(most[kind], running[kind])
		}
		compare := func(ctx context.Context, tenant string, kind httpapi.CallKind) (time.Time, error) {
			return compared(ctx, s, tenant, kind, func(words.Payer) (time.Time, error) {
				began := time.Now()
				count(kind, 1)
				time.Sleep(time.Second)
				count(kind, -1)
				return began, nil
			})
		}
		for i := range 100 {
			calls.Go(func() { _, _ = compare(t.Context(), fmt.Sprint("busy", i%4), httpapi.Searches) })
			calls.Go(func() { _, _ = compare(t.Context(), fmt.Sprint("watcher", i), httpapi.Counts) })
		}
		synctest.Wait()
		asked := time.Now()
		impatient, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := compare(impatient, "late", httpapi.Searches); !errors.Is(err, httpapi.ErrUnavailable) {
			t.Errorf("a call that got no turn ends with %v", err)
		}
		if began, err := compare(t.Context(), "modest", httpapi.Searches); err != nil || began.Sub(asked) > time.Second {
			t.Errorf("a modest tenant waited %v behind 100 calls of others: %v", began.Sub(asked), err)
		}
		if calls.Wait(); most[httpapi.Searches] != 6 || most[httpapi.Counts] != 2 {
			t.Errorf("at most %v ran at once", most)
		}
	})
}
