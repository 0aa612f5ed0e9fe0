package browser

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// made is a script's function that adds the link which these tests look for.
const made = `const made = () => add('<a hr' + 'ef=/ma' + 'de></a>'), times = (n, f) => Array.from({length: n}, (_, i) => f(i));`

func hasMade(r Result) bool { return slices.Contains(r.Links, Link{home + "made", crawl.HopLink}) }

// roomy keeps a busy machine from reaching another bound than the one under test.
var roomy = Config{CPU: 5 * time.Minute, Time: 10 * time.Minute, MemoryBytes: 4 << 30}

// The bounds that stop a page are in TestAHostilePageIsStoppedAndTheNextRenders and TestAPageCannotRunManyThreads, and
// those on loads in package renderer. Each script gets N, and makes its link only if all N of its things are let through.
func TestWithinEachBoundNothingIsLostAndBeyondItTheResultSaysSo(t *testing.T) {
	t.Parallel()
	b := start(t, roomy)
	for _, c := range []struct {
		name, script   string
		within, beyond int
		says           string
	}{
		{"reloads", `if ((sessionStorage.n = +(sessionStorage.n ?? 0) + 1) > N) made(); else onload = () => location.reload()`, maxOwnReloads, maxOwnReloads + 1, "reloading"},
		{"screens", `add('<p style="height:' + 800 * N + 'px"></p><p id=end>x'); new IntersectionObserver(e => e.at(-1).isIntersecting && made()).observe(end)`, maxScreens - 1, maxScreens + 2, "screens"},
		{"URLs", `(async () => { for (let i = 0; i < N; i += 50) await Promise.all(times(Math.min(50, N - i), j => get('/' + (i + j)))); made() })()`, maxURLs - 1, maxURLs, "URLs"},
		{"pictures", `add(times(N, i => '<img src=/' + i + '.gif>').join('')); onload = () => get('/list').then(made)`, maxURLs, maxURLs + 1, "URLs"},
		{"queries", `Promise.all(times(N, i => get('/absent?' + i))).then(made, made)`, maxVariants, maxVariants + 1, "GET"},
		{"frames", `add(times(N, i => '<iframe srcdoc=x></iframe>').join('')); made()`, maxFrames, maxFrames + 1, "frames"},
		{"links", `add('<div hidden>' + times(N - 1, i => '<a href=/' + i + '></a>').join('')); made()`, MaxLinks, MaxLinks + 1, "links"},
		{"routes", `add('<div hidden>' + times(N, i => '<a href=#/' + i + '></a>').join('')); made()`, maxURLs, maxURLs + 1, "routes"},
		{"one response", `fetch('/bytes/' + N).then(r => r.blob()).then(b => b.size == N && made())`, maxBodyBytes, maxBodyBytes + 1, "MiB"},
		{"all responses", `(async () => { for (let i = 0; i < N; i++) await (await fetch('/bytes/' + (15 * 2 ** 20 + i))).arrayBuffer(); made() })()`, 8, 9, "MiB"},
	} {
		t.Run(c.name, func(t *testing.T) {
			for _, n := range []int{c.within, c.beyond} {
				s := scripted(fmt.Sprintf("const N = %d;", n) + made + c.script)
				s.whole = true
				got, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, sized{s})
				said := got.Cut + strings.Join(got.Uncaptured, "")
				if err != nil || n == c.within && (said != "" || !hasMade(got)) || n == c.beyond && !strings.Contains(said, c.says) {
					t.Errorf("with %d: has its link: %t, says %q: %v", n, hasMade(got), said, err)
				}
			}
		})
	}
}

// A sized site has so many bytes at /bytes/N, and nothing at /absent.
type sized struct{ *site }

func (s sized) Open(ctx context.Context, url string) (io.ReadCloser, error) {
	var n int
	if _, err := fmt.Sscanf(url, home+"bytes/%d", &n); err == nil {
		return io.NopCloser(strings.NewReader(ok("application/octet-stream", strings.Repeat("x", n)))), nil
	} else if strings.HasPrefix(url, home+"absent") {
		return nil, ErrMissing
	}
	return s.site.Open(ctx, url)
}

func TestAPageWithMoreControlsThanAreClickedSaysSo(t *testing.T) {
	t.Parallel()
	b := start(t, roomy)
	page := Page{URL: home, Captured: captured, Clicks: crawl.ClicksSafe, Takes: func(string, crawl.Hop) bool { return true }}
	const more = `let n = 0; add('<button id=more>Show more</button>'); more.onclick = () => ++n < N ? add('<a href=/' + n + '>x</a>') : (made(), more.remove())`
	for script, all := range map[string]bool{
		fmt.Sprintf("const N = %d;", 30) + more:          true,
		fmt.Sprintf("const N = %d;", maxClicks+1) + more: false,
		`add(times(20, i => '<iframe srcdoc=x></iframe>').join('') + '<iframe srcdoc="<button>Show more</button>"></iframe>'.repeat(21))`: false,
	} {
		if got, err := b.Render(t.Context(), page, scripted(made+script)); err != nil || hasMade(got) != all || got.Unclicked == all {
			t.Errorf("%.30s: has its link: %t, unclicked: %t: %v", script, hasMade(got), got.Unclicked, err)
		}
	}
}

func TestAPageThatHasHadItsCPUSaysSo(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	b.config.CPU = 2 * time.Second
	s := scripted(made + `new Worker(URL.createObjectURL(new Blob(['for(;;);']))).onmessage = made`)
	if got, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, s); !strings.Contains(fmt.Sprint(got.Cut, err), "CPU") || got.CPU < b.config.CPU {
		t.Errorf("after %v it says %q: %v", got.CPU, got.Cut, err)
	}
}

func TestWhatAScriptWaitsForOrPutsIntoAnotherOriginsFrameIsFound(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	for _, script := range []string{
		`Object.assign(new Image, {onload: made, src: '/logo.gif'})`,
		`Object.assign(new Image, {onload: made, src: '/logo.svg'})`,
		`new FontFace('a', 'url(/a.woff)').load().catch(made)`,
		`Object.assign(new Audio, {onerror: made, src: '/a.mp3'})`,
		`add('<iframe src="https://other.test/frame"></iframe>')`,
		`add('<iframe sandbox=allow-scripts src="https://other.test/frame"></iframe>')`,
	} {
		s := scripted(made + script)
		s.live["https://other.test/frame"] = ok("text/html", `<body><script>document.body.innerHTML = '<a hr' + 'ef=`+home+`ma' + 'de></a>'</script>`)
		if got, _ := s.crawl(t, b); !hasMade(got) || got.Cut != "" || strings.Contains(script, "/a.") && s.waits != 1 {
			t.Errorf("%s: found %v after %d waits, and says %q", script, got.Links, s.waits, got.Cut)
		}
	}
}

func TestAGalleryWhosePicturesAreYetToComeIsRendered(t *testing.T) {
	t.Parallel()
	s := scripted(made + `add(times(1900, i => '<img width=100 height=75 src=/' + i + '.jpg>').join('')); onload = made`)
	got, err := start(t, roomy).Render(t.Context(), Page{URL: home, Captured: captured}, s)
	if t.Log(got.CPU); err != nil || !hasMade(got) || len(got.Missed) != 1900 || !strings.HasPrefix(string(blankPicture().body), "\x89PNG") {
		t.Errorf("it missed %d pictures, and has its link: %t: %v", len(got.Missed), hasMade(got), err)
	}
}

func TestABrowserThatIsKilledSaysThatItDied(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	jail := b.jail
	_, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, archiveFunc{scripted(`get('/api')`), func() error { jail.kill(); return ErrMissing }})
	if !errors.Is(err, ErrDied) {
		t.Error(err)
	}
}
