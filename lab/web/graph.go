package web

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// A Ref names a URL within a site in eight bytes: its class, its host and a number.
type Ref uint64

// A Class is a family of paths.
type Class uint8

// The classes of URL.
const (
	Page     Class = iota // number 0 is "/"
	Redirect              // to the page of the same number
	Private               // forbidden by robots.txt
	Image
	Style   // a style sheet that names fonts
	Failing // answers 500 or 503, or resets the connection
	Robots
	Other // anything else; the number is a hash of the path
)

const (
	numberBits = 35
	maxNumber  = 1 << numberBits
	maxHosts   = 1 << 26
	hostFanout = 20 // hosts that a front page introduces
)

// NewRef names a URL.
func NewRef(c Class, host int, number int64) Ref {
	return Ref(c)<<61 | Ref(host)<<numberBits | Ref(number)
}

// Class returns the family of paths that r belongs to.
func (r Ref) Class() Class { return Class(r >> 61) }

// Host returns the number of r's host within its site.
func (r Ref) Host() int { return int(r>>numberBits) & (maxHosts - 1) }

// Number tells r from the others of its class on its host.
func (r Ref) Number() int64 { return int64(r & (maxNumber - 1)) }

// Seed is the front page of a site's first host, from which all else can be reached.
const Seed = Ref(0)

// A Graph answers questions about a site's URLs and links.
type Graph struct {
	Site
	domain, scheme string
	port           string // with its colon, or empty
	salt           uint64
	fresh          int64
	embeds
}

// Graph prepares the site for questions.
func (s Site) Graph() *Graph {
	g := s.graph()
	g.embeds = g.drawEmbeds(0)
	return g
}

func (s Site) graph() *Graph {
	g := &Graph{Site: s, domain: s.Domain(), scheme: "http://", fresh: int64(s.Fresh)}
	g.salt = xxh3.HashString(g.domain)
	if s.TLS != 0 || s.Kind == BadTLS {
		g.scheme = "https://"
	}
	if s.Port != 0 {
		g.port = ":" + strconv.Itoa(s.Port)
	}
	if g.fresh == 0 {
		g.fresh = int64(max(1, s.links()/10))
	}
	return g
}

func (g *Graph) pagesOn(host int) int64 {
	switch {
	case g.isSubdomain(host):
		return 1
	case g.Pages == 0, every(g.EndlessHosts, int64(host)):
		return maxNumber
	case g.Uneven != 0:
		return int64(max(1, g.Pages/(host+1)))
	}
	return int64(g.Pages)
}

// entrance is the URL by which other pages refer to a page.
func (g *Graph) entrance(host int, page int64) Ref {
	if page > 0 && every(g.Redirects, page) {
		return NewRef(Redirect, host, page)
	}
	return NewRef(Page, host, page)
}

// IsTarget reports whether r is a page that can be reached only through a redirect.
func (g *Graph) IsTarget(r Ref) bool {
	return r.Class() == Page && g.entrance(r.Host(), r.Number()) != r
}

// Children appends the links that r introduces. Every URL but the seed is the child of exactly one other.
func (g *Graph) Children(to []Ref, r Ref) []Ref {
	host, page := r.Host(), r.Number()
	if r.Class() == Redirect {
		return append(to, g.targetOf(r))
	}
	if r.Class() == Style {
		return appendFonts(to, r)
	}
	if r.Class() != Page || g.isDeadHost(host) {
		return to
	}
	for child := g.fresh*page + 1; child <= g.fresh*(page+1) && child < g.pagesOn(host); child++ {
		to = append(to, g.entrance(host, child))
	}
	for h := hostFanout*host + 1; page == 0 && h <= hostFanout*(host+1) && h < g.Hosts; h++ {
		to = append(to, g.FrontDoor(h))
	}
	if page == 0 {
		to = g.appendSubdomains(to, host)
	}
	if r == Seed && g.Sitemap > 0 {
		to = append(to, sitemapRef())
	}
	if every(g.Private, page) {
		to = append(to, NewRef(Private, host, page))
	}
	if every(g.Images, page) || every(g.Built, page) {
		to = append(to, NewRef(Image, host, page))
	}
	to = g.appendFiles(to, host, page)
	if every(g.Failing, page) {
		to = append(to, NewRef(Failing, host, page/int64(g.Failing)))
	}
	if host == 0 {
		for i := range g.DeadHosts {
			to = append(to, NewRef(Page, max(1, g.Hosts)+int(page)*g.DeadHosts+i, 0))
		}
	}
	return g.embedsOf(host).appendNew(to, page)
}

// Outlinks appends all of r's links: its children, then links back to earlier pages. Those are
// spread evenly, so that no cache of recent URLs can stand in for a seen-set, and one in five
// leads to an earlier host.
func (g *Graph) Outlinks(to []Ref, r Ref) []Ref {
	if g.isSitemap(r) {
		return g.appendListed(to)
	}
	full := len(to) + g.links()
	to = g.Children(to, r)
	if r.Class() == Page && r.Number() > 0 {
		to = append(to, g.embedsOf(r.Host()).everywhere...)
	}
	if r.Class() == Page && g.RealWeight > 0 {
		if full += ownPictures + sharedFiles; r.Number() > 0 {
			to = appendSharedFiles(to, r.Host())
		}
	}
	random := stream(g.salt ^ uint64(r))
	for r.Class() == Page && len(to) < full {
		host := r.Host()
		if host > 0 && random.below(5) == 0 {
			host = int(random.below(int64(min(host, max(1, g.Hosts)))))
		}
		to = append(to, g.entrance(host, random.below(min(r.Number()+1, g.pagesOn(host)))))
	}
	return to
}

// Status is the status with which a healthy site answers r.
func (g *Graph) Status(r Ref) int {
	switch {
	case r.ThirdParty() && (r.Class() == Image || r.Class() == Style || r.Class() == Robots), g.isSitemap(r):
		return 200
	case r.Class() == Redirect && g.targetOf(r).Host() != r.Host():
		return 301
	case r.Class() == Other || r.Host() >= max(1, g.Hosts) && !g.isSubdomain(r.Host()) || g.pageOf(r) >= g.pagesOn(r.Host()):
		return 404
	case r.Class() == Redirect:
		return 301
	}
	return 200
}

// NeverServed reports whether every request for r fails, however long a crawl waits.
func (g *Graph) NeverServed(r Ref) bool { return r.Class() == Failing || g.HostIsDead(r) }

// HostIsDead reports whether r's host is in trouble for good.
func (g *Graph) HostIsDead(r Ref) bool {
	_, until := g.ailment(r.Host())
	return g.SiteOf(r).Dead() || g.isDeadHost(r.Host()) || until == forGood
}

func (g *Graph) isDeadHost(host int) bool {
	return g.DeadHosts > 0 && host >= max(1, g.Hosts) && host < firstParty
}

// URL spells r out. The path of class Other is not known, so its hash stands in.
func (g *Graph) URL(r Ref) string { return string(appendPath(g.appendOrigin(nil, r.Host()), r)) }

// Locate is the inverse of URL. A URL of neither the site nor a third party is of class Other.
func (g *Graph) Locate(url string) Ref {
	_, rest, _ := strings.Cut(url, "://")
	authority, _, _ := strings.Cut(rest, "/")
	_, host := splitHost(strings.TrimSuffix(authority, g.port))
	var buf [128]byte
	path, ok := strings.CutPrefix(url, string(g.appendOrigin(buf[:0], host)))
	if !ok || !strings.HasPrefix(path, "/") {
		return otherRef(0, url)
	}
	return locatePath(host, path)
}

func (g *Graph) appendOrigin(b []byte, host int) []byte {
	site := g.SiteOf(NewRef(Page, host, 0))
	b = append(b, site.scheme...)
	if site == g {
		return append(g.appendName(b, host), g.port...)
	}
	return append(append(b, site.domain...), g.port...)
}

func (c Class) affixes() (folder, extension string) {
	switch c {
	case Page:
		return "/story/", ".html"
	case Redirect:
		return "/go/", ""
	case Private:
		return "/private/", ".html"
	case Image:
		return "/media/", ".png"
	case Style:
		return "/css/", ".css"
	case Failing:
		return "/search/", ""
	}
	return "/other/", ""
}

// appendPath gives each path a random slug, since real URLs do not compress to nothing.
func appendPath(b []byte, r Ref) []byte {
	switch {
	case r.Class() == Robots:
		return append(b, "/robots.txt"...)
	case r.Class() == Page && r.Number() == 0:
		return append(b, '/')
	case r.Class() == Other && r == sitemapRef():
		return append(b, sitemapPath...)
	}
	folder, extension := r.Class().affixes()
	b = append(strconv.AppendInt(append(b, folder...), r.Number(), 10), '-')
	slug := stream(r)
	for bits, i := slug.next(), 0; i < 8; bits, i = bits>>4, i+1 {
		b = append(b, "etaoinshrdlucmfw"[bits&15])
	}
	return append(b, extension...)
}

func locatePath(host int, path string) Ref {
	switch {
	case path == "/robots.txt":
		return NewRef(Robots, host, 0)
	case path == "/":
		return NewRef(Page, host, 0)
	}
	for c := Page; c < Robots; c++ {
		folder, _ := c.affixes()
		if rest, ok := strings.CutPrefix(path, folder); ok {
			digits, _, _ := strings.Cut(rest, "-")
			n, err := strconv.ParseUint(digits, 10, numberBits)
			var buf [64]byte
			if r := NewRef(c, host, int64(n)); err == nil && string(appendPath(buf[:0], r)) == path {
				return r
			}
		}
	}
	return otherRef(host, path)
}

func otherRef(host int, path string) Ref {
	return NewRef(Other, host, int64(xxh3.HashString(path)%maxNumber))
}

// A stream is the SplitMix64 generator, which costs nothing to seed.
type stream uint64

func (s *stream) next() uint64 {
	*s += 0x9e3779b97f4a7c15
	z := uint64(*s)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (s *stream) fraction() float64 { return float64(s.next()>>11) / (1 << 53) }

func (s *stream) below(n int64) int64 { return int64(s.next() % uint64(n)) }
