package public

// A reader who is signed in may see withheld captures. The scripts of the pages that they view are strangers', and may not.
// Browsers keep scripts apart only by origin, so a replay link has several *booths*, each with an origin of its own:
//
//   - The open booth has what the link shows without a token.
//   - The pages of one host in one withheld crawl have a booth that also has what those pages need.
//
// Our frame is made for one booth, and names that in each request that it relays. No script can change that. A booth never
// serves another booth's page, whose scripts would then run in it. When the reader follows such a link, the frame loads itself anew.

import (
	"errors"
	"net/url"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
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
	} else if !isAtHome && !c.IsEmbed() && c.IsHTML() {
		return false, nil
	}
	own, err := r.crawlInBooth(r.booth.crawl)
	if own == nil || !isAtHome && isAnotherSeeds(own, weburl.Host("http://"+r.booth.host+"/"), c.URL) {
		return false, err
	} else if c.Crawl == own.ID || isAtHome && c.IsImported() && own.Spec.IsImport() { // One crawl's files may be imported in parts.
		return true, nil
	}
	reference := ledger.Ask(r.cfg.Ledger, (*rules.Collections).ReferencesTo, c.Crawl)[own.ID]
	if c.IsEmbed() && archive.Covers(archive.EmbedsOf(append(needsOf(own, c.Crawl), reference)...), &c.Entry) {
		return true, nil
	}
	other, err := r.crawlInBooth(c.Crawl)
	return other != nil && firstTry(other) == firstTry(own) && (c.IsEmbed() || !c.IsHTML()), err
}

// isAnotherSeeds reports whether a URL lies at a seed's domain, where the crawl may have been signed in, and a host does not.
func isAnotherSeeds(c *ledger.Crawl, host, url string) bool {
	domain := crawl.RegisteredDomain(weburl.Host(url))
	isThere := func(seed string) bool {
		return strings.Contains(seed, domain) && crawl.RegisteredDomain(weburl.Host(seed)) == domain
	}
	seeds := c.Spec.Seeds
	if c.Spec.IsRetry() { // Its own are the URLs that had failed.
		seeds = c.Spec.Retry.Seeds
	}
	return domain != crawl.RegisteredDomain(host) && slices.ContainsFunc(seeds, isThere)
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
