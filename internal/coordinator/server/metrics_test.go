package server_test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

const prometheusDir = "../../../deploy/prometheus/"

func TestAlertsUseMetricsThatExistAndNoneNamesACrawl(t *testing.T) {
	cluster, operator := start(t)
	done := cluster.Finished(t, localtest.Hasty(localtest.Seed("a.test", 7)))
	var metrics string
	scrape := func(lines ...string) {
		localtest.Eventually(t, "the metrics say "+strings.Join(lines, ", "), func() bool {
			metrics = string(operator.want(200, "GET /metrics", "").raw)
			return !slices.ContainsFunc(lines, func(line string) bool { return !strings.Contains(metrics, "\nfairshare_"+line+"\n") })
		})
	}
	scrape("pages_saved_total 7", "start_seconds_count 1", "regressions_total 0")
	operator.submit(`{"seeds": ["http://b.test/99/1"], "limits": {"max_frontier": 1}, "politeness": {"delay_ms": 0}}`)
	scrape(`crawls_paused{reason="max_frontier"} 1`)

	if strings.Contains(metrics, done.ID) {
		t.Error("a metric names a crawl")
	}
	rules, err := os.ReadFile(prometheusDir + "alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`fairshare_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("an alert uses %s, which is not exported", name)
		}
	}
}

func TestAlertRulesPassTheirOwnTests(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" {
		t.Skip("needs promtool")
	}
	if output, err := exec.Command("promtool", "test", "rules", prometheusDir+"alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}
