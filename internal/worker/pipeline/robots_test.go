package pipeline

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAPageToWhichRobotsTxtRedirectsIsSavedWhole(t *testing.T) {
	withRig(t, ample(t), html(strings.Repeat("news ", robots.MaxBytes/4)+"THE END"), func(t *testing.T, r *rig) {
		p := r.crawl("c")
		p.Start(t.Context(), &wire.Visit{Tasks: []*wire.Task{{Url: "http://a.test/", Robots: true}}}, p.terms)
		if pages, _ := p.finish(); !strings.Contains(unzip(t, pages[0].Records), "THE END") {
			t.Error("its record is cut short")
		}
	})
}

func TestARobotsFileWithoutALengthCountsOnlyOnceItHasComeTwice(t *testing.T) {
	withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
		p := r.crawl("c")
		var result *wire.Result
		for i, text := range []string{"User-agent: *\nDisa", "User-agent: *\nDisallow: /private\n"} {
			r.verbatim = "HTTP/1.0 200 OK\r\n\r\n" + text
			p.Start(t.Context(), &wire.Visit{Tasks: []*wire.Task{{Url: "http://a.test/robots.txt", Robots: true, Details: result.GetDetails()}}}, p.terms)
			pages, _ := p.finish()
			if result = pages[i].Result; (result.Outcome == wire.Outcome_ASK_AGAIN) != (i == 0) {
				t.Fatalf("answer %d gives %v", i, result)
			}
		}
		if !strings.Contains(string(result.RobotsRules), "/private") {
			t.Errorf("the result is %v", result)
		}
	})
}
