package signin

import (
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
)

// Ended reports whether the exchange of a signed request shows that the site no longer takes the session:
// it asks for credentials, sends a page's visitor to sign in, or deletes a credential, or one has expired. A session that never began counts too.
func (s *Session) Ended(r fetch.Request, x *fetch.Exchange, set cookies.List) bool {
	if r.AsPage && x.Status/100 == 2 && !r.Secret && s.passesBy(r.URL) {
		return true
	}
	site := s.siteOf(r.URL)
	if len(site.cookies)+len(site.stores) == 0 || !r.Secret && !s.trust.IsNearHome(r.URL) {
		return false
	}
	matters := func(c *wire.Cookie) bool { return site.credentials[c.Name] && !cookies.NamesFormToken(c.Name) }
	isSet := func(name string) bool {
		return slices.ContainsFunc(set, func(c *wire.Cookie) bool { return c.Name == name && !deletes(c) })
	}
	if x.Status == http.StatusUnauthorized || slices.ContainsFunc(set, func(c *wire.Cookie) bool { return matters(c) && !isSet(c.Name) }) {
		return true
	} else if !r.AsPage {
		return false
	}
	if target, err := weburl.Resolve(r.URL, x.Header("Location")); err == nil && x.Status/100 == 3 && urlwords.SignsIn([]byte(target)) {
		return !urlwords.SignsIn([]byte(r.URL))
	}
	return slices.ContainsFunc(site.cookies, func(c *wire.Cookie) bool {
		return c.ExpiresUnix <= x.Began.Unix() && matters(c) && (!c.HostOnly || c.Domain == weburl.Host(r.URL)) &&
			!strings.Contains("; "+r.Cookie, "; "+c.Name+"=")
	})
}

// passesBy reports whether a page gets nothing of a session that was meant for it, since that
// was saved at another site than any seed's, under the host's other name, or for https alone.
func (s *Session) passesBy(url string) bool {
	own := s.siteOf(url)
	if len(s.given.Cookies)+len(s.given.Origins) == 0 || len(own.stores) > 0 || !s.trust.IsNearHome(url) {
		return false
	} else if len(own.cookies) == 0 {
		return !s.isOfUse
	}
	host := weburl.Host(url)
	return !slices.ContainsFunc(own.cookies, func(c *wire.Cookie) bool {
		isTwins := c.Domain == "www."+host || c.HostOnly && host == "www."+c.Domain
		return !isTwins && (!c.Secure || strings.HasPrefix(url, "https:"))
	})
}
