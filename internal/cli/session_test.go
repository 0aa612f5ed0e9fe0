package cli_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestItsUserNamesTheSecretsOfASession(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.write("cookies.txt", []byte("a.test\tFALSE\t/\tFALSE\t0\ttheme\tdark\na.test\tFALSE\t/\tFALSE\t0\tws\t3f2b8c1e7a4d4e9b\n"))
	crawl := []string{"crawl", "--detach", "http://a.test/", "--session", "cookies.txt"}
	guessed := sh.crawl(crawl...)
	if status, _ := sh.run(0, "status", guessed.ID); !slices.Equal(guessed.InClear, []string{"theme"}) || !strings.Contains(status, `"theme"`) {
		t.Errorf("scripts can read %q, and the status is %s", guessed.InClear, status)
	}
	if got := sh.crawl(append(crawl, "--session-secret", "theme", "--session-public", "ws")...).InClear; !slices.Equal(got, []string{"ws"}) {
		t.Errorf("once both are named, scripts can read %q", got)
	}
	if _, stderr := sh.run(2, "crawl", "--detach", "http://a.test/", "--session-secret", "theme"); !strings.Contains(stderr, "need the session's file") {
		t.Errorf("without a session it says %q", stderr)
	}
}
