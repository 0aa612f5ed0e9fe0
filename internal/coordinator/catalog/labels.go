package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Relabel changes the labels of a crawl that has ended, wherever its record is. Its retries move with it.
func (c Catalog) Relabel(ctx context.Context, call *ledger.Call, ended ledger.Crawl, key string, edit func(*crawl.Spec) error) error {
	c.call = call
	var retries []ledger.Crawl
	defer func() { c.settleAround(append(retries, ended)...) }()
	return c.withCurrent(ctx, ended, func(ended ledger.Crawl) error {
		retries = nil
		for _, id := range ledger.Ask(c.Ledger, (*rules.Catalog).Retries, ended.ID) {
			if retry, err := c.Needed(ctx, "", id); err == nil {
				retries = append(retries, retry)
			} else if !ledger.Ask(c.Ledger, (*rules.Catalog).IsDeleted, id) {
				return err
			}
		}
		return c.Ledger.Update(ctx, c.call, func(s *rules.State, t *rules.Tx) error { return s.Collections.Relabel(t, ended, retries, key, edit) })
	})
}

// withCurrent reads a crawl again for as long as a change finds it stale.
func (c Catalog) withCurrent(ctx context.Context, found ledger.Crawl, change func(ledger.Crawl) error) error {
	for {
		err := change(found)
		if !errors.Is(err, ledger.ErrStale) {
			return err
		}
		if found, err = c.Needed(ctx, "", found.ID); err != nil {
			return err
		}
	}
}

// ApplyLabels writes some of the labels that retired crawls have been given into their records. That of an old record waits until it has moved.
func (e *Editor) ApplyLabels(ctx context.Context) error {
	labels := map[string]*wire.Label{}
	for id, label := range ledger.Ask(e.Ledger, (*rules.Collections).Labels, "") {
		if len(labels) < deletedAtOnce && !ledger.Ask(e.Ledger, (*rules.Crawls).Has, id) {
			labels[id] = label
		}
	}
	if len(labels) == 0 {
		return nil
	}
	_, records, err := e.stored(ctx, slices.Collect(maps.Keys(labels)), nil)
	if err != nil || len(records) == 0 {
		return err
	}
	return e.edit(ctx, func(c *change) error {
		c.next.Relabelled, c.applied.Labels = c.next.Version, map[string]*wire.Label{}
		if err := c.load(ctx, slices.Collect(maps.Keys(records))...); err != nil {
			return err
		}
		records, err := c.index().records(ctx, c.after)
		for id, data := range records {
			if found, damage := decode(id, data); err == nil && damage == nil {
				found = ledger.View(e.Ledger, func(s *rules.State) ledger.Crawl { return s.Collections.Labelled(found, labels[id]) })
				found.Record = rules.WithSpec(found.Record, found.Spec)
				c.applied.Labels[id], err = labels[id], c.putRecord(found)
			}
		}
		return err
	})
}
