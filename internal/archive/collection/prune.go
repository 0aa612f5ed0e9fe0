package collection

// This file tells which captures keep_days may take. No rule can tell a new edition, a paywall or a parked domain from a page that says the same,
// so none is tried: a body goes only if a later capture of its URL has the same status and digest, and its scripts have built the same text.

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxComparedRedirects bounds the other records that are read for one redirect.
	maxComparedRedirects = 64
	// maxRedirects bounds the redirects of one member that are read. Any further ones stay.
	maxRedirects = 1000
)

// A Pruning decides on the entries of one member. It is not safe for concurrent use.
type Pruning struct {
	reader   *Reader
	member   *wire.Member
	reliable Filter
	succeeds Filter
	decode   archive.Decoder
	built    SameBuilt
	followed int // redirects that have been read
}

// SameBuilt reports whether scripts have built the same text on two pages.
type SameBuilt func(one, other index.Place) (bool, error)

// Pruning returns one that relies only on the captures that reliable keeps. A later capture stands for an entry only if succeeds keeps it too.
// That capture may be pruned in turn, provided that one crawl is thinned before the next is asked about, or none until all have been.
// The decoder is as for archive.Records.Targets.
func (r *Reader) Pruning(m *wire.Member, decode archive.Decoder, built SameBuilt, reliable, succeeds Filter) *Pruning {
	return &Pruning{reader: r, member: m, reliable: reliable, succeeds: succeeds, decode: decode, built: built}
}

// CanSpare reports whether other captures stand for an entry. If it has not read the one that does, it returns that too, and the caller must.
func (p *Pruning) CanSpare(ctx context.Context, e *index.Entry) (spare bool, unread *Capture, err error) {
	return false, nil, nil
}

func mayBeCited(e *index.Entry) bool {
	return e.Status/100 == 2 && e.Failure == "" && !e.IsEmbed() && !e.IsRobots()
}

// marksChange reports whether the capture before or after an entry says something else. Without the entry, a link to it could show that one, and nothing would tell when the page changed.
func (p *Pruning) marksChange(ctx context.Context, e *index.Entry) (bool, error) {
	all := spanOf(e.ReplayURL())
	for _, side := range []span{{from: all.from, until: e.URLKey(), backward: true}, {from: e.URLKey() + "\x00", until: all.until}} {
		c, err := p.neighbour(ctx, e, side)
		same := c == nil
		if c != nil {
			same, err = p.saysTheSame(c, e)
		}
		if err != nil || !same {
			return true, err
		}
	}
	return false, nil
}

// neighbour returns the first capture of an entry's page in a span, apart from errors that pass. It is nil if there is none.
func (p *Pruning) neighbour(ctx context.Context, e *index.Entry, side span) (*Capture, error) {
	seen := 0
	for c, err := range p.reader.Scan(ctx, side.from, side.until, side.backward) {
		if seen++; err != nil || seen > maxLookedAt {
			return nil, err
		} else if c.Name() == e.Name() && c.Secret == p.member.Secret && (!c.IsError() || c.Worth() != index.Refused) {
			return &c, nil
		}
	}
	return nil, nil
}

func (p *Pruning) findStandIn(ctx context.Context, e *index.Entry) (spare bool, unread *Capture, err error) {
	switch {
	case e.IsGuess(), e.Failure != "", e.Bytes == 0 && (e.IsError() || e.IsRobots()): // None has a body that a site has sent.
		return true, nil, nil
	case isRedirect(e):
		spare, err = p.canSpareRedirect(ctx, e)
		return spare, nil, err
	}
	unread, err = p.find(ctx, e, true, func(c *Capture) (bool, error) { return p.saysTheSame(c, e) })
	return unread != nil, unread, err
}

// canSpareRedirect wants an earlier and a later one with the same body that lead to the same place. Only their records say where that is.
func (p *Pruning) canSpareRedirect(ctx context.Context, e *index.Entry) (bool, error) {
	if p.followed == maxRedirects {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	records := p.reader.index.Records(ctx, p.reader.archives)
	var own []string
	read := 0
	leadsThere := func(c *Capture) (bool, error) {
		if !hasSameBody(&c.Entry, e) || read == maxComparedRedirects {
			return false, nil
		} else if read++; read == 1 {
			p.followed++
			own = records.Targets(p.member.Crawl, e, p.decode)
		}
		return own != nil && slices.Equal(own, records.Targets(c.Crawl, &c.Entry, p.decode)), ctx.Err()
	}
	if next, err := p.find(ctx, e, true, leadsThere); next == nil {
		return false, err
	}
	first, err := p.find(ctx, e, false, leadsThere)
	return first != nil, err
}

// find returns the oldest capture after an entry, or else before it, that fits and may stand for it. It is nil if there is none.
func (p *Pruning) find(ctx context.Context, e *index.Entry, after bool, fits Filter) (*Capture, error) {
	s, seen := spanOf(e.ReplayURL()), 0
	if after {
		s.from = e.URLKey()
	} else {
		s.until = e.URLKey()
	}
	for c, err := range p.reader.Scan(ctx, s.from, s.until, false) {
		stands := err == nil && !c.Time.Equal(e.Time) && c.Time.After(e.Time) == after && p.mayReplace(&c, e)
		if stands {
			stands, err = p.reliable.keeps(&c)
		}
		if stands && err == nil {
			stands, err = fits(&c)
		}
		if stands && err == nil && after {
			stands, err = p.succeeds.keeps(&c)
		}
		if seen++; err != nil || seen > maxLookedAt {
			return nil, err
		} else if stands {
			return &c, nil
		}
	}
	return nil, nil
}

func (p *Pruning) mayReplace(c *Capture, e *index.Entry) bool {
	return c.Finished && !c.IsImported() && c.Secret == p.member.Secret && c.StandsFor(e) && (e.IsRobots() || !c.IsRobots()) && (e.IsEmbed() || !c.IsEmbed())
}

// isRedirect is false of errors, since some sites serve whole articles as 402, 404 or 410.
func isRedirect(e *index.Entry) bool { return e.Status/100 != 2 && e.Status < 400 }

func (p *Pruning) saysTheSame(c *Capture, e *index.Entry) (bool, error) {
	if same := hasSameBody(&c.Entry, e); !same || e.IsRobots() || e.IsEmbed() && !e.IsHTML() {
		return same, nil
	}
	return p.built(e.Place(p.member.Crawl), c.Place(c.Crawl))
}

func hasSameBody(a, b *index.Entry) bool { return a.Status == b.Status && a.Digest == b.Digest }
