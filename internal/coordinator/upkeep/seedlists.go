package upkeep

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/seedlist"
)

// strayListsEvery is how often the store is searched for parts of lists that landed late, or that an earlier leader left.
const strayListsEvery = 10 * time.Minute

// A listSweeper deletes the seed lists that nothing needs.
type listSweeper struct {
	cfg       Config
	swept     time.Time // zero while there may be garbage that has not been listed
	garbage   []string
	probation ledger.Probation
}

func (s *listSweeper) sweep(ctx context.Context) error {
	dropped, err := s.cfg.Term.DropSeedLists(ctx)
	if dropped {
		s.swept = time.Time{}
	}
	if err == nil && time.Since(s.swept) >= strayListsEvery {
		err = s.list(ctx)
	}
	if err != nil {
		return err
	}
	done, err := forEach(ctx, s.cfg, s.cfg.Term.AwaitBackup, s.probation.Passed(s.cfg.Ledger, s.garbage), func(ctx context.Context, id string, _ bool) error {
		return seedlist.Delete(ctx, s.cfg.Store, id)
	})
	s.garbage = slices.DeleteFunc(s.garbage, func(id string) bool { return slices.Contains(done, id) })
	return err
}

func (s *listSweeper) list(ctx context.Context) error {
	if err := s.cfg.CheckStore(ctx); err != nil {
		return err
	}
	stored, err := seedlist.IDs(ctx, s.cfg.Store)
	if err != nil {
		return err
	}
	garbage, err := ledger.Read(ctx, s.cfg.Ledger, ledger.Latest, func(state *rules.State) ([]string, error) { return slices.DeleteFunc(stored, state.SeedLists.Has), nil })
	if err != nil {
		return err
	}
	s.garbage, s.swept = garbage, time.Now()
	return nil
}
