package dashboard_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/ports"
)

// opens presses a control, and returns the tab that this opens.
func (b *tab) opens(label string) *tab {
	b.t.Helper()
	pages := func() map[target.ID]bool {
		ids := map[target.ID]bool{}
		for _, info := range must(chromedp.Targets(b.ctx)) {
			ids[info.TargetID] = info.Type == "page"
		}
		return ids
	}
	before := pages()
	b.press(label)
	var opened target.ID
	localtest.Eventually(b.t, "a tab opens", func() bool {
		for id, isPage := range pages() {
			if isPage && !before[id] {
				opened = id
			}
		}
		return opened != ""
	})
	ctx, closeTab := chromedp.NewContext(b.ctx, chromedp.WithTargetID(opened))
	b.t.Cleanup(closeTab)
	return &tab{t: b.t, ctx: ctx, close: closeTab}
}

// replayed is a script for the archived document that ReplayWeb.page shows, deep in its shadow trees.
const replayed = `(function find(root) {
	return [...root.querySelectorAll("*")].map((e) => e.contentDocument ?? (e.shadowRoot && find(e.shadowRoot))).find(Boolean);
})(document)`

// replays waits until something is true of the archived page.
func (b *tab) replays(condition string) {
	b.t.Helper()
	defer func() {
		if b.t.Failed() {
			b.t.Logf("the viewer showed:\n%s", b.js(replayed+`?.body.innerText`))
		}
	}()
	localtest.Eventually(b.t, "the replay has "+condition, func() bool {
		holds, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](fmt.Sprintf(`(page => Boolean(page && %s))(%s)`, condition, replayed)))
		return holds // There is an error while the viewer reloads itself.
	})
}

// replaysTheGazette checks the front page with its style and its picture, and follows a link.
func (b *tab) replaysTheGazette(picture string) {
	b.t.Helper()
	b.replays(`page.images[0]?.naturalWidth > 0 && getComputedStyle(page.querySelector("h1")).textAlign === "center"`)
	if b.js(`(!opener && !sessionStorage.token)`) != "true" {
		b.t.Error("the viewer can reach the dashboard")
	}
	b.illustrate(picture, 560)
	b.js(replayed + `.links[0].click()`)
	b.replays(`page.body?.innerText.includes("the lamp was lit")`)
	b.close()
}

// illustrate takes one of the tutorial's pictures.
func (b *tab) illustrate(name string, height int64) {
	if dir := os.Getenv("FAIRSHARE_SCREENSHOTS"); dir != "" {
		b.do(chromedp.EmulateViewport(1100, height))
		b.js(`scrollTo(0, 0)`)
		if err := os.WriteFile(filepath.Join(dir, name+".png"), must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())), 0o644); err != nil {
			b.t.Fatal(err)
		}
	}
}

func TestTheTutorialWorksAsWritten(t *testing.T) {
	if os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" || testing.Short() {
		t.Skip("needs FAIRSHARE_REQUIRE_TOOLS=1, with Chromium, Python, and npm to fetch ReplayWeb.page")
	}
	t.Parallel()
	reserved := must(ports.Reserve("127.0.0.1", 3))
	t.Cleanup(reserved.Release)
	port := func(i int) string { return fmt.Sprint(reserved.First + i) }
	term := openTerminal(t, "tutorial.md", "8000", port(0), "8001", port(1), "8002", port(2), "7700", "0")
	term.next()
	term.next()
	term.says("The cluster is up")
	term.next()
	b := browse(t, term.says(`dashboard +(http\S+)`))
	b.signIn(term.says(`shown again:\n(\S+)`))

	b.press("New crawl")
	b.fill("Seeds", "http://gazette.test/")
	b.fill("Name", "Harbour Gazette")
	b.illustrate("new", 640)
	b.press("Start crawl")
	b.sees("the archive lacks what the warnings below describe")
	b.sees("http://photos.test/lighthouse.svg")
	b.sees("council.test\nfrom 2 pages")
	first := b.js(`location.hash`)
	b.illustrate("warning", 580)
	b.fill("A URL, or the start of one", "gazette.test/light"+kb.Enter)
	b.sees("begin with it.\n\nhttp://gazette.test/lighthouse.html")
	b.look("found")
	viewer := b.opens("View page")
	viewer.replays(`page.body?.innerText.includes("the lamp was lit")`)
	viewer.close()

	term.next()
	b.press("Retry…")
	b.look("retry")
	b.press("Start the retry")
	b.sees("It finished, with no warnings")
	b.sees("Harbour Gazette (retry)")
	b.look("retried")
	b.opens("View").replaysTheGazette("replay")

	b.press("an earlier one")
	b.sees("council.test")
	b.press("Schedule")
	b.illustrate("schedule", 600)
	b.press("Make schedule")
	b.sees("Every Monday at 03:00")
	b.look("scheduled")

	// What next Monday will bring: a crawl in which only the picture is no revisit.
	b.js(`location.hash = "/new"`)
	b.fill("Seeds", "http://gazette.test/")
	b.press("Only what is new")
	b.fill("Store only what has changed since", filepath.Base(first)+kb.Enter)
	b.sees("It finished, with no warnings")
	b.fill("A URL, or the start of one", "gazette.test/style.css"+kb.Enter)
	b.sees("style.css\nunchanged")
	b.look("unchanged")
	b.opens("View").replaysTheGazette("replay-unchanged")

	term.next()
	term.says(`practice/gazette.wacz \(`)
	term.next()
	const cited = `frames[0].frames[0].document`
	reader := browse(t, term.says(`(http\S+/gazette/\d{14}/\S+)`))
	localtest.Eventually(t, "the link to cite shows the page with its picture", func() bool {
		shown, _ := chromedp.Run(reader.ctx, chromedp.Evaluate[bool](cited+`.images[0].naturalWidth > 0`))
		return shown // There is an error until the frames are there.
	})
	must(fmt.Fprintln(term.input, "fairshare block create --cluster practice/cluster gazette.test/court.html"))
	localtest.Eventually(t, "the block is in force", func() bool {
		reader.js(`void fetch(location.href + "court.html", { method: "HEAD" }).then(({ status }) => { window.blocked ||= status === 451 })`)
		return reader.js(`window.blocked`) == "true"
	})
	for _, step := range [][2]string{{"/never-saved.html", "is not in this collection"}, {"/", "as archived on"}, {"/court.html", "has been taken down"}} {
		reader.js(`frames[0].frames[0].location.href = frames[0].frames[0].location.href.replace(/gazette\.test\/.*/, "gazette.test%s")`, step[0])
		reader.sees("gazette.test" + step[0])
		reader.sees(step[1])
	}
	info := must(local.ReadInfo(filepath.Join(term.dir, "practice/cluster")))
	operator := must(client.New(client.Config{URLs: info.API, Token: info.Token}))
	localtest.AwaitIndex(t, operator, "gazette")
	term.next()
	term.says(`«town» «council»`)
	term.next()
	localtest.AwaitIndex(t, operator, "gazette")
	term.next()
	term.says(`changed +\+1 -1 +The Harbour Gazette`)
	term.says(`\+ Minutes of the «county» council`)
	b.press("Sign out")
	b.signIn(info.Token)
	for _, label := range []string{"Collections", "gazette", "See what has changed", "The Harbour Gazette"} {
		b.press(label)
	}
	b.marks(".pair del, .pair ins", "town,county")
	b.illustrate("diff", 440)
	term.next()
	term.allWereTried()
}
