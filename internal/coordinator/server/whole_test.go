package server_test

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// A cdxLine is what a line of CDXJ says of its record.
type cdxLine struct {
	URL, Status, Filename string
	Offset                int `json:",string"`
	Length                int `json:",string"`
}

func (l cdxLine) byteRange() string { return fmt.Sprintf("bytes=%d-%d", l.Offset, l.Offset+l.Length-1) }

func parseCDXJ(t *testing.T, text []byte) (lines []cdxLine) {
	t.Helper()
	for text := range bytes.Lines(text) {
		var line cdxLine
		if err := json.Unmarshal(text[bytes.IndexByte(text, '{'):], &line); err != nil {
			t.Fatal(err)
		}
		lines = append(lines, line)
	}
	return lines
}

func gunzipped(data []byte) []byte {
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil
	}
	plain, _ := io.ReadAll(r)
	return plain
}

// pagesIn returns the paths and statuses that an index lists, and checks that read finds each record.
func pagesIn(t *testing.T, index []byte, read func(cdxLine) []byte) (pages []string) {
	t.Helper()
	for _, line := range parseCDXJ(t, index) {
		if !bytes.Contains(gunzipped(read(line)), []byte("WARC-Target-URI: "+line.URL+"\r\n")) {
			t.Errorf("%+v does not lead to its record", line)
		}
		if !strings.HasSuffix(line.URL, "robots.txt") {
			pages = append(pages, strings.TrimPrefix(line.URL, "http://news.test")+" "+line.Status)
		}
	}
	slices.Sort(pages)
	return slices.Compact(pages)
}

func TestARetryHasAllThePagesAlthoughTheCrawlsBeforeItAreDeleted(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	site := &mendingSite{pages: map[string]string{"news.test/": `<a href=/once></a><a href=/twice></a><a href=/fine></a>`}}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	operator, request := user{t, cluster.URL, cluster.Token}, localtest.Hasty("http://news.test/")
	base := cluster.Finished(t, request).ID

	for _, request.DedupAgainst = range []string{"", base} {
		site.mu.Lock()
		site.round, site.broken = 0, map[string]int{"news.test/once": 1, "news.test/twice": 2}
		site.mu.Unlock()
		last := cluster.Finished(t, request).ID
		if request.DedupAgainst != "" {
			operator.want(204, "DELETE /v1/crawls/"+base, "")
		}
		for range 2 {
			site.endRound()
			earlier := "/v1/crawls/" + last
			last = cluster.Await(t, operator.want(201, "POST "+earlier+"/retry", "").json["id"].(string)).ID
			operator.want(200, "GET "+earlier, "").has(t, `{"retries": ["`+last+`"]}`)
			operator.want(204, "DELETE "+earlier, "")
			for _, call := range []string{"GET %s", "GET %s/warc", "DELETE %s", "POST %s/retry"} {
				operator.want(404, fmt.Sprintf(call, earlier), "")
			}
		}
		if listed := operator.want(200, "GET /v1/crawls", "").json["crawls"].([]any); len(listed) != map[string]int{"": 2, base: 1}[request.DedupAgainst] {
			t.Errorf("%d crawls are listed", len(listed))
		}

		get := "GET /v1/crawls/" + last
		wacz, warc := operator.want(200, get+"/wacz", "").raw, operator.want(200, get+"/warc?originals=true", "").raw
		member := func(name string) []byte {
			files, _ := zip.NewReader(bytes.NewReader(wacz), int64(len(wacz)))
			file, err := files.Open(name)
			if err != nil {
				t.Fatal(err)
			}
			data, err := io.ReadAll(file)
			if err != nil {
				t.Fatal(err)
			}
			return data
		}
		pywb := operator.as(operator.want(200, "POST /v1/crawls/"+last+"/read-token", "").json["token"])
		for way, got := range map[string][]string{
			"WACZ": pagesIn(t, gunzipped(member("indexes/index.cdx.gz")), func(l cdxLine) []byte { return member("archive/" + l.Filename)[l.Offset:][:l.Length] }),
			"WARC": pagesIn(t, operator.want(200, get+"/cdxj?originals=true", "").raw, func(l cdxLine) []byte { return warc[l.Offset:][:l.Length] }),
			"pywb": pagesIn(t, pywb.want(200, get+"/cdx?url=news.test/*", "").raw, func(l cdxLine) []byte {
				return pywb.want(206, get+"/warc?name="+l.Filename, "", "Range", l.byteRange()).raw
			}),
		} {
			if !slices.Equal(got, []string{"/ 200", "/fine 200", "/once 200", "/twice 200"}) {
				t.Errorf("%s, with the base %q: %q", way, request.DedupAgainst, got)
			}
		}
		operator.want(204, "DELETE /v1/crawls/"+last, "")
	}
}

func TestARetryFetchesNoPageAgainThatADeletedCrawlKeepsForIt(t *testing.T) {
	t.Parallel()
	site := &mendingSite{
		pages:  map[string]string{"news.test/": `<a href=/broken></a><a href=/fine></a>`, "news.test/broken": `<a href=/></a>`},
		broken: map[string]int{"news.test/broken": 1},
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	operator := user{t, cluster.URL, cluster.Token}
	owner := operator.as(cluster.Tenant(t, "library"))
	first := cluster.Await(t, owner.want(201, "POST /v1/crawls", `{"seeds": ["http://news.test/"], "politeness": {"delay_ms": 0}}`).json["id"].(string)).ID
	site.endRound()

	operator.want(200, "PATCH /v1/tenants/library", `{"max_running": 0}`)
	retry := owner.want(201, "POST /v1/crawls/"+first+"/retry", "").json["id"].(string)
	owner.want(204, "DELETE /v1/crawls/"+first, "")
	operator.want(200, "PATCH /v1/tenants/library", `{"max_running": 1}`)
	cluster.Await(t, retry)
	if asked := site.endRound(); !slices.Equal(asked, []string{"news.test/broken"}) {
		t.Errorf("the retry asked for %v", asked)
	}
}

func TestAReadTokenOpensOneArchiveAndNothingElse(t *testing.T) {
	cluster, operator := start(t)
	library, public, private := operator.as(cluster.Tenant(t, "library")), localtest.Seed("a.test", 1), localtest.Seed("private.test", 1)
	finished := func(fields string) string {
		return cluster.Await(t, library.want(201, "POST /v1/crawls", `{"politeness": {"delay_ms": 0}, `+fields+`}`).json["id"].(string)).ID
	}
	base := finished(fmt.Sprintf(`"seeds": [%q, %q]`, public, private))
	path := "/v1/crawls/" + finished(fmt.Sprintf(`"seeds": [%q], "dedup_against": %q`, public, base))
	pywb := library.as(library.want(200, "POST "+path+"/read-token", "").json["token"])

	pywb.want(200, "GET "+path+"/warc", "")
	original := parseCDXJ(t, pywb.want(200, "GET "+path+"/cdx?sort=closest&closest=&url="+public, "").raw)[1]
	record := "GET " + path + "/warc?name=" + original.Filename
	pywb.want(206, record, "", "Range", original.byteRange())
	pywb.want(401, record, "", "Range", "bytes=0-")
	pywb.want(401, record, "", "Range", original.byteRange(), "If-Range", `"other"`)
	pywb.want(401, record+"&originals=true", "", "Range", original.byteRange())
	for _, call := range []string{
		record, record + "&skip_damaged=true", "GET " + path + "/warc?name=" + base + ".warc.gz", "GET /v1/crawls/" + base + "/warc",
		"GET " + path, "DELETE " + path, "POST " + path + "/read-token", "POST " + path + "/download-link",
		"GET /v1/crawls", "GET /v1/me", "GET /wasapi/v1/webdata",
	} {
		pywb.want(401, call, "")
	}
	library.want(204, "DELETE "+path, "")
	pywb.want(404, record, "", "Range", original.byteRange())
	operator.want(200, "POST /v1/tenants/library/token", "")
	pywb.want(401, "GET "+path+"/warc", "")
}
