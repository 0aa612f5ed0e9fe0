package server_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

const steady = `{"seeds": ["http://a.test/100000/1"], "politeness": {"delay_ms": 20}}`

// grows waits until a crawl has saved more.
func (u user) grows(crawl string) {
	saved := func() float64 {
		return u.want(200, "GET "+crawl, "").json["progress"].(map[string]any)["saved"].(float64)
	}
	before := saved()
	localtest.Eventually(u.t, "more is saved", func() bool { return saved() > before })
}

func TestOutputsResumeTheVersionThatTheyBegan(t *testing.T) {
	long.AndWithRace(t)
	_, operator := start(t)
	crawl := operator.submit(steady)
	operator.grows(crawl)
	for _, format := range []string{"/wacz", "/cdxj", "/log", "/report"} {
		call := "GET " + crawl + format
		first := operator.want(200, call, "")
		if !strings.HasPrefix(first.Header.Get("Content-Disposition"), "attachment") || !strings.Contains(first.Header.Get("Content-Security-Policy"), "sandbox") {
			t.Errorf("a browser might render %s: %v", format, first.Header)
		}
		operator.grows(crawl)
		if later := operator.want(200, call, ""); bytes.Equal(later.raw, first.raw) {
			t.Errorf("%s does not follow the crawl", format)
		}
		rest := operator.want(206, call, "", "Range", "bytes=100-", "If-Range", first.Header.Get("ETag"))
		end := operator.want(206, "GET "+first.Header.Get("Content-Location"), "", "Range", "bytes=-22")
		if !bytes.Equal(rest.raw, first.raw[100:]) || !bytes.HasSuffix(first.raw, end.raw) {
			t.Errorf("%s resumed with other bytes", format)
		}
		operator.want(200, call, "", "Range", "bytes=100-", "If-Range", `"777-0"`)
		operator.want(404, call+"?version=777", "")
	}
}

func TestOutputsOfACrawlWithoutPages(t *testing.T) {
	cluster, operator := start(t)
	crawl := operator.submit(`{"seeds": ["http://127.0.0.1:1/"]}`)
	cluster.Await(t, path.Base(crawl))
	operator.want(200, "GET "+crawl+"/wacz", "")
	if index, log := operator.want(200, "GET "+crawl+"/cdxj", ""), operator.want(200, "GET "+crawl+"/log", ""); len(index.raw) != 0 || !bytes.Contains(log.raw, []byte(" -5002 ")) {
		t.Errorf("the index is %q, and the log %q", index.raw, log.raw)
	}
	for _, query := range []string{"", "?top=5"} {
		operator.want(200, "GET "+crawl+"/report"+query, "").has(t, `{"skips": {"address_refused": 1}, "statuses": [], "mime_types": [],
			"total": {"saved": 0, "errors": 0, "failed": 1, "robots": 0, "bytes": 0},
			"domains": [{"name": "127.0.0.1", "saved": 0, "errors": 0, "failed": 1, "robots": 0, "bytes": 0}],
			"hosts": [{"name": "127.0.0.1", "saved": 0, "errors": 0, "failed": 1, "robots": 0, "bytes": 0}]}`)
	}
}

func TestAReplayToolOnAnotherSiteReadsOneVersionThroughALink(t *testing.T) {
	_, operator := start(t)
	crawl := operator.submit(steady)
	operator.grows(crawl)
	link, tool := operator.want(200, "POST "+crawl+"/download-link?format=wacz", "").json["url"].(string), operator.as("")
	preflight := tool.want(204, "OPTIONS "+link, "", "Origin", "https://replay.test", "Access-Control-Request-Headers", "range")
	head := tool.want(200, "HEAD "+link, "")
	operator.grows(crawl)
	end := tool.want(206, "GET "+link, "", "Range", "bytes=-22")
	if !bytes.HasPrefix(end.raw, []byte("PK\x05\x06")) || !strings.HasSuffix(end.Header.Get("Content-Range"), fmt.Sprint("/", head.ContentLength)) {
		t.Errorf("after a length of %d: %s %q", head.ContentLength, end.Header.Get("Content-Range"), end.raw)
	}
	if !strings.Contains(preflight.Header.Get("Access-Control-Allow-Headers"), "Range") || end.Header.Get("Access-Control-Allow-Origin") != "*" ||
		!strings.Contains(end.Header.Get("Access-Control-Expose-Headers"), "Content-Range") {
		t.Errorf("a browser would refuse:\n%v\n%v", preflight.Header, end.Header)
	}
	if got := operator.want(200, "GET "+crawl, "").Header.Get("Access-Control-Allow-Origin"); got != "" {
		t.Errorf("the rest of the API allows the origin %q", got)
	}
}

func TestAReplayLinkLastsForHoursAndCannotBeProlonged(t *testing.T) {
	_, operator := start(t)
	crawl, tool := operator.submit(steady), operator.as("")
	operator.grows(crawl)
	link := operator.want(200, "POST "+crawl+"/replay-link", "").json
	expiry, _ := time.Parse(time.RFC3339, link["expires_at"].(string))
	file := func() string {
		return tool.want(200, "GET "+link["url"].(string), "").json["resources"].([]any)[0].(map[string]any)["path"].(string)
	}
	first := file()
	operator.grows(crawl)
	time.Sleep(time.Second) // links count in seconds
	if later := file(); later != first || !strings.Contains(first, fmt.Sprintf(".%d.", expiry.Unix())) || time.Until(expiry) < 11*time.Hour {
		t.Errorf("a link until %v gives %s, and then %s", expiry, first, later)
	}
	tool.want(206, "GET "+first, "", "Range", "bytes=-22")
}

func TestWASAPIServesATenantItsOwnFiles(t *testing.T) {
	cluster, operator := start(t)
	library, neighbour := operator.as(cluster.Tenant(t, "library")), operator.as(cluster.Tenant(t, "neighbour"))
	var ids []string
	for i := range 3 {
		ids = append(ids, path.Base(library.submit(fmt.Sprintf(`{"name": "c%d", "seeds": ["http://h%d.test/3/1"], "politeness": {"delay_ms": 0}}`, i, i))))
	}
	const list = "GET /wasapi/v1/webdata"
	localtest.Eventually(t, "they are sealed", func() bool { return library.want(200, list, "").json["count"] == 3.0 })
	for query, count := range map[string]int{
		"crawl=" + ids[0]: 1, "crawl=none": 0, "collection=c0&collection=c2": 2, "filename=" + ids[1]: 1, "filetype=warc": 3, "filetype=wat": 0,
		"filename=*.warc.gz": 3, "filename=" + ids[1] + "-*": 1, "filename=*.warc": 0,
		"crawl-time-after=2020": 3, "crawl-time-before=2020-01-01": 0, "crawl-start-after=2999-01-01T00:00:00Z": 0, "crawl-start-before=2999-01": 3,
	} {
		library.want(200, list+"?"+query, "").has(t, fmt.Sprintf(`{"count": %d}`, count))
	}
	library.want(422, list+"?crawl-time-after=yesterday", "")
	for _, query := range []string{"", "?page=2&page_size=1", "?crawl=" + ids[0]} {
		neighbour.want(200, list+query, "").has(t, `{"count": 0, "files": [], "next": null}`)
	}

	stranger, password := operator.as(""), []string{"Authorization", "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+library.token))}
	get := func(url any) string { return "GET " + strings.TrimPrefix(url.(string), cluster.URL) }
	seen := map[any]bool{}
	for next := any("/wasapi/v1/webdata?page_size=2"); next != nil; {
		page := stranger.want(200, get(next), "", password...).json
		next = page["next"]
		for _, each := range page["files"].([]any) {
			file := each.(map[string]any)
			call := get(file["locations"].([]any)[0])
			whole, rest := stranger.want(200, call, "", password...), library.want(206, call, "", "Range", "bytes=9-")
			if fmt.Sprintf("%x", md5.Sum(whole.raw)) != file["checksums"].(map[string]any)["md5"] || !bytes.Equal(rest.raw, whole.raw[9:]) || localtest.Pages(t, whole.raw) != 3 {
				t.Errorf("%v is not as listed", file)
			}
			neighbour.want(404, call, "")
			seen[file["crawl"]] = true
		}
	}
	if challenge := stranger.want(401, list, "").Header.Get("WWW-Authenticate"); len(seen) != 3 || !strings.HasPrefix(challenge, "Basic") {
		t.Errorf("the pages hold %d crawls; the challenge is %q", len(seen), challenge)
	}
	stranger.want(401, "POST /v1/crawls/"+ids[0]+"/cancel", "", password...) // A browser would send it unasked.
}

func TestAVersionOfTheReportKeepsItsSkipsAndSeeds(t *testing.T) {
	_, operator := start(t)
	crawl := operator.submit(`{"seeds": ["http://a.test/100000/1"], "politeness": {"delay_ms": 20}, "scope": {"exclude": ["7$"]}}`)
	skips := func() string { return fmt.Sprint(operator.want(200, "GET "+crawl+"/report", "").json["skips"]) }
	localtest.Eventually(t, "a link is skipped", func() bool { return skips() != "map[]" })
	first := operator.want(200, "GET "+crawl+"/report", "")
	localtest.Eventually(t, "more are skipped", func() bool { return skips() != fmt.Sprint(first.json["skips"]) })
	operator.want(200, "POST "+crawl+"/seeds", "http://b.test/1/1\n")
	again := operator.want(200, "GET "+first.Header.Get("Content-Location"), "")
	rest := operator.want(206, "GET "+crawl+"/report", "", "Range", "bytes=10-", "If-Range", first.Header.Get("ETag"))
	if !bytes.Equal(again.raw, first.raw) || !bytes.Equal(rest.raw, first.raw[10:]) {
		t.Errorf("it was %s, and is %s", first.raw, again.raw)
	}
	operator.want(404, "GET "+crawl+"/report?version=1&as_of=1.forged.1", "")
}

func TestTwoSpellingsOfASeedAreReportedAsOne(t *testing.T) {
	cluster, operator := start(t)
	c := cluster.Finished(t, localtest.Hasty("http://a.test/1/1", "HTTP://A.test:80/1/1#top"))
	for _, query := range []string{"", "?top=5"} {
		if seeds := operator.want(200, "GET /v1/crawls/"+c.ID+"/report"+query, "").json["seeds"].([]any); len(seeds) != 1 || seeds[0].(map[string]any)["status"] != 200.0 {
			t.Errorf("the seeds are %v", seeds)
		}
	}
	whole := operator.want(200, "GET /v1/crawls/"+c.ID+"/warc", "")
	if got := operator.want(200, "GET /v1/crawls/"+c.ID+"/warc", "", "Range", "bytes=1-", "If-Range", "500"); !bytes.Equal(got.raw, whole.raw) {
		t.Errorf("an If-Range that is no tag gave %d of %d bytes", len(got.raw), len(whole.raw))
	}
}
