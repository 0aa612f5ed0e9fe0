package interop

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
)

// manualDir is Debian's python3.11-doc: a real site of about 550 files.
const manualDir = "/usr/share/doc/python3.11/html"

func need(t *testing.T, present bool, what string) {
	t.Helper()
	switch {
	case testing.Short():
		t.Skip("it is slow")
	case present:
	case os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "1":
		t.Fatal("needs", what)
	default:
		t.Skip("needs", what)
	}
}

// python returns a command that runs one of the Python tools in dir. Its proxy is
// a closed port, so whatever it might ask of the internet stays on this machine.
func python(t *testing.T, dir, tool string, args ...string) *exec.Cmd {
	t.Helper()
	tools := os.Getenv("FAIRSHARE_PYTOOLS")
	need(t, tools != "", "FAIRSHARE_PYTOOLS=$(scripts/pytools.sh)")
	cmd := exec.CommandContext(t.Context(), filepath.Join(tools, tool), args...)
	cmd.Dir = dir
	short := must(os.MkdirTemp("", "py")) // Python puts sockets there, and a test's own folder has too long a name for that
	t.Cleanup(func() { os.RemoveAll(short) })
	cmd.Env = append(os.Environ(), "HOME="+dir, "TMPDIR="+short, "http_proxy=http://127.0.0.1:1", "https_proxy=http://127.0.0.1:1", "no_proxy=127.0.0.1,localhost")
	return cmd
}

func run(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", cmd, err, out, &complaints)
	}
	return string(out)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// crawled runs a crawl of a site that answers for every host there is, and
// downloads its outputs to dir.
func crawled(t *testing.T, site http.Handler, seeds ...string) (cluster *localtest.Cluster, done api.Crawl, token, dir string) {
	server := httptest.NewServer(site)
	defer server.Close() // so that replay cannot lean on it
	cluster, dir = localtest.StartWith(t, "*="+server.Listener.Addr().String()), t.TempDir()
	token = cluster.Tenant(t, "library")
	library := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token}))
	done = cluster.Await(t, must(library.CreateCrawl(t.Context(), localtest.Hasty(seeds...))).ID)
	for format, name := range map[string]string{"warc": done.ID + ".warc.gz", "wacz": "site.wacz", "cdxj": "index.cdxj"} {
		var data bytes.Buffer
		must(library.Download(t.Context(), client.Download{Crawl: done.ID, Format: format, To: &data}))
		must(0, os.WriteFile(filepath.Join(dir, name), data.Bytes(), 0o644))
	}
	return cluster, done, token, dir
}

func compareIndexes(t *testing.T, dir string, done api.Crawl) {
	theirs := strings.Split(run(t, python(t, dir, "cdxj-indexer", "--sort", done.ID+".warc.gz")), "\n")
	ours := strings.Split(string(must(os.ReadFile(filepath.Join(dir, "index.cdxj")))), "\n")
	for who, pair := range map[string][2][]string{"we": {ours, theirs}, "they": {theirs, ours}} {
		for _, line := range pair[0] {
			if !slices.Contains(pair[1], line) {
				t.Errorf("only %s have %.300s", who, line)
			}
		}
	}
	if !slices.Equal(ours, theirs) || int64(len(ours)) <= done.Progress.Saved {
		t.Errorf("we have %d lines and they %d, for %d saved", len(ours), len(theirs), done.Progress.Saved)
	}
}

func TestOtherToolsAcceptACrawlOfARealSite(t *testing.T) {
	t.Parallel()
	_, err := os.Stat(manualDir)
	jar := os.Getenv("FAIRSHARE_JWARC")
	need(t, err == nil && jar != "" && os.Getenv("FAIRSHARE_PYTOOLS") != "", "python3.11-doc, FAIRSHARE_JWARC and FAIRSHARE_PYTOOLS")
	cluster, done, token, dir := crawled(t, http.FileServerFS(os.DirFS(manualDir)), "http://manual.test/")
	if done.Progress.Saved < 500 {
		t.Fatalf("saved only %d files", done.Progress.Saved)
	}
	jwarc := func(t *testing.T, file string) { run(t, exec.Command("java", "-jar", jar, "validate", file)) }

	t.Run("jwarc", func(t *testing.T) { jwarc(t, filepath.Join(dir, done.ID+".warc.gz")) })
	t.Run("wacz", func(t *testing.T) {
		if out := run(t, python(t, dir, "wacz", "validate", "-f", "site.wacz")); !strings.Contains(out, "the passed WACZ is valid") {
			t.Error(out)
		}
	})
	t.Run("cdxj-indexer", func(t *testing.T) { compareIndexes(t, dir, done) })
	t.Run("pywb", func(t *testing.T) { replay(t, dir) })
	t.Run("wasapi-client", func(t *testing.T) {
		list := cluster.URL + "/wasapi/v1/webdata"
		var page api.WebdataPage
		localtest.Eventually(t, "the crawl is sealed", func() bool {
			_, body := get(strings.Replace(list, "//", "//anyone:"+token+"@", 1))
			return json.Unmarshal(body, &page) == nil && page.Count > 0
		})
		for _, credentials := range [][]string{{"--token", token}, {}} {
			into := t.TempDir()
			cmd := python(t, into, "wasapi-client", append(credentials, "-v", "-b", list, "--crawl", done.ID, "--crawl-time-after", "2020-01")...)
			if len(credentials) == 0 {
				cmd.Env = append(cmd.Env, "WASAPI_USER=library", "WASAPI_PASS="+token)
			}
			out, err := cmd.CombinedOutput()
			if err != nil || bytes.Count(out, []byte("Checksum success")) != page.Count || !bytes.Contains(out, []byte("Failed downloads: 0")) {
				t.Fatalf("%v\n%s", err, out)
			}
			jwarc(t, filepath.Join(into, page.Files[0].Filename))
		}
	})
}

func get(url string) (status int, body []byte) {
	resp, err := http.Get(url)
	if err != nil {
		return 0, nil
	}
	defer resp.Body.Close()
	return resp.StatusCode, must(io.ReadAll(resp.Body))
}

// startPywb returns its address, once it answers.
func startPywb(t *testing.T, dir string) string {
	address := netip.MustParseAddrPort(portstest.Coordinator(t))
	pywb := python(t, dir, "pywb", "--bind", "127.0.0.1", "--port", fmt.Sprint(address.Port()))
	must(0, pywb.Start())
	t.Cleanup(func() { pywb.Wait() }) // the test's context kills it
	localtest.Eventually(t, "pywb answers", func() bool { status, _ := get("http://" + address.String()); return status != 0 })
	return "http://" + address.String()
}

// replay has pywb serve a page from our WACZ, through our index, and fetches what a browser would.
func replay(t *testing.T, dir string) {
	run(t, python(t, dir, "wb-manager", "init", "manual"))
	run(t, python(t, dir, "wb-manager", "add", "--unpack-wacz", "manual", "site.wacz"))
	page := must(url.Parse(startPywb(t, dir) + "/manual/mp_/http://manual.test/howto/logging.html"))
	embed := regexp.MustCompile(`<(?:img|script|link rel="stylesheet")[^>]* (?:src|href)="([^"]+)"|url\(["']?([^"')]+)`)
	kinds, seen := map[string]int{}, map[string]bool{}
	for queue := []*url.URL{page}; len(queue) > 0; queue = queue[1:] {
		_, name, archived := strings.Cut(queue[0].Path, "manual.test/")
		if !archived || seen[name] {
			continue
		}
		seen[name] = true
		status, body := get(queue[0].String())
		kind := filepath.Ext(name)
		kinds[kind]++
		if status != http.StatusOK || kind == ".png" && !bytes.Equal(body, must(os.ReadFile(filepath.Join(manualDir, name)))) {
			t.Errorf("%s: status %d, %.200q", name, status, body)
		}
		if kind == ".html" || kind == ".css" {
			for _, found := range embed.FindAllSubmatch(body, -1) {
				queue = append(queue, must(queue[0].Parse(string(found[1])+string(found[2]))))
			}
		}
	}
	if kinds[".css"] < 4 || kinds[".png"] < 2 || kinds[".js"] < 2 {
		t.Errorf("replayed only %v", kinds)
	}
}

// A URL that is filed under another key than a replay tool computes is as good as lost.
func TestOurIndexIsTheirsForAwkwardURLs(t *testing.T) {
	t.Parallel()
	need(t, os.Getenv("FAIRSHARE_PYTOOLS") != "", "FAIRSHARE_PYTOOLS=$(scripts/pytools.sh)")
	session := strings.Repeat("aB3d", 8)
	hosts := []string{"a.test", "www.a.test", "www2.b.a.test:8080", "wwwx.test", "www.test", "bücher.test"}
	parts := []string{
		"/", "/", "?", "?", "&", "&", "=", "a", "B", "a.b", "%2F", "%2f.", "%2e%2e", "%25", "%2541", "%3F", "%26", "%23", "%", "%zz", " ", "+", "é", "%00", ";", "|", "'", "{",
		"sid=" + session, "PHPSESSID=" + session, "jsessionid=" + session, "cfid=1&cftoken=2", "ASPSESSIONID" + strings.Repeat("A", 8) + "=" + strings.Repeat("b", 24),
		"/(S(" + session[:24] + "))/", "/(" + session[:24] + ")/", "x.ASPX",
	}
	random := rand.New(rand.NewPCG(1, 0))
	seeds := make([]string, 2000)
	for i := range seeds {
		seeds[i] = "http://" + hosts[random.IntN(len(hosts))] + "/"
		for range random.IntN(9) {
			seeds[i] += parts[random.IntN(len(parts))]
		}
	}
	types := []string{"text/html", "Text/Plain;charset=x", "a/b c", `"quoted\`,
		"", ";charset=x", "text/" + strings.Repeat("x", 250), "a/é😀\"", "a/é;b=\xe9", "\u00a0a/b\u2003c", "a/\xe9\x85b", "a/\x01\b\x7f\x1cb"}
	_, done, _, dir := crawled(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if i := len(r.RequestURI) % (len(types) + 1); i < len(types) {
			w.Header().Set("Content-Type", types[i])
		}
	}), seeds...)
	compareIndexes(t, dir, done)
}

func TestSchemathesisFindsNoServerError(t *testing.T) {
	t.Parallel()
	need(t, os.Getenv("FAIRSHARE_PYTOOLS") != "", "FAIRSHARE_PYTOOLS=$(scripts/pytools.sh)")
	for _, who := range []string{"tenant", "operator"} {
		t.Run(who, func(t *testing.T) {
			t.Parallel()
			// Every host leads to our own site, since the seeds will be anything at all.
			cluster, dir := localtest.StartWith(t, "*"+strings.TrimPrefix(localtest.Site(t), "*.test")), t.TempDir()
			token := cluster.Token
			if who == "tenant" {
				token = cluster.Tenant(t, "library")
			}
			caller := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token}))
			id := cluster.Await(t, must(caller.CreateCrawl(t.Context(), localtest.Hasty(localtest.Seed("a.test", 5)))).ID).ID
			// Made-up ids would only ever get 404, so reads are given a real one.
			config := fmt.Sprintf("[[operations]]\ninclude-method = \"GET\"\nparameters = { \"path.id\" = %q }\n", id)
			must(0, os.WriteFile(filepath.Join(dir, "schemathesis.toml"), []byte(config), 0o644))
			t.Log(run(t, python(t, dir, "schemathesis", "run", cluster.URL+"/openapi.json", "--header", "Authorization: Bearer "+token,
				"--checks", "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance",
				"--max-examples", "40", "--seed", "1", "--no-color", "--suppress-health-check", "all")))
		})
	}
}

// pywb is given nothing but the cluster's address, as docs/outputs.md says.
func TestPywbReplaysARunningCrawlStraightFromTheCluster(t *testing.T) {
	t.Parallel()
	need(t, os.Getenv("FAIRSHARE_PYTOOLS") != "", "FAIRSHARE_PYTOOLS=$(scripts/pytools.sh)")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.Atoi(r.URL.Query().Get("n"))
		fmt.Fprintf(w, `<html><title>Page %d</title><a href="/Story?n=%d&amp;a=b">next</a>`, n, n+1)
	}))
	defer site.Close()
	cluster, dir := localtest.StartWith(t, "*="+site.Listener.Addr().String()), t.TempDir()
	token := cluster.Tenant(t, "library")
	library, request := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token})), localtest.Hasty("http://endless.test/")
	request.Politeness.DelayMS = new(int64(100))
	id := must(library.CreateCrawl(t.Context(), request)).ID

	crawl := strings.Replace(cluster.URL, "//", "//anyone:"+must(library.ReadToken(t.Context(), id)).Token+"@", 1) + "/v1/crawls/" + id
	config := fmt.Sprintf("collections:\n  mine:\n    index: cdx+%s/cdx\n    archive_paths: %s/warc?name=\n", crawl, crawl)
	must(0, os.WriteFile(filepath.Join(dir, "config.yaml"), []byte(config), 0o644))
	pywb := startPywb(t, dir)
	saved := func() int64 { return must(library.Crawl(t.Context(), id)).Progress.Saved }
	for range 2 { // the second page is saved only after the first has been replayed
		n := saved() + 2
		localtest.Eventually(t, "the page is saved", func() bool { return saved() > n })
		status, body := get(fmt.Sprintf("%s/mine/mp_/http://endless.test/Story?n=%d&a=b", pywb, n))
		if status != http.StatusOK || !bytes.Contains(body, fmt.Appendf(nil, "<title>Page %d</title>", n)) || !bytes.Contains(body, []byte("/mine/mp_/http://endless.test/Story")) {
			t.Fatalf("page %d: status %d, %.2000s", n, status, body)
		}
	}
	if status, _ := get(pywb + "/mine/mp_/http://endless.test/never"); status != http.StatusNotFound {
		t.Errorf("a page that was not saved: status %d", status)
	}
	if _, found := get(pywb + "/mine/cdx?url=endless.test/story*"); bytes.Count(found, []byte("\n")) < 4 {
		t.Errorf("a search by prefix finds %s", found)
	}
	if state := must(library.Crawl(t.Context(), id)).State; state != "running" {
		t.Errorf("the crawl is %s", state)
	}
}
