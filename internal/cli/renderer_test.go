package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// scriptedSite returns a --connect-to rule. Its home page needs two rounds to reach the last of its three URLs, and then posts.
func scriptedSite(t *testing.T, midway func()) string {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/":
			fmt.Fprint(w, `<script>fetch("/first").then(r => r.text()).then(fetch).then(() => fetch("/form", {method: "POST"}))</script>`)
		case "/first":
			midway()
			fmt.Fprint(w, "/second")
		}
	}))
	t.Cleanup(site.Close)
	return "*.test=" + site.Listener.Addr().String()
}

func TestWithoutChromiumCrawlSaysSoAndWarns(t *testing.T) {
	t.Parallel()
	sh := newShell(t) // which has no PATH
	_, stderr := sh.run(0, "crawl", "http://a.test/", "--connect-to", scriptedSite(t, nil), "--delay", "0s", "--browser", "auto")
	if !strings.Contains(stderr, "scripts will not be run: ") || !strings.Contains(stderr, "needs_browser") {
		t.Errorf("it said %q", stderr)
	}
	sh.run(1, "crawl", "http://a.test/", "--browser", "/no/such/chromium")
}

func TestUpHasARendererWhoseDeathCostsACrawlNothing(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	chromium, err := browser.Find("auto")
	if err == nil {
		var b *browser.Browser
		if b, err = browser.Start(t.Context(), browser.Config{Program: chromium}); err == nil {
			b.Close()
		}
	}
	if err != nil && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" {
		t.Skip(err)
	}
	pid := make(chan int, 1)
	site := scriptedSite(t, sync.OnceFunc(func() { _ = syscall.Kill(<-pid, syscall.SIGKILL) }))
	sh := newShell(t, "PATH="+os.Getenv("PATH"))
	u := sh.up("--workers", "1", "--connect-to", site, "--browser", "auto")
	first := u.node("r0").PID
	pid <- first
	c := sh.crawl("crawl", "--cluster", "c", "http://a.test/", "--delay", "0s")
	if c.Progress.Saved != 3 || len(c.Warnings) != 1 || c.Warnings[0].Code != crawl.WarnNotCaptured || u.node("r0").PID == first {
		t.Errorf("saved %d URLs, with the warnings %+v", c.Progress.Saved, c.Warnings)
	}
}
