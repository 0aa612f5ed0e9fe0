package export

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// A thinned crawl's listing leaves out the records that it keeps only as originals. Without the listing, its records stand in.
func TestAListingThatIsPutBackIsUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := storetest.New()
		f := newFixture(objects, "c")
		for i := range 3 {
			f.respond(fmt.Sprint("http://a.test/", i), "L", htmlHead, []byte("page"))
		}
		f.seal(1<<20, true)
		isListed := func(e *index.Entry) bool { return e.URL != "http://a.test/1" }
		check(archive.NewIndex(objects, 1<<20).List(t.Context(), f.manifest(), f.files, isListed))

		lost := map[string][]byte{}
		for _, object := range objects.Objects() {
			if strings.Contains(object.Name, "/listing-") {
				lost[object.Name] = must(store.Read(t.Context(), objects, object.Name))
				check(objects.Delete(t.Context(), object.Name))
			}
		}
		x := archive.NewIndex(objects, 1<<20)
		count := func() (entries int, err error) {
			err = x.EachEntry(t.Context(), f.manifest(), func(*index.Entry) error { entries++; return nil })
			return entries, err
		}
		_, _ = count() // It meets the damage.
		if entries := must(count()); entries != 3 {
			t.Errorf("without its listing it has %d entries", entries)
		}
		for name, data := range lost {
			check(store.Write(t.Context(), objects, name, data))
		}
		time.Sleep(time.Minute)
		if entries := must(count()); entries != 2 {
			t.Errorf("with its listing it has %d entries", entries)
		}
	})
}
