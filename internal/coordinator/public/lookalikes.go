package public

// A site often has one page at several addresses, such as /story/, /story/index.html and /story/?print=1. A block cannot
// cover those by itself, since each may be another page. So its answer names them, and whoever has made the block decides.

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxLookalikes are named.
const maxLookalikes = 20

// A likeness is a sign that a capture shows what a blocked one does. The surest comes first.
type likeness int

const (
	sameBody likeness = iota
	samePath          // with further parameters. A whole site may have one title, so that comes last
	sameTitle
	noLikeness
)

// traits are those of the captures that a block covers.
type traits struct{ urls, digests map[string]bool }

func newTraits() traits { return traits{map[string]bool{}, map[string]bool{}} }

// hasContent is false of errors and redirects, which look alike all over a site.
func hasContent(e *index.Entry) bool { return e.Status/100 == 2 && !e.IsRobots() && !e.HasNoPayload() }

func (t traits) add(e *index.Entry) {
	if t.urls[strings.Clone(e.URL)] = true; hasContent(e) {
		t.digests[index.UsualDigest(strings.Clone(e.Digest))] = true
	}
}

// Lookalikes are the URLs at a block's domain that no block covers, and that may show what this block hides.
type Lookalikes struct {
	LookedAt int  // captures
	IsPart   bool // not all could be looked at

	covered *Coverage
	page    spelling
	domain  string
	blocks  *blockList
	titles  map[string]bool // of the covered pages
	found   map[string]likeness
}

// Lookalikes goes by what has been counted so far. It takes all of the tenant's blocks.
func (v *Coverage) Lookalikes(ctx context.Context, collections []*collection.Reader, blocks []*wire.Block) *Lookalikes {
	page, _, _ := strings.Cut(v.block.Url, "?")
	a := &Lookalikes{
		covered: v, page: spell(v.block.Url), domain: crawl.RegisteredDomain(weburl.Host(page)), blocks: newBlockList(blocks),
		titles: map[string]bool{}, found: map[string]likeness{},
	}
	if v.Captures() == 0 {
		return a
	}
	// The nearest come first, since the search may stop early.
	for _, near := range []*wire.Block{
		{Url: page, Match: "prefix"}, {Url: page[:strings.LastIndexByte(page, '/')+1], Match: "prefix"}, {Url: "http://" + a.domain + "/", Match: "domain"},
	} {
		for _, start := range keyStartsOf(near) {
			a.scan(ctx, collections, func(r *collection.Reader) captureSeq { return r.Scan(ctx, start, start+"\x7f", false) }, a.compare)
		}
	}
	// Only the lists of pages have titles.
	pages := func(r *collection.Reader) captureSeq { return r.ScanPages(ctx, "") }
	a.scan(ctx, collections, pages, func(e *index.Entry) {
		if e.Title != "" && v.traits.urls[e.URL] && v.rules.coversEntry(e) {
			a.titles[strings.Clone(e.Title)] = true
		}
	})
	if len(a.titles) > 0 {
		a.scan(ctx, collections, pages, a.compare)
	}
	return a
}

type captureSeq = iter.Seq2[collection.Capture, error]

// scan shows so many captures as a count looks at.
func (a *Lookalikes) scan(ctx context.Context, collections []*collection.Reader, of func(*collection.Reader) captureSeq, see func(*index.Entry)) {
	most := a.LookedAt + maxCounted
	for _, r := range collections {
		for c, err := range of(r) {
			if a.LookedAt++; err != nil || ctx.Err() != nil || a.LookedAt > most {
				a.IsPart = true
				break
			}
			see(&c.Entry)
		}
	}
}

func (a *Lookalikes) compare(e *index.Entry) {
	if how := a.likenessOf(e); how != noLikeness && !a.blocks.coversEntry(e) {
		if known, isKnown := a.found[e.URL]; !isKnown || how < known {
			a.found[strings.Clone(e.URL)] = how
		}
	}
}

func (a *Lookalikes) likenessOf(e *index.Entry) likeness {
	switch hidden := a.covered.traits; {
	case !hasContent(e), hidden.urls[e.URL]: // The block's dates have spared that.
		return noLikeness
	case e.Digest != "" && hidden.digests[index.UsualDigest(e.Digest)]:
		return sameBody
	case a.extends(e.URL):
		return samePath
	case a.titles[e.Title] && crawl.RegisteredDomain(weburl.Host(e.URL)) == a.domain:
		return sameTitle
	}
	return noLikeness
}

// extends reports whether a URL has the block's path and parameters, and perhaps more of those.
func (a *Lookalikes) extends(url string) bool {
	if !strings.Contains(url, "?") {
		return false
	}
	other := spell(url)
	return other.path == a.page.path && !slices.ContainsFunc(strings.Split(a.page.query, "&"), func(parameter string) bool {
		return parameter != "" && !strings.Contains("&"+other.query+"&", "&"+parameter+"&")
	})
}

// Likeliest returns the first of them, and how many there are.
func (a *Lookalikes) Likeliest() (urls []string, count int) {
	urls = slices.SortedFunc(maps.Keys(a.found), func(x, y string) int { return cmp.Or(cmp.Compare(a.found[x], a.found[y]), cmp.Compare(x, y)) })
	return urls[:min(len(urls), maxLookalikes)], len(urls)
}
