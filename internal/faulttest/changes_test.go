package faulttest

import (
	"encoding/csv"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

const changesOfNews = "/v1/collections/news/changes?"

// listChanges follows a list's cursors.
func (n *newsroom) listChanges(target string) (all api.ChangeList) {
	n.Helper()
	of := &n.public
	if strings.HasPrefix(target, "/v1") {
		of = &n.api
	}
	for cursor := ""; ; {
		var some api.ChangeList
		answer := n.ask(of, "GET "+target+cursor, "")
		if answer.Code != http.StatusOK || json.Unmarshal(answer.Body.Bytes(), &some) != nil {
			n.Fatalf("%s: %d %s", target, answer.Code, answer.Body)
		}
		some.Changes, some.UnindexedCrawls = append(all.Changes, some.Changes...), max(all.UnindexedCrawls, some.UnindexedCrawls)
		if all = some; some.Next == nil {
			return all
		}
		cursor = "&cursor=" + *some.Next
	}
}

// changes waits until no crawl is left to index.
func (n *newsroom) changes(query string) []api.Change {
	n.Helper()
	var list api.ChangeList
	n.await("all is indexed", func() bool { list = n.listChanges(changesOfNews + query); return list.UnindexedCrawls == 0 })
	return list.Changes
}

// wantChanges takes lines such as "changed o1/p3 +1 -1", in any order.
func (n *newsroom) wantChanges(query string, want ...string) []api.Change {
	n.Helper()
	var got []string
	changes := n.changes(query)
	for _, c := range changes {
		got = append(got, fmt.Sprintf("%s %s +%d -%d", c.Kind, strings.Replace(c.URL[len("http://"):], ".news.test", "", 1), c.WordsAdded, c.WordsRemoved))
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		n.Errorf("changes?%s lists %q, want %q", query, got, want)
	}
	return changes
}

func (n *newsroom) watchNews(settings string) {
	n.Helper()
	n.call("PATCH /v1/collections/news", `{"watch": `+settings+`}`, nil)
}

func diffTarget(c api.Change) string {
	query := url.Values{"url": {c.URL}, "to": {c.After.Format(time.RFC3339Nano)}}
	if c.Before != nil {
		query.Set("from", c.Before.Format(time.RFC3339Nano))
	}
	return "/v1/collections/news/diff?" + query.Encode()
}

// marked returns the rows of a diff that differ, with the words that do in brackets.
func (n *newsroom) marked(target string) string {
	n.Helper()
	var d api.Diff
	var text strings.Builder
	n.call("GET "+target, "", &d)
	for _, row := range d.Rows {
		for i, side := range [][]api.DiffSpan{row.Before, row.After} {
			if row.Kind == api.RowSame {
				break
			}
			for _, span := range side {
				if span.Differs {
					span.Text = "[" + span.Text + "]"
				}
				text.WriteString(span.Text)
			}
			text.WriteByte("|;"[i])
		}
	}
	return text.String()
}

func TestOfTwoHundredNoisyPagesJustTheFourRealChangesAreListed(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		var agencies []*outlet
		for range 20 {
			agencies = append(agencies, n.open(outlet{}))
		}
		run := func(isEdited bool) {
			var urls []string
			for i, o := range agencies {
				texts, agency := map[string]string{}, i+1
				for page := range 10 {
					d, text, limit := newDice(uint64(10*i+page)), "<link rel=stylesheet href=/site.css>", 10
					if agency%2 == 0 {
						text += fmt.Sprintf("<meta name=csrf-token content=%x>", noise(fmt.Sprint(i, page, isEdited))[:16])
					}
					for range 300 {
						text += pick(d, strings.Fields("budget permit water school grant notice fund census")...) + " "
					}
					if isEdited && agency < 4 && page == 3 {
						limit = 15
					}
					if text += fmt.Sprintf("<p>The limit is %d parts per billion.<footer>", limit); agency%4 == 0 {
						text += time.Now().Format("Generated 15:04:05")
					}
					texts[fmt.Sprint("/p", page)] = text
				}
				urls = append(urls, n.write(o, texts)...)
			}
			n.save("news", urls, `, "dedup_against": "collection", "only_new": {"embeds_s": 86400}`)
		}
		run(false)
		n.wantChanges("")
		n.edit(func() { agencies[3].broken["/p4"] = http.StatusNotFound })
		time.Sleep(2 * second)
		run(true)
		if noisy := n.changes("limit=7"); len(noisy) != 53 {
			t.Errorf("%d pages differ in their text, want 53", len(noisy))
		}

		n.watchNews(fmt.Sprintf(`{"ignore": [%q]}`, api.IgnoreLike("Generated 12:00:00")))
		real := []string{"changed o0/p3 +1 -1", "changed o1/p3 +1 -1", "changed o2/p3 +1 -1", "gone o3/p4 +0 -307"}
		n.wantChanges("limit=1", real...)
		for _, c := range n.wantChanges("kind=changed", real[:3]...) {
			for _, target := range []string{diffTarget(c), "/v1/collections/news/diff?url=" + c.URL} {
				if got := n.marked(target); got != "The limit is [10] parts per billion.|The limit is [15] parts per billion.;" {
					t.Errorf("%s shows %s", target, got)
				}
			}
		}
		n.wantChanges("site="+agencies[1].host, real[1])
		n.watchNews(`{"within": "p"}`)
		n.wantChanges("since=1h", real...)
		if n.watchNews(`{}`); len(n.changes("")) != 53 {
			t.Error("what was ignored does not count again")
		}
		time.Sleep(time.Hour)
		n.wantChanges("since=1h")
	})
}

func TestAPageIsAddedChangesGoesAndComesBack(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		n.save("news", n.write(o, map[string]string{"/old": "first"}), "")
		for _, step := range []struct {
			status     int
			text, want string
		}{
			{404, "", ""}, {0, "one two", "added o0/new +2 -0"}, {0, "one<p>two", ""}, {403, "", ""}, {0, "one 2 3", "changed o0/new +2 -1"},
			{410, "", "gone o0/new +0 -3"}, {404, "", ""}, {0, "one 2 3 4", "back o0/new +1 -0"}, {0, "one two", "changed o0/new +1 -3"},
		} {
			n.edit(func() { o.broken["/new"] = step.status })
			c := n.save("news", n.write(o, map[string]string{"/new": step.text}), "")
			n.wantChanges("crawl="+c.ID, slices.DeleteFunc([]string{step.want}, func(s string) bool { return s == "" })...)
		}
		changes := n.changes("")
		if len(changes) != 5 || !slices.IsSortedFunc(changes, func(a, b api.Change) int { return b.After.Compare(a.After) }) {
			t.Errorf("%+v", changes)
		}
		for i, want := range []string{"one [2 3 4]|one [two];", "one 2 3|one 2 3 [4];", "[one 2 3]|;", "one|one [2 3];[two]|;", "|[one two];"} {
			if got := n.marked(diffTarget(changes[i])); got != want {
				t.Errorf("%+v shows %s, want %s", changes[i], got, want)
			}
		}
	})
}

func TestAWatchHasSettingsForSitesAndComparesAPageWholeThatLacksThePart(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		for run := range 2 {
			page := fmt.Sprintf("<nav>menu%d</nav><main>same<p>Visitors: %[1]d</main><aside>side%[1]d x%[1]d</aside>", run)
			n.save("news", n.write(o, map[string]string{"/a": page, "/b/1": page, "/b/2/x": page, "/bare": fmt.Sprint("bare", run)}), `, "dedup_against": "collection"`)
		}
		settings := fmt.Sprintf(`{"within":"main","ignore":["^Visitors"],"sites":[{"site":"%s/b/","within":"aside, main"},{"site":"%[1]s/b/2/","within":"body","ignore":["side"]}]}`, o.host)
		n.watchNews(settings)
		n.wantChanges("", "changed o0/b/1 +2 -2", "changed o0/b/2/x +1 -1", "changed o0/bare +1 -1")
		if got := n.marked("/v1/collections/news/diff?whole=true&url=" + o.url("/a")); strings.Count(got, "[") != 6 {
			t.Errorf("the whole page differs in %s", got)
		}
		for _, bad := range []string{
			`{"within": "main >"}`, `{"ignore": ["("]}`, `{"ignore": [""]}`, `{"ignore": ["x*"]}`, `{"ignore": ["(abcdefgh){1000}"]}`,
			`{"sites": [{"site": ""}]}`, `{"sites": [{"site": "a.test"}, {"site": "A.test/"}]}`,
		} {
			if answer := n.ask(&n.api, "PATCH /v1/collections/news", `{"watch": `+bad+`}`); answer.Code != http.StatusUnprocessableEntity || !strings.Contains(answer.Body.String(), "body.watch") {
				t.Errorf("%s: %d %s", bad, answer.Code, answer.Body)
			}
		}
		if answer := n.ask(&n.api, "PATCH /v1/collections/news", `{"watch": {}, "watch_was": {"within": "main"}}`); answer.Code != http.StatusConflict {
			t.Errorf("a change of settings that are out of date: %d %s", answer.Code, answer.Body)
		}
		var c struct{ Watch json.RawMessage }
		if n.call("PATCH /v1/collections/news", `{"title": "News", "watch_was": `+settings+`}`, &c); string(c.Watch) != settings {
			t.Errorf("the watch is now %s", c.Watch)
		}
		for _, bad := range []string{"changes?since=yesterday", "changes?kind=new", "changes?cursor=x", "changes?format=rss", "diff?url=x", "diff?from=2001&to=1999&url=" + o.url("/a")} {
			if answer := n.ask(&n.api, "GET /v1/collections/news/"+bad, ""); answer.Code != http.StatusUnprocessableEntity {
				t.Errorf("%s: %d %s", bad, answer.Code, answer.Body)
			}
		}
	})
}

func TestTwoRunsDoNotDifferBecauseOnlyOneHasRenderedThePage(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.restart("r0")
		o := n.open(outlet{scripted: true})
		run := func(render, source, data string, want ...string) {
			t.Helper()
			urls := n.write(o, map[string]string{"/": source + `<script src="/app.js"></script>`})
			n.edit(func() { o.special["/data/"] = [2]string{"application/json", data} })
			n.wantChanges("crawl="+n.save("news", urls, fmt.Sprintf(`, "render": %q`, render)).ID, want...)
		}
		run("off", "loading", "levee")
		run("all", "loading", "levee")
		run("off", "loading", "levee")
		run("all", "loading", "levee")
		run("off", "loading", "broken dam")
		run("all", "loading", "broken dam", "changed o0/ +2 -1")
		run("off", "wait", "broken dam", "changed o0/ +1 -1")
		run("all", "wait", "broken dam")
		run("all", "wait", "mended dam", "changed o0/ +1 -1")

		n.call("POST /v1/blocks", fmt.Sprintf(`{"url": %q}`, o.url("/data/")), nil)
		n.wantChanges("", "changed o0/ +1 -1")
		if answer := n.ask(&n.api, "GET /v1/collections/news/diff?whole=true&from=1999&url="+o.url("/"), ""); answer.Code != http.StatusOK || strings.Contains(answer.Body.String(), "dam") {
			t.Errorf("with the data blocked: %d %s", answer.Code, answer.Body)
		}
	})
}

func TestKeepDaysMakesNoChangeAndLosesNone(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		edition := func() {
			o.edition++
			o.special = map[string][2]string{"/": {"text/html", fmt.Sprint(`<a href=/same>edition</a> `, o.edition)}, "/same": {"text/html", filler("same", 5000)}}
		}
		n.pruneRuns(o, `"render": "off"`, edition, edition, edition, edition)
		n.wantCaptures(o.url("/same"), 4)
		n.wantChanges("", slices.Repeat([]string{"changed o0/ +1 -1"}, 3)...)
	})
}

func TestArchivedTextStaysTextInAFeedAndASpreadsheet(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const title = `=1+1,"<b>]]>&`
		o := n.open(outlet{})
		for run := range 2 {
			var urls []string
			n.edit(func() {
				o.special = map[string][2]string{}
				for page := range api.DefaultChanges + 5 {
					path := fmt.Sprint("/", page)
					o.special[path], urls = [2]string{"text/html", fmt.Sprint("<title>", title, "</title>", run)}, append(urls, o.url(path))
				}
			})
			n.save("news", urls, "")
		}
		changes := n.changes("")
		rows := must(csv.NewReader(n.ask(&n.api, "GET "+changesOfNews+"format=csv", "").Body).ReadAll())
		if len(rows) != 1+api.DefaultChanges+5 || rows[1][0] != changes[0].URL || rows[1][6] != "'"+title {
			t.Errorf("%d rows, such as %q", len(rows), rows[1])
		}

		n.call("PATCH /v1/collections/news", `{"access": "private"}`, nil)
		for _, format := range []string{"json", "csv", "atom"} {
			if answer := n.ask(&n.public, "GET /library/news/changes?format="+format, ""); answer.Code != http.StatusNotFound {
				t.Errorf("the public gets %d for %s of a private collection", answer.Code, format)
			}
		}
		n.call("PATCH /v1/collections/news", `{"access": "unlisted"}`, nil)
		if feed := n.ask(&n.public, "GET /library/news/changes?format=atom&limit=3", "").Body.String(); strings.Count(feed, "<entry>") != 3 {
			t.Errorf("the public's feed is %s", feed)
		}

		ids := map[string]bool{}
		for target := changesOfNews + "format=atom"; target != ""; {
			request, answer := httptest.NewRequest("GET", target, nil), httptest.NewRecorder()
			if n.api.ServeHTTP(answer, request); answer.Code != http.StatusUnauthorized || !strings.HasPrefix(answer.Header().Get("WWW-Authenticate"), "Basic") {
				t.Errorf("a reader without a password gets %d %v", answer.Code, answer.Header())
			}
			request.SetBasicAuth("reader", n.token)
			answer = httptest.NewRecorder()
			n.api.ServeHTTP(answer, request)
			var feed struct {
				XMLName xml.Name `xml:"http://www.w3.org/2005/Atom feed"`
				Entries []struct {
					ID    string `xml:"id"`
					Title string `xml:"title"`
				} `xml:"entry"`
			}
			check(xml.Unmarshal(answer.Body.Bytes(), &feed))
			for _, e := range feed.Entries {
				if ids[e.ID] = true; e.Title != "changed: "+title {
					t.Fatalf("an entry has the title %q", e.Title)
				}
			}
			target, _, _ = strings.Cut(strings.TrimPrefix(answer.Header().Get("Link"), "<"), ">")
		}
		if len(ids) != len(changes) {
			t.Errorf("the feed has %d entries for %d changes", len(ids), len(changes))
		}
	})
}

func TestASinglePagesRuleFollowsItsRedirect(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		site := rawSite{"a.test/": rawAnswer(http.StatusFound, "", "Location: /en/"), "a.test/other": rawAnswer(http.StatusFound, "", "Location: /en/other")}
		n.openRaw(site, nil)
		for _, word := range []string{"one", "two"} {
			n.edit(func() {
				site["a.test/en/"], site["a.test/en/other"] = rawPage("<p>Clock "+word), rawPage("<p>Clock "+word)
			})
			n.crawlSeeds([]string{"http://a.test/", "http://a.test/other"}, `"collection": "news"`)
			time.Sleep(2 * second)
		}
		n.watchNews(`{"sites": [{"site": "http://a.test/", "match": "exact", "ignore": ["^Clock"]}]}`)
		n.await("the page without a rule has changed", func() bool { return len(n.changes("")) > 0 })
		if got := n.changes(""); len(got) != 1 || got[0].URL != "http://a.test/en/other" {
			t.Errorf("the changes are %+v", got)
		}
	})
}
