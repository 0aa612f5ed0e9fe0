package renderer_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestACrawlWithAKeyInAHeaderReachesASwitchOnlyOnceItIsIncluded(t *testing.T) {
	pages := map[string]string{
		"link.test":     `<a href="/set?lang=cy">Cymraeg</a>`,
		"redirect.test": `<a href=/welsh>Cymraeg</a>`,
		"frame.test":    `<iframe src="/set?lang=cy"></iframe>`,
		"script.test":   `<body><script>const f = document.createElement('iframe'); f.src = atob('L3NldD9sYW5nPWN5'); document.body.append(f)</script>`,
	}
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			fmt.Fprint(w, `<!DOCTYPE html><link rel=stylesheet href="/load.php?lang=en">`, pages[r.Host])
		} else if r.URL.Path == "/welsh" {
			http.Redirect(w, r, "/set?lang=cy", http.StatusFound)
		}
	})
	for host := range pages {
		for _, include := range [][]string{nil, {"lang=cy"}} {
			request := localtest.Hasty("http://" + host + "/")
			request.Headers, request.Scope.Include = crawl.Headers{"X-Api-Key": "4f1c9a77b2e05d38a6"}, include
			done := web.Finished(t, request)
			count := map[string]int{}
			for _, line := range web.take("") {
				count[line]++
			}
			if count["GET "+host+"/set?lang=cy"] != len(include) || count["GET "+host+"/load.php?lang=en"] != 1 || warns(done, crawl.WarnActionSkipped) != (include == nil) {
				t.Errorf("%s, including %q: it asked for %v, and warned of %+v", host, include, count, done.Warnings)
			}
		}
	}
}
