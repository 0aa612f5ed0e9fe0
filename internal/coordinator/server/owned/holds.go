package owned

import (
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Hold finds one of the caller's deleted crawls whose files stay.
func (f Finder) Hold(caller httpapi.Caller, id string) (rules.Hold, bool) {
	hold, held := ledger.View2(f.Ledger, func(s *rules.State) (rules.Hold, bool) { return s.Catalog.Hold(id, time.Now()) })
	return hold, held && caller.Sees(hold.Tenant)
}

// HoldAdvice tells a user why a deleted crawl's files stay, and how to get the room back.
func HoldAdvice(reason rules.HoldReason) string {
	switch reason {
	case rules.HeldForDamage:
		return "This crawl, or a crawl that may need its pages, is damaged. Have the operator restore what is damaged, or delete the other crawl, which has the warning damaged. " +
			"If you can spare the pages that an import may need, delete this crawl again with --discard."
	case rules.HeldForRetry:
		return "A retry of this crawl includes its pages. Delete the retry too."
	case rules.HeldForSchedule:
		return "A schedule deduplicates against this crawl. Change or delete the schedule."
	case rules.HeldForRunning:
		return "A running crawl that reads its collection may have found pages in this crawl. The cluster asks that crawl to save what it has found, usually within two minutes. Suspending it for a moment has the same effect."
	case rules.HeldAsNeeded:
		return "Later crawls or imports need some of its pages. Those pages go when you delete the crawls that need them. " +
			"If this crawl's record is lost, the cluster can only assume that. If you can spare the pages, delete this crawl once more with --discard."
	default:
		return "The cluster is finding out whether other crawls need its pages. That usually takes under a minute."
	}
}
