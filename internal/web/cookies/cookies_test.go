package cookies

import (
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/publicsuffix"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

func (j *Jar) hear(now time.Time, url string, headers ...string) {
	j.Add(now, weburl.Host(url), Parse(now, url, slices.Values(headers)))
}

func (j *Jar) header(now time.Time, url string) string {
	return j.For(weburl.Host(url)).Header(now, url)
}

func TestARestoredJarSendsWhatTheStandardLibrarysWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pick := func(choices ...string) string { return rapid.SampledFrom(choices).Draw(t, "") }
		someURL := func() *url.URL {
			u, _ := url.Parse(pick("http://", "https://") + pick("a.org", "www.a.org", "wwwa.org", "x.github.io", "y.github.io", "10.0.0.1", "11.0.0.1") +
				pick("/", "/d", "/d/", "/d/e?f/g", "/de"))
			return u
		}
		theirs, _ := cookiejar.New(&cookiejar.Options{PublicSuffixList: publicsuffix.List})
		var ours, restored Jar
		for range 30 {
			from, to, now := someURL(), someURL(), time.Now()
			header := pick("a", "b") + "=" + pick("1", "2", `"3"`) + pick("", "; Secure") + pick("", "; Path=/", "; path=/d", "; Path=d") +
				pick("", "", "; Domain=.A.org", "; Domain=org", "; Domain=github.io", "; Domain=0.1") +
				pick("", "", "; Max-Age=0", "; Max-Age=999", "; Expires=Thu, 01 Jan 1970 00:00:00 GMT")
			parsed, _ := http.ParseSetCookie(header)
			theirs.SetCookies(from, []*http.Cookie{parsed})
			ours.hear(now, from.String(), header)
			restored.Restore(ours.Take(false))

			var want []string
			for _, c := range theirs.Cookies(to) {
				want = append(want, c.String())
			}
			got := strings.Fields(strings.ReplaceAll(restored.header(now, to.String()), ";", ""))
			if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
				t.Fatalf("%s gets %q, want %q", to, got, want)
			}
		}
	})
}

func TestCookiesExpire(t *testing.T) {
	var j Jar
	now := time.Unix(1e9, 0)
	j.hear(now, "http://a.test/", "short=1; Max-Age=60", "long=2; Max-Age=9223372036854775807")
	if got := j.header(now.Add(time.Minute), "http://a.test/"); got != "long=2" {
		t.Errorf("got %q", got)
	}
}

func TestSitesCanNeitherOverfillAJarNorPushOutOneInUse(t *testing.T) {
	var j Jar
	now := time.Unix(1e9, 0)
	j.hear(now, "http://seed.test/", "session=1")
	for i := range 2000 {
		url := fmt.Sprintf("http://greedy%d.test/", i/20)
		j.hear(now, url, fmt.Sprintf("c%d=%s", i, strings.Repeat("x", 1000)), "huge="+strings.Repeat("x", maxListBytes), "bad=\xff; Path=/\xff")
		if header := j.header(now, url); len(header) > maxListBytes || !strings.Contains(header, fmt.Sprintf("c%d=", i)) || j.header(now, "http://seed.test/") == "" {
			t.Fatalf("after %d cookies, it sends %d bytes", i, len(header))
		}
	}
	if stored, err := proto.Marshal(&wire.LogEntry{Cookies: j.Take(true)}); err != nil || len(stored) > maxJarBytes {
		t.Errorf("it stores %d bytes: %v", len(stored), err)
	}
}

// RFC 6265 asks sites for a narrow syntax in section 4, but has clients take much more in section 5.2.
func TestCookiesThatBrowsersKeepAreSentBack(t *testing.T) {
	now := time.Unix(1e9, 0)
	for header, want := range map[string]string{
		`consent={"seen":true,"v":"1"}; Path=/`: `consent={"seen":true,"v":"1"}`,
		"user[id]=7":                            "user[id]=7",
		"app:session=1; HttpOnly":               "app:session=1",
		`login=CORP\ann`:                        `login=CORP\ann`,
		"city=Zürich":                           "city=Zürich",
		"a = b=c ; Path=/":                      "a=b=c",
		"a=":                                    "a=",
		"a=b\r; Path=/":                         "a=b",
		"a\r=b":                                 "a=b",
		// Their attributes count.
		"user[id]=7; Path=/other":   "",
		"user[id]=7; Max-Age=0":     "",
		"user[id]=7; Secure":        "",
		"user[id]=7; Domain=b.test": "",
		// These are no cookies, or could be neither sent nor stored.
		"": "", "a": "", "=b": "", "a; b=c": "", "a=b\tc": "", "a\rb=c": "", "a=\x00": "", "a=\x7f": "", "a=\xfc": "", "\xfc=a": "",
	} {
		var j Jar
		j.hear(now, "http://a.test/", header)
		if got := j.header(now, "http://a.test/"); got != want {
			t.Errorf("after %q it sends %q, want %q", header, got, want)
		}
		if _, err := proto.Marshal(&wire.LogEntry{Cookies: j.Take(true)}); err != nil {
			t.Errorf("after %q: %v", header, err)
		}
	}
}

// A commit keeps cookies as protobuf's strings, which must be UTF-8.
func TestACookieInLatin1IsSentBack(t *testing.T) {
	const cookie = "city=Z\xfcrich"
	now := time.Unix(1e9, 0)
	var j Jar
	j.hear(now, "http://a.test/", cookie)
	var breach error
	if got := j.header(now, "http://a.test/"); got != cookie {
		breach = fmt.Errorf("it sends %q, want %q", got, cookie)
	}
	knownbug.Shows(t, "review 20", breach)
}
