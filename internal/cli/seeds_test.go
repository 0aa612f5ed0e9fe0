package cli_test

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestAShortFileOfSeedsKeepsTheirRoutes(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.write("seeds.txt", []byte("http://a.test/#/two\r\n# a remark\na.test/#!three\nhttp://a.test/four#top\n"))
	got := sh.crawl("crawl", "--detach", "http://a.test/#/one", "--seeds", "seeds.txt").Seeds
	if want := []string{"http://a.test/#/one", "http://a.test/#/two", "a.test/#!three", "http://a.test/four"}; !slices.Equal(got, want) {
		t.Errorf("the seeds are %q, want %q", got, want)
	}
}
