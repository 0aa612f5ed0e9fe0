package cli_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestAHeaderThatIsGivenTwiceIsRefused(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.write("headers.txt", []byte("Cookie: session=secret\nX-Key: secret\n"))
	if got := sh.crawl("crawl", "--detach", "http://a.test/", "-H", "@headers.txt", "-H", "Accept-Language: de").Headers; len(got) != 3 {
		t.Errorf("the headers are %v, want three", got)
	}
	for _, again := range []string{"Cookie: consent=secret", "x-key: secret"} {
		_, stderr := sh.run(2, "crawl", "--detach", "http://a.test/", "-H", "@headers.txt", "-H", again)
		if !strings.Contains(stderr, "twice") || strings.Contains(stderr, "secret") {
			t.Errorf("with %q it says %q", again, stderr)
		}
	}
}

func TestAFileOfHeadersMayHaveAByteOrderMarkAndEmptyLines(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.write("headers.txt", []byte("\ufeffA: 1\r\n\r\nB: 2\r\n"))
	if got := sh.crawl("crawl", "--detach", "http://a.test/", "-H", "@headers.txt").Headers; len(got) != 2 {
		t.Errorf("the crawl has the headers %v", got)
	}
}
