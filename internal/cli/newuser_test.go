package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestSeedsThatColleaguesAddToALongScheduleAllStay(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	var text strings.Builder
	for i := range 1200 {
		fmt.Fprintf(&text, "http://a.test/%d,x\n", i)
	}
	file := filepath.Join(t.TempDir(), "seeds.txt")
	if err := os.WriteFile(file, []byte(text.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	sh.run(2, "schedule", "create", "--cron", "@quarterly", "--seeds", file)
	made, _ := sh.run(0, "schedule", "create", "--cron", "0 3 29 2 *", "--seeds", file, "--seeds-format", "list", "--max-time", "1d12h", "--embed-delay", "200ms")
	id := strings.Fields(made)[1]
	var colleagues sync.WaitGroup
	for _, seed := range []string{"b.test", "c.test", "http://a.test/7,x"} {
		colleagues.Go(func() { sh.run(0, "schedule", "add-seeds", id, seed) })
	}
	colleagues.Wait()
	sh.run(0, "schedule", "remove-seeds", id, "http://a.test/0,x")
	sh.run(2, "schedule", "remove-seeds", id, "http://a.test/0,x")
	seeds, _ := sh.run(0, "schedule", "seeds", id)
	if strings.Count(seeds, "\n") != 1201 || !strings.HasPrefix(seeds, "http://a.test/1,x\n") || !strings.Contains(seeds, "b.test/\n") || !strings.Contains(seeds, "c.test/\n") {
		t.Errorf("it has %d seeds, and ends in %q", strings.Count(seeds, "\n"), seeds[max(0, len(seeds)-60):])
	}
	shown, _ := sh.run(0, "schedule", "set", id, "--delay", "2s", "--embed-delay", "keep")
	if !strings.Contains(shown, "2s between pages, rests from 200ms") || !strings.Contains(shown, "129") {
		t.Errorf("it shows\n%s", shown)
	}
	if _, said := sh.run(0, "schedule", "set", id, "d.test"); !strings.Contains(said, "replaced all 1201") {
		t.Errorf("replacing the seeds says %q", said)
	}
}

func TestANewUsersSlipsGetAnswersThatHelp(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	id := cluster.Finished(t, localtest.Hasty(localtest.Seed("a.test", 1))).ID
	report := filepath.Join(t.TempDir(), "report.csv")
	for _, c := range []struct {
		code int
		args []string
		says string
	}{
		{2, []string{"download", id, "-o", report}, ".json for the report"},
		{2, []string{"crawl", "a.test", "-o", report}, ".json for the report"},
		{2, []string{"crawl", "a.test", "-d", "--exclude", "*.pdf"}, `\.pdf$ matches`},
		{2, []string{"collection", "create", "Student life"}, "create student-life --title 'Student life'"},
		{0, []string{"collection", "create", "student-life", "--title", "Student life"}, "Student life"},
		{0, []string{"schedule", "create", "--cron", "@quarterly", "a.test", "--max-time", "3d"}, "-01 00:00 UTC"},
		{0, []string{"status", id}, "compressed archive"},
		{0, []string{"report", id}, "as sites sent them"},
		{0, []string{"report", id}, "gives the size of the archive's records"},
		{0, []string{"schedule", "create", "--cron", "@weekly", "b.test"}, "as many as the default allows"},
		{0, []string{"retry", "-d", "--help"}, "--detach"},
	} {
		if out, errs := sh.run(c.code, c.args...); !strings.Contains(out+errs, c.says) {
			t.Errorf("%q says %s%s", c.args, out, errs)
		}
	}
	if _, err := os.Stat(report); err == nil {
		t.Error("report.csv was written")
	}
}
