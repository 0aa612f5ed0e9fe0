package cli_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestSavePrintsALinkOrSaysWhyItCannot(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	for name, access := range map[string]string{"open": api.AccessUnlisted, "closed": api.AccessPrivate} {
		if _, err := cluster.Operator.CreateCollection(t.Context(), api.CollectionRequest{Name: name, CollectionPatch: api.CollectionPatch{Access: &access}}); err != nil {
			t.Fatal(err)
		}
	}
	answers := func(link string, want int) {
		t.Helper()
		localtest.Eventually(t, "the link is answered", func() bool {
			response, err := http.Head(strings.TrimSpace(link))
			if err != nil || response.StatusCode != want && response.StatusCode != http.StatusServiceUnavailable {
				t.Fatalf("%s: want %d, got %+v, %v", link, want, response, err)
			}
			return response.StatusCode == want
		})
	}

	link, _ := sh.run(0, "save", localtest.Seed("a.test", 9), "--collection", "open")
	if !regexp.MustCompile(`^http://\S+/open/\d{14}/http://a.test/9/1\n$`).MatchString(link) {
		t.Fatalf("it printed %q", link)
	}
	answers(link, 200)
	if routed, _ := sh.run(0, "save", localtest.Seed("a.test", 9)+"#/story/1", "--collection", "open"); !strings.HasSuffix(routed, "/9/1#/story/1\n") {
		t.Errorf("for a page with a route it printed %q", routed)
	}
	answers(strings.Replace(link, "/9/1\n", "/9/2", 1), 404)
	sh.run(0, "block", "create", "a.test", "--match", "host", "--reason", "by order")
	answers(link, 451)
	if list, _ := sh.run(0, "block", "list"); !strings.Contains(list, "by order") {
		t.Errorf("the blocks are\n%s", list)
	}

	link, advice := sh.run(1, "save", localtest.Seed("b.test", 1), "--collection", "open", "-H", "Cookie: a=b")
	answers(link, 404)
	sh.run(0, strings.Fields(advice[strings.LastIndex(advice, "release "):])...)
	answers(link, 200)

	if links, _ := sh.run(6, "save", localtest.Seed("c.test", 1), "http://c.test/gone", "--collection", "open"); strings.Count(links, "\n") != 1 {
		t.Errorf("for one page and one error it printed %q", links)
	}
	if link, advice := sh.run(1, "save", localtest.Seed("d.test", 1), "--collection", "closed"); link != "" || !strings.Contains(advice, "private") {
		t.Errorf("for a private collection it printed %q and %q", link, advice)
	}
}

func TestSaveGivesALinkOnlyToWhatEndsAtItsOwnPage(t *testing.T) {
	t.Parallel()
	moved := map[string]string{"/gone": "/missing", "/hidden": "/private", "/moved": "/again", "/again": "/story", "/loop": "/pool", "/pool": "/loop"}
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case path == "/robots.txt":
			io.WriteString(w, "User-agent: *\nDisallow: /private\nDisallow: /Report\n")
		case path == "/missing":
			http.NotFound(w, r)
		case moved[path] != "":
			http.Redirect(w, r, moved[path], http.StatusMovedPermanently)
		default:
			io.WriteString(w, path)
		}
	}))
	defer site.Close()
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.run(0, "collection", "create", "open", "--access", "unlisted")
	args := []string{"save", "--collection", "open", "--delay", "0s"}
	for _, name := range []string{"gone", "hidden", "report", "Report", "loop", "moved"} {
		args = append(args, "http://a.test/"+name)
	}
	if links, _ := sh.run(6, args...); !regexp.MustCompile(`^\S+/report\n\S+/moved\n$`).MatchString(links) {
		t.Errorf("it printed %q", links)
	}
	// The index of revisits also lists their originals, whose offsets are in another crawl's file.
	if links, _ := sh.run(6, append(args, "--dedup-against", "collection")...); !regexp.MustCompile(`^\S+/report\n\S+/moved\n$`).MatchString(links) {
		t.Errorf("with revisits it printed %q", links)
	}
}
