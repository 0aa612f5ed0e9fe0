package dashboard_test

import (
	"bytes"
	"fmt"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/ports"
)

// tableOfTowns has three scopes and three frequencies. Site 137 is crawled whole, and only when asked.
// The others are paused, since one of them could otherwise come due during a test.
func tableOfTowns(n int) string {
	table := "URL,Title,Description,Subject,Scope,Frequency,Active\n"
	for i := range n {
		scope, every := []string{"One Page", "domain", "Standard"}[i%3], []string{"One-Time", "Weekly", "Quarterly"}[i/3%3]
		table += fmt.Sprintf("http://town%03d.test/,Town %[1]d,\"Minutes, <b>budgets</b> and news of town %[1]d.\",Local government,%s,%s,%s\n", i, scope, every, map[bool]string{true: "yes", false: "no"}[every == "One-Time"])
	}
	return table
}

func (b *tab) importsTable(table string, preview ...string) {
	b.t.Helper()
	b.press("Import a table")
	b.upload("A table as CSV", table)
	for _, text := range preview {
		b.sees(text)
	}
}

func TestACuratorImportsCrawlsPatchesAndPublishesASiteThatAVisitorReplays(t *testing.T) {
	if os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" || testing.Short() {
		t.Skip("needs FAIRSHARE_REQUIRE_TOOLS=1, with Chromium, Python, and npm to fetch ReplayWeb.page")
	}
	t.Parallel()
	sites := &bareSites{}
	web := httptest.NewServer(sites)
	defer web.Close()
	reserved := must(ports.Reserve("127.0.0.1", 2))
	t.Cleanup(reserved.Release)
	// The tutorial's first steps give a cluster with a viewer, and a tenant.
	term := openTerminal(t, "tutorial.md", "gazette.test=127.0.0.1:8001", "'*="+web.Listener.Addr().String()+"'",
		"8000", fmt.Sprint(reserved.First), "8001", fmt.Sprint(reserved.First+1), "7700", "0")
	term.next()
	term.next()
	term.says("The cluster is up")
	term.next()
	b := browse(t, term.says(`dashboard +(http\S+)`))
	b.signIn(term.says(`shown again:\n(\S+)`))

	b.press("Collections")
	b.press("New collection")
	b.fill("Title", "Town councils"+kb.Enter)
	b.importsTable(tableOfTowns(200), "To add\n200", "Line 2: Only when asked, one page", "Line 6: Weekly, with subdomains", "Line 10: Quarterly, all under its path")
	b.look("sites-preview")
	b.press("Import the table")
	b.sees("200 sites")
	b.sees("Minutes, <b>budgets</b> and news of town 0.")
	b.look("sites")

	b.fill("Find a site", "town137")
	localtest.Eventually(t, "only that site is listed", func() bool { return b.js(`document.querySelectorAll(".sites tbody tr").length`) == "1" })
	b.press("Crawl now")
	b.sees("Style sheet of 3 pages")
	sites.mended.Store(true)
	b.press("Retry")
	b.sees("This crawl fetches what")
	b.sees("Picture of 1 page")

	b.press("Town councils")
	b.fill("Find a site", "town137")
	b.sees("5 URLs\n1 missing file")
	b.look("site-crawled")
	showsStyledPage := func(reader *tab, heading string) {
		t.Helper()
		localtest.Eventually(t, "the replay has its styles", func() bool {
			shown, _ := chromedp.Run(reader.ctx, chromedp.Evaluate[string](`((h1) => h1.textContent + getComputedStyle(h1).color)(frames[0].frames[0].document.querySelector("h1"))`))
			return shown == heading+"rgb(0, 128, 0)" // There is an error until the frames are there.
		})
	}
	private := b.opens("View site")
	private.arrivesAt("http://town137.test/\nas archived on")
	private.close()

	b.press("Change")
	b.choose("Who can read it", "Public")
	b.press("Save")
	b.sees("Public address")
	visitor := browse(t, b.js(`document.querySelector(".facts a").href`))
	visitor.arrivesAt("Minutes, <b>budgets</b> and news of town 0.\n\nhttp://town000.test/ · no capture to show")
	visitor.look("public-first-sites")
	visitor.press("Next sites")
	visitor.arrivesAt("Town 50")
	visitor.fill("Words of a site's name, description or address ", "budgets 13"+kb.Enter)
	visitor.arrivesAt("http://town137.test/ · last captured")
	visitor.look("public-sites")
	for _, word := range []string{"Quarterly", "quarterly", "prefix", "site.css", "warning"} {
		if strings.Contains(visitor.js(`document.body.innerHTML`), word) {
			t.Errorf("the public page has %q", word)
		}
	}
	visitor.press("Town 137")
	showsStyledPage(visitor, "Welcome to town137.test")
	visitor.js(`frames[0].frames[0].document.links[1].click()`)
	showsStyledPage(visitor, "Page /b")
}

func TestACuratorEditsSitesAndTheirTable(t *testing.T) {
	_, cluster := startBareSites(t)
	must(cluster.Operator.CreateCollection(t.Context(), api.CollectionRequest{Name: "towns"}))
	b := browse(t, cluster.URL+"/#/collections/towns")
	b.signIn(cluster.Token)
	b.sees("None yet. A site has")
	b.look("no-sites")
	b.importsTable("URL,Frequency\nhttp://a.test/,never\nhttp://b.test/,fortnightly\n", "Nothing was imported. Line 3")
	b.upload("A table as CSV", tableOfTowns(30))
	b.sees("To add\n30")
	b.press("Import the table")
	b.press("Next sites")
	b.sees("Town 29")
	b.offersNo("Next sites")
	b.press("Previous sites")

	b.press("Add a site")
	b.fill("Its address", "ftp://a.test/"+kb.Enter)
	b.sees("is not an absolute http or https URL")
	b.fill("Its address", "http://a.test/")
	b.fill("Title", "=Ærø")
	b.choose("How often", "Another time")
	b.fill("That time", "often"+kb.Enter)
	b.sees("is no frequency")
	b.choose("How often", "Only when asked")
	b.choose("What to archive", "Only these pages")
	b.look("add-site")
	b.press("Add the site")
	b.sees("31 sites")
	b.sees("=Ærø\nhttp://a.test/")

	b.press("Edit")
	b.fill("Description", "An island")
	b.fill("Most pages", "7")
	b.focus("List it on the public pages")
	b.do(chromedp.KeyEvent(" "))
	b.press("Save")
	b.sees("Not listed · http://a.test/\nAn island")
	page := must(cluster.Operator.Sites(t.Context(), "towns", api.SiteQuery{URL: "http://a.test/", Limit: 1}))
	if s := page.Sites[0]; s.Scope.Kind != "page" || s.Every != "never" || s.Listed || s.Metadata["title"] != "=Ærø" || s.Limits.MaxPages == nil || *s.Limits.MaxPages != 7 {
		t.Errorf("the site is %+v", s)
	}

	b.press("Export the table")
	exported := b.downloaded("towns-sites.csv")
	if !bytes.HasPrefix(exported, []byte("\uFEFF")) || !bytes.Contains(exported, []byte("An island")) {
		t.Errorf("the table is %.300q", exported)
	}
	b.importsTable(string(exported), "To add\n0\nTo change\n0\nTo remove\n0\nUnchanged\n31")
	b.upload("A table as CSV", strings.Replace(tableOfTowns(28), "Town 1,", "Town One,", 1))
	b.sees("To change\n1\nTo remove\n0")
	b.focus("Remove the sites that the table lacks")
	b.do(chromedp.KeyEvent(" "))
	b.sees("To change\n1\nTo remove\n3")
	b.press("Import the table")
	b.sees("28 sites")
	b.sees("Town One")
	b.press("Remove")
	b.press("Remove the site")
	b.sees("27 sites")

	reader := must(cluster.Operator.CreateToken(t.Context(), api.TokenRequest{Name: "reader", Role: api.Reader}))
	b.press("Sign out")
	b.signIn(reader.Token)
	b.focus("Export the table")
	b.offersNo("Add a site", "Import a table", "Crawl now", "Edit", "Remove")
}

func TestAPageThatWasGoneHasNoLastCaptureAlthoughOthersOfItsRunWereSaved(t *testing.T) {
	_, cluster := startBareSites(t)
	ctx, operator := t.Context(), cluster.Operator
	must(operator.CreateCollection(ctx, api.CollectionRequest{Name: "towns"}))
	must(operator.ImportSites(ctx, "towns", api.SiteImportQuery{Others: "keep"}, []byte("url,scope,every\nhttp://a.test/a,page,0 3 29 2 *\nhttp://b.test/gone,page,0 3 29 2 *\n")))
	first := func() api.Site { return must(operator.Sites(ctx, "towns", api.SiteQuery{Limit: 1})).Sites[0] }
	var run api.Crawl
	for range 2 { // The second has revisits.
		run = must(operator.RunSchedule(ctx, *first().Schedule))
		localtest.Eventually(t, "the run has finished", func() bool { s := first(); return s.LastGoodCrawl != nil && *s.LastGoodCrawl == run.ID })
	}
	b := browse(t, cluster.URL+"/#/collections/towns")
	b.signIn(cluster.Token)
	b.sees("2 sites")
	localtest.Eventually(t, "only the first page has a date, which leads to the second run", func() bool {
		return b.js(`[...document.querySelectorAll(".sites tbody tr")].map((row) => row.innerText.includes("None yet") ? "none" : row.cells[2].querySelector(":scope > a")?.hash).join()`) == "#/crawls/"+run.ID+",none"
	})
}
