package dashboard_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// searchedGazette has 25 articles about tides, and three about lead.
func searchedGazette(t *testing.T, access string) *localtest.Gazette {
	needChromium(t)
	g := localtest.StartGazette(t, access)
	g.Write("/water", "Lead found in school water", "🚰 The café of the Harbour School has lead in its water, at nine parts per billion, the council said on Monday.", "New pipes will be laid in May.")
	g.Write("/paint", "Old paint on the pier", "The railings of the pier were last painted in 1961, when most paint had lead in it.")
	g.Write("/odd/"+strings.Repeat("w", 300), attack, "lead "+attack+strings.Repeat("w", 300))
	for i := range 25 {
		g.Write(fmt.Sprint("/tides/", i), fmt.Sprint("Tides of week ", i), fmt.Sprintf("High tide is at %d minutes past six.", i))
	}
	g.Save(t)
	return g
}

func (b *tab) marks(selector, want string) {
	b.t.Helper()
	localtest.Eventually(b.t, want+" is marked", func() bool {
		got, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(`[...document.querySelectorAll(%q)].map((e) => e.textContent.trim()).join()`, selector)))
		return got == want // There is an error while a page loads.
	})
}

func TestALibrarianSearchesAPrivateCollection(t *testing.T) {
	g := searchedGazette(t, api.AccessPrivate)
	b := browse(t, g.URL)
	b.signIn(g.Token)
	b.press("Collections")
	b.press("Harbour news")
	b.fill("Words in its pages and PDFs", "lead")
	b.look("collection-search")
	b.do(chromedp.KeyEvent(kb.Enter))
	b.sees("3 hits")
	b.sees(attack)
	b.staysInert()
	b.look("search")

	b.fill("Words", `CAFE "per billion"`+kb.Enter)
	b.marks("mark", "café,per billion")
	replay := b.opens("Lead found in school water")
	replay.marks("#url", "http://gazette.test/water")
	replay.close()

	b.fill("Words", `"lead`+kb.Enter)
	b.sees("lacks its closing quotation mark")
	b.fill("Words", "lead")
	b.press("Narrow the search")
	b.fill("Site", "gazette.test/paint"+kb.Enter)
	b.sees("1 hit\n")
	b.choose("Kind", "PDFs")
	b.fill("Words", "lead"+kb.Enter)
	b.sees("Nothing was found")
	b.press("Search") // the tab
	b.fill("Words", "tide"+kb.Enter)
	b.sees("1 to 20 of 25 hits")
	b.press("Next hits")
	b.sees("21 to 25 of 25 hits")
	b.offersNo("Next hits")
	b.js(`history.back()`)
	b.sees("1 to 20 of 25 hits")

	stray := g.Finished(t, localtest.Hasty("http://gazette.test/paint"))
	b.fill("Words", "zebra"+kb.Enter)
	b.sees("Nothing was found")
	b.sees("is in no collection; to search it, move it into one")
	b.look("search-nothing")
	b.press(stray.ID)
	b.sees("It finished")
}

func TestAVisitorSearchesWithoutScripts(t *testing.T) {
	g := searchedGazette(t, api.AccessPublic)
	home := *must(g.Operator.Collection(t.Context(), "news")).PublicURL
	b := browse(t, home+"/")
	must(chromedp.Call(b.ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: true}))
	const box = "Words in its pages and PDFs "
	search := func(words, heading string) {
		t.Helper()
		b.fill(box, words+kb.Enter)
		b.marks("h2, [role=alert]", heading)
	}
	b.look("public-front")
	search("lead", "3 hits")
	b.sees(attack)
	b.staysInert()
	b.look("public-search")
	search(`CAFE "per billion"`, "1 hit")
	b.marks("mark", "café,per billion")
	search(`"`+attack[1:], `Your search: a phrase lacks its closing quotation mark, as in: "high water".`)
	b.staysInert()
	search("tide", "25 hits")
	b.press("Next hits")
	b.marks("nav a", "First hits")
	if shown := b.js(`document.querySelectorAll(".hits li").length`); shown != "5" {
		t.Errorf("the second page has %s hits", shown)
	}
	b.press("Narrow or sort")
	b.fill("Site ", "gazette.test/paint")
	search("lead", "1 hit")
	b.look("public-narrowed")
	b.press("all dates")
	b.marks("h1", "http://gazette.test/paint")

	must(g.Operator.CreateBlock(t.Context(), api.BlockRequest{URL: "http://gazette.test/water"}))
	b.do(chromedp.Navigate(home + "/find?q=cafe"))
	b.marks("h2", "Nothing was found")
	must(g.Operator.UpdateCollection(t.Context(), "news", api.CollectionPatch{Search: new(api.SearchOff)}))
	b.do(chromedp.Navigate(home + "/find?q=lead"))
	b.sees("A part of this collection is not indexed")
}

func TestAWithheldPageIsFoundAndComparedByItsKeepersAlone(t *testing.T) {
	needChromium(t)
	g := localtest.StartGazette(t, api.AccessPublic) // The operator's collection has the same name, and stays empty.
	g.Operator = must(client.New(client.Config{URLs: []string{g.URL}, Token: g.Tenant(t, "library")}))
	home := *must(g.Operator.CreateCollection(t.Context(), publicNews())).PublicURL
	reader := must(g.Operator.CreateToken(t.Context(), api.TokenRequest{Name: "Student", Role: "reader"})).Token
	for _, sum := range []string{"ten", "twelve"} {
		g.Write("/members", "For members", "The surplus is "+sum+" pounds.")
		request := g.Request()
		request.Headers = map[string]string{"X-Key": "0123456789abcdef"}
		g.Finished(t, request)
		localtest.AwaitIndex(t, g.Operator, "news")
	}

	b := browse(t, g.URL)
	for _, token := range []string{g.Token, reader} {
		b.signIn(token)
		b.press("Search")
		b.fill("Words", "twelve"+kb.Enter)
		replay := b.opens("For members")
		replay.marks("#url", "http://gazette.test/members")
		replay.press("news")
		replay.fill("Words in its pages and PDFs ", "surplus"+kb.Enter)
		replay.marks("h2", "2 hits")
		replay.close()
		b.press("news")
		b.press("See what has changed")
		b.press("For members")
		b.marks(".pair del, .pair ins", "ten,twelve")
		if token == reader {
			b.offersNo("Ignore this line")
		}
		b.press("Sign out")
	}
	for page, heading := range map[string]string{"/find?q=surplus": "Search", "/changed": "Changes", "/compare?url=http://gazette.test/members": "Not in this collection"} {
		b.do(chromedp.Navigate(home + page))
		b.marks("h1", heading)
		if text := b.js(`document.body.innerText`); strings.Contains(text, "members") || strings.Contains(text, "pounds") || strings.Contains(text, "not indexed") {
			t.Errorf("%s tells of a withheld page: %s", page, text)
		}
	}
}
