// Package signin signs a crawl's requests in, and keeps its user's secrets out of everything else.
//
// No check of what a page sends could find a secret that its script has scrambled. So pages never get the secrets: a
// browser gets stand-ins (standins.go), and so do the frontier and the records. The worker puts the real ones in as it
// sends a request, if that goes to the site which they belong to. A site is a registered domain.
// How much of the session a request gets depends on how near it is to the seeds that the user gave (access.go).
package signin

import (
	"cmp"
	"crypto/sha512"
	"encoding/json"
	"iter"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Session belongs to a crawl that has a session or headers. It is safe for concurrent use.
type Session struct {
	given   crawl.Session
	rulings rulings
	trust   *crawl.Trust
	headers crawl.Headers
	key     [64]byte
	seal    cookies.Seal
	sites   map[string]*site
	signsIn bool
	isOfUse bool // to the site of some seed, or to what that may embed

	making sync.Mutex
	made   atomic.Pointer[standIns] // nil until they are needed
}

// A site is one that has a part of the session.
type site struct {
	cookies     cookies.List
	needs       map[*wire.Cookie]access // the least that gets each of them
	credentials map[string]bool         // the names of those that seem to sign in
	stores      map[string]bool         // the hosts that have localStorage
}

// New returns nil for a crawl without secrets.
func New(spec *crawl.Spec, trust *crawl.Trust) *Session {
	if !spec.HasSecrets() {
		return nil
	}
	secrets, _ := json.Marshal(struct {
		Session *crawl.Session `json:"session"`
		Headers crawl.Headers  `json:"headers,omitempty"`
	}{spec.Session, spec.Headers}) // They came as JSON.
	s := &Session{given: *cmp.Or(spec.Session, new(crawl.Session)), trust: trust, headers: spec.Headers, key: sha512.Sum512(secrets), sites: map[string]*site{}}
	s.seal, s.rulings = cookies.NewSeal(s.key), rulingsOf(s.given)
	s.signsIn = spec.HasSession()
	for name := range spec.Headers {
		name, _, _ = strings.Cut(strings.ToLower(name), "@") // It may be for one host.
		s.signsIn = s.signsIn || name == "cookie" || name == "authorization"
	}
	at := func(host string) *site {
		name := crawl.RegisteredDomain(host)
		s.sites[name] = cmp.Or(s.sites[name], &site{needs: map[*wire.Cookie]access{}, credentials: map[string]bool{}, stores: map[string]bool{}})
		return s.sites[name]
	}
	for _, o := range s.given.Origins {
		host := weburl.Host(o.Origin + "/")
		at(host).stores[host] = true
		s.isOfUse = s.isOfUse || trust.HasSeedUnder(crawl.RegisteredDomain(host))
	}
	for _, c := range s.given.Cookies {
		domain := strings.TrimPrefix(c.Domain, ".")
		at(domain).add(c, s.needOf(c))
		s.isOfUse = s.isOfUse || c.SameSite == "None" || trust.HasSeedUnder(crawl.RegisteredDomain(domain))
	}
	return s
}

var signsIn = regexp.MustCompile(`(?i)sess|sid$|auth|token|jwt|login|logged|member`)

// ProvesCookie reports whether a site checks a header of this name against the cookies that came with the page.
func ProvesCookie(header string) bool { return cookies.NamesFormToken(header) }

// needOf returns the least access that gets a cookie.
func (s *Session) needOf(c crawl.SessionCookie) access {
	switch domain, wide := strings.CutPrefix(c.Domain, "."); {
	case c.SameSite == "None":
		return crossSite
	case wide && s.trust.HasSeedUnder(domain):
		return shared
	case c.SameSite == "Strict" && !s.trust.HasSeedUnder(crawl.RegisteredDomain(domain)):
		return full
	}
	return signOn
}

func (s *site) add(c crawl.SessionCookie, need access) {
	domain, wide := strings.CutPrefix(c.Domain, ".")
	cookie := &wire.Cookie{
		Name: c.Name, Value: c.Value, Domain: domain, Path: c.Path, HostOnly: !wide, Secure: c.Secure, ExpiresUnix: cmp.Or(int64(c.Expires), math.MaxInt64),
	}
	s.cookies, s.needs[cookie] = append(s.cookies, cookie), need
	// The cookies of analytics and of bot filters begin with an underscore, and come and go.
	named, own := signsIn.MatchString(c.Name), !strings.HasPrefix(c.Name, "_")
	if named && c.HTTPOnly || own && (named || c.HTTPOnly) {
		s.credentials[c.Name] = true
	}
}

// SignsIn reports whether the crawl has a session, or the header Cookie or Authorization. Only then are
// the cookies that sites set secrets too. Any other crawl's responses are archived byte for byte.
func (s *Session) SignsIn() bool { return s != nil && s.signsIn }

// CookieNames yields those of the session's cookies.
func (s *Session) CookieNames() iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := 0; s != nil && i < len(s.given.Cookies) && yield(s.given.Cookies[i].Name); i++ {
		}
	}
}

// siteOf returns an empty site if the session has none for the URL.
func (s *Session) siteOf(url string) *site {
	return cmp.Or(s.sites[crawl.RegisteredDomain(weburl.Host(url))], new(site))
}

// hasOwnCookies reports whether the session has cookies for a URL's host that neither an embed nor a seed's neighbour gets.
func (s *site) hasOwnCookies(url string) bool {
	host := weburl.Host(url)
	return slices.ContainsFunc(s.cookies, func(c *wire.Cookie) bool { return s.needs[c] > shared && cookies.GoesTo(c, host) })
}

// hasCookiesToSignOn also counts those that any embed gets, if the request is for a page. Most services' have SameSite=None.
func (s *site) hasCookiesToSignOn(url string, isPage bool) bool {
	host := weburl.Host(url)
	return s.hasOwnCookies(url) || isPage && slices.ContainsFunc(s.cookies, func(c *wire.Cookie) bool { return s.needs[c] == crossSite && cookies.GoesTo(c, host) })
}
