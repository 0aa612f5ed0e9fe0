package renderer_test

import (
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestTheFilesThatAThirdPartysFrameLinksToAreNotThePages(t *testing.T) {
	writes := func(name string) string {
		return `<script>document.write('<a hr' + 'ef="//files.test/' + '` + name + `.p' + 'df">x</a>')</script>`
	}
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, "<!DOCTYPE html><p>Words</p>"+map[string]string{
			"a.test/":          `<iframe src="//other.test/frame"></iframe><iframe src="//www.a.test/frame"></iframe>` + writes("page") + writes("both"),
			"www.a.test/frame": writes("own"),
			"other.test/frame": writes("foreign") + writes("both"),
		}[r.Host+r.URL.Path])
	})
	web.Finished(t, localtest.Hasty("http://a.test/"))
	got := slices.DeleteFunc(web.take("GET files.test/"), func(line string) bool { return line == "GET files.test/robots.txt" })
	if slices.Sort(got); !slices.Equal(got, []string{"GET files.test/both.pdf", "GET files.test/own.pdf", "GET files.test/page.pdf"}) {
		t.Errorf("it fetched %q", got)
	}
}
