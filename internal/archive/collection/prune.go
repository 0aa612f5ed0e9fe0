package collection

// This file tells which captures keep_days may take. No rule can tell a parked domain, a paywall or a soft 404 from the page
// that it has replaced, so none is tried: a body goes only if a later capture has the same. The exception is what keep_days is for,
// the editions of a front page. Of those the first stays, the last before any marked change, and any that alone says something (editions.go).

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxTitles bounds the titles that are read for one entry, and the crawls that are kept open for that.
	maxTitles = 64
	// maxEditions bounds the editions of one member that are read, and likewise its redirects. It keeps any further ones.
	maxEditions = 1000
)

// Decoders read saved responses.
type Decoders struct {
	Words   archive.Decoder
	LinksAt func(url string) archive.Decoder // finds where the response from a URL links or redirects to
}

// A Pruning decides on the entries of one member. It is not safe for concurrent use.
type Pruning struct {
	reader   *Reader
	member   *wire.Member
	reliable Filter
	succeeds Filter
	decoders Decoders
	linked   int
	compared int
	followed int
	views    map[string]*archive.View // by crawl
}

// Pruning returns one that relies only on the captures that a filter keeps, and lets only those that another keeps too stand for an entry. Those may be pruned in turn,
// provided that one crawl is thinned before the next is asked about, or none until all have been.
func (r *Reader) Pruning(m *wire.Member, decoders Decoders, reliable, succeeds Filter) *Pruning {
	return &Pruning{reader: r, member: m, reliable: reliable, succeeds: succeeds, decoders: decoders, views: map[string]*archive.View{}}
}

// CanSpare reports whether other captures stand for an entry. If it has not read the one that does, it returns that too, and the caller must.
func (p *Pruning) CanSpare(ctx context.Context, e *index.Entry) (spare bool, unread *Capture, err error) {
	if spare, unread, err = p.findStandIn(ctx, e); !spare || err != nil || !mayBeCited(e) {
		return spare, unread, err
	}
	if marks, err := p.marksChange(ctx, e); marks || err != nil {
		return false, nil, err
	}
	return true, unread, nil
}

func mayBeCited(e *index.Entry) bool {
	return e.Status/100 == 2 && e.Failure == "" && !e.IsEmbed() && !e.IsRobots()
}

// marksChange reports whether the capture before or after an entry says something else. Without the entry, a link to it could show that one, and nothing would tell when the page changed.
func (p *Pruning) marksChange(ctx context.Context, e *index.Entry) (bool, error) {
	all, own := spanOf(e.ReplayURL()), &Capture{Entry: *e, Crawl: p.member.Crawl}
	var editions []*Capture
	for _, side := range []span{{from: all.from, until: e.URLKey(), backward: true}, {from: e.URLKey() + "\x00", until: all.until}} {
		switch c, err := p.neighbour(ctx, e, side); {
		case err != nil:
			return false, err
		case c == nil, hasSameBody(&c.Entry, e):
		case !hasEditions(e), c.Status != e.Status, p.compared >= maxEditions:
			return true, nil
		default:
			if alike, err := p.givesWayTo(ctx, own, c); !alike {
				return true, err
			}
			editions = append(editions, c)
		}
	}
	return len(editions) == 2 && p.standsOut(ctx, editions[0], own, editions[1]), ctx.Err()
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
	if e.IsRobots() || e.IsGuess() || e.Failure != "" || e.IsError() && (e.Bytes == 0 || e.IsEmbed()) {
		return true, nil, nil
	} else if e.IsError() && e.Worth() == index.Refused {
		unread, err = p.find(ctx, e, true, func(c *Capture) (bool, error) { return c.Worth() == index.Whole, nil })
	}
	switch {
	case unread != nil, err != nil:
	case !hasBody(e):
		spare, err = p.canSpareRedirect(ctx, e)
	case hasEditions(e) && p.compared < maxEditions:
		return p.canSpareEdition(ctx, e)
	default:
		unread, err = p.find(ctx, e, true, func(c *Capture) (bool, error) { return hasSameBody(&c.Entry, e), nil })
	}
	return spare || unread != nil, unread, err
}

// canSpareRedirect wants an earlier and a later one that lead to the same place. Only their records say where that is.
func (p *Pruning) canSpareRedirect(ctx context.Context, e *index.Entry) (bool, error) {
	if p.followed == maxEditions {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	records := p.reader.index.Records(ctx, p.reader.archives)
	var own []string
	read := 0
	leadsThere := func(c *Capture) (bool, error) {
		if c.Status != e.Status || read == maxTitles {
			return false, nil
		} else if read++; read == 1 {
			p.followed++
			own = records.Targets(p.member.Crawl, e, p.decoders.Words)
		}
		return own != nil && slices.Equal(own, records.Targets(c.Crawl, &c.Entry, p.decoders.Words)), ctx.Err()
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
	return c.Finished && !c.IsImported() && c.Secret == p.member.Secret && c.StandsFor(e) && !c.IsRobots() && (e.IsEmbed() || !c.IsEmbed())
}

// hasBody is true of errors too, since some sites serve whole articles as 402, 404 or 410.
func hasBody(e *index.Entry) bool { return e.Status/100 == 2 || e.Status >= 400 }

func hasSameBody(a, b *index.Entry) bool {
	return hasBody(a) && a.Status == b.Status && a.Digest == b.Digest
}
