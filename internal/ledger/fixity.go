package ledger

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// BeginCheck returns the check with which to go on for a tenant, or nil.
func (term *Term) BeginCheck(ctx context.Context, tenant string) (id string, check *wire.Check, err error) {
	err = term.Update(ctx, func(s *rules.State, t *rules.Tx) { id, check = s.Checks.BeginCheck(t, tenant) })
	return id, check, err
}
