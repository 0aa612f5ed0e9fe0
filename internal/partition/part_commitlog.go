package partition

import (
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/wire"
)

// commitLog holds the changes, which are the work since the last commit, and the log that the commits have written.
// The crawl is throttled while it has too much that is not committed or sealed.
// Invariant: a commit takes all the changes, so what is stored is a prefix of the partition's steps.
type commitLog struct {
	commitLogNeeds

	log           *log // not guarded by mu: only the goroutine that commits uses it
	changes       changes
	state         *memory.Charge              // see chargeState
	logBytes      int64                       // the memory that the log took at the last commit
	awaitsSealing bool                        // too many spans are not yet in sealed files
	isOverdue     bool                        // see NoteOverdue
	demand        atomic.Pointer[wire.Demand] // the latest that Demand measured
}

// commitLogNeeds is all that commitLog may use of the rest of the partition.
type commitLogNeeds struct {
	*common
	durables     []durable
	closed       *bool            // owned by departure
	exclusions   *exclusions      // owned by permits
	failureBytes *int64           // owned by tally
	limits       *limits          // owned by budget
	queue        *queue           // owned by hosts
	renders      *rendering.Queue // owned by intake
	robots       *robotstxt.Cache // owned by permits
	unrecorded   *time.Time       // owned by triage

	budget interface {
		discountOutages(now time.Time)
		frontierRoom() int64
	}
	hosts interface {
		awaitedURL() (first string)
		waitsForHosts(now time.Time) bool
	}
}
