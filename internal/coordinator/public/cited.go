package public

// This file tells the archive's own links from the URLs of sites, since a takedown names either.

import (
	"net/url"
	"regexp"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// wholeURL fits what follows the collection in every link that the archive makes to a page.
var wholeURL = regexp.MustCompile(`(?i)^([^/?]*/|timemap/link/)?https?(:/|%3A)`)

// bareURL fits those that a reader has shortened by the page's scheme, and not a site's own /2020/story.html.
var bareURL = regexp.MustCompile(`(?i)^((\d{14,}([a-z]{2}_)?|\*|timemap/link)/[^/?]+\.|\d+([a-z]{2}_)?/[\w.-]+\.[a-z][\w-]+(:\d+)?/)`)

// A Citation is what one of the archive's links leads to.
type Citation struct {
	Tenant, Collection string
	URL                string // empty unless the link shows a page of a site
	// Elsewhere says that the link is not at the Origin. Readers can reach a coordinator under any name,
	// so it is one of ours if that collection exists.
	Elsewhere bool
}

// Cited reads a normalised URL that may be one of the archive's own links.
func (o Origin) Cited(link string) (c Citation, ok bool) {
	at, _ := ParseOrigin(weburl.Origin(link))
	var rest string
	c.Tenant, c.Collection, rest = splitPath(weburl.RequestURI(link))
	if tenant, name := namesOf(c.Collection); label(at.host) == labelOf(tenant, name) {
		c.Tenant, c.Collection, rest = tenant, name, withoutModifier(rest)
	}
	if c.Tenant == linkTenant {
		claimed := claimOf(c.Collection)
		c.Tenant, c.Collection = claimed.tenant, claimed.name
	}
	l, _ := parseLink(rest) // One that is malformed has no URL.
	c.URL, c.Elsewhere = l.url, at.host != o.host && label(at.host) != labelOf(c.Tenant, c.Collection)
	return c, at.host != "" && (!c.Elsewhere || o.sharesMachineWith(at) || wholeURL.MatchString(rest) || bareURL.MatchString(rest))
}

// sharesMachineWith reports whether another origin differs only in its port, or lies below this one.
func (o Origin) sharesMachineWith(other Origin) bool {
	ours, theirs := url.URL{Host: o.host}, url.URL{Host: other.host}
	return o.host != "" && (o.isLocal() && other.isLocal() || strings.HasSuffix("."+theirs.Hostname(), "."+ours.Hostname()))
}
