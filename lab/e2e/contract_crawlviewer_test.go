package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// storedLinks writes out all that its origin's databases have.
const storedLinks = `(async () => {
	const found = [], done = (request) => new Promise((resolve) => { request.onsuccess = () => resolve(request.result); });
	for (const {name} of await indexedDB.databases()) {
		const db = await done(indexedDB.open(name));
		for (const store of db.objectStoreNames) found.push(await done(db.transaction(store).objectStore(store).getAll()));
	}
	window.stored = JSON.stringify(found);
})(), ""`

func TestTheScriptsOfAViewedCrawlFindNoLinkToAnother(t *testing.T) {
	t.Parallel()
	binary, viewer, web := program(t), serveViewer(t), newInternet(t)
	club, stranger := web.site("club.test", routes{"/": html("<body>for members")}), web.site("stranger.test", routes{"/": html("<body>a stranger")})
	u := deploy(t, binary, t.TempDir(), web, "--replay-url", viewer, "--workers", "1").operator(t)
	crawl := func(seed, more string) string {
		id := u.call(201, "POST", "/v1/crawls", `{"seeds": ["`+seed+`"], `+hasty+more+`}`).text("id")
		eventually(t, seed+" is saved", func() bool { return u.call(200, "GET", "/v1/crawls/"+id, "").text("state") == "finished" })
		return id
	}
	withheld, plain := crawl(club, `, "headers": {"Authorization": "key"}`), crawl(stranger, "")

	r := newReader(t, strings.TrimPrefix(u.Public[0], "http://"))
	inTab := func(script string) string {
		text, _ := chromedp.Run(r.ctx, chromedp.Evaluate[string](script)) // There is an error while a page loads.
		return text
	}
	addresses := map[string]string{}
	for _, id := range []string{withheld, plain} {
		r.open("about:blank")
		r.open(u.API[0] + "/#/crawls/" + id)
		eventually(t, "View opens a tab", func() bool {
			addresses[id] = inTab(`{
				window.open = (url) => { window.opened = url; };
				const input = document.querySelector("[type=password]");
				if (input) input.value = "` + u.token + `", input.form.requestSubmit();
				[...document.querySelectorAll("button")].find((button) => button.textContent === "View")?.click();
				window.opened ?? "";
			}`)
			return addresses[id] != ""
		})
	}
	// The archived page has the origin of the tab, which is asserted, so its scripts can read what the tab can.
	findsTheOther := func(address func(id string) string) bool {
		for _, view := range [][2]string{{withheld, "for members"}, {plain, "a stranger"}} {
			r.open(address(view[0]))
			r.sees(view[1])
		}
		same(t, "the page's origin", r.inPage(`location.origin`), inTab(`location.origin`))
		inTab(storedLinks)
		eventually(t, "its own link is found", func() bool { return strings.Contains(inTab(`window.stored ?? ""`), plain+"/replay.json?signature=") })
		return strings.Contains(inTab(`window.stored`), withheld)
	}
	var breach error
	if findsTheOther(func(id string) string { // as View has it in a cluster without a public address
		opened := must(url.Parse(addresses[id]))
		return viewer + "/?" + opened.RawQuery + "#" + opened.EscapedFragment()
	}) {
		breach = errors.New("at the viewer's own address, a script finds the other crawl's link")
	}
	showsKnownBug(t, "5060", breach)
	same(t, "after View, a script finds the other link", findsTheOther(func(id string) string { return addresses[id] }), false)
}

func TestAPageAsItWasServedTellsNoLiveSiteItsReplayLink(t *testing.T) {
	t.Parallel()
	binary, viewer, web := program(t), serveViewer(t), newInternet(t)
	referrers := make(chan string, 10)
	live := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { referrers <- r.Referer() }))
	defer live.Close()
	seed := web.site("stranger.test", routes{"/": html(`<meta name=referrer content=unsafe-url><body><a referrerpolicy=unsafe-url href="` + live.URL + `">away</a>`)})
	u := deploy(t, binary, t.TempDir(), web, "--replay-url", viewer, "--workers", "1").operator(t)
	u.call(201, "POST", "/v1/collections", `{"name": "gov"}`)
	u.submit(seed, hasty, `"collection": "gov", "scope": {"kind": "page"}`).until("finished")
	r := newReader(t, strings.TrimPrefix(u.Public[0], "http://"))
	r.open(u.call(200, "POST", "/v1/collections/gov/replay-link", "").text("url") + "/20id_/" + seed)
	r.sees("away")
	r.inPage(`document.links[0].click()`)
	eventually(t, "the link is followed", func() bool { return len(referrers) > 0 })
	same(t, "the referrer", <-referrers, "")
}
