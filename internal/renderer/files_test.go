package renderer_test

import (
	"fmt"
	"maps"
	"net/http"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestTheFilesThatOnlyAScriptLinksToAreFetchedOrWarnedOf(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Host == "a.test" && r.URL.Path == "/" {
			fmt.Fprint(w, "<!DOCTYPE html><p>Minutes</p><a href=ftp://b.test/0>0</a><div id=list></div><script>"+
				"list.innerHTML = `<a download href=http://b.test/${1}>1</a><a href=http://b.test/${2}.pdf>2</a><a href=ftp://b.test/${3}>3</a>`</script>")
		}
	})
	for setting, want := range map[string]struct {
		saved    int64
		warnings map[crawl.WarningCode]int64
	}{
		crawl.FilesInScope: {1, map[crawl.WarningCode]int64{crawl.WarnScheme: 2, crawl.WarnFilesLeftOut: 2}},
		crawl.FilesAnyHost: {3, map[crawl.WarningCode]int64{crawl.WarnScheme: 2}},
	} {
		request := localtest.Hasty("http://a.test/")
		request.Scope.LinkedFiles = &setting
		done, warnings := web.Finished(t, request), map[crawl.WarningCode]int64{}
		for _, w := range done.Warnings {
			warnings[w.Code] = w.Count
		}
		if done.Progress.Saved != want.saved || !maps.Equal(warnings, want.warnings) {
			t.Errorf("under %s it saved %d URLs, and warned of %v", setting, done.Progress.Saved, warnings)
		}
	}
}
