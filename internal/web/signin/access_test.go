package signin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

const app = "https://app.news.test/"

// hostsSession has a cookie for each host, which is named after that.
func hostsSession() *Session {
	session := &crawl.Session{Cookies: []crawl.SessionCookie{{Name: "sid", Value: "0123456789", Domain: ".news.test", Path: "/", HTTPOnly: true}}}
	for host, sameSite := range map[string]string{
		"app.news.test": "Lax", "media.news.test": "Lax", "id.news.test": "Strict", "api.test": "", "service.test": "None", "lax.test": "Lax", "mail.test": "Strict",
	} {
		session.Cookies = append(session.Cookies, crawl.SessionCookie{Name: "own", Value: host, Domain: host, Path: "/", SameSite: sameSite})
	}
	return New(&crawl.Spec{Session: session}, trusting(app, "https://shop.news.test/", "https://api.test/"))
}

func TestAHostGetsItsOwnCookieOnlyOnTheWaysThatItsUserMeant(t *testing.T) {
	const (
		never     = "never"
		always    = "always"
		noPage    = "kept unless it is a page"
		redirects = "kept if it is a redirect"
	)
	for _, c := range []struct{ url, path, via, origin, want string }{
		{app + "a", "L", "https://stranger.test/", "", always},
		{"http://app.news.test/a", "L", app, "", never},
		{"https://media.news.test/a.png", "E", app, "", always},
		{"https://media.news.test/image/12", "E", app, "", noPage},
		{"https://media.news.test/1.ts", "EE", "https://media.news.test/film.m3u8", "", always},
		{"https://media.news.test/list", "E", app, "https://app.news.test", always},
		{"https://media.news.test/", "L", app, "", never},
		{"http://media.news.test/image/12", "E", app, "", never},
		{"https://media.news.test/a.png", "EE", "https://people.news.test/a.css", "", never},
		{"https://media.news.test/image/12", "EE", "https://people.news.test/", "", never},
		{"https://media.news.test/list", "E", app, "https://people.news.test", never},
		{"https://media.news.test/a.png", "EE", "https://stranger.test/", "", never},
		{"https://api.test/list", "E", app, "https://app.news.test", always},
		{"https://api.test/list", "E", app, "https://stranger.test", never},
		{"https://api.test/list", "E", app, "null", never},
		{"https://api.test/a.png", "E", app, "", never},
		{"https://lax.test/list", "E", app, "https://app.news.test", never},
		{"https://lax.test/inbox", "R", app, "", never},
		{"https://lax.test/inbox", "RR", "https://lax.test/", "", never},
		{"https://lax.test/authorize", "R", app, "", redirects},
		{"https://lax.test/resume?state=1", "RRR", "https://lax.test/check?state=1", "", redirects},
		{"https://service.test/authorize", "R", app, "", redirects},
		{"https://service.test/", "L", app, "", never},
		{"https://id.news.test/authorize", "R", app, "", redirects},
		{"https://mail.test/authorize", "R", app, "", never},
	} {
		e := crawl.Entry{URL: c.url, Path: c.path, Via: c.via}
		if c.origin != "" {
			e.Details = e.Details.With(crawl.ScriptHeaders, "Origin: "+c.origin+"\n")
		}
		r, got := fetch.Request{URL: e.URL, AsPage: !e.IsEmbed(), Script: e.Details}, always
		switch signed := hostsSession().Sign(now, &r, e, nil); {
		case !strings.Contains(r.Cookie, "own="):
			got = never
		case hostsSession().IsPrivate(signed, false, http.Header{"Content-Type": {"image/png"}}.Get):
			got = redirects
		case hostsSession().IsPrivate(signed, false, http.Header{"Content-Type": {"text/html"}}.Get):
			got = noPage
		}
		if got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
		if e.Details = e.Details.WithFlag(crawl.NoSignOn); got != always && strings.Contains(ask(hostsSession(), e, nil).Cookie, "own=") {
			t.Errorf("%+v: it gets the cookie when it is asked again", c)
		}
	}
}

func TestOnlyASeedsHostReplacesACookieOfTheSession(t *testing.T) {
	for _, c := range []struct {
		url, via, value string
		kept            int
	}{
		{app + "a.png", app, "9876543210", 1}, {"https://static.news.test/a.png", app, "9876543210", 0},
		{"https://static.news.test/a.png", app, "guest", 0}, {"https://static.news.test/a.png", "https://people.news.test/", "9876543210", 0},
	} {
		e := crawl.Entry{URL: c.url, Path: "E", Via: c.via}
		if kept := answer(hostsSession(), e, "sid="+c.value+"; Domain=news.test; Path=/"); len(kept) != c.kept {
			t.Errorf("%+v: %d cookies are kept", c, len(kept))
		}
	}
}

func TestOnlySeedsHostsShareALeaveOrAreSparedAPreflight(t *testing.T) {
	s := hostsSession()
	for _, c := range []struct {
		granted, origin string
		want            bool
	}{
		{"https://app.news.test", "https://shop.news.test", true}, {"https://app.news.test", "https://people.news.test", false},
		{"https://app.news.test", "https://api.test", false}, {"", "https://shop.news.test", false}, {"https://app.news.test", "null", false},
	} {
		if got := s.SharesLeave("https://media.news.test/me", c.granted, c.origin); got != c.want {
			t.Errorf("%+v: %t", c, got)
		}
	}
	const api = "https://api.test/list"
	if !s.MayAsk(api, "https://app.news.test") || !s.Shields(api, "https://app.news.test") || s.MayAsk(api, "https://stranger.test") || s.MayAsk("https://lax.test/", "https://app.news.test") {
		t.Error("a preflight is spared or refused wrongly")
	}
}

func TestAUsersNameIsNotRewrittenInLinks(t *testing.T) {
	const secret = "a8f5f167f44f4964e6c998dee827110c"
	for _, c := range []struct{ name, value string }{
		{"wordpress_logged_in_1", "jsmith1984%7C1900000000%7C" + secret}, {"login_name", "jsmith1984"}, {"login", "radio24news"},
	} {
		s := New(&crawl.Spec{Session: &crawl.Session{Cookies: []crawl.SessionCookie{
			{Name: c.name, Value: c.value, Domain: "radio24news.test", Path: "/"}, {Name: "sid", Value: secret, Domain: "radio24news.test", Path: "/"},
		}}}, trusting("https://radio24news.test/"))
		const link = "https://radio24news.test/author/jsmith1984/?key="
		if got := s.Redactor(crawl.Entry{URL: "https://radio24news.test/"})(link + secret); !strings.HasPrefix(got, link) || strings.Contains(got, secret) {
			t.Errorf("with %s=%s the link is %s", c.name, c.value, got)
		}
	}
}

func TestScriptsGetTheWordsByWhichTheyFindThings(t *testing.T) {
	session := &crawl.Session{
		Cookies: []crawl.SessionCookie{{Name: "OptanonConsent", Value: "isGpcEnabled=0&groups=C0001:1,C0004:1", Domain: "news.test", Path: "/"}},
		Origins: []crawl.SessionOrigin{{Origin: "https://news.test", LocalStorage: []crawl.StorageItem{
			{Name: "app.LastAuthUser", Value: "jsmith1984"}, {Name: "app.jsmith1984.ready", Value: "true"}, {Name: "workspace", Value: "harbour"}, {Name: "user", Value: `{"id":482113}`},
		}}},
	}
	if got := New(&crawl.Spec{Session: session}, trusting("https://news.test/")).ForPages(); fmt.Sprintf("%#v", got) != fmt.Sprintf("%#v", *session) {
		t.Errorf("pages get %#v", got)
	}
}

func TestOnlyAPartOfAPageIsKeptFromASiblingWithItsOwnCookie(t *testing.T) {
	for _, c := range []struct {
		path, kind, reader string
		isKept             bool
	}{
		{"1", "image/png", "", true}, {"1", "application/vnd.apple.mpegurl", "", true}, {"1.m3u8", "text/plain", "", true}, {"1", "application/json", "https://app.news.test", true},
		{"1", "application/atom+xml", "", false}, {"1", "application/json", "", false}, {"1", "text/plain", "", false}, {"1", "message/rfc822", "", false},
		{"inbox.json", "application/json", "", false}, {"1.eml", "message/rfc822", "", false}, {"1", "application/json", "*", false}, {"1", "text/html", "https://app.news.test", false},
	} {
		s, e := hostsSession(), crawl.Entry{URL: "https://media.news.test/" + c.path, Path: "E", Via: app}
		header := http.Header{"Content-Type": {c.kind}, "Access-Control-Allow-Origin": {c.reader}, "Access-Control-Allow-Credentials": {"true"}}
		if s.IsPrivate(s.Sign(now, &fetch.Request{URL: e.URL}, e, nil), false, header.Get) == c.isKept {
			t.Errorf("%+v: it is otherwise", c)
		}
	}
}

func TestALeaveForStrangersOpensNoAnswerThatMayBeSignedIn(t *testing.T) {
	const shop, stranger = "https://shop.news.test", "https://stranger.test"
	for _, c := range []struct {
		url, origin, leave, credentials, key string
		want                                 bool
	}{
		{app, stranger, "*", "", "", true}, {app, stranger, "*", "true", "Bearer 1", true}, {app, stranger, stranger, "", "", true}, {app, "null", "*", "", "", true},
		{app, "https://people.news.test", "*", "", "", true}, {app, "https://api.test", "*", "", "", true}, {"https://service.test/", stranger, "*", "", "", true},
		{app, stranger, stranger, "true", "", false}, {app, shop, "*", "", "Bearer 1", false}, {shop + "/", "https://app.news.test", "*", "", "", false},
		{"https://lax.test/", stranger, "*", "", "", false}, {"https://cdn.test/", stranger, "*", "", "", false},
	} {
		answer := http.Header{"Access-Control-Allow-Origin": {c.leave}, "Access-Control-Allow-Credentials": {c.credentials}}
		if got := hostsSession().VoidsLeave(c.url, http.Header{"Origin": {c.origin}, "Authorization": {c.key}}, answer); got != c.want {
			t.Errorf("%+v: %t", c, got)
		}
	}
}

func TestAnotherApplicationsIDDoesNotSignTheCrawlOut(t *testing.T) {
	for _, c := range []struct {
		name, value string
		kept        int
		isContested bool
	}{{"PHPSESSID", "9876543210", 0, true}, {"PHPSESSID", "0123456789", 0, false}, {"sid", "9876543210", 0, true}, {"harbour_member", "98", 0, true}} {
		s := New(&crawl.Spec{Session: &crawl.Session{Cookies: []crawl.SessionCookie{{Name: c.name, Value: "0123456789", Domain: ".news.test", Path: "/"}}}}, trusting(app))
		e := crawl.Entry{URL: "https://static.news.test/a.png", Path: "E", Via: app}
		r, set := fetch.Request{URL: e.URL}, cookies.Parse(now, e.URL, slices.Values([]string{c.name + "=" + c.value + "; Domain=news.test; Path=/"}))
		signed := s.Sign(now, &r, e, nil)
		if kept, isContested := s.Keep(r, signed, set); len(kept) != c.kept || isContested != c.isContested {
			t.Errorf("%+v: it is otherwise", c)
		}
	}
}

func TestATokenStaysSecretAlthoughAnItemIsNamedAfterIt(t *testing.T) {
	const secret, appID = "a8f5f167f44f4964e6c998dee827110c", "AIzaSy0123456789abcdef"
	user := crawl.StorageItem{Name: "firebase:authUser:" + appID, Value: `{"apiKey":"` + appID + `"}`}
	for _, origin := range []string{"https://news.test", "https://unseen.news.test"} {
		for _, isCookie := range []bool{true, false} {
			session := &crawl.Session{Origins: []crawl.SessionOrigin{
				{Origin: origin, LocalStorage: []crawl.StorageItem{{Name: "draft:" + secret, Value: "{}"}}}, {Origin: "https://www.news.test", LocalStorage: []crawl.StorageItem{user}},
			}}
			if isCookie {
				session.Cookies = []crawl.SessionCookie{{Name: "r2", Value: secret, Domain: "news.test", Path: "/"}}
			} else {
				session.Origins[1].LocalStorage = append(session.Origins[1].LocalStorage, crawl.StorageItem{Name: "sess", Value: secret})
			}
			s := New(&crawl.Spec{Session: session}, trusting("https://news.test/"))
			shown := fmt.Sprintf("%#v %s", s.ForPages(), s.Storage(origin+"/"))
			if strings.Contains(shown, secret) || !strings.Contains(shown, user.Name) || origin == "https://news.test" && !strings.Contains(shown, "draft:"+s.newMaker().standIn(secret)) {
				t.Errorf("pages and records get %s", shown)
			}
		}
	}
}
