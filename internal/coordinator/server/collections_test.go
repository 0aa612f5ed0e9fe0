package server_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// A desk is a tenant with the collections news and votes, and a site of three pages.
type desk struct {
	user
	cluster *localtest.Cluster
	site    *mendingSite
}

func newDesk(t *testing.T) desk {
	t.Parallel()
	site := &mendingSite{pages: map[string]string{
		"news.test/":      `<title>Front page</title><a href=/flood>Flood</a> <a href=/vote>Vote</a>`,
		"news.test/flood": `<title>Flood warning</title><p>The river rose.` + strings.Repeat("<br>", 1000),
		"news.test/vote":  `<title>Élection day</title><script>no()</script><p>Polls are "open".`,
	}}
	server := httptest.NewServer(site)
	t.Cleanup(server.Close)
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	d := desk{user{t, cluster.URL, cluster.Tenant(t, "library")}, cluster, site}
	d.want(201, "POST /v1/collections", `{"name": "news"}`)
	d.want(201, "POST /v1/collections", `{"name": "votes"}`)
	return d
}

func (d desk) crawl(more string) (id string) {
	d.t.Helper()
	made := d.want(201, "POST /v1/crawls", `{"seeds": ["http://news.test/"], "politeness": {"delay_ms": 0}`+more+`}`)
	return d.cluster.Await(d.t, made.json["id"].(string)).ID
}

// holds checks a collection's list of crawls, its count, and its captures of the front page.
func (d desk) holds(name string, crawls int, front ...string) {
	d.t.Helper()
	var got []string
	for _, line := range parseCDXJ(d.t, d.want(200, "GET /v1/collections/"+name+"/cdx?url=news.test", "").raw) {
		got = append(got, strings.TrimSuffix(line.Filename, ".warc.gz"))
	}
	d.want(200, "GET /v1/collections/"+name, "").has(d.t, fmt.Sprintf(`{"crawls": %d}`, crawls))
	if listed := d.want(200, "GET /v1/crawls?collection="+name, "").json["crawls"].([]any); !slices.Equal(got, front) || len(listed) != crawls {
		d.t.Errorf("%s lists %d crawls and has the captures of %v, want %d and %v", name, len(listed), got, crawls, front)
	}
}

func TestACollectionIsMadeChangedAndDeletedOnlyByItsTenant(t *testing.T) {
	d := newDesk(t)
	const body = `{"name": "state-news", "title": "State news", "metadata": {"subject": ["Elections"], "creator": "Ann"}}`
	for range 2 {
		d.want(201, "POST /v1/collections", body, "Idempotency-Key", "once").has(t, body)
	}
	d.want(409, "POST /v1/collections", body)
	for _, bad := range []string{
		`{}`, `{"name": ".."}`, `{"name": "a/b"}`, `{"name": "a", "access": "open"}`, `{"name": "a", "metadata": {"colour": "red"}}`,
		`{"name": "a", "metadata": {"subject": [1]}}`, `{"name": "a", "metadata": {"title": "` + strings.Repeat("x", 17<<10) + `"}}`,
	} {
		d.want(422, "POST /v1/collections", bad)
	}
	const path = " /v1/collections/state-news"
	d.want(422, "PATCH"+path, `{"name": "other"}`)
	d.want(200, "PATCH"+path, `{"access": "public"}`, "Idempotency-Key", "late")
	d.want(200, "PATCH"+path, `{"access": "private", "metadata": {}}`)
	d.want(200, "PATCH"+path, `{"access": "public"}`, "Idempotency-Key", "late").
		has(t, `{"title": "State news", "access": "private", "metadata": {}, "crawls": 0, "bytes": 0, "first": null, "last": null, "public_url": null}`)
	first := d.want(200, "GET /v1/collections?limit=2", "")
	if rest := d.want(200, "GET /v1/collections?cursor="+first.json["next"].(string), ""); len(rest.json["collections"].([]any)) != 1 || rest.json["next"] != nil {
		t.Errorf("the third of three collections is listed as %s", rest.raw)
	}

	other := d.as(d.cluster.Tenant(t, "museum"))
	for _, call := range []string{"GET%s?", "PATCH%s?", "DELETE%s?", "GET%s/cdx?url=a&", "GET%s/pages?"} {
		other.want(404, fmt.Sprintf(call, path)+"tenant=library", "{}")
	}
	other.want(200, "GET /v1/collections?tenant=library", "").has(t, `{"collections": []}`)
	other.want(422, "POST /v1/crawls", `{"seeds": ["http://news.test/"], "collection": "state-news"}`)
	other.want(201, "POST /v1/collections", body)

	schedule := d.want(201, "POST /v1/schedules", `{"cron": "@yearly", "crawl": {"seeds": ["http://news.test/"], "collection": "state-news"}}`).Header.Get("Location")
	id := d.crawl(`, "collection": "state-news"`)
	d.want(409, "DELETE"+path, "")
	d.want(204, "DELETE "+schedule, "")
	d.want(204, "DELETE"+path, "")
	d.want(201, "POST /v1/collections", body)
	d.holds("state-news", 0)
	if c := d.want(200, "GET /v1/crawls/"+id, ""); c.json["collection"] != nil {
		t.Errorf("the crawl of a deleted collection is %s", c.raw)
	}
}

func TestACollectionFollowsItsCrawlsAtOnce(t *testing.T) {
	d := newDesk(t)
	var ids []string
	for range 5 {
		ids = append(ids, d.crawl(`, "collection": "news"`))
		d.holds("news", len(ids), ids...)
	}
	found := d.want(200, "GET /v1/collections/news/pages?q=DAY+%C3%A9lection", "")
	if pages := found.json["pages"].([]any); len(pages) != 1 || pages[0].(map[string]any)["crawl"] != ids[4] {
		t.Errorf("the search finds %s", found.raw)
	}
	const labels = `{"name": "Moved", "collection": "votes", "metadata": {"rights": "CC0"}}`
	d.want(200, "PATCH /v1/crawls/"+ids[0], labels).has(t, labels)
	d.want(409, "PATCH /v1/crawls/"+ids[1], `{"collection": "votes", "weight": 2}`)
	d.want(422, "PATCH /v1/crawls/"+ids[1], `{"collection": "nowhere"}`)
	d.want(200, "PATCH /v1/crawls/"+ids[2], `{"collection": null}`)
	d.want(204, "DELETE /v1/crawls/"+ids[3], "")
	d.holds("news", 2, ids[1], ids[4])
	d.holds("votes", 1, ids[0])

	d.site.mu.Lock()
	d.site.broken = map[string]int{"news.test/vote": 1}
	d.site.mu.Unlock()
	broken := d.crawl(`, "collection": "news"`)
	d.site.endRound()
	d.want(422, "POST /v1/crawls/"+broken+"/retry", `{"collection": "votes"}`)
	retry := d.cluster.Await(t, d.want(201, "POST /v1/crawls/"+broken+"/retry", "").json["id"].(string)).ID
	d.holds("news", 4, ids[1], ids[4], broken)
	d.want(422, "PATCH /v1/crawls/"+retry, `{"collection": "votes"}`)
	d.want(200, "PATCH /v1/crawls/"+broken, `{"collection": "votes"}`)
	d.holds("votes", 3, ids[0], broken)
}

func TestOfADeletedCrawlOnlyWhatOthersNeedCanBeRead(t *testing.T) {
	d := newDesk(t)
	base := d.crawl("")
	get := "GET /v1/crawls/" + d.crawl(`, "dedup_against": "`+base+`"`)
	d.want(204, "DELETE /v1/crawls/"+base, "")
	original := parseCDXJ(t, d.want(200, get+"/cdx?url=news.test/flood", "").raw)[1]
	if record := d.want(206, get+"/warc?name="+original.Filename, "", "Range", original.byteRange()); !bytes.Contains(gunzipped(record.raw), []byte("river")) {
		t.Errorf("the original is %q", gunzipped(record.raw))
	}
	for _, name := range []string{base + ".warc.gz", original.Filename} {
		d.want(404, get+"/warc?name="+name, "")
		d.want(404, get+"/warc?name="+name, "", "Range", "bytes=0-")
		d.want(404, get+"/warc?name="+name, "", "Range", original.byteRange(), "If-Range", `"1"`)
		d.want(404, get+"/warc?skip_damaged=true&name="+name, "")
	}
}

func TestTextIsFoundForEveryPageAlsoOfRevisits(t *testing.T) {
	d := newDesk(t)
	base := d.crawl("")
	for _, id := range []string{base, d.crawl(`, "dedup_against": "` + base + `"`)} {
		get := "GET /v1/crawls/" + id
		text := d.want(206, get+"/text", "", "Range", "bytes=0-").raw
		var got []string
		for line := range bytes.Lines(text) {
			var page struct{ URL, TS, Title, Text string }
			if err := json.Unmarshal(line, &page); err != nil || page.TS == "" {
				t.Fatalf("%s: %v", line, err)
			}
			got = append(got, page.URL+"|"+page.Title+"|"+page.Text)
		}
		want := []string{"http://news.test/flood|Flood warning|The river rose.", `http://news.test/vote|Élection day|Polls are "open".`, "http://news.test/|Front page|Flood Vote"}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("the text is %q", got)
		}
		for query, hasText := range map[string]bool{"": false, "?text=true": true} {
			wacz := d.want(200, get+"/wacz"+query, "").raw
			files, _ := zip.NewReader(bytes.NewReader(wacz), int64(len(wacz)))
			if pages, err := fs.ReadFile(files, "pages/pages.jsonl"); err != nil || bytes.HasSuffix(pages, text) != hasText {
				t.Errorf("the pages of the WACZ%s are %s: %v", query, pages, err)
			}
		}
	}
}
