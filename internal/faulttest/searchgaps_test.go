package faulttest

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/store"
)

func TestARunningCrawlCountsAsUnindexedForItsOwnerAlone(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := n.submit(n.open(outlet{listed: 50, articles: 50}), `"politeness": {"delay_ms": 10000}`)
		n.await("a page is saved", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Saved > 0 })
		for target, want := range map[string]int{searchNews + "lead": 1, "/v1/search?q=lead": 1, "/library/news/search?q=lead": 0} {
			if found := n.find(target); found.UnindexedCrawls != want || found.IndexingStopped != "" {
				t.Errorf("%s: %+v", target, found)
			}
		}
		n.findIndexed("/v1/search?q=lead")
	})
}

func TestADamagedPageCostsOnlyItsNeighboursWordsUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const pages = 40
		texts := map[string]string{}
		for page := range pages {
			texts[fmt.Sprint("/", page)] = "lead" + strings.Repeat(" ", page) + "<!--" + base64.StdEncoding.EncodeToString(incompressible(page)) + "-->"
		}
		c := n.save("", n.write(n.open(outlet{}), texts), "")
		time.Sleep(10 * time.Minute)
		largest := slices.MaxFunc(slices.DeleteFunc(n.store.Objects(), func(o store.Object) bool { return !strings.Contains(o.Name, c.ID) }),
			func(a, b store.Object) int { return cmp.Compare(a.Size, b.Size) })
		n.store.Corrupt(largest.Name, largest.Size/2)
		n.call("PATCH /v1/crawls/"+c.ID, `{"collection": "news"}`, nil)
		time.Sleep(5 * time.Minute)
		if found := n.find(searchNews + "lead"); found.Total < pages*3/4 || found.Total == pages || found.UnindexedCrawls != 1 || !strings.Contains(found.IndexingStopped, "damaged") {
			t.Errorf("%d hits, %d unindexed, since %q", found.Total, found.UnindexedCrawls, found.IndexingStopped)
		}
		n.store.Corrupt(largest.Name, largest.Size/2) // which undoes it
		if found := n.findIndexed(searchNews + "lead"); found.Total != pages {
			t.Errorf("after the repair there are %d hits", found.Total)
		}
	})
}

func incompressible(seed int) []byte {
	data := make([]byte, 300<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data) // it never fails
	return data
}
