package upkeep

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/store/seedlist"
)

// strayListsEvery is how often the store is searched for parts of lists that landed late, or that an earlier leader left.
const strayListsEvery = 10 * time.Minute

// A listSweeper deletes the seed lists that nothing needs.
type listSweeper struct {
	cfg   Config
	swept time.Time // zero while there may be garbage
}

func (s *listSweeper) sweep(ctx context.Context) error {
	dropped, err := s.cfg.Term.DropSeedLists(ctx)
	if dropped {
		s.swept = time.Time{}
	}
	if err != nil || time.Since(s.swept) < strayListsEvery {
		return err
	}
	if err := s.cfg.CheckStore(ctx); err != nil {
		return err
	}
	stored, err := seedlist.IDs(ctx, s.cfg.Store)
	if err != nil {
		return err
	}
	garbage, err := s.cfg.Ledger.UnknownSeedLists(ctx, stored)
	if err != nil {
		return err
	}
	if err := s.cfg.Term.AwaitWitness(ctx); err != nil {
		return err
	}
	for _, id := range garbage {
		if err := seedlist.Delete(ctx, s.cfg.Store, id); err != nil {
			return err
		}
	}
	s.swept = time.Now()
	return nil
}
