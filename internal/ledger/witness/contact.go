package witness

// Coordinators that reach neither the store nor their successors cannot be told that they have been replaced. In an
// outage of the store they must go on, so that crawls can be started and stopped. But that is for their workers,
// so once all of those have gone too, they stop answering users. They still answer workers, which ends that.

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// aloneAfter is longer than any lease lasts.
const aloneAfter = 15 * time.Second

var errAlone = fmt.Errorf("%w: this coordinator has lost the store and all workers, so others may have taken its place", kv.ErrUnavailable)

// A contact is when something was last heard from.
type contact struct{ at atomic.Pointer[time.Time] }

func (c *contact) note() { c.at.Store(new(time.Now())) }

// isLost is false if it has never been heard from.
func (c *contact) isLost() bool {
	at := c.at.Load()
	return at != nil && time.Since(*at) > aloneAfter
}

// CheckContact fails while neither the store nor any worker has been heard from for some time.
func (w *Witness) CheckContact() error {
	if w.storeHeard.isLost() && w.workersHeard.isLost() {
		return errAlone
	}
	return nil
}
