package interop

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// The third crawl of a real site has its originals in the first, and those of a few odd pages in the second.
func TestOtherToolsReplayADeduplicatedCrawlWithItsOriginals(t *testing.T) {
	t.Parallel()
	_, err := os.Stat(manualDir)
	jar := os.Getenv("FAIRSHARE_JWARC")
	need(t, err == nil && jar != "" && os.Getenv("FAIRSHARE_PYTOOLS") != "", "python3.11-doc, FAIRSHARE_JWARC and FAIRSHARE_PYTOOLS")
	var week atomic.Int32
	site := http.NewServeMux()
	site.Handle("manual.test/", http.FileServerFS(os.DirFS(manualDir)))
	site.HandleFunc("odd.test/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/plain")
		switch path, week := r.URL.Path, week.Load(); {
		case path == "/moved":
			w.Header().Set("Location", []string{"/changed", "/changed", "/chunked"}[week])
			w.WriteHeader(http.StatusFound)
			return
		case path == "/changed" && week == 0:
			fmt.Fprint(w, "an earlier ")
		case path == "/chunked", path == "/once-chunked" && week < 2:
			w.(http.Flusher).Flush()
		}
		fmt.Fprint(w, "page at ", r.URL.Path)
	})
	server := httptest.NewServer(site)
	cluster, dir := localtest.StartWith(t, "*="+server.Listener.Addr().String()), t.TempDir()
	token := cluster.Tenant(t, "library")
	library := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token}))
	request := localtest.Hasty("http://manual.test/", "http://odd.test/moved", "http://odd.test/changed", "http://odd.test/chunked", "http://odd.test/once-chunked")
	var crawls []api.Crawl
	for ; week.Load() < 3; week.Add(1) {
		done := cluster.Await(t, must(library.CreateCrawl(t.Context(), request)).ID)
		crawls, request.DedupAgainst = append(crawls, done), done.ID
	}
	server.Close()
	last := crawls[2]
	t.Logf("%d URLs took %d bytes, and then %d", last.Progress.Saved, crawls[0].Progress.Bytes, last.Progress.Bytes)
	if total := must(library.Report(t.Context(), last.ID, 1, nil)).Total; total.Revisits != total.Saved-1 || total.Saved != crawls[0].Progress.Saved {
		t.Errorf("all pages but one are as they were, and the report says %+v", total)
	}

	for _, originals := range []bool{false, true} {
		for format, name := range map[string]string{"warc": last.ID + ".warc.gz", "wacz": "site.wacz", "cdxj": "index.cdxj"} {
			var data bytes.Buffer
			must(library.Download(t.Context(), client.Download{Crawl: last.ID, Format: format, Originals: originals, To: &data}))
			must(0, os.WriteFile(filepath.Join(dir, name), data.Bytes(), 0o644))
		}
		run(t, exec.Command("java", "-jar", jar, "validate", filepath.Join(dir, last.ID+".warc.gz")))
		compareIndexes(t, dir, last)
	}
	replay(t, dir)

	address := strings.Replace(cluster.URL, "//", "//anyone:"+must(library.ReadToken(t.Context(), last.ID)).Token+"@", 1) + "/v1/crawls/" + last.ID
	config := fmt.Sprintf("collections:\n  remote:\n    index: cdx+%s/cdx\n    archive_paths: %s/warc?name=\n", address, address)
	must(0, os.WriteFile(filepath.Join(dir, "config.yaml"), []byte(config), 0o644))
	pywb := startPywb(t, dir)
	for _, collection := range []string{"manual", "remote"} {
		for path, want := range map[string]string{"/moved": "/chunked", "/changed": "/changed", "/once-chunked": "/once-chunked"} {
			if status, body := get(pywb + "/" + collection + "/mp_/http://odd.test" + path); string(body) != "page at "+want {
				t.Errorf("%s in %s: status %d, %.2000q", path, collection, status, body)
			}
		}
	}
}
