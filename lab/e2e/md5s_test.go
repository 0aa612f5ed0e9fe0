package e2e

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
)

func TestAChainOfUnnamedMD5sIsSavedAndOneOfRequestsIDsEnds(t *testing.T) {
	long(t)
	t.Parallel()
	const pages = 300
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	digest := func(of any) string { return fmt.Sprintf("%x", md5.Sum(fmt.Append(nil, of))) }
	next, last := map[string]string{}, "/"
	for n := range pages {
		next[last] = "/item/" + digest(n)[:16]
		last = next[last]
	}
	var requests atomic.Int64
	c := s.up("--workers", "1")
	for host, isTrap := range map[string]bool{"a.test": false, "b.test": true} {
		serve := func(w http.ResponseWriter, r *http.Request) {
			shown := digest(r.URL.Path)
			if isTrap {
				shown = digest("the build")
			}
			shown += "<p>" + digest(requests.Add(1))
			fmt.Fprintf(w, "<!doctype html><title>Item</title><p>%s</p><a href=%q>Next</a>", shown, next[r.URL.Path])
		}
		seed := s.web.site(host, routes{"/robots.txt": respond(404, ""), "/": serve, "*": serve})
		if saved := c.submit(seed, hasty).until("finished").number("progress.saved"); (saved < pages) != isTrap {
			t.Errorf("%d pages of %s are saved", saved, host)
		}
	}
}
