package links

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestATranslationIsALink(t *testing.T) {
	page := Document{
		URL: "http://a.test/", ContentType: "text/html", Link: []string{`</de/>; rel="alternate"; hreflang="de"`},
		Body: []byte("<link rel=alternate hreflang=fr href=/fr/><link rel=alternate href=/print><a href=/a>a</a>"),
	}
	var finder Finder
	var translations, others []string
	finder.Find(page, func(url []byte, hop crawl.Hop) {
		if finder.IsTranslation() && hop == crawl.HopLink {
			translations = append(translations, string(url))
		} else {
			others = append(others, string(url))
		}
	})
	slices.Sort(translations)
	if !slices.Equal(translations, []string{"http://a.test/de/", "http://a.test/fr/"}) || !slices.Equal(others, []string{"http://a.test/a"}) {
		t.Errorf("the translations are %q, and the other links %q", translations, others)
	}
}
