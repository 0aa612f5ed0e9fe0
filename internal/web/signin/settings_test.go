package signin

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

// beside returns a session that has a cookie beside the one that signs in.
func beside(name, value string, httpOnly bool) *Session {
	return New(&crawl.Spec{Session: &crawl.Session{Cookies: []crawl.SessionCookie{
		{Name: name, Value: value, Domain: "news.test", Path: "/", HTTPOnly: httpOnly}, {Name: "sid", Value: "HIDDEN-1", Domain: "news.test", Path: "/", HTTPOnly: true},
	}}}, trusting("https://news.test/"))
}

func TestAScriptGetsALocaleAndAWordThatItHasAnyway(t *testing.T) {
	script := []byte(`show({central: 1, "north-east": 2, swordfishes: 3, 704211: 4}[branch]); "a sunflower field"`)
	for _, c := range []struct {
		name, value string
		isShown     bool
	}{
		{"i18n_redirected", "en-GB", true}, {"culture", "zh-Hant-TW", true}, {"branch", "central", true}, {"branch", "north-east", true},
		{"branch", "swordfish", false}, {"pw", "central", false}, {"sitePass", "central", false}, {"gallery", "sunflower", false},
		{"login", "central", false}, {"a", "704211", false}, {"pin", "en-GB", false},
	} {
		if got := beside(c.name, c.value, false).ForPages(script).Cookies[0].Value; (got == c.value) != c.isShown {
			t.Errorf("for %s=%s it gets %s", c.name, c.value, got)
		}
	}
}

func TestTheIDOfAThingStaysInItsURLs(t *testing.T) {
	const uuid, random = "3f2b8c1e-7a4d-4e9b-b1c2-5d6e7f8a9b0c", "a8f5f167f44f4964e6c998de"
	stays := func(name, value string, httpOnly bool) bool {
		s, link := beside(name, value, httpOnly), "https://cdn.test/picture?of="+value
		e := crawl.Entry{URL: s.Hide(link), Path: "E", Via: "https://news.test/"}
		if s.Sign(now, &fetch.Request{URL: e.URL}, e, nil).HeldBack == (e.URL == link) {
			t.Errorf("with %s the crawl asks for %s, and its warning says otherwise", name, e.URL)
		}
		return e.URL == link
	}
	for name, want := range map[string]bool{"member_id": true, "authorId": true, "session_id": false, "auth_id": false, "SID": false} {
		if stays(name, uuid, false) != want {
			t.Errorf("%s stays: %t", name, !want)
		}
	}
	if stays("sso_id", random, true) || stays("SSO", uuid, true) {
		t.Error("a second credential stays")
	}
	if !stays("workspace", uuid, true) || !stays("lastActiveOrg", uuid, true) || stays("workspace_token", uuid, true) {
		t.Error("a place's id is not told from a credential")
	}
	if stays("ws", uuid, true) {
		t.Error("an id that may be a credential stays, although its user has not named it")
	}
}
