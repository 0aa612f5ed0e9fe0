package public

// This file decides which of a collection's captures a reader is shown.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// exists is the collection.Filter that every lookup begins with. A user who is signed in is shown all, but archived scripts are not: see booths.go.
func (r *request) exists(c *collection.Capture) (bool, error) {
	switch r.account.owed.Add(int64(rowCost)); {
	case r.booth != booth{}:
		return r.isInBooth(c)
	case r.hasToken && !r.forViewer:
		return true, nil
	}
	return r.isOpen(c)
}

// isOpen reports whether a capture exists for readers. A crawl that is withheld has none, apart from the embeds on which a released one relies.
func (r *request) isOpen(c *collection.Capture) (bool, error) {
	signedIn, err := r.wasSignedIn(c)
	if err != nil || !signedIn || ledger.Ask(r.cfg.Ledger, (*rules.Accounts).IsReleased, c.Crawl) {
		return err == nil, err
	} else if !c.IsEmbed() {
		return false, nil
	}
	embeds, known := r.released.Load(c.Crawl)
	if !known {
		id := strings.Clone(c.Crawl)
		if embeds, err = r.releasedEmbeds(id); err != nil {
			return false, err
		}
		r.released.Store(id, embeds)
	}
	return archive.Covers(embeds.([]int64), &c.Entry), nil
}

// releasedEmbeds returns, as in a wire.Need, what the collection's released crawls need of a withheld one.
func (r *request) releasedEmbeds(id string) ([]int64, error) {
	reliers, err := r.cfg.Catalog.At(r.consistency).Reliers(r.ctx, id)
	if err != nil && !pack.IsDamage(err) {
		return nil, err
	}
	var needs []*wire.Need
	references := ledger.Ask(r.cfg.Ledger, (*rules.Collections).ReferencesTo, id)
	for _, relier := range slices.AppendSeq(reliers, maps.Keys(references)) {
		if r.account.owed.Add(int64(rowCost)); !ledger.Ask(r.cfg.Ledger, (*rules.Accounts).IsReleased, relier) || ledger.Ask(r.cfg.Ledger, (*rules.Collections).IsUnlisted, relier) {
			continue
		}
		c, err := r.cfg.Catalog.At(r.consistency.Synced()).Needed(r.ctx, r.tenant, relier)
		if err != nil && !errors.Is(err, ledger.ErrNoCrawl) && !pack.IsDamage(err) {
			return nil, err
		} else if err != nil || c.Record.Collection != r.collection.GetId() || !crawl.State(c.Record.State).Ended() {
			continue
		}
		needs = append(append(needs, references[relier]), needsOf(&c, id)...)
	}
	return archive.EmbedsOf(needs...), nil
}

// needsOf returns what a crawl's head says that it needs of another crawl, as far as that is exact.
func needsOf(c *ledger.Crawl, other string) (needs []*wire.Need) {
	for _, need := range c.Head.GetPosition().GetNeeds() {
		if need.Crawl == other && !archive.MayBeWidened(need) {
			needs = append(needs, need)
		}
	}
	return needs
}

// wasSignedIn reads the record of a crawl that is older than its collection, by their ids. Releases from before
// collections left passwords in seeds and URLs, and an index may have taken such a crawl for a plain one.
func (r *request) wasSignedIn(c *collection.Capture) (bool, error) {
	if is := c.Secret || weburl.Userinfo(c.URL) != ""; is || c.Crawl >= r.collection.GetId() {
		return is, nil
	} else if is, known := r.signedIn.Get(c.Crawl).(bool); known {
		return is, nil
	}
	id := strings.Clone(c.Crawl)
	found, err := r.cfg.Catalog.At(r.consistency.Synced()).Needed(r.ctx, r.tenant, id)
	if errors.Is(err, ledger.ErrNoCrawl) || pack.IsDamage(err) { // Nothing of it can be served.
		return true, nil
	} else if err == nil {
		r.signedIn.Put(id, found.IsSignedIn(), 64)
	}
	return found.IsSignedIn(), err
}

// isListed is the collection.Filter of all lists.
func (r *request) isListed(c *collection.Capture) (bool, error) {
	if exists, err := r.exists(c); !exists {
		return false, err
	}
	blocked, err := r.isBlocked(r.blocks, c)
	return !blocked, err
}

func (r *request) isBlocked(blocks *blockList, c *collection.Capture) (bool, error) {
	return blocks.coversCapture(r.ctx, r.originals, c)
}

// coversCapture finds the original of an imported revisit, if a block may cover that. It is true if it fails.
func (l *blockList) coversCapture(ctx context.Context, originals *collection.Originals, c *collection.Capture) (bool, error) {
	if covered := l.coversEntry(&c.Entry); covered || c.Kind != index.KindRevisit {
		return covered, nil
	} else if url, _, _ := c.Referent(); !l.names(url) {
		return false, nil
	}
	original, found, err := originals.Of(ctx, c)
	return err != nil || found && l.coversEntry(&original.Entry), err
}

// hasLeft reports whether the collection is known to have a capture no longer.
func (r *request) hasLeft(ctx context.Context, sent *collection.Capture) bool {
	for c, err := range r.openCaptures().Scan(ctx, sent.Key, sent.Key+"\x00", false) {
		if err != nil || c.Crawl == sent.Crawl && c.Offset == sent.Offset {
			return false
		}
	}
	return true
}
