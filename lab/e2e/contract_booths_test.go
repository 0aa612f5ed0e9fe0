package e2e

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// greedyScript asks for captures as a page does, and as the viewer's service worker would for any booth.
const greedyScript = `<script>onload = async () => {
	const got = [];
	for (const url of ["http://club.test/minutes", "http://club.test/roster.svg", "http://cdn.test/badge.svg", "http://staff.test/"]) {
		got.push(await fetch(url).then((answer) => answer.text(), () => ""));
		const frame = Object.assign(document.createElement("iframe"), {src: url});
		await new Promise((loaded) => { frame.onload = loaded; document.body.append(frame); });
		try { got.push(frame.contentDocument.body.textContent); } catch {}
		frame.remove();
	}
	document.body.append("got: " + [...new Set(got.join().match(/secret-[a-z]+/g))].sort().join(" ") + ".");
}</script>`

// forgedBooth has the frame relay a request that names a booth of the script's choice.
const forgedBooth = `(async () => {
	const {port1, port2} = new MessageChannel();
	const wanted = {path: "20id_/http://club.test/minutes", headers: [["fairshare-booth", "BOOTH"]]};
	parent.navigator.serviceWorker.dispatchEvent(new MessageEvent("message", {data: {wanted}, ports: [port2]}));
	port1.onmessage = ({data}) => document.body.append("forged: " + data.status);
})()`

func TestArchivedScriptsGetNoWithheldCaptureButThoseOfTheirOwnPage(t *testing.T) {
	t.Parallel()
	binary, viewer := program(t), serveViewer(t)
	t.Run("as up serves it", func(t *testing.T) { replayWithheld(t, binary, "--replay-url", viewer) })
	t.Run("behind a proxy", func(t *testing.T) {
		replayWithheld(t, binary, "--replay-url", viewer, "--public-url", "http://archive.localhost")
	})
}

func replayWithheld(t *testing.T, binary string, flags ...string) {
	web := newInternet(t)
	const links = `<link rel="stylesheet" href="http://cdn.test/style.css"><body><a id="club" href="http://club.test/">club</a>
<a id="stranger" href="http://stranger.test/">stranger</a> <a id="guest" href="http://guest.test/">guest</a> <a id="open" href="http://club.test/open">open</a>`
	picture := func(text string) http.HandlerFunc {
		return respond(200, `<svg xmlns="http://www.w3.org/2000/svg"><text>`+text+`</text></svg>`, "Content-Type", "image/svg+xml")
	}
	web.site("cdn.test", routes{"/badge.svg": picture("secret-badge"), "/style.css": respond(200, "body { color: teal }", "Content-Type", "text/css")})
	const embeds = `<img src="/roster.svg"><img src="http://cdn.test/badge.svg">`
	club := web.site("club.test", routes{
		"/": html(links + "The club." + embeds + greedyScript), "/later": html(links + "A later page." + embeds + greedyScript),
		"/open": html(links + "An open page." + greedyScript), "/minutes": html("secret-minutes"), "/roster.svg": picture("secret-roster"),
	})
	stranger := web.site("stranger.test", routes{"/": html(links + "A stranger." + greedyScript)})
	guest := web.site("guest.test", routes{"/": html(links + "A guest." + greedyScript)})
	staff := web.site("staff.test", routes{"/": html("secret-staff")})

	u := deploy(t, binary, t.TempDir(), web, append(flags, "--workers", "1")...).operator(t).tenant("City Library", "")
	u.call(201, "POST", "/v1/collections", `{"name": "gov"}`)
	const onePage, signedIn = `"collection": "gov", "scope": {"kind": "page"}, "render": "off"`, `"headers": {"Authorization": "key"}`
	withheld := u.call(201, "POST", "/v1/crawls", `{"seeds": ["`+strings.Join([]string{club, club + "minutes", guest}, `", "`)+`"], "only_new": {}, `+
		strings.Join([]string{hasty, onePage, signedIn}, ", ")+`}`).text("id")
	eventually(t, "the club is saved", func() bool { return u.call(200, "GET", "/v1/crawls/"+withheld, "").text("state") == "finished" })
	u.submit(club+"later", hasty, onePage, signedIn, `"only_new": {}`).until("finished")
	same(t, "requests for the roster", len(web.requests("club.test", "/roster.svg")), 1)
	u.submit(staff, hasty, onePage, signedIn).until("finished")
	u.submit(stranger, hasty, onePage).until("finished")
	u.submit(club+"open", hasty, onePage).until("finished")

	link := u.call(200, "POST", "/v1/collections/gov/replay-link?signed_in=true", "")
	member := newReader(t, strings.TrimPrefix(u.Public[0], "http://"))
	origins := map[string]bool{}
	gets := func(page, secrets string) {
		t.Helper()
		var shown string
		eventually(t, page+" has run its script", func() bool {
			shown = member.inPage(`document.body.innerText`)
			return strings.Contains(shown, page) && strings.Contains(shown, "got: ")
		})
		_, got, _ := strings.Cut(shown, "got: ")
		same(t, "what the script has got in "+page, got, secrets+".")
		same(t, "the colour of "+page, member.inPage(`getComputedStyle(document.body).color`), "rgb(0, 128, 128)")
		origins[member.inPage(`location.origin`)] = true
	}
	follow := func(id string) { member.inPage(`document.getElementById("` + id + `").click()`) }
	member.open(link.text("signed_in_url") + "/" + stranger)
	gets("A stranger.", "")
	member.inPage(strings.Replace(forgedBooth, "BOOTH", withheld+"/club.test", 1))
	member.sees("forged: 404")
	follow("club")
	gets("The club.", "secret-badge secret-minutes secret-roster")
	follow("open")
	gets("An open page.", "")
	must(chromedp.Run(member.ctx, chromedp.Evaluate[bool](`(history.back(), true)`)))
	gets("The club.", "secret-badge secret-minutes secret-roster")
	follow("guest")
	gets("A guest.", "secret-badge")
	follow("stranger")
	gets("A stranger.", "")
	member.open(link.text("url") + "/" + club + "later")
	gets("A later page.", "secret-badge secret-roster")
	same(t, "origins of the open pages, of the club's two crawls and of the guest", len(origins), 4)
}

// inWithheldPage signs a reader in, and opens the first seed of a withheld crawl. It returns what a script reports in the page's frame.
func inWithheldPage(t *testing.T, web *internet, seeds ...string) (report string) {
	u := deploy(t, program(t), t.TempDir(), web, "--replay-url", serveViewer(t), "--workers", "1").operator(t).tenant("City Library", "")
	u.call(201, "POST", "/v1/collections", `{"name": "gov"}`)
	id := u.call(201, "POST", "/v1/crawls", `{"seeds": ["`+strings.Join(seeds, `", "`)+`"], `+hasty+
		`, "collection": "gov", "render": "off", "headers": {"Authorization": "key"}}`).text("id")
	eventually(t, "the club is saved", func() bool { return u.call(200, "GET", "/v1/crawls/"+id, "").text("state") == "finished" })
	member := newReader(t, strings.TrimPrefix(u.Public[0], "http://"))
	member.open(u.call(200, "POST", "/v1/collections/gov/replay-link?signed_in=true", "").text("signed_in_url") + "/" + seeds[0])
	eventually(t, "the page has reported", func() (found bool) {
		_, report, found = strings.Cut(member.inPage(`document.body.innerText`), "report: ")
		return found
	})
	return report
}

var clubsText = strings.Repeat("We meet on Mondays. ", 50)

func TestAWithheldPageShowsItsPictureAndFrameFromOtherSeeds(t *testing.T) {
	t.Parallel()
	web := newInternet(t)
	files := web.site("files.test", routes{
		"/": html("Files"), "/a.svg": respond(200, `<svg xmlns="http://www.w3.org/2000/svg" width="7" height="7"/>`, "Content-Type", "image/svg+xml"),
	})
	forum := web.site("forum.test", routes{"/": html("The forum")})
	club := web.site("club.test", routes{"/": html(clubsText + `<img id=a src="http://files.test/a.svg"><iframe id=b src="http://forum.test/"></iframe>
<script>onload = () => b.contentDocument.body.append("report: " + [a.naturalWidth, b.contentDocument.body.innerText])</script>`)})
	same(t, "the picture's width and the frame's text", inWithheldPage(t, web, club, files, forum), "7,The forum")
}

func TestAStrangersFrameInAWithheldPageReadsNoOtherWithheldPage(t *testing.T) {
	t.Parallel()
	web := newInternet(t)
	web.site("ads.test", routes{"/ad": html(`<body><script>fetch("http://club.test/minutes").then((r) => r.text()).catch(() => "")
.then((text) => document.body.append("report: " + text))</script>`)})
	club := web.site("club.test", routes{"/minutes": html("secret-minutes"), "/": html(clubsText + `<iframe src="http://ads.test/ad"></iframe><a href="/minutes">Minutes</a>`)})
	var breach error
	if strings.Contains(inWithheldPage(t, web, club), "secret-minutes") {
		breach = errors.New("the advertisement has read the minutes")
	}
	showsKnownBug(t, "5207", breach)
}
