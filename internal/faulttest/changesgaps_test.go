package faulttest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func TestACaptureThatWasCutShortIsComparedOnlyAsFarAsItGoes(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		const cut = `, "limits": {"max_body_bytes": 20000}`
		for _, run := range []struct{ first, last, settings, want string }{
			{"a", "y", "", ""}, {"a", "y", cut, ""}, {"a", "y", "", ""}, {"a", "z", cut, ""}, {"a", "z", "", "changed o0/ +1 -1"},
			{"b", "z", cut, "changed o0/ +1 -1"}, {"c", "z", cut, "changed o0/ +1 -1"}, {"c", "z", "", ""}, {"c", "y", cut, ""}, {"d", "y", "", "changed o0/ +1 -1"},
		} {
			page := run.first + strings.Repeat("<p>the levee holds", 3000) + "<p>" + run.last
			c := n.save("news", n.write(o, map[string]string{"/": page, "/oneline": strings.ReplaceAll(page, "<p>", " ")}), run.settings)
			if run.want == "" {
				n.wantChanges("crawl=" + c.ID)
			} else {
				n.wantChanges("crawl="+c.ID, run.want, strings.Replace(run.want, "/", "/oneline", 1))
			}
		}
	})
}

func TestADamagedRecordMakesNoChangeOfAnIgnoredLineAndHidesNoEdit(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(outlet{})
		n.watchNews(`{"within": "main", "ignore": ["^Generated"]}`)
		run := func(number int) api.Crawl {
			const page = "menu<main>limit %d<p>Generated %d</main>"
			texts := map[string]string{"/edited": fmt.Sprintf(page, number, number)}
			for same := range 20 { // It takes seconds to be sure of each one's damage.
				texts[fmt.Sprint("/", same)] = fmt.Sprintf(page, 0, number)
			}
			return n.save("news", n.write(o, texts), "")
		}
		first := run(1)
		run(2)
		n.loseUnseen("warc/" + first.ID)
		n.call("GET /v1/collections/news", "", nil)
		if answer := n.getOnce(n.api, changesOfNews); answer.Code != http.StatusOK || !strings.Contains(answer.Body.String(), `"next":null`) {
			t.Errorf("the first call gets %d %s", answer.Code, answer.Body)
		}
		n.wantChanges("", "changed o0/edited +1 -1")
	})
}

func TestAnIgnoredParagraphCountsAgainOnceItIsEdited(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, start := n.open(outlet{}), strings.Repeat("The office (town hall) is open. ", 20)
		n.watchNews(fmt.Sprintf(`{"ignore": [%q]}`, api.IgnoreLike(start+"Visitor 1, the café is safe.")))
		for _, end := range []string{"Visitor 2, the café is safe.", "Visitor 3, the café is safe.", "Visitor 4, the café is shut.", "Visitor 4, the cafe\u0301 is shut."} {
			n.save("news", n.write(o, map[string]string{"/": "<meta charset=utf-8>" + start + end}), "")
		}
		n.wantChanges("", "changed o0/ +126 -0")
	})
}

func TestTheHeaderAcceptChoosesTheFormatOfChanges(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		for _, c := range []struct{ query, accept, want string }{
			{"", "application/atom+xml", "application/atom+xml"}, {"?since=1d", "Text/CSV; charset=utf-8", "text/csv"}, {"", "*/*", "application/json"},
			{"", "text/csv;q=0.5, application/json", "application/json"}, {"?format=json", "text/csv", "application/json"},
			{"", "application/rss+xml, application/atom+xml;q=0.9, */*;q=0.1", "application/atom+xml"},
		} {
			for home, of := range map[string]http.Handler{"/v1/collections/news": n.api, "/library/news": n.public} {
				request, answer := httptest.NewRequest("GET", home+"/changes"+c.query, nil), httptest.NewRecorder()
				request.Header.Set("Accept", c.accept)
				request.Header.Set("Authorization", "Bearer "+n.token)
				if of.ServeHTTP(answer, request); answer.Code != http.StatusOK || !strings.HasPrefix(answer.Header().Get("Content-Type"), c.want) {
					t.Errorf("%s, %+v: %d %v", home, c, answer.Code, answer.Header())
				}
			}
		}
	})
}
