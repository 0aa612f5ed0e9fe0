package faulttest

// These tests are of what keep_days leaves, and of what stays public when a run that has mended another leaves.

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/store"
)

// publicBodies returns what the public gets for each capture of a URL.
func (n *newsroom) publicBodies(url string) string {
	return n.publicBodiesAt(url, n.captures(url))
}

// exactBodies is publicBodies by exact links, for which replay prefers no other capture.
func (n *newsroom) exactBodies(url string) string {
	listed := n.ask(&n.public, "GET /library/"+n.shown+"/cdx?fl=exact_timestamp&filter==status:200&url="+url, "").Body.String()
	return n.publicBodiesAt(url, regexp.MustCompile(`\d{23}`).FindAllString(listed, -1))
}

func (n *newsroom) publicBodiesAt(url string, timestamps []string) (all string) {
	for _, timestamp := range timestamps {
		all += n.ask(&n.public, "GET /library/"+n.shown+"/"+timestamp+"id_/"+url, "").Body.String()
	}
	return all
}

func TestKeepDaysNeedNotRecogniseABadPage(t *testing.T) {
	t.Parallel()
	page := func(title, text string, times int) string {
		return "<title>" + title + "</title>" + strings.Repeat(text, times)
	}
	const story, wall, robot = "The real story. ", "Pay to read on. ", `<script src="/app.js"></script><a href="/">Home</a><a href="/feed">Feed</a>`
	teasers := func(edition int) (list string) {
		for i := range 40 {
			list += fmt.Sprintf("<li><a href=#>Teaser%dof%d</a>", i, edition)
		}
		return list
	}
	summaries := func(edition int) (list string) {
		for i := range 300 {
			list += fmt.Sprintf("<div><a href=#>Teaser</a><p>Summary%[1]dof%[2]d says more%[1]dof%[2]d.</div>", i, edition)
		}
		return list
	}
	both, article := []string{"/", "/story/1"}, []string{"/story/1"}
	for _, c := range []struct {
		name     string
		paths    []string
		versions []string // An empty one is a 404.
	}{
		{"named like a test", both, []string{page("Are you human?", story, 1) + robot, ""}},
		{"named like a notice", both, []string{page("Page not found", "Sorry.", 1), page("Coming soon: a library", story, 300), page("Page not found", "Sorry.", 1)}},
		{"between two kinds of notice", both, []string{page("Soon", wall, 90), page("News", story, 100), page("Gone", wall, 110)}},
		{"between copies of a paywall", both, []string{page("News", wall, 100), page("News", story, 100), page("News", story, 100), page("News", wall, 100)}},
		{"between paywalls with tokens", both, []string{page("News", wall, 90) + "1", page("News", story, 100), page("News", wall, 90) + "2"}},
		{"between paywalls of other sizes", both, []string{page("News", wall, 95) + "1", page("News", story, 100), page("News", wall, 105) + "2"}},
		{"beside teasers", both, []string{page("News", wall, 100) + teasers(1), page("News", story, 100) + teasers(2), page("News", wall, 100) + teasers(3)}},
		{"short, beside summaries", both, []string{page("News", wall, 1) + summaries(1), page("News", story, 1) + summaries(2), page("News", wall, 1) + summaries(3)}},
		{"between gaps, beside summaries", both, []string{page("News", "", 0) + summaries(1), page("News", story, 30) + summaries(2), page("News", "", 0) + summaries(3)}},
		{"short, between any pages", article, []string{page("News", wall, 1), page("News", story, 1), page("News", "This is parked. ", 1)}},
		{"between any pages", both, []string{page("News", wall, 95), page("News", story, 100), page("News", "This is parked. ", 105)}},
	} {
		for _, path := range c.paths {
			t.Run(c.name+path, func(t *testing.T) {
				inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
					o := n.open(outlet{listed: 1, articles: 1})
					var changes []func()
					for _, body := range c.versions {
						changes = append(changes, func() {
							if o.special = map[string][2]string{path: {"text/html", body}}; body == "" {
								o.broken[path] = http.StatusNotFound
							}
						})
					}
					n.pruneRuns(o, `"name": "weekly"`, changes...)
					if got := strings.Count(n.exactBodies(o.url(path)), "</title>"+story); got != strings.Count(fmt.Sprint(c.versions), "</title>"+story) {
						n.Errorf("%d real captures are left", got)
					}
				})
			})
		}
	}
}

func TestKeepDaysTakesNeitherARepeatNorAnEditionOfAFrontPage(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{listed: 1, articles: 1})
		edition := func() {
			o.articles++
			o.special = map[string][2]string{"/": {"text/html", fmt.Sprintf("<title>Gazette</title><a href=/story/1>First</a><a href=/story/%d>Latest</a>", o.articles)}}
		}
		n.pruneRuns(o, `"name": "weekly"`, edition, edition, edition, edition)
		n.wantCaptures(o.url("/"), 4)
		n.wantCaptures(o.url("/feed/"), 4)
		n.wantCaptures(o.url("/story/1"), 4)
	})
}

func TestKeepDaysTakesNoReleasedCaptureInFavourOfAWithheldOne(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		var s api.Schedule
		n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "*/5 * * * *", "crawl": {"seeds": [%q], "collection": "news", %s}}`, o.url("/"), signedIn), &s)
		n.await("there is a run", func() bool { n.call("GET /v1/schedules/"+s.ID, "", &s); return s.LastCrawl != nil })
		released := n.ended(api.Crawl{ID: *s.LastCrawl})
		n.call("POST /v1/crawls/"+released.ID+"/release", "", nil)
		n.call("PATCH /v1/schedules/"+s.ID, `{"cron": "@yearly"}`, nil)
		n.crawl(o, signedIn)
		n.call("PATCH /v1/schedules/"+s.ID, `{"keep_days": 0.00001}`, nil)
		time.Sleep(10 * time.Minute)
		if answer := n.ask(&n.api, "GET /v1/crawls/"+released.ID, ""); answer.Code != http.StatusNotFound {
			n.Fatalf("the released run answers %d", answer.Code)
		}
		n.replay(o, "2001", "/story/3")
	})
}

func TestARunLendsNothingThatAnEarlierOneOnlyLinkedTo(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusFound, http.StatusForbidden, http.StatusNotFound} {
		bothRetentions(t, func(n *newsroom) {
			o := n.open(outlet{special: map[string][2]string{
				"/":       {"text/html", `<a href=/old>Old</a>`},
				"/old":    {"text/html", `<img src=/pic.jpg><a href=/report>Report</a>`},
				"/new":    {"text/html", `<iframe src=/report></iframe>`},
				"/report": {"text/html", `<img src=/face.jpg>`},
			}})
			n.edit(func() { o.broken["/pic.jpg"], o.broken["/report"] = http.StatusForbidden, status })
			n.crawl(o, onlyNew)
			n.edit(func() { clear(o.broken); o.special["/"] = [2]string{"text/html", `<a href=/new>New</a>`} })
			later := n.crawl(o, onlyNew)
			n.wantCaptures(o.url("/face.jpg"), 1)
			n.delete(later)
			time.Sleep(time.Minute)
			n.wantCaptures(o.url("/pic.jpg"), 1)
			if strings.Contains(n.publicBodies(o.url("/report")), "face.jpg") {
				n.Errorf("the frame is public after a link to it got %d", status)
			}
			n.wantCaptures(o.url("/face.jpg"), 0)
		})
	}
}

func TestARunLendsNothingThatItFetchedForAnotherVersionOfAPage(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]string{"failed": onlyNew, "was cut short": onlyNew + `, "limits": {"max_pages": 2}`} {
		t.Run(name, func(t *testing.T) {
			bothRetentions(t, func(n *newsroom) {
				o := n.open(outlet{special: map[string][2]string{
					"/":           {"text/html", `<a href=/story>Story</a>`},
					"/robots.txt": {"text/plain", ""},
					"/story":      {"text/html", `<img src=/pic.jpg>`},
				}})
				n.edit(func() { o.broken["/pic.jpg"], o.broken["/face.jpg"] = http.StatusForbidden, http.StatusForbidden })
				n.crawl(o, first)
				n.wantCaptures(o.url("/story"), 1)
				n.edit(func() { o.special["/story"] = [2]string{"text/html", `<img src=/face.jpg>`} })
				second := n.crawl(o, `"only_new": {"pages_s": 0}`)
				n.edit(func() { clear(o.broken) })
				third := n.crawl(o, onlyNew)
				n.wantCaptures(o.url("/face.jpg"), 1)
				n.delete(second)
				n.delete(third)
				time.Sleep(time.Minute)
				n.wantCaptures(o.url("/pic.jpg"), 1)
				n.wantCaptures(o.url("/face.jpg"), 0)
			})
		})
	}
}

func TestKeepDaysTakesNoRedirect(t *testing.T) {
	t.Parallel()
	for _, middle := range []string{"/photo.jpg", "/grey.jpg"} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.open(outlet{special: map[string][2]string{"/": {"text/html", `<a href=/get>Photograph</a>`}}})
			to := func(target string) func() {
				return func() { o.broken["/get"], o.leadsTo = http.StatusFound, map[string]string{"/get": target} }
			}
			n.pruneRuns(o, `"name": "weekly"`, to("/grey.jpg"), to(middle), to("/grey.jpg"))
			listed := n.ask(&n.api, "GET /v1/collections/news/cdx?fl=status&url="+o.url("/get"), "").Body.String()
			if got := strings.Count(listed, "302"); got != 3 {
				n.Errorf("%d redirects are left if the second leads to %s", got, middle)
			}
		})
	}
}

func TestAPageKeepsAMendedPictureBehindRedirects(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(outlet{special: map[string][2]string{
			"/":      {"text/html", `<a href=/story>Story</a>`},
			"/story": {"text/html", `<img src=/old.jpg>`},
		}})
		n.edit(func() { o.broken["/old.jpg"] = http.StatusForbidden })
		n.crawl(o, onlyNew)
		n.edit(func() {
			o.broken["/old.jpg"], o.broken["/moved.jpg"] = http.StatusFound, http.StatusFound
			o.leadsTo = map[string]string{"/old.jpg": "/moved.jpg", "/moved.jpg": "/pic.jpg"}
		})
		n.delete(n.crawl(o, onlyNew))
		time.Sleep(time.Minute)
		n.wantCaptures(o.url("/pic.jpg"), 1)
	})
}

func TestAPageKeepsAMendedPictureThatTheFrontPageShowsToo(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(outlet{special: map[string][2]string{
			"/":        {"text/html", `<a href=/story>Story</a>`},
			"/story":   {"text/html", `<img src=/old.jpg><link rel=stylesheet href=/old.css>`},
			"/old.css": {"text/css", `p{background:url(back.jpg)}`},
		}})
		n.edit(func() { o.broken["/old.jpg"], o.broken["/old.css"] = http.StatusForbidden, http.StatusForbidden })
		n.crawl(o, onlyNew)
		n.edit(func() {
			o.broken, o.leadsTo = map[string]int{"/old.jpg": http.StatusFound}, map[string]string{"/old.jpg": "/pic.jpg"}
			o.special["/"] = [2]string{"text/html", `<img src=/pic.jpg><img src=/back.jpg><img src=/private/pic.jpg>`}
		})
		n.delete(n.crawl(o, onlyNew))
		time.Sleep(time.Minute)
		n.wantCaptures(o.url("/pic.jpg"), 1)
		n.wantCaptures(o.url("/back.jpg"), 1)
		n.wantCaptures(o.url("/private/pic.jpg"), 0)
	})
}

func TestKeepDaysReadsAPageInAnyEncoding(t *testing.T) {
	t.Parallel()
	wide := func(text string) string { return strings.Join(strings.Split(text, ""), "\x00") + "\x00" }
	for contentType, texts := range map[string][2]string{
		"text/html; charset=windows-1251": {"\xef\xeb\xe0\xf2\xe8 \xe7\xe0 \xe2\xf1\xe5 ", "\xe2\xee\xf2 \xf7\xf2\xee \xe1\xfb\xeb\xee "},
		"text/html":                       {"\xef\xeb\xe0\xf2\xe8 \xe7\xe0 \xe2\xf1\xe5 ", "\xe2\xee\xf2 \xf7\xf2\xee \xe1\xfb\xeb\xee "},
		"text/plain; charset=utf-16le":    {wide("now on sale "), wide("no seal won ")},
	} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.open(outlet{})
			says := func(text string) func() {
				return func() { o.special = map[string][2]string{"/": {contentType, text}} }
			}
			n.pruneRuns(o, `"name": "weekly"`, says(texts[0]+"1\x00"), says(texts[1]+"2\x00"), says(texts[0]+"3\x00"))
			if !strings.Contains(n.publicBodies(o.url("/")), texts[1]) {
				n.Errorf("the article in %s is gone", contentType)
			}
		})
	}
}

func TestKeepDaysTakesNoPageWithAnErrorsStatus(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{listed: 4, articles: 4, wholeErrors: true})
		n.pruneRuns(o, `"name": "weekly"`,
			func() { o.broken = map[string]int{"/story/1": 404, "/story/2": 410, "/story/3": 403, "/story/4": 403} },
			func() {
				o.broken = map[string]int{"/story/1": 404, "/story/2": 410, "/story/4": 404}
				o.special = map[string][2]string{"/story/2": {"text/html", "Gone."}, "/story/4": {"text/html", "Gone."}}
			})
		for path, want := range map[string]string{"/story/1": "404 404", "/story/2": "410 410", "/story/3": "403 200", "/story/4": "403 404"} {
			var got []string
			for _, c := range linesOf(n.ask(&n.api, "GET /v1/collections/news/cdx?url="+o.url(path), "").Body.String()) {
				got = append(got, c.Status)
			}
			if strings.Join(got, " ") != want {
				n.Errorf("%s is left with %q, want %s", path, got, want)
			}
		}
	})
}

func TestKeepDaysTakesNoSoundCaptureInFavourOfADamagedOne(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(n *newsroom, object store.Object){
		"lost": func(n *newsroom, object store.Object) { check(n.store.Delete(n.ctx, object.Name)) },
		"rotten": func(n *newsroom, object store.Object) {
			for at := int64(0); at < object.Size; at += 100 {
				n.store.Corrupt(object.Name, at)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				o := n.open(smallOutlet())
				var s api.Schedule
				n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "*/5 * * * *", "crawl": {"seeds": [%q], "collection": "news"}}`, o.url("/")), &s)
				n.await("there is a run", func() bool { n.call("GET /v1/schedules/"+s.ID, "", &s); return s.LastCrawl != nil })
				sound := n.ended(api.Crawl{ID: *s.LastCrawl})
				n.call("PATCH /v1/schedules/"+s.ID, `{"cron": "@yearly"}`, nil)
				later, harmed := n.crawl(o, `"name": "later"`), 0
				time.Sleep(2 * time.Minute)
				for _, object := range n.store.Objects() {
					if strings.HasPrefix(object.Name, "warc/"+later.ID) && strings.HasSuffix(object.Name, ".warc.gz") {
						harm(n, object)
						harmed++
					}
				}
				n.call("PATCH /v1/schedules/"+s.ID, `{"keep_days": 0.00001}`, nil)
				time.Sleep(10 * time.Minute)
				if answer := n.ask(&n.api, "GET /v1/crawls/"+sound.ID, ""); answer.Code != http.StatusNotFound || harmed == 0 {
					n.Fatalf("the sound run answers %d, and %d files are harmed", answer.Code, harmed)
				}
				n.replay(o, "1999", "/story/3")
			})
		})
	}
}

func TestAMendedStyleSheetThatCannotBeReadUnlistsNoOtherEmbed(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{special: map[string][2]string{
			"/":      {"text/html", `<a href=/story>Story</a>`},
			"/story": {"text/html", `<img src=/pic.jpg><link rel=stylesheet href=/site.css>`},
		}})
		n.edit(func() { o.broken["/pic.jpg"], o.broken["/site.css"] = http.StatusForbidden, http.StatusForbidden })
		n.crawl(o, onlyNew)
		n.edit(func() { clear(o.broken) })
		later := n.crawl(o, onlyNew)
		n.await("its file is lost", func() bool {
			for _, object := range n.store.Objects() {
				if strings.HasPrefix(object.Name, "warc/"+later.ID) && strings.HasSuffix(object.Name, ".warc.gz") {
					return n.store.Delete(n.ctx, object.Name) == nil
				}
			}
			return false
		})
		time.Sleep(time.Minute)
		n.delete(later)
		time.Sleep(time.Minute)
		n.wantCaptures(o.url("/pic.jpg"), 1)
	})
}

func TestKeepDaysLeavesASeedsTextThatIsAsShortAsATeaser(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		says := func(text string) func() {
			return func() { o.special = map[string][2]string{"/": {"text/html", "<title>News</title>" + text}} }
		}
		n.pruneRuns(o, `"name": "weekly"`, says("Pay to read on."), says("The mayor has resigned."), says("This name is parked."))
		if !strings.Contains(n.publicBodies(o.url("/")), "mayor") {
			n.Error("its only capture is gone")
		}
	})
}

func TestKeepDaysLeavesEachEditionOfASeedWithOneFigureOrIcon(t *testing.T) {
	t.Parallel()
	for _, page := range []string{"<table><tr><td>Euro<td>1.0%d</table>", `<p>Risk of fire <i class="level-%d"></i>`} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.open(outlet{})
			edition := func() {
				o.edition++
				o.special = map[string][2]string{"/": {"text/html", fmt.Sprintf(page, o.edition)}}
			}
			n.pruneRuns(o, `"name": "weekly"`, edition, edition, edition)
			n.wantCaptures(o.url("/"), 3)
		})
	}
}

func TestKeepDaysLeavesEveryBody(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(outlet{wholeErrors: true})
		paths, versions := []string{"/", "/feed/", "/robots.txt", "/pic.jpg", "/refused.jpg", "/busy"}, []int{1, 2, 2, 3, 3, 3}
		next := func() {
			v := versions[o.edition]
			o.special = map[string][2]string{
				"/":            {"text/html", fmt.Sprintf("<title>Gazette</title><p>As of 10:0%d</p><img src=/pic.jpg><img src=/refused.jpg><a href=/busy>More</a><a href=/feed/>Feed</a>", v)},
				"/feed/":       {"application/rss+xml", fmt.Sprintf("<rss><channel><lastBuildDate>%d</lastBuildDate></channel></rss>", v)},
				"/robots.txt":  {"text/plain", fmt.Sprintf("User-agent: *\nDisallow: /private/%d\n", v)},
				"/pic.jpg":     {"image/jpeg", fmt.Sprint("picture ", v)},
				"/refused.jpg": {"text/plain", fmt.Sprint("refusal ", v)},
				"/busy":        {"text/html", fmt.Sprint("notice ", v)},
			}
			o.broken = map[string]int{"/refused.jpg": http.StatusForbidden, "/busy": http.StatusForbidden}
			o.edition++
		}
		n.pruneRuns(o, `"name": "weekly"`, slices.Repeat([]func(){next}, len(versions))...)
		for _, path := range paths {
			left, digests := linesOf(n.ask(&n.api, "GET /v1/collections/news/cdx?url="+o.url(path), "").Body.String()), map[string]bool{}
			for _, c := range left {
				digests[c.Digest] = true
			}
			if len(digests) != 3 || len(left) != len(versions) {
				n.Errorf("%s is left with %d versions of 3, in %d captures of %d", path, len(digests), len(left), len(versions))
			}
		}
	})
}

func TestKeepDaysTakesNoRepeatIfItIsShorterThanTheTimeBetweenRuns(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "*/5 * * * *", "keep_days": 0.0001, "crawl": {"seeds": [%q], "collection": "news"}}`, o.url("/")), nil)
		time.Sleep(19 * time.Minute)
		n.edit(func() {
			if o.asked["/story/3"] != 3 {
				n.Errorf("%d runs have fetched the article", o.asked["/story/3"])
			}
		})
		for _, path := range stories(1, 3) {
			n.wantCaptures(o.url(path), 3)
			for _, timestamp := range n.captures(o.url(path)) {
				n.replay(o, timestamp, path)
			}
		}
	})
}
