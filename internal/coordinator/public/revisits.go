package public

import (
	"cmp"
	"errors"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

// resolve is open, but finds the original of an imported revisit in the collection. It also returns the length of the body.
func (r *request) resolve(c *collection.Capture) (_ fetch.Saved, bytes int64, _ error) {
	own, err := r.open(c)
	if c.Kind != index.KindRevisit || err != nil && !errors.Is(err, fetch.ErrNoResponse) { // A revisit need not have a head.
		return own, c.Bytes, err
	}
	original, found, err := r.originals.Of(r.ctx, c)
	switch {
	case err == nil && !found && own.Status != 0 && (c.Status/100 == 3 || c.HasNoPayload()): // A redirect works without its body.
		return own, 0, nil
	case err == nil && !found && r.captures.HasPassedOver():
		return own, 0, collection.ErrPassedOver
	case !found:
		return own, 0, cmp.Or[error](err, errNotArchived)
	case r.blocks.coversEntry(&original.Entry):
		return own, 0, errBlocked
	}
	saved, err := r.open(&original)
	if err == nil && int64(own.Status) == c.Status { // The body lies in the original's coding, whatever the later head says.
		own.Header["Content-Encoding"] = saved.Header["Content-Encoding"]
		saved.Status, saved.Header = own.Status, own.Header
	}
	return saved, original.Bytes, err
}
