package upkeep

// This file says when the marks of pruned runs move between the ledger and the catalog. See rules/marks.go.

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

const (
	// markRest lets marks gather, since a few large changes of the catalog cost far less than many small ones.
	markRest = time.Minute
	// orphanRest is the time between two searches while no collection is deleted. A record that is restored may bring back a mark.
	orphanRest = time.Hour
)

// retireMarks reports whether more are due.
func (r *retirer) retireMarks(ctx context.Context) (more bool, err error) {
	if time.Since(r.marksRetired) < markRest {
		return false, nil
	}
	if more, err = r.editor.RetireMarks(ctx, rules.Retention{Age: r.cfg.KeepEnded, Crawls: r.cfg.MaxEnded}); !more {
		r.marksRetired = time.Now()
	}
	return more, err
}

// A markReturner gives the ledger back the marks of deleted collections, so that their runs are examined and erased.
type markReturner struct {
	catalog catalog.Catalog
	// The last search that found none was at this time, and after this deletion.
	clearAt    time.Time
	clearAfter int64
}

func (m *markReturner) step(ctx context.Context) error {
	deletion := ledger.View(m.catalog.Ledger, (*rules.Collections).LastDeletion)
	if deletion == m.clearAfter && time.Since(m.clearAt) < orphanRest {
		return nil
	}
	found, err := m.catalog.ReturnMarks(ctx)
	if !found && err == nil {
		m.clearAt, m.clearAfter = time.Now(), deletion
	}
	return err
}
