package pipeline

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// askAsHolder sends the seed's id unless the request may switch or seems to be counted, and has not fared worse without it.
func (c *testCrawl) askAsHolder(path string, maySwitch bool) Page {
	return c.askWith(&wire.Task{Url: "http://a.test" + path, Via: "http://a.test/", Path: "L"}, func(task *wire.Task) {
		details := crawl.Details(task.Details)
		task.Cookie, task.Details = []byte("id=f00d4711"), []byte(details.With(crawl.Withheld, ""))
		if (maySwitch || details.Get(crawl.Counted) != "") && details.Get(crawl.NeedsIDs) == "" {
			task.Cookie, task.Details = nil, []byte(details.With(crawl.Withheld, "id"))
		}
	})
}

func TestAStrangersAnswerStandsOnlyIfItIsNoWorse(t *testing.T) {
	whole := "WANTED" + strings.Repeat(" and so on", 20)
	for _, c := range []struct {
		name, path      string
		known, stranger string
		status          int // for the stranger
		newID           bool
		requests        int
	}{
		{"a meter", "/a", "You have reached your limit of free articles." + strings.Repeat(" Subscribe!", 50), whole, 200, true, 2},
		{"a meter in other words", "/a", "Subscribe to read", whole, 200, true, 2},
		{"a footer", "/a", whole + " Give a free article", "Teaser. Give a free article", 200, true, 3},
		{"a blurred scan", "/a", "<img src=/WANTED.jpg><p>Subscribe to read", "<img src=/blurred.jpg><p>Subscribe to read", 200, true, 3},
		{"a footer of a hidden page", "/a", whole + " Give a free article", "", 404, false, 3},
		{"a consent page", "/a", "<p>" + whole + "<p>One free article a week", strings.Repeat("We value your privacy. ", 50), 200, true, 3},
		{"a consent page after the last free article", "/a", strings.Repeat("<p>"+whole, 4) + "<p>No more free articles", strings.Repeat("We value your privacy. ", 99), 200, true, 3},
		{"a consent page with the same footer", "/a", "<title>WANTED</title>Brief.<p>A free article<p>Our long address", "<title>Consent</title>We value your privacy.<p>Our long address", 200, true, 3},
		{"a teaser in more markup", "/a", "<p>Begin. " + whole + "<p>A free article", "<p>Begin.<script>" + strings.Repeat("x", 999) + "</script>", 200, true, 3},
		{"a teaser that ends in a sentence", "/a", "<title>T</title><p>It was a dark and stormy night in…<p>Subscribe to read", "<title>T</title><p>It was a dark and stormy night in " + whole, 200, true, 2},
		{"other words", "/a", whole + " free storage", "Teaser", 200, false, 1},
		{"a switch", "/b?lang=cy", "It has switched", whole, 200, true, 1},
		{"a page's own switch", "/?lang=cy", "It has switched", whole, 200, false, 1},
		{"a pass", "/b?lang=en", whole, "Teaser", 200, false, 2},
		{"a hidden page", "/?lang=en", whole, "", 404, true, 2},
	} {
		withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Content-Type", "text/html"); r.Header.Get("Cookie") != "" {
				_, _ = io.WriteString(w, c.known)
				return
			} else if c.newID {
				w.Header().Set("Set-Cookie", "id=0ther4711")
			}
			w.WriteHeader(c.status)
			_, _ = io.WriteString(w, c.stranger)
		}, func(t *testing.T, r *rig) {
			page := r.crawl("c").askAsHolder(c.path, strings.Contains(c.path, "lang"))
			if records := unzip(t, page.Records); !strings.Contains(records, "WANTED") || len(r.requests) != c.requests {
				t.Errorf("%s: after %v it saved %s", c.name, r.requests, records)
			}
		})
	}
}
