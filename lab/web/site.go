// Package web is a synthetic web that keeps a log of what was asked of it.
//
// A host's name describes its site: p200-l20.news.test has 200 pages and answers
// after 20 ms. So a server needs no configuration, any number of servers give the
// same answers, and an audit can work out from a name alone which pages exist and
// what they link to. Crawlers reach it with --connect-to '*.test=ADDRESS,...'.
//
// The pages of a host form a tree: page i links to its children, which are new to a
// crawler, and fills up with links to pages numbered no higher than i, which a
// crawler has usually seen. The hosts of a site form a tree in the same way.
//
// Every response carries a Receipt, which ties a record in an archive to one line of
// the log and proves that its bytes are the ones sent.
package web

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A Site is one or more hosts that link to each other. A zero field means the default.
type Site struct {
	Name string // one DNS label; it also seeds the pages' content
	Kind Kind

	Pages int // on each host; zero is endless
	Hosts int // the first has the site's own name, the rest are its subdomains
	// Registry, if set, gives each host a domain of its own: see registry.go.
	Registry Registry
	Uneven   int // if 1, host h has Pages/(h+1) pages: Zipf's law
	// EndlessHosts makes one host in so many endless.
	EndlessHosts int
	KB           int // size of a page; 30
	RealWeight   int // if 1, its pages have as many files as real ones: see weight.go
	FileKB       int // of each of those; 37
	Links        int // on a page; 50
	Fresh        int // how many of those lead to children; a tenth
	TLS          int // if 1, the site's URLs are https
	// Encoding is Gzip or Brotli, for pages, if the client accepts it.
	Encoding int
	Port     int // in its URLs; this alone is not in the name

	LatencyMS   int
	CachedFront int // if 1, its front page and robots.txt come from a cache, in cachedLatency
	SlowAfterMS int // counted from the site's first request
	SlowMS      int // the latency from then on
	NameMS      int // that a lookup takes
	// Server, if set, is the number of an address that it shares with others. Otherwise each host has its own.
	Server int
	// Cores, if set, is how many requests its server works on at once. The others queue.
	Cores       int
	KBPerSecond int // at which a page trickles out

	// One page in so many has each of these.
	Redirects int // it can be reached only through a redirect
	Private   int // it links to a page that robots.txt forbids
	Images    int // it embeds an image, and first links to it, as a blog does
	Flaky     int // it answers 503 to each crawl's first try
	Failing   int // it links to a page that always fails
	Changing  int // it is different for each crawl
	Built     int // it is blank until its script has fetched its image, and only then has links
	Posted    int // if it is built, it asks for that image by a POST with a header, and also tries one that changes something
	Clicked   int // if it is built, it asks only once a button is pressed, and has another that changes something

	Sitemap       int // its front page links to a sitemap, which names so many of the first pages and their images
	Scripts       int // if 1, every page has a script that asks for nothing, as most real pages do
	DeadHosts     int // each page of the first host links to so many new hosts that reset every connection
	ThirdParties  int // if 1, its pages embed third parties as a real site's would
	Embeds        int // a third party that the front page embeds; see PartyNamed
	EmbeddedFiles int // how many of its files; 1

	Trouble       Trouble
	TroubleAfterS int
	TroubleForS   int // zero is for ever

	CrawlDelayS int // in robots.txt
	RobotsKB    int // of rules that forbid nothing which exists; on many hosts, it makes the site a hostile one
	// A host answers 429 with Retry-After beyond this many connections, each resting so long.
	LimitConnections int
	LimitDelayMS     int
	// The site answers 429 without Retry-After beyond this many requests a second.
	LimitPerSecond int
}

const cachedLatency = 30 * time.Millisecond

// RetryAfter is what a host over its limit asks for.
const RetryAfter = time.Second

type parameter struct {
	key   string
	value *int
}

func (s *Site) parameters() []parameter {
	return []parameter{
		{"p", &s.Pages}, {"n", &s.Hosts}, {"u", &s.Uneven}, {"k", &s.KB}, {"a", &s.Links}, {"f", &s.Fresh},
		{"rw", &s.RealWeight}, {"fk", &s.FileKB}, {"t", &s.TLS}, {"l", &s.LatencyMS}, {"sa", &s.SlowAfterMS}, {"sl", &s.SlowMS},
		{"r", &s.Redirects}, {"v", &s.Private}, {"i", &s.Images}, {"e", &s.Flaky},
		{"d", &s.CrawlDelayS}, {"rk", &s.RobotsKB}, {"lc", &s.LimitConnections}, {"ld", &s.LimitDelayMS},
		{"ls", &s.LimitPerSecond}, {"ks", &s.KBPerSecond}, {"b", &s.Failing}, {"dh", &s.DeadHosts},
		{"m", &s.Embeds}, {"mf", &s.EmbeddedFiles},
		{"x", (*int)(&s.Trouble)}, {"xa", &s.TroubleAfterS}, {"xf", &s.TroubleForS},
		{"z", &s.Encoding}, {"q", &s.NameMS}, {"s", &s.Server}, {"c", &s.Cores}, {"w", &s.ThirdParties},
		{"ry", (*int)(&s.Registry)}, {"eh", &s.EndlessHosts}, {"j", &s.Scripts}, {"jb", &s.Built}, {"g", &s.Changing},
		{"jp", &s.Posted}, {"jc", &s.Clicked}, {"sm", &s.Sitemap}, {"cf", &s.CachedFront},
	}
}

// Domain is the name of the site's first host.
func (s Site) Domain() string {
	words := []string{"www"}
	if s.Kind != Ordinary {
		words[0] = string(s.Kind)
	}
	for _, p := range s.parameters() {
		if *p.value != 0 {
			words = append(words, p.key+strconv.Itoa(*p.value))
		}
	}
	return strings.Join(words, "-") + "." + s.Name + ".test"
}

// Check reports whether the site can be named and served.
func (s Site) Check() error {
	if label, _, _ := strings.Cut(s.Domain(), "."); len(label) > 63 {
		return fmt.Errorf("site %s: too many settings for one DNS label", s.Domain())
	}
	if s.Hosts+s.Pages*s.DeadHosts > firstParty || s.Fresh > s.links() {
		return fmt.Errorf("site %s: too many hosts, or more fresh links than links", s.Domain())
	}
	if s.Registry != 0 && s.DeadHosts+s.Server+s.Embeds > 0 {
		return fmt.Errorf("site %s: a registry has dead hosts, addresses and third parties of its own", s.Domain())
	}
	if s.RealWeight > 0 && s.Images+s.Built > 0 {
		return fmt.Errorf("site %s: pages of real weight have no further images", s.Domain())
	}
	_, err := ParseSite(s.Domain())
	return err
}

// ParseSite is the inverse of Site.Domain.
func ParseSite(domain string) (Site, error) {
	labels := strings.Split(domain, ".")
	if len(labels) != 3 || labels[2] != "test" {
		return Site{}, fmt.Errorf("%q does not name a site", domain)
	}
	s := Site{Name: labels[1]}
	words := strings.Split(labels[0], "-")
	if words[0] != "www" {
		s.Kind = Kind(words[0])
	}
	for _, word := range words[1:] {
		key := strings.TrimRight(word, "0123456789")
		for _, p := range s.parameters() {
			if p.key == key {
				*p.value, _ = strconv.Atoi(word[len(key):]) // the round trip below catches errors
			}
		}
	}
	if !s.Kind.known() || s.Domain() != domain || s.Embeds > len(parties()) {
		return Site{}, fmt.Errorf("%q does not name a site", domain)
	}
	return s, nil
}

// splitHost separates a host name into its site's domain and its number within the site.
func splitHost(name string) (domain string, host int) {
	if strings.Count(name, ".") == 3 && name[0] == 'h' {
		label, rest, _ := strings.Cut(name, ".")
		if n, err := strconv.Atoi(label[1:]); err == nil && n > 0 && n < firstParty {
			domain, _ = cutDomain(rest)
			return domain, n
		}
	}
	if domain, host = cutDomain(name); host > 0 {
		return domain, host
	}
	return name, partyHosts()[name]
}

// Latency is how long the site takes to answer, age after its first request.
func (s Site) Latency(age time.Duration) time.Duration {
	if s.SlowMS > 0 && age >= time.Duration(s.SlowAfterMS)*time.Millisecond {
		return time.Duration(s.SlowMS) * time.Millisecond
	}
	return time.Duration(s.LatencyMS) * time.Millisecond
}

// CrawlDelay is the rest that the site's robots.txt asks for.
func (s Site) CrawlDelay() time.Duration { return time.Duration(s.CrawlDelayS) * time.Second }

// Endless reports whether a crawl of the site can only be ended from outside.
func (s Site) Endless() bool {
	return s.Kind == Ordinary && (s.Pages == 0 || s.EndlessHosts > 0 || s.Registry.Has(Farms))
}

func (s Site) links() int {
	if s.Links == 0 {
		return 50
	}
	return s.Links
}

func (s Site) pageBytes() int {
	if s.KB == 0 {
		return 30_000
	}
	return s.KB * 1000
}

func every(n int, page int64) bool { return n > 0 && page%int64(n) == int64(n)-1 }
