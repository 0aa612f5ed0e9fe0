package browser

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// clickThrough crawls a page in which show puts an answer into the page, and returns the paths that it fetched beside the page's own.
func clickThrough(t *testing.T, b *Browser, clicks, body string) (fetched []string, last Result) {
	t.Helper()
	s := scripted(`const show = u => get(u).then(r => out.textContent = r.teksti)</script>` + body + `<div id=out></div><script>`)
	s.live["https://other.test/frame"] = ok("text/html", `<details ontoggle="fetch('/framed').then(r => r.text())"><summary>x`)
	page := Page{
		Crawl: t.Name(), URL: home, Captured: captured, Clicks: clicks, Posts: crawl.PostsReads,
		Takes:   func(url string, _ crawl.Hop) bool { return !strings.Contains(url, "excluded") },
		AtSeeds: func(url string) bool { return strings.HasPrefix(url, home) },
	}
	fetch := func(misses []Miss) {
		for _, miss := range misses {
			s.save(miss.URL)
			fetched = append(fetched, strings.TrimPrefix(strings.TrimPrefix(miss.URL, home), "https://"))
		}
	}
	page.Wait = func(w Wait) error { fetch(w.Missed); return nil }
	for round, again := 0, true; again; round++ {
		var err error
		if last, err = b.Render(t.Context(), page, s); err != nil || round == maxLoads {
			t.Fatalf("round %d: %v", round, err)
		}
		again, page.Earlier = slices.ContainsFunc(last.Missed, func(m Miss) bool { return m.Again }), last.Earlier
		fetch(last.Missed)
	}
	slices.Sort(fetched)
	return fetched, last
}

// The labels mean nothing in any language.
func TestClicksFetchContentAndWithholdAllElse(t *testing.T) {
	t.Parallel()
	b := start(t, Config{CPU: time.Minute})
	for _, c := range []struct{ name, body, fetched, withheld string }{
		{"more", `<script>let n = 0</script><button onclick="n < 3 && get('/l/' + ++n).then(r => out.insertAdjacentHTML('beforeend', r.rivit?.map(x => '<p>' + x)))">Qux</button>`, "l/1 l/2 l/3", ""},
		{"two menus", `<form onchange="show('/r/' + a.value + b.value)"><select id=a><option>1<option>2</select><select id=b><option>3<option>4</select></form>`, "r/13 r/14 r/23 r/24", ""},
		{"a slider", `<input type=range min=1 max=3 value=2 oninput="show('/y/' + value)">`, "y/1 y/2 y/3", ""},
		{"a gallery", `<script>let n = 0</script><img id=i><button onclick="i.src = '/' + n++ % 3 + '.jpg'"></button>`, "0.jpg 1.jpg 2.jpg", ""},
		{"the second answer to a notice, which reloads", `<dialog open id=d>Cookies<button onclick=d.remove()>Qux</button><button onclick="localStorage.a = 1; location.reload()">Zot</button></dialog>
			<script>localStorage.a && get('/gated')</script>`, "gated", ""},
		{"a closed shadow", `<p id=h></p><script>h.attachShadow({mode: 'closed'}).innerHTML = '<b onclick="show(\'/inner\')">Qux</b>'</script>`, "inner", ""},
		{"another site's frame", `<iframe src=https://other.test/frame></iframe>`, "other.test/frame other.test/framed", ""},
		{"one listener for all", `<i data-q=1>x</i><script>onclick = e => e.target.dataset.q && show('/note')</script>`, "note", ""},
		{"a router", `<nav onclick="event.preventDefault(); history.pushState(0, '', event.target.href); show('/data/' + event.target.text)"><a href=/a>1</a><a href=/b>2</a><a href=/excluded>3</a></nav>`, "data/1 data/2", ""},
		{"a tab that reports its click", `<b role=tab onclick="fetch('/seen').then(() => show('/tab'))">Qux</b>`, "tab", "seen"},
		{"a notice that reports its answer", `<dialog open id=d>Cookies<button onclick="fetch('/x?v=1').then(r => r.text()).then(() => (d.remove(), show('/gated')))">OK</button></dialog>`, "gated", "x?v=1"},
		{"a notice that stores its answer", `<dialog open id=d>Cookies<button onclick="get('/consent?v=1').then(r => localStorage.id = r.tunnus)">OK</button></dialog>`, "", "consent?v=1"},
		{"a synchronous request", `<b role=tab onclick="x = new XMLHttpRequest; x.open('GET', '/sync', false); x.send()">Qux</b>`, "sync", ""},

		{"an answer that is not read", `<button onclick="get('/x').then(() => out.textContent = 'Zot')">Qux</button>`, "", "x"},
		{"a count", `<button onclick="get('/x').then(r => n.textContent = r.luku + ' zot')">Qux</button><p id=n>7 zot</p>`, "", "x"},
		{"a ballot", `<div onclick="get('/x?' + event.target.name).then(r => this.innerHTML = r.tulos)"><button name=a>Qux</button><button name=b>Zot</button></div>`, "", "x?a x?b"},
		{"a picture that counts", `<button onclick="get('/x').then(r => n.textContent = r.luku)"><img width=99 height=99></button><p id=n>7</p>`, "", "x"},
		{"a word of thanks", `<button onclick="get('/x').then(r => out.textContent = r.kiitos)">Qux</button>`, "", "x"},
		{"thanks as HTML", `<button class=comments onclick="fetch('/x').then(r => r.text()).then(t => out.innerHTML = t)">Qux</button>`, "", "x"},
		{"a pixel", `<b role=tab onclick="new Image().src = '/x.gif?1'">Qux</b>`, "", "x.gif?1"},
		{"a question first", `<button onclick="confirm('?') && show('/x')">Qux</button>`, "", "x"},
		{"a tab that votes", `<b role=tab onclick="show('/api/castVote')">Qux</b>`, "", "api/castVote"},
		{"a command in another page", `<button onclick="location = '/x?y=1'">Qux</button>`, "", "x?y=1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			fetched, last := clickThrough(t, b, crawl.ClicksSafe, c.body)
			if withheld := strings.ReplaceAll(strings.Join(last.Withheld, " "), home, ""); strings.Join(fetched, " ") != c.fetched || withheld != c.withheld || last.Unclicked {
				t.Errorf("fetched %q and withheld %q, want %q and %q; left unclicked: %t", fetched, withheld, c.fetched, c.withheld, last.Unclicked)
			}
		})
	}
}

func TestAllClicksAreSentOnlyToTheSeedsHosts(t *testing.T) {
	t.Parallel()
	b := start(t, Config{CPU: time.Minute})
	const body = `<button onclick="fetch('/x'); fetch('https://other.test/x')">Vote</button><b role=tab onclick="show('/tab')">Qux</b>`
	for clicks, want := range map[string]string{"": "", crawl.ClicksNone: "", crawl.ClicksSafe: "tab", crawl.ClicksAll: "tab x"} {
		if fetched, _ := clickThrough(t, b, clicks, body); strings.Join(fetched, " ") != want {
			t.Errorf("clicks=%q fetched %q, want %q", clicks, fetched, want)
		}
	}
}

func TestLinksThatALaterClickHidesAreFound(t *testing.T) {
	t.Parallel()
	_, last := clickThrough(t, start(t, Config{CPU: time.Minute}), crawl.ClicksSafe, `<script>let n = 0</script><button onclick="out.innerHTML = n < 3 ? '<a href=/' + ++n + '>x</a>' : ''">Qux</button>`)
	if want := []Link{{home + "1", crawl.HopLink}, {home + "2", crawl.HopLink}, {home + "3", crawl.HopLink}}; !slices.Equal(last.Links, want) {
		t.Errorf("found %v, want %v", last.Links, want)
	}
}

// The page is a tree of menus, in which a click shows a menu's items in place of all else.
func TestATourReachesEveryControlThatClicksHide(t *testing.T) {
	for seed := range uint64(200) {
		random, children := rand.New(rand.NewPCG(seed, 0)), map[int][]int{}
		size := 1 + random.IntN(20)
		for n := 1; n <= size; n++ {
			parent := random.IntN(n)
			children[parent] = append(children[parent], n)
		}
		var tour tour
		clicked, shown := map[int]bool{}, 0
		for steps := 0; steps < 1000; steps++ {
			var present []*control
			for _, n := range children[shown] {
				c, _ := tour.meet(description{Number: n, Key: fmt.Sprint(n), Family: fmt.Sprint(n)})
				present = append(present, c)
			}
			c, reload := tour.next(present)
			if shown = 0; c != nil {
				tour.clicked(c, outcome{fruitful: !clicked[c.Number], spent: true})
				clicked[c.Number], shown = true, c.Number
			} else if !reload {
				break
			}
		}
		if len(clicked) != size {
			t.Errorf("seed %d: clicked %v of %v", seed, clicked, children)
		}
	}
}
