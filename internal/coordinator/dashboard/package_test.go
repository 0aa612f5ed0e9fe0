package dashboard_test

import (
	"archive/zip"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestOneSiteOfACollectionIsDownloadedByALinkThatOpensNoOther(t *testing.T) {
	_, cluster := startBareSites(t)
	library := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: cluster.Tenant(t, "library")}))
	for _, name := range []string{"towns", "other"} {
		must(library.CreateCollection(t.Context(), api.CollectionRequest{Name: name}))
	}
	request := localtest.Hasty("http://a.test/", "http://b.test/")
	request.Collection = "towns"
	cluster.Await(t, must(library.CreateCrawl(t.Context(), request)).ID)

	b := browse(t, cluster.URL+"/#/collections/towns?tenant=library")
	b.signIn(cluster.Token)
	b.js(`const click = HTMLAnchorElement.prototype.click; HTMLAnchorElement.prototype.click = function() { window.link = this.href; click.call(this) }; 0`)
	b.press("Download…")
	b.fill("Only this site", "ftp://b.test/"+kb.Enter)
	localtest.Eventually(t, "the site is refused", func() bool { return b.js(`document.activeElement.ariaInvalid`) == "true" })
	b.fill("Only this site", "b.test")
	b.look("download-collection")
	b.press("Download the WACZ")
	data := b.downloaded("towns.wacz")
	pages := string(must(io.ReadAll(must(must(zip.NewReader(bytes.NewReader(data), int64(len(data)))).Open("pages/pages.jsonl")))))
	if strings.Count(pages, `"http://b.test/`) != 3 || strings.Contains(pages, "a.test") {
		t.Errorf("its pages are\n%s", pages)
	}
	response := must(http.Get(strings.Replace(b.js(`window.link`), "/towns/", "/other/", 1)))
	if response.Body.Close(); response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the link gets %s for another collection", response.Status)
	}
}
