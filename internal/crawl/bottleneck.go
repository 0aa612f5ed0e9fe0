package crawl

// A Bottleneck is what keeps a running crawl from going faster. The zero value is
// nothing but the speed of its sites. The API shows these words as a crawl's "limit".
type Bottleneck string

// What the crawl's holder reports.
const (
	ByPoliteness  Bottleneck = "politeness"
	ByHost        Bottleneck = "host" // its hosts are in trouble, or have yet to answer
	ByMaxSlots    Bottleneck = "max_slots"
	ByMaxPages    Bottleneck = "max_pages"
	ByMaxFrontier Bottleneck = "max_frontier" // it is close to that, and waits for its links to be counted
	ByCPU         Bottleneck = "cpu"
	ByMemory      Bottleneck = "memory"
	ByDisk        Bottleneck = "disk"      // it waits for room
	ByDiskFull    Bottleneck = "disk_full" // pages could not be kept, and are tried again
	ByStore       Bottleneck = "store"     // a coordinator may conclude this too
	BySealing     Bottleneck = "sealing"
	ByParts       Bottleneck = "parts"    // a part waits for its root to take its pages, or for other parts to take its links
	ByRenderer    Bottleneck = "renderer" // it has nothing to fetch until more pages have been rendered
	ByTrial       Bottleneck = "trial"
)

// What only coordinators can know.
const (
	ByAddress   Bottleneck = "address" // it is in the line at a crowded address
	ByShare     Bottleneck = "share"
	ByTenant    Bottleneck = "total_weight"
	ByStoreFull Bottleneck = "store_full"
	ByRecovery  Bottleneck = "recovery"
)

// IsShare reports whether the crawl could use more slots than it is owed.
func (b Bottleneck) IsShare() bool { return b == ByShare || b == ByTenant }
