package index

// This file says which URLs belong to a site. A key cannot say that: it has sorted parameters, no capitals and no "www2.".
// So keys only say where to look, and a capture's own URL decides.

import (
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A Site is a domain with its subdomains, the URLs that begin in some way, or one page. The zero value has every URL.
// The scheme never counts, and a host is the same with and without "www.".
type Site struct {
	reach reach
	address
}

// A reach is the kind of a Site. The narrowest is the last.
type reach int

const (
	everyURL reach = iota
	wholeDomain
	byBeginning
	onePage
)

// An address is a URL in parts. They are split before they are unescaped, so that an escaped "?" begins no query.
type address struct {
	host, port  string // the port with its colon
	path, query string // with their "/" and "?"
}

func addressOf(url string) (a address) {
	_, rest, _ := strings.Cut(url, "://")
	if i := strings.IndexByte(rest, '?'); i >= 0 {
		rest, a.query = rest[:i], UnescapeFully(rest[i:])
	}
	authority, path, _ := strings.Cut(rest, "/")
	a.host, a.port = splitPort(authority[strings.LastIndexByte(authority, '@')+1:])
	a.host, a.path = strings.ToLower(strings.TrimSuffix(a.host, ".")), "/"+UnescapeFully(path)
	return a
}

// ParseSite reads a domain such as example.org, or the beginning of URLs such as example.org/news/. An empty text is every URL.
func ParseSite(text string) (Site, error) {
	if strings.TrimSpace(text) == "" {
		return Site{}, nil
	}
	s, host, err := parse(text)
	if s.reach = byBeginning; s.path == "/" && s.query == "" {
		s.reach, s.host = wholeDomain, host
	}
	return s, err
}

// ParsePage reads the URL of one page. The page is the same with and without a slash at the end of its path.
func ParsePage(text string) (Site, error) {
	s, _, err := parse(text)
	return s, err
}

// parse returns a page without its "www.", so that equal sites compare as equal. It also returns the whole host.
func parse(text string) (_ Site, host string, _ error) {
	if text = strings.TrimSpace(text); !strings.Contains(text, "://") {
		text = "http://" + text
	}
	url, err := weburl.Normalize(text)
	a := addressOf(url)
	host, a.host = a.host, strings.TrimPrefix(a.host, "www.")
	return Site{onePage, a}, host, err
}

// IsAll reports whether it has every URL.
func (s Site) IsAll() bool { return s.reach == everyURL }

// IsPage reports whether it is one page.
func (s Site) IsPage() bool { return s.reach == onePage }

// Has reports whether a normalised URL belongs to it.
func (s Site) Has(url string) bool { return s.IsAll() || s.has(addressOf(url)) }

func (s Site) has(a address) bool {
	sameHost := strings.TrimPrefix(a.host, "www.") == strings.TrimPrefix(s.host, "www.")
	samePath := strings.TrimSuffix(a.path, "/") == strings.TrimSuffix(s.path, "/")
	switch {
	case s.reach == wholeDomain && s.port == "":
		return sameHost || strings.HasSuffix(a.host, "."+s.host)
	case !sameHost || a.port != s.port:
		return false
	case s.reach == onePage:
		return samePath && a.query == s.query
	case s.query != "":
		return samePath && strings.HasPrefix(a.query, s.query)
	}
	return samePath || strings.HasPrefix(a.path, s.path)
}

// Narrowest returns the place in a list of the narrowest site that has a normalised URL, or -1. Of equal ones it takes the first.
func Narrowest(sites []Site, url string) int {
	a, best := addressOf(url), -1
	rank := func(s Site) []int {
		if s.reach == onePage && s.path == a.path {
			return []int{int(onePage) + 1}
		}
		return []int{int(s.reach), len(s.path) + len(s.query), len(s.host) + len(s.port)}
	}
	for i, s := range sites {
		if (s.IsAll() || s.has(a)) && (best < 0 || slices.Compare(rank(s), rank(sites[best])) > 0) {
			best = i
		}
	}
	return best
}

// KeysDecide reports whether it has every URL whose key has one of its Beginnings, so that nobody need ask Has.
func (s Site) KeysDecide() bool {
	first, _, _ := strings.Cut(s.host, ".")
	return s.IsAll() || s.reach == wholeDomain && s.port == "" && !isWWW(first)
}

// Beginnings returns a new list of what the keys of its URLs begin with. They are of the kind ByURL.
func (s Site) Beginnings() []string {
	if s.IsAll() {
		return []string{ByURL}
	}
	var all []string
	// A key lacks only the first "www." or "www2." of a host.
	bare := strings.TrimPrefix(s.host, "www.")
	for _, host := range []string{bare, "www." + bare, "www." + s.host} {
		key := ByURL + surtHost(host+s.port)
		page := key + ")" + surtPath(Printable(s.path, "#%"))
		switch {
		case s.reach == wholeDomain && s.port == "":
			all = append(all, key+")", key+":", ByURL+surtHost("www."+s.host)+",")
		case s.reach == wholeDomain:
			all = append(all, key+")")
		case s.reach == onePage || s.query != "":
			all = append(all, page+" ", page+"?")
		default:
			all = append(all, page)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}
