package weburl

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"

	whatwg "github.com/nlnwa/whatwg-url/url"
	"golang.org/x/net/idna"
)

const base = "http://site.test/a/b/page.html?q=1"

// examples maps references on base to their URLs; "" means that there is none.
func examples() map[string]string {
	return map[string]string{
		"":                              base,
		"#part":                         base,
		"?":                             "http://site.test/a/b/page.html?",
		"?b=2&a=%7e+'x y'#part":         "http://site.test/a/b/page.html?b=2&a=%7e+%27x%20y%27",
		" \n c\t.html ":                 "http://site.test/a/b/c.html",
		"../../../%2E/c/.%2e/d//e/..":   "http://site.test/d//",
		`\c\d?e\f`:                      `http://site.test/c/d?e\f`,
		"é {^|}%zz?é{^}":                "http://site.test/a/b/%C3%A9%20%7B%5E|%7D%zz?%C3%A9{^}",
		"http:c":                        "http://site.test/a/b/c",
		"https:c":                       "https://c/",
		"///other.test?x":               "http://other.test/?x",
		"HTTPS://Other.Test:443":        "https://other.test/",
		"//other.test:443":              "http://other.test:443/",
		"//other.test:0080/":            "http://other.test/",
		"//bücher.test/":                "http://xn--bcher-kva.test/",
		"//my_photos.Bücher.test/":      "http://my_photos.xn--bcher-kva.test/",
		"//a≠b.test/":                   "http://xn--ab-miv.test/",
		"//xn--ab-miv.test/":            "http://xn--ab-miv.test/",
		"//0x7f.1/":                     "http://127.0.0.1/",
		"//010.0.0.1/":                  "http://8.0.0.1/",
		"//[0:0::1]:81/":                "http://[::1]:81/",
		"//me@home:p w@other.test/":     "http://me%40home:p%20w@other.test/",
		"//-0/":                         "http://-0/",
		"1a:b":                          "http://site.test/a/b/1a:b",
		"//other.test:65536/":           "",
		"//256.0.0.1/":                  "",
		"//a b/":                        "",
		"//":                            "",
		"java\nscript:alert(1)":         "",
		"ftp://site.test/":              "",
		"//" + strings.Repeat("a", 2e3): "",
	}
}

func TestResolveFollowsTheStandard(t *testing.T) {
	for ref, want := range examples() {
		if got, err := Resolve(base, ref); got != want || (err != nil) != (want == "") {
			t.Errorf("%.80q: got %q, %v; want %q", ref, got, err, want)
		}
	}
}

func TestNormalizeWantsAnAbsoluteURL(t *testing.T) {
	for _, raw := range []string{"", "site.test", "/a", "//site.test/", "http://", "file:///etc/passwd"} {
		if url, err := Normalize(raw); !errors.Is(err, ErrInvalid) {
			t.Errorf("%q: got %q, %v", raw, url, err)
		}
	}
}

// agreeWithLibrary checks one reference against a complete implementation, and
// returns its URL. The library predates the escaping of '^'.
func agreeWithLibrary(t *testing.T, base, ref string) string {
	library := whatwg.NewParser(whatwg.WithPathPercentEncodeSet(whatwg.PathPercentEncodeSet.Set('^')))
	want := ""
	parsed, err := library.ParseRef(base, ref)
	if err == nil && (parsed.Scheme() == "http" || parsed.Scheme() == "https") && parsed.Hostname() != "" {
		want = parsed.Href(true)
	}
	got, _ := Resolve(base, ref)
	if again, _ := Normalize(got); again != got {
		t.Fatalf("%q is normalised again as %q", got, again)
	}
	if strings.ContainsAny(Host(got), "+-") && !strings.ContainsAny(Host(want), "+-") {
		return "" // It also takes a label such as "-0" for a number.
	}
	name, _ := idna.Punycode.ToUnicode(Host(got))
	if want == "" && strings.Contains(Host(got), "xn--") && strings.ContainsAny(name, "!\"$&'()*+,;=_`{}~≠≮≯") {
		return "" // And it applies the strict rules for host names to international ones.
	}
	if got != want {
		t.Fatalf("%q on %q: got %q, want %q", ref, base, got, want)
	}
	if got == "" {
		return ""
	}
	origin := parsed.Scheme() + "://" + parsed.Host()
	host, _, path := Split([]byte(got))
	if Host(got) != parsed.Hostname() || string(host) != Host(got) || string(HostBytes([]byte(got))) != Host(got) ||
		Origin(got) != origin || string(path) != parsed.Pathname() ||
		strings.Replace(got, "://"+Userinfo(got)+"@", "://", 1) != origin+RequestURI(got) && Userinfo(got) != "" {
		t.Fatalf("%q is cut into %q, %q, %q, %q", got, Origin(got), Userinfo(got), Host(got), RequestURI(got))
	}
	if strings.ContainsFunc(got, func(c rune) bool { return c <= ' ' || c > '~' || c == '#' }) {
		t.Fatalf("%q is not printable ASCII without a fragment", got)
	}
	return got
}

func TestRandomReferencesAgreeWithACompleteImplementation(t *testing.T) {
	pieces := strings.Split("http:,https:,HTTP:,/,/,//,\\,.,..,%2e,%2E,?,#,@,:,80,443,0,1,256,0x,a,B,xn--,-,_,é,%,%41, ,\t,[::1],1.2.3.4,',^", ",")
	random := rand.New(rand.NewPCG(1, 1))
	page := base
	for range 50_000 {
		var ref strings.Builder
		for range random.IntN(9) {
			ref.WriteString(pieces[random.IntN(len(pieces))])
		}
		if url := agreeWithLibrary(t, page, ref.String()); url != "" && len(url) < 100 {
			page = url
		}
	}
}

func FuzzResolve(f *testing.F) {
	for ref := range examples() {
		f.Add(base, ref)
	}
	f.Fuzz(func(t *testing.T, base, ref string) {
		base, err := Normalize(base)
		if err != nil {
			return
		}
		// We keep bytes that are not UTF-8, and refuse a huge authority.
		if again, _ := Normalize(base); again == base && utf8.ValidString(ref) && len(ref) < maxAuthorityBytes/4 {
			agreeWithLibrary(t, base, ref)
		} else {
			Resolve(base, ref)
		}
	})
}

func ordinaryReferences() [][]byte {
	return [][]byte{
		[]byte("p1234.html"), []byte("../library/os.html#os.getcwd"), []byte("/search?q=a+b&page=2"),
		[]byte("https://www.other.test/2024/05/a-long-title-of-an-article/"), []byte("//127.0.0.1:8080/a.png"),
	}
}

func TestOrdinaryReferencesAllocateNothing(t *testing.T) {
	var r Resolver
	r.SetBase(base)
	for _, ref := range ordinaryReferences() {
		if n := testing.AllocsPerRun(10, func() { r.Resolve(ref) }); n > 0 {
			t.Errorf("%s: %v allocations", ref, n)
		}
	}
}

// The complete parser copies the credentials for each '@', which took milliseconds for one link.
func TestAnOddAuthorityCostsFewAllocations(t *testing.T) {
	ref := []byte("//" + strings.Repeat("@", 1000) + "1^")
	if n := testing.AllocsPerRun(10, func() { new(Resolver).Resolve(append([]byte("http:"), ref...)) }); n > 30 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkResolve(b *testing.B) {
	refs := ordinaryReferences()
	b.Run("ours", func(b *testing.B) {
		var r Resolver
		r.SetBase(base)
		for i := 0; b.Loop(); i++ {
			r.Resolve(refs[i%len(refs)])
		}
	})
	b.Run("library", func(b *testing.B) {
		page, _ := whatwg.Parse(base)
		for i := 0; b.Loop(); i++ {
			url, _ := page.Parse(string(refs[i%len(refs)]))
			url.Href(true)
		}
	})
}
