package browser

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/signin"
)

func TestARequestThatOnlySeemsToReadIsSentIfThePageUsesItsAnswer(t *testing.T) {
	t.Parallel()
	b := start(t, Config{CPU: time.Minute})
	const tools = `const post = page => fetch('/x', {method: 'POST', body: JSON.stringify({page})}), json = page => post(page).then(r => r.json()),
		xhr = (responseType, use) => { const x = new XMLHttpRequest; x.open('POST', '/x'); x.responseType = responseType; x.onload = () => use(x.response); x.send('{"page": 3}') };`
	for _, c := range []struct {
		name, script string
		sent         int
	}{
		{"a counter", `post(3)`, 0},
		{"a counter that shows its count", `json(3).then(r => r.success && add(r.views))`, 0},
		{"a library that parses every answer", `xhr('', JSON.parse)`, 0},
		{"a counter of clicks", `add('<button onclick=post(3)>More</button>')`, 0},
		{"a counter by GET", `get('/ajax.php?action=postviews&id=3')`, 0},
		{"a count by GET", `get('/views/3').then(r => add(r.views))`, 1},
		{"any other GET", `fetch('/a-vote-on-the-harbour'); fetch('/vote.json')`, 2},
		{"a list", `json(3).then(r => r.success && add(r.rivit.map(String)))`, 1},
		{"a list that checks a code first", `xhr('json', r => r.code === 200 && add(r.rivit))`, 1},
		{"a part of a page", `xhr('', add)`, 1},
		{"three pages at once", `[1, 2, 3].map(n => json(n).then(r => add([...r])))`, 3},
		{"a list that takes any text for a page", `const next = n => post(n).then(r => r.text()).then(() => next(n + 1)); next(1)`, 2},
		{"a pager", `add('<button onclick="json(3).then(r => document.body.append(r.html))">Qux</button>')`, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			page := Page{Crawl: "a", URL: home, Captured: captured, Posts: crawl.PostsReads, Clicks: crawl.ClicksSafe, Takes: func(string, crawl.Hop) bool { return true }}
			result, err := b.Render(t.Context(), page, scripted(tools+c.script))
			if warned := len(result.Uncaptured)+len(result.Withheld) > 0; err != nil || len(result.Missed) != c.sent || warned != (c.sent == 0) {
				t.Errorf("sent %v, want %d; warned: %t; %v", result.Missed, c.sent, warned, err)
			}
		})
	}
}

func TestAPageThatLacksItsDataCannotEndTheSession(t *testing.T) {
	t.Parallel()
	page := Page{URL: home, Captured: captured, Posts: crawl.PostsReads, Session: signin.New(&crawl.Spec{Session: new(crawl.Session)}, crawl.NewTrust(crawl.ScopeRules{}, []string{home}))}
	result, err := start(t, Config{CPU: time.Minute}).Render(t.Context(), page, scripted(`get('/me').catch(() => ['/api/logout', '/session/destroy', '/de/logout.json'].map(u => get(u).then(r => r.next)))`))
	if err != nil || len(result.Missed) != 2 || result.Missed[1].URL != home+"de/logout.json" {
		t.Errorf("sent %v; %v", result.Missed, err)
	}
}
