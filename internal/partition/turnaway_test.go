package partition

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAPartTurnsHostsAwayFromALongLineAndLosesNoPage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := mixedSeeds(t)
		w.head.Partition, w.head.Buckets = "c.1", &wire.Buckets{End: wire.AllBuckets, Secret: make([]byte, 16)}
		w.crash()
		w.gate.MaxWidth = 8
		w.addressOf = func(url string) string {
			if isSlow(url) {
				return "192.0.2.1"
			}
			return weburl.Host(url)
		}
		turnedAway := 0
		for w.head.Position.GetSaved() < 2*(slowHosts+goodHosts) && w.elapsed() < 20*time.Minute {
			w.running = slices.DeleteFunc(w.running, func(v *runningVisit) bool {
				url := v.Tasks[0].Url
				if v.Scout && w.proceed(v) && w.p.hosts.queue.hosts[weburl.Host(url)] == nil {
					if turnedAway++; !isSlow(url) {
						t.Errorf("%s is turned away from an address of its own", url)
					}
				}
				return v.Scout
			})
			w.runUntil(w.elapsed() + step)
		}
		if saved := w.saved(anywhere); saved != 2*(slowHosts+goodHosts) || turnedAway == 0 {
			t.Errorf("%d pages are saved, and %d hosts were turned away", saved, turnedAway)
		}
	})
}
