package health

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestOnlyAQuickCallShowsThatTheStoreWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := storetest.New()
		watched := &Store{Store: objects}
		for _, step := range []struct{ takes, failing time.Duration }{
			{6 * time.Second, 0}, {12 * time.Second, 12 * time.Second}, {12 * time.Second, 24 * time.Second}, {time.Second, 0},
		} {
			objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: step.takes} })
			if err := watched.Put(t.Context(), "name", strings.NewReader("?"), 1); err != nil {
				t.Fatal(err)
			}
			if failing := watched.Failing(); failing != step.failing {
				t.Errorf("after a call of %v, the store has failed for %v; want %v", step.takes, failing, step.failing)
			}
		}
	})
}
