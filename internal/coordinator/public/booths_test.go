package public_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// lab/e2e has the same in a browser.
func TestTheViewerGetsAWithheldCaptureOnlyInItsBoothAndWithAToken(t *testing.T) {
	l := open(t)
	p := l.private("gov")
	const article, picture, field = frontPage + "illustrated", frontPage + "picture", "Fairshare-Booth"
	signedIn := func(r *api.CrawlRequest) { r.Headers = crawl.Headers{"Authorization": "secret"} }
	l.save("gov", article, signedIn)
	l.save("gov", trial, signedIn)
	l.save("gov", frontPage+"Case")
	booths := map[string]string{}
	for _, page := range []string{article, trial, frontPage + "Case"} {
		asked := []string{"Authorization", "Bearer " + l.token, "Accept", "text/html"}
		booths[page] = get(t, 200, get(t, 302, p+"/"+page, asked...).Header.Get("Location"), asked...).Header.Get(field)
	}
	for page, booth := range booths {
		for _, url := range []string{article, picture, trial, frontPage + "Case"} {
			status := 404
			if url == page || url == picture && page == article {
				status = 200
			}
			get(t, status, p+"/.captures/2027id_/"+url, "Authorization", "Bearer "+l.token, field, booth, "Accept", "text/html")
		}
		get(t, 200, p+"/.captures/2027id_/"+frontPage+"Case", "Authorization", "Bearer "+l.token, field, booth) // as data
		get(t, 404, p+"/.captures/2027id_/"+article, field, booth)
	}
}

func TestAWithheldPageGetsWhatItEmbedsFromOtherSeedsButNothingElse(t *testing.T) {
	l := open(t)
	p := l.private("gov")
	const framing, frameset, forum, ad = frontPage + "framing", frontPage + "frameset", "http://forum.test/illustrated", "http://ads.test/prying"
	const picture, linked = "http://files.test/picture", "http://files.test/long"
	l.save("gov", strings.Join([]string{framing, frameset, frontPage + "styled", forum, linked}, " "), func(r *api.CrawlRequest) { r.Headers = crawl.Headers{"Authorization": "secret"} })
	asked := []string{"Authorization", "Bearer " + l.token, "Accept", "text/html"}
	relay := func(status int, page, asker, url string) {
		t.Helper()
		booth := get(t, 200, get(t, 302, p+"/"+page, asked...).Header.Get("Location"), asked...).Header.Get("Fairshare-Booth")
		get(t, status, p+"/.captures/2027id_/"+url, append(asked, "Fairshare-Booth", booth, "X-Proxy-Referer", asker)...)
	}
	relay(200, framing, framing, forum)
	relay(200, framing, framing, picture)
	relay(200, framing, "", picture)
	relay(200, frameset, frameset, "http://host.test/long")
	relay(200, frontPage+"styled", "", "http://files.test/paper.png")
	relay(404, framing, framing, linked)
	relay(404, framing, ad, linked)
	relay(404, ad, ad, linked)
	relay(404, ad, framing, picture)
	relay(404, forum, framing, picture)
}

func TestAWithheldImportsPageGetsItsFrameFromAnotherHost(t *testing.T) {
	l := open(t)
	p := l.private("gov")
	const page, frame = "http://a.test/", "http://b.test/"
	l.imported("gov", [5]string{"response\r\n" + warc.FieldSignedIn + ": true", page, "01-01", "200 OK", `<iframe src="` + frame + `"></iframe>`},
		[5]string{"response", frame, "01-01", "200 OK", "the frame"})
	asked := []string{"Authorization", "Bearer " + l.token, "Accept", "text/html"}
	booth := get(t, 200, get(t, 302, p+"/"+page, asked...).Header.Get("Location"), asked...).Header.Get("Fairshare-Booth")
	reply := begin(t, p+"/.captures/2020id_/"+frame, append(asked, "Fairshare-Booth", booth, "X-Proxy-Referer", page)...)
	defer reply.Body.Close()
	var breach error
	if reply.StatusCode != 200 {
		breach = errors.New("the frame gets " + reply.Status)
	}
	knownbug.Shows(t, "5203", breach)
}

// slowPages serves HTML by host and path, or a redirect for a text that begins with a slash. The first page waits for a channel.
func slowPages(t *testing.T, first string, goOn <-chan struct{}, pages map[string]string) library {
	t.Parallel()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host+r.URL.Path == first {
			select {
			case <-goOn:
			case <-r.Context().Done():
			}
		}
		text, found := pages[r.Host+r.URL.Path]
		if w.Header().Set("Content-Type", cmp.Or(mime.TypeByExtension(path.Ext(r.URL.Path)), "text/html")); !found {
			http.NotFound(w, r)
		} else if strings.HasPrefix(text, "/") {
			http.Redirect(w, r, text, http.StatusFound)
		} else {
			io.WriteString(w, text)
		}
	}))
	t.Cleanup(site.Close)
	return library{t: t, cluster: localtest.StartWith(t, "*="+site.Listener.Addr().String())}.neighbour("City Library")
}

// relayed asks for a URL as the frame of a withheld page does.
func (l library) relayed(status int, link, page, url string) {
	l.t.Helper()
	asked := []string{"Authorization", "Bearer " + l.token, "Accept", "text/html"}
	booth := get(l.t, 200, get(l.t, 302, link+"/"+page, asked...).Header.Get("Location"), asked...).Header.Get("Fairshare-Booth")
	get(l.t, status, link+"/.captures/2027id_/"+url, append(asked, "Fairshare-Booth", booth, "X-Proxy-Referer", page)...)
}

func TestAWithheldPageGetsEachKindOfEmbedThatAnotherSeedHasMetFirst(t *testing.T) {
	const files = "http://files.test/"
	const embeds = `<link rel=stylesheet href="` + files + `s.css"><video poster="` + files + `p.png"></video><img src="` + files + `old.png">`
	text, goOn := strings.Repeat("We meet on Mondays. ", 50), make(chan struct{})
	l := slowPages(t, "club.test/", goOn, map[string]string{
		"club.test/":  text + embeds + `<iframe src="http://board.test/"></iframe><a href="` + files + `own.png">a link</a>`,
		"board.test/": "/index", "board.test/index": text, "files.test/": text + embeds + `<img src="/own.png">`,
		"files.test/s.css": "p { background: url(/paper.png) }", "files.test/paper.png": "paper", "files.test/p.png": "poster",
		"files.test/old.png": "/new.png", "files.test/new.png": "new", "files.test/own.png": "own",
	})
	link := l.private("gov")
	request := localtest.Hasty("http://club.test/", files, "http://board.test/")
	request.Collection, request.Headers = "gov", crawl.Headers{"Authorization": "secret"}
	id := must(l.CreateCrawl(t.Context(), request)).ID
	parts := []string{files + "s.css", files + "paper.png", files + "p.png", files + "new.png", "http://board.test/index"}
	for _, url := range append(parts, files+"own.png") {
		localtest.Eventually(t, url+" is saved", func() bool { found, _ := l.CapturesOf(t.Context(), id, url); return len(found) > 0 })
	}
	close(goOn)
	l.cluster.Await(t, id)
	for _, url := range parts {
		l.relayed(200, link, "http://club.test/", url)
	}
	l.relayed(404, link, "http://club.test/", files+"own.png")
	l.relayed(404, link, "http://club.test/", files)
}

func TestAStrangersWithheldPageGetsNoFileOfAnAddedSeed(t *testing.T) {
	const payroll = "http://payroll.test/"
	goOn := make(chan struct{})
	l := slowPages(t, "club.test/", goOn, map[string]string{
		"club.test/": strings.Repeat("We meet on Mondays. ", 50) + `<iframe src="http://ads.test/"></iframe>`, "ads.test/": "Buy now",
		"payroll.test/": `<img src="/pay.png">`, "payroll.test/pay.png": "salaries",
	})
	link := l.private("gov")
	request := localtest.Hasty("http://club.test/")
	must(0, json.Unmarshal([]byte(`{"collection": "gov", "session": {"cookies": [
		{"name": "sid", "value": "8f3a9c0d77e1aa55", "domain": "club.test", "path": "/"},
		{"name": "sid", "value": "8f3a9c0d77e1aa55", "domain": "payroll.test", "path": "/"}]}}`), &request))
	id := must(l.CreateCrawl(t.Context(), request)).ID
	add := must(http.NewRequestWithContext(t.Context(), http.MethodPost, l.cluster.URL+"/v1/crawls/"+id+"/seeds", strings.NewReader(`{"seeds": ["`+payroll+`"]}`)))
	add.Header = http.Header{"Authorization": {"Bearer " + l.token}, "Content-Type": {"application/json"}}
	must(0, must(http.DefaultClient.Do(add)).Body.Close())
	close(goOn)
	l.cluster.Await(t, id)
	l.relayed(200, link, payroll, payroll+"pay.png")
	l.relayed(404, link, "http://ads.test/", payroll+"pay.png")
}

func TestAStrangersWithheldPageGetsNoFileOfASeedHoweverThatWasTyped(t *testing.T) {
	goOn := make(chan struct{})
	close(goOn)
	page := strings.Repeat("We meet on Mondays. ", 50) + `<iframe src="http://ads.test/"></iframe><img src="/pay.png">`
	l := slowPages(t, "", goOn, map[string]string{
		"club.test/": page, "club.test/pay.png": "salaries", "ads.test/": "Buy now",
		"xn--bcher-kva.test/": page, "xn--bcher-kva.test/pay.png": "salaries",
	})
	for name, seed := range map[string][2]string{
		"capital": {"http://Club.test", "http://club.test/"},
		"umlaut":  {"http://bücher.test/", "http://xn--bcher-kva.test/"},
	} {
		link := l.private(name)
		request := localtest.Hasty(seed[0])
		request.Collection, request.Headers = name, crawl.Headers{"Authorization": "secret"}
		l.cluster.Await(t, must(l.CreateCrawl(t.Context(), request)).ID)
		l.relayed(200, link, seed[1], seed[1]+"pay.png")
		l.relayed(404, link, "http://ads.test/", seed[1]+"pay.png")
	}
}

func TestAWithheldImportsPageGetsOnlyTheFilesOfOtherDomainsThatItEmbeds(t *testing.T) {
	l := open(t)
	link := l.private("gov")
	const page, ad, picture, own = "http://club.test/", "http://ads.test/", "http://cdn.test/logo.png", "http://files.club.test/pay.png"
	const file = "200 OK\r\nContent-Type: image/png"
	l.imported("gov", [5]string{"response", page, "01-01", "200 OK", `<img src="` + picture + `">`},
		[5]string{"response\r\n" + warc.FieldSignedIn + ": true", ad, "01-01", "200 OK", ""},
		[5]string{"response", picture, "01-01", file, "a logo"}, [5]string{"response", own, "01-01", file, "salaries"})
	l.relayed(200, link, page, picture)
	l.relayed(200, link, page, own)
	l.relayed(404, link, ad, own)
	l.relayed(404, link, ad, picture)
}
