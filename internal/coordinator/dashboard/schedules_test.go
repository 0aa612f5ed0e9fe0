package dashboard_test

import (
	"reflect"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestTheOperatorSchedulesATenantsCrawlAndTheTenantChangesThat(t *testing.T) {
	cluster, b := open(t)
	token := cluster.Tenant(t, "library")
	library := *cluster
	library.Operator = must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token}))
	request := localtest.Hasty(localtest.Seed("a.test", 3))
	request.Name, request.Cookies, request.Posts, request.Scope.Exclude = new("Gazette"), new("all"), new("none"), []string{`\.pdf$`}
	request.Politeness.DelayMS, request.Politeness.EmbedDelayMS, request.Limits.MaxBodyBytes = new(int64(7)), new(int64(3)), new(int64(1_000_001))
	first := library.Finished(t, request)

	b.signIn(cluster.Token)
	b.press("Gazette")
	b.press("Schedule")
	b.fill("Time zone", "Europe/Berlim")
	b.press("Make schedule")
	b.sees("is not a time zone")
	b.fill("Time zone", "Europe/Berlin")
	b.look("schedule-dialog")
	b.press("Make schedule")
	b.sees("Every Monday at 03:00")
	want := first.Spec
	want.DedupAgainst, want.Limits.MaxLinkedFiles = first.ID, nil // A crawl shows what its automatic limit has come to.
	newest := func() api.Schedule { return must(library.Operator.ListSchedules(t.Context()))[0] }
	if got := newest().Crawl; !reflect.DeepEqual(got, want) {
		t.Errorf("the schedule's crawl is %+v, want %+v", got, want)
	}

	b.press("Sign out")
	b.signIn(token)
	b.sees(request.Seeds[0])
	b.press("Pause")
	b.focus("Resume")
	b.press("Change")
	b.choose("When", "Every hour")
	b.fill("Delete runs after so many days", "30"+kb.Enter)
	b.sees("for 30 days")
	b.look("schedule")
	if got := newest(); got.Cron != "0 * * * *" || !got.Paused || !reflect.DeepEqual(got.Crawl, want) {
		t.Errorf("the schedule has become %+v", got)
	}
	b.press("Delete")
	b.press("Delete schedule")
	b.sees("No schedules yet")

	b.press("Watch the news")
	b.fill("Seeds", "news.test")
	b.press("Make schedule")
	b.sees("Choose one")
	b.choose("Collection", "A new one")
	b.fill("Title of the new collection", "Élections 2027")
	b.look("watch")
	b.press("Make schedule")
	b.sees("A schedule that fetches only what is new")
	if got := newest().Crawl; got.Collection != "elections-2027" || got.DedupAgainst != "collection" || *got.Scope.MaxDepth != 2 || *got.Limits.MaxSeconds != 900 {
		t.Errorf("the watch is %+v", got)
	}
	b.press("Schedules")
	b.sees("Last run")
	b.look("schedules")
}

func TestWebhookShowsItsSecretOnceAndWhyItFails(t *testing.T) {
	cluster, b := open(t)
	b.signIn(cluster.Token)
	b.press("Webhooks")
	b.press("Add webhook")
	b.fill("URL", "http://10.0.0.1/")
	b.press("Save")
	b.sees("is not at a public address")
	b.look("webhook-dialog")
	b.fill("URL", "http://hook.test/missing")
	b.press("Save")
	b.sees("cannot be shown again")
	cluster.Finished(t, localtest.Hasty(localtest.Seed("a.test", 1)))
	b.press("Done")
	b.sees("the receiver answered 404")
	b.look("webhooks")
	b.press("Delete")
	b.press("Delete webhook")
	b.sees("No webhooks yet")
}

func TestChangeOfOneSettingUndoesNoOther(t *testing.T) {
	cluster, b := open(t)
	c, err := cluster.Operator.CreateCrawl(t.Context(), api.CrawlRequest{Name: new("Gazette"), Seeds: []string{localtest.Seed("a.test", 100_000)}})
	if err != nil {
		t.Fatal(err)
	}
	b.signIn(cluster.Token)
	b.press("Gazette")
	b.press("Change settings")
	b.fill("Name", "Courier")
	slower := api.CrawlPatch{Politeness: api.PolitenessRequest{DelayMS: new(int64(60_000))}}
	if _, err := cluster.Operator.UpdateCrawl(t.Context(), c.ID, slower); err != nil {
		t.Fatal(err)
	}
	b.press("Save")
	localtest.Eventually(t, "it is renamed", func() bool {
		c, err = cluster.Operator.Crawl(t.Context(), c.ID)
		return err == nil && c.Name == "Courier"
	})
	if c.Politeness.DelayMS != 60_000 {
		t.Errorf("renaming it has put the delay back to %d ms", c.Politeness.DelayMS)
	}
}

func TestScheduleThatIsEditedAfterALostAnswerIsMadeAsEdited(t *testing.T) {
	cluster, b := open(t)
	request := localtest.Hasty(localtest.Seed("a.test", 3))
	request.Name = new("Gazette")
	cluster.Finished(t, request)
	b.signIn(cluster.Token)
	b.press("Gazette")
	b.press("Schedule")
	b.js(`const real = fetch;
		window.fetch = async (path, call) => {
			const answer = await real(path, call);
			if (call.method !== "POST") return answer;
			window.fetch = real;
			throw new Error("lost");
		}; 0`)
	b.press("Make schedule")
	b.sees("does not answer")
	b.fill("As a cron line", "0 5 * * MON")
	b.press("Make schedule")
	b.sees("Every Monday at 05:00")
}

func TestAScheduleIsRunNow(t *testing.T) {
	cluster, b := open(t)
	s := must(cluster.Operator.CreateSchedule(t.Context(), api.ScheduleRequest{Cron: "@yearly", Paused: true, Crawl: localtest.Hasty(localtest.Seed("a.test", 100_000))}))
	b.signIn(cluster.Token)
	b.js(`location.hash = "/schedules/%s"`, s.ID)
	b.press("Run now")
	b.focus("Suspend")
	b.js(`history.back()`)
	b.press("Run now")
	b.sees("has not ended; wait for it, or cancel it")
	b.look("run-now")
	if runs := must(cluster.Operator.ListCrawls(t.Context(), api.CrawlQuery{Schedule: s.ID, Limit: 10})).Crawls; len(runs) != 1 {
		t.Errorf("it has %d runs", len(runs))
	}
}
