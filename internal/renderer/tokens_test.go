package renderer_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// Each page gets a session, and asks one address for that session's token. A key is the same for all visitors.
func TestACallThatSendsAnotherPagesTokenGoesInThatPagesSession(t *testing.T) {
	const pages = 4
	for name, call := range map[string]string{
		"a header":    `fetch("/api/item?id=" + id, {headers: {"X-CSRF-Token": x.token}})`,
		"a query":     `fetch("/api/item?id=" + id + "&t=" + x.token)`,
		"a POST":      `fetch("/api/item?id=" + id, {method: "POST", headers: {"X-CSRF-Token": x.token, "Content-Type": "application/json"}, body: JSON.stringify({query: "{item(id: " + id + ") {text}}"})})`,
		"a plain key": `fetch("/api/item?id=" + id + "&key=" + x.key)`,
	} {
		t.Run(name, func(t *testing.T) {
			var visitors atomic.Int64
			var served, sessions sync.Map
			web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
				session := fmt.Sprint("5e55107", visitors.Add(1))
				if sent, err := r.Cookie("SID"); err == nil {
					session = sent.Value
				} else if strings.HasPrefix(r.URL.Path, "/item/") {
					http.SetCookie(w, &http.Cookie{Name: "SID", Value: session, Path: "/"})
				}
				switch token, query := "t0ken"+session+"z", r.URL.Query(); {
				case r.URL.Path == "/":
					for page := range pages {
						fmt.Fprintf(w, `<a href="/item/%d">more</a>`, page)
					}
				case r.URL.Path == "/api/token":
					fmt.Fprintf(w, `{"token": %q, "key": "key4711f00d"}`, token)
				case r.URL.Path != "/api/item":
					io.WriteString(w, prose+r.URL.Path+`<p id=out><script>const id = location.pathname.slice(6);
						fetch("/api/token").then((r) => r.json()).then((x) => `+call+`).then((r) => r.json()).then((x) => out.textContent = x.text)</script>`)
				case query.Has("key") || r.Header.Get("X-CSRF-Token")+query.Get("t") == token:
					if _, isShared := sessions.Swap(session, true); isShared && query.Has("key") {
						t.Errorf("%s has another page's session", r.URL)
					}
					served.Store(query.Get("id"), true)
					io.WriteString(w, `{"text": "The item"}`)
				default:
					http.Error(w, `{"error": "bad token"}`, http.StatusBadRequest)
				}
			})
			done := web.Finished(t, localtest.Hasty("http://a.test/"))
			var breach error
			for page := range pages {
				if _, isServed := served.Load(fmt.Sprint(page)); !isServed {
					breach = fmt.Errorf("page %d lacks its data", page)
				}
			}
			switch isShared := name != "a plain key"; {
			case name == "a POST" && len(done.Warnings) > 0:
				knownbug.Shows(t, "4410", breach)
			case breach != nil || len(done.Warnings) > 1 || warns(done, crawl.WarnCookiesForgotten) != isShared:
				t.Errorf("%v. The crawl warns %+v", breach, done.Warnings)
			}
		})
	}
}
