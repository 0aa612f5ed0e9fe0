// Package signin signs a crawl's requests in, and keeps its user's secrets out of everything else.
//
// No check of what a page sends could find a secret that its script has scrambled. So pages never get the secrets: a
// browser gets stand-ins (standins.go), and so do the frontier and the records. The worker puts the real ones in as it
// sends a request, if that goes to the site which they belong to. A site is a registered domain.
package signin

import (
	"cmp"
	"crypto/sha512"
	"encoding/json"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Session belongs to a crawl that has a session or headers. It is safe for concurrent use.
type Session struct {
	given   crawl.Session
	key     [64]byte
	seal    cookies.Seal
	sites   map[string]*site
	signsIn bool
	isOfUse bool // to the site of some seed, or to what that may embed

	standIns func() *standIns
}

// A site is one that has a seed, or a part of the session.
type site struct {
	cookies     cookies.List
	forEmbeds   cookies.List    // those of them that go with an embed
	credentials map[string]bool // the names of those that seem to sign in
	hasStorage  bool
	hasSeed     bool
	plain       bool // it gets secrets over http, since the user gave a seed so
}

// New returns nil for a crawl without secrets. The seeds are normalised. The user gave so many of them, and the rest are where those have moved.
func New(spec *crawl.Spec, seeds []string, given int) *Session {
	if !spec.HasSecrets() {
		return nil
	}
	secrets, _ := json.Marshal(struct {
		Session *crawl.Session `json:"session"`
		Headers crawl.Headers  `json:"headers,omitempty"`
	}{spec.Session, spec.Headers}) // They came as JSON.
	s := &Session{given: *cmp.Or(spec.Session, new(crawl.Session)), key: sha512.Sum512(secrets), sites: map[string]*site{}}
	s.seal, s.standIns = cookies.NewSeal(s.key), sync.OnceValue(s.makeStandIns)
	s.signsIn = spec.HasSession()
	for name := range spec.Headers {
		name, _, _ = strings.Cut(strings.ToLower(name), "@") // It may be for one host.
		s.signsIn = s.signsIn || name == "cookie" || name == "authorization"
	}
	at := func(host string) *site {
		name := crawl.RegisteredDomain(host)
		s.sites[name] = cmp.Or(s.sites[name], &site{credentials: map[string]bool{}})
		return s.sites[name]
	}
	for i, seed := range seeds {
		site := at(weburl.Host(seed))
		site.hasSeed, site.plain = true, site.plain || i < given && strings.HasPrefix(seed, "http:")
	}
	for _, o := range s.given.Origins {
		at(weburl.Host(o.Origin + "/")).hasStorage = true
	}
	for _, c := range s.given.Cookies {
		at(strings.TrimPrefix(c.Domain, ".")).add(c)
	}
	for _, site := range s.sites {
		s.isOfUse = s.isOfUse || len(site.forEmbeds) > 0 || site.hasSeed && site.hasStorage
	}
	return s
}

var (
	signsIn = regexp.MustCompile(`(?i)sess|sid$|auth|token|jwt|login|logged|member`)
	// csrf matches the names of cookies whose values scripts repeat in a header, and those of such headers.
	csrf = regexp.MustCompile(`(?i)[cx]srf|verification-?token`)
)

// ProvesCookie reports whether a site checks a header of this name against the cookies that came with the page.
func ProvesCookie(header string) bool { return csrf.MatchString(header) }

func (s *site) add(c crawl.SessionCookie) {
	domain, wide := strings.CutPrefix(c.Domain, ".")
	cookie := &wire.Cookie{
		Name: c.Name, Value: c.Value, Domain: domain, Path: c.Path, HostOnly: !wide, Secure: c.Secure, ExpiresUnix: cmp.Or(int64(c.Expires), math.MaxInt64),
	}
	// A file may have the cookies of a whole browser. No page must get its user's mail into the archive by embedding it.
	if s.cookies = append(s.cookies, cookie); s.hasSeed || c.SameSite == "None" {
		s.forEmbeds = append(s.forEmbeds, cookie)
	}
	// The cookies of analytics and of bot filters begin with an underscore, and come and go.
	named, own := signsIn.MatchString(c.Name), !strings.HasPrefix(c.Name, "_")
	if named && c.HTTPOnly || own && (named || c.HTTPOnly) {
		s.credentials[c.Name] = true
	}
}

// SignsIn reports whether the crawl has a session, or the header Cookie or Authorization. Only then are
// the cookies that sites set secrets too. Any other crawl's responses are archived byte for byte.
func (s *Session) SignsIn() bool { return s != nil && s.signsIn }

// siteOf returns an empty site if the session has none for the URL.
func (s *Session) siteOf(url string) *site {
	return cmp.Or(s.sites[crawl.RegisteredDomain(weburl.Host(url))], new(site))
}

func (s *site) isSignedIn() bool { return len(s.cookies) > 0 || s.hasStorage }

func (s *site) trusts(url string) bool { return s.plain || strings.HasPrefix(url, "https:") }

// Sign completes a request. Its Cookie has those that sites have set, which replace their namesakes in the session.
func (s *Session) Sign(now time.Time, r *fetch.Request, isEmbed bool) {
	site, set := s.siteOf(r.URL), s.seal.Open(cookies.ParsePairs(r.Cookie))
	var own cookies.List
	if site.isSignedIn() && site.trusts(r.URL) {
		if own = site.cookies; isEmbed {
			own = site.forEmbeds
		}
		r.Secret, r.Reveal = true, s.standIns().revealAt(r.URL)
	} else {
		set = slices.DeleteFunc(set, func(c cookies.Pair) bool { return site.credentials[c.Name] })
	}
	// The page's cookies may be out of date. That matters less only where it has repeated one in a header.
	pages := slices.DeleteFunc(cookies.ParsePairs(r.Script.Header("Cookie")), func(c cookies.Pair) bool { return c.Value == crawl.Redacted })
	repeated := slices.DeleteFunc(slices.Clone(pages), func(c cookies.Pair) bool { return !csrf.MatchString(c.Name) })
	all := pages.With(cookies.ParsePairs(own.Header(now, r.URL))).With(set).With(repeated)
	r.Cookie, r.SignedIn = all.String(), true

	// A script can only have repeated the value that the page's record has.
	if i := slices.IndexFunc(all, func(c cookies.Pair) bool { return r.Script.IsScripted() && csrf.MatchString(c.Name) }); i >= 0 {
		r.Script = r.Script.WithValues(func(name, value string) string {
			if value == crawl.Redacted && ProvesCookie(name) {
				plain, _ := url.PathUnescape(all[i].Value) // If it has a stray percent sign, it was not escaped.
				return cmp.Or(plain, all[i].Value)
			}
			return value
		})
	}
}

// Seal returns the cookies that a response has set, in the form in which they may be stored.
func (s *Session) Seal(set cookies.List) cookies.List { return s.seal.Close(set) }

// Renewed returns those of a response's cookies that take the place of the session's credentials. All later
// requests need them. One that a site deletes is still sent, so that no link changes another page.
func (s *Session) Renewed(url string, set cookies.List) cookies.List {
	if s == nil || len(set) == 0 {
		return nil
	}
	site := s.siteOf(url)
	return slices.DeleteFunc(slices.Clone(set), func(c *wire.Cookie) bool { return !site.credentials[c.Name] || !site.trusts(url) || deletes(c) })
}

func deletes(c *wire.Cookie) bool { return c.ExpiresUnix == 0 || c.Value == "" }

// Shields reports whether a script of some origin needs the site's own leave to read the answer to a URL, which may be the user's alone.
func (s *Session) Shields(url, origin string) bool {
	if s == nil {
		return false
	}
	site := s.siteOf(url)
	return (site.hasSeed || site.isSignedIn()) && (!strings.HasPrefix(origin, "http") || s.siteOf(origin+"/") != site)
}
