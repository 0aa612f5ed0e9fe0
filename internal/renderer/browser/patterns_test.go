package browser

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestACallFitsAPatternOnlyIfItDiffersInNumbersOrInACursor(t *testing.T) {
	call := func(line string) Miss {
		address, body, _ := strings.Cut(line, " ")
		return Miss{URL: home + address, Details: crawl.Details("").With(crawl.Body, body)}
	}
	for _, c := range []struct{ proven, next, other string }{
		{"ajax?m=list&page=1", "ajax?m=list&page=2", "ajax?m=pvc&page=2"},
		{"ajax action=more&page=1&_=0.5", "ajax action=more&page=22&_=0.25", "ajax action=pvc&page=1"},
		{"api data=%7B%22m%22%3A%22list%22%2C%22at%22%3A1%7D", "api data=%7B%22m%22%3A%22list%22%2C%22at%22%3A2%7D", "api data=%7B%22m%22%3A%22pvc%22%2C%22at%22%3A1%7D"},
		{`api {"id":"9f86d0","page":1}`, `api {"id":"9f86d0","page":2}`, `api {"id":"60303a","page":1}`},
		{"l?m=list&c=YQ%3D%3D|l?m=list&c=Y/g=|l?m=list&c=ab1", "l?m=list&c=x%2Fz", "l?m=pvc&c=YQ"},
		{`g {"c":null}|g {"c":"a"}|g {"c":"b"}`, `g {"c":"2020T10"}`, `g {"c":"a","seen":true}`},
	} {
		var ps patterns[string]
		for line := range strings.SplitSeq(c.proven, "|") {
			ps.learn("", call(line))
		}
		if p := ps.byKind[""]; p.fits(call(c.other)) || !p.fits(call(c.next)) {
			t.Errorf("after %s, %s fits: %t, and %s fits: %t", c.proven, c.next, p.fits(call(c.next)), c.other, p.fits(call(c.other)))
		}
	}
}

func TestACounterIsNotSentForLookingLikeAListsBatch(t *testing.T) {
	t.Parallel()
	b := start(t, roomy)
	const tools = `let at = 0; const post = (body, headers) => fetch('/api', {method: 'POST', headers, body: JSON.stringify(body)}).then(r => r.json()),
		show = r => at <= 8 && list.insertAdjacentHTML('beforeend', '<a style="display:block" href=/item/' + at + '>' + r.title + '</a>'),
		button = () => add('<button onclick="at < 8 && more(++at)">Load more</button>'); add('<div id=list></div>');`
	for name, script := range map[string]string{
		"by GET":              `const more = n => (fetch('/ajax?m=x777&page=' + n), get('/ajax?m=list&page=' + n).then(show)); button()`,
		"that has a number":   `const more = n => get('/ajax?m=1&page=' + n).then(show).then(() => fetch('/ajax?m=777&page=' + n)); button()`,
		"by POST":             `const more = n => post({m: 'list', page: n}).then(show).then(() => post({m: 'x777', page: n})); button()`,
		"that begins late":    `const more = n => get('/ajax?m=list&page=' + n).then(show).then(() => n > 4 && fetch('/ajax?m=x777&page=' + n)); button()`,
		"that has a digest":   `at = 8; post({id: '9f86d0', page: 1}).then(show).then(() => post({id: 'a777b', page: 1}))`,
		"that a header names": `at = 8; post({page: 1}, {'Next-Action': '9f86d0'}).then(show).then(() => post({page: 777}, {'Next-Action': '60303a'}))`,
	} {
		s := scripted(tools + script)
		var got Result
		for loads := 0; loads == 0 || len(got.Missed) > 0 && loads < maxLoads; loads++ {
			got = s.renderOnce(t, b, Page{Clicks: crawl.ClicksSafe, Posts: crawl.PostsReads})
			s.wait(Wait{Result: got})
		}
		for url := range s.saved {
			if strings.Contains(url, "777") {
				t.Errorf("a counter %s was sent: %s", name, url)
			}
		}
		if !slices.Contains(got.Links, Link{home + "item/8", crawl.HopLink}) {
			t.Errorf("beside a counter %s it found only %v", name, got.Links)
		}
	}
}

func TestReadsAreSentAndACounterIsNotAlthoughAllDifferOnlyInADigest(t *testing.T) {
	t.Parallel()
	b := start(t, roomy)
	const tools = `const post = id => fetch('/api', {method: 'POST', body: JSON.stringify({id, page: 1})}).then(r => r.json()),
		read = id => post(id).then(r => add('<a style="display:block" href=/item/' + id + '>' + r.title + '</a>')),
		reads = () => read('9f86d0').then(() => read('2c26b4')).then(() => read('fcde2b')), atOnce = () => ['9f86d0', '2c26b4', 'fcde2b'].map(read);`
	for name, script := range map[string]string{
		"after the reads":          `reads().then(() => post('a777b'))`,
		"before the reads":         `post('a777b').then(reads, reads)`,
		"first of four at once":    `post('a777b'), atOnce()`,
		"last of four at once":     `atOnce(), post('a777b')`,
		"whose digest is computed": `reads().then(() => post('a7' + '77b'))`,
		"that data names":          `get('/names.json').then(names => reads().then(() => post(names.count)))`,
		"in a script that's kept":  `document.write('<script src=/count.js><\/script>'); reads().then(() => count())`,
	} {
		s := scripted(tools + script)
		s.live[home+"names.json"] = ok("application/json", `{"count": "a777b"}`)
		s.live[home+"count.js"] = ok("text/javascript", `const count = () => post('a777b')`)
		var got Result
		for loads := 0; loads == 0 || len(got.Missed) > 0 && loads < maxLoads; loads++ {
			got = s.renderOnce(t, b, Page{Crawl: "a", Clicks: crawl.ClicksSafe, Posts: crawl.PostsReads})
			s.wait(Wait{Result: got})
		}
		for _, id := range []string{"9f86d0", "2c26b4", "fcde2b"} {
			if !slices.Contains(got.Links, Link{home + "item/" + id, crawl.HopLink}) {
				t.Errorf("beside a counter %s it found only %v", name, got.Links)
			}
		}
		if len(got.Uncaptured) == 0 {
			t.Errorf("a counter %s was not reported", name)
		}
		for url := range s.saved {
			if strings.Contains(url, "a777b") {
				t.Errorf("a counter %s was sent: %s", name, url)
			}
		}
	}
}

func TestEveryClockOfAPageShowsTheDayOfItsCapture(t *testing.T) {
	t.Parallel()
	s := scripted(`const tell = (clock, day) => get('/' + clock + '/' + day);
		tell('intl', new Intl.DateTimeFormat('en-CA', {timeZone: 'UTC'}).format());
		tell('event', new Date(performance.timeOrigin + new Event('x').timeStamp).toISOString().slice(0, 10));
		tell('file', new Date(new File([], 'a').lastModified).toISOString().slice(0, 10))`)
	s.renderOnce(t, start(t, roomy), Page{})
	for _, clock := range []string{"intl", "event", "file"} {
		if !s.saved[fmt.Sprint(home, clock, "/", captured.UTC().Format("2006-01-02"))] {
			t.Errorf("%s is not of %v: %v", clock, captured.UTC(), s.saved)
		}
	}
}

func TestAListWhoseCursorIsNoNumberTakesFewLoads(t *testing.T) {
	t.Parallel()
	b := start(t, roomy)
	for name, pager := range pagers {
		s := scripted(`let at = 0, busy; const cursor = () => 'YXJyYXljb25uZWN0aW9u/' + String.fromCharCode(97 + at) + '+Q==';
			const more = async () => { if (busy || at == 20) return; busy = true;
				const r = await (await fetch('/api', {method: 'POST', body: JSON.stringify({cursor: cursor()})})).json();
				list.insertAdjacentHTML('beforeend', '<a style="display:block;height:900px" href=/item/' + ++at + '>' + r.title + '</a>'), busy = false };
			add('<div id=list></div>');` + pager)
		var got Result
		for range cursorValues + 1 {
			got = s.renderOnce(t, b, Page{Clicks: crawl.ClicksSafe, Posts: crawl.PostsReads})
			s.wait(Wait{Result: got})
		}
		if !slices.Contains(got.Links, Link{home + "item/20", crawl.HopLink}) {
			t.Errorf("%s: it found %v", name, got.Links)
		}
	}
}

func TestACounterIsNotSentIfAllDigestsAreComputed(t *testing.T) {
	t.Parallel()
	b := start(t, roomy)
	s := scripted(`const post = id => fetch('/api', {method: 'POST', body: JSON.stringify({id, page: 1})}).then(r => r.json());
		const read = id => post(id).then(r => add('<a style="display:block" href=/item/' + id + '>' + r.title + '</a>'));
		read('9f8' + '6d0').then(() => read('2c2' + '6b4')).then(() => read('fcd' + 'e2b')).then(() => post('a7' + '77b'))`)
	var got Result
	for loads := 0; loads == 0 || len(got.Missed) > 0 && loads < maxLoads; loads++ {
		got = s.renderOnce(t, b, Page{Clicks: crawl.ClicksSafe, Posts: crawl.PostsReads})
		s.wait(Wait{Result: got})
	}
	if !slices.Contains(got.Links, Link{home + "item/fcde2b", crawl.HopLink}) {
		t.Fatalf("it found only %v", got.Links)
	}
	var breach error
	for url := range s.saved {
		if strings.Contains(url, "a777b") {
			breach = fmt.Errorf("the counter was sent: %s", url)
		}
	}
	knownbug.Shows(t, "2402", breach)
}
