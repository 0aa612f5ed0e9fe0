package e2e

import (
	"testing"
	"time"
)

func TestAWorkerIndexesTheTextOfAPDF(t *testing.T) {
	long(t)
	t.Parallel()
	const minutes = `%PDF-1.4
1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj
2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj
3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Contents 4 0 R/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>endobj
4 0 obj<</Length 46>>stream
BT /F 12 Tf 50 700 Td (The levee failed) Tj ET
endstream endobj
5 0 obj<</Title(Minutes of May)>>endobj
trailer<</Root 1 0 R/Info 5 0 R>>
%%EOF`
	web := newInternet(t)
	u := deploy(t, quickProgram(t), t.TempDir(), web, "--workers", "1").operator(t)
	u.call(201, "POST", "/v1/collections", `{"name": "council"}`)
	u.submit(web.site("council.test", routes{
		"/":           linksTo("/broken.pdf /may.pdf"),
		"/broken.pdf": respond(200, minutes[:60], "Content-Type", "application/pdf"),
		"/may.pdf":    respond(200, minutes, "Content-Type", "application/pdf"),
	}), `"collection": "council"`, hasty).until("finished")
	search := func() reply { return u.call(200, "GET", "/v1/collections/council/search?q=levee&type=pdf", "") }
	eventuallyWithin(t, 2*time.Minute, "the crawl is indexed", func() bool { return search().text("total") != "0" })
	search().has(t, "total", 1, "hits.0.title", "Minutes of May", "hits.0.snippet", "The levee failed")

	for _, collection := range []string{"", "council"} { // The coordinator reads the one PDF, and the index has the other.
		alone := u.submit("http://council.test/may.pdf", `"collection": "`+collection+`"`, hasty)
		alone.until("finished")
		eventuallyWithin(t, 2*time.Minute, "the crawl is indexed", func() bool { return search().text("unindexed_crawls") == "0" })
		u.poll("/v1/crawls/"+alone.id+"/text").has(t, "text", "The levee failed")
	}
}
