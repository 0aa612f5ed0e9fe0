package interop

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// importInto imports a file into the collection "news", and checks that it comes back as it was.
func importInto(t *testing.T, cluster *localtest.Cluster, path string) api.Crawl {
	t.Helper()
	data := must(os.ReadFile(path))
	done := cluster.Await(t, must(cluster.Operator.ImportFile(t.Context(), "news", filepath.Base(path), path, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), func(int64) {})).ID)
	var back bytes.Buffer
	download := client.ImportedFile(done.ID, 0)
	download.To = &back
	must(cluster.Operator.Download(t.Context(), download))
	if len(done.Warnings) > 0 || !bytes.Equal(back.Bytes(), data) {
		t.Errorf("%s: %d of %d bytes came back, with the warnings %v", path, back.Len(), len(data), done.Warnings)
	}
	return done
}

// Heritrix 3.13.0 wrote the files in testdata, in two crawls. The second has revisits by digest, of the same URL and of another, and one by a 304.
func TestArchivesOfWgetPyWACZAndHeritrixAreImportedAndReplay(t *testing.T) {
	t.Parallel()
	_, err := exec.LookPath("wget")
	need(t, err == nil && os.Getenv("FAIRSHARE_PYTOOLS") != "", "wget and FAIRSHARE_PYTOOLS")
	var edition atomic.Int64
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Edition", fmt.Sprint(edition.Load()))
		if r.URL.Path == "/" {
			fmt.Fprintf(w, `<html><title>Gazette</title><a href="/story">Edition %d</a>`, edition.Load())
			return
		}
		io.WriteString(w, "<html>All about ")
		w.(http.Flusher).Flush()
		io.WriteString(w, r.URL.Path)
	}))
	defer site.Close()
	cluster, dir := localtest.Start(t), t.TempDir()
	wget := func(args ...string) {
		edition.Add(1)
		cmd := exec.Command("wget", append(args, "--no-config", "--no-proxy", "-q", "-r", "--delete-after", site.URL+"/")...)
		cmd.Dir = dir
		run(t, cmd)
		ended := time.Now()
		localtest.Eventually(t, "the second is over", func() bool { return time.Since(ended.Truncate(time.Second)) > 1100*time.Millisecond })
	}
	wget("--warc-file=first", "--warc-cdx")
	wget("--warc-file=second", "--warc-dedup=first.cdx", "--no-warc-compression")
	run(t, python(t, dir, "wacz", "create", "-o", "first.wacz", "-f", "first.warc.gz"))
	if !bytes.Contains(must(os.ReadFile(filepath.Join(dir, "second.warc"))), []byte("WARC-Type: revisit")) {
		t.Fatal("Wget wrote no revisit")
	}

	open := api.CollectionRequest{Name: "news", CollectionPatch: api.CollectionPatch{Access: new(api.AccessPublic)}}
	p := *must(cluster.Operator.CreateCollection(t.Context(), open)).PublicURL
	// The revisits come before their originals.
	for _, path := range []string{filepath.Join(dir, "second.warc"), filepath.Join(dir, "first.wacz"), "testdata/heritrix-2.warc.gz", "testdata/heritrix-1.warc.gz"} {
		importInto(t, cluster, path)
	}
	must(0, os.WriteFile(filepath.Join(dir, "config.yaml"), fmt.Appendf(nil, `collections: {news: "cdx+%s/cdx"}`, p), 0o644))
	for _, archive := range []string{p, startPywb(t, dir) + "/news"} {
		for link, want := range map[string]string{
			"/2000id_/" + site.URL + "/":            "Edition 1",
			"/2999id_/" + site.URL + "/":            "Edition 2",
			"/2999id_/" + site.URL + "/story":       "<html>All about /story",
			"/2000id_/http://127.0.0.1:8123/":       "Edition 1",
			"/2999id_/http://127.0.0.1:8123/":       "Edition 2",
			"/2999id_/http://127.0.0.1:8123/story":  "<html>A story in chunks",
			"/2999id_/http://127.0.0.1:8123/copy":   "<html>Not modified since",
			"/2999id_/http://127.0.0.1:8123/tagged": "<html>Not modified since",
		} {
			if status, body := get(archive + link); status != http.StatusOK || !bytes.Contains(body, []byte(want)) {
				t.Errorf("%s: status %d, %.200s", archive+link, status, body)
			}
		}
	}
	revisit := must(http.Head(p + "/2999id_/" + site.URL + "/story"))
	if got := revisit.Header.Get("X-Archive-Orig-Edition"); got != "2" {
		t.Errorf("the revisit has the head of edition %q", got)
	}
}
