package public

// A reader who is signed in may see withheld captures. The scripts of the pages that they view are strangers', and may not.
// Browsers keep scripts apart only by origin, so a replay link has several *booths*, each with an origin of its own:
//
//   - The open booth has what the link shows without a token.
//   - The pages of one host in one withheld crawl have a booth that also has what those pages need.
//
// Our frame is made for one booth, and names that in each request that it relays. No script can change that. A booth
// serves no page of another booth, whose scripts would then run in it. When the reader follows such a link, the frame loads itself anew.
// The exception is what its own pages have in their frames: see bug 5207.

import (
	"errors"
	"net/url"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/links"
)

// boothField has the booth of a frame, both in its answer and in the requests that it relays.
const boothField = "Fairshare-Booth"

// A booth is where a page's scripts run. The zero booth is the open one.
type booth struct{ crawl, host string }

func (m booth) String() string {
	if m == (booth{}) {
		return ""
	}
	return m.crawl + "/" + url.QueryEscape(m.host)
}

// parseBooth takes anything that it does not understand for the open booth.
func parseBooth(text string) booth {
	id, host, _ := strings.Cut(text, "/")
	if host, _ = url.QueryUnescape(host); id == "" || host == "" {
		return booth{}
	}
	return booth{id, host}
}

// boothOf returns the booth in which a capture is shown as a page.
func (r *request) boothOf(c *collection.Capture) (booth, error) {
	if isOpen, err := r.isOpen(c); isOpen || err != nil {
		return booth{}, err
	}
	return booth{strings.Clone(c.Crawl), strings.Clone(weburl.HostPort(c.URL))}, nil
}

// boothMark stands between a link's id and the rest of a booth's.
const boothMark = "-"

// idIn names a booth of a link where archived scripts can see the name. Those of other booths cannot guess it.
func (m booth) idIn(secret string) string {
	if m == (booth{}) {
		return idOf(secret)
	}
	return idOf(secret) + boothMark + labelOf(secret, m.String())
}

// isInBooth is exists for a request that the frame of a withheld page relays.
func (r *request) isInBooth(c *collection.Capture) (bool, error) {
	if needed, err := r.isNeededInBooth(c); needed || err != nil {
		return needed, err
	} else if r.wantsPage() && c.Status/100 != 3 {
		return false, nil
	}
	return r.isOpen(c)
}

// isOriginal is the filter for the originals of imported revisits, which may lie in any crawl.
func (r *request) isOriginal(c *collection.Capture) (bool, error) {
	if r.booth == (booth{}) {
		return r.exists(c)
	} else if needed, err := r.isNeededInBooth(c); needed || err != nil || weburl.HostPort(c.URL) == r.booth.host {
		return err == nil, err
	}
	return r.isOpen(c)
}

// isNeededInBooth reports whether a capture is of the booth's own host and crawl, or may be an embed of its pages.
func (r *request) isNeededInBooth(c *collection.Capture) (bool, error) {
	isAtHome := weburl.HostPort(c.URL) == r.booth.host
	if isAtHome && c.Crawl == r.booth.crawl {
		return true, nil
	}
	own, err := r.crawlInBooth(r.booth.crawl)
	if own == nil {
		return false, err
	} else if belongs, err := r.belongsTo(own, c); !belongs || isAtHome {
		return belongs, err
	}
	home, there := domainOf("http://"+r.booth.host+"/"), domainOf(c.URL)
	isFile := c.IsEmbed() || !c.IsHTML()
	switch {
	case isFile && there == home:
		return true, nil
	case own.Spec.IsImport(): // Nothing tells where it was signed in, or which of its pages are strangers'.
		if !isFile {
			return false, nil
		}
	case isFile && !hasSeedAt(own, there):
		return true, nil
	case !hasSeedAt(own, home): // A stranger could name whatever it wants to read.
		return false, nil
	}
	return r.isEmbeddedAtHome(c, r.Header.Get("X-Proxy-Referer"), maxNesting)
}

// maxNesting is how far an embed is traced back, such as from a font by a style sheet and a frame to a page.
const maxNesting = 4

// isEmbeddedAtHome reports whether the saved pages of the booth's host embed a capture, by themselves or through embeds of its own domain.
// A record names only the first way to a URL, which may be a seed or a link. So the page that asks is read too. A script can
// name any page as that, but cannot change what it says.
func (r *request) isEmbeddedAtHome(c *collection.Capture, asker string, nesting int) (bool, error) {
	record := r.index.Records(r.ctx, r.archive).Reader(c.Place(c.Crawl), archive.PieceBytes)
	via, err := warc.Field(record, warc.FieldVia) // An index keeps that only for a few captures.
	if err != nil {
		return false, err
	}
	for _, from := range slices.Compact([]string{via, asker}) {
		from, err := weburl.Normalize(from)
		if err != nil || nesting == 0 {
			continue
		}
		isAtHome, embeds := weburl.HostPort(from) == r.booth.host, c.IsEmbed() && from == via
		if isAtHome && embeds {
			return true, nil
		} else if !isAtHome && domainOf(from) != domainOf(c.URL) { // A stranger's frame could name whatever it wants to read.
			continue
		}
		parent, err := r.nearest(r.ctx, index.Named(from), c.Time, func(p *collection.Capture) (bool, error) {
			r.account.owed.Add(int64(rowCost))
			return p.IsImported() == c.IsImported() && (p.Crawl == r.booth.crawl || p.Crawl == c.Crawl), nil
		})
		if err == errNotArchived {
			continue
		} else if err == nil && parent.Status/100 == 3 { // A redirect at home may lead the whole tab away, so it is no evidence.
			embeds = !isAtHome && from == via
		} else if err == nil && !embeds {
			embeds, err = r.namesAsEmbed(parent, c.URL)
		}
		if embeds && !isAtHome && err == nil {
			embeds, err = r.isEmbeddedAtHome(parent, asker, nesting-1)
		}
		if embeds || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// namesAsEmbed reports whether a saved page has a URL among its embeds.
func (r *request) namesAsEmbed(page *collection.Capture, url string) (names bool, err error) {
	wanted := index.PageOf(url)
	err = r.readPage(r.ctx, page, func(text []byte, contentType string) {
		room := maxListingBytes // for the URLs, which a long base can make larger than the page
		doc := links.Document{URL: page.URL, ContentType: contentType, Body: text, Unrendered: true, Proceed: func() bool { return !names && room > 0 }}
		new(links.Finder).Find(doc, func(found []byte, hop crawl.Hop) {
			room -= len(found)
			names = names || room > 0 && hop == crawl.HopEmbed && index.PageOf(string(found)) == wanted
		})
	})
	return names, err
}

// belongsTo reports whether a capture is a crawl's own, a file of its other tries, or an embed that it has left to an earlier run.
func (r *request) belongsTo(own *ledger.Crawl, c *collection.Capture) (bool, error) {
	isAtHome := weburl.HostPort(c.URL) == r.booth.host
	if c.Crawl == own.ID || isAtHome && c.IsImported() && own.Spec.IsImport() { // One crawl's files may be imported in parts.
		return true, nil
	} else if !isAtHome && !c.IsEmbed() && c.IsHTML() {
		return false, nil
	}
	reference := ledger.Ask(r.cfg.Ledger, (*rules.Collections).ReferencesTo, c.Crawl)[own.ID]
	if c.IsEmbed() && archive.Covers(archive.EmbedsOf(append(needsOf(own, c.Crawl), reference)...), &c.Entry) {
		return true, nil
	}
	other, err := r.crawlInBooth(c.Crawl)
	return other != nil && firstTry(other) == firstTry(own) && (c.IsEmbed() || !c.IsHTML()), err
}

func domainOf(url string) string { return crawl.RegisteredDomain(weburl.Host(url)) }

// hasSeedAt reports whether a crawl has a seed at a domain, and so may have been signed in there.
// An added seed counts if the session went to it. No other secret goes to those.
func hasSeedAt(c *ledger.Crawl, domain string) bool {
	isThere := func(seed string) bool {
		url, err := crawl.ParseSeed(seed) // A spec has them as they were typed.
		return err == nil && domainOf(url) == domain
	}
	return slices.ContainsFunc(c.Spec.GivenSeeds(), isThere) || slices.ContainsFunc(c.Spec.SessionAlsoAt, isThere)
}

// firstTry returns the id that a crawl shares with its retries.
func firstTry(c *ledger.Crawl) string {
	if c.Spec.IsRetry() {
		return c.Spec.Retry.Of[0]
	}
	return c.ID
}

// crawlInBooth reads one of the tenant's crawls once for a request. It returns nil for a crawl that is gone.
func (r *request) crawlInBooth(id string) (*ledger.Crawl, error) {
	if known, ok := r.boothCrawls.Load(id); ok {
		return known.(*ledger.Crawl), nil
	}
	id = strings.Clone(id)
	c, err := r.cfg.Catalog.At(r.consistency.Synced()).Needed(r.ctx, r.tenant, id)
	found := &c
	if errors.Is(err, ledger.ErrNoCrawl) || pack.IsDamage(err) {
		found = nil
	} else if err != nil {
		return nil, err
	}
	r.boothCrawls.Store(id, found)
	return found, nil
}
