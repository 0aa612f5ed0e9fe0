package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// Releases up to format 11 stored no backlog, so the first run after the upgrade must find it in their runs.
func TestAWatchOfFormat11GetsAllOfItsBacklogAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	const perEdition, editions = 40, 12
	const watch, cut = `"collection": "news", "only_new": {}`, `"limits": {"max_pages": 10}`
	var edition atomic.Int64 // The front page lists only the articles of one. Beyond the last it is empty, and nothing fails.
	web := newInternet(t)
	for _, host := range []string{"ended.test", "running.test"} {
		web.site(host, routes{"/robots.txt": respond(404, ""), "*": func(w http.ResponseWriter, r *http.Request) {
			switch now := int(edition.Load()); {
			case r.URL.Path == "/":
				var links string
				for i := now * perEdition; i < (now+1)*perEdition && now < editions; i++ {
					links += fmt.Sprintf(`<a href="/story/%d">on</a>`, i)
				}
				html(links)(w, r)
			case now < editions && (r.URL.Path == "/story/0" || r.URL.Path == "/story/1.png"):
				respond(501, "")(w, r) // It is worth a retry, as a 403 is. But that would bring a second's rest.
			case strings.HasSuffix(r.URL.Path, ".png"):
				respond(200, r.URL.Path, "Content-Type", "image/png")(w, r)
			default:
				html(fmt.Sprintf(`<title>%s</title><img src="%[1]s.png"><p>%x`, r.URL.Path, r.URL.Path))(w, r)
			}
		}})
	}
	var running job
	u := upgradeUp(t, 11, web, func(u user) {
		u.call(201, "POST", "/v1/collections", `{"name": "news"}`)
		for ; edition.Load() < editions; edition.Add(1) {
			a, b := u.submit("http://ended.test/", hasty, watch, cut), u.submit("http://running.test/", hasty, watch, cut)
			a.until("finished")
			b.until("finished")
		}
		running = u.submit("http://running.test/", `"politeness": {"delay_ms": 1000}`, watch, `"limits": {"max_pages": 40}`)
		running.saves(3)
	})
	running.user = u
	running.patch(`{"politeness": {"delay_ms": 0}}`)
	running.until("finished")
	for _, host := range []string{"ended.test", "running.test"} {
		u.submit("http://"+host+"/", hasty, watch, cut).until("finished") // It finds the backlog, and leaves nearly all of it.
		u.submit("http://"+host+"/", hasty, watch).until("finished")
		saved := u.poll("/v1/collections/news/cdx?fl=url&filter==status:200&url=" + host + "/story/*").body
		urls := regexp.MustCompile(`test/story/[\d.png]+`).FindAllString(string(saved), -1)
		same(t, host+": captures", len(urls), 2*perEdition*editions)
		same(t, host+": articles and pictures", len(slices.Compact(slices.Sorted(slices.Values(urls)))), 2*perEdition*editions)
		last := u.submit("http://"+host+"/", hasty, watch)
		last.until("finished")
		same(t, host+": what the next run saves", last.progress().number("progress.saved"), 1)
	}
}
