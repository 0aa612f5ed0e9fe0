package capture

import (
	"bytes"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

// manualDir is Debian's python3.11-doc: a real site of about 550 files.
const manualDir = "/usr/share/doc/python3.11/html"

func manual(t testing.TB) fs.FS {
	_, err := os.Stat(manualDir)
	needTool(t, err == nil, "python3.11-doc")
	return os.DirFS(manualDir)
}

// requestsOf returns what a crawler asks the manual for.
func requestsOf(t *testing.T, crawler func(seed string)) map[string]bool {
	var mu sync.Mutex
	asked := map[string]bool{}
	files := http.FileServerFS(manual(t))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		asked[r.RequestURI] = true
		mu.Unlock()
		files.ServeHTTP(w, r)
	}))
	crawler(server.URL + "/")
	server.Close()
	return asked
}

func TestTheManualYieldsAllThatWgetFinds(t *testing.T) {
	long.AndWithRace(t)
	_, err := exec.LookPath("wget")
	needTool(t, err == nil, "wget")
	theirs := requestsOf(t, func(seed string) {
		// It exits with 8 for the manual's broken link; the count below shows that it ran.
		exec.Command("wget", "-q", "-r", "-l", "inf", "-p", "-e", "robots=off", "--no-proxy", "-P", t.TempDir(), seed).Run()
	})
	ours := requestsOf(t, func(seed string) { crawlLoopback(t, seed) })
	if len(theirs) < 500 || !maps.Equal(ours, theirs) {
		both := maps.Clone(ours)
		maps.Copy(both, theirs)
		maps.DeleteFunc(both, func(uri string, _ bool) bool { return ours[uri] == theirs[uri] })
		t.Errorf("we found %d and wget %d; only one found %q", len(ours), len(theirs), slices.Sorted(maps.Keys(both)))
	}
}

func crawlLoopback(t *testing.T, seed string) {
	client, err := fetch.NewClient(fetch.Config{AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	scope, seen := hostScope(t, seed), map[string]bool{seed: true}
	for queue := []crawl.Entry{{URL: seed}}; len(queue) > 0; queue = queue[1:] {
		x, err := client.Do(t.Context(), fetch.Request{URL: queue[0].URL})
		if err != nil {
			t.Fatal(err)
		}
		found, err := Page(new(bytes.Buffer), x, Provenance{Entry: queue[0]}, scope)
		if x.Close(); err != nil {
			t.Fatal(err)
		}
		for url, hop := range found.Links.All() {
			if !seen[string(url)] && bytes.HasPrefix(url, []byte(seed)) { // No embed may lead off this machine.
				seen[string(url)] = true
				queue = append(queue, queue[0].Child(string(url), hop))
			}
		}
	}
}
