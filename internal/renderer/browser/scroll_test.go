package browser

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

// lazyItems defines fill, which gives a box 20 items that each ask for a picture once the window shows them.
const lazyItems = `const fill = (box, style, name = '') => { const seen = new IntersectionObserver(es => es.forEach(e => e.isIntersecting && (new Image().src = '` + home + `item/' + name + e.target.n + '.png')));
	for (let n = 0; n < 20; n++) seen.observe(Object.assign(box.appendChild(document.createElement('div')), {n, style: 'flex:none;' + style})) };`

// lookedAtItems defines look, which does the same with no observer, and must be called.
const lookedAtItems = `box.innerHTML = '<div style="height:900px"></div>'.repeat(20);
	const look = () => new Image().src = '` + home + `item/' + Math.floor(box.scrollTop / 900) + '.png'; look();`

func TestWhateverScrollsIsScrolled(t *testing.T) {
	t.Parallel()
	b := start(t, roomy)
	const far, tall, wide = `<p style="height:2300px"></p>`, `'height:300px;width:50px'`, `'width:400px;height:50px'`
	box := func(style string) string {
		return `add('` + far + `<div id=box style="` + style + `"></div>` + far + `');`
	}
	framed := func(src string) string {
		return `add('` + far + `<iframe width=300 height=200 src="` + src + `"></iframe>` + far + `')`
	}
	for name, script := range map[string]string{
		"a small pane":            box("height:60px;overflow:auto") + `fill(box, ` + tall + `)`,
		"a row":                   box("display:flex;overflow-x:auto") + `fill(box, ` + wide + `)`,
		"a row from the right":    box("display:flex;overflow-x:auto;direction:rtl") + `fill(box, ` + wide + `)`,
		"a row that snaps":        box("display:flex;overflow-x:auto;scroll-snap-type:x mandatory;scroll-behavior:smooth") + `fill(box, 'width:900px;height:50px;scroll-snap-align:start')`,
		"a chat":                  box("height:400px;overflow:auto") + `fill(box, ` + tall + `); box.scrollTop = 1e6`,
		"a reversed column":       box("height:400px;overflow:auto;display:flex;flex-direction:column-reverse") + `fill(box, ` + tall + `)`,
		"a scroll bar of its own": box("height:400px;overflow:hidden") + `fill(box, ` + tall + `); box.addEventListener('wheel', e => box.scrollTop += e.deltaY)`,
		"a wide window":           `document.body.style.display = 'flex'; fill(document.body, ` + wide + `)`,
		"a grid":                  box("height:300px;width:300px;overflow:auto;display:grid;grid-template-columns:repeat(4,400px)") + `fill(box, 'height:400px')`,
		"a row in a pane":         box("height:300px;overflow:auto") + `box.innerHTML = '` + far + `<div id=row style="display:flex;overflow:auto"></div>` + far + `'; fill(row, ` + wide + `)`,
		"a closed shadow":         box("") + `const s = box.attachShadow({mode: 'closed'}); s.innerHTML = '<div style="height:200px;overflow:auto"></div>'; fill(s.firstChild, ` + tall + `)`,
		"a pane that a click opens": `add('<details><summary>Qux</summary><div id=box style="height:100px;overflow:auto;display:none"></div></details>');
			document.querySelector('details').ontoggle = () => box.style.display = ''; fill(box, ` + tall + `)`,
		"a frame":                        framed(home + "window"),
		"another site's frame":           framed("https://other.test/window"),
		"a pane in a frame":              framed("https://other.test/pane"),
		"a frame in a frame":             framed("https://third.test/outer"),
		"a carousel that loops":          box("display:flex;overflow-x:auto") + `fill(box, ` + wide + `); box.onscroll = () => box.scrollLeft > 6700 && setTimeout(() => box.scrollLeft = 0, 300)`,
		"a pane that is polled":          box("height:150px;overflow:auto") + lookedAtItems + `setInterval(look, 250)`,
		"a pane that waits for a rest":   box("height:600px;overflow:auto") + lookedAtItems + `let timer; box.onscroll = () => { clearTimeout(timer); timer = setTimeout(look, 1000) }`,
		"beside terms that must be read": `add('<pre style="height:400px;overflow:auto" onscroll=0>' + 'x\n'.repeat(1000) + '</pre>'); fill(document.body, ` + tall + `)`,
		"beside a map":                   box("height:300px;overflow:hidden") + `box.innerHTML = '<p style="width:99999px;height:99999px">'; box.onscroll = () => box.scrollTo(0, 0); fill(document.body, ` + tall + `)`,
		"beside a very long text":        `add('<pre style="height:40px;overflow:auto">' + 'x\n'.repeat(5000) + '</pre>'); fill(document.body, ` + tall + `)`,
	} {
		t.Run(name, func(t *testing.T) {
			s := scripted(lazyItems + script)
			s.whole = true
			s.live[home+"window"] = ok("text/html", `<!DOCTYPE html><body><script>`+lazyItems+`fill(document.body, `+tall+`)</script>`)
			s.live["https://other.test/window"] = s.live[home+"window"]
			s.live["https://other.test/pane"] = ok("text/html", `<body style="margin:0"><div id=box style="height:100vh;overflow:auto"></div><script>`+lazyItems+`fill(box, `+tall+`)</script>`)
			s.live["https://third.test/outer"] = ok("text/html", far+`<iframe loading=lazy width=200 height=150 src="https://other.test/pane"></iframe>`+far)
			got, err := b.Render(t.Context(), Page{URL: home, Captured: captured, Clicks: crawl.ClicksSafe, Takes: func(string, crawl.Hop) bool { return true }}, s)
			var lacking []int
			for n := range 20 {
				if !s.saved[fmt.Sprint(home, "item/", n, ".png")] {
					lacking = append(lacking, n)
				}
			}
			if t.Log(got.CPU); err != nil || lacking != nil || got.Cut != "" {
				t.Errorf("it lacks the items %v, and says %q: %v", lacking, got.Cut, err)
			}
		})
	}
}

func TestTheLinksOfAVirtualisedListAreFoundThoughItTakesThemAway(t *testing.T) {
	t.Parallel()
	const rows = 4 * 2 * maxScreens
	s := scripted(fmt.Sprintf(`add('<div id=box style="height:200px;overflow:auto"><div id=list style="box-sizing:border-box;height:%dpx"></div></div>');
		(box.onscroll = () => { const first = Math.floor(box.scrollTop / 50); list.style.paddingTop = 50 * first + 'px';
			list.innerHTML = [0, 1, 2, 3].map(i => '<a style="display:block;height:50px" hr' + 'ef=/row/' + (first + i) + '>x</a>').join('') })()`, 50*rows))
	got, err := start(t, roomy).Render(t.Context(), Page{URL: home, Captured: captured}, s)
	found := slices.DeleteFunc(got.Links, func(l Link) bool { return !strings.HasPrefix(l.URL, home+"row/") || l.URL == home+"row/" })
	if t.Log(got.CPU); err != nil || len(found) != rows || got.Cut != "" {
		t.Errorf("it found %d of %d links, and says %q: %v", len(found), rows, got.Cut, err)
	}
}

func TestABoxThatIsNotScrolledToItsEndSaysSo(t *testing.T) {
	t.Parallel()
	b := start(t, roomy)
	for says, script := range map[string]string{
		"in a row":    `add('<div style="height:100px;overflow:auto" onscroll="scrollTop > 8000 && get(location + 1)"><p style="height:15000px"></div>')`,
		"50 screens":  `add('<div style="height:100px;overflow:auto" onscroll="scrollTop > 8000 && scrollTop < 9000 && goal()"><p style="height:15000px"></div>')`,
		"longer than": `add('<div id=box style="height:100px;overflow:auto"><a id=a style="display:block;height:900000px"></a></div>'); box.onscroll = () => a.href = '/' + box.scrollTop`,
	} {
		if got, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, scripted(script)); err != nil || !strings.Contains(got.Cut, says) {
			t.Errorf("it says %q, want %q: %v", got.Cut, says, err)
		}
	}
}
