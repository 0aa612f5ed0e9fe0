package e2e

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
)

// An edition is what a town's front page is like during one crawl.
type edition struct {
	alert      string // that its script fetches. It gets a 403 for "refused"
	hasScripts bool
	more       string // markup
}

func TestAnAlertThatAScriptAddsAndTakesAwayIsTwoChanges(t *testing.T) {
	t.Parallel()
	const boil = "Boil your water"
	const forbidden, dead = `<script src="/private/counter.js"></script>`, `<script src="http://counter.invalid/c.js"></script>`
	beside := func(more string) []edition {
		return []edition{{" ", true, more}, {boil, true, more}, {" ", true, more}, {" ", true, more}}
	}
	for name, editions := range map[string][]edition{
		"alone":                      beside(""),
		"beside a forbidden script":  beside(forbidden),
		"beside a dead host":         beside(dead),
		"with no script in between":  {{}, {boil, true, ""}, {}, {" ", true, ""}},
		"before the site is mended":  {{" ", true, forbidden}, {boil, true, forbidden}, {" ", true, forbidden}, {" ", true, ""}},
		"with its data refused once": {{" ", true, forbidden}, {boil, true, forbidden}, {"refused", true, forbidden}, {boil, true, forbidden}, {" ", true, forbidden}},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "alone" {
				long(t)
			}
			listed := changesOf(t, editions)
			same(t, "the changes in "+listed, fmt.Sprint(strings.Count(listed, ",changed,"), strings.Count(listed, ",3,0,"), strings.Count(listed, ",0,3,")), "2 1 1")
		})
	}
}

// changesOf crawls each edition, and returns the changes as CSV.
func changesOf(t *testing.T, editions []edition) string {
	_, err := exec.LookPath("chromium")
	need(t, err == nil, "chromium")
	binary, web := program(t), newInternet(t)
	var now atomic.Pointer[edition]
	seed := web.site("town.test", routes{
		"/": func(w http.ResponseWriter, r *http.Request) {
			page := `<h1>The water works</h1><div id="a"></div>`
			if e := now.Load(); e.hasScripts {
				page += `<script>fetch("/alert").then((r) => r.text()).then((text) => a.textContent = text)</script>` + e.more
			}
			html(page)(w, r)
		},
		"/robots.txt": respond(200, "User-agent: *\nDisallow: /private/\n"),
		"/alert": func(w http.ResponseWriter, _ *http.Request) {
			if alert := now.Load().alert; alert == "refused" {
				w.WriteHeader(http.StatusForbidden)
			} else {
				fmt.Fprint(w, alert)
			}
		},
	})
	u := deploy(t, binary, t.TempDir(), web, "--workers", "1", "--browser", "auto").operator(t)
	u.call(201, "POST", "/v1/collections", `{"name": "town"}`)
	for _, e := range editions {
		now.Store(&e)
		u.submit(seed, hasty, `"collection": "town", "render": "all"`).until("finished")
	}
	eventually(t, "all is indexed", func() bool {
		return u.call(200, "GET", "/v1/collections/town/changes", "").number("unindexed_crawls") == 0
	})
	return string(u.call(200, "GET", "/v1/collections/town/changes?format=csv", "").body)
}
