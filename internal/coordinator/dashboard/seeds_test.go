package dashboard_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestAFileOfSeedsIsReadAsByEveryOtherClient(t *testing.T) {
	cluster, b := open(t)
	b.signIn(cluster.Token)
	b.press("New crawl")
	b.sees("Or a file of them")
	b.js(`(() => {
		const rows = Array.from({length: 1001}, (_, i) => i + ",%s\r\n");
		const input = document.querySelector("input[type=file]"), chosen = new DataTransfer();
		chosen.items.add(new File(["Id,URL\r\n", ...rows], "seeds.csv"));
		input.files = chosen.files;
		input.dispatchEvent(new Event("change"));
		return "";
	})()`, localtest.Seed("a.test", 3))
	b.sees("1,001 seeds; took the seeds from column 2")
	b.press("Start crawl")
	b.sees("and 1,000 more")
}
