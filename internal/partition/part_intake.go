package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/wire"
)

// intake decides which links enter the frontier, and admit.go has the only way in. Links come from a response, from
// a browser's rendering of a saved page, or from a rereading, which searches a saved page again for a wider scope.
// Invariant: a response's links enter in the same step as its result, so a commit has both or neither.
type intake struct {
	intakeNeeds

	files     linkedFiles
	tiles     tileCount
	adSample  adSample
	renders   *rendering.Queue
	rereads   *reread.Queue
	lateLinks lateLinks
}

// intakeNeeds is all that intake may use of the rest of the partition.
type intakeNeeds struct {
	*common
	rendered  rendering.Crawl
	backlog   *watchBacklog // owned by carryover
	changes   *changes      // owned by commitLog
	closed    *bool         // owned by departure
	content   *content      // owned by results
	lastID    *int64        // owned by lender
	limits    *limits       // owned by budget
	redirects *redirects    // owned by chains
	stopBy    *time.Time    // owned by departure

	budget interface {
		chargeLimits(t *task, result *wire.Result, links int64)
		domainOf(h *host) *domain
		exemptAsEmbed(e crawl.Entry)
	}
	chains interface {
		settle(t *task)
	}
	hosts interface {
		drop(t *task)
	}
	permits interface {
		obeysRobots() bool
		seemsExcluded(url string) (excluded bool, steps int)
	}
	results interface {
		judge(e crawl.Entry, result *wire.Result, links crawl.Links) (crawl.Entry, crawl.Links)
		judgeAgain(e crawl.Entry, result *wire.Result) (crawl.Entry, crawl.Links)
		takeFromCollection(result *wire.Result)
	}
	tally interface {
		fail(now time.Time, t *task, why crawl.Skip, detail string)
		warn(code crawl.WarningCode, n int64, exampleURL string) *wire.Warning
		warnBlocked(e crawl.Entry)
		warnFailed(e crawl.Entry)
		warnOfStatus(e crawl.Entry, status int, redirects bool)
	}
}
