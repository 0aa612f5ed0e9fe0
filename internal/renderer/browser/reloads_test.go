package browser

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestNoHarmlessHabitCostsAPageItsLinks(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	for name, habit := range map[string]string{
		"a style in a script": `const css = '<style>a{}<\/style>'`,
		"named forms": `for (const name of ['URL', 'body', 'documentElement', 'querySelectorAll', 'getAnimations', 'scrollingElement', 'createElement'])
			document.lastChild.lastChild.insertAdjacentHTML('beforeend', '<form name=' + name + '></form>')`,
		"named fields":         `add('<form><input name=contentDocument><input name=shadowRoot><input name=attributes><button type=button>More</button></form>')`,
		"its own globals":      `var URL = '/', performance = 1, Element = 2, Reflect = 3; function Map() {} function Set() {}`,
		"a button that closes": `add('<button onclick="window.close()">Close window</button><button onclick="open(\'\', \'_self\').close()">More</button>')`,
		"a cookie and reload":  `if (!document.cookie) { document.cookie = 'a=1'; location.reload() }`,
		"two reloads":          `if ((sessionStorage.n ?? '') != 'xx') { sessionStorage.n = (sessionStorage.n ?? '') + 'x'; location = location.href }`,
		"a notice, shown once": `if (!localStorage.seen) { localStorage.seen = 1; location = '/welcome' }`,
	} {
		s := scripted(habit + `</script><p id=list></p><script>list.innerHTML = '<a hr' + 'ef=/ma' + 'de></a>'</script><style>p{}</style><script>`)
		s.whole = true
		page := Page{Crawl: "a", URL: home, Captured: captured, Clicks: crawl.ClicksSafe, Takes: func(string, crawl.Hop) bool { return true }}
		if got, err := b.Render(t.Context(), page, s); err != nil || !slices.Contains(got.Links, Link{home + "made", crawl.HopLink}) {
			t.Errorf("%s: got %v, %v", name, got.Links, err)
		}
	}
}

func TestARenderThatCouldNotSeeThePageSaysSo(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	for script, want := range map[string]bool{`location.reload()`: true, `Array.prototype.flatMap = null`: true, `location = '/moved'`: false} {
		if got, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, scripted(script)); err != nil || (got.Cut != "") != want {
			t.Errorf("%s: cut short as %q: %v", script, got.Cut, err)
		}
	}
}
