package faulttest

// These tests follow the further steps of some warnings' advice. See advice_test.go.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

// downAfterItsSeed answers a crawl's seed, and then nothing of that crawl for ten minutes. A crawl names itself in its User-Agent.
func downAfterItsSeed() func(*http.Request) string {
	var seeded sync.Map
	return func(r *http.Request) string {
		if since, has := seeded.Load(r.UserAgent()); has && time.Since(since.(time.Time)) < 10*time.Minute {
			return noAnswer
		} else if !has && r.URL.Path == "/" {
			seeded.Store(r.UserAgent(), time.Now())
		}
		return ""
	}
}

// needsCookies refuses a path to a request that lacks any of some values.
func needsCookies(path string, status int, values ...string) func(*http.Request) string {
	return func(r *http.Request) string {
		if r.URL.Path == path && slices.ContainsFunc(values, func(value string) bool { return !strings.Contains(r.Header.Get("Cookie"), value) }) {
			return rawAnswer(status, "")
		}
		return ""
	}
}

func furtherAdviceCases() []adviceCase {
	const id, renewed = "5eed4711f00d5eed4711", "f00d5eed0815f00d5eed"
	sessionOf := func(domain, more string) string {
		return `"session": {"cookies": [{"name": "sid", "value": "` + id + `", "domain": "` + domain + `", "path": "/", "httpOnly": true}]` + more + `}`
	}
	var large, set, stored []string
	for _, name := range []string{"a", "b", "c"} {
		value := strings.Repeat(name, 3000)
		large, set = append(large, value), append(set, "Set-Cookie: "+name+"="+value)
		stored = append(stored, fmt.Sprintf(`{"name": %q, "value": %q, "domain": "a.test", "path": "/"}`, name, value))
	}
	return []adviceCase{
		{
			code: crawl.WarnHostGivenUp, name: "patience", says: "raise host_patience_s", site: rawSite{"a.test/": rawLink("/goal")}, guard: downAfterItsSeed(),
			settings: `"limits": {"host_patience_s": 60}`, again: `"limits": {"host_patience_s": 3600}`,
		},
		{
			code: crawl.WarnCookiesForgotten, name: "large", says: "with a session", again: `"session": {"cookies": [` + strings.Join(stored, ",") + `]}`,
			site: rawSite{"a.test/": rawAnswer(200, goalLink, set...)}, guard: needsCookies("/goal", 404, large...),
		},
		{
			code: crawl.WarnSessionEnded, name: "renewed elsewhere", says: "add a seed at that host", settings: sessionOf(".a.test", "") + `, "scope": {"include": ["sso.a.test"]}`,
			seeds: []string{"http://a.test/", "http://sso.a.test/"},
			site: rawSite{
				"a.test/":          rawLink("http://sso.a.test/renew"),
				"sso.a.test/renew": rawAnswer(200, `<a href="http://a.test/goal">more</a>`, "Set-Cookie: sid="+renewed+"; Domain=a.test; Path=/; HttpOnly"),
			},
			guard: needsCookies("/goal", 404, renewed),
		},
		{
			code: crawl.WarnSessionNotSent, name: "an id", says: "session.public", settings: sessionOf("a.test", ""), again: sessionOf("a.test", `, "public": ["sid"]`),
			site: rawSite{"a.test/": rawPage(`<img src="http://b.test/` + id + `/goal.png">`)}, goal: "http://b.test/" + id + "/goal.png",
		},
	}
}

func TestASeedWhoseCookiesFoundNoRoomHasItsPagesWithFewerOtherSeeds(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		value := strings.Repeat("x", 4000)
		n.openRaw(nil, func(r *http.Request) string {
			if strings.HasSuffix(r.URL.Path, "/") {
				return rawAnswer(200, "<title>"+r.URL.Path+`</title><a href="goal">more</a>`, "Set-Cookie: choice="+value)
			} else if !strings.Contains(r.Header.Get("Cookie"), value) {
				return rawAnswer(404, "")
			}
			return ""
		})
		var seeds []string
		for i := range cookies.LargeJar/len(value) + 10 {
			seeds = append(seeds, fmt.Sprintf("http://a.test/%d/", i))
		}
		c := n.crawlSeeds(seeds, `"politeness": {"delay_ms": 0}`)
		spoiled := slices.IndexFunc(seeds, func(seed string) bool { return !n.hasSaved(c, seed+"goal") })
		if spoiled < 0 || !strings.Contains(adviceOf(c, crawl.WarnCookiesForgotten), "fewer other seeds") {
			n.Fatalf("the crawl has %+v, and warns %+v", c.Progress, c.Warnings)
		}
		if c = n.crawlSeeds(seeds[spoiled:spoiled+1], usualSettings); !n.hasSaved(c, seeds[spoiled]+"goal") {
			n.Errorf("alone it has %+v, and warns %+v", c.Progress, c.Warnings)
		}
	})
}

func TestADamagedCrawlIsWholeOnceItsObjectsAreRestored(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.openRaw(rawSite{"a.test/": rawLink("/goal")}, nil)
		c := n.crawlSeeds([]string{"http://a.test/"}, usualSettings)
		download := "GET /v1/crawls/" + c.ID + "/warc"
		whole := n.unpacked(download)
		restore := n.loseUnseen("warc/" + c.ID)
		n.call("POST /v1/crawls/"+c.ID+"/verify", "", nil)
		n.awaitDamaged(c.ID)
		if n.call("GET /v1/crawls/"+c.ID, "", &c); !strings.Contains(adviceOf(c, crawl.WarnDamaged), "restore the objects") {
			n.Fatalf("it warns %+v", c.Warnings)
		}
		restore()
		n.call("POST /v1/crawls/"+c.ID+"/verify", "", nil)
		if n.awaitDamaged(); n.unpacked(download) != whole || !strings.Contains(whole, "a.test/goal") {
			n.Error("the download is not as it was")
		}
	})
}
