package crawl

import "testing"

func TestPrefixesAndPatternsDoNotGoByTheSpellingOfEscapes(t *testing.T) {
	for _, c := range []struct {
		seed, exclude, link string
		want                Skip
	}{
		{"/é/", "none", "/%c3%a9/a", ""},
		{"/%c3%a9/", "none", "/%C3%A9/a", ""},
		{"/~ann/", "none", "/%7eann/a", ""},
		{"/%7Eann/", "none", "/~ann/a", ""},
		{"/5%/", "none", "/5%/%a", ""},
		{"/a/b/", "none", "/a%2Fb/c", SkipScope},
		{"/é/", "none", "/%c3%a8/a", SkipScope},
		{"/", "%C3%A9", "/%c3%a9", SkipExcluded},
		{"/", "%c3%a9", "/%C3%A9", SkipExcluded},
		{"/", "/~ann/", "/%7Eann/", SkipExcluded},
		{"/", "/%7Eann/", "/~ann/", SkipExcluded},
		{"/", "/%7Eann/", "/%7eann/", SkipExcluded},
		{"/", "%C3%A9a", "/%c3%a9A", ""},
		{"/", "/%7[Ee]ann/", "/~ann/", SkipExcluded},
		{"/", "%7[A-F]", "/~ann/", SkipExcluded},
		{"/", "%(20|7e)", "/~ann/", SkipExcluded},
		{"/", "%", "/~ann/", ""},
		{"/", "%[0-9A-F]{2}", "/~ann/", ""},
		{"/", "%[0-7].", "/~ann/", ""},
		{"/", "[A-Z]", "/%c3%a9", ""},
	} {
		const site = "http://a.test"
		scope, err := NewScope(ScopeRules{Kind: ScopePrefix, Exclude: []string{c.exclude}}, []string{site + c.seed})
		if err != nil {
			t.Fatal(err)
		}
		if _, got := scope.Admit(Entry{URL: site + c.seed}, Link{URL: []byte(site + c.link), Hop: HopLink}); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
