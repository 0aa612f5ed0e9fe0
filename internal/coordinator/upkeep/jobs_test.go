package upkeep

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

// The crawl has sealed 100 GB of videos, and goes on with pages whose entries are four times as long as their records.
func TestLongURLsAreSealedBeforeTheirEntriesFillAReadersMemory(t *testing.T) {
	const videos, step, file = 100 << 30, 1 << 18, archive.MaxEntryBytes / 4
	var c backlog
	now, sealed := time.Now(), int64(videos)
	for pages := int64(0); pages < 100<<20; pages += step {
		head := &wire.Head{Holder: "w", SealedBytes: sealed, Position: &wire.Position{ArchiveBytes: videos + pages, EntryBytes: 4 * pages}}
		c.observe(now, ledger.Root{State: crawl.Running, Head: head})
		if entries := 4 * c.unsealed(); entries > 2*archive.MaxEntryBytes {
			t.Fatalf("%d MiB of entries are unsealed", entries>>20)
		}
		if c.needsJob(now, Policy{SealBytes: 1 << 30, SealAge: time.Hour}) {
			if sealed += file; c.unsealed() < file {
				t.Fatalf("a file of only %d bytes is due", c.unsealed())
			}
		}
	}
}
