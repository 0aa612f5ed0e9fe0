package collection

// This file tells which captures keep_days may take. No rule can tell a parked domain, a paywall or a soft 404 from the page
// that it has replaced. So beside a URL's last capture its first version stays too, and so does the last before a marked change.

import (
	"context"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// CanSpare reports whether other captures stand for an entry of a member. It relies only on those that a filter keeps.
// Those may be pruned in turn, provided that one crawl is thinned before the next is asked about, or none until all have been.
func (r *Reader) CanSpare(ctx context.Context, m *wire.Member, e *index.Entry, reliable Filter) (bool, error) {
	if e.IsRobots() || e.IsError() || e.IsGuess() {
		return true, nil
	}
	// each shows the captures that may stand for the entry, oldest first, until see reports false.
	all := spanOf(e.ReplayURL())
	each := func(from string, see func(*Capture) bool) error {
		seen := 0
		for c, err := range r.Scan(ctx, from, all.until, false) {
			stands := err == nil && c.Finished && !c.IsImported() && c.Secret == m.Secret && resembles(&c.Entry, e)
			if stands {
				stands, err = reliable.keeps(&c)
			}
			if seen++; err != nil || seen > maxLookedAt || stands && !see(&c) {
				return err
			}
		}
		return nil
	}
	var followed, repeated, preceded bool
	err := each(e.URLKey(), func(c *Capture) bool {
		if c.Time.After(e.Time) {
			followed, repeated = true, hasSameBody(&c.Entry, e)
		}
		return !followed
	})
	if err != nil || !followed || repeated || e.Worth() < index.Diverted {
		return followed && err == nil, err
	}
	err = each(all.from, func(first *Capture) bool {
		preceded = first.Time.Before(e.Time) && !hasSameBody(&first.Entry, e) // A copy may be on its way out in favour of this one.
		return false
	})
	return preceded && err == nil, err
}

// hasSameBody is false of redirects, whose entries do not say where they lead.
func hasSameBody(a, b *index.Entry) bool {
	return a.Status/100 == 2 && a.Status == b.Status && a.Digest == b.Digest
}

// resembles reports whether a capture is no worse than an entry, and may be another version of the same thing.
// That goes by the type and the size, which varies more for a front page than for an article or a file.
func resembles(c, e *index.Entry) bool {
	if !c.StandsFor(e) || c.IsRobots() || c.IsEmbed() && !e.IsEmbed() {
		return false
	}
	leeway := min(c.Bytes, e.Bytes)
	if !(crawl.Entry{Path: e.Hops}).IsSeed() {
		leeway /= 4
	}
	return e.Worth() < index.Cut || hasSameBody(c, e) || strings.EqualFold(c.MIME, e.MIME) && max(c.Bytes-e.Bytes, e.Bytes-c.Bytes) <= leeway
}
