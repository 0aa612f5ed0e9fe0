package fixity

// Each tenant has one check at a time, and all tenants' checks share one pace. So asking more often, or for more, delays only its own.

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	verifiedPerSecond, verifiedAtOnce = 128 << 20, 2 * pack.SpanBytes
	// requestBytes is what a request, or a transaction, counts for.
	requestBytes = 512 << 10
)

func (k *keeper) startVerifying(ctx context.Context, verifiers *crew) {
	for _, tenant := range ledger.View(k.Ledger, (*rules.Checks).VerifyingTenants) {
		verifiers.start(ctx, tenant, func() (err error) {
			for end, more := time.Now().Add(turnTime), true; more && err == nil && time.Now().Before(end); {
				more, err = k.verify(ctx, tenant, end)
			}
			return err
		})
	}
}

// verify goes on with a tenant's check until about a time, and reports whether there was one.
func (k *keeper) verify(ctx context.Context, tenant string, end time.Time) (bool, error) {
	id, was, err := k.Term.BeginCheck(ctx, tenant)
	if was == nil || err != nil {
		return false, err
	}
	b := k.newBatch(ctx)
	b.pace = func(bytes int64) { _ = k.verifying.WaitN(ctx, int(min(bytes, verifiedAtOnce))) } // It fails only with ctx, and so does what follows.
	b.pace(8 * requestBytes)
	check := &wire.Check{Began: was.Began, After: was.After}
	c, err := k.catalog.Needed(ctx, "", id)
	if errors.Is(err, ledger.ErrNoCrawl) || pack.IsDamage(err) { // or its tenant's other checks would wait for ever
		b.found.Damaged, err = 1, nil
	} else if err == nil {
		err = b.addWithSources(c, was.After, func(key string) error {
			if check.After != was.After && time.Now().After(end) {
				return errPause
			}
			check.After = key
			return nil
		})
	}
	ended := err == nil
	if err := b.end(ctx, err); err != nil {
		return false, err
	}
	if ended {
		if err := k.adoptDamage(ctx, id); err != nil {
			return false, err
		}
	}
	if check.Findings = was.Findings.Plus(b.found); ended && check.Findings.Damaged+check.Findings.Cold == 0 && pack.AllSealed(c.Head) {
		k.complain(ctx, "clear a sound crawl", k.clear(ctx, id))
	}
	if ended && k.second() != nil {
		if err := k.mirror().CopyRecord(ctx, id); err != nil { // Without its record, a crawl's copy cannot be opened.
			k.complain(ctx, "copy a crawl's record", err)
			check.Findings.Replicated, check.Findings.ColdReplicated = 0, 0
		}
	}
	return true, k.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.AdvanceCheck(t, id, tenant, check, ended) })
}

// addWithSources adds a crawl's items after a key, and then what it needs of its sources. It tells reach of each item's key first.
func (b *batch) addWithSources(c ledger.Crawl, from string, reach func(key string) error) error {
	add := func(s source, prefix string) error {
		b.only = s.supplies
		return b.walk(b.ctx, s.Crawl, func(it item) (bool, error) { return prefix+it.Key() > from, nil }, func(it item) error {
			if err := reach(prefix + it.Key()); err != nil {
				return err
			}
			return b.add(s.Crawl, it)
		})
	}
	if err := add(source{Crawl: c, unlisted: true}, ""); err != nil {
		return err
	}
	// The indexes of the crawl, and of those that it retries, name its other sources. So they are restored first.
	for _, prefix := range []string{"~", "~~"} { // after all keys of its own
		b.open.Wait()
		sources, err := b.sourcesOf(b.ctx, c)
		if pack.IsDamage(err) { // It is to an index, which is among the items.
			err = nil
		}
		for i := 0; err == nil && i < len(sources); i++ {
			if sources[i].retried == (prefix == "~") {
				err = add(sources[i], prefix+sources[i].ID)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// clear lets later crawls use a sound one's pages again. A table that a reader has made is no loss: the next makes another.
func (k *keeper) clear(ctx context.Context, id string) error {
	for _, place := range ledger.Ask(k.Ledger, (*rules.Checks).Damage, id) {
		if !archive.IsLateTable(place.Object) {
			return nil
		} else if err := k.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.ForgetDamage(t, id, place) }); err != nil {
			return err
		}
	}
	return k.Store.Delete(ctx, archive.DamageMark(id))
}
