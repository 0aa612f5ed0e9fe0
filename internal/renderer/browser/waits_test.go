package browser

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// renderOnce lets the home page wait for all that it misses.
func (s *site) renderOnce(t testing.TB, b *Browser, page Page) Result {
	t.Helper()
	page.Crawl, page.URL, page.Captured, page.Wait = t.Name(), home, captured, s.wait
	page.Takes, page.AtSeeds = takesAll, func(string) bool { return true }
	result, err := b.Render(t.Context(), page, s)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%v of CPU, and %d waits", result.CPU, s.waits)
	return result
}

func TestAWaitCostsAPageNoneOfItsTime(t *testing.T) {
	t.Parallel()
	// The page gives up after 3 s, or if it has been drawn only after that.
	s := scripted(`const t = Date.now(); fetch('/api', {signal: AbortSignal.timeout(3000)}).then(() => requestAnimationFrame(() => Date.now() - t < 3000 && goal()))`)
	s.politeness = 6 * time.Second
	got := s.renderOnce(t, start(t, Config{Time: 3 * time.Second}), Page{})
	if !slices.ContainsFunc(got.Missed, func(m Miss) bool { return m.URL == home+"goal" }) || got.Cut != "" || s.waits != 1 {
		t.Errorf("after %d waits it has missed %v, and says %q", s.waits, got.Missed, got.Cut)
	}
}

func TestAPageWaitsForWhatItNeedsToGoOn(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	for name, script := range map[string]string{
		"a picture with a listener": `const i = new Image; i.onerror = () => get('/end'); i.src = '/broken'`,
		"a click's file":            `add('<button onclick="import(\'/part.js\').then(() => get(\'/en\' + \'d.js\').finally(() => location = \'/end\'))">Show more</button>')`,
		"a synchronous request":     `const x = new XMLHttpRequest; x.open('GET', '/api', false); x.send(); get('/end')`,
	} {
		s := scripted(script)
		s.live[home+"part.js"] = ok("text/javascript", "")
		got := s.renderOnce(t, b, Page{Clicks: crawl.ClicksSafe})
		if !s.saved[home+"end"] && !slices.Contains(got.Links, Link{home + "end", crawl.HopLink}) || slices.ContainsFunc(got.Missed, func(m Miss) bool { return m.Again }) {
			t.Errorf("%s: the archive has %v, and the page has missed %v", name, s.saved, got.Missed)
		}
	}
}

// pagers end a script that defines more.
var pagers = map[string]string{
	"scrolling": `add('<p id=end>x'); new IntersectionObserver(e => e.at(-1).isIntersecting && more()).observe(end)`,
	"a button":  `add('<button onclick=more()>Load more</button>')`,
}

// followList wants all links of a list, from one load. Each batch has 30.
func followList(t testing.TB, pager string, batches int) Result {
	s := scripted(fmt.Sprintf(`let at = 0, busy; const more = async () => { if (busy || at == %d) return; busy = true; await get('/api?page=' + at);
		list.insertAdjacentHTML('beforeend', Array.from({length: 30}, (_, i) => '<a style="display:block;height:30px" href=/item/' + at + '/' + i + '>x</a>').join('')); at++, busy = false };
		add('<div id=list></div>');`, batches) + pager)
	s.save(home + "api?page=0") // A decoy has shown that the button loads content.
	got := s.renderOnce(t, start(t, Config{}), Page{Clicks: crawl.ClicksSafe})
	items := slices.DeleteFunc(got.Links, func(l Link) bool { return !strings.Contains(l.URL, "/item/") })
	if len(items) != 30*batches || got.Cut != "" || got.Unclicked || len(got.Missed) > 0 {
		t.Errorf("it found %d items, missed %v, left controls: %t, and says %q", len(items), got.Missed, got.Unclicked, got.Cut)
	}
	return got
}

func TestALongListIsFollowedToItsEndInOneLoad(t *testing.T) {
	for name, pager := range pagers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			followList(t, pager, 3*maxVariants/2)
		})
	}
}

func TestAListNeedsOnlyOneLoadMoreForItsDecoyOrTripwire(t *testing.T) {
	t.Parallel()
	const batches = 20
	b := start(t, Config{})
	for name, script := range map[string]string{
		"a button in no language": `add('<div id=list></div><button onclick="more(get(\'/l/\' + at))">Qux</button>')`,
		"a POST that seems to read": `add('<div id=list></div><p id=end>x'); new IntersectionObserver(e => e.at(-1).isIntersecting &&
			more(fetch('/api', {method: 'POST', headers: {'Content-Type': 'application/json'}, body: JSON.stringify({page: at})}).then(r => r.json()))).observe(end)`,
	} {
		s := scripted(fmt.Sprintf(`let at = 1; const more = asked => asked.then(r => at <= %d &&
			list.insertAdjacentHTML('beforeend', '<a style="display:block;height:900px" href=/item/' + at++ + '>' + r.title + '</a>'));`, batches) + script)
		page := Page{Clicks: crawl.ClicksSafe, Posts: crawl.PostsReads}
		for _, miss := range s.renderOnce(t, b, page).Missed {
			s.save(miss.Name())
		}
		if got := s.renderOnce(t, b, page); !slices.Contains(got.Links, Link{fmt.Sprint(home, "item/", batches), crawl.HopLink}) {
			t.Errorf("%s: it found %v, and missed %v", name, got.Links, got.Missed)
		}
	}
}

// BenchmarkLists shows how the cost of a batch grows with the length of its list.
//
//	FAIRSHARE_TEST_LONG=1 go test ./internal/renderer/browser -run xxx -bench Lists -benchtime 1x
func BenchmarkLists(b *testing.B) {
	for name, pager := range pagers {
		for _, batches := range []int{200, 1000, 3000} {
			b.Run(fmt.Sprint(name, "/", batches), func(b *testing.B) {
				b.ReportMetric(float64(followList(b, pager, batches).CPU.Milliseconds())/float64(batches), "CPU-ms/batch")
			})
		}
	}
}

func TestAListEndsAtItsBoundAndSaysSo(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	b.config.batches = 2 * maxVariants
	s := scripted(`(function f(n) { get('/api?after=' + n).then(() => (add('<a href=/item/' + n + '>x</a>'), f(n + 1))) })(0)`)
	got := s.renderOnce(t, b, Page{})
	if n := len(s.saved); n < b.config.batches || n > b.config.batches+2*maxVariants || !strings.Contains(got.Cut, "batches") {
		t.Errorf("it saved %d URLs, and says %q", n, got.Cut)
	}
}
