package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

func TestEveryCrawlOfABurstMustStartInTime(t *testing.T) {
	for first, late := range map[time.Duration]bool{time.Minute: false, 3 * time.Minute: true, time.Hour: true} {
		m := newModel(4, 6*time.Minute)
		m.Workload.Warmup, m.Workload.Judge = time.Minute, workload.Judge{AllStart: 2 * time.Minute}
		m.submit(workload.Crawl{Site: web.Site{Name: "one", LatencyMS: 100}, Terms: workload.Terms{Connections: 9}, IgnoreRobots: true, Background: true})
		var page int64
		m.occupy(1, first, m.End+time.Second, &page)
		if report := Judge(&m.Run); slices.Contains(report.Broken(), Starts) != late {
			t.Errorf("with a first request after %v:\n%v", first, report)
		}
	}
}
