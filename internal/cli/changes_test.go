package cli_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestChangesAreListedAndComparedFromTheCommandLine(t *testing.T) {
	t.Parallel()
	g := localtest.StartGazette(t, api.AccessPrivate)
	sh := newShell(t, "FAIRSHARE_URL="+g.URL, "FAIRSHARE_TOKEN="+g.Token, "TZ=Asia/Tokyo")
	const fees = "http://gazette.test/fees"
	edition := func(fee, clock string) {
		g.Write("/fees", "Fees"+steering, "One.", "Two.", "Three.", "A berth"+steering+" costs "+fee+" pounds.", "Four.")
		g.Write("/tides", "Tides", "High tide is at noon.", "Updated (at "+clock+")")
		g.Save(t)
	}
	g.Write("/ferry", "Ferry", "It sails daily.")
	edition("ten", "9:05")
	sh.prints(`^NOTICED.*\n$`, "changes", "news")
	g.Write("/ferry")
	g.Write("/fair", "Fair", "It opens on Friday.")
	edition("twelve", "10:45")

	for kind, want := range map[string]string{"gone": `\+0 -\d.*/ferry`, "added": `\+\d -0 +Fair .*/fair`, "changed": `(?s).*/tides.*`} {
		sh.prints(`^NOTICED.*\n\S+\+09:00 +`+kind+` +`+want+`\n$`, "changes", "news", "--kind", kind, "--since", "1d")
	}
	sh.prints(`Keep the links with /.link/ to yourself`, "search", "berth")
	sh.prints(`There may be more`, "changes", "news", "-n", "1")
	sh.prints(`^--- \S+ Fees.*\n\+\+\+ \S+ Fees.*\n@@ \d lines without a change\n  Three.\n- A berth.* costs «ten» pounds.\n\+ A berth.* costs «twelve» pounds.\n  Four.\n1 word added, 1 word removed.\n$`,
		"diff", fees, "--collection", "news")
	listed, _ := sh.run(0, "changes", "news", "--site", fees)
	sh.prints(`«twelve»`, "diff", fees, "--collection", "news", "--to", regexp.MustCompile(`\S+\+09:00`).FindString(listed))
	sh.prints(`the page was gone`, "diff", "http://gazette.test/ferry", "--collection", "news")
	sh.run(4, "diff", "http://gazette.test/none", "--collection", "news")
	sh.run(2, "changes", "news", "--since", "lately")

	changed := func(want bool) {
		t.Helper()
		if out, _ := sh.run(0, "changes", "news"); strings.Contains(out, "/tides") != want || !strings.Contains(out, "/fees") {
			t.Errorf("the changes are\n%s", out)
		}
	}
	const pattern = `^Updated \(at \d+:\d+\)$`
	sh.prints(`ignore +`+regexp.QuoteMeta(pattern)+`  \(for other.test\)`, "collection", "set", "news", "--ignore-line", "Updated (at 9:05)", "--for-site", "other.test")
	changed(true)
	made, _ := sh.run(0, "watch", "http://www.gazette.test/", "--collection", "news", "--every", "1d", "--ignore", pattern, "--within", "body")
	changed(false)
	sh.prints(`\+ Updated .*«.*10:45.*»`, "diff", "http://gazette.test/tides", "--collection", "news", "--whole")
	sh.prints(`for other.test\)\nwithin +body  \(for gazette.test\)\n$`, "collection", "set", "news", "--unignore", pattern, "--for-site", "gazette.test")
	changed(true)
	for _, wrong := range [][]string{{"--unignore", "never"}, {"--ignore", "("}, {"--within", "p["}, {"--for-site", "a.test"}} {
		sh.run(2, append([]string{"collection", "set", "news"}, wrong...)...)
	}
	sh.prints(`^\w+\n$`, "schedule", "run", strings.Fields(made)[1])
	sh.prints(`secret`, "webhook", "create", "http://hooks.test/", "--event", "page.changed,finished")
	sh.prints(`page.changed`, "webhook", "list")
}
