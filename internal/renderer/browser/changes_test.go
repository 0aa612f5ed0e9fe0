package browser

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/signin"
)

func TestNoFormIsSubmittedHoweverAPageGoesAboutIt(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	page := Page{URL: home, Captured: captured, Clicks: crawl.ClicksAll, Posts: crawl.PostsAll, AtSeeds: func(string) bool { return true }, Takes: func(string, crawl.Hop) bool { return true }}
	for _, script := range []string{
		`f.submit()`, `f.requestSubmit()`, `f.method = 'post'; f.submit()`,
		`add('<iframe name=inner></iframe>'); f.target = 'inner'; f.submit()`,
		`add('<button type=button onclick="f.submit()">Show more</button>')`,
		`add('<select onchange="f.submit()"><option>a<option>b</select>')`,
		`add('<iframe srcdoc="<form action=/subscribe></form><script>document.forms[0].submit()<\/script>"></iframe>')`,
	} {
		got, err := b.Render(t.Context(), page, scripted(`add('<form id=f action=/subscribe><input name=a value=1></form>');`+script))
		if err != nil || strings.Contains(fmt.Sprint(got.Missed, got.Links, got.Forward), "subscribe") {
			t.Errorf("%s: it asks for %v, and links to %v: %v", script, got.Missed, got.Links, err)
		}
	}
}

func TestAFormThatOnlyRunsAScriptDoesSo(t *testing.T) {
	t.Parallel()
	script := `add('<form id=f action="javascript:void get(list)"></form>'); list = '/li' + 'st'; f.submit()`
	got, err := start(t, Config{}).Render(t.Context(), Page{URL: home, Captured: captured}, scripted(script))
	if err != nil || !strings.Contains(fmt.Sprint(got.Missed), "/list") {
		t.Errorf("it asks for %v: %v", got.Missed, err)
	}
}

func TestACallWhosePreflightIsRefusedIsReported(t *testing.T) {
	t.Parallel()
	session := &crawl.Session{Cookies: []crawl.SessionCookie{{Name: "sid", Value: "0123456789", Domain: "api.test", Path: "/"}}}
	b := start(t, Config{})
	for _, seeds := range [][]string{{home}, {home, "https://api.test/"}} {
		trust := crawl.NewTrust(crawl.ScopeRules{}, seeds)
		page := Page{URL: home, Captured: captured, Posts: crawl.PostsReads, AtSeeds: trust.HasSeedAt, Session: signin.New(&crawl.Spec{Session: session}, trust)}
		got, err := b.Render(t.Context(), page, scripted(`fetch('https://api.test/list', {headers: {'X-App': 'web'}}).then(r => r.json()).then(j => add(j.html))`))
		if err != nil || len(got.Missed) != len(seeds)-1 || len(got.Missed)+len(got.Uncaptured) != 1 {
			t.Errorf("with seeds %q it missed %v, and reports %q: %v", seeds, got.Missed, got.Uncaptured, err)
		}
	}
}
