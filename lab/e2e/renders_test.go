package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/lab/sites"
)

// Format 12 ran a page again for each file that it missed, and stored how far the page had come.
func TestPagesThatFormat12HasHalfRenderedAreWholeAfterTheUpgrade(t *testing.T) {
	long(t)
	need(t, sites.Chromium() != "", "Chromium")
	t.Parallel()
	const pages, parts = 3, 5
	var upgraded atomic.Bool
	var held atomic.Int64
	web := newInternet(t)
	seed := web.site("chain.test", routes{"/robots.txt": respond(404, ""), "*": func(w http.ResponseWriter, r *http.Request) {
		switch part, _ := strconv.Atoi(r.FormValue("part")); {
		case r.URL.Path == "/":
			html(`<a href=/p0>a</a><a href=/p1>b</a><a href=/p2>c</a>`)(w, r)
		case part == 3 && !upgraded.Load():
			held.Add(1)
			<-r.Context().Done()
		case part > 0 || strings.HasSuffix(r.URL.Path, "-end"):
			respond(200, r.RequestURI, "Content-Type", "text/plain")(w, r)
		default:
			html(fmt.Sprintf(`<title>%s</title><script>(async () => { for (let n = 1; n <= %d; n++) await (await fetch(location.pathname + '.txt?part=' + n)).text();
				document.body.insertAdjacentHTML('beforeend', '<a hr' + 'ef=' + location.pathname + '-end>on</a>') })()</script><p>%[1]s`, r.URL.Path, parts))(w, r)
		}
	}})
	var j job
	u := upgradeUp(t, 12, web, func(u user) {
		j = u.submit(seed, hasty, `"render": "all"`)
		eventually(t, "a page has had three rounds", func() bool { return held.Load() > 0 })
		j.do("suspend")
		eventually(t, "its holder lets go", func() bool { return j.get("/partitions").at("partitions.0.worker") == nil })
		upgraded.Store(true)
	}, "--browser", sites.Chromium())
	j.user = u
	j.do("resume")
	saved := "/"
	for page := range pages {
		saved += fmt.Sprintf(" /p%d /p%[1]d-end", page)
		for part := range parts {
			saved += fmt.Sprintf(" /p%d.txt?part=%d", page, part+1)
		}
	}
	j.finishes("chain.test", saved, 0)
	j.warns(nil)
}
