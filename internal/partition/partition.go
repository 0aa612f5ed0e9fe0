// Package partition is the state of one crawl, on the worker that holds it.
//
// A Partition turns its frontier into visits, under the crawl's politeness and
// robots.txt, and takes their results back. Visits run elsewhere, on this worker
// or on a borrower, and each belongs to a loan. The Partition is the only writer
// of its crawl, and everything that it has not committed is disposable.
//
// Exactly-once rests on three rules:
//
//   - A URL is on at most one loan at a time, and leaves it only by a result, by
//     the end of its visit, or with the whole loan. Reports from a loan that has
//     ended are refused.
//   - A result, its links and its records enter the partition in one step. Only a
//     redirect's target goes ahead of it: see redirects.go.
//   - A commit is a prefix of those steps, and is accepted whole or not at all.
//     After a rejected commit the Partition is thrown away.
//
// The files follow a URL's way. queue.go and host.go hold it until its host's turn, order.go puts embeds first,
// limits.go, exclusions.go and robots.go check it, lend.go puts it in a visit, loan.go deals with borrowers,
// result.go takes its outcome, and commit.go and log.go make that durable. If its
// request fails, package trouble decides whether the URL or its host is at fault.
// follow.go admits its links, and package reread has it read again if a better way to it turns up.
// If it has scripts, renders.go has a browser find what they load.
//
// Only Open and PendingCommit.Prepare do I/O. Time is an argument.
package partition

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Partition is safe for concurrent use, but makes one commit at a time.
type Partition struct {
	cfg   Config
	crawl string
	token int64
	lease string // PARTITION/TOKEN, as it is written into records
	log   *log   // not guarded by mu: only the goroutine that commits uses it

	demand atomic.Pointer[wire.Demand] // the latest that Demand measured

	mu         sync.Mutex
	frontier   *frontier.Frontier
	table      *gate.Table
	queue      queue
	history    *history
	embedWait  embedWait
	exclusions exclusions
	content    content
	limits     limits
	embedders  map[string]string // see noteEmbed
	robots     *robotstxt.Cache
	redirects  redirects
	cookies    cookies.Jar
	renders    *rendering.Queue
	rereads    *reread.Queue
	local      *loan
	loans      map[string]*loan // to other workers
	reserved   int64            // pages on loans; they count against max_pages
	lastID     int64            // of tasks and visits

	version        int64 // of the assignment
	run            bool
	spec           crawl.Spec
	owner          *wire.Owner
	trusted        trustedHosts
	seedRoutes     crawl.SeedRoutes
	lists          []*wire.SeedListRef
	addedSeeds     []string
	specBytes      int
	addedSeedBytes int
	terms          *Terms
	updatedTerms   int64 // the version of the terms at the last Update
	expected       int64 // the highest version of the assignment that is known to exist

	counts  *wire.Position // uncommitted work included
	changes changes
	resumed bool // it was taken over from another holder, and has not saved a page since

	state    *memory.Charge // see chargeState
	logBytes int64          // the memory that the log took at the last commit

	awaitsSealing bool // too many spans are not yet in sealed files

	failureBytes int64 // of the records of failures that are not committed yet

	unrecorded time.Time // until when it counts as waiting for a worker that has room for a response

	leaving   bool
	successor string
	stopBy    time.Time // when visits must have stopped; zero while the crawl goes on
	closed    bool      // it takes no more results
}

// Close stops the partition from lending and from taking results. Visits that
// are running must still be ended, here by EndVisit; Tick says when they have.
func (p *Partition) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.cfg.Wake()
}

// Free gives up the partition's hosts and memory. It must be the last call,
// and no request may be open.
func (p *Partition) Free(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for id := range p.loans {
		p.endLoan(now, id)
	}
	p.endVisits(now, p.local)
	p.table.Close(now)
	p.frontier.Close()
	p.robots.Free()
	p.renders.Free()
	p.state.Release()
}
