package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/wire"
)

// budget counts what the crawl has spent of its limits, and says whether a URL has room. Room is the pages or
// bytes that a limit still allows. An outage is time in which the holder could not work.
// Invariant: an outage uses up no limit, and no link is lent without room for every page that is on loan at its host.
type budget struct {
	budgetNeeds

	limits    limits
	outages   outages
	embedWait embedWait
}

// budgetNeeds is all that budget may use of the rest of the partition.
type budgetNeeds struct {
	*common
	backlog   *watchBacklog    // owned by carryover
	changes   *changes         // owned by commitLog
	history   *history         // owned by triage
	queue     *queue           // owned by hosts
	redirects *redirects       // owned by chains
	renders   *rendering.Queue // owned by intake
	reserved  *int64           // owned by lender
	stopBy    *time.Time       // owned by departure

	carryover interface {
		stopBacklog(host string, reached crawl.Skip)
	}
	chains interface {
		settle(t *task)
	}
	hosts interface {
		hostChanged(now time.Time, h *host)
		takeFromFrontier(now time.Time, h *host, n int)
	}
	lender interface {
		recallAll()
	}
	permits interface {
		endLookup(t *task) *host
	}
	tally interface {
		warn(code crawl.WarningCode, n int64, exampleURL string) *wire.Warning
	}
	triage interface {
		giveUp(now time.Time, h *host, why crawl.Skip)
	}
}
