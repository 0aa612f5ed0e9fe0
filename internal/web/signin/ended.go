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
// it asks for credentials, sends a page's visitor to sign in, or deletes a credential, or one has expired.
func (s *Session) Ended(r fetch.Request, x *fetch.Exchange, set cookies.List) bool {
	if !r.Secret {
		return false
	}
	site := s.siteOf(r.URL)
	matters := func(c *wire.Cookie) bool { return site.credentials[c.Name] && !csrf.MatchString(c.Name) }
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
