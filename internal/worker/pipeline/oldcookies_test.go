package pipeline

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestARetryKeepsAnAnswerForOldIDsOnlyIfAStrangerFaresWorse(t *testing.T) {
	const plain, all = "step=1", "sid=0123456789; step=1"
	retry := func(s *crawl.Spec, _ *Options) {
		s.Retry = crawl.Retry{Of: []string{"old"}, Links: 1, Ways: map[string]crawl.Way{"http://a.test": {Cookie: all, Folders: map[string]string{"/b/": "step=2"}}}}
	}
	for path, want := range map[string][]string{
		"/open": {plain}, "/teaser": {plain, all}, "/expired": {plain, all, plain}, "/greets": {plain}, "/b/c/open": {"step=2"}, "/refuses": {plain, all}, "/notice": {plain, all}, "/gate": {plain, all}, "/deletes": {plain, ""},
		"/hidden": {plain, all}, "/dead": {plain, all},
	} {
		var got []string
		withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
			cookie := r.Header.Get("Cookie")
			switch got = append(got, cookie); {
			case path == "/dead", path == "/hidden" && cookie == plain:
				http.NotFound(w, r)
			case path == "/teaser" && cookie == all, path == "/hidden":
				fmt.Fprint(w, strings.Repeat("The whole story. ", 100))
			case path == "/expired" && cookie == all:
				fmt.Fprint(w, "This visit has timed out.")
			case cookie != plain:
			case path == "/greets":
				w.Header().Set("Set-Cookie", "sid=9876543210")
				fallthrough
			case path == "/teaser", path == "/expired":
				fmt.Fprint(w, "Some words.")
			case path == "/refuses":
				w.WriteHeader(http.StatusForbidden)
			case path == "/notice":
				fmt.Fprint(w, "<p>Please enable cookies.</p>")
			case path == "/deletes":
				w.Header().Set("Set-Cookie", "step=; Max-Age=0")
				http.Redirect(w, r, path, http.StatusFound)
			case path == "/gate":
				http.Redirect(w, r, "/", http.StatusFound)
			}
		}, func(t *testing.T, r *rig) {
			if r.crawl("c", retry).ask(&wire.Task{Url: "http://a.test" + path}); !slices.Equal(got, want) {
				t.Errorf("%s got %q, want %q", path, got, want)
			}
		})
	}
}

func TestARetriedEmbedGetsTheSessionOnlyIfItsOwnSiteHadEmbeddedIt(t *testing.T) {
	retry := func(s *crawl.Spec, o *Options) {
		signedIn(s, o)
		s.Retry = crawl.Retry{Of: []string{"old"}, Seeds: []string{"http://a.test/"}, Guests: 1, Ways: map[string]crawl.Way{"http://a.test": {Referer: "http://a.test/"}},
			Referers: map[string]string{"http://a.test/foreign": "http://ads.test/", "http://a.test/unknown": ""}}
	}
	for path, want := range map[string]bool{"/own": true, "/foreign": false, "/unknown": false} {
		got := false
		withRig(t, ample(t), func(_ http.ResponseWriter, r *http.Request) { got = r.Header.Get("Cookie") != "" }, func(t *testing.T, r *rig) {
			if r.crawl("c", retry).ask(&wire.Task{Url: "http://a.test" + path}); got != want {
				t.Errorf("%s got the session: %t", path, got)
			}
		})
	}
}
