package audit

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/record"
)

func TestAStandstillLastsFromTheFirstToTheLastAnswerWithOneCount(t *testing.T) {
	s := &story{Crawl: &record.Crawl{}}
	for i, saved := range []int64{0, 0, 0, 0, 0, 5, 9, 9, 9, 9, 12, 12, 12, 12, 12, 12} {
		sent, progress := time.Duration(i)*time.Second, record.Progress{Saved: saved}
		s.Statuses = append(s.Statuses, record.Status{Call: record.Call{Sent: sent, Received: sent + 100*ms}, Progress: progress})
		s.highs = append(s.highs, progress)
	}
	if from, length := s.longestStandstill(3*time.Second, 12*time.Second); from != 6100*ms || length != 2900*ms {
		t.Errorf("it stood still for %v, from %v", length, from)
	}
}

func TestABarForStandstillsIsMissedWithoutADividedCrawl(t *testing.T) {
	s := newScene()
	if s.Workload.Judge.Standstill = time.Hour; Judge(&s.Run).Passed() {
		t.Error("it has passed")
	}
}
