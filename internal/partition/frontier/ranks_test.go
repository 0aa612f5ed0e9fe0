package frontier

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// inEverySize runs a test on a frontier that stays small, and on two that spill into tiny tables.
func inEverySize(t *testing.T, test func(*testing.T, *holder)) {
	for _, memory := range []int64{64 << 20, 64 << 10, 8 << 10} {
		t.Run(fmt.Sprint("memory=", memory), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := newPool(t, t.TempDir(), memory)
				defer pool.Close()
				h := newHolder(t, pool, storetest.New())
				defer func() { h.Close() }()
				test(t, h)
			})
		})
	}
}

type reading struct {
	url  string
	rank crawl.Rank
	why  Reason
}

// drainAgain counts all that is to be read again.
func (h *holder) drainAgain() map[reading]int {
	got := map[reading]int{}
	for idle := 0; ; idle++ {
		for _, item := range h.TakeAgain(1000, true) {
			got[reading{item.URL, item.Rank(), item.Again}]++
			h.Done(item)
			idle = 0
		}
		if stats := h.Stats(); stats.Again+stats.Shallower+stats.Unsieved == 0 {
			return got
		} else if idle > 100 {
			h.t.Fatalf("the frontier stands still: %+v", stats)
		}
		rest()
	}
}

// ways is the obvious seen-set with ranks.
type ways struct {
	mindDepth bool
	byURL     map[string][]crawl.Entry
	again     map[reading]int
	tooDeep   map[string]bool
	late      map[string]reading // the first embed of each URL that was a page before
}

func newWays(mindDepth bool) *ways {
	return &ways{mindDepth, map[string][]crawl.Entry{}, map[reading]int{}, map[string]bool{}, map[string]reading{}}
}

func (w *ways) asGood(a, b crawl.Entry, mindDepth bool) bool {
	role := a.IsSeed() || !b.IsSeed() && (b.IsEmbed() || !a.IsEmbed())
	return role && (!mindDepth || a.Depth <= b.Depth)
}

func (w *ways) add(e crawl.Entry) {
	has := func(is func(crawl.Entry) bool) bool { return slices.ContainsFunc(w.byURL[e.URL], is) }
	isCovered := has(func(o crawl.Entry) bool { return w.asGood(o, e, w.mindDepth) })
	if _, known := w.late[e.URL]; e.IsEmbed() && w.byURL[e.URL] != nil && !known && !has(crawl.Entry.IsEmbed) {
		if w.late[e.URL] = (reading{e.URL, e.Rank(), NowAnEmbed}); !isCovered {
			w.late[e.URL], w.byURL[e.URL] = reading{e.URL, e.Rank(), NowAnEmbed | Shallower}, append(w.byURL[e.URL], e)
		}
		return
	}
	if isCovered {
		return
	}
	var why Reason
	if !e.IsEmbed() && !has(func(o crawl.Entry) bool { return !o.IsEmbed() }) {
		why |= NowAPage
	}
	if e.IsSeed() {
		why |= NowASeed
	}
	if w.byURL[e.URL] != nil {
		w.again[reading{e.URL, e.Rank(), cmp.Or(why, Shallower)}]++
	}
	w.byURL[e.URL] = append(w.byURL[e.URL], e)
}

// wander adds many ways to few URLs, through commits and crashes.
func (w *ways) wander(h *holder, random *rand.Rand) {
	h.MindDepth(w.mindDepth)
	for step := range 300 {
		from := crawl.Entry{URL: pageURL(0, -1), Path: []string{"L", "LE", "LER"}[random.IntN(3)], Depth: uint32((300-step)/20 + random.IntN(3))}
		if random.IntN(20) == 0 {
			from.Path, from.Depth = "", 0
		}
		var links crawl.LinksBuilder
		for range 10 {
			n, hop := random.IntN(400), crawl.Hop("LLER"[random.IntN(4)])
			links.Add([]byte(pageURL(n%3, n)), hop)
			w.add(from.Child(pageURL(n%3, n), hop))
		}
		h.Add(from, links.Links())
		n := random.IntN(500)
		w.tooDeep[pageURL(n%3, n)] = true
		h.LeaveOut(linksOf(pageURL(n%3, n)))
		switch random.IntN(20) {
		case 0:
			h.commit()
			h.reopen()
		case 1:
			for _, item := range h.TakeAgain(5, true) {
				h.Requeue(item)
			}
		case 2, 3, 4:
			rest()
		}
	}
}

func TestEachURLIsFetchedOnceAndReadAgainForEachBetterWay(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			inEverySize(t, func(t *testing.T, h *holder) {
				w := newWays(seed > 0)
				h.cfg.MindDepth = w.mindDepth
				w.wander(h, rand.New(rand.NewPCG(seed, 45)))
				unfetched := maps.Clone(w.byURL)
				h.drain(func(item Item) {
					if unfetched[item.URL] == nil {
						t.Fatalf("%+v is given out twice", item.Entry)
					}
					first := unfetched[item.URL][0]
					late, isLate := w.late[item.URL]
					mayYield := isLate && strings.HasSuffix(first.Path, "L")
					switch {
					case mayYield && item.Rank() == late.rank:
						w.again[reading{item.URL, first.Rank(), NowAPage}]++
					case item.Entry != first, mayYield && !h.Stats().Spilled:
						t.Errorf("%+v is given out neither by its first way, nor by the embed of a link that waits", item.Entry)
					case isLate:
						w.again[late]++
					}
					delete(unfetched, item.URL)
				})
				if h.commit(); len(unfetched) > 0 || h.discovered != int64(len(w.byURL)) {
					t.Errorf("of %d URLs, %d are lost and %d discovered", len(w.byURL), len(unfetched), h.discovered)
				}
				if got := h.drainAgain(); !maps.Equal(got, w.again) {
					t.Errorf("the %d readings are not the %d better ways", len(got), len(w.again))
				}
				maps.DeleteFunc(w.tooDeep, func(url string, _ bool) bool { return w.byURL[url] != nil })
				if count, example := h.LeftOut(); count != int64(len(w.tooDeep)) || !w.tooDeep[example] {
					t.Errorf("it has left out %d URLs, such as %q; want %d", count, example, len(w.tooDeep))
				}
				w.checkBestRanks(t, h)
			})
		})
	}
}

func (w *ways) checkBestRanks(t *testing.T, h *holder) {
	for _, ways := range w.byURL {
		h.ReadAgain(ways[0])
	}
	want := map[reading]int{}
	for url, ways := range w.byURL {
		for i, e := range ways {
			if !slices.ContainsFunc(ways[i+1:], func(o crawl.Entry) bool { return w.asGood(o, e, w.mindDepth) }) {
				want[reading{url, e.Rank(), WiderScope}]++
			}
		}
	}
	if got := h.drainAgain(); !maps.Equal(got, want) {
		t.Errorf("the %d readings for a wider scope are not the %d best ways", len(got), len(want))
	}
}

func TestRequestsDifferByMethodAndBodyAndKeepTheirDetails(t *testing.T) {
	inEverySize(t, func(t *testing.T, h *holder) {
		from, want := crawl.Entry{URL: pageURL(0, -1), Path: "L"}.InCharset("euc-kr"), map[crawl.Entry]int{}
		for n := range 300 {
			link := crawl.Link{URL: []byte(pageURL(0, n/3)), Hop: crawl.HopEmbed}
			if n%3 > 0 {
				link.Details = link.Details.With(crawl.Body, fmt.Sprint("{ query: ", n, " }")).With(crawl.Method, "POST")
			}
			var links crawl.LinksBuilder
			links.AddLink(link)
			want[from.Follow(link)]++
			link.Details = link.Details.With(crawl.ScriptHeaders, "Accept: */*") // It is the same request.
			links.AddLink(link)
			if h.Add(from, links.Links()); n%50 == 49 {
				h.commit()
				h.reopen()
				rest()
			}
		}
		got := map[crawl.Entry]int{}
		if h.drain(func(item Item) { got[item.Entry]++ }); !maps.Equal(got, want) {
			t.Errorf("the %d requests that it gave are not the %d that it got", len(got), len(want))
		}
	})
}

// appendEntryOfFormat6 is how formats 2 and 6 wrote an entry.
func appendEntryOfFormat6(b []byte, e, previous crawl.Entry) []byte {
	b = appendBool(appendText(b, e.URL, previous.URL), e.Via == previous.Via)
	if e.Via != previous.Via {
		b = appendText(b, e.Via, e.URL)
	}
	return appendInt(appendInt(appendBytes(b, e.Path), e.Depth), e.Seed)
}

func TestCharsetsAndKeysOfTheScopeAreReadFromEarlierFormats(t *testing.T) {
	const page, sheet = "http://a.test/", "http://a.test/a.css"
	inKorean := crawl.Entry{URL: sheet, Via: page}.InCharset("euc-kr")
	var lastOld, lastNew crawl.Entry
	for _, c := range []struct {
		old, want crawl.Entry
		kind      linkKind
	}{
		{old: crawl.Entry{URL: "seed://a.test"}, want: crawl.Entry{URL: "a.test"}, kind: scopeKey},
		{old: crawl.Entry{URL: sheet, Via: page + " euc-kr"}, want: inKorean},
		{old: crawl.Entry{URL: sheet, Via: page + " euc-kr"}, want: inKorean},
		{old: crawl.Entry{URL: sheet, Via: page}, want: crawl.Entry{URL: sheet, Via: page}},
		{old: crawl.Entry{URL: sheet + " euc-kr", Via: page}, want: inKorean},
	} {
		d := decoder{rest: appendEntryOfFormat6(nil, c.old, lastOld)}
		got, tag := d.entry(&lastNew)
		if d.bad || got != c.want || linkKind(tag) != c.kind {
			t.Errorf("%+v is read as %+v with the tag %d", c.old, got, tag)
		}
		lastOld, lastNew = c.old, got
	}
}

// A render that finds a new URL makes its crawl render more, and warn of the pages that it has passed over.
func TestABetterWayToARecentURLDoesNotCountAsNew(t *testing.T) {
	inEverySize(t, func(t *testing.T, h *holder) {
		h.grow(0, 500, 1)
		var redirect crawl.LinksBuilder
		redirect.Add([]byte(pageURL(1, 0)), crawl.HopRedirect)
		h.LeaveOut(linksOf(pageURL(1, 0)))
		rest()
		h.Close() // Otherwise the sieve might resize, and so empty, the cache of recent links in between.
		synctest.Wait()
		if got := h.Add(crawl.Entry{Path: "LE"}, redirect.Links()); got != 1 {
			t.Errorf("its first way counts as %d new URLs", got)
		}
		if got := h.Add(crawl.Entry{Path: "L"}, linksOf(pageURL(1, 0))); got != 0 {
			t.Errorf("a better one counts as %d", got)
		}
	})
}
