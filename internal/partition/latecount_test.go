package partition

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// The parts have committed pages that the root has not adopted, and the links of those must not count.
func TestTheRootOfACancelledCrawlCountsExactlyTheLinksOfTheArchivesPages(t *testing.T) {
	late := 0
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		d := newAlbum(t, random, 2+int(seed%4), func(*crawl.Limits) {})
		until := 20 + random.Int64N(200)
		isUnknown := func(b *partBench) bool { return !b.p.division.isKnown() }
		d.run(func() bool { return d.head.Position.GetSaved() >= until && !slices.ContainsFunc(d.parts, isUnknown) })
		before, named := d.head.Position, int64(meshDomains)
		for url := range d.archived() {
			if strings.Contains(url, "?p=") {
				named += 2 + 3
			}
		}
		a := d.assignment(d.head)
		a.Run, a.OnlyCounts = false, true
		for i, part := range d.parts {
			part.commit()
			a.Parts[i].Position = part.head.Position
		}
		root, err := OpenRoot(t.Context(), d.store, a, time.Now)
		if err == nil {
			err = root.CountLinks(t.Context(), d.parts[0].p.cfg, a)
		}
		if err != nil {
			t.Fatal(err)
		}
		commit := root.BeginCommit(time.Now()).Write(pack.NewWriter(d.parts[0].newName()))
		if at := commit.Position; commit.Ending != wire.Ending_RELEASE || at.Discovered != named || at.Saved != before.Saved || at.CountsLate {
			t.Errorf("its pages name %d URLs, and it commits %v", named, commit)
		}
		if before.Discovered < named {
			if late++; !before.CountsLate {
				t.Error("the ledger could not know that links were uncounted")
			}
		}
	})
	if late == 0 {
		t.Error("no crawl had uncounted links")
	}
}
