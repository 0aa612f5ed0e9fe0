package pipeline

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestOnlyASeedCanLeadNowhereAndNotItsRobotsFile(t *testing.T) {
	withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/robots.txt" {
			_, _ = io.WriteString(w, "Sitemap: http://files.test/sitemap.xml\n")
		} else {
			html(`<a href="http://files.test/">We have moved</a>`)(w, r)
		}
	}, func(t *testing.T, r *rig) {
		c := r.crawl("listed")
		c.terms.Scope = c.terms.Scope.WithLists()
		for _, task := range []*wire.Task{{Url: "http://a.test/robots.txt", Robots: true, Sitemaps: true}, {Url: "http://a.test/"}} {
			result := c.ask(task).Result
			var ways []string
			for link := range crawl.Links(result.Links).Each() {
				ways = append(ways, strings.Clone(link.Details.Get(crawl.WayOut)))
			}
			if len(ways) != 1 || (ways[0] == "") != task.Robots || len(result.Warnings) > 0 {
				t.Errorf("%s has links with the marks %q, and the warnings %q", task.Url, ways, result.Warnings)
			}
		}
	})
}
