package export

import (
	"context"
	"testing"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// The first manifest names packs that are gone, and the second a file that goes on beyond them.
func TestALookupOutlastsTheSealingOfLaterRecords(t *testing.T) {
	f := newFixture(storetest.New(), "c")
	f.respond("http://h.test/1", "L", htmlHead, nil)
	next := f.manifest()
	f.respond("http://h.test/2", "L", htmlHead, nil)
	f.seal(1<<20, true)
	source := func(context.Context) (m archive.Manifest, _ error) {
		m, next = next, f.manifest()
		return m, nil
	}
	if _, found, err := archive.NewIndex(f.store, 1<<20).Find(t.Context(), source, "http://h.test/1"); !found || err != nil {
		t.Errorf("found: %v, error: %v", found, err)
	}
}
