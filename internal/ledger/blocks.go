package ledger

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrNoBlock is an ErrNotFound.
var ErrNoBlock = rules.ErrNoBlock

// CreateBlock gives a block its id, and adds it. A key that the tenant has used before yields the one that it made then.
func (l *Ledger) CreateBlock(ctx context.Context, block *wire.Block, key string) (*wire.Block, error) {
	block.Id = newID()
	var id string
	err := l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) (err error) {
		id, err = s.Accounts.CreateBlock(t, block, requestDigest("block/"+block.Tenant, key))
		return err
	})
	if err != nil {
		return nil, err
	}
	return view2(l, func(s *rules.State) (*wire.Block, error) { return s.Accounts.Block(id) })
}

// Block returns one of any tenant.
func (l *Ledger) Block(ctx context.Context, id string) (*wire.Block, error) {
	return read(ctx, l, func(s *rules.State) (*wire.Block, error) { return s.Accounts.Block(id) })
}

// Blocks returns those of a tenant, or of all. The list must not be changed.
func (l *Ledger) Blocks(tenant string) []*wire.Block {
	return view(l, func(s *rules.State) []*wire.Block { return s.Accounts.Blocks(tenant) })
}

// DeleteBlock lifts a block.
func (l *Ledger) DeleteBlock(ctx context.Context, block *wire.Block) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		s.Accounts.DeleteBlock(t, block)
		return nil
	})
}

// IsReleased reports whether a crawl's captures may be public although it had secrets.
func (l *Ledger) IsReleased(crawl string) bool {
	return view(l, func(s *rules.State) bool { return s.Accounts.IsReleased(crawl) })
}

// SetReleased releases a crawl, or takes that back.
func (l *Ledger) SetReleased(ctx context.Context, crawl string, released bool) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		s.Accounts.SetReleased(t, crawl, released)
		return nil
	})
}
