package renderer_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestARatingFormIsNotSentAsAPager(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, `<!DOCTYPE html><p>`+strings.Repeat("The text. ", 20)+`</p><script></script><form method=post><p>How good was this article?</p>`)
		for stars := 1; stars <= 5; stars++ {
			fmt.Fprintf(w, `<button name=stars value=%d>%[1]d</button>`, stars)
		}
	})
	request := localtest.Hasty("http://a.test/")
	request.Posts, request.Clicks = new(crawl.PostsAll), new(crawl.ClicksAll)
	if done := web.Finished(t, request); done.Progress.Saved == 0 {
		t.Fatalf("it has saved nothing, and warns of %+v", done.Warnings)
	}
	var breach error
	if sent := web.take("POST"); len(sent) > 0 {
		breach = fmt.Errorf("it has rated the article: %q", sent)
	}
	knownbug.Shows(t, "2031", breach)
}
