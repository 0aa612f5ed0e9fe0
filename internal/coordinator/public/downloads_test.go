package public_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
)

func (l library) downloadLink(call string) string {
	request := must(http.NewRequestWithContext(l.t.Context(), http.MethodPost, l.cluster.URL+call, nil))
	request.Header.Set("Authorization", "Bearer "+l.token)
	reply := must(http.DefaultClient.Do(request))
	defer reply.Body.Close()
	var link api.DownloadLink
	must(0, json.NewDecoder(reply.Body).Decode(&link))
	return l.cluster.URL + link.URL
}

// Tools such as wget resume without If-Range.
func TestADownloadThatRestsOnACollectionIsResumedAsItWasOrRefused(t *testing.T) {
	l := open(t)
	l.private("gov")
	l.imported("gov", [5]string{"response", "http://a.test/early", "01-01", "200 OK", "early"})
	revisits := "/v1/crawls/" + l.imported("gov",
		[5]string{"revisit", "http://a.test/early", "06-01", "200 OK", "early"}, [5]string{"revisit", "http://a.test/late", "06-01", "200 OK", "late"}).ID
	doomed := l.save("gov", trial)
	token := []string{"Authorization", "Bearer " + l.token}
	files, latest := map[string]string{}, map[string]string{}
	for download, link := range map[string]string{
		"/v1/collections/gov/wacz":             "/v1/collections/gov/download-link",
		"/v1/collections/gov/wacz?site=a.test": "/v1/collections/gov/download-link?site=a.test",
		revisits + "/warc?originals=true":      revisits + "/download-link?originals=true",
		revisits + "/wacz?originals=true":      revisits + "/download-link?originals=true&format=wacz",
		revisits + "/cdxj?originals=true":      revisits + "/download-link?originals=true&format=cdxj",
		revisits + "/text":                     revisits + "/download-link?format=text",
	} {
		whole := get(t, 200, l.cluster.URL+download, token...)
		latest[l.cluster.URL+download] = whole.body
		files[l.cluster.URL+whole.Header.Get("Content-Location")], files[l.downloadLink(link)] = whole.body, whole.body
	}
	l.imported("gov", [5]string{"response", "http://a.test/late", "02-01", "200 OK", "late"})
	for address, file := range latest {
		if get(t, 200, address, token...).body == file {
			t.Errorf("%s has not changed, so this proves nothing", address)
		}
	}
	resuming := append(token, "Range", "bytes=10-")
	for address, file := range files {
		if get(t, 206, address, resuming...).body != file[10:] {
			t.Errorf("%s goes on with another file", address)
		}
	}
	must(0, l.DeleteCrawl(t.Context(), doomed.ID))
	for address := range files {
		get(t, 409, address, resuming...).says(api.ProblemChanged, 1)
	}
}

// Crawls that end at about the same time join in any order. A move does the same at will.
func TestADownloadLinkOutlastsCrawlsThatJoinWithAnEarlierEnd(t *testing.T) {
	l := open(t)
	l.private("gov")
	l.private("other")
	var earlier []api.Crawl
	for _, name := range []string{"ant", "bee", "cat"} {
		earlier = append(earlier, l.imported("other", [5]string{"response", "http://a.test/" + name, "01-01", "200 OK", name}))
	}
	l.imported("gov", [5]string{"response", "http://a.test/", "01-01", "200 OK", "the last"})
	link := l.downloadLink("/v1/collections/gov/download-link")
	file := get(t, 200, link).body
	for _, c := range earlier {
		must(l.UpdateCrawl(t.Context(), c.ID, api.CrawlPatch{Collection: api.Nullable[string]{Sent: true, Value: new("gov")}}))
		if get(t, 200, link).body != file {
			t.Error("the link gives another file")
		} else if get(t, 200, l.downloadLink("/v1/collections/gov/download-link")).body == file {
			t.Error("a new link gives the same file")
		}
	}
}
