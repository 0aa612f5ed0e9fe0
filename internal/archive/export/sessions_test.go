package export

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestAURLIsFoundAmongAnyNumberThatDifferOnlyInTheirSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const urls = 1001
		url := func(i int) string { return fmt.Sprintf("http://h.test/?sid=%032d", i) }
		s := storetest.New()
		f := newFixture(s, "c")
		for i := range urls {
			f.respond(url(i), "", htmlHead, nil)
		}
		f.seal(1<<30, true)
		view := must(archive.NewIndex(s, 1<<20).Latest(t.Context(), f.crawl().Source))
		var breach error
		if found := must(view.Lookup(t.Context(), url(0))); len(found) < urls {
			breach = fmt.Errorf("a lookup sees %d of %d", len(found), urls)
		}
		knownbug.Shows(t, "review 5 (over 1,000 URLs with one key)", breach)
	})
}
