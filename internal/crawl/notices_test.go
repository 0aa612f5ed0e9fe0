package crawl_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestANoticeNamesTheWayBackInAnyParameter(t *testing.T) {
	const page = "http://a.test/news?id=7"
	for query, want := range map[string]bool{
		"back=/news%3Fid=7": true, "x=1&to=http%3A%2F%2Fa.test%2Fnews%3Fid%3D7": true,
		"": false, "back=": false, "back=%zz/": false, "back=/news": false, "back=//b.test/news%3Fid=7": false,
	} {
		if got := crawl.NamesWayBack("http://cmp.test/consent?"+query, page); got != want {
			t.Errorf("%q: got %t", query, got)
		}
	}
}

func TestAdviceRecommendsOnlyWhatWouldChangeTheCrawl(t *testing.T) {
	for _, code := range []crawl.WarningCode{crawl.WarnNotCaptured, crawl.WarnConsentWall} {
		spec := crawl.Spec{Posts: crawl.PostsAll}
		if advice := code.AdviceUnder(&spec); !strings.Contains(advice, "new crawl or schedule") {
			t.Errorf("a crawl of an earlier release is told: %s", advice)
		}
		spec.Scope.LinkedFiles = crawl.FilesAnyHost
		if advice := code.AdviceUnder(&spec); strings.Contains(advice, "posts set to all") {
			t.Errorf("a crawl with posts: all is told: %s", advice)
		}
	}
}
