package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// results takes the outcome of each request, and saves the page or hands the task to the part that deals with it.
// To judge a page is to compare its content with what earlier runs saved.
// Invariant: a result, its records and its links enter the partition in one step.
type results struct {
	resultsNeeds

	content content
	signing signingSites
	resumed bool // it was taken over from another holder, and has not saved a page since
}

// resultsNeeds is all that results may use of the rest of the partition.
type resultsNeeds struct {
	*common
	backlog    *watchBacklog    // owned by carryover
	changes    *changes         // owned by commitLog
	history    *history         // owned by triage
	limits     *limits          // owned by budget
	queue      *queue           // owned by hosts
	redirects  *redirects       // owned by chains
	renders    *rendering.Queue // owned by intake
	rereads    *reread.Queue    // owned by intake
	unrecorded *time.Time       // owned by triage

	budget interface {
		chargeLimits(t *task, result *wire.Result, links int64)
	}
	carryover interface {
		holdBacklog(page crawl.Entry, links crawl.Links) crawl.Links
	}
	chains interface {
		answered(now time.Time, t *task, result *wire.Result)
		judgeLaterAnswer(now time.Time, t *task, target string)
		settle(t *task)
	}
	hosts interface {
		hostChanged(now time.Time, h *host)
		noteEmbed(now time.Time, h *host, e crawl.Entry, fetched bool) (page string)
		returnFromTwin(e crawl.Entry, result *wire.Result)
	}
	intake interface {
		Admit(from crawl.Entry, links crawl.Links) int64
		addLinks(from crawl.Entry, links crawl.Links) int64
		follow(e crawl.Entry, result *wire.Result) int64
		noteLeftOut(links leftout.Tally, example string)
		plantLateLinks(t *task, result *wire.Result) bool
		trySitemap(seed crawl.Entry)
		warnOfFolder(seed string, links crawl.Links)
		watchForTrap(e crawl.Entry)
	}
	jars interface {
		askWithInnerCookies(now time.Time, t *task, target string) bool
		compareVisitors(now time.Time, t *task, result *wire.Result) *wire.Result
		keepCookies(now time.Time, t *task, result *wire.Result)
		meetsSessions(e crawl.Entry, given cookies.List) bool
	}
	lender interface {
		pagesOnLoan() int64
	}
	permits interface {
		lookupAnswered(now time.Time, t *task, result *wire.Result)
	}
	tally interface {
		addOwnRecord(record, entry []byte)
		countSkips(skips map[string]int64)
		fail(now time.Time, t *task, why crawl.Skip, detail string)
		warn(code crawl.WarningCode, n int64, exampleURL string) *wire.Warning
		warnOfResponse(e crawl.Entry, result *wire.Result, redirects bool)
		watchSession(e crawl.Entry, result *wire.Result)
	}
	triage interface {
		addressRefused(now time.Time, t *task, detail string)
		notePassed(now time.Time, t *task, result *wire.Result)
		retryLater(now time.Time, t *task)
		retryUnrecorded(now time.Time, t *task)
	}
}
