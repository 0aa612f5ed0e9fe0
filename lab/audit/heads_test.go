package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/workload"
)

func TestAHeadIsNoRefetchButMustBePoliteRareAndForAServedPage(t *testing.T) {
	for name, test := range map[string]struct {
		failures, heads, page int
		apart                 time.Duration
		says                  string // empty if the record is flawless
	}{
		"after a failure":    {failures: 1, heads: 2, page: 3, apart: 200 * ms},
		"without a failure":  {heads: 1, page: 3, apart: 200 * ms, says: "no failure called for"},
		"too many":           {failures: 1, heads: 3, page: 3, apart: 200 * ms, says: "no failure called for"},
		"without a rest":     {failures: 1, heads: 2, page: 3, apart: 110 * ms, says: "its own politeness"},
		"for an unseen page": {failures: 1, heads: 1, page: takeoverAfter + 1, apart: 200 * ms, says: "had not been served"},
	} {
		s, at := newScene(), inTakeover
		s.Faults = nil
		for range test.failures {
			s.serve(0, s.final.Pages[takeoverAfter].Ref, at)
			s.Log.Requests[len(s.Log.Requests)-1].Status = 500
		}
		for range test.heads {
			at += test.apart
			s.serve(0, s.final.Pages[test.page].Ref, at)
			s.Log.Requests[len(s.Log.Requests)-1].Head = true
		}
		if report := Judge(&s.Run); report.Passed() != (test.says == "") || !strings.Contains(report.String(), test.says) {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestOnlyAnEarlierFaultExcusesAHead(t *testing.T) {
	for faultAt, excuses := range map[time.Duration]bool{inTakeover - ms: true, inTakeover + time.Second: false} {
		s := newScene()
		s.Faults = []record.Fault{{Do: workload.Freeze, At: faultAt, Until: faultAt + ms}}
		s.serve(0, s.final.Pages[3].Ref, inTakeover)
		s.Log.Requests[len(s.Log.Requests)-1].Head = true
		if report := Judge(&s.Run); strings.Contains(report.String(), "no failure called for") == excuses {
			t.Errorf("with a fault at %v: %v", faultAt, report)
		}
	}
}
