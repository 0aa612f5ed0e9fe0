package cli_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestCommandsThatSetMetadataTogetherLoseNone(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.run(0, "collection", "create", "news")
	made, _ := sh.run(0, "schedule", "create", "--cron", "0 3 29 2 *", "http://a.test/")
	schedule, crawl := strings.Fields(made)[1], cluster.Finished(t, localtest.Hasty(localtest.Seed("a.test", 1))).ID
	elements := strings.Fields("creator subject rights publisher language")
	for _, c := range []struct{ set, show []string }{
		{[]string{"set", crawl}, []string{"status", crawl}},
		{[]string{"collection", "set", "news"}, []string{"collection", "show", "news"}},
		{[]string{"schedule", "set", schedule}, []string{"schedule", "show", schedule}},
	} {
		var commands sync.WaitGroup
		for _, name := range elements {
			cmd := sh.command(slices.Concat(c.set, []string{"--metadata", name + "=kept"})...)
			commands.Go(func() {
				if said, err := cmd.CombinedOutput(); err != nil {
					t.Errorf("%s: %v: %s", c.set, err, said)
				}
			})
		}
		commands.Wait()
		if shown, _ := sh.run(0, append(c.show, "--json")...); strings.Count(shown, `"kept"`) != len(elements) {
			t.Errorf("after %s it has %s", c.set, shown)
		}
	}
}
