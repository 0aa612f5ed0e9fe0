package partition

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

// warnings gives each committed warning as "COUNT EXAMPLE".
func (b *bench) warnings() map[crawl.WarningCode]string {
	warnings := map[crawl.WarningCode]string{}
	for _, w := range b.head.Position.Warnings {
		warnings[crawl.WarningCode(w.Code)] = fmt.Sprint(w.Count, " ", w.Example)
	}
	return warnings
}

func withStatus(status int32, result *wire.Result) *wire.Result {
	result.Status = status
	return result
}

func TestHostsThatMostPagesLinkToStayAmongEndlessOthers(t *testing.T) {
	var hosts []*wire.OutsideHost
	for page := range 1000 {
		origins := []string{fmt.Sprintf("http://a%d.test", page), fmt.Sprintf("http://b%d.test", page)}
		if page >= 500 { // the list has long been full
			origins = append(origins, "http://shop.test")
		}
		hosts = countOutside(hosts, origins)
	}
	var counted []string
	for _, h := range hosts {
		if h.Pages != 1 {
			counted = append(counted, fmt.Sprint(h.Origin, " ", h.Pages))
		}
	}
	if len(hosts) != crawl.MaxOutsideHosts || fmt.Sprint(counted) != "[http://shop.test 500]" {
		t.Errorf("the list is %v", hosts)
	}
}

func TestWarningsSayWhatIsMissing(t *testing.T) {
	const seed, page = "http://h0.test/0", "http://h0.test/page"
	type warnings = map[crawl.WarningCode]string
	home := withStatus(200, linking(crawl.HopLink, page))
	redirect := withStatus(301, linking(crawl.HopRedirect, page))
	for name, c := range map[string]struct {
		disallow   string
		seed, page *wire.Result
		want       warnings
		noSeed     bool
	}{
		"all is well":       {seed: home, page: &wire.Result{Status: 200}},
		"a dead link":       {seed: home, page: &wire.Result{Status: 404}},
		"a redirected seed": {seed: redirect, page: &wire.Result{Status: 200}},
		"a missing seed":    {seed: &wire.Result{Status: 404}, want: warnings{crawl.WarnSeedFailed: "1 " + seed}, noSeed: true},
		"a redirect to nothing": {
			seed: &wire.Result{Status: 302}, want: warnings{crawl.WarnSeedFailed: "1 " + seed}, noSeed: true},
		"a redirect to a login": {
			seed: redirect, page: &wire.Result{Status: 401}, want: warnings{crawl.WarnSeedBlocked: "1 " + page}, noSeed: true},
		"a refused seed with links": {
			seed: withStatus(403, linking(crawl.HopLink, page)), page: &wire.Result{Status: 200},
			want: warnings{crawl.WarnSeedBlocked: "1 " + seed}, noSeed: true},
		"a forbidden seed":    {disallow: "/", want: warnings{crawl.WarnSeedBlocked: "1 " + seed}, noSeed: true},
		"a forbidden page":    {disallow: "/page", seed: home, want: warnings{crawl.WarnURLBlocked: "1 " + page}},
		"a page that is gone": {seed: home, page: &wire.Result{Status: 410}},
		"a shop's limit":      {seed: home, page: &wire.Result{Status: 430}, want: warnings{crawl.WarnURLBlocked: "1 " + page}},
		"a filter":            {seed: home, page: &wire.Result{Status: 406}, want: warnings{crawl.WarnURLBlocked: "1 " + page}},
		"a made-up status":    {seed: home, page: &wire.Result{Status: 999}, want: warnings{crawl.WarnURLBlocked: "1 " + page}},
		"a server error":      {seed: home, page: &wire.Result{Status: 501}, want: warnings{crawl.WarnURLFailed: "1 " + page}},
		"a private address": {
			seed: &wire.Result{Outcome: wire.Outcome_REFUSED},
			want: warnings{crawl.WarnSeedFailed: "1 " + seed, crawl.WarnAddressRefused: "1 " + seed}, noSeed: true},
		"a body cut short": {
			seed: home, page: &wire.Result{Status: 200, Truncated: true}, want: warnings{crawl.WarnTruncated: "1 " + page}},
		"a trap": {
			seed: home, page: &wire.Result{Status: 200, Skips: map[string]int64{string(crawl.SkipRepeats): 2, string(crawl.SkipScope): 9}},
			want: warnings{crawl.WarnTrapSuspected: "2 " + page}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, func(*crawl.Spec) {})
			rules := &wire.Result{Status: 200, RobotsRules: robots.Parse([]byte("User-agent: *\nDisallow: " + c.disallow)).Encode()}
			if c.seed.GetOutcome() == wire.Outcome_REFUSED { // The address is the file's too.
				rules = c.seed
			}
			site := map[string]*wire.Result{"http://h0.test/robots.txt": rules, seed: c.seed, page: c.page}
			b.site = func(task *wire.Task) *wire.Result { return site[task.Url] }
			b.runToEnd()
			if got := b.warnings(); !maps.Equal(got, c.want) || b.head.Position.NoSeedSaved != c.noSeed {
				t.Errorf("warnings %v, want %v; no seed saved: %t", got, c.want, b.head.Position.NoSeedSaved)
			}
		})
	}
}

func TestARetryWarnsOfSeedsOnlyIfAUserGaveThem(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) {
		s.Seeds = []string{"http://h0.test/picture", "http://h0.test/forbidden", "http://h0.test/gone", "http://h0.test/home"}
		s.Retry = crawl.Retry{Of: []string{"old"}, Seeds: s.Seeds[3:], Guests: 1, Links: 2}
	})
	rules := robots.Parse([]byte("User-agent: *\nDisallow: /forbidden")).Encode()
	b.site = func(task *wire.Task) *wire.Result {
		status := map[string]int32{"/robots.txt": 200, "/picture": 501, "/gone": 404, "/home": 403}
		return &wire.Result{Status: status[strings.TrimPrefix(task.Url, "http://h0.test")], RobotsRules: rules}
	}
	b.runToEnd()
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnURLFailed: 1, crawl.WarnURLBlocked: 1, crawl.WarnSeedBlocked: 1})
}

func TestWarningsAreExactThroughCrashesAndStaySmall(t *testing.T) {
	const pages = 40
	b := newBench(t, func(s *crawl.Spec) {
		s.Seeds, s.Politeness.Robots = []string{"http://h0.test/0?" + strings.Repeat("x", 2000)}, crawl.RobotsIgnore
	})
	b.site = func(task *wire.Task) *wire.Result {
		result := withStatus(200, tree(pages, 1)(task))
		result.Truncated = true
		return result
	}
	for step := 0; b.ending == nil; step++ {
		b.advance(time.Second)
		b.visit()
		if step%5 == 4 {
			b.takeOver() // loses the last visit
		} else {
			b.commit()
		}
	}
	got := b.head.Position
	if w := got.Warnings; len(w) != 1 || w[0].Count != got.Saved || got.Saved < pages || len(w[0].Example) != maxExampleBytes || got.NoSeedSaved {
		t.Errorf("position %v", got)
	}
}
