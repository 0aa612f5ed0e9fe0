package dashboard_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestAFileOfSeedsIsReadAsByEveryOtherClient(t *testing.T) {
	cluster, b := open(t)
	b.signIn(cluster.Token)
	b.press("New crawl")
	b.upload("Or a file of them", "Id,URL\r\n"+strings.Repeat("7,"+localtest.Seed("a.test", 3)+"\r\n", 1001))
	b.sees("1,001 seeds; took the seeds from column 2")
	b.press("Start crawl")
	b.sees("and 1,000 more")
}
