package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// upgradeUp has the release of a format run a cluster on one machine until leave returns, and then this program. It returns the same tenant there.
func upgradeUp(t *testing.T, format int, web *internet, leave func(user), flags ...string) user {
	flags = append(flags, "--workers", "1")
	var old string
	for _, release := range earlierReleases() {
		if formatOf(t, release) == format {
			old = release
		}
	}
	need(t, old != "", "an earlier release, at FAIRSHARE_TEST_OLD")
	binary, dir := program(t), t.TempDir()
	before := deploy(t, old, dir, web, flags...).operator(t).tenant("library", "")
	leave(before)
	before.stop(syscall.SIGTERM)
	after := deploy(t, binary, dir, web, flags...).operator(t)
	after.token = before.token
	return after
}

// cited returns the answer to a public link, after any redirects and 503s.
func (u user) cited(collection, rest string) (r reply) {
	home := u.poll("/v1/collections/" + collection).text("public_url")
	eventually(u.T, rest+" is answered", func() bool {
		if r = ask(home, "", "GET", rest, ""); r.status == http.StatusFound {
			home, rest = r.header.Get("Location"), ""
		}
		return r.status != 0 && r.status != http.StatusServiceUnavailable && r.status != http.StatusFound
	})
	return r
}

func TestTheUpgradeMendsWhatFormat8HasListedWrongly(t *testing.T) {
	t.Parallel()
	web := newInternet(t)
	picture := respond(200, "a picture", "Content-Type", "image/png")
	for _, host := range []string{"moved.test", "deleted.test", "based.test"} {
		web.site(host, routes{"/first": html(`<img src="/logo.png"><img src="/private.png">`), "/second": html(`<img src="/logo.png">`), "*": picture})
	}
	web.site("news.test", routes{"*": html("<title>Election</title>")})
	web.site("slow.test", routes{"*": respond(503, "later")})
	const inNews, onlyNew = `"collection": "news"`, `"only_new": {}`
	u := upgradeUp(t, 8, web, func(u user) {
		u.call(201, "POST", "/v1/collections", `{"name": "news", "access": "public"}`)
		u.call(201, "POST", "/v1/collections", `{"name": "closed"}`)
		long := u.submit("http://news.test/old http://slow.test/", hasty, inNews)
		eventually(t, "the old page is saved", func() bool { return long.progress().number("progress.saved") > 0 })
		u.submit("http://news.test/new", hasty, inNews).until("finished")
		long.do("cancel")
		first := map[string]job{}
		for _, host := range []string{"moved.test", "deleted.test", "based.test"} {
			first[host] = u.submit("http://"+host+"/first", hasty, inNews, onlyNew)
			first[host].until("finished")
			u.submit("http://"+host+"/second", hasty, inNews, onlyNew).until("finished")
		}
		eventually(t, "the index has a table", func() bool {
			tables, _ := filepath.Glob(filepath.Join(u.dir, "store", "collections", "*"))
			return len(tables) > 0
		})

		// A run that never ends, and a schedule, have that release list all the embeds of what leaves.
		u.submit("http://slow.test/", inNews, onlyNew)
		u.call(201, "POST", "/v1/schedules", fmt.Sprintf(`{"cron": "@yearly", "crawl": {"seeds": ["http://based.test/"], "dedup_against": %q}}`, first["based.test"].id))
		first["moved.test"].patch(`{"collection": "closed"}`)
		for _, host := range []string{"deleted.test", "based.test"} {
			u.call(204, "DELETE", "/v1/crawls/"+first[host].id, "")
		}
		for host := range first {
			same(t, "before the upgrade, the private picture of "+host, u.cited("news", "/2999id_/http://"+host+"/private.png").status, 200)
		}
	})
	for _, host := range []string{"moved.test", "deleted.test", "based.test"} {
		eventually(t, host+" shows only what its second run needs", func() bool {
			return u.cited("news", "/2999id_/http://"+host+"/private.png").status == 404 && u.cited("news", "/2999id_/http://"+host+"/logo.png").status == 200
		})
	}
	eventually(t, "the newest page comes first", func() bool {
		return u.poll("/v1/collections/news/pages?q=election&limit=1").text("pages.0.url") == "http://news.test/new"
	})
}

func TestTheUpgradeNarrowsTheNeedsThatFormat8HasWidened(t *testing.T) {
	t.Parallel()
	const film, manifest = `<video src="/film.mpd"></video>`, `<MPD type="static" mediaPresentationDuration="PT4S"><Period><AdaptationSet mimeType="video/mp4">` +
		`<SegmentTemplate media="part$Number$.m4s" duration="2"/><Representation id="a" bandwidth="1"/></AdaptationSet></Period></MPD>`
	web, all, some := newInternet(t), film, film
	for i := range 900 {
		if all += fmt.Sprintf(`<img src="/%d.png">`, i); i%3 == 0 {
			some += fmt.Sprintf(`<img src="/%d.png">`, i)
		}
	}
	web.site("gallery.test", routes{"/all": html(all), "/some": html(some), "*": respond(200, "a picture", "Content-Type", "image/png"),
		"/film.mpd": respond(200, manifest, "Content-Type", "application/dash+xml"), "/part1.m4s": respond(200, "one", "Content-Type", "video/mp4"), "/part2.m4s": respond(200, "two", "Content-Type", "video/mp4")})
	listed := func(u user) int {
		return strings.Count(string(u.cited("news", "/cdx?url=gallery.test/*&filter=mime:image").body), "\n")
	}
	u := upgradeUp(t, 8, web, func(u user) {
		u.call(201, "POST", "/v1/collections", `{"name": "news", "access": "public"}`)
		const settings = `"collection": "news", "only_new": {}, "politeness": {"delay_ms": 0, "connections": 1}`
		first := u.submit("http://gallery.test/all", settings)
		first.until("finished")
		u.submit("http://gallery.test/some", settings).until("finished")
		first.patch(`{"collection": ""}`)
		same(t, "that release lists more than is needed", listed(u) > 300, true)
	})
	eventually(t, "only the needed pictures are listed", func() bool { return listed(u) == 300 })
	same(t, "one of those", u.cited("news", "/2999id_/http://gallery.test/897.png").status, 200)
	same(t, "a segment that only a template names", u.cited("news", "/2999id_/http://gallery.test/part2.m4s").status, 200)
}

func TestLinksToTheAliasesOfFormat8WorkOrSayWhatWasGuessed(t *testing.T) {
	t.Parallel()
	web := newInternet(t)
	words := strings.Fields("harbour light winter keeper storm lantern granite ferry island beacon tide gull anchor rope salt fog")
	for host, name := range map[string]string{"session.test": "s", "other.test": "revision"} {
		web.site(host, routes{"/robots.txt": respond(404, ""), "*": func(w http.ResponseWriter, r *http.Request) {
			topic, id := len(r.FormValue("t")), fmt.Sprintf("%x", rand.Text()[:16])
			text := "<title>Topic " + words[topic] + "</title><p>"
			for i := range 80 {
				text += words[(i*i+topic*i+topic)%16] + words[topic] + " "
			}
			for i := range 6 {
				text += fmt.Sprintf(`<a href="/topic?t=%s&amp;%s=%s">topic</a> `, strings.Repeat("1", 1+i), name, id)
			}
			html(text)(w, r)
		}})
	}
	aliases := map[string]string{}
	u := upgradeUp(t, 8, web, func(u user) {
		u.call(201, "POST", "/v1/collections", `{"name": "forums", "access": "public"}`)
		for _, host := range []string{"session.test", "other.test"} {
			u.submit("http://"+host+"/", hasty, `"collection": "forums"`, `"limits": {"max_pages": 200}`).until("finished")
			aliases[host] = u.poll("/v1/collections/forums/cdx?output=json&limit=1&filter==status:302&url=" + host + "/*").text("url")
		}
	})
	at := "/" + time.Now().UTC().Format("20060102") + "id_/"
	same(t, "another session's link to a topic", strings.Contains(string(u.cited("forums", at+aliases["session.test"]).body), "<title>Topic"), true)
	guessed := u.cited("forums", at+aliases["other.test"])
	same(t, "a guess is shown as one, with a link", guessed.status == 404 && strings.Contains(string(guessed.body), "/http://other.test/topic?t=1"), true)
}

func TestACrawlThatAnOldReleaseSignedInByItsSeedIsWithheld(t *testing.T) {
	t.Parallel()
	web := newInternet(t)
	web.site("club.test", routes{"/": html(`<a href="http://club.test/members">Members</a>`), "/members": html("Our home addresses")})
	var id string
	u := upgradeUp(t, 6, web, func(u user) {
		j := u.submit("http://ada:secret@club.test/", hasty)
		j.until("finished")
		id = j.id
	})
	u.call(201, "POST", "/v1/collections", `{"name": "club", "access": "public"}`)
	moved := job{u, id}.patch(`{"collection": "club"}`)
	same(t, "the crawl shows its password", strings.Contains(string(moved.body), "secret"), false)
	same(t, "the members' page", u.cited("club", "/2999id_/http://club.test/members").status, 404)
	u.call(200, "POST", "/v1/crawls/"+id+"/release", "")
	same(t, "the members' page once it is released", u.cited("club", "/2999id_/http://club.test/members").status, 200)
}

func TestAPageKeepsThePictureThatARunOfFormat8HasMended(t *testing.T) {
	t.Parallel()
	web, runs := newInternet(t), map[string][2]string{}
	var mended atomic.Bool
	names := []string{"deleted", "moved", "left", "cut"}
	for _, name := range names {
		web.site(name+".test", routes{"/": html(`<a href="/story">x</a>`), "/story": html(`<img src="/pic.png">`), "/pic.png": func(w http.ResponseWriter, r *http.Request) {
			respond(map[bool]int{false: 403, true: 200}[mended.Load()], "a picture", "Content-Type", "image/png")(w, r)
		}})
	}
	u := upgradeUp(t, 8, web, func(u user) {
		u.call(201, "POST", "/v1/collections", `{"name": "news", "access": "public"}`)
		u.call(201, "POST", "/v1/collections", `{"name": "other", "access": "public"}`)
		for _, name := range names {
			var ids [2]string
			for i := range ids {
				mended.Store(i == 1)
				settings := `"collection": "news", "only_new": {}`
				if name == "cut" && i == 0 {
					settings += `, "limits": {"max_pages": 2}`
				}
				c := u.submit("http://"+name+".test/", hasty, settings)
				c.until("finished")
				ids[i] = c.id
			}
			runs[name] = ids
		}
	})
	u.call(204, "DELETE", "/v1/crawls/"+runs["deleted"][1], "")
	u.call(200, "PATCH", "/v1/crawls/"+runs["moved"][1], `{"collection": "other"}`)
	u.call(200, "PATCH", "/v1/crawls/"+runs["left"][0], `{"collection": "other"}`)
	u.call(200, "PATCH", "/v1/crawls/"+runs["cut"][0], `{"collection": "other"}`)
	for name, collection := range map[string]string{"deleted": "news", "moved": "news", "left": "other", "cut": "other"} {
		eventually(t, "the picture is with the story of "+name, func() bool {
			return strings.Contains(string(u.cited(collection, "/cdx?filter==status:200&url="+name+".test/pic.png").body), "image/png")
		})
	}
}

func TestWASAPIListsARunThatFormat8HasPruned(t *testing.T) {
	t.Parallel()
	web := newInternet(t)
	seed := web.site("news.test", routes{"/": html("<title>Election</title>")})
	u := upgradeUp(t, 8, web, func(u user) {
		u.call(201, "POST", "/v1/collections", `{"name": "news"}`)
		schedule := "/v1/schedules/" + u.call(201, "POST", "/v1/schedules", fmt.Sprintf(`{"cron": "* * * * *", "crawl": {"name": "watch", "seeds": [%q], "collection": "news"}}`, seed)).text("id")
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute))) // It is due no later.
		eventually(t, "a run has a file", func() bool { return u.poll("/wasapi/v1/webdata?collection=watch").number("count") > 0 })
		u.call(200, "PATCH", schedule, `{"cron": "@yearly", "keep_days": 0.00001}`)
		eventually(t, "it is pruned", func() bool { return u.poll("/wasapi/v1/webdata").number("count") == 0 })
		eventually(t, "its record has left the ledger", func() bool {
			segments, _ := filepath.Glob(filepath.Join(u.dir, "store", "ended", "segments", "*"))
			return len(segments) > 0
		})
	})
	eventually(t, "its file is listed again", func() bool { return u.poll("/wasapi/v1/webdata").number("count") > 0 })
}
