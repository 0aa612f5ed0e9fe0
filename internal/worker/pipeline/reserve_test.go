package pipeline

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/share"
)

func TestAnImportWaitsForAPlaceUnderTheCeilingUnlessAllRequestsHang(t *testing.T) {
	for takes, wantWait := range map[time.Duration]time.Duration{302 * time.Millisecond: 305 * time.Millisecond, time.Hour: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newSlots(24), time.Now()
			var last *share.Request
			for i := range share.Ceiling(24) {
				s.change(func(now time.Time) {
					last = s.slicer.Start(now, s.slicer.Open(now, share.FlowOptions{Crawl: fmt.Sprint(i)}), 0, nil)
				})
			}
			defer time.AfterFunc(takes, func() { s.change(func(now time.Time) { s.slicer.Release(now, last, 0) }) }).Stop()
			release := s.Reserve(t.Context())
			if waited := time.Since(began); waited != wantWait {
				t.Errorf("beside requests of %v it waited for %v", takes, waited)
			}
			release()
		})
	}
}
