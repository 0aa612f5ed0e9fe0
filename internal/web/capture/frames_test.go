package capture

import (
	"io"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

// isListed reports whether a page counts as one if another site has framed it.
func isListed(t *testing.T, scope *crawl.Scope) bool {
	from := pageProvenance()
	from.Entry.Path, from.Entry.Via = "E", "http://town.test/"
	found, err := Page(io.Discard, exchange(t, respond(200, "<title>Regatta</title>", isHTML)), from, scope)
	if err != nil {
		t.Fatal(err)
	}
	return found.Entry.IsPage()
}

func TestAFrameIsAPageIfItIsOfAnyOfTheCrawlsSites(t *testing.T) {
	if own, stranger := isListed(t, hostScope(t, pageURL)), isListed(t, hostScope(t, "http://town.test/")); !own || stranger {
		t.Errorf("a page of the crawl's site is listed: %v; a stranger's: %v", own, stranger)
	}
}
