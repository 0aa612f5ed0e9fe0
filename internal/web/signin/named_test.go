package signin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

const news = "https://news.test/"

func storing(items ...string) *crawl.Session {
	origin := crawl.SessionOrigin{Origin: "https://news.test"}
	for pair := range slices.Chunk(items, 2) {
		origin.LocalStorage = append(origin.LocalStorage, crawl.StorageItem{Name: pair[0], Value: pair[1]})
	}
	return &crawl.Session{Origins: []crawl.SessionOrigin{origin}}
}

func TestAValueThatIsNamedAsSecretReachesNeitherPagesNorRecords(t *testing.T) {
	for _, c := range []struct{ item, value, named, hidden string }{
		{"a", `{"k": "swordfish"}`, "k", "swordfish"}, {"a", `{"k": "swordfish"}`, "a", "swordfish"}, {"a", `{"in": {"k": ["koi"]}}`, "in", "koi"},
		{"theme", "solar", "theme", "solar"}, {"a", "/rooms/blue", "a", "blue"}, {"auth", `{"role": "owner"}`, "role", "owner"},
		{"a", `{"id": 482113}`, "id", "482113"}, {"a", "%7B%22k%22%3A%22swordfish%22%7D", "k", "swordfish"},
	} {
		session := storing(c.item, c.value)
		if got := InClear(&crawl.Spec{Seeds: []string{news}, Session: session}); !slices.Equal(got, []string{c.item}) {
			t.Errorf("%+v: unless it is named, %q are said to be in the clear", c, got)
		}
		session.Secret = []string{c.named}
		spec := &crawl.Spec{Seeds: []string{news}, Session: session}
		s := New(spec, trusting(news))
		shown := s.ForPages().Origins[0].LocalStorage[0].Value
		if strings.Contains(shown+s.Storage(news), c.hidden) || signed(s, news, "", true).Reveal(shown) != c.value || len(InClear(spec)) > 0 {
			t.Errorf("%+v: a page gets %s, a record %s, and %q are said to be in the clear", c, shown, s.Storage(news), InClear(spec))
		}
	}
}

func TestASecretThatNoStandInCanReplaceIsKeptFromPages(t *testing.T) {
	session := storing("word", "пароль", "theme", "dark")
	session.Cookies, session.Secret = []crawl.SessionCookie{{Name: "branch", Value: "central", Domain: "news.test", Path: "/"}}, []string{"word", "branch"}
	shown := fmt.Sprint(New(&crawl.Spec{Session: session}, trusting(news)).ForPages([]byte(`if (branch == "central")`)))
	if strings.Contains(shown, "пароль") || strings.Contains(shown, "central") || !strings.Contains(shown, "dark") {
		t.Errorf("pages get %s", shown)
	}
}

func TestItsUserDecidesWhetherAnIDStaysInURLs(t *testing.T) {
	const uuid = "3f2b8c1e-7a4d-4e9b-b1c2-5d6e7f8a9b0c"
	for _, c := range []struct {
		name            string
		httpOnly, stays bool // the latter once it is named
	}{{"ws", true, true}, {"session_id", false, true}, {"member_id", false, false}} {
		session := &crawl.Session{Cookies: []crawl.SessionCookie{{Name: c.name, Value: uuid, Domain: "news.test", Path: "/", HTTPOnly: c.httpOnly}}}
		stays := func() bool {
			s, link := New(&crawl.Spec{Session: session}, trusting(news)), "https://cdn.test/picture?of="+uuid
			e := crawl.Entry{URL: s.Hide(link), Path: "E", Via: news}
			return e.URL == link && !s.Sign(now, &fetch.Request{URL: e.URL}, e, nil).HeldBack
		}
		guess := stays()
		if session.Secret = []string{c.name}; c.stays {
			session.Secret, session.Public = nil, session.Secret
		}
		if guess == c.stays || stays() != c.stays {
			t.Errorf("%+v: the guess is %t, and once it is named it stays: %t", c, guess, stays())
		}
	}
}

func TestOnlyWhatScriptsCanReadIsSaidToBeInTheClear(t *testing.T) {
	session := storing("theme", "dark", "token", "a8f5f167f44f4964e6c998de", "ws", "3f2b8c1e7a4d4e9b", "jwt", "eyJhbGciOiJIUzI1NiJ9.eyJzdWIiOiIxIn0.c2lnbmF0dXJlNDcxMQ")
	session.Public = []string{"ws"}
	session.Cookies = []crawl.SessionCookie{
		{Name: "branch", Value: "central", Domain: "news.test"}, {Name: "inner", Value: "en", Domain: "news.test", HTTPOnly: true}, {Name: "others", Value: "en", Domain: "mail.test"},
	}
	if got := InClear(&crawl.Spec{Seeds: []string{news}, Session: session}); !slices.Equal(got, []string{"branch", "theme", "ws"}) {
		t.Errorf("it names %q", got)
	}
}

func TestANameThatIsUnknownOrInBothListsIsRefused(t *testing.T) {
	for _, c := range []struct {
		secret, public []string
		isValid        bool
	}{{[]string{"k"}, []string{"a"}, true}, {[]string{"K"}, nil, false}, {nil, []string{""}, false}, {[]string{"a"}, []string{"a"}, false}} {
		session := storing("a", `{"k": "swordfish"}`)
		if session.Secret, session.Public = c.secret, c.public; (CheckNames(session) == nil) != c.isValid {
			t.Errorf("%+v: %v", c, CheckNames(session))
		}
	}
}
