package signin

import (
	"errors"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

// beside returns a session that has a cookie beside the one that signs in.
func beside(name, value string, httpOnly bool) *Session {
	return New(&crawl.Spec{Session: &crawl.Session{Cookies: []crawl.SessionCookie{
		{Name: name, Value: value, Domain: "news.test", Path: "/", HTTPOnly: httpOnly}, {Name: "sid", Value: "HIDDEN-1", Domain: "news.test", Path: "/", HTTPOnly: true},
	}}}, trusting("https://news.test/"))
}

func TestAScriptGetsALocaleAndAWordThatItHasAnyway(t *testing.T) {
	script := []byte(`show({central: 1, "north-east": 2, swordfishes: 3, 704211: 4}[branch])`)
	for _, c := range []struct {
		name, value string
		isShown     bool
	}{
		{"i18n_redirected", "en-GB", true}, {"culture", "zh-Hant-TW", true}, {"branch", "central", true}, {"branch", "north-east", true},
		{"branch", "swordfish", false}, {"pw", "central", false}, {"login", "central", false}, {"a", "704211", false}, {"pin", "en-GB", false},
	} {
		if got := beside(c.name, c.value, false).ForPages(script).Cookies[0].Value; (got == c.value) != c.isShown {
			t.Errorf("for %s=%s it gets %s", c.name, c.value, got)
		}
	}
}

func TestTheIDOfAThingStaysInItsURLs(t *testing.T) {
	const uuid, random = "3f2b8c1e-7a4d-4e9b-b1c2-5d6e7f8a9b0c", "a8f5f167f44f4964e6c998de"
	stays := func(name, value string) bool {
		s, link := beside(name, value, true), "https://cdn.test/picture?of="+value
		e := crawl.Entry{URL: s.Hide(link), Path: "E", Via: "https://news.test/"}
		if s.Sign(now, &fetch.Request{URL: e.URL}, e, nil).HeldBack == (e.URL == link) {
			t.Errorf("with %s the crawl asks for %s, and its warning says otherwise", name, e.URL)
		}
		return e.URL == link
	}
	for c, want := range map[[2]string]bool{
		{"workspace", uuid}: true, {"member_id", uuid}: true, {"authorId", random}: true,
		{"session_id", uuid}: false, {"auth_id", uuid}: false, {"remember_me", uuid}: false, {"SID", uuid}: false, {"r2", random}: false,
	} {
		if stays(c[0], c[1]) != want {
			t.Errorf("%q stays: %t", c, !want)
		}
	}
	var breach error
	if !stays("workspace", random) {
		breach = errors.New("its pages get other URLs")
	}
	knownbug.Shows(t, "454", breach)
}
