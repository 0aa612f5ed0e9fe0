package dashboard_test

import (
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

const clockLine = "Updated (at 10:45) [*]"

// changedGazette has been saved twice. The fees and an odd page have changed, the ferry has gone, the fair is new, and the tides have only a clock.
func changedGazette(t *testing.T, access string) *localtest.Gazette {
	needChromium(t)
	g := localtest.StartGazette(t, access)
	edition := func(fee, clock string, more ...string) {
		g.Write("/fees", slices.Concat([]string{"Harbour fees", "The harbour master sets the fees each spring.", "Visitors pay at the office on the pier.", "Boats under five metres pay half.",
			"A berth costs " + fee + " pounds a night, which includes water and the use of the showers.", "Fuel is sold on weekdays."}, more, []string{clock})...)
		g.Write("/tides", "Tides", "High tide is at noon.", clock)
		g.Write("/odd", attack, fee+attack+strings.Repeat("w", 300))
		g.Save(t)
	}
	g.Write("/ferry", "The ferry", "It sails daily.")
	edition("ten", "Updated (at 9:05) [*]")
	g.Write("/ferry")
	g.Write("/fair", "The fair", "It opens on Friday.")
	edition("twelve", clockLine, "Dogs must be kept on a lead.")
	return g
}

// beside presses the button of the row of a diff that has this text.
func (b *tab) beside(text string) {
	b.t.Helper()
	b.sees(text)
	b.js(`[...document.querySelectorAll(".pair")].find((row) => row.innerText.includes(%q)).querySelector("button").focus()`, text)
	b.do(chromedp.KeyEvent(kb.Enter))
}

func TestAnEditorReadsChangesAndIgnoresAClock(t *testing.T) {
	g := changedGazette(t, api.AccessPrivate)
	watch := func() api.Watch { return must(g.Operator.Collection(t.Context(), "news")).Watch }
	before := api.Watch{Sites: []api.SiteWatch{{Site: "gazette.test/tides", Within: "body"}, {Site: "other.test", Ignore: []string{" x "}}}}
	must(g.Operator.UpdateCollection(t.Context(), "news", api.CollectionPatch{Watch: &before}))
	b := browse(t, g.URL)
	b.signIn(g.Token)
	for _, label := range []string{"Collections", "Harbour news", "See what has changed"} {
		b.press(label)
	}
	b.sees("gazette.test/tides")
	b.look("changes")
	b.staysInert()
	b.press(attack)
	b.sees("Ignore this line")
	b.look("diff-odd")
	b.staysInert()
	b.press("All changes")
	b.press("The ferry")
	b.sees("The page was gone")
	b.look("diff-gone")
	b.press("All changes")
	b.choose("Kind", "New")
	b.press("Show")
	b.marks("td.lead a", "The fair")
	b.press("The fair")
	b.sees("The page had not been saved")
	b.press("All changes")

	b.press("Harbour fees")
	b.sees("Dogs must")
	b.look("diff")
	b.press("2 lines without a change")
	b.sees("Visitors pay")
	b.beside(clockLine)
	b.look("ignore")
	b.press("Ignore it")
	b.marks(".pair del, .pair ins", "ten,twelve,Dogs must be kept on a lead.")
	ignored := []string{api.IgnoreLike(clockLine)}
	want := api.Watch{Sites: []api.SiteWatch{{Site: "gazette.test/tides", Within: "body", Ignore: ignored}, before.Sites[1], {Site: "gazette.test", Ignore: ignored}}}
	if got := watch(); !reflect.DeepEqual(got, want) {
		t.Errorf("the watch is %+v", got)
	}
	b.press("Show all the text")
	b.sees(clockLine)
	b.press("All changes")
	b.focus("Harbour fees")
	b.offersNo("Tides")

	b.press("What counts…")
	b.fill("Only text within", "p["+kb.Enter)
	localtest.Eventually(t, "the selector is refused", func() bool { return b.js(`document.activeElement.ariaInvalid`) == "true" })
	b.look("what-counts")
	b.fill("Only text within", "body"+kb.Enter)
	want.Within = "body"
	localtest.Eventually(t, "only the selector has changed", func() bool { return reflect.DeepEqual(watch(), want) })
	localtest.Eventually(t, "the dialog is closed", func() bool { return b.js(`document.querySelector("dialog") === null`) == "true" })

	b.press("What counts…")
	b.fill("Only text within", "main")
	must(g.Operator.UpdateCollection(t.Context(), "news", api.CollectionPatch{Watch: &before}))
	b.press("Save")
	localtest.Eventually(t, "it will not undo a colleague's change", func() bool { return b.js(`document.querySelector("dialog [role=alert]").innerText`) != "" })
	b.press("Go back")

	b.press("Follow…")
	b.look("feed")
	request := must(http.NewRequest(http.MethodGet, b.value("Feed"), nil))
	request.SetBasicAuth("anyone", g.Token)
	wantFeed(t, request)
	b.press("Done")

	b.js(`location.hash = "/crawls/%s"`, must(g.Operator.ListCrawls(t.Context(), api.CrawlQuery{Limit: 2})).Crawls[1].ID)
	b.press("Those that this crawl found")
	b.sees("None of its changes fits")
	b.press("only of one crawl ✕")
	b.focus("Harbour fees")

	b.press("Webhooks")
	b.press("Add webhook")
	b.focus("Also tell it when a crawl has found changed pages")
	b.do(chromedp.KeyEvent(" "))
	b.fill("URL", "http://hooks.test/"+kb.Enter)
	b.press("Done")
	b.sees("page.changed")
}

func wantFeed(t *testing.T, request *http.Request) {
	t.Helper()
	answer := must(http.DefaultClient.Do(request))
	defer answer.Body.Close()
	if body := string(must(io.ReadAll(answer.Body))); !strings.Contains(answer.Header.Get("Content-Type"), "atom") || !strings.Contains(body, "Harbour fees") {
		t.Errorf("%s answers %s", request.URL, body)
	}
}

func TestAVisitorReadsChangesWithoutScripts(t *testing.T) {
	g := changedGazette(t, api.AccessPublic)
	home := *must(g.Operator.Collection(t.Context(), "news")).PublicURL
	b := browse(t, home+"/")
	must(chromedp.Call(b.ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: true}))
	b.press("See what has changed")
	b.marks("h1", "Changes")
	b.look("public-changes")
	b.staysInert()
	b.focus("Follow them as a feed")
	wantFeed(t, must(http.NewRequest(http.MethodGet, b.js(`document.activeElement.href`), nil)))
	b.press(attack)
	b.marks("h1", attack)
	b.staysInert()
	b.look("public-diff-odd")
	b.press("Changes")
	b.marks("h1", "Changes")
	b.press("Harbour fees")
	b.marks("h1", "Harbour fees")
	b.sees("Dogs must be kept")
	b.look("public-diff")

	compared := b.js(`location.href`)
	must(g.Operator.CreateBlock(t.Context(), api.BlockRequest{URL: "http://gazette.test/fees"}))
	for url, heading := range map[string]string{compared: "Not in this collection", home + "/changed": "Changes"} {
		b.do(chromedp.Navigate(url))
		b.marks("h1", heading)
		if text := b.js(`document.body.innerText`); strings.Contains(text, "fees") || strings.Contains(text, "berth") {
			t.Errorf("%s shows a blocked page: %s", url, text)
		}
	}
}
