package robots

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
)

type example struct{ name, file, allowed, denied string }

func examples() []example {
	const all = "User-agent: *\n"
	return []example{
		{"empty", "", "/ /a", ""},
		{"not robots.txt", "<html><a href='Disallow: /'>", "/", ""},
		{"rules before any group", "Disallow: /\n" + all + "Disallow:", "/ /a", ""},
		{"itself", all + "Disallow: /", "/robots.txt", "/ /robots.txt2"},
		{"our group alone", all + "Disallow: /a\n\nUser-agent: FairShare/2.0\nDisallow: /b", "/a /B", "/b /bb"},
		{"our empty group", all + "Disallow: /\nUser-agent: fairshare", "/", ""},
		{"similar names", "User-agent: fair\nUser-agent: fairshare-bot\nDisallow: /", "/", ""},
		{"groups merge", "User-agent: fairshare\nDisallow: /a\nUser-agent: x\nDisallow: /b\nUser-agent: y\n\nUser-agent: fairshare\nDisallow: /c", "/b", "/a /c"},
		{"other records end no group", all + "Sitemap: /s.xml\nCrawl-delay: 1\nUser-agent: x\nDisallow: /a", "/", "/a"},
		{"longest wins", all + "Allow: /a\nDisallow: /a/b\nAllow: /a/b/c\nDisallow: /", "/a /a/b/c", "/a/b /b"},
		{"allow wins a tie", all + "Disallow: /a\nAllow: /a", "/a", ""},
		{"wildcards", all + "Disallow: *.gif$\nDisallow: /*/x*?y\nDisallow: /$", "/a.gif?b /x?y /a", "/a.gif /a.gif.gif /a/xz?y=1 /"},
		{"ends do not overlap", all + "Disallow: /ab*ba$", "/aba", "/abba"},
		{"escapes", all + "Disallow: /%62%61z\nDisallow: /ツ\nDisallow: /a%2fb\nDisallow: /c d\nDisallow: /?'", "/a/b", "/baz /b%61z /%e3%83%84 /a%2Fb /c%20d /?%27"},
		{"literal specials", all + "Disallow: /a-%2A\nDisallow: /b-%24\nDisallow: /c$d", "/a-x /b- /c", "/a-* /b-$ /c$d"},
		{"untidy", "\uFEFF user-AGENT\t: * # all\r\rDISALLOW : /a#b\r\n", "/b", "/a"},
	}
}

func TestRulesFollowRFC9309(t *testing.T) {
	for _, e := range examples() {
		rules := Parse([]byte(e.file))
		for want, uris := range map[bool]string{true: e.allowed, false: e.denied} {
			for uri := range strings.FieldsSeq(uris) {
				if rules.Allows(uri) != want {
					t.Errorf("%s: Allows(%q) is not %v", e.name, uri, want)
				}
			}
		}
	}
	if !AllowAll().Allows("/a") || DenyAll().Allows("/a") {
		t.Error("AllowAll or DenyAll does not")
	}
}

func TestCrawlDelay(t *testing.T) {
	for file, want := range map[string]time.Duration{
		"User-agent: *\nCrawl-delay: 0.25":                                  250 * time.Millisecond,
		"User-agent: *\nCrawl-delay: 1e30":                                  time.Minute,
		"User-agent: *\nCrawl-delay: -1\nCrawl-delay: NaN\nCrawl-delay: 3s": 0,
		"User-agent: x\nCrawl-delay: 9\nUser-agent: *\nCrawl-delay: 2":      2 * time.Second,
		"User-agent: *\nCrawl-delay: 9\nUser-agent: fairshare\nAllow: /":    0,
		"User-agent: *\nCrawl-delay: 2\n\nUser-agent: x\nCrawl-delay: 9":    2 * time.Second,
		"User-agent: fairshare\nUser-agent: x\nCrawl-delay: 9":              9 * time.Second,
	} {
		if got := Parse([]byte(file)).CrawlDelay(); got != want {
			t.Errorf("%q: got %v, want %v", file, got, want)
		}
	}
}

func FuzzEncodeKeepsTheRules(f *testing.F) {
	for _, e := range examples() {
		f.Add([]byte(e.file))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		rules := Parse(file)
		if again, ok := Decode(rules.Encode()); !ok || *again != *rules {
			t.Errorf("%+v became %+v", rules, again)
		}
		if odd, ok := Decode(file); ok {
			odd.Allows("/") // it must not panic
		}
	})
}

func FuzzMatchesAgreesWithRegexp(f *testing.F) {
	f.Add("/a*b*b$", "/abab")
	f.Add(strings.Repeat("*a", 20)+"b", strings.Repeat("a", 100)) // A backtracking matcher would never return.
	f.Fuzz(func(t *testing.T, pattern, uri string) {
		pattern, uri = string(appendPattern(nil, pattern)), canonical(uri)
		expression := strings.NewReplacer(`\*`, ".*", `\$`, "$").Replace(regexp.QuoteMeta(pattern))
		if want := regexp.MustCompile("^" + expression).MatchString(uri); matches(pattern, uri) != want {
			t.Errorf("%q on %q is not %v", pattern, uri, want)
		}
	})
}

// None of this can yield to the network.
func BenchmarkLargestFile(b *testing.B) {
	file := []byte("User-agent: *\n")
	for i := 0; len(file) < MaxBytes; i++ {
		file = fmt.Appendf(file, "Disallow: /*%x*none\n", i)
	}
	b.ReportAllocs()
	for b.Loop() {
		rules, _ := Decode(Parse(file).Encode())
		rules.Allows("/a/page.html")
	}
}

func TestColonsAndSlashesInAQueryMatchInEitherSpelling(t *testing.T) {
	spellings := []string{"https://a.test", "https%3A%2F%2Fa.test", "https%3a//a.test"}
	for _, inRule := range spellings {
		for _, inURL := range spellings {
			if Parse([]byte("User-agent: *\nDisallow: /go?to=" + inRule)).Allows("/go?to=" + inURL) {
				t.Errorf("%s does not cover %s", inRule, inURL)
			}
		}
	}
	rules := Parse([]byte("User-agent: *\nDisallow: /*%2F\nDisallow: /*to=ftp:"))
	for uri, want := range map[string]bool{"/a/b": true, "/a%2Fb": false, "/?a=%2F": false, "/?to=ftp%3A": false} {
		if rules.Allows(uri) != want {
			t.Errorf("%s is allowed: %t", uri, !want)
		}
	}
}
