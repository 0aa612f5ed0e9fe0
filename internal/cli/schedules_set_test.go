package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestScheduleSetChangesAllThatItNamesAndNothingElse(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.run(0, "collection", "create", "news")
	made, _ := sh.run(0, "schedule", "create", "--cron", "0 3 29 2 *", "http://a.test/", "--collection", "news", "--dedup",
		"--metadata", "rights=R", "--exclude", "a", "--include", "i", "--header", "X-Key: hush")
	id := strings.Fields(made)[1]
	for _, step := range []struct {
		flags string
		code  int
		want  string
	}{
		{"--metadata creator=C --exclude b --include j", 0, `"news" "collection" map[creator:[C] rights:[R]] [a b] [i j] map[X-Key:[redacted]]`},
		{"--metadata rights= --unexclude a --uninclude i --uninclude j", 0, `"news" "collection" map[creator:[C]] [b] [] map[X-Key:[redacted]]`},
		{"--collection=", 0, `"" "" map[creator:[C]] [b] [] map[X-Key:[redacted]]`},
		{"--header Other:x", 2, `"" "" map[creator:[C]] [b] [] map[X-Key:[redacted]]`},
		{"--unheader x-key --dedup=false --collection news --dedup-against collection", 0, `"news" "collection" map[creator:[C]] [b] [] map[]`},
		{"--dedup-against=", 0, `"news" "" map[creator:[C]] [b] [] map[]`},
	} {
		sh.run(step.code, append([]string{"schedule", "set", id}, strings.Fields(step.flags)...)...)
		s, err := cluster.Operator.Schedule(t.Context(), id)
		c := s.Crawl
		if got := fmt.Sprintf("%q %q %v %v %v %v", c.Collection, c.DedupAgainst, c.Metadata, c.Scope.Exclude, c.Scope.Include, c.Headers); got != step.want {
			t.Fatalf("after %s it has %s (%v), want %s", step.flags, got, err, step.want)
		}
	}
}

func TestASchedulesPasswordGoesOnlyWhenItIsNamed(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	made, _ := sh.run(0, "schedule", "create", "--cron", "0 3 29 2 *", "http://ada:hush@a.test/", "--header", "X-Key: hush")
	id := strings.Fields(made)[1]
	for _, step := range []struct {
		flags string
		code  int
		want  string
	}{
		{"--unheader Authorization@a.test --header X-Key:new", 2, "map[Authorization@a.test:[redacted] X-Key:[redacted]]"},
		{"--unheader X-Key", 0, "map[Authorization@a.test:[redacted]]"},
		{"--unheader Authorization@a.test", 0, "map[]"},
	} {
		sh.run(step.code, append([]string{"schedule", "set", id}, strings.Fields(step.flags)...)...)
		if s, err := cluster.Operator.Schedule(t.Context(), id); fmt.Sprint(s.Crawl.Headers) != step.want {
			t.Fatalf("after %s it has %v (%v), want %s", step.flags, s.Crawl.Headers, err, step.want)
		}
	}
}
