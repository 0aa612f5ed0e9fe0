package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestACollectionCanBeKeptFromTheCommandLine(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	prints := func(pattern, line string) {
		t.Helper()
		if out, _ := sh.run(0, strings.Fields(line)...); !regexp.MustCompile("(?s)" + pattern).MatchString(out) {
			t.Errorf("%s printed\n%s", line, out)
		}
	}
	prints(`subject +Floods; Votes`, "collection create news --metadata subject=Floods --metadata subject=Votes --metadata rights=CC0")
	prints(`title +Daily.*creator +Ann\nsubject +Floods; Votes\n$`, "collection set news --title Daily --metadata creator=Ann --metadata rights=")
	id := cluster.Finished(t, localtest.Hasty(localtest.Seed("a.test", 3))).ID
	prints(`^TIME[^\n]*\n$`, "collection captures news a.test/*")
	prints(`collection +news\nsubject +Rain`, "set "+id+" --collection news --metadata subject=Rain")
	prints(id, "list --collection news")
	prints(`news +operator +private +1 `, "collection list")
	prints(`200 +text/html +`+id+` +http://a.test/3/3\n.*/3/2\nThere may be more`, "collection captures news a.test/3/* -n 2")
	prints(`^TIME[^\n]*\n[^\n]*http://a.test/3/2\n$`, "collection pages news 3/2")
	prints(`^http://\S+/\.link/[\w.-]+/http://a.test/3/2\n$`, "collection replay-link news http://a.test/3/2")
	prints(`^http://\S+/\.sign-in/[\w.-]+\n$`, "collection replay-link news --signed-in")
	prints(`It covers 1 capture, such as:\n +http://a.test/3/1\n$`, "block create a.test/3/1")
	prints(`It covers no capture`, "block create a.test/4/1")
	prints("link", "collection set news --access unlisted")
	prints(`/news/\d{23}/http://a.test/3/2\n`, "collection captures news a.test/3/2")
	text := filepath.Join(t.TempDir(), "a.jsonl")
	sh.run(0, "download", id, "-o", text)
	if lines, _ := os.ReadFile(text); strings.Count(string(lines), `"text": `) != 3 {
		t.Errorf("the text is %s", lines)
	}
	sh.run(2, "collection", "create", "bad", "--metadata", "colour=red")
	prints("deleted", "collection delete news")
	sh.run(4, "collection", "show", "news")
}

func TestTheLinkToAPostsCaptureGivesThatCapture(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	var records strings.Builder
	want := []string{"the answer to ", "the answer to page=2", "the answer to q=books+on+c%23&page=3"}
	for i, answer := range want {
		request := "GET /list HTTP/1.1\r\n\r\n"
		if form := strings.TrimPrefix(answer, want[0]); form != "" {
			request = fmt.Sprintf("POST /list HTTP/1.1\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%s", len(form), form)
		}
		const record = "WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: http://a.test/list\r\nWARC-Date: 2020-01-01T00:00:00Z\r\n%s\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n"
		response := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(answer), answer)
		fmt.Fprintf(&records, record, "response", fmt.Sprintf("WARC-Record-ID: <urn:test:%d>", i), len(response), response)
		fmt.Fprintf(&records, record, "request", fmt.Sprintf("WARC-Concurrent-To: <urn:test:%d>", i), len(request), request)
	}
	file := filepath.Join(t.TempDir(), "list.warc")
	if err := os.WriteFile(file, []byte(records.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	sh.run(0, "collection", "create", "shop", "--access", "public")
	sh.run(0, "import", file, "--collection", "shop")

	var links, got []string
	localtest.Eventually(t, "the captures are listed", func() bool {
		out, _ := sh.run(0, "collection", "captures", "shop", "a.test/list*")
		links = regexp.MustCompile(`http://\S+`).FindAllString(out, -1)
		return len(links) == len(want)
	})
	for _, link := range links {
		response, err := http.Get(link)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		got = append(got, string(body))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("%q give %.60q", links, got)
	}
}
