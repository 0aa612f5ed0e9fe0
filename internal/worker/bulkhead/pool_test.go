package bulkhead

import (
	"testing"
	"testing/synctest"
)

func TestNoTenantHoldsAllOfAPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, ended, ran := NewPool(3, 2), make(chan struct{}), false
		for range 5 {
			pool.Submit(&Queue{Tenant: "hog"}, func() { <-ended })
		}
		pool.Submit(&Queue{Tenant: "other"}, func() { ran = true })
		if synctest.Wait(); !ran {
			t.Error("the other tenant waits")
		}
		close(ended)
	})
}
