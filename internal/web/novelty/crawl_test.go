package novelty

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/web/links"
)

// A request is what a made-up site is asked.
type request struct {
	*url.URL
	random *rand.Rand
	serial int
}

func (r request) text(name string) string { return r.Query().Get(name) }

func (r request) number(name string) int {
	n, _ := strconv.Atoi(r.text(name))
	return n
}

// scan reports whether the path and query are as the format says.
func (r request) scan(format string, into ...any) bool {
	_, err := fmt.Sscanf(r.RequestURI()+" $", format+" $", into...)
	return err == nil
}

// An answer is a page, a file if it has bytes, or a redirect. The zero value is a plain 404.
type answer struct {
	status   int
	title    string
	extra    string // markup
	links    []string
	bytes    string
	location string
	cookies  bool
	real     string // its name, if the crawl must get it
}

func (a answer) markup() string {
	var b strings.Builder
	title := html.EscapeString(a.title)
	fmt.Fprintf(&b, "<!doctype html><title>%s</title><h1>%s</h1><p>The society keeps maps of the valley.</p>", title, title)
	for _, link := range a.links {
		fmt.Fprintf(&b, `<a href="%s">more</a> `, html.EscapeString(link))
	}
	return b.String() + a.extra + "<footer>© 1998–2026 The Society</footer>"
}

type site func(request) answer

// A trial is a crawl of one site, breadth first, with the parts that a worker and a partition give to the measure.
type trial struct {
	tracker *Tracker
	log     [][]byte
	queue   []crawl.Entry
	seen    map[string]bool

	requests, dropped, sameAnswers, unread, suspects int64
	got                                              map[string]int
	aliases                                          map[string]string
}

// A mode is a way in which a real crawl may differ from a plain one.
type mode struct {
	name       string
	seed       uint64
	window     int // of the queue's first URLs, any may be answered next
	crashEvery int // pages
}

func modes() []mode {
	all := []mode{{"in order", 1, 1, 0}, {"out of order, with crashes", 2, 8, 97}}
	if !long.Wanted() {
		return all[1:]
	}
	for seed := uint64(3); seed < 7; seed++ {
		all = append(all, mode{fmt.Sprint("seed ", seed), seed, 1 + int(seed%8), int(seed%2) * 301})
	}
	return all
}

func run(t testing.TB, s site, m mode, most int64) *trial {
	const seed = "http://valley.test/"
	scope, err := crawl.NewScope(crawl.DefaultSpec().Scope, []string{seed})
	if err != nil {
		t.Fatal(err)
	}
	c := &trial{tracker: New(nil), queue: []crawl.Entry{{URL: seed}}, seen: map[string]bool{seed: true}, got: map[string]int{}, aliases: map[string]string{}}
	for random := rand.New(rand.NewPCG(m.seed, 0)); len(c.queue) > 0 && c.requests <= most; {
		i := random.IntN(min(m.window, len(c.queue)))
		e := c.queue[i]
		c.queue[i] = c.queue[0]
		c.queue = c.queue[1:]
		if original, ok := c.tracker.Original(e.URL); ok {
			c.aliases[e.URL] = original
			continue
		}
		c.requests++
		e.Details = c.tracker.Brief(e)
		parsed, _ := url.Parse(e.URL)
		c.save(read(e, s(request{parsed, random, int(c.requests)}), scope, c.got))
		if m.crashEvery > 0 && int(c.requests)%m.crashEvery == 0 {
			c.crash()
		}
	}
	return c
}

func read(e crawl.Entry, a answer, scope *crawl.Scope, got map[string]int) Page {
	if a.real != "" {
		got[a.real]++
	}
	var kept crawl.LinksBuilder
	add := func(url []byte, hop crawl.Hop) {
		if link, skip := scope.Admit(e, crawl.Link{URL: url, Hop: hop}); skip == "" {
			kept.AddLink(link)
		}
	}
	page := Page{Entry: e, Status: cmp.Or(a.status, 200), WithholdsCookies: a.cookies}
	switch {
	case a.location != "":
		target, _ := weburl.Resolve(e.URL, a.location)
		page.Status = 302
		add([]byte(target), crawl.HopRedirect)
	case a.bytes != "" && !e.IsEmbed() && FoundOnBarrenPage(e):
		page.Sketch = OfPrintout(e.URL, []byte(a.bytes))
	case a.bytes != "":
		page.Sketch = OfFile(a.bytes)
	case a.title == "":
		page.Status, page.Sketch = 404, OfFile("No such page.")
	default:
		var s Sketcher
		s.Begin(e.URL)
		body := []byte(a.markup())
		var finder links.Finder
		finder.Find(links.Document{URL: e.URL, ContentType: "text/html; charset=utf-8", Body: body, Reader: &s}, func(url []byte, hop crawl.Hop) {
			if finder.IsPreview() {
				s.Preview(url)
			} else {
				s.Link(url, hop)
			}
			add(url, hop)
		})
		page.Sketch = s.End(Outline{Body: body, Links: kept.Links(), IsHTML: true})
	}
	if a.title != "" && page.Status == 200 && !NeedsReading(e) {
		page.Sketch = Unread()
	}
	page.Links = kept.Links()
	return page
}

func (c *trial) save(page Page) {
	verdict := c.tracker.Judge(page)
	c.dropped, c.sameAnswers = c.dropped+verdict.Dropped, c.sameAnswers+verdict.SameAnswers
	if verdict.MayBeTrap {
		c.suspects++
	}
	if bytes.Equal(page.Sketch, Unread()) {
		c.unread++
	}
	from := page.Entry
	from.Details = from.Details.With(crawl.Trail, verdict.Trail)
	for link := range verdict.Links.Each() {
		if !c.seen[string(link.URL)] {
			at := len(c.queue)
			if link.Hop == crawl.HopEmbed || from.Follow(link).IsScout() {
				at = 0
			}
			c.seen[string(link.URL)], c.queue = true, slices.Insert(c.queue, at, from.Follow(link))
		}
	}
}

func (c *trial) crash() {
	if len(c.log) == 3 {
		c.log = nil
	}
	c.log = append(c.log, c.tracker.Take(len(c.log) == 0))
	c.tracker = New(c.log)
}

// A specimen is a site with so many real pages, which a crawl must get in at most so many requests.
type specimen struct {
	name  string
	site  site
	pages int
	most  int64
}

func (s specimen) check(t *testing.T, more func(*testing.T, *trial)) {
	t.Run(s.name, func(t *testing.T) {
		if s.most > 200 && xxh3.HashString(s.name)%12 != 0 { // A quick run takes a sample.
			long.Only(t)
		}
		t.Parallel()
		for i, m := range modes() {
			c := run(t, s.site, m, s.most)
			if c.requests > s.most || len(c.got) != s.pages {
				t.Fatalf("%s: %d of %d pages in %d requests, of at most %d, and %d are queued", m.name, len(c.got), s.pages, c.requests, s.most, len(c.queue))
			}
			if more(t, c); i == 0 {
				t.Logf("%d requests", c.requests)
			}
		}
	})
}

// home puts a home page with these links before a site.
func home(s site, links ...string) site {
	return func(r request) answer {
		if r.RequestURI() == "/" {
			return answer{title: "Home", links: links}
		}
		return s(r)
	}
}

// everywhere adds markup to each of a site's pages.
func everywhere(s site, markup func(request) string) site {
	return func(r request) answer {
		a := s(r)
		a.extra += markup(r)
		return a
	}
}

// word makes a word of a number.
func word(n int) string {
	var b []byte
	for n += 500; n > 0; n /= 80 {
		b = append(b, "bcdfghjklmnprstv"[n%16], "aeiou"[n/16%5])
	}
	return string(b)
}

// prose makes a paragraph that is a name's own.
func prose(name any) string {
	random := rand.New(rand.NewPCG(xxh3.HashString(fmt.Sprint(name)), 0))
	return "<p>" + strings.Join(each(0, 30, func(int) string { return word(random.IntN(200)) }), " ") + "</p>"
}

func each(from, to int, text func(int) string) (texts []string) {
	for i := from; i < to; i++ {
		texts = append(texts, text(i))
	}
	return texts
}

func series(format string, from, to int) []string {
	return each(from, to, func(i int) string { return fmt.Sprintf(format, i) })
}

func token(r request, alphabet string, length int) string {
	return strings.Join(each(0, length, func(int) string { return string(alphabet[r.random.IntN(len(alphabet))]) }), "")
}

const (
	hexDigits = "0123456789abcdef"
	base64URL = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
)
