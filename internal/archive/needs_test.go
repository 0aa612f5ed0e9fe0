package archive_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestNeedsCoverEveryRecordThatTheyAdmitAndStaySmall(t *testing.T) {
	for seed := range uint64(12) {
		random, noted := rand.New(rand.NewPCG(seed, 0)), map[string][]index.Entry{}
		var needs archive.Needs
		for range 1000 {
			crawl, e := fmt.Sprintf("%021d", random.IntN(1<<seed)), index.Entry{Offset: random.Int64N(1 << 30), Length: 1 + random.Int64N(1<<16)}
			if more := archive.NeedsOfEmbed(crawl, &e); needs.Admits(more...) {
				needs, noted[crawl] = needs.With(more...), append(noted[crawl], e)
			}
		}
		if size := proto.Size(&wire.Position{Needs: needs}); len(needs) != len(noted) || size > 16<<10 {
			t.Fatalf("seed %d: the needs name %d of %d crawls, in %d bytes", seed, len(needs), len(noted), size)
		}
		for _, need := range needs {
			var runs archive.Runs
			runs.AddAll(need.Embeds)
			covers := runs.Test()
			for _, e := range noted[need.Crawl] {
				if !covers(&e) {
					t.Fatalf("seed %d: the record at %d of %s is not needed", seed, e.Offset, need.Crawl)
				}
			}
		}
	}
}
