package browser

// The crawl has a site's cookies itself, and decides who gets them. A script's GET adds only those that the page's scripts have set.

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/signin"
)

// sitesCookies are the names of those that a render has got from the archive's responses, or from the session.
type sitesCookies map[string]bool

func (r *requests) noteCookies(answer response) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, field := range answer.header["Set-Cookie"] {
		if name, _, _ := strings.Cut(field, "="); len(r.sitesCookies) < maxURLs {
			r.sitesCookies[strings.TrimSpace(name)] = true
		}
	}
}

func (p Page) sessionsCookies() sitesCookies {
	names := sitesCookies{}
	for name := range p.Session.CookieNames() {
		names[name] = true
	}
	return names
}

// withScriptsCookies leaves all of them to a POST, and to a request that repeats one in a header. Counters' are left out, and a file gets none.
func (r *requests) withScriptsCookies(q request, url string) request {
	names := slices.Collect(maps.Keys(q.Request.Headers))
	at := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, "Cookie") })
	if at < 0 || !q.isCall() || q.Request.Method == http.MethodPost || slices.ContainsFunc(names, signin.ProvesCookie) {
		return q
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	own := slices.DeleteFunc(cookies.ParsePairs(q.Request.Headers[names[at]]), func(c cookies.Pair) bool { return r.sitesCookies[c.Name] || !cookies.MayHoldState(c.Name) })
	q.Request.Headers = maps.Clone(q.Request.Headers)
	if q.Request.Headers[names[at]] = own.String(); len(own) == 0 || crawl.IsNamedLikeAFile(url) {
		delete(q.Request.Headers, names[at])
	}
	return q
}
