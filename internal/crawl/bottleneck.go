package crawl

// A Bottleneck is what keeps a running crawl from going faster. The zero value is
// nothing but the speed of its sites. The API shows these words as a crawl's "limit".
type Bottleneck string

// What the crawl's holder reports.
const (
	ByPoliteness Bottleneck = "politeness"
	ByMaxSlots   Bottleneck = "max_slots"
	ByMaxPages   Bottleneck = "max_pages"
	ByCPU        Bottleneck = "cpu"
	ByMemory     Bottleneck = "memory"
	ByDisk       Bottleneck = "disk"      // it waits for room
	ByDiskFull   Bottleneck = "disk_full" // pages could not be kept, and are tried again
	ByStore      Bottleneck = "store"     // a coordinator may conclude this too
	BySealing    Bottleneck = "sealing"
	ByTrial      Bottleneck = "trial"
)

// What only coordinators can know.
const (
	ByShare      Bottleneck = "share"
	ByStoreFull  Bottleneck = "store_full"
	ByRecovery   Bottleneck = "recovery"
	ByQuarantine Bottleneck = "quarantine"
)
