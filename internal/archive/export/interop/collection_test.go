package interop

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// The chosen pages are all revisits, and their embeds lie outside the chosen folder.
func TestOtherToolsReplayAPartOfACollection(t *testing.T) {
	t.Parallel()
	_, err := os.Stat(manualDir)
	jar := os.Getenv("FAIRSHARE_JWARC")
	need(t, err == nil && jar != "" && os.Getenv("FAIRSHARE_PYTOOLS") != "", "python3.11-doc, FAIRSHARE_JWARC and FAIRSHARE_PYTOOLS")
	server := httptest.NewServer(http.FileServerFS(os.DirFS(manualDir)))
	defer server.Close()
	cluster, dir := localtest.StartWith(t, "*="+server.Listener.Addr().String()), t.TempDir()
	library := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: cluster.Tenant(t, "library")}))
	must(library.CreateCollection(t.Context(), api.CollectionRequest{Name: "manuals"}))
	request := localtest.Hasty("http://manual.test/howto/", "http://manual.test/faq/")
	request.Scope.Kind = new(crawl.ScopePrefix)
	request.Collection, request.DedupAgainst = "manuals", crawl.DedupCollection
	var last api.Crawl
	for range 2 {
		last = cluster.Await(t, must(library.CreateCrawl(t.Context(), request)).ID)
	}

	for _, selection := range []api.Selection{{}, {Site: "manual.test/howto/", From: last.CreatedAt.Format(time.RFC3339)}} {
		var whole bytes.Buffer
		d := client.CollectionWACZ("manuals", selection)
		d.To, d.Began = &whole, func(tag string) { d.Tag = tag }
		size := must(library.Download(t.Context(), d))
		for _, d.Offset = range []int64{size / 3, size - 20_000} {
			var rest bytes.Buffer
			if d.To = &rest; must(library.Download(t.Context(), d)) != size || !bytes.Equal(rest.Bytes(), whole.Bytes()[d.Offset:]) {
				t.Errorf("the download of %+v differs from byte %d on", selection, d.Offset)
			}
		}
		must(0, os.WriteFile(filepath.Join(dir, "site.wacz"), whole.Bytes(), 0o644))
		run(t, python(t, dir, "wacz", "validate", "-f", "site.wacz"))
	}
	replay(t, dir)
	warcs := must(filepath.Glob(filepath.Join(dir, "collections/manual/archive/*")))
	if len(warcs) != 1 {
		t.Fatal("pywb has unpacked", warcs)
	}
	run(t, exec.Command("java", "-jar", jar, "validate", warcs[0]))
}
