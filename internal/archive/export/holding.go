package export

import "fmt"

// freeBytes of each holding are enough for ordinary rows and pages. The bound on a tenant's calls covers those.
const freeBytes = 1 << 20

// A holding is the memory that one stage of an output keeps while its client does not read.
// A tenant's holdings may be as large as its views together, and the one that would pass that fails.
type holding struct {
	views   *views
	tenant  string
	charged int64
}

func (j job) newHolding() *holding { return &holding{views: j.views, tenant: j.crawl.Tenant} }

// set changes nothing if it fails.
func (h *holding) set(bytes int) error {
	more := int64(max(0, bytes-freeBytes)) - h.charged
	if more == 0 {
		return nil
	}
	h.views.mu.Lock()
	defer h.views.mu.Unlock()
	if more > 0 && h.views.waiting[h.tenant]+more > h.views.limitBytes {
		return fmt.Errorf("%w: let some downloads end first", ErrBusy)
	}
	h.views.waiting[h.tenant], h.charged = h.views.waiting[h.tenant]+more, h.charged+more
	return nil
}

func (h *holding) release() { _ = h.set(0) } // Less always fits.
