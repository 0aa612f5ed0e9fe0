package archive

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// The download of a crawl's text reads one record after another, and would wait for each.
func TestAReadDoesNotWaitForAColdObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		head, _ := commitRuns(t, s, 100)
		r, err := Open(t.Context(), s, func(context.Context) (Manifest, error) { return Manifest{Head: head}, nil })
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		s.SetHook(func(call storetest.Call) storetest.Fault {
			return storetest.Fault{Err: &store.Withheld{Object: call.Name, Cold: true}}
		})
		began := time.Now()
		if _, err := io.ReadAll(r); store.ColdObject(err) == "" || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
