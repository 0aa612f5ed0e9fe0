package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// A bound of the manual is tried with a site and limits that are made from a number.
type bound struct {
	within, beyond int
	says           string             // its warning's code, or the reason of its end
	site           func(n int) routes // which leads to /last
	limits         string             // with %d for the number
}

// Live streams and the waits for hosts have clauses of their own. The bounds of a browser are in package browser,
// and those of many thousands of pages or seeds in package partition.
func TestWithinEachBoundACrawlIsWholeAndBeyondItTheCrawlWarns(t *testing.T) {
	long(t)
	t.Parallel()
	u := shell{t, program(t), newInternet(t), t.TempDir()}.up("--workers", "1")
	clauses := map[string]func(user){}
	for name, b := range map[string]bound{
		"a page":    {15, 16, "search_cut_short", padded("text/html", "", "<p>", `<a href=/last></a>`), ""},
		"a script":  {3, 4, "search_cut_short", padded("text/javascript", "", ";", `import "/last";`), ""},
		"a sitemap": {63, 64, "search_cut_short", padded("text/xml", "<urlset>", "<url/>", "<url><loc>/last</loc></url></urlset>"), ""},
		"a feed":    {63, 64, "search_cut_short", padded("application/rss+xml", "<rss><channel>", "<item/>", "<item><link>/last</link></item></channel></rss>"), ""},
		"a PDF":     {1023, 1024, "search_cut_short", padded("application/pdf", "%PDF-1.4\n", "\n", "1 0 obj<</URI(/last)>>endobj\n"), ""},

		"max_pages":            {4, 2, "max_pages", twoSteps, `"limits": {"max_pages": %d}`},
		"max_bytes":            {1e6, 1, "crawl_limit_reached", twoSteps, `"limits": {"max_bytes": %d}`},
		"max_depth":            {2, 1, "depth_limit_reached", twoSteps, `"scope": {"max_depth": %d}`},
		"max_pages_per_host":   {3, 2, "host_limit_reached", twoSteps, `"limits": {"max_pages_per_host": %d}`},
		"max_bytes_per_host":   {1e6, 1, "host_limit_reached", twoSteps, `"limits": {"max_bytes_per_host": %d}`},
		"max_pages_per_domain": {3, 2, "domain_limit_reached", twoSteps, `"limits": {"max_pages_per_domain": %d}`},
		"max_bytes_per_domain": {1e6, 1, "domain_limit_reached", twoSteps, `"limits": {"max_bytes_per_domain": %d}`},
		"max_body_bytes":       {len(lastLink), 3, "truncated", halting(0), `"limits": {"max_body_bytes": %d}`},
		"max_seconds":          {600, 1, "crawl_limit_reached", halting(10 * time.Second), `"limits": {"max_seconds": %d}`},
		"fetch_timeout_ms":     {600_000, 3000, "truncated", halting(10 * time.Second), `"limits": {"fetch_timeout_ms": %d}`},

		"silence":  {10, 600, "truncated", func(n int) routes { return halting(time.Duration(n) * time.Second)(n) }, ""},
		"slowness": {10, 1000, "truncated", dripping, ""},

		"one answer's cookies":          {7, 9, "cookies_forgotten", givingCookies(9), ""},
		"cookies of a seed's redirects": {7, 9, "cookies_forgotten", givingCookies(5), ""},
	} {
		site := fmt.Sprint("site", len(clauses))
		clauses[name] = func(u user) { b.try(u, site) }
	}
	together(t, func(t *testing.T) user { own := u; own.T = t; return own }, clauses)
}

func (b bound) try(u user, site string) {
	for _, n := range []int{b.within, b.beyond} {
		host, fields := fmt.Sprintf("%s-%d.test", site, n), []string{hasty}
		if b.limits != "" {
			fields = append(fields, fmt.Sprintf(b.limits, n))
		}
		j := u.submit(u.web.site(host, b.site(n)), fields...)
		eventuallyWithin(u.T, 10*time.Minute, host+" is finished", func() bool { return j.progress().text("state") == "finished" })
		if ended := j.get(""); n == b.within {
			ended.has(u.T, "warnings", "[]", "reason", nil)
		} else {
			said := ended.text("warnings")
			same(u.T, said+" has "+b.says, strings.Contains(said, "code:"+b.says) || ended.text("reason") == b.says, true)
		}
		_, pages := j.archive()
		_, saved := pages["http://"+host+"/last"]
		same(u.T, host+"/last is saved", saved, n == b.within)
	}
}

const lastLink = `<a href=/last></a>`

// padded is a file with so many MiB of fillers and spaces between its beginning and its end.
func padded(contentType, beginning, filler, end string) func(int) routes {
	return func(mib int) routes {
		body := gzipped(beginning) + strings.Repeat(gzipped(strings.Repeat(fmt.Sprintf("%1024s", filler), 1024)), mib) + gzipped(end)
		return routes{"/": respond(200, body, "Content-Type", contentType, "Content-Encoding", "gzip")}
	}
}

func twoSteps(int) routes { return routes{"/": linksTo("/next"), "/next": html(lastLink)} }

// halting is a page that stops for a while before its link.
func halting(halt time.Duration) func(int) routes {
	return func(int) routes {
		return routes{"/": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "text/html")
			io.WriteString(w, lastLink[:1])
			http.NewResponseController(w).Flush()
			select {
			case <-time.After(halt):
				io.WriteString(w, lastLink[1:])
			case <-r.Context().Done():
			}
		}}
	}
}

// dripping is a page that comes at 500 bytes a second, for so many seconds.
func dripping(seconds int) routes {
	return routes{"/": func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		w.Header().Set("Content-Length", fmt.Sprint(500*seconds+len(lastLink)))
		for range seconds {
			fmt.Fprintf(w, "%500s", "")
			http.NewResponseController(w).Flush()
			select {
			case <-time.After(time.Second):
			case <-r.Context().Done():
				return
			}
		}
		io.WriteString(w, lastLink)
	}}
}

// givingCookies is a seed that sets so many cookies of 1,000 bytes, some with each redirect, and a page that needs them all.
func givingCookies(each int) func(int) routes {
	return func(n int) routes {
		give := func(from, to int, then http.HandlerFunc) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				for i := from; i < min(to, n); i++ {
					http.SetCookie(w, &http.Cookie{Name: fmt.Sprint("c", i), Value: strings.Repeat("x", 1000)})
				}
				then(w, r)
			}
		}
		return routes{"/": give(0, each, redirect("/home")), "/home": give(each, n, linksTo("/inner")), "/inner": func(w http.ResponseWriter, r *http.Request) {
			if len(r.Cookies()) == n {
				html(lastLink)(w, r)
			}
		}}
	}
}
