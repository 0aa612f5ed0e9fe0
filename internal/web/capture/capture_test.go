package capture

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/growth"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/robots"
)

const pageURL = "http://site.test/dir/page.html"

func pageProvenance() Provenance { return Provenance{Entry: crawl.Entry{URL: pageURL}, Lease: "p7/3"} }

// fetchFrom fetches req from a site that sends response and hangs up.
func fetchFrom(t testing.TB, req fetch.Request, response string) (*fetch.Exchange, error) {
	client, err := fetch.NewClient(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			// The request is read as lines, since net/http refuses some URLs that browsers send.
			for lines := bufio.NewScanner(theirs); lines.Scan() && lines.Text() != ""; {
			}
			io.WriteString(theirs, response)
		}()
		return ours, nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	req.UserAgent = "fairshare crawl/1"
	x, err := client.Do(t.Context(), req)
	if err == nil {
		t.Cleanup(x.Close)
	}
	return x, err
}

func exchange(t testing.TB, response string) *fetch.Exchange {
	t.Helper()
	x, err := fetchFrom(t, fetch.Request{URL: pageURL}, response)
	if err != nil {
		t.Fatal(err)
	}
	return x
}

func respond(status int, body string, fields ...string) string {
	fields = append(fields, fmt.Sprint("Content-Length: ", len(body)))
	return fmt.Sprintf("HTTP/1.1 %d %s\r\n%s\r\n\r\n%s", status, http.StatusText(status), strings.Join(fields, "\r\n"), body)
}

const (
	isHTML = "Content-Type: text/html"
	isGzip = "Content-Encoding: gzip"
)

func gzipped(text string) string {
	var out strings.Builder
	w := gzip.NewWriter(&out)
	io.WriteString(w, text)
	w.Close()
	return out.String()
}

func hostScope(t testing.TB, seed string) *crawl.Scope {
	scope, err := crawl.NewScope(crawl.DefaultSpec().Scope, []string{seed})
	if err != nil {
		t.Fatal(err)
	}
	return scope
}

func search(t *testing.T, response string) (found []string, skips map[crawl.Skip]int64) {
	t.Helper()
	result, err := Page(io.Discard, exchange(t, response), pageProvenance(), hostScope(t, pageURL))
	if err != nil {
		t.Fatal(err)
	}
	for url, hop := range result.Links.All() {
		found = append(found, fmt.Sprintf("%c %s", hop, url))
	}
	return found, result.Skips
}

func TestPageAdmitsEachLinkInScopeOnceAndCountsTheRest(t *testing.T) {
	const page = `<a href=a></a><a href=a#again></a><a href=#top></a><img src=a><a href=//other.test/></a>
		<a href=//other.test/></a><img src=//other.test/i.png><a href=/x/x/x/x></a><a href=mailto:a@b></a>`
	want := []string{"L http://site.test/dir/a", "E http://site.test/dir/a", "E http://other.test/i.png"}
	for _, response := range []string{respond(200, page, isHTML), respond(404, gzipped(page), isHTML, isGzip)} {
		found, skips := search(t, response)
		if !slices.Equal(found, want) || !maps.Equal(skips, map[crawl.Skip]int64{crawl.SkipScope: 2, crawl.SkipRepeats: 1}) {
			t.Errorf("found %q, skipped %v", found, skips)
		}
	}
}

func TestOnlyARedirectsLocationIsFollowed(t *testing.T) {
	for status, want := range map[int][]string{
		301: {"R http://new.test/caf%E9"},
		308: {"R http://new.test/caf%E9"},
		201: {"L http://site.test/dir/body"},
		304: nil,
	} {
		if found, _ := search(t, respond(status, "<a href=body>", isHTML, "Location: //NEW.test/caf\xe9#part")); !slices.Equal(found, want) {
			t.Errorf("%d: found %q, want %q", status, found, want)
		}
	}
}

func TestPageWithAMillionLinks(t *testing.T) {
	var page strings.Builder
	for i := range 1_000_000 {
		fmt.Fprintf(&page, "<a href=%d>", i)
	}
	found, skips := search(t, respond(200, page.String(), isHTML))
	if len(found) != 1_000_000 || found[999_999] != "L http://site.test/dir/999999" || skips != nil {
		t.Errorf("found %d, skipped %v", len(found), skips)
	}
}

func TestLinksBeyondAPagesAllowanceAreCounted(t *testing.T) {
	const pairs = 20_000
	var page strings.Builder
	fmt.Fprintf(&page, "<base href=/%s/>", strings.Repeat("d", 2000))
	for i := range pairs { // Alternating defeats the sharing of prefixes.
		fmt.Fprintf(&page, "<a href=%d><a href=/%d>", i, i)
	}
	found, err := Page(io.Discard, exchange(t, respond(200, page.String(), isHTML)), pageProvenance(), hostScope(t, pageURL))
	admitted := int64(0)
	for range found.Links.All() {
		admitted++
	}
	if skipped := found.Skips[crawl.SkipPageLinks]; err != nil || len(found.Links) > maxLinksBytes || skipped == 0 || admitted+skipped != 2*pairs {
		t.Errorf("%d links in %d bytes, %d skipped, error %v", admitted, len(found.Links), skipped, err)
	}
}

func TestABombIsHeavyAndOnlyItsStartIsSearched(t *testing.T) {
	// 256 MiB, whose last member says that it is tiny.
	filler := gzipped(strings.Repeat(" ", 1<<20))
	bomb := gzipped("<a href=first>") + strings.Repeat(filler, links.MaxBytes>>20-1) + gzipped("<a href=last>") +
		strings.Repeat(filler, 241) + gzipped("<a href=beyond>")
	response := respond(200, bomb, isHTML, isGzip)
	if x := exchange(t, response); x.Size() > fetch.MemoryBytes || !Heavy(x) {
		t.Errorf("%d bytes, heavy: %v", x.Size(), Heavy(x))
	}
	allocated := growth.Meter()
	found, _ := search(t, response)
	if want := []string{"L http://site.test/dir/first", "L http://site.test/dir/last"}; !slices.Equal(found, want) {
		t.Errorf("found %q", found)
	}
	if bytes := allocated(); bytes > 5*links.MaxBytes {
		t.Errorf("allocated %d MiB", bytes>>20)
	}
}

func TestOrdinaryPagesAreNotHeavy(t *testing.T) {
	page := strings.Repeat("<p>text", 20_000)
	for _, c := range []struct {
		response string
		heavy    bool
	}{
		{respond(200, page, isHTML), false},
		{respond(200, gzipped(page), isHTML, isGzip), false},
		{respond(200, "not searched", "Content-Type: image/png", "Content-Encoding: br"), false},
		{respond(200, "searched", isHTML, "Content-Encoding: br"), true},
		{respond(200, strings.Repeat(page, 4), "Content-Type: image/png"), true},
	} {
		if got := Heavy(exchange(t, c.response)); got != c.heavy {
			t.Errorf("%.80q: heavy is %v", c.response, got)
		}
	}
}

func TestRobotsReadsEachKindOfAnswer(t *testing.T) {
	const rules = "User-agent: *\nDisallow: /private\n"
	padding := "#" + strings.Repeat(" ", robots.MaxBytes-len(rules)-len("#\nDisallow: /p")) + "\n"
	for name, c := range map[string]struct{ response, want string }{
		"found":           {respond(200, rules), "public"},
		"compressed":      {respond(200, gzipped(rules), isGzip), "public"},
		"cut in a rule":   {strings.TrimSuffix(respond(200, rules+"Disallow: /pictures"), "ictures"), "public"},
		"too long":        {respond(200, rules+padding+"Disallow: /pictures\nDisallow: /\n"), "public"},
		"moved":           {respond(301, "", "Location: /r.txt"), "http://site.test/r.txt"},
		"moved nowhere":   {respond(302, rules, "Location: ftp://site.test/"), "public private"},
		"missing":         {respond(404, rules), "public private"},
		"forbidden":       {respond(403, rules), "public private"},
		"server in error": {respond(500, rules), ""},
	} {
		var out bytes.Buffer
		file, err := Robots(&out, exchange(t, c.response), pageProvenance())
		if err != nil {
			t.Fatal(err)
		}
		got := file.Redirect
		if file.Rules != nil {
			got += strings.Join(slices.DeleteFunc([]string{"public", "private"}, func(path string) bool {
				return !file.Rules.Allows("/" + path)
			}), " ")
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
		if records := readRecords(t, out.Bytes()); records[1].fields.Get("Fairshare-Robots") != "true" {
			t.Errorf("%s: the response is not marked", name)
		}
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, io.ErrShortWrite }

func TestWriteErrorsAreReportedAndDoNotLinger(t *testing.T) {
	x := exchange(t, respond(200, "text"))
	_, pageErr := Page(fullDisk{}, x, pageProvenance(), hostScope(t, pageURL))
	_, robotsErr := Robots(fullDisk{}, x, pageProvenance())
	_, failureErr := Failure(fullDisk{}, pageProvenance(), crawl.FailFetch, "", time.Now())
	for _, err := range []error{pageErr, robotsErr, failureErr} {
		if !errors.Is(err, io.ErrShortWrite) {
			t.Errorf("got %v", err)
		}
	}
	var out bytes.Buffer
	if _, err := Page(&out, x, pageProvenance(), hostScope(t, pageURL)); err != nil || len(readRecords(t, out.Bytes())) != 2 {
		t.Errorf("afterwards: %v", err)
	}
}

func FuzzAnyResponseCanBeCaptured(f *testing.F) {
	for _, c := range awkwardCases() {
		if len(c.response) < 4096 {
			f.Add(c.response)
		}
	}
	f.Fuzz(func(t *testing.T, response string) {
		x, err := fetchFrom(t, fetch.Request{URL: pageURL}, response)
		if err != nil {
			return
		}
		Heavy(x)
		if _, err := Page(io.Discard, x, pageProvenance(), hostScope(t, pageURL)); err != nil {
			t.Error(err)
		}
		if file, err := Robots(io.Discard, x, pageProvenance()); err != nil || (file.Rules == nil) == (file.Redirect == "") {
			t.Error(file, err)
		}
	})
}

func TestListsAndPDFsAreKnownByTheirFirstBytes(t *testing.T) {
	const link = "http://site.test/found"
	for _, body := range []string{gzipped("<urlset><url><loc>" + link + "</loc>"), gzipped(link), "%PDF-1.4\n1 0 obj <</URI(" + link + ")>> endobj"} {
		if found, _ := search(t, respond(200, body, "Content-Type: application/octet-stream")); len(found) != 1 {
			t.Errorf("in %q it found %q", body, found)
		}
	}
}
