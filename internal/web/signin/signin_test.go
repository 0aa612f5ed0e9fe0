package signin

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

var (
	now   = time.Unix(1_800_000_000, 0)
	token = "eyJhbGciOiJIUzI1NiJ9." + base64.RawURLEncoding.EncodeToString([]byte(`{"exp":1900000000,"sub":"ann"}`)) + ".HIDDENsignature"
)

func testSession(seeds ...string) *Session {
	return New(&crawl.Spec{Session: &crawl.Session{
		Cookies: []crawl.SessionCookie{
			{Name: "sid", Value: "HIDDEN-1", Domain: ".news.test", Path: "/", HTTPOnly: true}, {Name: "lang", Value: "en", Domain: "news.test", Path: "/"},
			{Name: "mail", Value: "HIDDEN-2", Domain: "mail.test", Path: "/"}, {Name: "player", Value: "HIDDEN-3", Domain: "video.test", Path: "/", SameSite: "None"},
			{Name: "auth", Value: "old", Domain: "old.test", Path: "/", Expires: 1}, {Name: "_gat", Value: "1", Domain: "news.test", Path: "/", Expires: 1},
		},
		Origins: []crawl.SessionOrigin{{Origin: "https://news.test", LocalStorage: []crawl.StorageItem{
			{Name: "user", Value: `{"role": "subscriber", "jwt": "` + token + `", "paid": true, "name": "Ann"}`}, {Name: "draft", Value: "Dear Sir"},
			{Name: "token", Value: "HIDDENwords"}, {Name: "x", Value: "HIDDEN12%2BHIDDEN34"},
		}}},
	}}, trusting(append(seeds, "https://news.test/")...))
}

func trusting(seeds ...string) *crawl.Trust { return crawl.NewTrust(crawl.ScopeRules{}, seeds) }

// signed returns a request to a URL that has set cookies for its whole domain.
func signed(s *Session, url, set string, isEmbed bool) fetch.Request {
	var headers []string
	for _, c := range cookies.ParsePairs(set) {
		headers = append(headers, c.Name+"="+c.Value+"; Domain="+weburl.Host(url))
	}
	return ask(s, crawl.Entry{URL: url, Path: map[bool]string{true: "E"}[isEmbed]}, answer(s, crawl.Entry{URL: secured(url)}, headers...))
}

func ask(s *Session, e crawl.Entry, set cookies.List) fetch.Request {
	r := fetch.Request{URL: e.URL, AsPage: !e.IsEmbed(), Script: e.Details}
	s.Sign(now, &r, e, set)
	return r
}

// answer returns what is kept of the cookies that are set in answer to an entry.
func answer(s *Session, e crawl.Entry, headers ...string) cookies.List {
	r := fetch.Request{URL: e.URL, AsPage: !e.IsEmbed(), Script: e.Details}
	signed := s.Sign(now, &r, e, nil)
	kept, _ := s.Keep(r, signed, cookies.Parse(now, e.URL, slices.Values(headers)))
	return kept
}

func TestCookiesGoOnlyWhereTheyBelong(t *testing.T) {
	for _, c := range []struct {
		url, set string
		isEmbed  bool
		want     string
	}{
		{"https://news.test/", "", false, "sid=HIDDEN-1; lang=en"}, {"https://data.news.test/", "", true, "sid=HIDDEN-1"},
		{"https://news.test/", "sid=new; a=b", false, "sid=new; lang=en; a=b"}, {"http://news.test/", "sid=new; a=b", false, ""},
		{"https://badnews.test/", "", false, ""}, {"https://old.test/", "", false, ""},
		{"https://mail.test/", "", true, ""}, {"https://video.test/", "", true, "player=HIDDEN-3"},
	} {
		if r := signed(testSession(), c.url, c.set, c.isEmbed); r.Cookie != c.want || strings.Contains(r.Cookie, "HIDDEN") && !r.Secret {
			t.Errorf("%+v: got %+v", c, r)
		}
	}
	if r := signed(testSession("http://news.test/"), "http://news.test/", "", false); r.Cookie == "" {
		t.Error("a seed that was given with http gets no session")
	}
}

func TestPagesGetStandInsWhichOnlyTheirOwnSiteGetsRevealed(t *testing.T) {
	s := testSession()
	shown := fmt.Sprint(s.ForPages().Origins)
	if all := fmt.Sprint(s.ForPages()); strings.Contains(all, "HIDDEN") || !strings.Contains(all, "subscriber") || !strings.Contains(all, token[:50]) {
		t.Errorf("pages get %s", all)
	}
	if got := signed(s, "https://api.news.test/", "", true).Reveal(shown); got != fmt.Sprint(s.given.Origins) {
		t.Errorf("its own site gets %s", got)
	}
	for _, url := range []string{"http://news.test/", "https://mail.test/", "https://ads.test/"} {
		if reveal := signed(s, url, "", false).Reveal; reveal != nil && reveal(shown) != shown {
			t.Errorf("%s gets %s", url, reveal(shown))
		}
	}
}

func TestAPageGetsNoSecretThatLooksHarmlessAndKeepsWhatItGoesBy(t *testing.T) {
	for _, c := range []struct{ name, value, hidden string }{
		{"a", "8374920193847561", "83749"}, {"a", "kqzvhwnbxtrmplsd", "kqzvh"}, {"a", "4938172", "4938172"},
		{"a", "kqzvhwnb", "kqzvh"}, {"a", "u=1&pin=7042", "7042"}, {"token", "xyz", "xyz"}, {"a", "correct horse battery", "horse"}, {"a", "correct%20horse", "horse"},
		{"a", `{"pw": "hunter"}`, "hunter"}, {"a", `{"user": {"pin": 7042}}`, "7042"}, {"a", `{"passphrase": "open sesame"}`, "sesame"},
		{"a", "en", ""}, {"theme", "solar", ""}, {"a", "Europe/Berlin", ""}, {"a", "Mon Jan 01 2024", ""}, {"a", `{"view": "compact", "plan": "gold"}`, ""},
	} {
		s := New(&crawl.Spec{Session: &crawl.Session{Origins: []crawl.SessionOrigin{
			{Origin: "https://news.test", LocalStorage: []crawl.StorageItem{{Name: c.name, Value: c.value}}},
		}}}, trusting("https://news.test/"))
		shown := s.ForPages().Origins[0].LocalStorage[0].Value
		if c.hidden == "" && shown != c.value || c.hidden != "" && (strings.Contains(shown, c.hidden) || signed(s, "https://news.test/", "", true).Reveal(shown) != c.value) {
			t.Errorf("for %s=%s a page gets %s", c.name, c.value, shown)
		}
	}
}

func TestNoPieceOfASecretInBase64IsShown(t *testing.T) {
	const secret, picture = "Zq3+a/Zq3xLongPiece/Zq3+pQ2wZq==", "/users/Avatars/Photo12.png"
	items := []crawl.StorageItem{{Name: "a", Value: secret}, {Name: "b", Value: url.QueryEscape("s:" + strings.Replace(secret, "w", "v", 1))}, {Name: "c", Value: picture}}
	s := New(&crawl.Spec{Session: &crawl.Session{Origins: []crawl.SessionOrigin{{Origin: "https://news.test", LocalStorage: items}}}}, trusting("https://news.test/"))
	reveal := signed(s, "https://news.test/", "", false).Reveal
	for i, shown := range s.ForPages().Origins[0].LocalStorage {
		if strings.Contains(shown.Value, "Zq") || items[i].Value == picture && shown.Value != picture {
			t.Errorf("pages get %s", shown.Value)
		}
		for _, write := range []func(string) string{strings.Clone, strings.NewReplacer("+", "%2B", "/", "%2F").Replace, strings.NewReplacer("%2B", "+", "%2F", "/").Replace} {
			if got, want := reveal(write(shown.Value)), write(items[i].Value); got != want {
				t.Errorf("its site gets %s, want %s", got, want)
			}
		}
	}
}

func TestOnlyCredentialsAmongHeadersMakeSitesCookiesSecret(t *testing.T) {
	for name, want := range map[string]bool{"cookie": true, "Authorization@a.test": true, "Accept-Language": false} {
		if New(&crawl.Spec{Headers: crawl.Headers{name: "a"}}, trusting()).SignsIn() != want {
			t.Errorf("%s: want %v", name, want)
		}
	}
}

func TestRecordsHaveNoSecrets(t *testing.T) {
	head := "HTTP/1.1 200 OK\r\nset-cookie : a=SECRET; Path=/\r\nSet-Cookie: SECRET\nSet-Cookie: b=SECRET\r\nX-Auth-Token: SECRET\r\nETag: a=b\r\n\r\n"
	if got := redact(strings.Replace(head, "b=SECRET", "b=SE\r\n CRET", 1)); strings.ReplaceAll(got, " ", "") != strings.NewReplacer("SECRET", crawl.Redacted, " ", "").Replace(head) {
		t.Errorf("got %q", got)
	}
	repeated := "HTTP/1.1 200 OK\r\nX-Debug: sid=HIDDEN-1\r\nApi-Key: HIDDENwords\r\n\r\n"
	if got := testSession().Redactor(crawl.Entry{URL: "https://news.test/a"})(repeated); strings.Contains(got, "HIDDEN") || len(got) != len(repeated) {
		t.Errorf("got %q", got)
	}
	stored := strings.ReplaceAll(testSession().Storage("https://news.test/a"), `\`, "")
	claims := base64.RawURLEncoding.EncodeToString([]byte(`{"exp":1900000000,"sub":"[redacted]"}`))
	if strings.Contains(stored, "HIDDEN") || !strings.Contains(stored, "subscriber") || strings.Contains(stored, "Ann") || strings.Contains(stored, "draft") || !strings.Contains(stored, `"paid":true`) || !strings.Contains(stored, claims) {
		t.Errorf("a page's record has %s", stored)
	}
}

func FuzzASealedCookieIsSentAsItWasSet(f *testing.F) {
	for _, header := range []string{"a=HIDDEN-9", "HIDDEN-9", "a=HIDDEN\xff", "a=b", "a=" + strings.Repeat("x", 8000)} {
		f.Add(header)
	}
	s, url := testSession(), "https://other.test/"
	f.Fuzz(func(t *testing.T, header string) {
		set := cookies.Parse(now, url, slices.Values([]string{header}))
		kept := cookies.List(nil).With(now, answer(s, crawl.Entry{URL: url}, header))
		stored := kept.Header(now, url)
		if got := ask(s, crawl.Entry{URL: url}, kept).Cookie; got != cookies.ParsePairs(set.Header(now, url)).String() && got != set.Header(now, url) || strings.HasSuffix(stored, "HIDDEN-9") {
			t.Errorf("it is stored as %q, and sent as %q", stored, got)
		}
	})
}

func TestTheEndOfASessionIsNoticed(t *testing.T) {
	client, err := fetch.NewClient(fetch.Config{SpoolDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		url, head string
		want      bool
	}{
		{"https://news.test/a", "200 OK\r\nSet-Cookie: lang=; Max-Age=0\r\nSet-Cookie: sid=; Path=/a\r\nSet-Cookie: sid=new", false},
		{"https://news.test/a", "401 No", true}, {"https://ads.test/", "401 No", false},
		{"https://news.test/a", "302 Found\r\nLocation: /konto/anmelden?next=/a", true}, {"https://news.test/login", "302 Found\r\nLocation: /login/", false},
		{"https://news.test/a", "200 OK\r\nSet-Cookie: sid=gone; Max-Age=0", true}, {"https://old.test/", "200 OK", true},
	} {
		x, err := client.Load(c.url, strings.NewReader("HTTP/1.1 "+c.head+"\r\nContent-Length: 0\r\n\r\n"), nil)
		if err != nil {
			t.Fatal(err)
		}
		x.Began = now
		if s := testSession("https://old.test/"); s.Ended(signed(s, c.url, "", false), x, cookies.Parse(now, c.url, x.Headers("Set-Cookie"))) != c.want {
			t.Errorf("%+v: got the opposite", c)
		}
		x.Close()
	}
}

func TestASessionThatItsSeedDoesNotGetIsNoticed(t *testing.T) {
	for cookie, want := range map[crawl.SessionCookie]bool{
		{Domain: "other.test"}: true, {Domain: "www.news.test"}: true, {Domain: "news.test", Secure: true}: true,
		{Domain: "news.test"}: false, {Domain: "api.news.test"}: false, {Domain: "other.test", SameSite: "None"}: false,
	} {
		const seed = "http://news.test/"
		s := New(&crawl.Spec{Session: &crawl.Session{Cookies: []crawl.SessionCookie{cookie}}}, trusting(seed))
		if s.Ended(signed(s, seed, "", false), &fetch.Exchange{Status: 200}, nil) != want {
			t.Errorf("%+v: want %v", cookie, want)
		}
	}
}
