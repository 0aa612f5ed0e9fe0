package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// TestContractOfTheDashboard holds what a browser shows, and downloads, against the API.
func TestContractOfTheDashboard(t *testing.T) {
	long(t)
	t.Parallel()
	path, err := exec.LookPath("chromium")
	need(t, err == nil, "chromium")
	u := deploy(t, program(t), t.TempDir(), newInternet(t), "--workers", "1", "--coordinators", "3").operator(t)
	const markup = `<img src=x onerror=document.title=1>`
	owner := u.tenant("library", "")
	site := broad(236, 0)
	site["/7"], site["/8"] = respond(404, "", "Content-Type", markup), raw("HTTP/1.1 "+markup+"\r\n\r\n")
	j := owner.submit(u.web.site("shown.test", site), fmt.Sprintf(`"name": %q, "politeness": {"delay_ms": 5000}`, markup))
	secret := u.tenant("rival", "").submit("http://secret.test/", hasty)

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.NoSandbox,
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	js := func(script string) string {
		value, err := chromedp.Run(ctx, chromedp.Evaluate[any](script+` ?? ""`))
		noError(t, err)
		return fmt.Sprint(value)
	}
	shows := func(text string) bool { return strings.Contains(js(`document.body.innerText`), text) }
	defer func() {
		if t.Failed() {
			t.Logf("the page last said:\n%.3000s", js(`document.body.innerText`))
		}
	}()
	sees := func(text string) {
		eventually(t, "the page says "+text, func() bool { return shows(text) })
		same(t, "a site's or a user's markup is in the page", js(`document.querySelectorAll("img[onerror]").length`), 0)
	}
	press := func(label string) {
		find := fmt.Sprintf(`[...document.querySelectorAll("a, button")].find(e => e.checkVisibility() && e.textContent === %q)`, label)
		eventually(t, "there is "+label, func() bool { return js("!!"+find) == "true" })
		js(find + ".click()")
	}
	signIn := func(token string) {
		sees("Stay signed in") // The last user's page has the word "Token" too.
		js(`document.querySelector("input").focus()`)
		noError(t, chromedp.Do(ctx, chromedp.KeyEvent(token+kb.Enter)))
		sees("Sign out")
	}
	downloads := t.TempDir()
	noError(t, chromedp.Do(ctx, chromedp.Navigate(u.API[1])))
	_, err = chromedp.CallBrowser(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: downloads})
	noError(t, err)

	signIn(owner.token)
	sees(markup)
	same(t, "another tenant's crawl is shown", shows("secret.test"), false)
	press(markup)
	press("Suspend")
	j.until("suspended")
	press("Resume")
	j.until("running")
	u.kill(slices.Clone(u.Nodes)...) // the page must carry on by itself
	u.awaitHealth()
	j.patch("{" + hasty + "}")
	j.until("finished").has(t, "progress.saved", 236, "progress.failed", 1)
	sees("It finished")
	sees("236")
	press("Download WARC")
	archive := j.get("/warc").body
	name := fmt.Sprintf("img-src-x-onerror-document-title-1-%.10s-%s.warc.gz", j.get("").text("created_at"), j.id)
	eventually(t, "the browser has the archive", func() bool {
		data, _ := os.ReadFile(filepath.Join(downloads, name))
		return bytes.Equal(data, archive)
	})
	press("Report")
	sees("404")
	js(`location.hash = "/crawls/` + secret.id + `"`)
	sees("not found")

	u.call(204, "DELETE", "/v1/tenants/library/token", "")
	js(`location.hash = "/"`)
	signIn(u.token)
	sees("secret.test")
	press("Cluster")
	sees(u.Nodes[3].Name)
	same(t, "what it loaded from elsewhere", js(`performance.getEntriesByType("resource").filter(e => !e.name.startsWith(location.origin)).length`), 0)
}
