package crawl

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func savedSessions() map[string]string {
	const state = `{"cookies": [{"name": "sid", "value": "secret", "domain": ".Example.org", "path": "/", "expires": 2000000000, "httpOnly": true, "secure": true, "sameSite": "Lax", "partitionKey": "x"},
		{"name": "a", "value": "", "domain": "www.example.org", "path": "/", "expires": -1}], "origins": [{"origin": "chrome-extension://a", "localStorage": [{"name": "a", "value": "b"}], "indexedDB": [{}]}]}`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(state)
	return map[string]string{
		"Playwright": state, "Notepad": "\ufeff" + state + "\r\n", "PowerShell": wide,
		"an application with a cache": strings.NewReplacer("chrome-extension", "https", `"b"`, `"`+strings.Repeat("b", maxSessionBytes)+`"`).Replace(state),
		"an extension": `[{"name": "sid", "value": "secret", "domain": "example.org", "hostOnly": false, "expirationDate": 2000000000, "httpOnly": true, "secure": true, "sameSite": null},
			{"name": "a", "domain": "www.example.org", "hostOnly": true, "session": true}]`,
		"Selenium": `[{"name": "sid", "value": "secret", "domain": ".example.org", "expiry": 2000000000, "httpOnly": true, "secure": true}, {"name": "a", "url": "https://www.example.org"}]`,
		"curl":     "# Netscape HTTP Cookie File\r\n\r\n#HttpOnly_.example.org\tTRUE\t/\tTRUE\t2000000000\tsid\tsecret\r\nwww.example.org\tFALSE\t/\tFALSE\t0\ta\t\r\n",
	}
}

func TestASessionIsReadAsPeopleSaveIt(t *testing.T) {
	want := &Session{Cookies: []SessionCookie{
		{Name: "sid", Value: "secret", Domain: ".example.org", Path: "/", Expires: 2e9, Secure: true, HTTPOnly: true}, {Name: "a", Domain: "www.example.org", Path: "/"},
	}}
	for tool, file := range savedSessions() {
		if got, err := ParseSession([]byte(file)); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("from %s: %+v, %v", tool, got, err)
		}
	}
}

func TestABadSessionIsRefusedWithoutBeingQuoted(t *testing.T) {
	for _, file := range []string{
		"", Redacted, "sid=secret", `{"cookies": [], "origins": []}`, `{"cookies": "secret"}`, `{secret`, `[{"name": "a", "value": "secret"}]`,
		`[{"name": "a", "value": "secret\r\nHost: b", "domain": "a.test"}]`, `[{"value": "` + strings.Repeat("secret", maxSessionBytes) + `", "domain": "a.test"}]`,
	} {
		if _, err := ParseSession([]byte(file)); err == nil || strings.Contains(strings.Replace(err.Error(), "a secret", "", 1), "secret") {
			t.Errorf("%.60q: %v", file, err)
		}
	}
}

func FuzzASessionThatWasReadCanBeSentAndReadAgain(f *testing.F) {
	for _, file := range savedSessions() {
		f.Add([]byte(file))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if first, err := ParseSession(file); err == nil {
			sent, _ := json.Marshal(first)
			if second, err := ParseSession(sent); err != nil || len(second.Cookies) != len(first.Cookies) || len(second.Origins) != len(first.Origins) {
				t.Errorf("%+v became %+v, %v", first, second, err)
			}
		}
	})
}

func TestUntidyCookiesAreReadRightOrRefused(t *testing.T) {
	want := SessionCookie{Name: "sid", Value: "b", Domain: "a.test", Path: "/", Expires: 9}
	for file, readable := range map[string]bool{
		"# a\r \ra.test\tFALSE\t/\tFALSE\t9.0\tsid\tb\t\r":                                   true,
		"a.test\tFALSE\t/\tFALSE\t0.9E+01\tsid\tb":                                           true,
		"a.test\tFALSE\t/\tFALSE\t009.\tsid\tb\u00a0":                                        true,
		`[{"name": "sid", "value": "b", "path": "/app"}, {"name": "x", "domain": "a.test"}]`: false,
		`[{"key": "sid", "value": "b", "domain": "a.test", "expires": 9}]`:                   true,
		"sid\tb\ta.test\t/\tSession\t4\t✓":                                                   false,
		`[{"name": "sid", "value": "b", "domain": "https://a.test"}]`:                        false,
	} {
		if s, err := ParseSession([]byte(file)); (err == nil) != readable || readable && s.Cookies[0] != want {
			t.Errorf("%q: got %+v, %v", file, s, err)
		}
	}
}

func TestCookiesThatNoSiteCouldGetDoNotSpoilABrowsersFile(t *testing.T) {
	const clean = "# Netscape HTTP Cookie File\na.test\tFALSE\t/\tFALSE\t0\tsid\tsecret\n"
	want, _ := ParseSession([]byte(clean))
	for what, line := range map[string]string{
		"a local file's":          "\tFALSE\t/home/ann\tFALSE\t0\ttheme\tdark",
		"its HttpOnly one":        "#HttpOnly_\tFALSE\t/home/ann\tFALSE\t0\ttheme\tdark",
		"a second file's start":   "\ufeff# Netscape HTTP Cookie File",
		"without a name or value": "b.test\tFALSE\t/\tFALSE\t0\t\t",
	} {
		for _, file := range []string{line + "\n" + clean, clean + line + "\n"} {
			if got, err := ParseSession([]byte(file)); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("%s: got %+v, %v", what, got, err)
			}
		}
	}
	for _, line := range []string{"b.test\tFALSE\t/\tFALSE\t0\ta\tsecret;b", "https://b.test\tFALSE\t/\tFALSE\t0\ta\tsecret", "b.test\tFALSE\t/\tFALSE\t0"} {
		if _, err := ParseSession([]byte("\n" + clean + line)); !strings.Contains(fmt.Sprint(err), "line 4") || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestALocalFilesCookieDoesNotSpoilAStorageState(t *testing.T) {
	s, err := ParseSession([]byte(`[{"name": "a", "value": "b", "domain": "", "path": "/home/ann"}, {"name": "sid", "value": "b", "domain": "a.test"}]`))
	if err != nil || len(s.Cookies) != 1 || s.Cookies[0].Name != "sid" {
		t.Errorf("got %+v, %v", s, err)
	}
}
