package cli_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestARetryIsDownloadedAndReplayedWithTheCrawlBeforeIt(t *testing.T) {
	t.Parallel()
	cluster, request := localtest.Start(t), localtest.Hasty(localtest.Seed("a.test", 1))
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	request.Limits.MaxBodyBytes = new(int64(2000))
	first := cluster.Finished(t, request).ID
	out, _ := sh.run(0, "retry", first, "--max-body", "1MiB")
	retry := cluster.Await(t, strings.TrimSpace(out)).ID
	if status, _ := sh.run(0, "status", first); !strings.Contains(status, retry) {
		t.Errorf("the first crawl does not name its retry:\n%s", status)
	}
	sh.run(0, "delete", first)
	sh.run(0, "download", retry, "-o", "both.warc.gz")
	sh.run(0, "download", retry, "-o", "own.warc.gz", "--originals=false")
	if both, own := localtest.Pages(t, sh.read("both.warc.gz")), localtest.Pages(t, sh.read("own.warc.gz")); both != 2 || own != 1 {
		t.Errorf("the downloads have %d and %d pages", both, own)
	}

	config, _ := sh.run(0, "pywb", retry)
	answer, err := http.Get(regexp.MustCompile(`http:\S+/cdx`).FindString(config) + "?url=a.test/*")
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK || strings.Contains(config, cluster.Token) {
		t.Errorf("pywb gets %s with\n%s", answer.Status, config)
	}
}
