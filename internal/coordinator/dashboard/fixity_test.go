package dashboard_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestACrawlsFilesAreCheckedAtThePressOfAButton(t *testing.T) {
	cluster, b := open(t)
	id := cluster.Finished(t, localtest.Hasty(localtest.Seed("h.test", 3))).ID
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, id)
	b.sees("Not yet")
	b.press("Check files")
	b.sees("0 damaged, 0 restored")
	b.look("files-checked")
}
