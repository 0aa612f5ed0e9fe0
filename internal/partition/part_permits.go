package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// permits says whether a URL may be requested now. A lookup is the requests that fetch one robots.txt.
// A verdict is the answer for one URL.
// Invariant: a page is lent only after check has allowed it, by the exclusions, the limits and robots.txt.
type permits struct {
	permitsNeeds

	robots     *robotstxt.Cache
	exclusions exclusions
}

// permitsNeeds is all that permits may use of the rest of the partition.
type permitsNeeds struct {
	*common
	cookies   *cookies.Jar  // owned by jars
	files     *linkedFiles  // owned by intake
	history   *history      // owned by triage
	queue     *queue        // owned by hosts
	redirects *redirects    // owned by chains
	rereads   *reread.Queue // owned by intake

	budget interface {
		checkLimits(t *task, chosen int) verdict
		isEmbed(e crawl.Entry) bool
		webDown() bool
	}
	chains interface {
		keepForLast(t *task)
		settle(t *task)
	}
	hosts interface {
		drop(t *task)
		host(now time.Time, name string) *host
		hostChanged(now time.Time, h *host)
		leaveToTwin(now time.Time, t *task)
		mayLeaveToTwin(t *task) bool
		noteEmbed(now time.Time, h *host, e crawl.Entry, fetched bool) (page string)
	}
	intake interface {
		addLinks(from crawl.Entry, links crawl.Links) int64
		dropFile(t *task, why crawl.Skip, warning crawl.WarningCode)
		leftOut(e crawl.Entry, skips map[string]int64) reread.LeftOut
		skipSegment(now time.Time, t *task) bool
		stopsTiles(h *host) bool
	}
	results interface {
		checkAlias(now time.Time, t *task, chosen int) verdict
		checkExpiring(now time.Time, t *task, chosen int) verdict
	}
	tally interface {
		fail(now time.Time, t *task, why crawl.Skip, detail string)
	}
	triage interface {
		describeFailure(page crawl.Entry, f *wire.Failure, beganInOutage bool) *trouble.Failure
		pageFailed(now time.Time, t *task, v trouble.Visit, f *trouble.Failure) (last bool)
		remember(now time.Time, h *host)
		robotsServed(now time.Time, l *lookup)
	}
}
