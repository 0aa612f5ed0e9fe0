package export

import (
	"testing"

	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/growth"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/web/pagetext"
)

func TestNoOutputOutgrowsWhatWasSaved(t *testing.T) {
	if long.Only(t); !growth.Counting(t) {
		return
	}
	const ok = "HTTP/1.1 200 OK\r\n"
	growth.Parser{
		Starts:    ok + "|" + ok + "Content-Type: |" + ok + "Content-Type: text/html\r\n\r\n|" + ok + "Content-Type: text/html\r\n\r\n<title>|HTTP/1.1 302 Found\r\nLocation: ",
		Fragments: "a| |\x01 |\"|\\|\xff|é|;|,|&|%|\r\n a|A\x01: b\r\n|<p>|<!--|&amp;", End: "\r\n\r\n", Drawn: 100,
		Parse: func(text string, _ func() bool) {
			archive := newFixture(storetest.New(), "c")
			e := archive.roomy()
			archive.respond("http://a.test/", "", text, nil)
			c := archive.crawl()
			c.Text = &Text{Of: pagetext.Of, Title: pagetext.Title}
			for _, format := range []Format{FormatLog, FormatCDXJ, FormatWACZ, FormatText, FormatReport} {
				latest(t, e, c, format)
			}
		},
	}.Check(t)
}
