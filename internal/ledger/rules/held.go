package rules

// A crawl that a user has deleted is held while its files stay, and its tenant is charged for it.
// Nothing is erased while the evidence cannot be read, so damage can hold a crawl for good. This file says why each one is held.

import (
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A HoldReason is why a deleted crawl's files stay.
type HoldReason string

// If several are true, the first counts.
const (
	HeldForDamage   HoldReason = "damage"
	HeldForRetry    HoldReason = "retry"
	HeldForSchedule HoldReason = "schedule"
	HeldForRunning  HoldReason = "running_crawl"
	HeldAsNeeded    HoldReason = "needed"
	HeldUnexamined  HoldReason = "unexamined"
)

// maxHeldSearched bounds the marks that one list looks at, since pruned runs are among them.
const maxHeldSearched = 10_000

// A Hold describes a held crawl.
type Hold struct {
	Crawl, Tenant string
	Bytes         int64
	Reason        HoldReason
}

// Hold returns false unless the crawl is held.
func (s *Catalog) Hold(id string, now time.Time) (Hold, bool) {
	kept := s.kept[id]
	if kept == nil || s.IsPruned(id) {
		return Hold{}, false
	}
	h := Hold{Crawl: id, Tenant: kept.Tenant, Bytes: kept.Bytes}
	switch {
	case kept.Unreadable, s.checks.HasOwnDamage(id) && s.collections.isWhollyReferenced(id) && !kept.Discard:
		h.Reason = HeldForDamage
	case s.mayHaveRetries(id):
		h.Reason = HeldForRetry
	case len(s.schedules.bases[id]) > 0:
		h.Reason = HeldForSchedule
	case !kept.Thinned && s.mayComeToBeNeeded(kept, now):
		h.Reason = HeldForRunning
	case kept.Needed || len(s.collections.ReferencesTo(id))+len(s.checks.Followers(id)) > 0:
		h.Reason = HeldAsNeeded
	default:
		h.Reason = HeldUnexamined
	}
	return h, true
}

// Holds returns up to limit of a tenant's, the newest crawls first.
func (s *Catalog) Holds(tenant string, now time.Time, limit int) (holds []Hold) {
	ids := s.keptOf[tenant]
	for i := len(ids) - 1; i >= max(0, len(ids)-maxHeldSearched) && len(holds) < limit; i-- {
		if h, held := s.Hold(ids[i], now); held {
			holds = append(holds, h)
		}
	}
	return holds
}

// SetUnreadable notes whether damage hides what others need of a crawl. It does nothing unless the crawl is kept.
func (s *Catalog) SetUnreadable(t *Tx, id string, unreadable bool) {
	if s.kept[id].GetUnreadable() != unreadable {
		s.editKept(t, id, func(kept *wire.KeptCrawl) { kept.Unreadable = unreadable })
	}
}

// WantsDiscard reports whether a deleted crawl should go even if damage hides that an import needs it.
func (s *Catalog) WantsDiscard(id string) bool { return s.kept[id].GetDiscard() }

// AskToDiscard says so of a crawl that is held already.
func (s *Catalog) AskToDiscard(t *Tx, id string) {
	s.editKept(t, id, func(kept *wire.KeptCrawl) { kept.Discard = true })
}
