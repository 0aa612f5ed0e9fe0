package dashboard_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestANewBlockSaysWhatItCovers(t *testing.T) {
	_, b := openTown(t)
	b.press("Blocks")
	for url, says := range map[string]string{"twon.test": "covers no capture", "town.test": "covers 1 capture"} {
		b.press("Add block")
		b.fill("URL", url+kb.Enter)
		b.sees(says)
	}
	b.look("covered")
}

func TestANewBlockOffersToBlockItsPagesOtherAddresses(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><title>Fined</title>Ada Quill was fined.`)
	}))
	defer site.Close()
	needChromium(t)
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	if _, err := cluster.Operator.CreateCollection(t.Context(), api.CollectionRequest{Name: "news"}); err != nil {
		t.Fatal(err)
	}
	request := localtest.Hasty("http://a.test/story/", "http://a.test/story/index.html")
	request.Collection = "news"
	cluster.Finished(t, request)
	b := browse(t, cluster.URL)
	b.signIn(cluster.Token)
	b.press("Blocks")
	b.press("Add block")
	b.fill("URL", "a.test/story/"+kb.Enter)
	b.sees("Still not blocked: 1 URL")
	b.look("lookalikes")
	b.press("Block too…")
	b.press("Block")
	localtest.Eventually(t, "both are blocked, and none is left", func() bool {
		return b.js(`(document.querySelectorAll("tbody tr").length === 2 && !document.body.innerText.includes("Still not"))`) == "true"
	})
}
