package faulttest

// These tests are of downloads of imported captures, and of imports of downloads.

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

// importCopy imports a file into a new collection.
func (n *newsroom) importCopy(collection, file string) (c api.Crawl) {
	n.call("POST /v1/collections", fmt.Sprintf(`{"name": %q}`, collection), nil)
	n.call("POST /v1/imports?name=copy&collection="+collection, file, &c)
	n.awaitImport(&c, crawl.Finished)
	return c
}

// requestsIn returns the keys and methods of a collection's captures of old.test.
func (n *newsroom) requestsIn(collection string) string {
	return n.ask(&n.api, "GET /v1/collections/"+collection+"/cdx?url=old.test/*&fl=urlkey,method,requestBody,status", "").Body.String()
}

func exchange(method, url, sent, kind, fields string) string {
	request := method + " / HTTP/1.1\r\nContent-Type: application/json\r\n\r\n" + sent
	return foreignRecord("request", url, "", request) + foreignRecord(kind, url, fields, htmlOK+"\r\n")
}

func TestAnImportOfADownloadKnowsWhichRequestsItsCapturesAnswer(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const url = "http://old.test/form"
		long := fmt.Sprintf(`{"text": %q, "none": ""}`, strings.Repeat("é ", 10_000))
		n.imported("a.warc", exchange("GET", url, "", "response", "")+exchange("OPTIONS", url, "", "response", "")+
			exchange("POST", url, long, "response", "")+exchange("POST", url, `{"q": 1}`, "response", someDigest))
		n.importCopy("whole", string(n.downloadNews("").file))
		if got, want := n.requestsIn("whole"), n.requestsIn("news"); got != want || strings.Count(want, "__wb_method") != 3 {
			n.Errorf("the copy has\n%.1000s\nand not\n%.1000s", got, want)
		}
		revisit := n.imported("b.warc", exchange("POST", url, `{"q": 1}`, "revisit", someDigest))
		n.importCopy("borrowed", n.ask(&n.api, "GET /v1/crawls/"+revisit.ID+"/warc?originals=true", "").Body.String())
		if got := n.requestsIn("borrowed"); strings.Count(got, "__wb_method") != 2 {
			n.Errorf("a revisit and its original are\n%s", got)
		}
		n.importCopy("unlabelled", foreignRecord("response", url, "WARC-Concurrent-To: <urn:gone>\r\nFairshare-Seed: 0\r\n", htmlOK+"\r\n"))
		if got := n.requestsIn("unlabelled"); !strings.Contains(got, "__wb_method=post") {
			n.Errorf("our answer to a POST, in a download of format 14, is %s", got)
		}
	})
}

func TestAnImportOfADownloadIsWithheldIfThatHasAWithheldCapture(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.imported("a.warc", signedInRequest("http://members.test/")+oldPage("http://members.test/"))
		n.imported("b.warc", oldPage("http://old.test/"))
		for i, query := range []string{"site=old.test", "site=members.test", ""} {
			if c := n.importCopy(fmt.Sprint("copy", i), string(n.downloadNews(query).file)); c.Withheld != (i > 0) {
				n.Errorf("an import of the download of %q is withheld: %v", query, c.Withheld)
			}
		}
	})
}

func oldFile(url, mime, body string) string {
	return foreignRecord("response", url, "", "HTTP/1.1 200 OK\r\nContent-Type: "+mime+"\r\n\r\n"+body)
}

func oldRedirect(url, to string) string {
	return foreignRecord("response", url, "", "HTTP/1.1 302 Found\r\nLocation: "+to+"\r\n\r\n")
}

func TestTheDownloadOfAnImportedSiteHasTheFilesBehindItsRedirects(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const site, cdn = "http://old.test/", "http://cdn.test/"
		file := oldFile(site, "text/html", `<img src=/logo><iframe src=/map></iframe><img src=/loop><a href=/7>7</a><a href=/away>away</a><a href=`+cdn+`get/8.pdf>8</a>`)
		for url, to := range map[string]string{
			site + "logo": cdn + "logo.png", site + "map": cdn + "map", site + "loop": site + "loop",
			site + "7": cdn + "7.pdf", site + "away": cdn + "page", cdn + "get/8.pdf": cdn + "8.pdf",
		} {
			file += oldRedirect(url, to)
		}
		n.imported("a.warc", file+oldFile(cdn+"logo.png", "image/png", "")+oldFile(cdn+"7.pdf", "application/pdf", "")+
			oldFile(cdn+"8.pdf", "application/pdf", "")+oldPage(cdn+"map")+oldPage(cdn+"page"))
		n.wantListed(n.downloadNews("site=old.test").listed, site, site+"logo", site+"map", site+"loop", site+"7", site+"away",
			cdn+"get/8.pdf", cdn+"logo.png", cdn+"map", cdn+"7.pdf", cdn+"8.pdf")
	})
}

func TestTheDownloadOfAnImportedSiteHasWhatItsScriptsLoaded(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const page = "http://old.test/app/"
		loaded := func(url, referer string) string {
			return foreignRecord("request", url, "", "GET / HTTP/1.1\r\nReferer: "+referer+"\r\n\r\n") + oldFile(url, "application/json", "[]")
		}
		n.imported("a.warc", loaded("http://api.test/by-page", page)+loaded("http://api.test/by-origin", "http://old.test/")+loaded("http://api.test/other", "http://other.test/")+
			oldFile(page, "text/html", `<script src="http://cdn.test/app.js"></script>`)+oldFile("http://cdn.test/app.js", "text/javascript", "")+
			oldFile("http://cdn.test/data", "application/json", "[]")+oldPage("http://cdn.test/page"))
		for _, site := range []string{"old.test", "old.test/app/"} {
			n.wantListed(n.downloadNews("site="+site).listed, page, "http://cdn.test/app.js", "http://cdn.test/data", "http://api.test/by-page", "http://api.test/by-origin")
		}
	})
}

func TestALinkPassesOverTheStepsBeforeAnImportedPageAndOverRevisitsWithoutOriginals(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const site = "http://old.test/"
		at := func(time, record string) string { return strings.Replace(record, "1999-01-01T00:00:00Z", time, 1) }
		file := oldRedirect(site+"same", site+"same") + oldPage(site+"same") +
			oldRedirect(site+"later", site+"check") + oldRedirect(site+"check", site+"later") + at("1999-01-01T00:00:02Z", oldPage(site+"later")) +
			foreignRecord("response", site+"asked", "", "HTTP/1.1 401 Who\r\n\r\n") + oldPage(site+"asked") +
			oldRedirect(site+"moved", site) + at("1998-01-01T00:00:00Z", oldPage(site+"moved")) +
			at("1998-01-01T00:00:00Z", oldPage(site+"orphans")) + foreignRecord("revisit", site+"lost", someDigest, htmlOK+"\r\n")
		for i := range 150 {
			file += at(fmt.Sprintf("1999-01-01T00:%02d:%02dZ", i/60, i%60), foreignRecord("revisit", site+"orphans", someDigest, htmlOK+"\r\n"))
		}
		n.imported("a.warc", file)
		ok := http.StatusOK
		for path, want := range map[string]int{"same": ok, "later": ok, "asked": ok, "orphans": ok, "moved": http.StatusFound, "lost": http.StatusNotFound} {
			if got := n.ask(&n.public, "GET /library/news/1999id_/"+site+path, ""); got.Code != want {
				n.Errorf("/%s gives %d", path, got.Code)
			}
		}
	})
}
