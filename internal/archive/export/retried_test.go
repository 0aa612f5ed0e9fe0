package export

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestARetrysLookupWaitsOutAnOutage(t *testing.T) {
	errGone := errors.New("deleted")
	for name, c := range map[string]struct {
		fault       storetest.Fault
		source      error
		lasts, most time.Duration
		found       bool
	}{
		"a stall":         {fault: storetest.Fault{Delay: time.Hour}, lasts: time.Minute, most: 2 * time.Minute, found: true},
		"errors":          {fault: storetest.Fault{Err: storetest.ErrInjected}, lasts: time.Minute, most: 2 * time.Minute, found: true},
		"errors for long": {fault: storetest.Fault{Err: storetest.ErrInjected}, lasts: time.Hour, most: 61 * time.Minute, found: true},
		"a slow store":    {fault: storetest.Fault{Delay: 20 * time.Second}, lasts: time.Hour, most: 10 * time.Minute, found: true},
		"a missing table": {fault: storetest.Fault{Err: store.ErrNotFound}, lasts: time.Hour, most: 5 * time.Second},
		"a deleted crawl": {source: errGone, lasts: time.Hour, most: 6 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := storetest.New()
			old := newFixture(s, "old")
			old.respond("http://h.test/", "", htmlHead, nil)
			old.seal(1000, true)
			earlier := archive.NewIndex(s, 1<<20).Earlier("", func(ctx context.Context) (archive.Manifest, error) {
				if c.source != nil {
					return archive.Manifest{}, c.source
				}
				return old.crawl().Source(ctx)
			})
			s.SetHook(func(storetest.Call) storetest.Fault { return c.fault })
			defer time.AfterFunc(c.lasts, func() { s.SetHook(nil) }).Stop()
			began := time.Now()
			for range 100 {
				if _, found, _, err := earlier.Await(t.Context(), "http://h.test/", func(err error) bool { return errors.Is(err, errGone) }); found != c.found {
					t.Fatalf("%s: found is %v: %v", name, found, err)
				}
			}
			if took := time.Since(began); took > c.most {
				t.Errorf("%s: the lookups took %v", name, took)
			}
		})
	}
}

func TestARetryFindsPagesThatAreTooManyToLookUpBeforeTheyAreSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		old, long := newFixture(s, "old"), "http://h.test/"+strings.Repeat("x", 2000)
		for page := range 200 {
			old.respond(fmt.Sprint(long, page), "", htmlHead, nil)
		}
		var manifest atomic.Pointer[archive.Manifest]
		manifest.Store(new(must(old.crawl().Source(t.Context()))))
		earlier := archive.NewIndex(s, 1<<20).Earlier("", func(context.Context) (archive.Manifest, error) { return *manifest.Load(), nil })
		if _, found, err := earlier.Find(t.Context(), long+"0"); found || err != nil {
			t.Fatalf("the unsealed entries are not too many: %t, %v", found, err)
		}
		defer time.AfterFunc(time.Minute, func() {
			old.seal(1<<30, true)
			manifest.Store(new(must(old.crawl().Source(t.Context()))))
		}).Stop()
		for _, page := range []int{0, 199, 200} {
			if _, found, _, err := earlier.Await(t.Context(), fmt.Sprint(long, page), func(error) bool { return false }); found != (page < 200) || err != nil {
				t.Errorf("page %d: found is %t: %v", page, found, err)
			}
		}
	})
}

// The retry that had these as seeds may have been cancelled before it came to them.
func TestARetryTakesNoURLThatWentWrongForOneThatAnOldCrawlHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := newFixture(storetest.New(), "old")
		old.respond("http://h.test/saved", "L", htmlHead, nil)
		old.respond("http://h.test/404", "L", "HTTP/1.1 404 Not Found\r\n\r\n", nil)
		old.respond("http://h.test/503", "L", "HTTP/1.1 503 Service Unavailable\r\n\r\n", nil)
		old.fail("http://h.test/failed", crawl.FailRobots, "")
		earlier := archive.NewIndex(old.store, 1<<20).Earlier("", old.crawl().Source)
		for page, want := range map[string]bool{"saved": true, "404": true, "503": false, "failed": false} {
			if e, found, _, err := earlier.Await(t.Context(), "http://h.test/"+page, func(error) bool { return false }); (found && !e.NeedsRetry()) != want || err != nil {
				t.Errorf("%s: found is %t: %v", page, found, err)
			}
		}
	})
}
