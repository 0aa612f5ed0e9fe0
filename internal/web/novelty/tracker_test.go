package novelty

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

func TestATrackerAndItsCheckpointsStayBounded(t *testing.T) {
	for crowded, most := range map[bool]int64{false: 3 << 20, true: 3 << 20 / partOverBudget} {
		tracker, random := New(nil), rand.New(rand.NewPCG(1, 2))
		tracker.SetOverBudget(crowded)
		for i := range 30_000 {
			var s sketch
			for range 20 {
				mark := random.Uint32()
				s.marks = s.marks.with(mark).with(mark)
			}
			url := fmt.Sprintf("http://%s.test/%s/?utm_source=%d&%s=x", word(i), word(i), i, word(i))
			tracker.Judge(Page{Entry: crawl.Entry{URL: url}, Status: 200, Sketch: s.encode()})
			if tracker.Take(false); tracker.Bytes() > most {
				t.Fatalf("%d bytes after %d pages", tracker.Bytes(), i)
			}
		}
		if checkpoint := tracker.Take(true); int64(len(checkpoint)) > most/2 || New([][]byte{checkpoint}).Bytes() > 3<<20 {
			t.Errorf("a checkpoint has %d bytes", len(checkpoint))
		}
	}
}

func TestATrapEndsAlthoughItsHolderDiesAfterEachPage(t *testing.T) {
	c := calendars()["in Russian"]
	c.steps, c.events = []int{-1, 1}, monthsAway(-30, 2)
	steady, crashing := run(t, c.site(), mode{window: 1}, 3000), run(t, c.site(), mode{window: 1, crashEvery: 1}, 3000)
	if len(crashing.queue) > 0 || crashing.requests != steady.requests {
		t.Errorf("%d requests with crashes, and %d without", crashing.requests, steady.requests)
	}
}

func TestMostPagesOfALargeSiteAreNotReadAndATrapAmongThemStillEnds(t *testing.T) {
	const stories = 3000
	s := home(func(r request) answer {
		var n int
		r.scan("/story/%d", &n)
		if n >= stories {
			return answer{title: "No such story", links: series("/story/%d", 2*n, 2*n+2)}
		}
		return answer{title: "Story", extra: prose(n), real: r.Path, links: series("/story/%d", 3*n+1, min(3*n+4, stories+1))}
	}, "/story/0")
	specimen{"stories", s, stories, stories + 500}.check(t, func(t *testing.T, c *trial) {
		if c.unread < stories*3/4 {
			t.Errorf("only %d were not read", c.unread)
		}
	})
}

func TestManyURLsWithOneShortAnswerAreNoticed(t *testing.T) {
	for want, page := range map[int64]site{
		40: func(r request) answer {
			return answer{title: "Zugriff verweigert", extra: noises["tokens"](r) + noises["a clock"](r)}
		},
		0: func(r request) answer { return answer{title: r.Path} },
		39: func(r request) answer {
			if r.Path == "/p0" {
				return answer{title: "Sign in", links: series("/p%d", 0, 5)}
			}
			return answer{location: "/p0?next=" + r.Path}
		},
	} {
		if c := run(t, home(page, series("/p%d", 0, 40)...), mode{window: 1, crashEvery: 3}, 50); c.sameAnswers != want {
			t.Errorf("%d URLs, want %d", c.sameAnswers, want)
		}
	}
}

func TestProseIsToldByEveryByte(t *testing.T) {
	for c := range 256 {
		for at := range 21 {
			text := bytes.Repeat([]byte{0xff}, 21)
			if text[at] = byte(c); hasDigitOrSlash(text) != ('/' <= c && c <= '9') {
				t.Fatalf("%#x at %d", c, at)
			}
		}
	}
}

// judgeAnything checks that no page, sketch or stored state can break a Tracker, and that no first page loses a link.
func judgeAnything(t *testing.T, ref, link string, data []byte) {
	url, err := weburl.Resolve("http://a.test/", ref)
	if err != nil {
		return
	}
	scope, _ := crawl.NewScope(crawl.ScopeRules{Kind: crawl.ScopeAny, Embeds: true}, nil)
	page := read(crawl.Entry{URL: url}, answer{title: "x" + ref, extra: string(data) + `<img src="` + link + `">`, links: []string{link}}, scope, nil)
	tracker := New(nil)
	if verdict := tracker.Judge(page); verdict.Dropped > 0 && len(data) < 500 {
		t.Errorf("%q lost links", url)
	}
	if name := urlwords.Bare(url); len(name) > len(url) || weburl.Origin(name) != weburl.Origin(url) {
		t.Errorf("%q has the name %q", url, name)
	}
	page.Sketch, page.Entry.Details = data, crawl.Details("").With(crawl.Trail, string(data))
	New([][]byte{data}).Judge(page)
}

func FuzzJudge(f *testing.F) {
	f.Add("/(S(a))/b;jsessionid=1?utm_x=2026-06&c=%25", "//u;v@h/a;b?c", []byte("<p>12:30 &#1055; 1,5 a/b<script>x</script>"))
	f.Fuzz(judgeAnything)
}

func TestRandomPagesBreakNothing(t *testing.T) {
	r := request{random: rand.New(rand.NewPCG(3, 4))}
	const alphabet = "//??&&==;;%25@.:,-+(S)<>#09aaZ \xc3"
	for range 3000 {
		judgeAnything(t, token(r, alphabet, r.random.IntN(20)), token(r, alphabet, r.random.IntN(12)), []byte(token(r, alphabet+"\x00\x00\x01", r.random.IntN(90))))
	}
}

func TestPagesThatMissTheCookieOfAnInnerPageAreNoticed(t *testing.T) {
	for cookies, want := range map[bool]int64{true: 20, false: 0} {
		catalogue := home(func(r request) answer {
			if r.Path == "/catalogue" {
				return answer{title: "Catalogue", cookies: cookies, links: series("/record?id=%d", 0, 20)}
			}
			return answer{title: "Your session has ended", links: []string{"/", "/catalogue", "/record?id=0"}}
		}, "/catalogue")
		if c := run(t, catalogue, mode{window: 1, crashEvery: 3}, 50); c.sameAnswers != want {
			t.Errorf("%d URLs, want %d", c.sameAnswers, want)
		}
	}
}

// A shape that passed for a new one would be taken for a filter's, and lose its links.
func TestACatalogueLosesNoLinksToAShapeThatHasNotBeenFetchedForLong(t *testing.T) {
	const seed, items = "http://valley.test/", 1000
	scope, err := crawl.NewScope(crawl.DefaultSpec().Scope, []string{seed})
	if err != nil {
		t.Fatal(err)
	}
	for _, firstToLink := range []int{0, items - 200} {
		tracker := New(nil)
		tracker.SetOverBudget(true)
		judge := func(folder string, n int, links []string) int64 {
			e := crawl.Entry{URL: fmt.Sprint(seed, folder, n), Via: seed + "item/500", Path: "L", Depth: 1}
			return tracker.Judge(read(e, answer{title: fmt.Sprint(n), links: links}, scope, nil)).Dropped
		}
		dropped := judge("item/", 500, nil) + judge("map/", 30_000, nil)
		for i := range items {
			links := series("/item/%d", 100_000+40*i, 100_040+40*i)
			if i >= firstToLink {
				links = append(links, fmt.Sprint("/map/", 40_000+i))
			}
			dropped += judge("item/", 50_000+i, links)
		}
		if dropped > 0 {
			t.Errorf("with links to maps from item %d on, %d were dropped", firstToLink, dropped)
		}
	}
}

func TestACatalogueIsOneAlsoUnderAHostNameThatLooksRandom(t *testing.T) {
	const seed = "http://d1f3a9c07be24.hosting.test/"
	scope, err := crawl.NewScope(crawl.DefaultSpec().Scope, []string{seed})
	if err != nil {
		t.Fatal(err)
	}
	barren := func(seed string) (n int) {
		tracker := New(nil)
		for i := range 300 {
			e := crawl.Entry{URL: fmt.Sprint(seed, "item/", i+1), Via: fmt.Sprint(seed, "item/", i), Path: "L", Depth: 1}
			if tracker.Judge(read(e, answer{title: fmt.Sprintf("Shelf %d, box %d", i/20+1, i%20+1)}, scope, nil)).Barren {
				n++
			}
		}
		return n
	}
	if got, want := barren(seed), barren("http://valley.test/"); got != want {
		t.Errorf("%d pages bring nothing new, and %d under a plain name", got, want)
	}
}

func TestATrapThatMakesUpHostsEnds(t *testing.T) {
	scope, _ := crawl.NewScope(crawl.ScopeRules{Kind: crawl.ScopeAny, SkipTraps: true}, nil)
	for kind, name := range map[string]func(int) string{"words": func(n int) string { return word(n) }, "numbers": func(n int) string { return fmt.Sprint("h", n) }} {
		tracker, queue, hosts := New(nil), []crawl.Entry{{URL: "http://valley.test/"}}, 0
		for ; len(queue) > 0 && hosts < 10_000; queue = queue[1:] {
			hosts += 2
			choice := each(0, 8, func(i int) string { return prose(mix(uint64(hosts), uint64(i)) % 40) })
			links := []string{"http://" + name(hosts) + ".valley.test/", "http://" + name(hosts+1) + ".valley.test/"}
			verdict := tracker.Judge(read(queue[0], answer{title: "News", extra: strings.Join(choice, ""), links: links}, scope, nil))
			queue[0].Details = queue[0].Details.With(crawl.Trail, verdict.Trail)
			for link := range verdict.Links.Each() {
				queue = append(queue, queue[0].Follow(link))
			}
		}
		if t.Log(kind, hosts); len(queue) > 0 {
			t.Errorf("with %s it goes on after %d hosts", kind, hosts)
		}
	}
}

func TestTwoEqualAnswersAreNoticedAtASiteThatGivesOutIDs(t *testing.T) {
	const site = "http://a.test"
	scope, _ := crawl.NewScope(crawl.ScopeRules{Kind: crawl.ScopeAny}, nil)
	for _, c := range []struct {
		second string
		hasIDs bool
		want   int64
	}{{"/b", true, 2}, {"/a?id=2", true, 2}, {"/b?lang=en", true, 2}, {"/b", false, 0}, {"/a?lang=en", true, 0}, {"/a/", true, 0}, {"/a?next=%2Fa", true, 0}, {"/a?utm_source=x", true, 0}} {
		for _, isRendered := range []bool{false, true} {
			tracker, got := New(nil), int64(0)
			for _, path := range []string{"/a", c.second} {
				page := read(crawl.Entry{URL: site + path, Via: site + "/a", Path: "L"}, answer{title: "Help", extra: prose(1), links: series("/p%d", 0, 9)}, scope, nil)
				page.MeetsSessions, page.Rendered = c.hasIDs, isRendered
				got += tracker.Judge(page).SameAnswers
			}
			if got != c.want {
				t.Errorf("%+v, rendered: %t: %d URLs", c, isRendered, got)
			}
		}
	}
}

func TestNoticesThatDifferOnlyByTheirWayBackAreTheSameAnswer(t *testing.T) {
	const site = "http://a.test"
	scope, _ := crawl.NewScope(crawl.ScopeRules{Kind: crawl.ScopeAny}, nil)
	for isNotice, want := range map[bool]int64{true: 2, false: 0} {
		tracker, got := New(nil), int64(0)
		for i, path := range []string{"/harbour", "/castle"} {
			if isNotice {
				i = 0
			}
			page := read(crawl.Entry{URL: site + path, Via: site + "/", Path: "L"}, answer{title: "Help", extra: prose(i), links: []string{"/search?next=" + path}}, scope, nil)
			page.MeetsSessions = true
			got += tracker.Judge(page).SameAnswers
		}
		if got != want {
			t.Errorf("a notice: %t: %d URLs", isNotice, got)
		}
	}
}
