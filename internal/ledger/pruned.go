package ledger

import (
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// IsPruned is rules.State.IsPruned.
func (l *Ledger) IsPruned(id string) bool {
	return view(l, func(s *rules.State) bool { return s.IsPruned(id) })
}

// IsDiscarded is rules.State.IsDiscarded.
func (l *Ledger) IsDiscarded(id string) bool {
	return view(l, func(s *rules.State) bool { return s.IsDiscarded(id) })
}

// IsInCare is rules.State.IsInCare.
func (l *Ledger) IsInCare(id string) bool {
	return view(l, func(s *rules.State) bool { return s.IsInCare(id) })
}

// Discards is rules.State.Discards.
func (l *Ledger) Discards(tenant string) (*wire.Catalog, []string) {
	return view2(l, func(s *rules.State) (*wire.Catalog, []string) { return s.Discards(tenant) })
}

// Unfiled is rules.State.Unfiled.
func (l *Ledger) Unfiled(tenant string) []string {
	return view(l, func(s *rules.State) []string { return s.Unfiled(tenant) })
}
