package crawl

import (
	"fmt"
	"strings"
	"testing"
)

const scopeSeed = "http://site.test/docs/index.html?from=a/b"

func newScope(t testing.TB, change func(*ScopeRules), seeds ...string) *Scope {
	rules := DefaultSpec().Scope
	change(&rules)
	scope, err := NewScope(rules, append(seeds, scopeSeed))
	if err != nil {
		t.Fatal(err)
	}
	return scope
}

func ofKind(kind string) func(*ScopeRules) { return func(r *ScopeRules) { r.Kind = kind } }

func TestEachKindTakesInMoreThanTheLast(t *testing.T) {
	rings := []struct {
		kind string
		adds []string
	}{
		{ScopePage, []string{scopeSeed}},
		{ScopePrefix, []string{"http://site.test/docs/", "https://site.test/docs/a/b?c"}},
		{ScopeHost, []string{"http://site.test/docs", "http://site.test/docs2/", "http://site.test/?/docs/", "http://me@site.test:81/docs/"}},
		{ScopeDomain, []string{"http://a.b.site.test/docs/"}},
		{ScopeAny, []string{"http://offsite.test/", "http://site.test.evil.test/", "http://site.test@evil.test/docs/", "http://test/"}},
	}
	for i, outer := range rings {
		scope := newScope(t, ofKind(outer.kind))
		for j, ring := range rings {
			for _, url := range ring.adds {
				if _, got := scope.check(Entry{}, []byte(url), HopLink); (got == "") != (j <= i) {
					t.Errorf("%s, %s: %q", outer.kind, url, got)
				}
			}
		}
	}
}

func TestScopeRules(t *testing.T) {
	const home, away = "http://site.test/", "http://away.test/"
	rules := func(r *ScopeRules) {
		r.Include, r.Exclude, r.MaxDepth = []string{`/wanted/`}, []string{`\.iso$`}, new(2)
	}
	scope := newScope(t, rules)
	for _, c := range []struct {
		path string // of the page that the URL is on
		hop  Hop
		url  string
		want Skip
	}{
		{"", HopLink, away + "wanted/a", ""},
		{"", HopLink, away + "wanted/a.iso", SkipExcluded},
		{"L", HopLink, home, ""},
		{"LL", HopLink, home, SkipDepth},
		{"LL", HopRedirect, home, ""},
		{"LL", HopEmbed, away, ""},
		{"LL", HopEmbed, away + "a.iso", SkipExcluded},
		{"E", HopLink, away, SkipScope},
		{"L", HopRedirect, away, ""},
		{"LER", HopRedirect, away, ""},
		{"R", HopRedirect, away, ""},
		{"R", HopRedirect, away + "a.iso", SkipExcluded},
		{strings.Repeat("R", 19), HopRedirect, home, ""},
		{strings.Repeat("R", 20), HopRedirect, home, SkipHops},
		{"L" + strings.Repeat("ER", 10), HopEmbed, home, SkipHops},
		{"L" + strings.Repeat("ER", 10), HopLink, home, ""},
		{"", HopLink, home + strings.Repeat("a", 2048-len(home)), ""},
		{"", HopEmbed, home + strings.Repeat("a", 2049-len(home)), SkipLength},
	} {
		from := Entry{Path: c.path, Depth: uint32(strings.Count(c.path, "L"))}
		if _, got := scope.check(from, []byte(c.url), c.hop); got != c.want {
			t.Errorf("%s, then %c to %.80s: got %q, want %q", c.path, c.hop, c.url, got, c.want)
		}
	}
	if hop, _ := scope.check(Entry{Path: "L"}, []byte(away), HopRedirect); hop != HopEmbed {
		t.Errorf("a redirect out of scope is passed on as %c", hop)
	}
	if _, got := newScope(t, func(r *ScopeRules) { r.Embeds = false }).check(Entry{}, []byte(home), HopEmbed); got != SkipScope {
		t.Error("an embed is fetched although embeds are off")
	}
}

func TestLongAndRepeatingPathsCostNoEmbedAndNothingWithoutSkipTraps(t *testing.T) {
	const home, twenty = "http://a.test/", "1/2/3/4/5/6/7/8/9/10/11/12/13/14/15/16/17/18/19/20/"
	wary, trusting := newScope(t, ofKind(ScopeAny)), newScope(t, func(r *ScopeRules) { r.Kind, r.SkipTraps = ScopeAny, false })
	for _, c := range []struct {
		path, from string
		hop        Hop
		url        string
		want       Skip
	}{
		{"L", twenty, HopLink, twenty + "?a/b", ""},
		{"L", twenty, HopLink, twenty + "21", SkipSegments},
		{"L", twenty, HopEmbed, twenty + "21.png", ""},
		{"L", twenty + "21/", HopLink, twenty + "21/22", SkipSegments},
		{"L", "a/b/a/b/a/", HopLink, "a/b/a/b/a/b?/a/a", ""},
		{"L", "a/b/a/b/a/b/", HopLink, "a/b/a/b/a/b/a", SkipRepeats},
		{"L", "a/a/a/", HopRedirect, "a/a/a/a", SkipRepeats},
		{"L", "", HopLink, "uploads/1/1/1/1/minutes.pdf", ""},
		{"L", "x/x/x/x/a.pdf", HopLink, "x/x/x/x/x/a.pdf", SkipRepeats},
		{"L", "1/1/1/1/", HopLink, "1/1/1/1/1/", ""},
		{"L", "1/1/1/1/1/", HopLink, "1/1/1/1/1/1/", SkipRepeats},
		{"LRREE", "a/a/a/style.css", HopEmbed, "a/a/a/a/hall.png", ""},
		{"LEEEE", "a/a/a/", HopEmbed, "a/a/a/a/", SkipRepeats},
	} {
		from := Entry{URL: home + c.from, Path: c.path}
		if _, got := wary.check(from, []byte(home+c.url), c.hop); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
		if _, got := trusting.check(from, []byte(home+c.url), c.hop); got != "" {
			t.Errorf("%+v: got %q without skip_traps", c, got)
		}
	}
}

func TestAGuessedSitemapDoesNotWidenAListedPrefix(t *testing.T) {
	scope := newScope(t, func(r *ScopeRules) { r.Kind, r.TrySitemap = ScopePrefix, true }).WithLists()
	sitemap := Entry{URL: GuessedSitemap("http://listed.test/choir/"), Path: "L"}
	if link, skip := scope.At(sitemap).Admit(sitemap, Link{URL: []byte("http://listed.test/other/"), Hop: HopLink}); skip == "" && !link.Unchecked {
		t.Error("a page outside the folder counts as covered")
	}
}

func TestWidenKeepsEverySeedAndChangesNoOlderScope(t *testing.T) {
	scopes := []*Scope{newScope(t, ofKind(ScopeHost))}
	url := func(i int) string { return fmt.Sprintf("http://h%d.test/", i) }
	for i := range 3 * maxRecentSeeds {
		scopes = append(scopes, scopes[i].Widen(url(i)))
	}
	for seeds, scope := range scopes {
		for i := range 3 * maxRecentSeeds {
			if _, got := scope.check(Entry{}, []byte(url(i)), HopLink); (got == "") != (i < seeds) {
				t.Fatalf("after %d seeds, %s: %q", seeds, url(i), got)
			}
		}
		if scope.Widen(scopeSeed) != scope {
			t.Fatal("the first seed was lost")
		}
	}
}

func TestNewScopeNamesTheBadField(t *testing.T) {
	for field, rules := range map[string]ScopeRules{
		"scope.kind": {Kind: "site"},
		"seeds[0]":   {Kind: ScopeAny},
	} {
		if _, err := NewScope(rules, []string{"nonsense"}); err == nil || !strings.HasPrefix(err.Error(), field) {
			t.Errorf("%s: %v", field, err)
		}
	}
}

func BenchmarkCheckWithManySeeds(b *testing.B) {
	var seeds []string
	for i := range 10_000 {
		seeds = append(seeds, fmt.Sprintf("http://h%d.test/news/", i))
	}
	url := []byte("http://h5000.test/news/2024/05/a-long-title.html")
	for _, kind := range []string{ScopeHost, ScopePrefix} {
		scope := newScope(b, ofKind(kind), seeds...)
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				scope.check(Entry{}, url, HopLink)
			}
		})
	}
}

func TestCostlyPatternYieldsAndStillMatches(t *testing.T) {
	rules := DefaultSpec().Scope
	rules.Exclude = []string{"(.?){1000}z$"}
	scope, err := NewScope(rules, []string{"http://a.test/"})
	if err != nil {
		t.Fatal(err)
	}
	for last, want := range map[string]Skip{"y": "", "z": SkipExcluded} {
		yields, url := 0, "http://a.test/"+strings.Repeat("x", 1000)+last
		if _, got := scope.MatchingWith(Matcher{Yield: func() { yields++ }}).check(Entry{}, []byte(url), HopLink); got != want || yields < 20 {
			t.Errorf("ending in %s: %q after %d yields", last, got, yields)
		}
	}
}

func (s *Scope) check(from Entry, url []byte, hop Hop) (Hop, Skip) {
	link, skip := s.Admit(from, Link{URL: url, Hop: hop})
	return link.Hop, skip
}
