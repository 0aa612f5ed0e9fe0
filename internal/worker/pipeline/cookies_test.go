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

func TestASeedThatSetsMoreCookiesThanASiteMayHaveIsWarnedOf(t *testing.T) {
	for count, warns := range map[int]bool{2: false, 3: true} {
		withRig(t, ample(t), func(w http.ResponseWriter, _ *http.Request) {
			for n := range count {
				w.Header().Add("Set-Cookie", fmt.Sprint("c", n, "=", strings.Repeat("x", 4000)))
			}
		}, func(t *testing.T, r *rig) {
			if got := r.crawl("c").ask(&wire.Task{Url: "http://a.test/"}).Result.Warnings; slices.Contains(got, string(crawl.WarnCookiesForgotten)) != warns {
				t.Errorf("with %d it warns %v", count, got)
			}
		})
	}
}

func TestAFileThatIsOnlySaidToBeOpenToAllIsSavedAsItsUserGetsIt(t *testing.T) {
	withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Access-Control-Allow-Origin", "*"); r.Header.Get("Cookie") == "" {
			w.WriteHeader(http.StatusForbidden)
		}
	}, func(t *testing.T, r *rig) {
		c := r.crawl("c", func(s *crawl.Spec, _ *Options) {
			s.Session = &crawl.Session{Cookies: []crawl.SessionCookie{{Name: "sid", Value: "HIDDEN-1", Domain: "media.a.test", Path: "/"}}}
		})
		details := crawl.Details("").With(crawl.ScriptHeaders, "Origin: http://a.test\n")
		page := c.ask(&wire.Task{Url: "http://media.a.test/1.png", Via: "http://a.test/", Path: "E", Details: []byte(details)})
		if page.Result.Status != http.StatusOK || len(r.requests) != 3 || strings.Contains(unzip(t, page.Records), "Signed-Out") {
			t.Errorf("after %v it saved %s", r.requests, unzip(t, page.Records))
		}
	})
}
