package interop

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// A posting site answers each request with its path and its body.
type posting struct {
	calls [][3]string // path, type and body
	mu    sync.Mutex
	got   map[string]int
}

func (s *posting) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/" {
		fmt.Fprintf(w, `<!DOCTYPE html><img src="/empty"><script>for (const [url, type, body] of %s) fetch(url, {method: "POST", headers: {"Content-Type": type}, body})</script>`, must(json.Marshal(s.calls)))
	} else if r.URL.Path == "/empty" {
		w.Header().Set("Location", "/")
		w.WriteHeader(http.StatusFound)
	} else if r.Method == http.MethodPost {
		request := r.RequestURI + string(must(io.ReadAll(r.Body)))
		w.Header().Set("Content-Type", "application/octet-stream")
		fmt.Fprint(w, request)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.got[request]++
	}
}

func TestPywbFindsEachPostsOwnAnswerInADeduplicatedCrawl(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	jar := os.Getenv("FAIRSHARE_JWARC")
	need(t, jar != "" && os.Getenv("FAIRSHARE_PYTOOLS") != "", "FAIRSHARE_JWARC and FAIRSHARE_PYTOOLS")
	site := &posting{got: map[string]int{}}
	for _, n := range []string{"1", "2"} {
		site.calls = append(site.calls, [][3]string{
			{"/graphql", "application/json", `{"variables": {"id": ` + n + `, "a": [true, null, "", "é~*"]}, "query": "query A($id: ID!) {\n a }"}`},
			{"/graphql", "application/json", `[{"variables": {"id": ` + n + `}, "query": "{` + strings.Repeat(" field", 1000) + `}"}]`},
			{"/ajax?v=1", "application/x-www-form-urlencoded", "action=load_more&page=" + n + "&q=gr%C3%BC%C3%9Fe+%26+100%25"},
			{"/_msearch", "application/x-ndjson", "{}\n{\"size\": " + n + "}\n"},
			{"/list?page=" + n, "text/plain", ""},
		}...)
	}
	server := httptest.NewServer(site)
	cluster, dir := localtest.StartRendering(t, "*="+server.Listener.Addr().String()), t.TempDir()
	library := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: cluster.Tenant(t, "library")}))
	request := localtest.Hasty("http://app.test/")
	request.DedupAgainst = cluster.Await(t, must(library.CreateCrawl(t.Context(), request)).ID).ID
	last := cluster.Await(t, must(library.CreateCrawl(t.Context(), request)).ID)
	if total := must(library.Report(t.Context(), last.ID, 1, nil)).Total; total.Saved != int64(2+len(site.calls)) || total.Revisits != 1 {
		t.Errorf("only the page should be a revisit, and the report says %+v", total)
	}
	server.Close()
	for format, name := range map[string]string{"warc": "site.warc.gz", "wacz": "site.wacz", "cdxj": "index.cdxj"} {
		var data bytes.Buffer
		must(library.Download(t.Context(), client.Download{Crawl: last.ID, Format: format, Originals: true, To: &data}))
		must(0, os.WriteFile(filepath.Join(dir, name), data.Bytes(), 0o644))
	}
	run(t, exec.Command("java", "-jar", jar, "validate", filepath.Join(dir, "site.warc.gz")))
	run(t, python(t, dir, "wb-manager", "init", "ours"))
	run(t, python(t, dir, "wb-manager", "add", "--unpack-wacz", "ours", "site.wacz"))
	run(t, python(t, dir, "wb-manager", "init", "theirs"))
	run(t, python(t, dir, "wb-manager", "add", "theirs", "site.warc.gz"))
	keysOf := func(file string) (keys []string) {
		for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(dir, file))))) {
			keys = append(keys, strings.Fields(line)[0])
		}
		return keys
	}
	if ours, theirs := keysOf("index.cdxj"), keysOf("collections/theirs/indexes/index.cdxj"); !slices.Equal(ours, theirs) {
		t.Errorf("our keys are\n%.100q\nand pywb's\n%.100q", ours, theirs)
	}

	address := strings.Replace(cluster.URL, "//", "//anyone:"+must(library.ReadToken(t.Context(), last.ID)).Token+"@", 1) + "/v1/crawls/" + last.ID
	config := fmt.Sprintf("collections:\n  remote:\n    index: cdx+%s/cdx?request={alt_url}\n    archive_paths: %s/warc?name=\n", address, address)
	must(0, os.WriteFile(filepath.Join(dir, "config.yaml"), []byte(config), 0o644))
	pywb := startPywb(t, dir)
	if _, page := get(pywb + "/remote/2100id_/http://app.test/"); !bytes.Contains(page, []byte("fetch(")) {
		t.Errorf("the page replays as %.200q", page)
	}
	for _, c := range site.calls {
		if n := site.got[c[0]+c[2]]; n != 2 {
			t.Errorf("two crawls sent %.80q %d times", c, n)
		}
		for _, collection := range []string{"ours", "theirs", "remote"} {
			answer := must(http.Post(pywb+"/"+collection+"/2100id_/http://app.test"+c[0], c[1], strings.NewReader(c[2])))
			if body := must(io.ReadAll(answer.Body)); string(body) != c[0]+c[2] {
				t.Errorf("%.60q in %s: status %d, %.60q", c, collection, answer.StatusCode, body)
			}
			answer.Body.Close()
		}
	}
}
