package public

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

func normal(url string) string {
	normalised, err := weburl.Normalize("http://" + url)
	if err != nil {
		panic(err)
	}
	return normalised
}

func TestABlockCoversWhatItNamesAndNoMore(t *testing.T) {
	for _, c := range []struct{ match, url, covered, spared string }{
		{"exact", "a.test/p?x=1&y=2", "www.a.test/P/?y=2&x=1 u:p@a.test./%70?x=1&y=2&fbclid=3 a.test/p;jsessionid=9?x=1&y=2", "a.test/p a.test/p?x=1&y=22 a.test:81/p?x=1&y=2"},
		{"exact", "a.test/p?utm_source=x", "a.test/p a.test/p?utm_source=y", "a.test/p?id=1 a.test/pp"},
		{"prefix", "a.test/court/", "a.test/court a.test/court/?page=2 a.test/COURT/1", "a.test/courts a.test/"},
		{"prefix", "a.test/court", "a.test/courts a.test/court/1", "a.test/cour"},
		{"prefix", "a.test/", "a.test/ a.test/x?y", "b.a.test/ a.tests/"},
		{"prefix", "a.test/view?kind=case&id=1", "a.test/view?kind=case&id=12&a=3", "a.test/view?kind=cases&id=1 a.test/view?id=1 a.test/views?kind=case&id=1"},
		{"host", "a.test/ignored", "a.test:8080/x www2.a.test/", "b.a.test/ aa.test/"},
		{"exact", "a.test/суд?имя=ärger&Я=1", "a.test/Суд?ИМЯ=Ärger&я=1 a.test/суд?я=1&имя=a%CC%88rger a.test/%25D0%25A1уд?имя=%C4rger&я=1", "a.test/сад?имя=ärger&я=1 a.test/суд?имя=arger&я=1"},
		{"prefix", "a.test/Straße/İz/", "a.test/STRASSE/iz/1 a.test/straße/ız", "a.test/strase/iz/ a.test/straße/izm"},
		{"prefix", "a.test/%D6%D0", "a.test/%D6%D0%B9%FA", "a.test/%D6%D1"},
		{"exact", "a.test/ä%3Fb", "a.test/Ä%3fb", "a.test/ä"},
		{"host", "[::1]", "[::1]:81/", "[::2]/"},
		{"domain", "bücher.test", "xn--bcher-kva.test/ a.b.bücher.test:81/x", "büchers.test/ bücher.test.example/"},
	} {
		list := newBlockList([]*wire.Block{{Url: normal(c.url), Match: c.match}})
		for want, urls := range map[bool]string{true: c.covered, false: c.spared} {
			for url := range strings.FieldsSeq(urls) {
				if list.covers(normal(url), time.Time{}) != want {
					t.Errorf("%s %s covers %s: %v", c.match, c.url, url, !want)
				}
			}
		}
	}
}

func TestABlocksPeriodIncludesBothItsEnds(t *testing.T) {
	list := newBlockList([]*wire.Block{{Url: normal("a.test"), Match: "host", From: "2027-01-31T13:00:00+01:00", To: "202702"}})
	for stamp, want := range map[string]bool{"20270131115959": false, "20270131120000": true, "20270228235959": true, "202703": false} {
		if at := cdx.StartOf(stamp); list.covers(normal("a.test"), at) != want {
			t.Errorf("%s is covered: %v", stamp, !want)
		}
	}
}

func TestABlockCoversAllThatTheIndexTakesForItsURL(t *testing.T) {
	urls := rapid.Map(rapid.StringMatching(`(www\.)?[aA]\.test\.?(:81)?/(/|a|A|%61|\.){0,3}(\?(a=1|b=2|&|%61){0,3})?`), normal)
	rapid.Check(t, func(t *rapid.T) {
		blocked, match := urls.Draw(t, "blocked"), rapid.SampledFrom([]string{"exact", "prefix", "host", "domain"}).Draw(t, "match")
		list := newBlockList([]*wire.Block{{Url: blocked, Match: match}})
		for _, url := range append(rapid.SliceOfN(urls, 50, 50).Draw(t, "others"), blocked) {
			if index.URLPrefix(url) == index.URLPrefix(blocked) && !list.covers(url, time.Time{}) {
				t.Fatalf("%s gets round it", url)
			}
		}
	})
}

func FuzzALinkLeadsToItsURL(f *testing.F) {
	for _, seed := range []string{"http://a.test/x//y?z=%2F", "a.test", "2027id_/https:/a.test", "*/http%3A%2F%2Fa.test", "timemap/link/", "1/2/3", "cdx?url=%"} {
		f.Add("City Library+", seed)
	}
	f.Fuzz(func(t *testing.T, tenant, text string) {
		l, err := parseLink(text)
		if err != nil || l.url == "" {
			return
		}
		gotTenant, name, rest := splitPath(pathOf(tenant, "news") + "/20270131120000/" + l.url)
		if again, err := parseLink(rest); gotTenant != tenant || name != "news" || again != (link{replayed, "20270131120000", l.url}) {
			t.Errorf("%q of %q leads to %+v of %q, %v", l.url, tenant, again, gotTenant, err)
		}
	})
}

func TestOnlyTimesAndRandomNumbersMayDifferInAnEmbed(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	const key = "test,a)/1800000000?1800000001&_=1800000000123&id=1234567890&long=18000000001234&r=0.123456789 "
	if got, want := withoutChance(key, now), "test,a)/1800000000?#&_=#&id=1234567890&long=18000000001234&r=# "; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAWrittenTimeMayDifferOnlyIfItIsThatOfTheVisit(t *testing.T) {
	const named = "&day=2027-01-15t00:00:00.000z&old=2020-01-15t08:00:01z "
	const key = "test,a)/?a=2027-01-15t08:00:01.250z&b=2027-01-15t08%3a00%3a01z&callback=jquery360012_1800000000123" + named
	if got, want := withoutChance(key, time.Unix(1_800_000_000, 0)), "test,a)/?a=#&b=#&callback=#"+named; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestACaptureWithAPasswordInItsURLIsWithheld(t *testing.T) {
	r := &request{Server: New(Config{Ledger: ledger.New(ledger.Config{})}), account: new(account)}
	for url, want := range map[string]bool{"http://me:secret@a.test/": false, "http://a.test/@me": true} {
		if exists, _ := r.exists(&collection.Capture{Entry: index.Entry{URL: url}}); exists != want {
			t.Errorf("%s is served: %v", url, exists)
		}
	}
}

func TestABlockOfOneIDSparesAnotherUnlessThatMayBeASessions(t *testing.T) {
	coversAnother := func(match, name string) bool {
		page := "http://a.test/show?" + name + "="
		return newBlockList([]*wire.Block{{Url: page + strings.Repeat("a", 32), Match: match}}).names(page + strings.Repeat("b", 32))
	}
	for name, isSessions := range map[string]bool{"newsid": false, "classId": false, "sid": true, "osCsid": true, "force_sid": true, "XTCsid": true, "campusid": true} {
		if coversAnother("exact", name) != isSessions || coversAnother("prefix", name) != isSessions || !coversAnother("host", name) {
			t.Errorf("%s is taken for a session's: %t", name, !isSessions)
		}
	}
}

func TestNoNameThatEndsInSidLetsAPageEscapeItsBlock(t *testing.T) {
	id := strings.Repeat("a", 32)
	for _, c := range []struct{ match, blocked, query string }{
		{"prefix", "newsid=", "newsid=" + id},
		{"prefix", "cat=1", "newsid=" + id + "&cat=1"},
		{"exact", "newsid=" + id + "&q=1", "q=1&NewsID=" + id},
		{"exact", "newsid=" + id, "newsid=" + id + "&sid=" + id},
		{"exact", "id=1", "id=1&XTCsid=" + id},
	} {
		if !newBlockList([]*wire.Block{{Url: "http://a.test/?" + c.blocked, Match: c.match}}).names("http://a.test/?" + c.query) {
			t.Errorf("%+v stays public", c)
		}
	}
}
