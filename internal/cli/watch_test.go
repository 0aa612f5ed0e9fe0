package cli_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestAWatchIsAScheduleThatCanBeChangedAndPaused(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	if _, err := cluster.Operator.CreateCollection(t.Context(), api.CollectionRequest{Name: "news"}); err != nil {
		t.Fatal(err)
	}
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.run(2, "watch", "http://a.test/")
	sh.run(2, "watch", "http://a.test/", "--collection", "news", "--every", "7m")
	made, _ := sh.run(0, "watch", "http://a.test/", "--collection", "news", "--every", "1d", "--keep-days", "30")
	id := strings.Fields(made)[1]
	sh.run(0, "schedule", "pause", id)
	sh.run(0, "schedule", "set", id, "http://b.test/", "--keep-days", "none")
	text, _ := sh.run(0, "schedule", "set", id, "--embed-age", "1h", "--json")
	var s api.Schedule
	if err := json.Unmarshal([]byte(text), &s); err != nil || !s.Paused || s.KeepDays != nil || s.Cron != "0 */24 * * *" ||
		s.Crawl.Seeds[0] != "http://b.test/" || *s.Crawl.OnlyNew.EmbedsS != 3600 || s.Crawl.DedupAgainst != "collection" {
		t.Errorf("the schedule is %s: %v", text, err)
	}
}
