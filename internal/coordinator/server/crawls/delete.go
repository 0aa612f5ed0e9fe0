package crawls

// This file deletes crawls, and tells users why a deleted crawl's room has not come back.

import (
	"context"
	"errors"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
)

type deleteCrawlInput struct {
	httpapi.CrawlPath
	Discard bool `query:"discard" doc:"Erase the crawl although damage hides whether pages would be lost: its own that lie in other folders, or an import's. It also works on a crawl that is deleted, and held for damage."`
}

func (s *Service) deleteCrawl(ctx context.Context, caller httpapi.Caller, in *deleteCrawlInput) (*struct{}, error) {
	_, err := s.cfg.Owned.CrawlOrPruned(ctx, caller, in.ID)
	if _, held := s.cfg.Owned.Hold(caller, in.ID); held && in.Discard {
		return nil, s.cfg.Catalog.Discard(ctx, caller.Call, in.ID)
	} else if errors.Is(err, pack.ErrDamaged) && !in.Discard {
		if err := s.cfg.Catalog.At(caller.Consistency).CheckRescuable(ctx, in.ID); err != nil {
			return nil, err
		}
	}
	return nil, s.delete(ctx, caller, in.ID, in.Discard)
}

// DeleteCrawl forgets a crawl that has ended, and its archive.
func (s *Service) DeleteCrawl(ctx context.Context, caller httpapi.Caller, id string) error {
	return s.delete(ctx, caller, id, false)
}

func (s *Service) delete(ctx context.Context, caller httpapi.Caller, id string, discard bool) error {
	caller.Consistency = caller.Consistency.OrUnshown()
	c, err := s.cfg.Owned.CrawlOrPruned(ctx, caller, id)
	if errors.Is(err, pack.ErrDamaged) {
		return s.deleteDamaged(ctx, caller, id, discard)
	} else if err != nil {
		return err
	}
	c.Discard = discard
	return s.cfg.Catalog.At(caller.Consistency).Delete(ctx, caller.Call, c)
}

// deleteDamaged deletes a crawl whose record cannot be read, and so does not say whose it is.
func (s *Service) deleteDamaged(ctx context.Context, caller httpapi.Caller, id string, discard bool) error {
	owners := []string{caller.Tenant}
	if caller.Operator {
		tenants, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]ledger.Tenant, error) { return state.Accounts.Tenants(), nil })
		if err != nil {
			return err
		}
		for _, tenant := range tenants {
			owners = append(owners, tenant.Name)
		}
	}
	return s.cfg.Catalog.At(caller.Consistency).DeleteDamaged(ctx, caller.Call, id, owners, discard)
}
