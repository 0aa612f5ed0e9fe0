package dashboard_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func (b *tab) value(label string) string {
	b.t.Helper()
	b.focus(label)
	return b.js(`document.activeElement.value`)
}

func (b *tab) makeToken(name, role string) string {
	b.t.Helper()
	b.press("Add token")
	b.choose("Role", role)
	b.fill("Name", name+kb.Enter)
	defer b.press("Done")
	return b.value("Token")
}

func TestALibraryPublishesAndEachRoleIsOfferedItsPart(t *testing.T) {
	cluster, b := open(t)
	admin := cluster.Tenant(t, "library")
	b.signIn(admin)
	b.press("Tokens")
	curator, reader := b.makeToken("Ada "+attack, "Curator"), b.makeToken("Student", "Reader")
	b.sees("Student")
	b.look("tokens")
	b.press("Collections")
	as := func(token string) {
		b.press("Sign out")
		b.signIn(token)
	}

	as(curator)
	b.press("New collection")
	b.fill("Title", "State news")
	b.fill("Subject", "Elections"+kb.Enter+attack)
	b.look("new-collection")
	b.press("Make collection")
	b.sees("Elections\n\n" + attack)
	b.offersNo("Delete", "Tokens", "Webhooks")
	b.press("New crawl")
	b.fill("Seeds", localtest.Seed("news.test", 3))
	b.press("Scripts and signing in")
	b.upload("Session file", `{"cookies": [{"name": "id", "value": "secret", "domain": "news.test"}, {"name": "shade", "value": "dark", "domain": "news.test"}]}`)
	b.fill("Hide these of its values from pages", "id")
	b.fill("Seconds between pages", "0"+kb.Enter)
	b.sees("It finished")
	b.sees("until an admin releases it")
	b.sees("scripts can read\nshade")
	b.sees("by Ada " + attack)
	b.offersNo("Delete", "Release…")
	crawl := b.js(`location.hash`)

	as(admin)
	b.press("State news")
	b.press("Change")
	b.choose("Who can read it", "Public")
	b.press("Save")
	b.sees("Public address")
	b.fill("Words in a title or a URL", "nowhere"+kb.Enter)
	b.sees("No page has all of those words")
	b.fill("Words in a title or a URL", "HACKED"+kb.Enter)
	b.press("Dates")
	b.sees("200 · ")
	b.look("collection")
	b.staysInert()
	b.press("Cite…")
	link := b.value("Link to cite")
	b.look("cite")
	b.press("Done")
	answers := func(status int) {
		t.Helper()
		localtest.Eventually(t, link+" answers "+http.StatusText(status), func() bool {
			answer := must(http.Get(strings.Replace(link, "/http://", "id_/http://", 1)))
			return answer.Body.Close() == nil && answer.StatusCode == status
		})
	}
	answers(http.StatusNotFound)
	b.js(`location.hash = %q`, crawl)
	b.press("Release…")
	b.press("Release it")
	b.sees("Released to the public")
	answers(http.StatusOK)
	b.press("Share")
	b.focus("Link to cite")
	b.look("share")
	b.press("Done")

	b.press("State news")
	b.press("Dates")
	b.press("Block…")
	b.look("block")
	b.fill("Reason", attack+kb.Enter)
	b.focus("Lift")
	b.look("blocks")
	b.staysInert()
	answers(http.StatusUnavailableForLegalReasons)

	as(reader)
	b.sees("Only this URL")
	b.offersNo("Lift", "Add block")
	b.js(`location.hash = %q`, crawl)
	b.focus("Download WARC")
	b.offersNo("Delete", "Schedule", "Describe…", "Crawl again…", "Withhold")
	b.press("State news")
	b.focus("Cite…")
	b.offersNo("New crawl", "Watch the news", "Change", "Delete")
	if !regexp.MustCompile(`^generation,\d+-\d+$`).MatchString(b.js(`document.cookie + Object.entries(localStorage)`)) {
		t.Error("more than a random number outlasts the tabs, or goes to other ports")
	}

	ctx, closeTab := chromedp.NewContext(b.ctx)
	defer closeTab()
	second := &tab{t: t, ctx: ctx}
	second.do(chromedp.Navigate(cluster.URL + "/" + crawl))
	second.sees("It finished")
	second.press("Sign out")
	b.sees("Stay signed in")
}
