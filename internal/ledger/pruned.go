package ledger

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// IsPruned is rules.State.IsPruned.
func (l *Ledger) IsPruned(id string) bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.IsPruned(id) })
}

// IsDiscarded is rules.State.IsDiscarded.
func (l *Ledger) IsDiscarded(id string) bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.IsDiscarded(id) })
}

// IsPrunedRun is rules.State.IsPrunedRun.
func (l *Ledger) IsPrunedRun(c Crawl) bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.IsPrunedRun(c) })
}

// IsInCare is rules.State.IsInCare.
func (l *Ledger) IsInCare(c Crawl) bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.IsInCare(c) })
}

// HidesFiles is rules.State.HidesFiles.
func (l *Ledger) HidesFiles(tenant, id string) bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.HidesFiles(tenant, id) })
}

// Discards is rules.State.Discards.
func (l *Ledger) Discards(tenant string) (*wire.Catalog, []string) {
	return view2(l, func(s *rules.State) (*wire.Catalog, []string) { return s.Catalog.Discards(tenant) })
}

// Unfiled is rules.State.Unfiled.
func (l *Ledger) Unfiled(tenant string) []string {
	return view(l, func(s *rules.State) []string { return s.Catalog.Unfiled(tenant) })
}

// RetirableMarks is rules.State.RetirableMarks.
func (l *Ledger) RetirableMarks(r rules.Retention, limit int) map[string]*wire.KeptCrawl {
	return view(l, func(s *rules.State) map[string]*wire.KeptCrawl { return s.Catalog.RetirableMarks(time.Now(), r, limit) })
}

// LastCollectionDeletion is rules.State.LastCollectionDeletion.
func (l *Ledger) LastCollectionDeletion() int64 {
	return view(l, func(s *rules.State) int64 { return s.Collections.LastDeletion() })
}

// ReturnMarks is rules.Tx.ReturnMark for each of a few hundred crawls. Any coordinator may call it.
func (l *Ledger) ReturnMarks(ctx context.Context, marks map[string]*wire.KeptCrawl) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		for id, mark := range marks {
			s.Catalog.ReturnMark(t, id, mark)
		}
		return nil
	})
}
