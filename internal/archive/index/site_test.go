package index

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

func siteOf(t interface{ Fatal(...any) }, text string) Site {
	parse := ParseSite
	if page, isPage := strings.CutPrefix(text, "page "); isPage {
		parse, text = ParsePage, page
	}
	s, err := parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestASiteHasTheURLsThatItNamesAndNoOthers(t *testing.T) {
	for _, c := range []struct{ site, has, lacks string }{
		{"a.test", "a.test/ www2.a.test/x blog.a.test:81/", "ba.test/ a.test.org/"},
		{"www.a.test", "a.test/ www.a.test/x", "blog.a.test/ www2.a.test/"},
		{"www2.a.test", "www2.a.test/ x.www2.a.test/", "a.test/ www.a.test/ blog.a.test/"},
		{"a.test:81", "a.test:81/x", "a.test/ a.test:811/"},
		{"a.test/news/", "www.a.test/news/1 a.test/news a.test/news?p=2", "a.test/newsroom a.test/News/1 www2.a.test/news/ b.a.test/news/"},
		{"a.test/ä", "a.test/%c3%a4x a.test/%C3%A4", "a.test/%C3%84"},
		{"a.test/i?s=news", "a.test/i?s=news&id=7 a.test/i?s=newsroom", "a.test/i a.test/i%3Fs=news a.test/i?t=1&s=news"},
		{"page a.test/n?id=1", "www.a.test/n?id=1", "a.test/n?id=12 a.test/n?id=1&p=2 a.test/n"},
		{"page a.test", "a.test/", "a.test/x a.test/?p=1 b.a.test/"},
		{"page a.test/n", "a.test/n a.test/n/", "a.test/N a.test/n/1"},
	} {
		for want, urls := range map[bool]string{true: c.has, false: c.lacks} {
			for url := range strings.FieldsSeq(urls) {
				if siteOf(t, c.site).Has("https://"+url) != want {
					t.Errorf("that %s has %s should be %t", c.site, url, want)
				}
			}
		}
	}
}

func TestTheNarrowestSiteWins(t *testing.T) {
	var sites []Site
	for _, text := range []string{"page a.test/n/", "page a.test/n", "a.test/n/long", "a.test/n", "b.a.test", "a.test"} {
		sites = append(sites, siteOf(t, text))
	}
	for want, url := range []string{"other.test/", "a.test/n/", "a.test/n", "a.test/n/longer", "a.test/n/1", "b.a.test/n", "a.test/"} {
		if got := Narrowest(sites, "http://"+url); got != want-1 {
			t.Errorf("%s gets the site %d, not %d", url, got, want-1)
		}
	}
}

func TestASitesKeysLeadToAllItsURLs(t *testing.T) {
	some := func(most int, parts ...string) *rapid.Generator[string] {
		return rapid.Map(rapid.SliceOfN(rapid.SampledFrom(parts), 0, most), func(p []string) string { return strings.Join(p, "") })
	}
	hosts, ports := some(2, "www.", "www2.", "b."), some(1, ":81")
	paths := some(3, "a", "A", "/", "?", "z=1", "&", "%2F", "%3F", "%25", "ä", "%20")
	rapid.Check(t, func(t *rapid.T) {
		path := paths.Draw(t, "path")
		s := siteOf(t, some(1, "page ").Draw(t, "kind")+hosts.Draw(t, "host")+"a.test"+ports.Draw(t, "port")+"/"+path)
		for range 50 {
			url, err := weburl.Normalize("https://" + hosts.Draw(t, "host") + "a.test" + ports.Draw(t, "port") + "/" + path + paths.Draw(t, "rest"))
			if err != nil {
				t.Fatal(err)
			}
			found := slices.ContainsFunc(s.Beginnings(), func(b string) bool { return strings.HasPrefix(URLPrefix(url), b) })
			if has := s.Has(url); has && !found || found && !has && s.KeysDecide() {
				t.Fatalf("%v with the keys %q has %s: %t", s, s.Beginnings(), url, has)
			}
		}
	})
}
