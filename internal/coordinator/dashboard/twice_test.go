package dashboard_test

// These tests do everything twice, as impatient hands and lost answers do.

import (
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// pointAt returns a function that clicks where a control is now. A count of two makes that the second half of a double click.
func (b *tab) pointAt(label string) (click func(count int64)) {
	b.t.Helper()
	b.focus(label)
	middle := func(start, size string) float64 {
		return must(strconv.ParseFloat(b.js(`((box) => box.%s + box.%s / 2)(document.activeElement.getBoundingClientRect())`, start, size), 64))
	}
	x, y := middle("x", "width"), middle("y", "height")
	return func(count int64) {
		for _, event := range []input.DispatchMouseEventParams{{Type: "mousePressed"}, {Type: "mouseReleased"}} {
			event.X, event.Y = x, y
			event.Button, event.ClickCount = "left", count
			must(chromedp.Call(b.ctx, input.DispatchMouseEvent, event))
		}
	}
}

// recordChanges has the page keep the paths of its calls that change something, in the order in which they begin.
// A slow one is repeated under its key, which is no second call.
func (b *tab) recordChanges() {
	b.js(`window.changes = [];
		window.fetch = ((real, keys) => (path, call) => {
			const key = call.headers["Idempotency-Key"];
			if (call.method !== "GET" && !keys.has(key)) changes.push(path);
			if (key) keys.add(key);
			return real(path, call);
		})(fetch, new Set()); 0`)
}

// loseAnswer lets the next change take effect, but not be answered.
func (b *tab) loseAnswer() {
	b.js(`window.fetch = ((real) => async (path, call) => {
			const answer = await real(path, call);
			if (call.method === "GET" || path.endsWith("preview")) return answer;
			window.fetch = real;
			throw new TypeError("lost");
		})(fetch); 0`)
}

func (b *tab) awaitNoDialog() {
	b.t.Helper()
	localtest.Eventually(b.t, "the dialog has closed", func() bool { return b.js(`document.querySelectorAll("dialog").length`) == "0" })
}

func TestASecondClickUndoesAndRepeatsNothing(t *testing.T) {
	cluster, b := open(t)
	request := api.CrawlRequest{Name: new("Gazette"), Seeds: []string{localtest.Seed("a.test", 100_000)}}
	request.Scope.Exclude = []string{"/one/", "/two/"}
	must(cluster.Operator.CreateCrawl(t.Context(), request))
	b.signIn(cluster.Token)
	b.press("Gazette")
	b.sees("Latest URLs") // Nothing moves after that.
	b.recordChanges()

	click := b.pointAt("Suspend")
	b.press("Suspend")
	b.sees("It was suspended")
	b.do(chromedp.KeyEvent(kb.Enter))
	click(2)
	b.pointAt("Resume")(2)
	b.press("Remove")
	localtest.Eventually(t, "the first pattern is gone", func() bool { return !strings.Contains(b.js(`document.body.innerText`), "/one/") })
	b.do(chromedp.KeyEvent(kb.Enter))
	b.pointAt("Remove")(2)
	b.pointAt("Download WARC")(2)
	b.press("Cancel")
	b.pointAt("Cancel the crawl")(2)
	b.press("Go back")
	if b.js(`changes.length`) != "2" {
		t.Errorf("a suspend and a removal made the calls %s", b.js(`changes.join(" ")`))
	}
}

func TestALostAnswerMakesNothingTwice(t *testing.T) {
	cluster, b := open(t)
	b.signIn(cluster.Token)
	// The first answer is lost, and the user begins again.
	twice := func(page string, fillAndSend func()) {
		b.js(`location.hash = %q`, page)
		b.loseAnswer()
		fillAndSend()
		b.sees("Send this again")
		b.js(`location.hash = "/nowhere"`)
		b.sees("no such page")
		b.js(`location.hash = %q`, page)
		fillAndSend()
	}

	twice("/webhooks", func() {
		b.press("Add webhook")
		b.fill("URL", "http://hooks.test/"+kb.Enter)
	})
	b.sees("The webhook’s secret")

	twice("/tenants", func() {
		b.press("Add tenant")
		b.fill("Name", "library"+kb.Enter)
	})
	b.fill("Token", kb.Enter)
	library := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: b.js(`document.querySelector("dialog[open] [name=token]")?.value`)}))
	if _, err := library.ListCrawls(t.Context(), api.CrawlQuery{Limit: 1}); err != nil {
		t.Errorf("the token that is shown: %v", err)
	}

	request := localtest.Hasty(localtest.Seed("a.test", 3))
	request.Limits.MaxBodyBytes = new(int64(2000))
	page := "/crawls/" + cluster.Finished(t, request).ID
	twice(page, func() {
		b.press("Retry…")
		b.press("Start the retry")
	})
	b.sees("(retry)")
	twice(page, func() {
		b.sees("This crawl has been retried")
		b.press("Schedule")
		b.press("Make schedule")
	})
	b.sees("Every Monday at")
	twice("/new", func() {
		b.fill("Seeds", request.Seeds[0])
		b.press("Start crawl")
	})
	b.sees("Latest URLs")

	hooks := must(cluster.Operator.ListWebhooks(t.Context())).Webhooks
	schedules := must(cluster.Operator.ListSchedules(t.Context()))
	crawls := must(cluster.Operator.ListCrawls(t.Context(), api.CrawlQuery{Limit: 10})).Crawls
	if len(hooks) != 1 || len(schedules) != 1 || len(crawls) != 3 {
		t.Errorf("there are %d webhooks, %d schedules and %d crawls", len(hooks), len(schedules), len(crawls))
	}

	b.press("Webhooks")
	b.sees("hooks.test")
	b.press("Delete")
	b.loseAnswer()
	b.press("Delete webhook")
	b.awaitNoDialog()
}

func TestSavingLimitsChangesOnlyWhatTheOperatorChanged(t *testing.T) {
	cluster, b := open(t)
	operator, ctx := cluster.Operator, t.Context()
	cluster.Tenant(t, "library")
	must(operator.SetHostPolicy(ctx, "cdn.test", api.HostRequest{Connections: 200, Widen: true}))
	b.signIn(cluster.Token)

	b.press("Tenants")
	b.press("Limits")
	must(operator.UpdateTenant(ctx, "library", api.TenantPatch{MaxBytes: api.Nullable[int64]{Sent: true, Value: new(int64(5000))}, MayIgnoreRobots: new(false)}))
	b.fill("Most weight", "7"+kb.Enter)
	b.awaitNoDialog()
	if got := must(operator.ListTenants(ctx))[0]; got.MaxBytes == nil || got.MayIgnoreRobots || got.MaxWeight == nil {
		t.Errorf("the limits are %+v", got.TenantLimits)
	}

	b.press("Hosts")
	b.press("Change")
	must(operator.SetHostPolicy(ctx, "cdn.test", api.HostRequest{Connections: 100, Widen: true}))
	b.fill("Rest between requests, in ms", "250"+kb.Enter)
	b.awaitNoDialog()
	b.press("Add host")
	b.fill("Host", "CDN.test"+kb.Enter)
	b.sees("has a politeness already")
	if got := must(operator.ListHostPolicies(ctx))[0]; got != (api.HostPolicy{Host: "cdn.test", DelayMS: 250, Connections: 100, Widen: true}) {
		t.Errorf("the host has %+v", got)
	}
}
