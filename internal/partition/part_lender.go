package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// lender puts tasks into visits, and visits on loans. A visit is a run of requests to one host. A loan is the
// visits of one worker; the holder's own visits are the local loan.
// Invariant: a task is on at most one loan, and reserved counts the pages that are on loans.
type lender struct {
	lenderNeeds

	local    *loan
	loans    map[string]*loan // to other workers
	reserved int64            // pages on loans; they count against max_pages
	lastID   int64            // of tasks and visits
}

// lenderNeeds is all that lender may use of the rest of the partition.
type lenderNeeds struct {
	*common
	changes    *changes      // owned by commitLog
	closed     *bool         // owned by departure
	content    *content      // owned by results
	embedWait  *embedWait    // owned by budget
	exclusions *exclusions   // owned by permits
	queue      *queue        // owned by hosts
	redirects  *redirects    // owned by chains
	rereads    *reread.Queue // owned by intake
	resumed    *bool         // owned by results
	stopBy     *time.Time    // owned by departure

	budget interface {
		awaitsOthersBytes() bool
		byteRoom() int64
		frontierRoom() int64
		visitBegan(now time.Time, v *visit)
		visitEnded(v *visit, served bool)
		webDown() bool
	}
	commitLog interface {
		throttled() crawl.Bottleneck
		throttledUntil(now time.Time) time.Time
	}
	departure interface {
		checkEnding(now time.Time) (stopped bool)
	}
	hosts interface {
		host(now time.Time, name string) *host
		hostChanged(now time.Time, h *host)
		mayTakeAhead() bool
		refresh(now time.Time) time.Time
		takeFromFrontier(now time.Time, h *host, n int)
		tellGate(now time.Time, host string, end *wire.VisitEnd)
		turnAway(now time.Time, h *host) bool
	}
	jars interface {
		cookiesAt(h *host) cookies.List
		lendCookies(now time.Time, tasks []*task, lent *wire.Visit)
	}
	permits interface {
		cancelIfNeedless(now time.Time, t *task) bool
		check(now time.Time, t *task, turn *gate.Turn, chosen int) verdict
	}
	results interface {
		applyResult(now time.Time, t *task, result *wire.Result)
	}
	tally interface {
		addOwnRecord(record, entry []byte)
		fail(now time.Time, t *task, why crawl.Skip, detail string)
		warn(code crawl.WarningCode, n int64, exampleURL string) *wire.Warning
	}
	triage interface {
		applyOutcomes(now time.Time, h *host, v *visit, tried int, end *wire.VisitEnd)
		chooseTest(now time.Time, h *host, turn *gate.Turn) *hostTest
		retriesExcluded(h *host) bool
		startTest(now time.Time, l *loan, turn *gate.Turn, h *host, test *hostTest) *wire.Visit
		timeout(now time.Time, t *task) time.Duration
	}
}
