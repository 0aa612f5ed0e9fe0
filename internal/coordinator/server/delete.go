package server

// This file deletes crawls, and tells users why a deleted crawl's room has not come back.

import (
	"context"
	"errors"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
)

// maxHeldShown is as in api.TenantUse.
const maxHeldShown = 100

type deleteCrawlInput struct {
	CrawlPath
	Discard bool `query:"discard" doc:"Erase the crawl although damage hides whether pages would be lost: its own that lie in other folders, or an import's. It also works on a crawl that is deleted, and held for damage."`
}

func (s *Server) deleteCrawl(ctx context.Context, caller Caller, in *deleteCrawlInput) (*struct{}, error) {
	_, err := s.ownedOrInCare(ctx, caller, in.ID)
	if _, held := s.ownedHold(caller, in.ID); held && in.Discard {
		return nil, s.cfg.Catalog.Discard(ledger.Unshown(ctx), in.ID)
	} else if errors.Is(err, pack.ErrDamaged) && !in.Discard {
		if err := s.cfg.Catalog.CheckRescuable(ctx, in.ID); err != nil {
			return nil, err
		}
	}
	return nil, s.delete(ctx, caller, in.ID, in.Discard)
}

// DeleteCrawl forgets a crawl that has ended, and its archive.
func (s *Server) DeleteCrawl(ctx context.Context, caller Caller, id string) error {
	return s.delete(ctx, caller, id, false)
}

func (s *Server) delete(ctx context.Context, caller Caller, id string, discard bool) error {
	ctx = ledger.Unshown(ctx)
	c, err := s.ownedOrInCare(ctx, caller, id)
	if errors.Is(err, pack.ErrDamaged) {
		return s.deleteDamaged(ctx, caller, id, discard)
	} else if err != nil {
		return err
	}
	c.Discard = discard
	return s.cfg.Catalog.Delete(ctx, c)
}

// deleteDamaged deletes a crawl whose record cannot be read, and so does not say whose it is.
func (s *Server) deleteDamaged(ctx context.Context, caller Caller, id string, discard bool) error {
	owners := []string{caller.Tenant}
	if caller.Operator {
		tenants, err := s.cfg.Ledger.Tenants(ctx)
		if err != nil {
			return err
		}
		for _, tenant := range tenants {
			owners = append(owners, tenant.Name)
		}
	}
	return s.cfg.Catalog.DeleteDamaged(ctx, id, owners, discard)
}

// ownedHold finds one of the caller's deleted crawls whose files stay.
func (s *Server) ownedHold(caller Caller, id string) (rules.Hold, bool) {
	hold, held := s.cfg.Ledger.Hold(id)
	return hold, held && caller.sees(hold.Tenant)
}

func (s *Server) heldOf(tenant string) (held []api.HeldCrawl) {
	for _, h := range s.cfg.Ledger.Holds(tenant, maxHeldShown) {
		held = append(held, api.HeldCrawl{Crawl: h.Crawl, Bytes: h.Bytes, Reason: string(h.Reason), Advice: holdAdvice(h.Reason)})
	}
	return held
}

func holdAdvice(reason rules.HoldReason) string {
	switch reason {
	case rules.HeldForDamage:
		return "This crawl, or a crawl that may need its pages, is damaged. Have the operator restore what is damaged, or delete the other crawl, which has the warning damaged. " +
			"If you can spare the pages that an import may need, delete this crawl again with --discard."
	case rules.HeldForRetry:
		return "A retry of this crawl includes its pages. Delete the retry too."
	case rules.HeldForSchedule:
		return "A schedule deduplicates against this crawl. Change or delete the schedule."
	case rules.HeldForRunning:
		return "A running crawl that reads its collection may have found pages in this crawl. The cluster asks that crawl to save what it has found, usually within two minutes. Suspending it for a moment has the same effect."
	case rules.HeldAsNeeded:
		return "Later crawls or imports need some of its pages. Those pages go when you delete the crawls that need them."
	default:
		return "The cluster is finding out whether other crawls need its pages. That usually takes under a minute."
	}
}
