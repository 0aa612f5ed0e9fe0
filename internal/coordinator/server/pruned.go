package server

// A run that keep_days has deleted is not found, except by the calls that look after what remains of it.

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger"
)

// ownedOrPruned is owned for those calls.
func (s *Server) ownedOrPruned(ctx context.Context, caller Caller, id string) (ledger.Crawl, error) {
	if !caller.Operator && caller.Tenant == "" {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return s.cfg.Catalog.Remaining(ctx, caller.listsFor(""), id)
}

// ownedFiles is owned for WASAPI, in which the operator has every file that is still kept.
func (s *Server) ownedFiles(ctx context.Context, caller Caller, id string) (ledger.Crawl, error) {
	if !caller.Operator && caller.Tenant == "" {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return s.cfg.Catalog.Filed(ctx, caller.listsFor(""), id)
}

// ownedOrInCare also finds a pruned run that a list of damage, or the answer to a check, has sent a client to.
func (s *Server) ownedOrInCare(ctx context.Context, caller Caller, id string) (ledger.Crawl, error) {
	c, err := s.ownedOrPruned(ctx, caller, id)
	if isPruned := c.Kept != nil || s.cfg.Ledger.IsGone(id); isPruned && !s.cfg.Ledger.IsInCare(ledger.Crawl{ID: id, Kept: c.Kept}) {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return c, err
}
