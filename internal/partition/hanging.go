package partition

// A probe of a host that hangs keeps a slot for as long as dozens of pages would. So while a crawl has hosts that are well, and is
// short of slots, such probes get only a part of its visits. That bound halves with each shortage, and grows back slowly.

import (
	"time"

	"github.com/harborlight/fairshare/internal/partition/trouble"
)

const (
	// leastHanging probes are always allowed.
	leastHanging = 4
	// The bound grows by one in hangingStep, and halves no more often.
	hangingStep = time.Second
	// A probe that finds no room waits this long for each host in trouble, so that their turns do not take much CPU.
	hangingGap = 10 * time.Millisecond
)

// A hangingBound is how many hosts that hang may be probed at once. The zero value is none.
type hangingBound struct {
	most    int
	shortAt time.Time
}

// isHanging reports whether the host is in trouble, its latest failure took long, and a probe is under way.
func (h *host) isHanging() bool {
	return h.hangs && h.trouble.InTrouble() && (h.trouble.Probing() || h.blocked)
}

// noteShortage follows a moment at which a host was ready, and the crawl had no slot for it.
func (q *queue) noteShortage(now time.Time) {
	if b := &q.hangingBound; q.busyHosts > 0 && q.hangingHosts > leastHanging && now.Sub(b.shortAt) >= hangingStep {
		b.most, b.shortAt = q.hangingHosts/2, now
	}
}

// putOffProbe makes a host that hangs rest for longer if there is no room for its probe.
func (q *queue) putOffProbe(now time.Time, h *host) {
	b := q.hangingBound
	if !h.hangs || !h.trouble.InTrouble() || h.isHanging() || q.busyHosts == 0 || b.shortAt.IsZero() {
		return
	}
	if q.hangingHosts < max(leastHanging, q.fetching/(waitersPart-1), b.most+int(now.Sub(b.shortAt)/hangingStep)) {
		return
	}
	h.trouble.Pause(now.Add(max(trouble.MinRest, time.Duration(q.inPhase[resting]+q.inPhase[overdue])*hangingGap)))
}
