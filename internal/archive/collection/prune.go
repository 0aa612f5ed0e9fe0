package collection

// This file tells which captures keep_days may take. No rule can tell a parked domain, a paywall or a soft 404 from the page
// that it has replaced, so none is tried: a body goes only if a later capture has the same. The exception is what keep_days is for,
// the editions of a front page. Of those the first stays, and the last before any marked change.

import (
	"context"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxTitles bounds the titles that are read for one entry, and the crawls that are kept open for that.
	maxTitles = 64
	// maxEditions bounds the editions of one member that are read, and likewise its redirects. It keeps any further ones.
	maxEditions = 1000
)

// A Pruning decides on the entries of one member. It is not safe for concurrent use.
type Pruning struct {
	reader   *Reader
	member   *wire.Member
	reliable Filter
	decode   archive.Decoder
	compared int
	followed int
	views    map[string]*archive.View // by crawl
}

// Pruning returns one that relies only on the captures that a filter keeps. Those may be pruned in turn,
// provided that one crawl is thinned before the next is asked about, or none until all have been.
func (r *Reader) Pruning(m *wire.Member, decode archive.Decoder, reliable Filter) *Pruning {
	return &Pruning{reader: r, member: m, reliable: reliable, decode: decode, views: map[string]*archive.View{}}
}

// CanSpare reports whether other captures stand for an entry. If it has not read the one that does, it returns that too, and the caller must.
func (p *Pruning) CanSpare(ctx context.Context, e *index.Entry) (spare bool, unread *Capture, err error) {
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

func (p *Pruning) canSpareEdition(ctx context.Context, e *index.Entry) (spare bool, unread *Capture, _ error) {
	titles := 0
	isEdition := func(c *Capture) (bool, error) {
		if hasSameBody(&c.Entry, e) {
			return true, nil
		} else if !strings.EqualFold(c.MIME, e.MIME) || sizeGap(&c.Entry, e) > min(c.Bytes, e.Bytes) || titles == maxTitles {
			return false, nil
		}
		titles++
		return p.hasTitle(ctx, c, e.Title)
	}
	next, err := p.find(ctx, e, true, isEdition)
	if next == nil || hasSameBody(&next.Entry, e) {
		return next != nil, next, err
	}
	first, err := p.find(ctx, e, false, isEdition)
	if first == nil || hasSameBody(&first.Entry, e) { // A copy may be on its way out in favour of this one.
		return false, nil, err
	}
	return p.liesBetween(ctx, first, &Capture{Entry: *e, Crawl: p.member.Crawl}, next), nil, ctx.Err()
}

// liesBetween is false if the last of three editions is much nearer to the first than to the second, by their words. The site has
// then gone back to what it had, so the second may be all that was ever really there. It is also false unless they can be read as text.
// Pages are compared without their teasers too, since those change whatever stands beside them. And an edition that holds an article is no mere step,
// unless it is a feed, whose articles have pages of their own.
func (p *Pruning) liesBetween(ctx context.Context, first, second, last *Capture) bool {
	p.compared++
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	records := p.reader.index.Records(ctx, p.reader.archives)
	whole, prose := wordings{}, wordings{}
	var passages [3][]string
	for i, c := range []*Capture{first, second, last} {
		texts, err := records.Texts(c.Crawl, &c.Entry, p.decode)
		if err != nil || len(texts) == 0 {
			return false
		}
		for _, text := range texts {
			whole.add(i, text)
		}
		if c.IsHTML() {
			prose.add(i, withoutTeasers(texts[0]))
		}
		if second.Kind != index.KindList {
			passages[i] = passagesOf(texts[0])
		}
	}
	return !whole.goBack() && !prose.goBack() && !holdsArticle(passages)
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

// hasTitle asks the capture's crawl, since the rows of a URL have no titles.
func (p *Pruning) hasTitle(ctx context.Context, c *Capture, title string) (_ bool, err error) {
	v := p.views[c.Crawl]
	if v == nil {
		id := strings.Clone(c.Crawl)
		if v, err = p.reader.index.Latest(ctx, p.reader.archives(id)); err != nil {
			return false, err
		} else if len(p.views) == maxTitles {
			clear(p.views)
		}
		p.views[id] = v
	}
	logged, found, err := v.Logged(ctx, &c.Entry)
	return found && logged.Title == title, err
}

// hasEditions reports whether an entry is of what a run reads to learn what is new: a seed, the data for its scripts, a feed or a sitemap.
func hasEditions(e *index.Entry) bool {
	isSeedsData := strings.Trim(e.Hops, string(crawl.HopRedirect)) == string(crawl.HopEmbed) && isContent(e.MIME) && !e.IsHTML()
	return crawl.Entry{Path: e.Hops}.IsSeed() || e.Kind == index.KindList || isSeedsData
}

// hasBody is true of errors too, since some sites serve whole articles as 402, 404 or 410.
func hasBody(e *index.Entry) bool { return e.Status/100 == 2 || e.Status >= 400 }

func hasSameBody(a, b *index.Entry) bool {
	return hasBody(a) && a.Status == b.Status && a.Digest == b.Digest
}

func sizeGap(a, b *index.Entry) int64 { return max(a.Bytes-b.Bytes, b.Bytes-a.Bytes) }
