package collection

import (
	"cmp"
	"context"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	// maxLinked bounds the links that are followed for all of one member's editions.
	maxLinked    = 20_000
	maxRedirects = 3
)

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
	spare, err = p.givesWayTo(ctx, &Capture{Entry: *e, Crawl: p.member.Crawl}, next)
	if !spare {
		return false, nil, err
	}
	_, revisited, err := p.reader.Nearest(ctx, e.ReplayURL(), e.Time, func(c *Capture) (bool, error) { // An import may need it as an original.
		return c.Kind == index.KindRevisit && index.UsualDigest(c.Digest) == index.UsualDigest(e.Digest), nil
	})
	return !revisited && err == nil, nil, err
}

// givesWayTo reports whether an edition has nothing of its own to say. It has, unless it and the next can be read as text, to their ends.
func (p *Pruning) givesWayTo(ctx context.Context, own, next *Capture) (bool, error) {
	p.compared++
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	records := p.reader.index.Records(ctx, p.reader.archives)
	var both [2]edition
	for i, c := range []*Capture{own, next} {
		texts, err := records.Texts(c.Crawl, &c.Entry, p.decoders.Words)
		if err != nil || len(texts) == 0 || max(c.Bytes, int64(len(texts[0]))) > archive.WholeTextBytes || texts[0] == "" || strings.Contains(texts[0], replaced) {
			return false, ctx.Err()
		}
		both[i] = editionOf(c.URL, texts[0], p.linksOf(records, c))
	}
	return differOnlyInTeasers(both[0], both[1], func(url string) (string, error) { return p.linkedText(ctx, records, url, own) })
}

// standsOut reports whether the editions before and after one share a link that it lacks, or have the same links and it has more.
// A teaser does not come back, and goes only for another.
func (p *Pruning) standsOut(ctx context.Context, before, own, after *Capture) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	records, editions := p.reader.index.Records(ctx, p.reader.archives), map[string]int{}
	for i, c := range []*Capture{before, own, after} {
		for _, url := range p.linksOf(records, c) {
			editions[url] |= 1 << i
		}
	}
	var some [0b1000]bool
	for _, with := range editions {
		some[with] = true
	}
	return some[0b101] || some[0b010] && !(some[0b001] || some[0b011] || some[0b100] || some[0b110])
}

func (p *Pruning) linksOf(records *archive.Records, c *Capture) []string {
	urls, _ := records.Texts(c.Crawl, &c.Entry, p.decoders.LinksAt(c.URL)) // Without them, the edition stays.
	return urls
}

// linkedText returns that of the page to which an edition's link leads. It is empty unless that can be read, and will never be thinned out itself.
func (p *Pruning) linkedText(ctx context.Context, records *archive.Records, url string, edition *Capture) (string, error) {
	for hops := 0; url != "" && hops <= maxRedirects && p.linked < maxLinked; hops++ {
		p.linked++
		c, found, err := p.reader.Nearest(ctx, url, edition.Time, func(c *Capture) (bool, error) {
			if c.Name() != index.Named(url).Name() || c.IsError() || c.IsRobots() || c.Secret != p.member.Secret || hasEditions(&c.Entry) {
				return false, nil
			}
			if reliable, err := p.reliable.keeps(c); !reliable || err != nil {
				return false, err
			}
			return p.succeeds.keeps(c)
		})
		if !found {
			return "", err
		} else if c.Status/100 == 2 {
			if texts, err := records.Texts(c.Crawl, &c.Entry, p.decoders.Words); err == nil && len(texts) > 0 {
				return texts[0][:min(len(texts[0]), archive.WholeTextBytes)], nil
			}
			break
		}
		url = cmp.Or(p.linksOf(records, &c)...)
	}
	return "", nil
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

func sizeGap(a, b *index.Entry) int64 { return max(a.Bytes-b.Bytes, b.Bytes-a.Bytes) }
