package links

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestTheMediaOfASitemapOrAFeedAreToldFromItsPages(t *testing.T) {
	for _, list := range []string{
		`<urlset><url><loc>http://a.test/page1</loc><image:image><image:loc>http://a.test/media1</image:loc></image:image>
			<xhtml:link rel="alternate" href="http://a.test/page2"/><video:content_loc>http://a.test/media2</video:content_loc></url></urlset>`,
		`<rss><item><enclosure url="http://a.test/media1"/><link>http://a.test/page1</link>
			<description><![CDATA[<img src="http://a.test/media2"><a href="http://a.test/page2">more</a>]]></description></item></rss>`,
		`<feed xmlns="http://www.w3.org/2005/Atom"><entry><link rel="enclosure" href="http://a.test/media1"/><link href="http://a.test/page1"/>
			<media:thumbnail url="http://a.test/media2"/><link rel="related" href="http://a.test/page2"/></entry></feed>`,
	} {
		var f Finder
		var got []string
		f.Find(Document{URL: "http://a.test/list", ContentType: "application/xml", Body: []byte(list)}, func(url []byte, _ crawl.Hop) {
			if got = append(got, string(url)); f.IsMedia() != strings.Contains(string(url), "media") {
				t.Errorf("IsMedia is %v for %s", f.IsMedia(), url)
			}
		})
		if slices.Sort(got); len(slices.Compact(got)) != 4 {
			t.Errorf("it has found %q in %s", got, list)
		}
	}
}
