package faulttest

import (
	"archive/zip"
	"io"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func TestAPageThatOnlyAnOfficeFileLinksToIsSavedUnlessTheFileIsOutOfScope(t *testing.T) {
	t.Parallel()
	linkingTo := func(url string, padding int) string {
		var file strings.Builder
		w := zip.NewWriter(&file)
		must(must(w.CreateHeader(&zip.FileHeader{Name: "word/media/1.png"})).Write(make([]byte, padding)))
		must(io.WriteString(must(w.Create("word/_rels/document.xml.rels")), `<Relationship Target="`+url+`" TargetMode="External"/>`))
		check(w.Close())
		return rawAnswer(200, file.String(), "Content-Type: application/octet-stream")
	}
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.openRaw(rawSite{
			"a.test/":      rawPage(`<a href="/small">1</a><a href="/large">2</a><a href="http://b.test/a.docx">3</a>`),
			"a.test/small": linkingTo("http://a.test/1", 0), "a.test/large": linkingTo("http://a.test/2", 4<<20), "b.test/a.docx": linkingTo("http://a.test/3", 0),
		}, nil)
		c := n.crawlSeeds([]string{"http://a.test/"}, usualSettings)
		if !n.hasSaved(c, "http://a.test/1") || !n.hasSaved(c, "http://a.test/2") || c.Progress.Saved != 6 || len(c.Warnings) > 0 {
			n.Errorf("the crawl has %+v, and warns %+v", c.Progress, c.Warnings)
		}
	})
}
