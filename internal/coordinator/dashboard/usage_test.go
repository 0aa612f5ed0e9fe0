package dashboard_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestTheOperatorSeesUsageByMonthAndWhoHasChangedWhat(t *testing.T) {
	needChromium(t)
	g := localtest.StartGazette(t, api.AccessPublic)
	g.Write("/fees", "Harbour fees", "A berth costs ten pounds.")
	g.Save(t)
	g.Tenant(t, "<img src=x onerror=alert(1)>")
	b := browse(t, g.URL)
	b.signIn(g.Token)
	b.press("Usage")
	b.sees("Deleting a crawl does not lower these figures")
	if full := b.js(`String([...document.querySelectorAll(".months rect")].filter((bar) => bar.getAttribute("height") === "100").length > 0)`); full != "true" {
		t.Error("no month has a bar")
	}
	b.look("usage")
	b.js(`document.querySelector("td a").click()`)
	b.sees("Usage of operator")
	b.sees("news")
	b.press("New data")
	b.press("Earlier")
	b.sees("Nothing was used in")

	b.press("Audit")
	b.sees("POST /v1/collections")
	b.sees("collections/news, access=public")
	b.sees("<img src=x onerror=alert(1)>")
	b.look("audit")
	b.staysInert()
}
