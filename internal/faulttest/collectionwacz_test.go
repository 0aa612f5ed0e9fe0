package faulttest

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// A parcel is a collection's download, as a replay tool sees it.
type parcel struct {
	file    []byte
	tag     string
	warc    string              // inflated
	bodies  map[string][]string // the records that are no revisits, by URL
	listed  []string            // "URL" or "URL revisit", for each line of the index
	pages   []string
	records int
}

// downloadNews checks that each line of the index leads to its record, and that each revisit's original is there.
func (n *newsroom) downloadNews(query string) parcel {
	n.Helper()
	answer := n.ask(&n.api, "GET /v1/collections/news/wacz?"+query, "")
	if answer.Code != http.StatusOK {
		n.Fatalf("the download of %q: %d %s", query, answer.Code, answer.Body)
	}
	p := parcel{file: answer.Body.Bytes(), tag: answer.Header().Get("ETag"), bodies: map[string][]string{}}
	files := must(zip.NewReader(bytes.NewReader(p.file), int64(len(p.file))))
	warc := must(fs.ReadFile(files, files.File[0].Name))
	p.warc = gunzipped(warc)
	p.records = strings.Count(p.warc, "\r\nWARC-Target-URI: ")
	lines := slices.Collect(strings.Lines(gunzipped(must(fs.ReadFile(files, "indexes/index.cdx.gz")))))
	if !slices.IsSorted(lines) {
		n.Errorf("the index is not sorted: %s", lines)
	}
	digests, revisited := map[string]bool{}, []string{}
	for _, line := range lines {
		var c api.Capture
		check(json.Unmarshal([]byte(line[strings.Index(line, "{"):]), &c))
		offset, length := must(strconv.Atoi(c.Offset)), must(strconv.Atoi(c.Length))
		record := gunzipped(warc[offset : offset+length])
		if isRevisit := strings.Contains(record, "WARC-Type: revisit"); !strings.Contains(record, "URI: "+c.URL+"\r\n") || isRevisit != (c.MIME == "warc/revisit") || "archive/"+c.Filename != files.File[0].Name {
			n.Fatalf("%s leads to %.400q", line, record)
		} else if isRevisit {
			p.listed, revisited = append(p.listed, c.URL+" revisit"), append(revisited, c.Digest)
		} else {
			p.listed, p.bodies[c.URL], digests[c.Digest] = append(p.listed, c.URL), append(p.bodies[c.URL], record), true
		}
	}
	for _, digest := range revisited {
		if !digests[digest] {
			n.Errorf("the download of %q lacks the original with the digest %s", query, digest)
		}
	}
	for _, found := range regexp.MustCompile(`"url": "(.*?)"`).FindAllSubmatch(must(fs.ReadFile(files, "pages/pages.jsonl")), -1) {
		p.pages = append(p.pages, string(found[1]))
	}
	return p
}

// wantListed compares a list with some URLs in any order. It passes over robots.txt, and what that leads to.
func (n *newsroom) wantListed(got []string, want ...string) {
	n.Helper()
	got = slices.DeleteFunc(slices.Clone(got), regexp.MustCompile(`/(robots\.txt|latest|feed)`).MatchString)
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		n.Errorf("the download lists\n%q, want\n%q", got, slices.Sorted(slices.Values(want)))
	}
}

// nextSecond returns a timestamp that parts what has been saved from what will be.
func nextSecond() string {
	time.Sleep(2 * time.Second)
	return time.Now().UTC().Format("20060102150405")
}

// Two sites share a style sheet on a third host. The index names only the first page that led to it.
func TestASitesDownloadHasWhatItsPagesEmbedAndNothingOfOtherSites(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		cdn := n.open(outlet{leadsTo: map[string]string{"/moved.css": "/site.css"}})
		n.edit(func() { cdn.broken["/moved.css"] = http.StatusFound })
		var sites []*outlet
		for range 2 {
			o := n.open(outlet{})
			page := fmt.Sprintf(`<link rel=stylesheet href=%q><img src=%q>`, cdn.url("/moved.css"), cdn.url("/"+o.host+".jpg"))
			n.edit(func() { o.special = map[string][2]string{"/a": {"text/html", page}} })
			sites = append(sites, o)
		}
		n.save("news", []string{sites[0].url("/a"), sites[1].url("/a")}, "")
		for _, o := range sites {
			p := n.downloadNews("site=" + o.host)
			n.wantListed(p.listed, o.url("/a"), cdn.url("/moved.css"), cdn.url("/site.css"), cdn.url("/font-0.woff"), cdn.url("/"+o.host+".jpg"))
			n.wantListed(p.pages, o.url("/a"))
		}
		n.wantListed(n.downloadNews("site=news.test").pages, sites[0].url("/a"), sites[1].url("/a"))
		n.wantListed(n.downloadNews("site=ews.test").listed)
		for _, query := range []string{"site=a%20b", "from=yesterday", "from=2028&to=2027"} {
			n.wantStatus(http.StatusUnprocessableEntity, "GET /v1/collections/news/wacz?"+query, "")
		}
	})
}

func TestADownloadOfLaterDatesHasTheOriginalsAndEmbedsOfEarlierRuns(t *testing.T) {
	t.Parallel()
	const dedup = `"dedup_against": "collection"`
	for _, settings := range []string{onlyNew, dedup, onlyNew + ", " + dedup} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.open(outlet{listed: 1, articles: 1, images: 1})
			first, from := n.crawl(o, settings), nextSecond()
			n.edit(func() { o.articles++ })
			n.crawl(o, settings)
			n.crawl(o, settings)
			wantWhole := func() {
				p := n.downloadNews("from=" + from)
				for _, path := range []string{"/site.css", "/font-0.woff", "/story/2", "/img/2-1.jpg"} {
					if len(p.bodies[o.url(path)]) != 1 {
						n.Errorf("with %s, the download has %d bodies of %s: %q", settings, len(p.bodies[o.url(path)]), path, p.listed)
					}
				}
				if settings != dedup && strings.Contains(strings.Join(p.listed, " "), "/story/1") || p.records != len(p.listed) {
					n.Errorf("the download has %d records, and lists %q", p.records, p.listed)
				}
			}
			wantWhole()
			if all, lines := n.downloadNews(""), n.ask(&n.api, "GET /v1/collections/news/cdx?matchType=domain&url=news.test", "").Body.String(); len(all.listed) != strings.Count(lines, "\n") {
				n.Errorf("the whole download lists %q of\n%s", all.listed, lines)
			}
			n.wantListed(n.downloadNews("to=1999").listed)
			if settings == onlyNew || settings == dedup {
				return
			}
			n.delete(first)
			time.Sleep(5 * time.Minute)
			n.restart("c0")
			wantWhole()
		})
	}
}

func TestADownloadOfSomePagesHasWhatTheirScriptsLoad(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.startRenderer()
		o := n.open(outlet{listed: 1, articles: 1, scripted: true})
		n.crawl(o, `"name": "scripted"`)
		p := n.downloadNews("site=" + o.host + "/story/")
		for _, path := range []string{"/story/1", "/app.js", "/data/story/1", "/more/story/1", "/site.css"} {
			if len(p.bodies[o.url(path)]) != 1 {
				n.Errorf("the download lacks %s: %q", path, p.listed)
			}
		}
		n.wantListed(p.pages, o.url("/story/1"))
	})
}

func TestACollectionsDownloadLeavesOutWhatIsBlockedAndKeepsWhatIsWithheld(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		urls := n.write(o, map[string]string{"/kept": `kept <img src="/face.jpg">`, "/libel": "libellous", "/early": "premature"})
		n.save("news", urls, "")
		from := nextSecond()
		nextSecond()
		n.save("news", urls, `, "dedup_against": "collection"`)
		n.save("news", n.write(o, map[string]string{"/members": "confidential"}), `, "headers": {"Authorization": "Bearer secret"}`)
		before := n.downloadNews("")
		for _, block := range []string{`/libel"`, `/face.jpg"`, `/early", "to": "` + from + `"`} {
			n.call("POST /v1/blocks", `{"url": "`+o.url(block)+"}", nil)
		}
		for _, query := range []string{"", "from=" + from, "site=" + o.host} {
			p := n.downloadNews(query)
			n.wantListed(p.listed, o.url("/kept"), o.url("/kept")+" revisit", o.url("/members"))
			if hidden := regexp.MustCompile(`libel|premature|/early|URI: \S+face`); hidden.MatchString(p.warc+fmt.Sprint(p.pages)) || !hidden.MatchString(before.warc) || p.tag == before.tag {
				n.Errorf("the download of %q has %q, and the tag %s after %s", query, hidden.FindString(p.warc+fmt.Sprint(p.pages)), p.tag, before.tag)
			}
		}
	})
}

func TestACollectionsDownloadResumesAfterARestartAndAfterOtherSitesAreCrawled(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{listed: 2, articles: 2, images: 1})
		n.crawl(o, onlyNew)
		p := n.downloadNews("site=" + o.host)
		resume := func() *httptest.ResponseRecorder {
			n.downloadNews("") // The coordinator is ready.
			request, answer := httptest.NewRequest(http.MethodGet, "/v1/collections/news/wacz?site="+o.host, nil), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer " + n.token}, "Range": {"bytes=1000-"}, "If-Range": {p.tag}}
			n.api.ServeHTTP(answer, request)
			return answer
		}
		for range 5 { // so that the index is merged
			n.crawl(n.open(outlet{listed: 1, articles: 1}), onlyNew)
		}
		time.Sleep(5 * time.Minute)
		n.restart("c0")
		if answer := resume(); answer.Code != http.StatusPartialContent || !bytes.Equal(answer.Body.Bytes(), p.file[1000:]) {
			n.Errorf("the rest is %d, with %d bytes of %d", answer.Code, answer.Body.Len(), len(p.file)-1000)
		}
		n.crawl(o, onlyNew)
		if answer := resume(); answer.Code != http.StatusOK {
			n.Errorf("a download with other captures is resumed with %d", answer.Code)
		}
	})
}

func TestACollectionsDownloadHasTheOriginalsOfImportsThatHaveLeft(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		originals, _ := n.importRevisited()
		for range 2 {
			for _, query := range []string{"", "site=old.test"} {
				n.wantListed(n.downloadNews(query).listed, "http://old.test/", "http://old.test/ revisit")
			}
			if originals.ID != "" {
				n.delete(originals)
				time.Sleep(5 * time.Minute)
				originals.ID = ""
			}
		}
	})
}

func TestACollectionsDownloadReplaysThePatchOfAPictureThatWasFirstMetAsALink(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		n.edit(func() {
			o.special = map[string][2]string{
				"/":        {"text/html", `<a href=/big.png></a><a href=/picture></a><a href=/gallery></a>`},
				"/gallery": {"text/html", `<img src=/big.png><img src=/picture>`},
			}
			o.broken["/big.png"], o.broken["/picture"], o.broken["/gallery"] = http.StatusNotFound, http.StatusNotFound, http.StatusNotFound
		})
		n.crawl(o, `"scope": {"kind": "host"}`)
		nextSecond()
		n.edit(func() { clear(o.broken) })
		n.crawl(o, `"scope": {"kind": "host"}`)
		p := n.downloadNews("")
		if got := p.bodies[o.url("/big.png")]; len(got) != 1 || !strings.Contains(got[0], "HTTP/1.1 200") || !strings.Contains(p.warc, "HTTP/1.1 404") {
			n.Errorf("the index has these captures of the picture: %q", got)
		}
		if got := p.bodies[o.url("/gallery")]; len(got) != 2 {
			n.Errorf("the index should have a page's 404 too, and has %q", got)
		}
		var breach error
		if got := p.bodies[o.url("/picture")]; len(got) != 1 {
			breach = fmt.Errorf("the index has %d captures of a picture whose URL is not named like a file", len(got))
		}
		knownbug.Shows(t, "3111", breach)
	})
}

func TestACollectionsDownloadReplaysAStyleSheetThatAnotherCrawlHasSaved(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		n.edit(func() { o.broken["/site.css"] = http.StatusNotFound })
		n.save("news", []string{o.url("/")}, "")
		to := nextSecond()
		nextSecond()
		n.edit(func() { clear(o.broken) })
		n.save("news", []string{o.url("/")}, "")
		from := nextSecond()
		n.edit(func() { o.broken["/site.css"] = http.StatusServiceUnavailable })
		n.save("news", []string{o.url("/")}, "")
		for _, query := range []string{"", "to=" + to, "from=" + from} {
			p := n.downloadNews(query)
			if sheets := p.bodies[o.url("/site.css")]; len(sheets) != 1 || !strings.Contains(sheets[0], "@font-face") || len(p.bodies[o.url("/font-0.woff")]) != 1 || !strings.Contains(p.warc, "HTTP/1.1 404") && !strings.Contains(p.warc, "HTTP/1.1 503") {
				n.Errorf("the download of %q has the style sheets %q among %q", query, sheets, p.listed)
			}
		}
	})
}

// The index names only the first page that led to a file, which for one of the two sites is the other's.
func TestASitesDownloadHasTheFilesThatAnotherSitesScriptOrLinkLedToFirst(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.startRenderer()
		cdn := n.open(outlet{})
		sites := []*outlet{n.open(outlet{}), n.open(outlet{})}
		for _, o := range sites {
			page := fmt.Sprintf(`<img src=%q><a href=%q>report</a><script src="/app.js"></script>`, cdn.url("/"+o.host+".jpg"), cdn.url("/report.pdf"))
			n.edit(func() {
				o.special = map[string][2]string{"/widget": {"text/html", page}, "/data/widget": {"text/plain", "only the picture " + cdn.url("/icon")}}
			})
		}
		var c api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q, %q], "collection": "news", "scope": {"kind": "prefix"}, "render": "all"}`, sites[0].url("/widget"), sites[1].url("/widget")), &c)
		n.await("the crawl ends", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.State.Ended() })
		for _, o := range sites {
			n.wantListed(n.downloadNews("site="+o.host).listed, o.url("/widget"), o.url("/app.js"), o.url("/data/widget"), o.url("/more/widget"),
				cdn.url("/"+o.host+".jpg"), cdn.url("/report.pdf"), cdn.url("/icon"))
		}
	})
}

func TestADownloadOfSomeDatesHasTheLinkedFilesOfEarlierDates(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		files := n.open(outlet{special: map[string][2]string{"/budget.pdf": {"application/pdf", "%PDF-1.4"}}})
		town := n.open(outlet{special: map[string][2]string{}})
		n.links(town, "/", files.url("/budget.pdf"), "/old")
		n.links(town, "/old")
		n.crawl(town, onlyNew)
		time.Sleep(time.Minute)
		since := "from=" + time.Now().UTC().Format("20060102150405")
		n.crawl(town, onlyNew)
		n.wantCaptures(files.url("/budget.pdf"), 1)
		for _, query := range []string{since, since + "&site=" + town.host} {
			n.wantListed(n.downloadNews(query).listed, town.url("/"), files.url("/budget.pdf"))
		}
	})
}
