package pipeline

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAVisitorThatWalksGetsIDsOfItsOwnOrKeepsThoseThatItWasLent(t *testing.T) {
	const walker, lent = "for agreed=yes; id=0ther4711; pass=f00d4711.", "for agreed=yes; id=5eed4711."
	for name, c := range map[string]struct {
		failures []int // of the steps
		want     string
	}{
		"a seed that is well":        {nil, walker},
		"a seed that is broken":      {[]int{500}, lent},
		"a site without HEAD":        {[]int{405}, lent},
		"a second step that is gone": {[]int{0, 404}, "for agreed=yes; id=0ther4711."},
	} {
		withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
			failure := 0
			if len(c.failures) > 0 {
				failure, c.failures = c.failures[0], c.failures[1:]
			}
			switch sent := r.Header.Get("Cookie"); {
			case r.URL.Path == "/a":
				fmt.Fprintf(w, "for %s.", sent)
			case r.Method != http.MethodHead, strings.Contains(sent, "5eed"):
				t.Errorf("%s: %s got a %s with %s", name, r.URL, r.Method, sent)
			case failure != 0:
				w.WriteHeader(failure)
			case r.URL.Path == "/":
				w.Header().Set("Set-Cookie", "id=0ther4711")
				http.Redirect(w, r, "/home", http.StatusFound)
			case sent == "agreed=yes; id=0ther4711":
				w.Header().Set("Set-Cookie", "pass=f00d4711")
			}
		}, func(t *testing.T, r *rig) {
			way := crawl.Details("").With(crawl.WayToIDs, "http://a.test/ http://a.test/home")
			page := r.crawl("c").ask(&wire.Task{Url: "http://a.test/a", Via: "http://a.test/home", Path: "LL", Cookie: []byte("agreed=yes; id=5eed4711"), Details: []byte(way)})
			if records := unzip(t, page.Records); !strings.Contains(records, c.want) {
				t.Errorf("%s: after %v it saved %s", name, r.requests, records)
			}
		})
	}
}

func TestOnlyAPageThatWritesItsNewIDIntoItsLinksIsAskedForAgain(t *testing.T) {
	for link, requests := range map[string]int{"/b?zv=0ther4711": 2, "/(S(0ther4711))/b": 2, "/b;id=0ther4711": 2, "/b": 1} {
		withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Content-Type", "text/html"); r.Header.Get("Cookie") == "" {
				w.Header().Set("Set-Cookie", "visit=0ther4711")
				fmt.Fprintf(w, "<a href=%q>on</a>", link)
			} else {
				fmt.Fprint(w, `<a href="/b">on</a>`)
			}
		}, func(t *testing.T, r *rig) {
			page := r.crawl("c").ask(&wire.Task{Url: "http://a.test/a", Via: "http://a.test/", Path: "L"})
			if records := unzip(t, page.Records); !strings.Contains(records, `href="/b"`) || len(r.requests) != requests || len(page.Result.Cookies) != 1 {
				t.Errorf("%s: after %v it saved %s", link, r.requests, records)
			}
		})
	}
}

func TestASwitchThatFormat11HadQueuedIsSavedWithoutTheSession(t *testing.T) {
	withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "Signed in: ", r.Header.Get("Cookie") != "")
	}, func(t *testing.T, r *rig) {
		for want, include := range map[bool][]string{false: nil, true: {"lang="}} {
			c := r.crawl(fmt.Sprint(want), signedIn, func(s *crawl.Spec, _ *Options) { s.Scope.Include = include })
			page := c.ask(&wire.Task{Url: "http://a.test/?lang=cy", Via: "http://a.test/", Path: "L"})
			warns := slices.Contains(page.Result.Warnings, string(crawl.WarnSessionNotSent))
			if records := unzip(t, page.Records); !strings.Contains(records, fmt.Sprint("Signed in: ", want)) || warns == want {
				t.Errorf("with the patterns %q it warns %v, and saved %s", include, page.Result.Warnings, records)
			}
		}
	})
}

func TestAPageThatShowsNothingIsAskedForAgainOnlyIfItLackedItsSeedsSession(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusPaymentRequired, http.StatusGone, http.StatusOK, http.StatusInternalServerError} {
		withRig(t, ample(t), func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }, func(t *testing.T, r *rig) {
			for name, want := range map[string]wire.Outcome{"id": wire.Outcome_ASK_AGAIN, "_pass": wire.Outcome_ASK_AGAIN, "setting": wire.Outcome_CAPTURED} {
				c, kept := r.crawl(name), crawl.Details("").With(crawl.InnerCookies, partition.InnerCookiesKept)
				task := &wire.Task{
					Id: 2, Url: "http://a.test/a", Via: "http://a.test/", Path: "L", LastTry: status >= 500,
					Details: []byte(kept), Cookies: []*wire.Cookie{{Name: name, Value: "5eed4711", Setting: name == "setting"}},
				}
				c.Start(t.Context(), &wire.Visit{Id: 1, Tasks: []*wire.Task{task}}, c.terms)
				if pages, _ := c.finish(); pages[0].Result.Outcome != want {
					t.Errorf("after a %d without %s the outcome is %v", status, name, pages[0].Result.Outcome)
				}
			}
		})
	}
}

func TestTheAnswerToARepeatedRequestIsNeverSaved(t *testing.T) {
	for status, want := range map[int]string{http.StatusOK: "", http.StatusGone: "", http.StatusFound: "http://a.test/doc"} {
		withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/doc", status) }, func(t *testing.T, r *rig) {
			c, repeated := r.crawl("c"), crawl.Details("").WithFlag(crawl.Repeated)
			c.Start(t.Context(), &wire.Visit{Id: 1, Tasks: []*wire.Task{{Id: 2, Url: "http://a.test/get", Via: "http://a.test/", Path: "L", Details: []byte(repeated)}}}, c.terms)
			pages, _ := c.finish()
			if got := pages[0].Result; got.Outcome != wire.Outcome_ASK_AGAIN || got.Redirect.GetTarget() != want || len(got.Details) > 0 {
				t.Errorf("after a %d the result is %v", status, got)
			}
		})
	}
}
