package faulttest

import (
	"fmt"
	"html"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// A finiteSite has sections that look more or less like traps. Each page names its URL in a comment, so none can pass for another.
type finiteSite struct {
	*rand.Rand
	pages  map[string][2]string
	embeds map[string]string // by page
}

func (s *finiteSite) words(n int) string {
	text := make([]byte, 7*n)
	for i := range text {
		letters := []string{"bdklmnprst", "aeiou"}[i%7%2]
		if text[i] = letters[s.IntN(len(letters))]; i%7 == 6 {
			text[i] = ' '
		}
	}
	return strings.TrimSpace(string(text))
}

func (s *finiteSite) page(path, text string, links ...string) string {
	body := fmt.Sprintf("<!-- %s --><p>%s</p>", path, text)
	for _, link := range links {
		body += fmt.Sprintf(`<a href="%s">more</a>`, html.EscapeString(link))
	}
	if s.IntN(200) == 0 {
		picture := fmt.Sprintf("/up/up/up/up/%d.png", len(s.pages))
		s.pages[picture], s.embeds[path] = [2]string{"image/png", noise(picture)}, picture
		body += `<img src="` + picture + `">`
	}
	s.pages[path] = [2]string{"text/html", body}
	return path
}

func (s *finiteSite) article(path string, links ...string) string {
	return s.page(path, s.words(20), links...)
}

func times(n int, link func(int) string) (links []string) {
	for i := range n {
		links = append(links, link(i))
	}
	return links
}

// section adds one of a random kind, and returns its entrance.
func (s *finiteSite) section(at string) string {
	switch s.IntN(7) {
	case 0: // versions, of which the first are alike
		name, alike := []string{"sid", "rev", "cfid", "utm_zone"}[s.IntN(4)], s.IntN(40)
		return s.article(at, times(60, func(i int) string {
			path := fmt.Sprintf("%s%d?%s=%016x", at, i/3, name, s.Uint64())
			if i < alike {
				return s.page(path, "This version is withdrawn.")
			}
			return s.article(path)
		})...)
	case 1: // a list whose pages are empty for long
		next := s.article(at + "last")
		for n := 10 + s.IntN(300); n > 0; n-- {
			next = s.page(fmt.Sprintf("%s?from=%016x", at, s.Uint64()), "Nothing here.", next)
		}
		return next
	case 2: // folders
		var folder func(path string, levels int) string
		folder = func(path string, levels int) string {
			if levels == 0 {
				return s.article(path)
			}
			return s.page(path, "Index of "+path, times(1+s.IntN(5), func(i int) string { return folder(fmt.Sprint(path, i+1, "/"), levels-1) })...)
		}
		return folder(at, 2+s.IntN(3))
	case 3: // tables
		table := func(path string, links ...string) string {
			return s.page(path, fmt.Sprintf("<td>%d<td>%d<td>%d", s.IntN(999), s.IntN(999), s.IntN(999)), links...)
		}
		return s.article(at, times(40, func(int) string {
			town := at + s.words(1) + "/"
			return table(town, table(town+"postal/"))
		})...)
	case 4: // stories that are also linked with the sources of their clicks
		return s.article(at, times(30, func(i int) string {
			story := s.article(fmt.Sprint(at, "story-", i))
			tracked := times(2, func(n int) string { return fmt.Sprint(story, "?utm_source=list", n) })
			for _, name := range tracked {
				s.pages[name] = s.pages[story]
			}
			return s.article(story+"/teaser", append(tracked, story)...)
		})...)
	case 5: // pages that look like a wiki's, or like a loop
		return s.article(at, s.article(at+"?action=edit"), s.article(at+"?title=A&oldid=4"), s.article(at+"a/a/a/a/"))
	}
	return s.article(at, times(30, func(i int) string { return s.page(fmt.Sprint(at, "item?no=", i), fmt.Sprint("Item ", i)) })...)
}

func newFiniteSite(seed uint64) *finiteSite {
	s := &finiteSite{rand.New(rand.NewPCG(seed, 54)), map[string][2]string{}, map[string]string{}}
	s.article("/", times(6, func(int) string { return s.section("/" + s.words(1) + "/") })...)
	return s
}

// replays reports whether a URL is in the collection. It must then show what the site serves.
func (n *newsroom) replays(o *outlet, path string) bool {
	answer := n.ask(&n.public, "GET /library/news/2id_/"+o.url(path), "")
	for hops := 0; answer.Code == http.StatusFound && hops < 5; hops++ {
		answer = n.followRedirect(answer)
	}
	if answer.Code != http.StatusNotFound && (answer.Code != http.StatusOK || answer.Body.String() != o.special[path][1]) {
		n.Errorf("%s replays as %d %.200q", path, answer.Code, answer.Body)
	}
	return answer.Code != http.StatusNotFound
}

func TestEachURLOfAFiniteSiteReplaysOrIsWarnedOf(t *testing.T) {
	t.Parallel()
	const slots = 2
	seeds := uint64(1)
	if long.Wanted() {
		seeds = 8
	}
	for seed := range seeds {
		for _, workers := range []int{1, 4} {
			for _, skipTraps := range []bool{true, false} {
				t.Run(fmt.Sprintf("seed=%d,workers=%d,skip_traps=%v", seed, workers, skipTraps), func(t *testing.T) {
					t.Parallel()
					inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
						n.slots = slots
						for i := range workers {
							n.restart(fmt.Sprint("w", i))
						}
						site := newFiniteSite(seed)
						o := n.open(outlet{special: site.pages, latency: 200 * time.Millisecond})
						c := n.crawl(o, fmt.Sprintf(`"scope": {"skip_traps": %v}, "render": "off", "politeness": {"delay_ms": 0, "connections": 8}`, skipTraps))
						n.edit(func() {
							if isLent := len(o.askers) > 1; isLent != (workers > 1) {
								n.Errorf("the site was asked by %v", o.askers)
							}
						})
						n.judgeFinite(site, o, c, skipTraps)
					})
				})
			}
		}
	}
}

func (n *newsroom) judgeFinite(site *finiteSite, o *outlet, c api.Crawl, skipTraps bool) {
	absent := slices.DeleteFunc(slices.Sorted(maps.Keys(site.pages)), func(path string) bool { return n.replays(o, path) })
	warns := slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == crawl.WarnTrapSuspected })
	if n.Logf("%d of %d URLs are absent", len(absent), len(site.pages)); len(absent) > 0 && !(warns && skipTraps) {
		n.Errorf("these are absent, with the warnings %v: %v", c.Warnings, absent)
	}
	for page, picture := range site.embeds {
		if slices.Contains(absent, picture) && !slices.Contains(absent, page) {
			n.Errorf("%s lacks its picture", page)
		}
	}
}
