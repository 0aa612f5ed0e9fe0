package interop

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// findMementos prints what Los Alamos' client finds for a time, and the mementos that it reads from the TimeMap.
const findMementos = `
import datetime, requests, sys
from memento_client import MementoClient
gate, memento = sys.argv[1:]
found = MementoClient(gate, check_native_timegate=False).get_memento_info(memento, datetime.datetime(1999, 1, 1))
print(found["original_uri"], *(found["mementos"][which]["uri"][0] for which in ("closest", "first", "last")))
links = MementoClient.parse_link_header(requests.get(requests.head(memento).links["timemap"]["url"]).text)
print(*(url for url, link in links.items() if "memento" in link["rel"]))
`

func TestPywbAndAMementoClientNeedOnlyACollectionsPublicURL(t *testing.T) {
	t.Parallel()
	need(t, os.Getenv("FAIRSHARE_PYTOOLS") != "", "FAIRSHARE_PYTOOLS=$(scripts/pytools.sh)")
	var edition atomic.Int64
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/":
			fmt.Fprintf(w, `<html><a href="/moved">Edition %d</a> <a href="/court">court</a><script>
				for (const query of ["{ sports }", "{ weather }"]) fetch("/graphql", {method: "POST", headers: {"Content-Type": "application/json"}, body: JSON.stringify({query})})
			</script>`, edition.Load())
		case "/graphql":
			io.Copy(w, r.Body)
		case "/moved":
			http.Redirect(w, r, "/Story?b=1&a=%2F", http.StatusFound)
		default:
			io.WriteString(w, "<html>All about "+r.URL.Path)
		}
	}))
	defer site.Close()
	cluster, dir := localtest.StartRendering(t, "*="+site.Listener.Addr().String()), t.TempDir()
	open := api.CollectionRequest{Name: "news", CollectionPatch: api.CollectionPatch{Access: new(api.AccessPublic)}}
	p := *must(cluster.Operator.CreateCollection(t.Context(), open)).PublicURL
	request := localtest.Hasty("http://news.test/")
	request.Collection = "news"
	var stamps, links []string
	for range 2 {
		edition.Add(1)
		request.DedupAgainst = cluster.Finished(t, request).ID
		stamp := must(cluster.Operator.CapturesOf(t.Context(), request.DedupAgainst, "http://news.test/"))[0].Timestamp
		stamps, links = append(stamps, stamp), append(links, p+"/"+stamp+"/http://news.test/")
		localtest.Eventually(t, "the second is over", func() bool { return time.Now().UTC().Format("20060102150405") > stamp })
	}
	must(cluster.Operator.CreateBlock(t.Context(), api.BlockRequest{URL: "news.test/court"}))

	must(0, os.WriteFile(filepath.Join(dir, "config.yaml"), fmt.Appendf(nil, `collections: {news: "cdx+%s/cdx"}`, p), 0o644))
	pywb := startPywb(t, dir) + "/news/"
	for link, want := range map[string]string{
		stamps[0] + "mp_/http://news.test/":      `/news/` + stamps[0] + `mp_/http://news.test/moved">Edition 1`,
		stamps[1] + "mp_/http://news.test/":      "Edition 2",
		stamps[1] + "mp_/http://news.test/moved": "All about /Story",
	} {
		if status, body := get(pywb + link); status != http.StatusOK || !bytes.Contains(body, []byte(want)) {
			t.Errorf("%s: status %d, %s", link, status, body)
		}
	}
	for _, query := range []string{`{"query":"{ sports }"}`, `{"query":"{ weather }"}`} {
		response := must(http.Post(pywb+"mp_/http://news.test/graphql", "application/json", strings.NewReader(query)))
		if body := must(io.ReadAll(response.Body)); string(body) != query {
			t.Errorf("a POST of %s: %s, %s", query, response.Status, body)
		}
	}
	if status, _ := get(pywb + "mp_/http://news.test/court"); status != http.StatusNotFound {
		t.Errorf("a blocked page: status %d", status)
	}

	var exact []string
	for _, c := range must(cluster.Operator.Captures(t.Context(), "news", cdx.Params{URL: "http://news.test/", Limit: 2})) {
		exact = append(exact, p+"/"+c.ExactTimestamp+"/http://news.test/")
	}
	want := fmt.Sprintf("http://news.test/ %[1]s %[1]s %[3]s\n%[2]s %[3]s", links[0], exact[0], exact[1])
	if got := run(t, python(t, dir, "python", "-c", findMementos, p+"/", links[1])); !strings.Contains(got, want) {
		t.Errorf("the Memento client found\n%s\nand not\n%s", got, want)
	}
}
