package links

import (
	"errors"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestATranslationIsALink(t *testing.T) {
	breach := errors.New("it is not found")
	page := Document{URL: "http://a.test/", ContentType: "text/html", Body: []byte("<link rel=alternate hreflang=fr href=/fr/>")}
	new(Finder).Find(page, func([]byte, crawl.Hop) { breach = nil })
	knownbug.Shows(t, "418", breach)
}
