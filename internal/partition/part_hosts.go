package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire"
)

// hosts holds the URLs that have left the frontier, each under its host, until the gate gives that host a turn.
// A task is such a URL. The window is the hosts that are in memory; a postponed URL has gone back to the frontier.
// Invariant: whoever changes a host's tasks calls hostChanged, which tells the gate what the host wants.
type hosts struct {
	hostsNeeds

	queue     queue
	embedders map[string]string // see noteEmbed
	restBegan time.Time         // see inheritLongRest
}

// hostsNeeds is all that hosts may use of the rest of the partition.
type hostsNeeds struct {
	*common
	changes   *changes         // owned by commitLog
	closed    *bool            // owned by departure
	history   *history         // owned by triage
	limits    *limits          // owned by budget
	local     *loan            // owned by lender
	redirects *redirects       // owned by chains
	reserved  *int64           // owned by lender
	robots    *robotstxt.Cache // owned by permits

	budget interface {
		checkRoom(h *host)
		dropLinks(now time.Time, h *host) int
		embedWaitIsOver() bool
		hasLinksToDrop(h *host) bool
		isThirdParty(name string) bool
		leaveDomain(h *host)
		releaseHeld(now time.Time)
		reviewDomains(now time.Time) time.Time
		reviewEmbeds(now time.Time) time.Time
		reviewLimits(now time.Time) time.Time
	}
	commitLog interface {
		throttled() crawl.Bottleneck
	}
	permits interface {
		applyOthersFailures(now time.Time)
		endLookup(t *task) *host
	}
	tally interface {
		fail(now time.Time, t *task, why crawl.Skip, detail string)
	}
	triage interface {
		abandonURLs(now time.Time, h *host) (abandoned int)
		onlyOverdueAreLeft() bool
		restorePace(now time.Time, h *host, record *wire.Trouble)
		restoreTrouble(now time.Time, h *host, record *wire.Trouble)
		reviewOverdue(now time.Time) time.Time
		troubleTerms() trouble.Terms
	}
	intake interface {
		Admit(from crawl.Entry, links crawl.Links) int64
		admitToRefetch(e crawl.Entry, why string)
	}
}
