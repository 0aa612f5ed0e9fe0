package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/wire"
)

// carryover keeps a watch's backlog: the links that one run had no room or time for, which the next run takes up.
// Invariant: until the crawl reaches a limit, it does not finish while links of the backlog wait to be admitted.
type carryover struct {
	carryoverNeeds

	backlog watchBacklog
}

// carryoverNeeds is all that carryover may use of the rest of the partition.
type carryoverNeeds struct {
	*common
	changes   *changes         // owned by commitLog
	closed    *bool            // owned by departure
	history   *history         // owned by triage
	handOver  *handOver        // owned by departure
	limits    *limits          // owned by budget
	log       *log             // owned by commitLog
	queue     *queue           // owned by hosts
	redirects *redirects       // owned by chains
	renders   *rendering.Queue // owned by intake
	rereads   *reread.Queue    // owned by intake
	stopBy    *time.Time       // owned by departure

	budget interface {
		frontierRoom() int64
		roomAt(h *host) (room int64, reached crawl.Skip)
	}
	chains interface {
		discovered(admitted int64) int64
		onlyOthersEmbedsAreLeft() bool
		onlyRedirectsAreLeft() bool
	}
	hosts interface {
		host(now time.Time, name string) *host
		hostChanged(now time.Time, h *host)
	}
	intake interface {
		Admit(from crawl.Entry, links crawl.Links) int64
		addLinks(from crawl.Entry, links crawl.Links) int64
	}
	results interface {
		takeFromCollection(result *wire.Result)
	}
	tally interface {
		warn(code crawl.WarningCode, n int64, exampleURL string) *wire.Warning
	}
}
