package public_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/crawl"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var film = sync.OnceValue(func() []byte {
	data := make([]byte, 24<<20)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	return data
})

// newspaper has a front page that changes with each request.
func newspaper() http.Handler {
	var mu sync.Mutex
	edition := 0
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch w.Header().Set("Content-Type", "text/html"); r.URL.Path {
		case "/robots.txt", "/gone":
			http.NotFound(w, r)
		case "/":
			mu.Lock()
			defer mu.Unlock()
			edition++
			w.Header().Set("Set-Cookie", "reader=1")
			w.Header().Set("Clear-Site-Data", `"*"`)
			fmt.Fprintf(w, "<title>Edition %d &lt;b&gt;</title>", edition)
		case "/moved":
			http.Redirect(w, r, "/court/case", http.StatusMovedPermanently)
		case "/folder":
			http.Redirect(w, r, "/folder/", http.StatusMovedPermanently)
		case "/zipped":
			w.Header().Set("Content-Encoding", "gzip")
			w.(http.Flusher).Flush()
			zipped := gzip.NewWriter(w)
			io.WriteString(zipped, "in chunks, and compressed")
			zipped.Close()
		case "/long":
			io.WriteString(w, strings.Repeat(" ", 1500)+"the end")
		case "/illustrated":
			io.WriteString(w, `<img src="/picture">`)
		case "/framing":
			io.WriteString(w, strings.Repeat("We meet on Mondays. ", 50)+`<iframe src="http://forum.test/illustrated"></iframe><img src="http://files.test/picture">
<iframe src="http://ads.test/prying"></iframe><a href="http://files.test/long">a link</a>`)
		case "/frameset":
			io.WriteString(w, `<frameset><frame src="http://host.test/long"></frameset>`)
		case "/styled":
			io.WriteString(w, `<link rel="stylesheet" href="http://files.test/style.css">`)
		case "/style.css":
			w.Header().Set("Content-Type", "text/css")
			io.WriteString(w, `body { background: url(/paper.png) }`)
		case "/prying":
			io.WriteString(w, `<iframe src="http://files.test/long"></iframe>`)
		case "/picture":
			w.Header().Set("Content-Type", "image/gif")
			io.WriteString(w, "GIF89a")
		case "/film":
			w.Header().Set("Content-Type", "video/mp4")
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(film()))
		default:
			fmt.Fprintf(w, "<title>The page %s</title>", r.URL.Path)
		}
	})
}

// A library is a tenant.
type library struct {
	*client.Client
	t       *testing.T
	cluster *localtest.Cluster
	token   string
}

func open(t *testing.T) library {
	t.Parallel()
	site := httptest.NewServer(newspaper())
	t.Cleanup(site.Close)
	return library{t: t, cluster: localtest.StartWith(t, "*="+site.Listener.Addr().String())}.neighbour("City Library")
}

func (l library) neighbour(name string) library {
	l.token = l.cluster.Tenant(l.t, name)
	l.Client = must(client.New(client.Config{URLs: []string{l.cluster.URL}, Token: l.token, Patience: time.Minute}))
	return l
}

// publish returns the public_url of a new collection.
func (l library) publish(name, access string) string {
	return *must(l.CreateCollection(l.t.Context(), api.CollectionRequest{Name: name, CollectionPatch: api.CollectionPatch{Access: &access}})).PublicURL
}

// save returns a finished crawl, once the second of its last capture is over.
func (l library) save(collection, urls string, change ...func(*api.CrawlRequest)) api.Crawl {
	request := localtest.Hasty(strings.Fields(urls)...)
	request.Collection, request.Scope.Kind = collection, new(crawl.ScopePage)
	for _, change := range change {
		change(&request)
	}
	done := l.cluster.Await(l.t, must(l.CreateCrawl(l.t.Context(), request)).ID)
	second := time.Now().Unix()
	localtest.Eventually(l.t, "the second is over", func() bool { return time.Now().Unix() > second })
	return done
}

func onlyNew(r *api.CrawlRequest) { must(0, json.Unmarshal([]byte(`{"only_new": {}}`), r)) }

func (l library) stamp(c api.Crawl, url string) string {
	return must(l.CapturesOf(l.t.Context(), c.ID, url))[0].Timestamp
}

type answer struct {
	*http.Response
	t    *testing.T
	body string
}

// begin asks again after a 503, which a ledger on a busy machine may give.
func begin(t *testing.T, url string, headers ...string) (response *http.Response) {
	t.Helper()
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	localtest.Eventually(t, url+" is available", func() bool {
		response = must(http.DefaultTransport.RoundTrip(request))
		return response.StatusCode != http.StatusServiceUnavailable
	})
	return response
}

// noRetry returns the head of an answer, which may be an archived 503.
func noRetry(url string) (*http.Response, error) {
	return http.DefaultTransport.RoundTrip(must(http.NewRequest(http.MethodHead, url, nil)))
}

func get(t *testing.T, status int, url string, headers ...string) answer {
	t.Helper()
	response := begin(t, url, headers...)
	defer response.Body.Close()
	a := answer{response, t, string(must(io.ReadAll(response.Body)))}
	if a.StatusCode != status {
		t.Errorf("%s: got %d, want %d: %.300s", url, a.StatusCode, status, a.body[strings.Index(a.body, "</style>")+1:])
	}
	return a
}

func (a answer) says(text string, times int) answer {
	a.t.Helper()
	if n := strings.Count(a.body, text); n != times {
		a.t.Errorf("%s has %q %d times, not %d: %.3000s", a.Request.URL, text, n, times, a.body)
	}
	return a
}

// has takes pairs of a field's name and its value.
func (a answer) has(pairs ...string) answer {
	a.t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if got := a.Header.Get(pair[0]); got != pair[1] {
			a.t.Errorf("%s has %s: %q, not %q", a.Request.URL, pair[0], got, pair[1])
		}
	}
	return a
}

func httpDate(stamp string) string {
	return must(time.Parse("20060102150405", stamp)).Format(http.TimeFormat)
}

const frontPage, trial = "http://news.test/", "http://news.test/court/case"

func TestCapturesAreFoundByTheMementoProtocol(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	first, second := l.stamp(l.save("news", frontPage), frontPage), l.stamp(l.save("news", frontPage), frontPage)
	exact := exactIn(t, p+"/cdx?url="+frontPage)
	link := func(stamp string) string { return p + "/" + stamp + "/" + frontPage }
	memento := func(stamp, relation string) string {
		return fmt.Sprintf(`<%s>; rel="%s"; datetime="%s"`, link(stamp), relation, httpDate(stamp[:14]))
	}
	links := fmt.Sprintf(`<%[2]s>; rel="original", <%[1]s/%[2]s>; rel="timegate", <%[1]s/timemap/link/%[2]s>; rel="timemap"; type="application/link-format", `, p, frontPage)

	get(t, 302, p+"/"+frontPage).has("Location", link(second), "Vary", "accept-datetime", "Memento-Datetime", "",
		"Link", links+memento(exact[0], "first memento")+", "+memento(second, "last memento"))
	get(t, 302, p+"/news.test", "Accept-Datetime", httpDate("19990101000000")).has("Location", link(first))
	get(t, 400, p+"/"+frontPage, "Accept-Datetime", "yesterday")
	get(t, 200, link(first)).says("Edition 1", 1).has("Memento-Datetime", httpDate(first), "Link", links+memento(first, "memento"))
	get(t, 302, link("2999")).has("Location", link(second), "Memento-Datetime", "")
	get(t, 200, p+"/1999id_/"+frontPage).says("Edition 1", 1).has("Memento-Datetime", httpDate(first))
	get(t, 200, p+"/timemap/link/"+frontPage).has("Content-Type", "application/link-format").
		says(`rel="self"`, 1).says(memento(exact[0], "memento")+",\n"+memento(exact[1], "memento")+"\n", 1)
	for _, way := range []string{"/", "/2027/", "/2027id_/", "/timemap/link/", "/*/"} {
		get(t, 404, p+way+"http://news.test/never").has("Memento-Datetime", "")
	}

	get(t, 200, p+"/cdx?url=news.test&closest=&sort=closest&limit=100").says("test,news)/ ", 2).says(".warc", 0)
	get(t, 200, p+"/*/"+frontPage).says(exact[0]+"/"+frontPage, 1).says(exact[1]+"/"+frontPage, 1)
	get(t, 200, p+"/").says("Edition 2 &lt;b&gt;", 1).says("<b>", 0)
	get(t, 200, p+"/?q=sports").says("Edition", 0)
	get(t, 200, link(first), "Accept", "text/html").says("<iframe", 1).has("Memento-Datetime", httpDate(first))
}

func TestACaptureIsServedAsItWasButCanActOnNothing(t *testing.T) {
	l := open(t)
	at := l.publish("news", api.AccessUnlisted) + "/2999id_/"
	seeds := frontPage + strings.ReplaceAll(" moved folder zipped film gone Case case", " ", " "+frontPage)
	base := l.save("news", seeds)
	again := l.save("news", seeds, func(r *api.CrawlRequest) { r.DedupAgainst = base.ID })
	must(0, l.DeleteCrawl(t.Context(), base.ID))

	l.save("news", "http://other.test/folder", func(r *api.CrawlRequest) { r.Scope.Exclude = []string{"folder/"} })
	get(t, 404, at+"http://other.test/folder/") // and no endless redirect

	page := get(t, 200, at+frontPage).has("Set-Cookie", "", "Clear-Site-Data", "", "X-Archive-Orig-Set-Cookie", "reader=1", "X-Robots-Tag", "noindex",
		"Content-Security-Policy", "sandbox; default-src 'self' 'unsafe-inline' data:", "Cache-Control", "private, no-cache")
	get(t, 304, at+frontPage, "If-None-Match", page.Header.Get("ETag"))
	get(t, 200, strings.Replace(at, "2999", "1999", 1)+frontPage).says("Edition 2", 1) // The first was deleted.
	get(t, 200, at+frontPage+"zipped").says("in chunks, and compressed", 1).has("Memento-Datetime", httpDate(l.stamp(again, frontPage+"zipped")))
	get(t, 404, at+frontPage+"gone").has("Memento-Datetime", httpDate(l.stamp(again, frontPage+"gone")))
	get(t, 200, get(t, 301, at+frontPage+"moved").Header.Get("Location")).says("The page /court/case", 1)
	get(t, 200, get(t, 301, at+frontPage+"folder").Header.Get("Location")).says("The page /folder/", 1)
	get(t, 200, at+"https://www.news.test/folder").says("The page /folder/", 1)
	get(t, 200, at+frontPage+"Case").says("/Case", 1)
	get(t, 200, at+"http:/news.test/case").says("/case", 1)
	if get(t, 200, at+frontPage+"film").body != string(film()) || get(t, 206, at+frontPage+"film", "Range", "bytes=9000000-9000099").body != string(film()[9e6:][:100]) {
		t.Error("the film has changed")
	}
}

func TestALinkEscapesAStrayPercentSign(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.save("news", frontPage+"50%-off") // Go's server answers that with 400, which is a capture like any other.
	link := get(t, 302, p+"/"+frontPage+"50%25-off").Header.Get("Location")
	if get(t, 400, link).Header.Get("Memento-Datetime") == "" {
		t.Errorf("%s leads to no capture", link)
	}
}

func TestOnlyWhatIsPublishedIsServed(t *testing.T) {
	l := open(t)
	other := l.neighbour("other")
	p, theirs := l.publish("news", api.AccessPublic), other.publish("news", api.AccessUnlisted)
	other.save("news", frontPage)
	closed := l.save("news", trial, func(r *api.CrawlRequest) { r.Headers = crawl.Headers{"Authorization": "secret"} })
	absent := func(p, url string) {
		t.Helper()
		for _, way := range []string{"/", "/2027/", "/2027id_/", "/timemap/link/", "/*/"} {
			get(t, 404, p+way+url)
		}
	}
	absent(p, frontPage)
	absent(p, trial)
	get(t, 200, p+"/").says("news.test", 0)
	get(t, 200, p+"/cdx?url=*.test").says("news.test", 0)
	get(t, 200, strings.TrimSuffix(theirs, "other/news")).says("City%20Library/news", 1).says("other", 0)

	if !closed.Withheld || must(l.ReleaseCrawl(t.Context(), closed.ID)).Withheld {
		t.Error("the crawl does not say whether it is withheld")
	}
	get(t, 200, p+"/2027id_/"+trial)
	if _, err := other.WithholdCrawl(t.Context(), closed.ID); client.StatusOf(err) != 404 {
		t.Errorf("another tenant took the release back: %v", err)
	}
	must(l.WithholdCrawl(t.Context(), closed.ID))
	absent(p, trial)

	get(t, 200, theirs+"/2027id_/"+frontPage)
	must(other.UpdateCollection(t.Context(), "news", api.CollectionPatch{Access: new(api.AccessPrivate)}))
	absent(theirs, frontPage)
	if get(t, 404, theirs+"/cdx?url=news.test").body != get(t, 404, theirs+"-none/cdx?url=news.test").body || get(t, 404, theirs+"/").body != get(t, 404, theirs+"-none/").body {
		t.Error("a private collection can be told from none")
	}
}

func TestNoWayLeadsRoundABlock(t *testing.T) {
	l := open(t)
	other := l.neighbour("other")
	p, theirs := l.publish("news", api.AccessPublic), other.publish("news", api.AccessPublic)
	other.save("news", trial)
	base := l.save("news", frontPage+" "+frontPage+"moved")
	l.save("news", "http://www.news.test/Court//%63ase?utm_source=mail")
	until := time.Now().UTC().Add(-time.Second).Format(time.RFC3339)
	revisit := l.save("news", frontPage+" "+trial, func(r *api.CrawlRequest) { r.DedupAgainst = base.ID })
	get(t, 200, p+"/cdx?url=news.test/court*").says("\n", 3)

	block := must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "news.test/court/case", To: &until, Reason: "sealed by order"}))
	for _, way := range []string{"/", "/2999/", "/1999id_/", "/" + l.stamp(revisit, trial) + "id_/", "/timemap/link/", "/*/"} {
		for _, url := range []string{trial, "https://WWW.news.test./court/./CASE/", trial + "?utm_source=mail", "http%3A%2F%2Fnews.test%2Fcourt%2Fcase"} {
			get(t, 451, p+way+url, "Accept", "text/html").says("sealed", 0).says("The page", 0)
		}
	}
	get(t, 451, get(t, 301, p+"/2027id_/"+frontPage+"moved").Header.Get("Location"))
	get(t, 200, p+"/cdx?url=*.test").says("ase", 0)
	get(t, 200, p+"/").says("The page", 0)
	get(t, 200, theirs+"/2027id_/"+trial)
	if len(must(other.ListBlocks(t.Context())).Blocks) > 0 || client.StatusOf(other.DeleteBlock(t.Context(), block.ID)) != 404 {
		t.Error("another tenant can see the block")
	}
	must(0, l.DeleteBlock(t.Context(), block.ID))
	get(t, 200, p+"/2027id_/"+trial)

	early, late := l.stamp(base, frontPage), l.stamp(revisit, frontPage)
	must(l.cluster.Operator.CreateBlock(t.Context(), api.BlockRequest{URL: "*.news.test", From: &late, Tenant: "City Library"}))
	get(t, 451, p+"/"+late+"/"+frontPage)
	get(t, 302, p+"/"+frontPage).has("Location", p+"/"+early+"/"+frontPage)
	get(t, 200, p+"/timemap/link/"+frontPage).says(early, 1).says(late, 0)
	get(t, 200, p+"/").says("Edition 1", 1).says("Edition 2", 0)

	for _, bad := range []api.BlockRequest{
		{URL: ""}, {URL: "ftp://news.test/"}, {URL: "ne*ws.test"}, {URL: trial, From: new("202")}, {URL: trial, To: new("20271301")},
		{URL: trial, From: new("2028"), To: new("2027-12-31")},
	} {
		if _, err := l.CreateBlock(t.Context(), bad); client.StatusOf(err) != 422 {
			t.Errorf("%+v: %v", bad, err)
		}
	}
	if _, err := other.CreateBlock(t.Context(), api.BlockRequest{URL: trial, Tenant: "City Library"}); client.StatusOf(err) != 403 {
		t.Errorf("a block for another tenant: %v", err)
	}
}

func TestManyCapturesOfAURLAreListedByPeriods(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	var versions [][5]string
	for i := range 300 {
		versions = append(versions, [5]string{"response", "http://www.news.test/court", "01-01", "200 OK", fmt.Sprint("Version ", i)})
	}
	l.imported("news", versions...)
	get(t, 200, p+"/timemap/link/news.test/court").says("datetime=", 300)
	get(t, 200, p+"/*/news.test/court").says("/2020*/http://news.test/court", 1).says("www", 0)
	get(t, 404, p+"/1999*/news.test/court")
}

func TestTheViewerGetsAnEmbedAsARetrySavedIt(t *testing.T) {
	l := open(t)
	p := must(url.Parse(l.publish("news", api.AccessPublic)))
	const picture = frontPage + "long"
	failed := l.stamp(l.save("news", picture, func(r *api.CrawlRequest) { r.Limits.MaxBodyBytes = new(int64(1024)) }), picture)
	l.save("news", picture)
	get(t, 200, p.String()+"/"+failed+"id_/"+picture).says("the end", 1)
	exact := exactIn(t, p.String()+"/cdx?url="+picture)[0]
	get(t, 200, p.String()+"/"+exact+"id_/"+picture).says("the end", 0)

	host, path := public.ViewersPlace("City Library", "news")
	link := "http://" + p.Host + path + failed + "id_/" + picture
	get(t, 200, link, "Host", host).says("the end", 1)
	get(t, 200, strings.Replace(link, failed, exact, 1), "Host", host, "Accept", "text/html").says("the end", 0)
	elsewhere, _ := public.ViewersPlace("other", "news")
	get(t, 404, link, "Host", elsewhere)
	get(t, 404, link)
}

func TestADeletedCrawlLeavesOnlyTheEmbedsThatLaterOnesNeed(t *testing.T) {
	l := open(t)
	const article, picture = frontPage + "illustrated", frontPage + "picture"
	signedIn := func(r *api.CrawlRequest) { r.Headers = crawl.Headers{"Authorization": "secret"} }

	at := l.publish("alone", api.AccessPublic) + "/1999id_/"
	must(0, l.DeleteCrawl(t.Context(), l.save("alone", article).ID))
	get(t, 404, at+article)
	get(t, 404, at+picture)

	at = l.publish("watched", api.AccessPublic) + "/1999id_/"
	closed := l.save("watched", article, signedIn)
	first := l.save("watched", article+"?1", onlyNew)
	saved := l.stamp(first, picture)
	if saved == "" {
		t.Fatal("a public page relies on the picture of a crawl that is withheld")
	}
	l.save("watched", article+"?2", onlyNew)
	must(0, errors.Join(l.DeleteCrawl(t.Context(), closed.ID), l.DeleteCrawl(t.Context(), first.ID)))
	get(t, 404, at+article+"?1")
	get(t, 200, at+picture).has("Memento-Datetime", httpDate(saved))
}

// imported adds records, each of a type, a URL, a day in 2020, a status with any fields, and a body.
func (l library) imported(collection string, records ...[5]string) api.Crawl {
	var file strings.Builder
	for _, r := range records {
		block := fmt.Sprintf("HTTP/1.1 %s\r\n", r[3])
		if !strings.Contains(block, "Content-Type") {
			block += "Content-Type: text/html\r\n"
		}
		if !strings.Contains(block, "Content-Length") {
			block += fmt.Sprintf("Content-Length: %d\r\n", len(r[4]))
		}
		if block += "\r\n"; r[0] == "response" {
			block += r[4]
		}
		fmt.Fprintf(&file, "WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\nWARC-Date: 2020-%sT00:00:00Z\r\nWARC-Payload-Digest: test:%x\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n",
			r[0], r[1], r[2], r[4], len(block), block)
	}
	request := must(http.NewRequestWithContext(l.t.Context(), http.MethodPost, l.cluster.URL+"/v1/imports?name=a.warc&collection="+collection, nil))
	request.Header.Set("Authorization", "Bearer "+l.token)
	request.Header.Set("Idempotency-Key", fmt.Sprintf("%x", sha256.Sum256([]byte(collection+file.String()))))
	var made api.Crawl
	localtest.Eventually(l.t, "the file is taken", func() bool {
		request.Body, request.ContentLength = io.NopCloser(strings.NewReader(file.String())), int64(file.Len())
		response := must(http.DefaultClient.Do(request))
		defer response.Body.Close()
		return response.StatusCode/100 == 2 && json.NewDecoder(response.Body).Decode(&made) == nil
	})
	return l.cluster.Await(l.t, made.ID)
}

func TestAVariantOfAURLNeverHidesItsOwnCapture(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", "https://a.test/story/", "01-01", "200 OK", "the article"},
		[5]string{"response", "http://a.test/story", "06-01", "301 Moved\r\nLocation: https://a.test/story/", ""},
		[5]string{"response", "https://a.test/watch?v=AbC", "01-01", "200 OK", "the film"},
		[5]string{"response", "https://a.test/watch?v=abc", "06-01", "200 OK", "another film"},
		[5]string{"response", "http://b.test/", "01-01", "301 Moved\r\nLocation: https://b.test/", ""},
		[5]string{"response", "https://b.test/", "01-01", "200 OK", "January"},
		[5]string{"response", "https://b.test/", "06-01", "200 OK", "June"})
	at := p + "/202006id_/"
	for url, want := range map[string]string{
		"https://a.test/story/": "the article", "https://www.a.test/story": "the article", "https://a.test/watch?v=AbC": "the film", "http://a.test/watch?v=AbC": "the film",
	} {
		get(t, 200, at+url).says(want, 1)
	}
	get(t, 302, p+"/https://a.test/story/").has("Location", p+"/20200101000000/https://a.test/story/")
	get(t, 200, get(t, 301, at+"http://a.test/story").Header.Get("Location")).says("the article", 1)
	get(t, 200, get(t, 301, at+"http://b.test/").Header.Get("Location")).says("June", 1)
}

func TestABlockReachesOtherSpellingsImportedRevisitsAndWhatALinkShows(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", "http://a.test/topic?t=5&sid=0123456789abcdef0123456789abcdef", "01-01", "200 OK", "session"},
		[5]string{"response", "http://a.test/court/ruling", "01-01", "200 OK", "tracking"},
		[5]string{"response", "http://a.test/old", "01-01", "200 OK", "libel"},
		[5]string{"revisit", "http://a.test/old", "06-01", "200 OK", "libel"},
		[5]string{"response", "http://a.test/cited", "01-01", "200 OK", "cited"},
		[5]string{"response", "http://a.test/spared", "01-01", "200 OK", "spared"})
	for _, block := range []api.BlockRequest{
		{URL: "http://a.test/topic?t=5"}, {URL: "http://a.test/court/?utm_source=mail", Match: "prefix"},
		{URL: "http://a.test/old", To: new("202002")}, {URL: p + "/20200101000000/http://a.test/cited"},
	} {
		must(l.CreateBlock(t.Context(), block))
	}
	get(t, 200, p+"/cdx?url=a.test/*").says("\n", 1).says("http://a.test/spared", 1)
	if _, err := l.CreateBlock(t.Context(), api.BlockRequest{URL: p + "/"}); client.StatusOf(err) != 422 {
		t.Errorf("a block of the collection's own front page: %v", err)
	}
}

func TestABlockReachesEachSpellingOfASpaceInAQuery(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	var records [][5]string
	for _, page := range []string{"a", "b", "c"} {
		for _, space := range []string{"+", "%20", "%2B"} {
			records = append(records, [5]string{"response", "http://a.test/" + page + "?name=John" + space + "Doe", "01-01", "200 OK", "private"})
		}
	}
	l.imported("news", append(records, [5]string{"response", "http://a.test/a?name=Jane+Doe", "01-01", "200 OK", "spared"})...)
	for _, url := range []string{"a?name=John%20Doe", "b?name=John+D*", "c?name=John%2BDoe"} {
		must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/" + url}))
	}
	get(t, 200, p+"/cdx?url=a.test/*").says("\n", 1).says("Jane+Doe", 1)
}

func TestABlockWithAWildcardInItsMiddleIsRefused(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	for _, url := range []string{"http://a.test/court/*.pdf", "http://a.test/*/ruling", "http://a.test/2020-*.pdf", "http://a.test/*smith*", "http://a.test/p?id=*&name=doe"} {
		if _, err := l.CreateBlock(t.Context(), api.BlockRequest{URL: url}); client.StatusOf(err) != 422 {
			t.Errorf("a block of %s: %v", url, err)
		}
		must(l.CreateBlock(t.Context(), api.BlockRequest{URL: url, Match: "exact"}))
	}
	for _, url := range []string{"http://a.test/1*abc.png", p + "/*/http://a.test/"} {
		must(l.CreateBlock(t.Context(), api.BlockRequest{URL: url}))
	}
}

func TestARedirectKeepsItsFragment(t *testing.T) {
	l := open(t)
	at := l.publish("news", api.AccessPublic) + "/20200101000000id_/"
	l.imported("news", [5]string{"response", "http://a.test/go", "01-01", "302 Found\r\nLocation: /app#/story/7", ""})
	get(t, 302, at+"http://a.test/go").has("Location", at+"http://a.test/app#/story/7")
}

func TestADownloadEndsWhenItsCrawlLeaves(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	saved := l.save("news", frontPage+"film")
	download := begin(t, p+"/2999id_/"+frontPage+"film")
	defer download.Body.Close()
	must(l.UpdateCrawl(t.Context(), saved.ID, api.CrawlPatch{Collection: api.Nullable[string]{Sent: true}}))
	localtest.Eventually(t, "the download is cut", func() bool {
		_, err := io.CopyN(io.Discard, download.Body, 32<<10)
		if err == io.EOF {
			t.Fatal("all of the film was served")
		}
		return err != nil
	})
}
