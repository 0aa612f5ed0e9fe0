package dashboard_test

import (
	"reflect"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestCrawlIsScheduledWithItsSettings(t *testing.T) {
	cluster, b := open(t)
	request := localtest.Hasty(localtest.Seed("a.test", 3))
	request.Name = new("Gazette")
	first := cluster.Finished(t, request)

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
	b.look("schedules")
	all, err := cluster.Operator.ListSchedules(t.Context())
	if err != nil || len(all) != 1 || all[0].Crawl.DedupAgainst != first.ID || !reflect.DeepEqual(all[0].Crawl.Politeness, first.Politeness) {
		t.Errorf("the schedules are %+v, %v", all, err)
	}
	b.press("Delete")
	b.press("Delete schedule")
	b.sees("No schedules yet")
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
