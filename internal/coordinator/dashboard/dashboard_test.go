package dashboard_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// tab drives Chromium by what a person sees: labels and words. With
// FAIRSHARE_SCREENSHOTS=DIR it also leaves pictures of each page there.
type tab struct {
	t         *testing.T
	ctx       context.Context
	close     func()
	downloads string
}

func needChromium(t *testing.T) {
	long.AndWithRace(t)
	if _, err := exec.LookPath("chromium"); err != nil && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" {
		t.Skip("needs chromium")
	}
}

func open(t *testing.T) (*localtest.Cluster, *tab) {
	needChromium(t)
	cluster := localtest.Start(t)
	return cluster, browse(t, cluster.URL)
}

func browse(t *testing.T, url string) *tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox,
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE *localhost"))
	ctx, stopWaiting := context.WithTimeout(context.Background(), 3*time.Minute)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b := &tab{t, ctx, closeTab, t.TempDir()}
	t.Cleanup(func() { closeTab(); stopBrowser(); stopWaiting() })

	b.do(chromedp.EmulateViewport(1200, 800), chromedp.Navigate(url))
	if _, err := chromedp.CallBrowser(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloads}); err != nil {
		t.Fatal(err)
	}
	b.js(`window.faults = [];
		window.shownHash = location.hash;
		addEventListener("hashchange", () => { shownHash = location.hash });
		for (const name of ["pushState", "replaceState"]) history[name] = (...to) => { History.prototype[name].apply(history, to); shownHash = location.hash };
		addEventListener("error", (e) => faults.push(e.message));
		addEventListener("unhandledrejection", (e) => faults.push(e.reason.stack));
		addEventListener("securitypolicyviolation", (e) => faults.push(e.violatedDirective))`)
	t.Cleanup(func() {
		if faults := b.js(`window.faults?.join("\n")`); faults != "" {
			t.Errorf("the page's scripts went wrong:\n%s", faults)
		}
		if t.Failed() {
			t.Logf("the page said:\n%s", b.js(`document.body.innerText`))
		}
	})
	return b
}

func (b *tab) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

// js returns the value of a script, as text.
func (b *tab) js(format string, args ...any) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[any](fmt.Sprintf(format, args...)+` ?? ""`))
	if err != nil {
		b.t.Fatal(err)
	}
	return fmt.Sprint(value)
}

func (b *tab) sees(text string) {
	b.t.Helper()
	localtest.Eventually(b.t, "the page says "+text, func() bool { return strings.Contains(b.js(`document.body.innerText`), text) })
}

// focus moves the keyboard to the visible control with this text or label. It waits
// while the control's form is busy, since that would ignore the Enter key.
func (b *tab) focus(label string) {
	b.t.Helper()
	localtest.Eventually(b.t, "there is a control called "+label, func() bool {
		return b.js(`(() => {
			if ((window.shownHash ?? location.hash) !== location.hash) return false; // The next page will take the focus.
			const scope = [...document.querySelectorAll("dialog[open]")].at(-1) ?? document;
			const control = [...scope.querySelectorAll("a, button, summary, input, textarea, select")]
				.find((e) => e.checkVisibility() && !e.closest("[aria-busy]") && (e.labels?.[0] ?? e).textContent === %q);
			control?.focus();
			control?.select?.();
			return control === document.activeElement;
		})()`, label) == "true"
	})
}

// offersNo checks that the page, as it is now, has none of these controls.
func (b *tab) offersNo(labels ...string) {
	b.t.Helper()
	for label := range strings.SplitSeq(b.js(`[...document.querySelectorAll("a, button")].filter((e) => e.checkVisibility()).map((e) => e.textContent).join("\n")`), "\n") {
		if slices.Contains(labels, label) {
			b.t.Errorf("it offers %s", label)
		}
	}
}

// choose picks the option of a list whose text begins with this.
func (b *tab) choose(label, option string) {
	b.t.Helper()
	b.focus(label)
	localtest.Eventually(b.t, "there is an option "+option, func() bool {
		return b.js(`((list) => {
			const option = [...list.options].find((each) => !each.disabled && each.text.startsWith(%q));
			if (option) option.selected = true;
			return option && ["input", "change"].every((name) => list.dispatchEvent(new Event(name)));
		})(document.activeElement)`, option) == "true"
	})
}

func (b *tab) press(label string) {
	b.t.Helper()
	b.focus(label)
	b.do(chromedp.KeyEvent(kb.Enter))
}

func (b *tab) fill(label, text string) {
	b.t.Helper()
	b.focus(label)
	b.do(chromedp.KeyEvent(text))
}

func (b *tab) upload(label, text string) {
	b.t.Helper()
	b.focus(label)
	b.js(`((input, chosen) => {
		chosen.items.add(new File([%q], "file"));
		input.files = chosen.files;
		input.dispatchEvent(new Event("change"));
	})(document.activeElement, new DataTransfer())`, text)
}

func (b *tab) signIn(token string) {
	b.t.Helper()
	b.fill("Token", token+kb.Enter)
	b.sees("Sign out")
}

// downloaded waits for the download whose name matches the pattern. Chromium first makes an empty file
// of that name, and then renames the whole download over it.
func (b *tab) downloaded(pattern string) (data []byte) {
	b.t.Helper()
	localtest.Eventually(b.t, pattern+" is downloaded", func() bool {
		if names, _ := filepath.Glob(filepath.Join(b.downloads, pattern)); len(names) > 0 {
			data, _ = os.ReadFile(names[0])
		}
		return len(data) > 0
	})
	return data
}

// look checks that the page fits a desktop and a phone.
func (b *tab) look(name string) {
	b.t.Helper()
	for _, view := range []struct {
		scheme        string
		width, height int64
	}{{"dark", 360, 740}, {"dark", 1200, 800}, {"light", 1200, 800}} {
		b.do(chromedp.EmulateViewport(view.width, view.height))
		if b.js(`document.documentElement.scrollWidth > innerWidth`) == "true" {
			b.t.Errorf("%s is wider than a screen of %d pixels", name, view.width)
		}
		if dir := os.Getenv("FAIRSHARE_SCREENSHOTS"); dir != "" {
			b.photograph(filepath.Join(dir, fmt.Sprintf("%s-%s-%d.png", name, view.scheme, view.width)), view.scheme)
		}
	}
}

func (b *tab) photograph(path, scheme string) {
	features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}
	if _, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: features}); err != nil {
		b.t.Fatal(err)
	}
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(path, picture, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

func TestLibrarianArchivesASiteByKeyboard(t *testing.T) {
	cluster, b := open(t)
	b.fill("Token", "wrong"+kb.Enter)
	b.sees("not valid")
	b.look("sign-in")
	b.signIn(cluster.Tenant(t, "City Library"))
	b.sees("No crawls yet")
	b.look("empty")

	b.press("New crawl")
	b.fill("Seeds", "ftp://news.test/")
	b.press("Scope and politeness")
	b.press("Scripts and signing in")
	b.press("Start crawl")
	b.sees("is not an absolute http or https URL")
	if focused := b.js(`document.activeElement.name`); focused != "seeds" {
		t.Errorf("the focus is on %q, want it on the field at fault", focused)
	}
	b.look("new")
	b.fill("Seeds", localtest.Seed("news.test", 100_000))
	b.fill("Name", "Local news")
	b.fill("Seconds between pages", "0.1"+kb.Enter)
	b.sees("What limits it now: Politeness")

	b.focus("Suspend")
	localtest.Eventually(t, "it shows a rate", func() bool { return !strings.Contains(b.js(`document.querySelector(".stats").innerText`), "–") })
	if focused := b.js(`document.activeElement.textContent`); focused != "Suspend" {
		t.Errorf("refreshing moved the focus to %.40q", focused)
	}
	b.look("running")
	b.do(chromedp.KeyEvent(kb.Enter))
	b.sees("It was suspended")

	b.fill("Leave out URLs that contain", "re:("+kb.Enter)
	b.sees("missing closing )")
	b.fill("Leave out URLs that contain", "/nowhere/")
	b.sees("It would remove 0 of")
	b.fill("Leave out URLs that contain", "/100000/")
	b.sees("and so end the crawl")
	b.look("preview")
	b.do(chromedp.KeyEvent(kb.Enter))
	b.focus("Remove")
	b.press("Resume")
	b.sees("It finished")
	b.sees("excluded while queued")
	b.look("finished")

	page, err := cluster.Operator.ListCrawls(t.Context(), api.CrawlQuery{Limit: 10})
	if err != nil || len(page.Crawls) != 1 {
		t.Fatalf("%d crawls: %v", len(page.Crawls), err)
	}
	done := page.Crawls[0]
	b.press("Download WARC")
	archive := b.downloaded("local-news-*-" + done.ID + ".warc.gz")
	if pages := localtest.Pages(t, archive); pages == 0 || int64(pages) != done.Progress.Saved {
		t.Errorf("downloaded %d pages of %d", pages, done.Progress.Saved)
	}

	b.sees("Latest URLs")
	counts := fmt.Sprintf("Failed\n0\nExcluded\n%d", done.Progress.Failed)
	b.sees(counts)
	b.offersNo("Retry…")
	b.press("Report")
	b.sees("text/html")
	b.sees(counts)
	b.look("report")
	b.press("Download…")
	b.press("WACZ")
	b.sees("The download starts")
	b.look("downloads")
	if !bytes.Contains(b.downloaded("local-news-*"+".wacz"), archive) {
		t.Error("the WACZ lacks the archive")
	}
	b.press("Done")

	b.press("Sign out")
	b.signIn(cluster.Tenant(t, "Neighbour"))
	b.sees("There is nothing here")
	b.press("Show all crawls")
	b.sees("No crawls yet")
	if err := cluster.Operator.RevokeToken(t.Context(), "Neighbour"); err != nil {
		t.Fatal(err)
	}
	b.sees("Your token is no longer valid")
}

func TestTypingOnWhileAnswersAreLateExcludesOnlyWhatWasEntered(t *testing.T) {
	cluster, b := open(t)
	c, err := cluster.Operator.CreateCrawl(t.Context(), api.CrawlRequest{Name: new("Gazette"), Seeds: []string{localtest.Seed("a.test", 100_000)}})
	if err != nil {
		t.Fatal(err)
	}
	b.signIn(cluster.Token)
	b.press("Gazette")
	b.focus("Leave out URLs that contain")
	b.js(`const send = fetch, released = new Promise((resolve) => { window.release = resolve });
		window.fetch = async (url, request) => {
			const answer = await send(url, request);
			window.previewIsHeld ||= url.endsWith("preview");
			return released.then(() => answer);
		}; 0`)
	b.do(chromedp.KeyEvent("/entered/" + kb.Enter))
	localtest.Eventually(t, "a preview is held back", func() bool { return b.js(`window.previewIsHeld`) == "true" })
	b.do(chromedp.KeyEvent("x"))
	b.js(`release()`)
	b.focus("Remove")
	if c, err = cluster.Operator.Crawl(t.Context(), c.ID); err != nil || !slices.Equal(c.Scope.Exclude, []string{"/entered/"}) {
		t.Errorf("it excludes %q: %v", c.Scope.Exclude, err)
	}
}

func TestTypingOnWhileSigningInKeepsTheTokenThatWasChecked(t *testing.T) {
	cluster, b := open(t)
	b.focus("Token")
	b.js(`const send = fetch, field = document.activeElement;
		window.fetch = (url, request) => {
			field.value += "x";
			return send(url, request);
		}; 0`)
	b.do(chromedp.KeyEvent(cluster.Token + kb.Enter))
	localtest.Eventually(t, "the page has left the form", func() bool { return b.js(`field.isConnected`) == "false" })
	if b.js(`sessionStorage.getItem("token")`) != cluster.Token {
		t.Error("it did not keep the token that was entered")
	}
}

func TestWarningsAreShownInTheListAndOnTheCrawlsPage(t *testing.T) {
	cluster, b := open(t)
	request := localtest.Hasty(localtest.Seed("a.test", 3), "http://a.test/missing?"+strings.Repeat("w", 300))
	request.Name, request.Limits.MaxBodyBytes = new("Incomplete"), new(int64(2000))
	cluster.Finished(t, request)

	cluster.Finished(t, localtest.Hasty("http://gone.test/"))

	b.signIn(cluster.Token)
	b.sees("2 warnings")
	b.look("warnings-list")
	b.js(`location.hash = "/?name=GONE"`)
	localtest.Eventually(t, "a crawl without a name is found by its seed", func() bool {
		return b.js(`[...document.querySelectorAll("tbody .badge")].map((e) => e.textContent).join()`) == "saved no seed"
	})
	b.js(`location.hash = "/?name=complete"`)
	localtest.Eventually(t, "the other is found by its name", func() bool { return b.js(`document.querySelector("tbody .badge")?.textContent`) == "finished" })
	b.press("Incomplete")
	b.sees("Seeds that failed: 1")
	b.sees("Responses cut short: 3")
	b.sees("check its spelling")
	b.look("warnings")
}

func TestAHostOutOfScopeCanBeAdded(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, `<!doctype html><a href="http://b.test/">b</a> <a href="http://c.test/1">c</a> <a href="http://c.test/2">c</a>`)
		if r.Host == "a.test" {
			fmt.Fprintf(w, `<a href="/?%s0">next</a>`, r.URL.RawQuery)
		}
	}))
	defer site.Close()
	needChromium(t)
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	b := browse(t, cluster.URL)
	b.signIn(cluster.Token)
	b.press("New crawl")
	b.fill("Seeds", "http://a.test/")
	b.fill("Most pages", "100"+kb.Enter)
	finds := func(url string) {
		localtest.Eventually(t, url+" is saved", func() bool {
			b.fill("A URL, or the start of one", url+kb.Enter)
			localtest.Eventually(t, "it has looked", func() bool { return b.js(`!document.querySelector("[aria-busy]")`) == "true" })
			return strings.Contains(b.js(`document.body.innerText`), "http://"+url+"\n200")
		})
	}
	b.sees("c.test\nfrom")
	b.press("Add…")
	b.press("Add it")
	finds("b.test/")
	b.look("outside")

	b.press("Cancel")
	b.press("Cancel the crawl")
	b.sees("It was cancelled")
	b.press("Add…")
	b.sees("Crawl again")
	b.focus("Seeds")
	if seeds := b.js(`document.activeElement.value`); seeds != "http://a.test/\nhttp://b.test/\nhttp://c.test/" {
		t.Errorf("the next crawl would start from %q", seeds)
	}
	b.press("Start crawl")
	b.sees("Most pages\n100")
	finds("c.test/2")
}

const attack = `"><img src=x onerror=window.hacked=true><script>window.hacked=true</script>`

func (b *tab) staysInert() {
	b.t.Helper()
	if got := b.js(`window.hacked ?? document.querySelectorAll("main img, main script").length`); got != "0" {
		b.t.Errorf("the text became markup: %s", got)
	}
}

func TestHostileTextIsOnlyText(t *testing.T) {
	cluster, b := open(t)
	request := localtest.Hasty(localtest.Seed("a.test", 2) + "?" + attack + strings.Repeat("w", 300))
	request.Name, request.Scope.Exclude = new(attack), []string{"never" + attack}
	cluster.Finished(t, request)

	b.signIn(cluster.Token)
	b.sees(attack)
	b.look("hostile-list")
	b.press(attack)
	b.sees("never" + attack)
	b.sees("Latest URLs")
	b.look("hostile")
	b.press("Report")
	b.sees("text/html")
	b.look("hostile-report")
	b.staysInert()

	request.Name, request.Politeness = new("Slow"+attack), api.PolitenessRequest{DelayMS: new(int64(3_600_000))}
	if _, err := cluster.Operator.CreateCrawl(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	b.press("Cluster")
	b.sees("Slow" + attack)
	b.look("hostile-cluster")
	b.staysInert()
	b.press("Slow" + attack)
	b.sees("Pending\n1")
	b.fill("Leave out URLs that contain", "script")
	b.sees("It would remove all 1 queued URL")
	b.look("hostile-preview")
	b.staysInert()
	if got := b.js(`(() => { try { document.createElement("p").innerHTML = "<b>" } catch { return "refused" } })()`); got != "refused" {
		t.Error("the policy would let a careless script write markup")
	}
	localtest.Eventually(t, "the browser has reported that", func() bool { return b.js(`faults.pop()`) == "require-trusted-types-for" })
}

func TestOperatorManagesTheCluster(t *testing.T) {
	cluster, b := open(t)
	for i := range 53 {
		request := api.CrawlRequest{Seeds: []string{localtest.Seed(fmt.Sprintf("site%d.test", i), []int{1, 100_000, 3}[i%3])}}
		if i%2 == 0 {
			request.Name = new(fmt.Sprint("Collection ", i))
		}
		if _, err := cluster.Operator.CreateCrawl(t.Context(), request); err != nil {
			t.Fatal(err)
		}
	}
	b.signIn(cluster.Token)
	b.sees("Collection 52")
	if rows := b.js(`document.querySelectorAll("tbody tr").length`); rows != "50" {
		t.Errorf("%s rows, want one page of 50", rows)
	}
	localtest.Eventually(t, "a crawl is shown as finished", func() bool { return b.js(`!!document.querySelector(".badge.finished")`) == "true" })
	b.look("list")
	b.press("Older")
	b.sees("Collection 0")

	b.press("Cluster")
	b.sees("1 worker, 16 slots")
	b.sees("99th percentile")
	b.press("Furthest behind")
	b.sees("limited by politeness")
	b.look("cluster")

	b.press("Tenants")
	b.press("Add tenant")
	b.fill("Name", "Museum")
	b.fill("Most crawls running", "7")
	b.look("add-tenant")
	b.press("Add")
	b.sees("cannot be shown again")
	token := b.js(`document.querySelector("[name=token]").value`)
	b.press("Done")
	b.sees("0 of 7")
	b.look("tenants")

	b.press("Act for them")
	b.sees("No crawls yet")
	b.press("Stop acting for them")
	b.sees("0 of 7")

	b.press("Hosts")
	b.press("Add host")
	b.fill("Host", "Fragile.test"+kb.Enter)
	b.sees("fragile.test")
	b.look("hosts")

	b.press("Sign out")
	b.signIn(token)
	if tabs := b.js(`document.getElementById("nav").textContent`); tabs != "CrawlsCollectionsSearchSchedulesBlocksWebhooksTokensUsageAudit" {
		t.Errorf("a tenant is offered %q", tabs)
	}
}

func TestOutageKeepsWhatWasShownAndSaysSo(t *testing.T) {
	cluster, b := open(t)
	request := localtest.Hasty(localtest.Seed("a.test", 100_000))
	request.Name, request.Limits.MaxFrontier = new("Too large"), api.Nullable[int64]{Sent: true, Value: new(int64(20))}
	if _, err := cluster.Operator.CreateCrawl(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	b.signIn(cluster.Token)
	b.press("Too large")
	b.sees("Raise the limit, then resume")

	cluster.Stop()
	b.sees("may be out of date")
	b.sees("Raise the limit, then resume")
	b.look("outage")
}

func TestLibrarianRetriesACrawlAndRepeatsIt(t *testing.T) {
	cluster, b := open(t)
	request := localtest.Hasty(localtest.Seed("a.test", 3))
	whole := cluster.Finished(t, request)
	request.Name, request.Limits.MaxBodyBytes = new("Incomplete"), new(int64(2000))
	cut := cluster.Finished(t, request)
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, cut.ID)
	b.press("Retry…")
	b.look("retry")
	b.press("Start the retry")
	b.sees("Incomplete (retry)")

	b.js(`location.hash = "/new"`)
	b.fill("Seeds", request.Seeds[0])
	b.fill("Seconds between pages", "0")
	b.press("Only what is new")
	b.fill("Store only what has changed since", "nothing"+kb.Enter)
	b.sees("no such crawl")
	b.fill("Store only what has changed since", whole.ID+kb.Enter)
	b.sees("It finished")
	b.press("Download WARC")
	if pages := localtest.Pages(t, b.downloaded("*.warc.gz")); pages != 6 {
		t.Errorf("the download has %d pages, and not three revisits and their originals", pages)
	}
	b.press("Other formats…")
	b.look("originals")
	b.press("Done")
	b.press(whole.ID)
	localtest.Eventually(t, "the base is shown", func() bool { return b.js(`document.querySelector(".byline code")?.innerText`) == whole.ID })
	b.press("Delete")
	b.press("Delete for good")
	b.sees("New crawl")
	if _, err := cluster.Operator.Crawl(t.Context(), whole.ID); err == nil {
		t.Error("the base has not been deleted")
	}
}

func TestAnOrderThatGetsNoAnswerIsRepeatedUnderItsKey(t *testing.T) {
	cluster, b := open(t)
	b.signIn(cluster.Token)
	b.press("New crawl")
	b.fill("Seeds", localtest.Seed("slow.test", 100_000))
	b.press("Start crawl")
	b.focus("Suspend")
	b.js(`window.keys = [];
		const send = fetch;
		window.fetch = async (url, request) => {
			if (request.method !== "POST") return send(url, request);
			const tries = keys.push(request.headers["Idempotency-Key"]);
			if (tries === 1) throw new TypeError("no answer");
			return tries === 2 ? new Response("{}", { status: 503 }) : send(url, request);
		}; 0`)
	b.press("Suspend")
	b.sees("It was suspended")
	b.press("Resume")
	b.focus("Suspend")
	if got := b.js(`[keys.slice(0, 3), keys].map((some) => new Set(some.filter(Boolean)).size).join()`); got != "1,2" {
		t.Errorf("two orders had the keys %s", b.js(`keys.join()`))
	}
}
