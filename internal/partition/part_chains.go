package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// chains follows redirects. A chain is a URL and the targets that it leads to. A held redirect is one that has been
// fetched and is not saved yet, since its target has no outcome.
// Invariant: a held redirect is neither saved nor committed, so a new holder asks for its URL again.
type chains struct {
	chainsNeeds

	redirects redirects
}

// chainsNeeds is all that chains may use of the rest of the partition.
type chainsNeeds struct {
	*common
	changes *changes         // owned by commitLog
	files   *linkedFiles     // owned by intake
	lastID  *int64           // owned by lender
	limits  *limits          // owned by budget
	outages *outages         // owned by budget
	queue   *queue           // owned by hosts
	renders *rendering.Queue // owned by intake
	rereads *reread.Queue    // owned by intake
	signing *signingSites    // owned by results
	stopBy  *time.Time       // owned by departure

	budget interface {
		discountOutages(now time.Time)
	}
	hosts interface {
		drop(t *task)
		host(now time.Time, name string) *host
		hostChanged(now time.Time, h *host)
		takeIn(now time.Time, h *host, item frontier.Item)
	}
	intake interface {
		addLinks(from crawl.Entry, links crawl.Links) int64
	}
	jars interface {
		askBehindNotice(t *task, result *wire.Result)
		askWithInnerCookies(now time.Time, t *task, target string) bool
		handOnIDs(now time.Time, t *task, result *wire.Result)
		hasOwnVisitor(t *task) bool
		holdBackIDs(t *task, chain *wire.Chain, set cookies.List, target string) cookies.List
		keepInnerCookies(now time.Time, t *task, set cookies.List)
		lackedIDs(now time.Time, t *task) cookies.List
		nextCookies(now time.Time, t *task, target string) string
		passWall(now time.Time, from crawl.Entry, result *wire.Result, target crawl.Details) crawl.Details
		warnOfLackedSession(now time.Time, t *task, result *wire.Result)
	}
	lender interface {
		pagesOnLoan() int64
	}
	results interface {
		save(t *task, result *wire.Result)
	}
	tally interface {
		fail(now time.Time, t *task, why crawl.Skip, detail string)
		warn(code crawl.WarningCode, n int64, exampleURL string) *wire.Warning
	}
}
