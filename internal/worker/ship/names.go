package ship

import (
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/store/pack"
)

// headStart is the generations that are added to every name, once a commit has been too old.
const headStart = 2

// A Namer names the objects that a worker uploads.
//
// Every name has a generation, a number that the ledger advances with time. The garbage
// collector deletes the objects that no commit names and whose generation is below a floor,
// and the ledger rejects as too old any commit that names an object below that floor. So
// a late name never loses saved pages, but it does waste the work since the last commit.
type Namer struct {
	ledger    Ledger
	headStart atomic.Bool
}

// Name names an object that will be committed soon.
func (n *Namer) Name() string { return n.NameFor(0) }

// NameFor names an object that may take some time to be committed. It belongs to
// a later generation, so the floor reaches it that much later.
func (n *Namer) NameFor(delay time.Duration) string {
	return pack.Name(n.generation(delay), n.ledger.UniqueName())
}

// Extent is NameFor for an extent.
func (n *Namer) Extent(crawl string, delay time.Duration) string {
	return pack.ExtentName(crawl, n.generation(delay), n.ledger.UniqueName())
}

func (n *Namer) generation(delay time.Duration) int64 {
	generation, length := n.ledger.Generation()
	generation += int64(delay / max(time.Millisecond, length))
	if n.HasHeadStart() {
		generation += headStart
	}
	return generation
}

// hasOutlasted reports whether an object that was stored so much later than it was named for may lie below the floor.
func (n *Namer) hasOutlasted(name string, late time.Duration) bool {
	current, length := n.ledger.Generation()
	return late > length && pack.Generation(name) < current
}

// UseHeadStart puts all names from now on further from the floor. Where commits are slow
// and the collector's grace is short, most of them would otherwise be too old.
func (n *Namer) UseHeadStart() { n.headStart.Store(true) }

// HasHeadStart reports whether UseHeadStart has been called.
func (n *Namer) HasHeadStart() bool { return n.headStart.Load() }
