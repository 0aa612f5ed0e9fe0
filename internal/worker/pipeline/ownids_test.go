package pipeline

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestARequestThatGoesApartGetsItsOwnIDsFromTheSeed(t *testing.T) {
	for lastTry, want := range map[bool]string{false: "for agreed=yes; id=0ther4711; pass=f00d4711.", true: "for agreed=yes."} {
		withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
			switch sent := r.Header.Get("Cookie"); {
			case r.URL.Path == "/":
				w.Header().Set("Set-Cookie", "id=0ther4711")
				http.Redirect(w, r, "/home", http.StatusFound)
			case r.URL.Path == "/home" && strings.Contains(sent, "0ther4711"):
				w.Header().Set("Set-Cookie", "pass=f00d4711")
			default:
				fmt.Fprintf(w, "for %s.", sent)
			}
		}, func(t *testing.T, r *rig) {
			details := crawl.Details("").With(crawl.Withheld, "id pass").With(crawl.WayToIDs, "http://a.test/ http://a.test/home")
			page := r.crawl("c").ask(&wire.Task{Url: "http://a.test/a?lang=cy", Via: "http://a.test/a", Path: "LL", Cookie: []byte("agreed=yes"), Details: []byte(details), LastTry: lastTry})
			if records := unzip(t, page.Records); !strings.Contains(records, want) || strings.Contains(records, "/home") {
				t.Errorf("after %v it saved %s", r.requests, records)
			}
		})
	}
}
