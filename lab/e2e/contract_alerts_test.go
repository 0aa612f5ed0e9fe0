package e2e

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAnAlertThatAScriptAddsAndTakesAwayIsTwoChanges(t *testing.T) {
	t.Parallel()
	listed := changesOfAnAlert(t, "")
	same(t, "the changes in "+listed, fmt.Sprint(strings.Count(listed, ",changed,"), strings.Count(listed, ",3,0,"), strings.Count(listed, ",0,3,")), "2 1 1")
}

func TestAnAlertIsTwoChangesBesideAScriptThatCannotBeHad(t *testing.T) {
	t.Parallel()
	var breach error
	if listed := changesOfAnAlert(t, `<script src="/private/counter.js"></script>`); strings.Count(listed, ",changed,") != 2 {
		breach = fmt.Errorf("the changes are %s", listed)
	}
	showsKnownBug(t, "5202", breach)
}

// changesOfAnAlert crawls a page, which ends with some markup, while an alert comes and goes. It returns the changes as CSV.
func changesOfAnAlert(t *testing.T, more string) string {
	_, err := exec.LookPath("chromium")
	need(t, err == nil, "chromium")
	binary, web := program(t), newInternet(t)
	var alert atomic.Value
	seed := web.site("town.test", routes{
		"/":           html(`<h1>The water works</h1><div id="a"></div><script>fetch("/alert").then((r) => r.text()).then((text) => a.textContent = text)</script>` + more),
		"/robots.txt": respond(200, "User-agent: *\nDisallow: /private/\n"),
		"/alert":      func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, alert.Load()) },
	})
	u := deploy(t, binary, t.TempDir(), web, "--workers", "1", "--browser", "auto").operator(t)
	u.call(201, "POST", "/v1/collections", `{"name": "town"}`)
	for _, text := range []string{" ", "Boil your water", " ", " "} {
		alert.Store(text)
		u.submit(seed, hasty, `"collection": "town", "render": "all"`).until("finished")
	}
	eventually(t, "all is indexed", func() bool {
		return u.call(200, "GET", "/v1/collections/town/changes", "").number("unindexed_crawls") == 0
	})
	return string(u.call(200, "GET", "/v1/collections/town/changes?format=csv", "").body)
}
