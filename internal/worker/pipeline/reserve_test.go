package pipeline

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/share"
)

func TestAnImportWaitsForAPlaceUnderTheCeilingAndDisplacesARequestThatHangs(t *testing.T) {
	for takes, wantWait := range map[time.Duration]time.Duration{302 * time.Millisecond: 305 * time.Millisecond, time.Hour: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newSlots(24), time.Now()
			var last *share.Request
			var evicted atomic.Pointer[share.Request]
			for i := range share.Ceiling(24) {
				s.change(func(now time.Time) {
					var r *share.Request
					r = s.slicer.Start(now, s.slicer.Open(now, share.FlowOptions{Crawl: fmt.Sprint(i)}), 0, func() {
						evicted.Store(r)
						time.AfterFunc(2*time.Millisecond, func() { s.change(func(now time.Time) { s.slicer.Release(now, r, 0) }) })
					})
					last = r
				})
			}
			defer time.AfterFunc(takes, func() { s.change(func(now time.Time) { s.slicer.Release(now, last, 0) }) }).Stop()
			release := s.Reserve(t.Context(), "a", 0, nil)
			if release == nil || s.overfull() || (evicted.Load() != nil) != (takes == time.Hour) {
				t.Fatalf("beside requests of %v it has no place, or has evicted %v", takes, evicted.Load())
			}
			if waited := time.Since(began); waited < wantWait || waited > wantWait+50*time.Millisecond {
				t.Errorf("beside requests of %v it waited for %v", takes, waited)
			}
			release()
		})
	}
}
