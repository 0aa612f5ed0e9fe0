package interop

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// A record of HTTP/2 may have neither a length nor chunks. The second crawl has revisits of the first.
func TestOtherToolsAcceptAndReplayRecordsOfHTTP2(t *testing.T) {
	t.Parallel()
	jar := os.Getenv("FAIRSHARE_JWARC")
	need(t, jar != "" && os.Getenv("FAIRSHARE_PYTOOLS") != "", "FAIRSHARE_JWARC and FAIRSHARE_PYTOOLS")
	noise := make([]byte, 9<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	files := map[string]string{
		"/length": "It has a length.", "/endless": "It has none.", "/gzip": strings.Repeat("It is packed. ", 500), "/empty": "", "/large": string(noise),
		"/trailers": "More follows.", "/hints": "More came before.", "/cookies": "It sets many.", "/like-chunks": "5\r\nhello\r\n0\r\n\r\n",
	}
	site := httptest.NewUnstartedServer(awkwardSite(files))
	site.EnableHTTP2, site.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	site.StartTLS()
	defer site.Close()
	cluster, dir := localtest.StartWith(t, "*="+site.Listener.Addr().String()), t.TempDir()
	open := api.CollectionRequest{Name: "news", CollectionPatch: api.CollectionPatch{Access: new(api.AccessPublic)}}
	public := *must(cluster.Operator.CreateCollection(t.Context(), open)).PublicURL
	request := localtest.Hasty("https://news.test/")
	request.Collection = "news"

	run(t, python(t, dir, "wb-manager", "init", "news"))
	for round := range 2 {
		done := cluster.Finished(t, request)
		request.DedupAgainst = done.ID
		for format, name := range map[string]string{"warc": done.ID + ".warc.gz", "cdxj": "index.cdxj"} {
			var data bytes.Buffer
			must(cluster.Operator.Download(t.Context(), client.Download{Crawl: done.ID, Format: format, To: &data}))
			must(0, os.WriteFile(filepath.Join(dir, name), data.Bytes(), 0o644))
		}
		warc := filepath.Join(dir, done.ID+".warc.gz")
		run(t, exec.Command("java", "-jar", jar, "validate", warc))
		run(t, python(t, dir, "warcio", "check", warc))
		compareIndexes(t, dir, done)
		run(t, python(t, dir, "wb-manager", "add", "news", warc))

		records := run(t, python(t, dir, "warcio", "index", "-f", "warc-type,warc-protocol", warc))
		kind := []string{"response", "revisit"}[round]
		if n := strings.Count(records, `"`+kind+`", "warc-protocol": "h2"`); n < len(files)-1 || strings.Contains(records, "http/1") {
			t.Errorf("crawl %d has these records:\n%s", round, records)
		}
	}
	site.Close()

	want := maps.Clone(files)
	want["/moved"] = files["/length"]
	for _, replay := range []string{startPywb(t, dir) + "/news", public} {
		for _, stamp := range []string{"1999", "2999"} {
			for path, content := range want {
				if status, body := get(replay + "/" + stamp + "id_/https://news.test" + path); status != http.StatusOK || string(body) != content {
					t.Errorf("%s at %s in %s: status %d, %.100q", path, stamp, replay, status, body)
				}
			}
		}
	}
}

// awkwardSite sends each file in the way that its path names.
func awkwardSite(files map[string]string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		content, exists := files[r.URL.Path]
		w.Header().Set("Content-Type", "text/plain")
		switch r.URL.Path {
		case "/":
			w.Header().Set("Content-Type", "text/html")
			content, exists = `<a href="/moved"></a><a href="/missing"></a>`, true
			for path := range files {
				content += fmt.Sprintf(`<a href="%s"></a>`, path)
			}
		case "/moved":
			http.Redirect(w, r, "/length", http.StatusMovedPermanently)
			return
		case "/length":
			w.Header().Set("Content-Length", fmt.Sprint(len(content)))
		case "/gzip":
			var packed strings.Builder
			packer := gzip.NewWriter(&packed)
			io.WriteString(packer, content)
			packer.Close()
			w.Header().Set("Content-Encoding", "gzip")
			content = packed.String()
		case "/trailers":
			defer w.Header().Set(http.TrailerPrefix+"Checksum", "1")
		case "/hints":
			w.WriteHeader(http.StatusEarlyHints)
		case "/cookies":
			for i := range 40 {
				w.Header().Add("Set-Cookie", fmt.Sprintf("c%d=%d", i, i))
			}
		}
		if !exists {
			w.WriteHeader(http.StatusNotFound)
		}
		w.(http.Flusher).Flush() // so that no length is added
		io.WriteString(w, content)
	}
}
