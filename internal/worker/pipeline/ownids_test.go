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

func TestARequestThatGoesApartGetsItsOwnIDsFromTheSeedOrWarns(t *testing.T) {
	const second, stranger = "for agreed=yes; id=0ther4711; pass=f00d4711.", "for agreed=yes."
	for name, c := range map[string]struct {
		failures []int // of the seed
		want     string
	}{
		"a seed that is well":   {nil, second},
		"a passing outage":      {[]int{503}, second},
		"a seed that is broken": {[]int{500, 500}, stranger},
		"a site without HEAD":   {[]int{405}, stranger},
	} {
		withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
			switch sent := r.Header.Get("Cookie"); {
			case r.URL.Path == "/a":
				fmt.Fprintf(w, "for %s.", sent)
			case r.Method != http.MethodHead:
				t.Errorf("%s: %s is fetched again", name, r.URL)
			case len(c.failures) > 0:
				w.WriteHeader(c.failures[0])
				c.failures = c.failures[1:]
			case r.URL.Path == "/" && sent == "":
				w.Header().Set("Set-Cookie", "id=0ther4711")
				http.Redirect(w, r, "/home", http.StatusFound)
			case sent == "id=0ther4711":
				w.Header().Set("Set-Cookie", "pass=f00d4711")
			}
		}, func(t *testing.T, r *rig) {
			page := r.crawl("c").askWith(&wire.Task{Url: "http://a.test/a?lang=cy", Via: "http://a.test/a", Path: "LL", Cookie: []byte("agreed=yes")}, func(task *wire.Task) {
				if details := crawl.Details(task.Details); details.Get(crawl.OwnIDs) == "" {
					task.Details = []byte(details.With(crawl.Withheld, "id pass").With(crawl.WayToIDs, "http://a.test/ http://a.test/home"))
				}
			})
			warns := slices.Contains(page.Result.Warnings, string(crawl.WarnCookiesForgotten))
			if records := unzip(t, page.Records); !strings.Contains(records, c.want) || strings.Contains(records, "/home") || warns != (c.want == stranger) {
				t.Errorf("%s: after %v it warns %v, and saved %s", name, r.requests, page.Result.Warnings, records)
			}
		})
	}
}
