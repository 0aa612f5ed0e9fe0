package collection

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestALookupSaysAtOnceWhichIndexIsCold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t, 1)
		s.add(1, 100, s.someURL)
		s.store.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Get {
				fault.Err = &store.Withheld{Object: call.Name, Cold: true}
			}
			return fault
		})
		began := time.Now()
		_, err := s.reader().Latest(s.ctx, []string{s.captures[0].URL}, nil)
		if !errors.Is(err, ErrUnreadable) || store.ColdObject(err) == "" || time.Since(began) > 0 {
			t.Errorf("after %v the lookup names the cold object %q: %v", time.Since(began), store.ColdObject(err), err)
		}
	})
}
