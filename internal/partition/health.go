package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A host in trouble rests for three quarters of the time that the trouble has lasted, within
	// these bounds. So a crawl resumes within as long again, and probes 15 times in five minutes.
	minRest = time.Second
	maxRest = 5 * time.Minute
	// An outage on our side lengthens the rests only as if it had lasted this long. The
	// probes reach nobody meanwhile, and the host has done nothing to deserve a long wait afterwards.
	maxExcused = 40 * time.Second
	// At a site that has answered, a failure is more likely one bad page than an outage.
	// Its rests therefore begin far below minRest, and double with each failure.
	firstRest = 50 * time.Millisecond

	// The most patience that a crawl has with a site that has never answered it.
	seedPatience     = 2 * time.Minute
	strangerPatience = 10 * time.Second
)

// hostHealth is what a crawl has concluded about one host. The zero value is a host that is well.
//
//	well --a failure--> in trouble --patience used up--> overdue --nothing else to do--> given up
//	  ^                     |                               |
//	  +----a good answer----+-------------------------------+
//
// A host in trouble gets one request, the probe, after each rest. Only a probe's answer
// ends the trouble, since an older request may have been answered before it began.
type hostHealth struct {
	failures  int // since the host was last well
	failedAt  time.Time
	lasted    time.Duration     // from the first failure to the latest
	charged   time.Duration     // the part of that during which we reached the web
	excused   bool              // the web was down at the latest failure
	inherited bool              // excused was restored from an earlier holder
	standing  wire.HostStanding // the best among the sites that have failed

	pace
}

func (h *hostHealth) troubled() bool { return h.failures > 0 }

// fail notes a request that failed at now, after it had been open for elapsed.
func (h *hostHealth) fail(now time.Time, elapsed time.Duration, standing wire.HostStanding, webDown bool) {
	switch {
	case !h.failedAt.IsZero():
		elapsed = now.Sub(h.failedAt)
	case standing == wire.HostStanding_ANSWERED:
		elapsed = 0 // One page that hangs must not look like a long outage.
	}
	if webDown || h.excused {
		h.lasted = max(h.lasted, min(h.lasted+elapsed, maxExcused))
	} else {
		h.lasted += elapsed
		h.charged += elapsed
	}
	h.failures++
	h.erratic = h.erratic && h.failures < minTries // So many in a row are rarely chance.
	// A new holder learns only from this very failure whether the web is still down.
	h.excused, h.inherited = webDown || h.inherited, false
	h.failedAt, h.standing = now, max(h.standing, standing)
}

// recover ends the trouble.
func (h *hostHealth) recover() { *h = hostHealth{pace: h.pace} }

// patienceLeft is for how much longer the trouble may last, given the crawl's host_patience_s.
func (h *hostHealth) patienceLeft(limit time.Duration) time.Duration {
	switch h.standing {
	case wire.HostStanding_STRANGER:
		limit = min(limit, strangerPatience)
	case wire.HostStanding_SILENT_SEED:
		limit = min(limit, seedPatience)
	}
	return limit - h.charged
}

// rest is how long after its latest failure the host is left alone.
func (h *hostHealth) rest() time.Duration {
	rest := min(max(h.lasted*3/4, minRest), maxRest)
	if h.standing == wire.HostStanding_ANSWERED {
		rest = wait.Backoff(max(h.failures-1, 0), firstRest, rest)
	}
	return max(rest, h.gap)
}

// encode returns what the next holder needs to know of the host.
func (h *hostHealth) encode() *wire.Trouble {
	return &wire.Trouble{
		Failures: int32(h.failures), FailedUnixMs: h.failedAt.UnixMilli(), Standing: h.standing, Excused: h.excused,
		LastedMs: h.lasted.Milliseconds(), ChargedMs: h.charged.Milliseconds(),
		GapMs: h.gap.Milliseconds(), Recovered: int32(h.passed), Limiting: h.limiting,
	}
}

// restore continues an earlier holder's trouble. At most one rest has passed since, whatever
// the clocks say, so the time for which a crawl was suspended uses up no patience.
func (h *hostHealth) restore(now time.Time, t *wire.Trouble) {
	*h = hostHealth{
		failures: int(t.Failures), standing: t.Standing, excused: t.Excused, inherited: t.Excused,
		lasted: time.Duration(t.LastedMs) * time.Millisecond, charged: time.Duration(t.ChargedMs) * time.Millisecond,
		pace: pace{gap: time.Duration(t.GapMs) * time.Millisecond, passed: int(t.Recovered), limiting: t.Limiting},
	}
	if h.troubled() {
		h.failedAt = now.Add(-min(max(now.Sub(time.UnixMilli(t.FailedUnixMs)), 0), h.rest()))
	}
}
