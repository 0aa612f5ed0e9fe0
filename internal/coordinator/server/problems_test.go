package server_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// A patchySite is a manual of three pages. It answers 404 for the files that it does not have yet.
type patchySite struct {
	mu    sync.Mutex
	files map[string]string // by path: a type and a body, or where it redirects to
	asked []string
}

func startPatchySite(t *testing.T) (*patchySite, *localtest.Cluster) {
	const head = `text/html <link rel=stylesheet href=/styles?v=1><link rel=stylesheet href=/print.css><a href=/></a><a href=/gone></a>`
	site := &patchySite{files: map[string]string{
		"/robots.txt": "text/plain User-agent: *\nDisallow: /private/",
		"/":           head + `<a href=/a></a><a href=/b></a><img src=/private/face.png><img src=/soft.png>`,
		"/a":          head + `<script src=/old.js></script><a href=/c></a>`,
		"/b":          head + `<iframe src=//other.test/frame></iframe>`,
		"/frame":      `text/html <script src=//manual.test/old.js></script>`,
		"/print.css":  `text/css @font-face { src: url(serif.woff2) }`,
		"/old.js":     "/new.js",
		"/soft.png":   "text/html <p>Sorry",
	}}
	server := httptest.NewServer(site)
	t.Cleanup(server.Close)
	return site, localtest.StartWith(t, "*="+server.Listener.Addr().String())
}

func (s *patchySite) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.URL.Path != "/robots.txt" && r.Method == http.MethodGet {
		s.asked = append(s.asked, r.URL.Path)
	}
	if kind, body, has := strings.Cut(s.files[r.URL.Path], " "); has {
		w.Header().Set("Content-Type", kind)
		fmt.Fprint(w, body)
	} else if kind != "" {
		http.Redirect(w, r, kind, http.StatusMovedPermanently)
	} else {
		http.NotFound(w, r)
	}
}

// mend adds files, given as a path and its value each. It returns what was asked for since the last call.
func (s *patchySite) mend(files ...string) (asked []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for file := range slices.Chunk(files, 2) {
		s.files[file[0]] = file[1]
	}
	asked, s.asked = s.asked, nil
	slices.Sort(asked)
	return asked
}

func TestMissingFilesAreListedByThePagesTheySpoilAndRetriedByChoice(t *testing.T) {
	t.Parallel()
	site, cluster := startPatchySite(t)
	ctx, operator := t.Context(), cluster.Operator
	expect := func(id string, want ...string) {
		t.Helper()
		list, err := operator.Problems(ctx, id, 100)
		var got []string
		for _, p := range list.Problems {
			got = append(got, fmt.Sprint(p.Pages, " ", p.Role, " ", p.Why, " ", strings.TrimPrefix(p.URL, "http://manual.test")))
		}
		if err != nil || !slices.Equal(got, want) || list.Total != len(want) || list.Next != nil {
			t.Fatalf("the problems are %q, want %q: %v", got, want, err)
		}
	}
	retry := func(id string, urls ...string) string {
		t.Helper()
		made, err := operator.RetryCrawl(ctx, id, api.CrawlPatch{}, urls...)
		if err != nil {
			t.Fatal(err)
		}
		return cluster.Await(t, made.ID).ID
	}
	request := localtest.Hasty("http://manual.test/")
	request.Politeness.Robots = new(crawl.RobotsObey)
	if _, err := operator.CreateCollection(ctx, api.CollectionRequest{Name: "manuals"}); err != nil {
		t.Fatal(err)
	}
	request.Collection = "manuals"
	first := cluster.Finished(t, request).ID
	const font, style, script, face, soft = "3 font 404 /serif.woff2", "3 style 404 /styles?v=1", "2 script 404 /new.js", "1 picture robots /private/face.png", "1 picture not_the_file /soft.png"
	expect(first, font, style, script, face, soft)
	if list, _ := operator.Problems(ctx, first, 2); len(list.Problems) != 2 || list.Total != 5 || list.Next == nil || len(list.Problems[0].Examples) != 3 {
		t.Errorf("the first two: %+v", list)
	}

	stranger, _ := client.New(client.Config{URLs: []string{cluster.URL}, Token: cluster.Tenant(t, "stranger")})
	if _, err := stranger.Problems(ctx, first, 1); client.StatusOf(err) != http.StatusNotFound {
		t.Errorf("another tenant's list: %v", err)
	}
	for _, wrong := range []string{"http://manual.test/sign-out", "ftp://manual.test/", ""} {
		_, err := operator.RetryCrawl(ctx, first, api.CrawlPatch{}, "http://manual.test/new.js", wrong)
		if client.StatusOf(err) != http.StatusUnprocessableEntity || !strings.Contains(err.Error(), "urls[1]") {
			t.Errorf("a retry of %q: %v", wrong, err)
		}
	}

	site.mend("/styles", "text/css body { background: url(paper.png) }", "/paper.png", "image/png paper", "/new.js", "text/javascript 1")
	second := retry(first, "http://manual.test/styles?v=1", "HTTP://Manual.test/soft.png#again")
	if asked := site.mend("/soft.png", "image/png soft"); !slices.Equal(asked, []string{"/paper.png", "/soft.png", "/styles"}) {
		t.Errorf("the retry asked for %q", asked)
	}
	expect(first, font, style, script, face, soft)
	expect(second, font, script, face, soft)

	third := retry(second, "http://manual.test/new.js", "http://manual.test/soft.png")
	if asked := site.mend(); !slices.Equal(asked, []string{"/new.js", "/soft.png"}) {
		t.Errorf("the second retry asked for %q", asked)
	}
	expect(third, font, face)

	if list, err := operator.Pages(ctx, "manuals", api.PageQuery{Limit: 100}); err != nil || len(list.Pages) != 3 {
		t.Errorf("beside its three pages, the collection lists retried files: %+v, %v", list, err)
	}

	// A replay tool takes the capture that is nearest to the page's, so the index must have lost the errors.
	get, _ := http.NewRequestWithContext(ctx, http.MethodGet, cluster.URL+"/v1/crawls/"+third+"/cdxj?originals=true", nil)
	get.Header.Set("Authorization", "Bearer "+cluster.Token)
	response, err := http.DefaultClient.Do(get)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	index, _ := io.ReadAll(response.Body)
	for _, file := range []string{"/styles?v=1", "/new.js", "/soft.png"} {
		for line := range bytes.Lines(index) {
			if bytes.HasPrefix(line, []byte("test,manual)"+file+" ")) && (bytes.Contains(line, []byte(`"404"`)) || bytes.Contains(line, []byte("text/html"))) {
				t.Errorf("the index still has %s", line)
			}
		}
		if !bytes.Contains(index, []byte("test,manual)"+file+" ")) {
			t.Errorf("the index lacks %s:\n%s", file, index)
		}
	}
}

func TestARetryOfChosenURLsLeavesALaterRetryItsDepth(t *testing.T) {
	t.Parallel()
	site := &mendingSite{
		pages:  map[string]string{"a.test/": `<a href=/near></a><a href=/1></a>`, "a.test/1": `<a href=/far></a>`, "a.test/near": `<a href=/behind></a>`, "a.test/behind": `<a href=/beyond></a>`},
		broken: map[string]int{"a.test/near": 1, "a.test/far": 1},
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	request := localtest.Hasty("http://a.test/")
	request.Scope.MaxDepth = api.Nullable[int]{Sent: true, Value: new(2)}
	last := cluster.Finished(t, request)
	site.endRound()
	for _, step := range []struct{ chosen, want []string }{{[]string{"http://a.test/far"}, []string{"a.test/far"}}, {nil, []string{"a.test/behind", "a.test/near"}}} {
		retry, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, api.CrawlPatch{}, step.chosen...)
		if err != nil {
			t.Fatal(err)
		}
		last = cluster.Await(t, retry.ID)
		if got := site.endRound(); !slices.Equal(got, step.want) {
			t.Fatalf("a retry of %q asked for %q, want %q", step.chosen, got, step.want)
		}
	}
}
