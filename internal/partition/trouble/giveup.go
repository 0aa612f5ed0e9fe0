package trouble

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// sharedLimitMargin is for how long an answer from one host may have used up a rate limit that it shares with another.
const sharedLimitMargin = 3 * time.Second

// Surroundings are what the rest of a crawl says about the worth of a host's last probe.
type Surroundings struct {
	HasNew     bool      // the host has pages that were never asked for
	HasSaved   bool      // the crawl has saved a page
	AnsweredAt time.Time // the latest good answer from any of its hosts
	WebDownAt  time.Time // when the holder last reached no site
}

// An Ending is the next step with an overdue host whose crawl has nothing else to do.
type Ending struct {
	NeedsProbe bool      // it must have a last probe. Otherwise it may be given up
	NotBefore  time.Time // for either
}

// Ending says whether the host's last probe still stands. Much may have changed if the crawl has worked since.
func (h *Host[T]) Ending(s Surroundings) Ending {
	o := &h.outage
	var margin time.Duration
	if o.standing == wire.HostStanding_SILENT_SEED && s.HasSaved {
		margin = sharedLimitMargin
	}
	quietAt := s.AnsweredAt.Add(margin)
	probed := !o.lastProbe.IsZero() && !o.failedAt.Before(o.lastProbe)
	outdated := o.failedAt.Before(quietAt) || o.lastProbe.Before(s.WebDownAt)
	owesTries := !s.HasNew && h.owedTry() >= 0
	if !probed || outdated || owesTries {
		return Ending{NeedsProbe: true, NotBefore: quietAt}
	}
	return Ending{NotBefore: o.lastProbe.Add(margin)}
}

// owedTry returns the index of a page that has not had a bad page's tries, if only a few are left, or else -1.
func (h *Host[T]) owedTry() int {
	if !h.outage.hasAnswered() || h.outage.robots || len(h.Retries) > maxRetries {
		return -1
	}
	return slices.IndexFunc(h.Retries, func(t T) bool { return t.Page().isOwedTries() })
}

// GrantLastProbe ends the rest of an overdue host.
func (h *Host[T]) GrantLastProbe(now time.Time) { h.outage.lastProbe, h.restEnd = now, now }

// AwaitsSlowAnswer reports whether the host's last probe is next, and its latest request may only have lacked time.
func (h *Host[T]) AwaitsSlowAnswer() bool {
	return h.outage.silent && h.outage.failedAt.Before(h.outage.lastProbe)
}

// GiveUp marks the host as one whose URLs are to be failed.
func (h *Host[T]) GiveUp(why crawl.Skip) { h.givenUp = why }

// Reopen gives a chance to the URLs that the giving up did not cover.
func (h *Host[T]) Reopen(now time.Time) {
	h.outage.failures = 0
	h.overdue, h.givenUp = false, ""
	h.restEnd = now
}
