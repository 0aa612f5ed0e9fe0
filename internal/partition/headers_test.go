package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestHeadersNeverGoOverPlainHTTPToAHostWhoseSeedsAreSecure(t *testing.T) {
	hosts := crawl.NewTrust(crawl.ScopeRules{}, []string{"https://secure.test/", "http://plain.test/a"})
	for url, want := range map[string]bool{
		"https://secure.test/a": true, "http://secure.test/a": false, "http://plain.test/": true, "https://plain.test/": true,
		"https://www.secure.test/": false, "https://secure.test@other.test/": false,
	} {
		if got := hosts.Covers(url); got != want {
			t.Errorf("%s: got %t", url, got)
		}
	}
}

func TestACookieReachesBorrowersAndLaterHolders(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS = 0 })
	b.site = func(task *wire.Task) *wire.Result {
		result := tree(100_000, 1)(task)
		if task.Url == b.spec.Seeds[0] {
			result.Cookies = []*wire.Cookie{{Name: "agreed", Domain: "h0.test", Path: "/", ExpiresUnix: b.now.Add(time.Hour).Unix()}}
		}
		return result
	}
	for range 100 { // enough commits for a checkpoint
		b.advance(time.Second)
		b.visit()
		b.commit()
	}
	b.takeOver()
	b.advance(time.Second)
	b.advance(time.Second)
	reply := b.p.Exchange(b.now, &wire.ExchangeRequest{Loan: "l", Sequence: 1, Want: 1}, time.Second)
	if len(reply.Visits) != 1 || string(reply.Visits[0].Tasks[0].Cookie) != "agreed=" {
		t.Errorf("a borrower got %v", reply.Visits)
	}
}

// Any server answers "If-None-Match: *" with 304, which allows everything, and many refuse some user agents.
func TestRobotsFetchedWithACrawlsOwnHeadersIsNotPassedToOthers(t *testing.T) {
	const origin = "http://cdn.test"
	for name, c := range map[string]struct {
		configure func(*crawl.Spec)
		status    int32
		shared    bool
	}{
		"plain":            {func(*crawl.Spec) {}, 404, true},
		"user agent":       {func(s *crawl.Spec) { s.UserAgent = "sqlmap" }, 403, false},
		"too many cookies": {func(*crawl.Spec) {}, 431, false},
		"cookies":          {func(s *crawl.Spec) { s.Seeds[0], s.Cookies = "http://www.cdn.test/login", crawl.CookiesAll }, 403, false},
		"headers": {func(s *crawl.Spec) {
			// The seed's other port leaves the embed to be the first URL of its origin.
			s.Headers, s.Seeds = crawl.Headers{"If-None-Match": "*"}, append(s.Seeds, origin+":81/")
		}, 304, false},
	} {
		b := newBench(t, c.configure)
		b.gate.SetHostPolicy(b.now, "cdn.test", gate.HostPolicy{Connections: 4, Widen: true})
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url == b.spec.Seeds[0] {
				result := linking(crawl.HopEmbed, origin+"/font")
				result.Cookies = cookies.Parse(b.now, task.Url, slices.Values([]string{"session=1; Domain=cdn.test"}))
				return result
			}
			return &wire.Result{Status: c.status}
		}
		b.runToEnd()
		for range 100 {
			b.advance(time.Second)
		}

		b.spec, b.head, b.ending = crawl.DefaultSpec(), &wire.Head{Partition: "victim", Token: b.head.Token}, nil
		b.spec.Seeds = []string{"http://victim.test/"}
		asked := false
		b.site = func(task *wire.Task) *wire.Result {
			asked = asked || task.Url == origin+robotsPath
			if task.Url == b.spec.Seeds[0] {
				return linking(crawl.HopEmbed, origin+"/private")
			}
			return &wire.Result{}
		}
		b.takeOver()
		b.runToEnd()
		if asked == c.shared {
			t.Errorf("%s: the next crawl asked for robots.txt itself: %t", name, asked)
		}
	}
}
