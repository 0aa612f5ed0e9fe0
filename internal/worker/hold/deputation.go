package hold

import (
	"context"
	"encoding/json"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// A deputation is a trial or an import that runs in place of a holder.
type deputation struct {
	cancel   context.CancelFunc
	assigned *wire.Assignment
}

// isOutdatedBy reports whether the import of a list has been given another pace. It reads its settings once, so it must then let go.
func (d *deputation) isOutdatedBy(a *wire.Assignment) bool {
	var was, now crawl.Spec
	if d == nil || json.Unmarshal(d.assigned.Spec, &was) != nil || json.Unmarshal(a.Spec, &now) != nil {
		return false
	}
	return was.Import.From == crawl.FromWASAPI && (was.Politeness.Delay() != now.Politeness.Delay() || was.Weight != now.Weight)
}
