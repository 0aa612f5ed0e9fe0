package cookies

import (
	"errors"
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
	"github.com/harborlight/fairshare/internal/wire"
)

func (j *Jar) hear(now time.Time, url string, headers ...string) {
	j.Add(now, Everyone, weburl.Host(url), Parse(now, url, slices.Values(headers)))
	j.Trim(SmallJar)
}

func (j *Jar) header(now time.Time, url string) string {
	return j.For(Everyone, weburl.Host(url)).Header(now, url)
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
	if stored, err := proto.Marshal(&wire.LogEntry{Cookies: j.Take(true)}); err != nil || len(stored) > SmallJar {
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
		// These have no names.
		"a": "a", "=b": "b", "a; b=c": "a",
		// Their attributes count.
		"user[id]=7; Path=/other":   "",
		"user[id]=7; Max-Age=0":     "",
		"user[id]=7; Secure":        "",
		"user[id]=7; Domain=b.test": "",
		// These are no cookies, or could not be sent.
		"": "", "=": "", "a=b\tc": "", "a\rb=c": "", "a=\x00": "", "a=\x7f": "", "a=\xfc\x00": "", "a=\x00YQ": "",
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

// carried returns a message as another node reads it.
func carried[M proto.Message](t *testing.T, message M) M {
	t.Helper()
	read := message.ProtoReflect().New().Interface().(M)
	encoded, err := proto.Marshal(message)
	if err = errors.Join(err, proto.Unmarshal(encoded, read)); err != nil {
		t.Fatal(err)
	}
	return read
}

// Messages keep cookies as protobuf's strings, which must be UTF-8.
func TestACookieInLatin1IsSentBack(t *testing.T) {
	const url = "http://a.test/"
	now := time.Unix(1e9, 0)
	cookies := []string{"city=Z\xfcrich", "\xfc=a", "\xfc=", "ü=\xfc", "a=ü\xc3", "a=\xed\xa0\x80", "a=" + strings.Repeat("\xff", 4095)}
	for c := 0x80; c <= 0xff; c++ {
		cookies = append(cookies, string([]byte{byte(c), '=', byte(c)}))
	}
	for _, cookie := range cookies {
		var holder, successor Jar
		result := carried(t, &wire.Result{Cookies: Parse(now, url, slices.Values([]string{cookie + "; Max-Age=60"}))})
		holder.Add(now, Everyone, "a.test", result.Cookies)
		successor.Restore(carried(t, &wire.LogEntry{Cookies: holder.Take(false)}).Cookies)
		lent := List(carried(t, &wire.Visit{Cookies: successor.For(Everyone, "a.test")}).Cookies)
		if got := lent.Header(now.Add(59*time.Second), url); got != cookie {
			t.Errorf("it sends %.40q, want %.40q", got, cookie)
		}
		if got := lent.Header(now.Add(time.Minute), url); got != "" {
			t.Errorf("it sends %.40q after that has expired", got)
		}
		if left := lent.With(now.Add(time.Minute), lent); len(left) > 0 {
			t.Errorf("%.40q takes room after it has expired", cookie)
		}
	}
}

func TestCookiesReplaceTheirNamesakesWhateverTheirBytes(t *testing.T) {
	var j Jar
	now := time.Unix(1e9, 0)
	for _, step := range [][2]string{
		{"ü=1", "ü=1"}, {"ü=\xfc", "ü=\xfc"}, {"\xfc=2", "ü=\xfc; \xfc=2"}, {"ü=3", "ü=3; \xfc=2"},
		{"\xfc=\xfd", "ü=3; \xfc=\xfd"}, {"ü=\xfc; Max-Age=0", "\xfc=\xfd"}, {"\xfc=; Max-Age=0", ""},
	} {
		j.hear(now, "http://a.test/", step[0])
		if got := j.header(now, "http://a.test/"); got != step[1] {
			t.Errorf("after %q it sends %q, want %q", step[0], got, step[1])
		}
	}
}

func TestAPackedCookieOfFormat6IsStillSent(t *testing.T) {
	stored := List{{Name: "a", Value: pack("\xfc"), Domain: "a.test", Path: "/", ExpiresUnix: -2e9}}
	if got := stored.Header(time.Unix(1e9, 0), "http://a.test/"); got != "a=\xfc" {
		t.Errorf("it sends %q", got)
	}
}

func TestDatesAreReadInEveryFormThatBrowsersRead(t *testing.T) {
	layouts := []string{http.TimeFormat, time.RFC850, time.ANSIC, time.RFC1123Z, "Mon, 02-Jan-06 15:04:05 GMT", "Monday, 2 January 2006 15:4:5", "15:04:05 Jan 2nd, 2006"}
	rapid.Check(t, func(t *rapid.T) {
		want := time.Unix(rapid.Int64Range(0, 3e9).Draw(t, "date"), 0).UTC()
		text := want.Format(rapid.SampledFrom(layouts).Draw(t, "layout"))
		if got, ok := parseDate(text); !ok || !got.Equal(want) {
			t.Fatalf("%q is read as %v", text, got)
		}
	})
	for _, text := range []string{"", "0", "1 Jan 1970", "31 Feb 1970 0:0:0", "1 Jan 1600 0:0:0", "1 Jan 1970 24:0:0", "1 Jan 1970 0:60:0", "1 Jan 1970 0:0:60"} {
		if got, ok := parseDate(text); ok {
			t.Errorf("%q is read as %v", text, got)
		}
	}
}

func FuzzAnyCookieCanBeStoredAndSent(f *testing.F) {
	f.Add("a=b; Path=/; Domain=a.test; Max-Age=9; expires=Thu, 01-Jan-70 00:00:01 GMT")
	f.Fuzz(func(t *testing.T, header string) {
		now := time.Unix(1e9, 0)
		set := List(carried(t, &wire.Result{Cookies: Parse(now, "http://a.test/", slices.Values([]string{header}))}).Cookies)
		if sent := set.Header(now, "http://a.test/"); hasControl(sent) {
			t.Errorf("it sends %q", sent)
		}
	})
}

func TestEachSeedKeepsItsOwnCookiesOrTheirLossIsReported(t *testing.T) {
	const url, seeds = "http://a.test/", 20_000
	var j Jar
	now, lost := time.Unix(1e9, 0), 0
	for seed := range uint32(seeds) {
		j.Add(now, FromSeed(seed), "a.test", Parse(now, url, slices.Values([]string{fmt.Sprint("visit=", seed)})))
		lost += len(j.Trim(LargeJar))
	}
	kept := 0
	for seed := range uint32(seeds) {
		if j.For(FromSeed(seed), "a.test").Header(now, url) == fmt.Sprint("visit=", seed) {
			kept++
		}
	}
	if kept < seeds/2 || lost == 0 || kept+lost != seeds {
		t.Errorf("it has kept %d, and reported %d", kept, lost)
	}
}
