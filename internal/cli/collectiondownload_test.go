package cli_test

import (
	"bytes"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestACollectionsDownloadHasOnlyTheChosenSiteAndARefusalLeavesNoFile(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.run(0, "collection", "create", "news")
	request := localtest.Hasty(localtest.Seed("one.test", 2), localtest.Seed("other.test", 2))
	request.Collection = "news"
	cluster.Finished(t, request)
	sh.run(2, "collection", "download", "news", "-o", "news.warc.gz")
	sh.run(2, "collection", "download", "news", "--from", "yesterday")
	sh.run(0, "collection", "download", "news", "--site", "one.test")
	sh.wantOnly("news.wacz")
	if wacz := sh.read("news.wacz"); !bytes.Contains(wacz, []byte(`"url": "http://one.test/`)) || bytes.Contains(wacz, []byte("other.test")) {
		t.Errorf("the download is %q", wacz)
	}
	sh.run(0, "replica", "locked")
}
