package trouble

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// These bound a crawl's controls to about 300 KiB, in memory and in a checkpoint.
const (
	maxOrigins      = 512
	maxControlBytes = 300
)

// Controls has one URL that each of a crawl's first origins has served, for a HEAD to ask for. That is the latest page, since
// a front page is often static while the others are not. Until there is one, it is a file. A second URL is for
// a [FreshTest], and may be one that a cache has served. The zero value is empty.
type Controls struct {
	byOrigin map[string]*wire.Control
}

// Vouches reports whether such an answer shows that the site of a failed URL is well.
// Only a page does for a page, since files are often served while pages fail.
func Vouches(answer wire.Answer, failed crawl.Entry) bool {
	return answer == wire.Answer_PAGE || answer == wire.Answer_FILE && failed.IsEmbed()
}

func mayBeCached(answer wire.Answer) bool {
	return answer == wire.Answer_CACHED || answer == wire.Answer_CACHED_FILE || answer == wire.Answer_CACHED_PAGE
}

// A kind says how much of a site must work to serve a URL. The numbers are stored.
type kind int32

const (
	noControl kind = iota
	file
	frontPage // the root, or the first page that the origin served
	innerPage
)

func kindOf(url string, answer wire.Answer, old *wire.Control) kind {
	switch best := kind(old.GetFreshKind()); {
	case answer == wire.Answer_FILE, answer == wire.Answer_CACHED_FILE:
		return file
	case answer != wire.Answer_PAGE && answer != wire.Answer_CACHED_PAGE:
		return noControl
	case best < frontPage, weburl.RequestURI(url) == "/":
		return frontPage
	case url == old.FreshUrl: // A new holder has fetched it again.
		return best
	}
	return innerPage
}

// Offer notes an answer. It returns a control that the crawl's next holder must know, or nil.
func (c *Controls) Offer(e crawl.Entry, answer wire.Answer) *wire.Control {
	old := c.byOrigin[weburl.Origin(e.URL)]
	k, best := kindOf(e.URL, answer, old), kind(old.GetFreshKind())
	isPlain := answer == wire.Answer_PAGE || answer == wire.Answer_FILE && old.GetUrl() == ""
	isFresh := k > best || k == innerPage
	if !isPlain && !isFresh || len(e.URL) > maxControlBytes || e.Key() != e.URL || old == nil && len(c.byOrigin) >= maxOrigins {
		return nil
	}
	url := strings.Clone(e.URL)
	control := &wire.Control{Url: old.GetUrl(), Page: old.GetPage(), FreshUrl: old.GetFreshUrl(), FreshKind: int32(best)}
	if isPlain {
		control.Url, control.Page = url, k != file
	}
	if isFresh {
		control.FreshUrl, control.FreshKind = url, int32(k)
	}
	c.Restore(control)
	if k > best || isPlain && !old.GetPage() {
		return control
	}
	return nil
}

// Inherit gives a retry the controls of the crawls before it, for the origins at which it has none.
func (c *Controls) Inherit(served []crawl.Served) {
	var old Controls
	for _, s := range served {
		answer := wire.Answer_FILE
		if s.IsPage {
			answer = wire.Answer_PAGE
		}
		old.Offer(crawl.Entry{URL: s.URL}, answer)
	}
	for origin, control := range old.byOrigin {
		if c.byOrigin[origin] == nil {
			c.Restore(control)
		}
	}
}

// Restore takes in a control that Offer or All has returned.
func (c *Controls) Restore(control *wire.Control) {
	if c.byOrigin == nil {
		c.byOrigin = map[string]*wire.Control{}
	}
	c.byOrigin[weburl.Origin(cmp.Or(control.Url, control.FreshUrl))] = control
}

// All returns the controls for a checkpoint.
func (c *Controls) All() []*wire.Control { return slices.Collect(maps.Values(c.byOrigin)) }

// For returns the control for a URL that has failed, or "" if there is none.
// An origin for which there was no room has the page that led to the URL.
func (c *Controls) For(failed crawl.Entry) string {
	origin := weburl.Origin(failed.URL)
	control := c.byOrigin[origin]
	switch {
	case control.GetPage(), control.GetUrl() != "" && failed.IsEmbed():
		return control.Url
	case control != nil: // The cache may say that it has asked the site, or pass its failure on.
		return c.FreshFor(failed, &Page{})
	case len(c.byOrigin) < maxOrigins:
		return ""
	case failed.Via != "" && weburl.Origin(failed.Via) == origin:
		return failed.Via
	}
	return ""
}

// FreshFor is like For, for a [FreshTest]. A gateway may have a front page of its own, so that shows nothing about a gateway's error.
func (c *Controls) FreshFor(failed crawl.Entry, p *Page) string {
	control := c.byOrigin[weburl.Origin(failed.URL)]
	url, k := control.GetFreshUrl(), kind(control.GetFreshKind())
	if control == nil {
		if url, k = c.For(failed), frontPage; url != "" && failed.Depth > 1 && weburl.RequestURI(url) != "/" {
			k = innerPage
		}
	}
	if k == file && !failed.IsEmbed() || k == frontPage && p.cause == upstream {
		return ""
	}
	return url
}

// Len is the number of origins that have a control.
func (c *Controls) Len() int { return len(c.byOrigin) }
