package ledger

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrNoBlock is an ErrNotFound.
var ErrNoBlock = rules.ErrNoBlock

// CreateBlock gives a block its id, and adds it. A key that the tenant has used before yields the one that it made then.
func (l *Ledger) CreateBlock(ctx context.Context, call *Call, block *wire.Block, key string) (*wire.Block, error) {
	block.Id = newID()
	var id string
	err := l.Update(ctx, call, func(s *rules.State, t *rules.Tx) (err error) {
		id, err = s.Accounts.CreateBlock(t, block, requestDigest("block/"+block.Tenant, key))
		return err
	})
	if err != nil {
		return nil, err
	}
	return Ask2(l, (*rules.Accounts).Block, id)
}
