package partition

// What things cost in memory. TestACrawlsAccountIsNearWhatItKeepsOnTheHeap checks the sums.
const (
	crawlBytes  = 48 << 10 // for any crawl that is held, however small: its goroutines and tables
	taskBytes   = 512
	recordBytes = 256 // for what history has of a URL or a host that has failed, or of a control
	digestBytes = 24
	spanBytes   = 250
	seedsCopies = 4 // in the assignment, the spec, the scope, and the terms that are sent
)

// chargeState brings up to date what the crawl's account holds for the partition's own state. The frontier, the
// renders and the cache of robots.txt charge for themselves. Whatever else can grow must be in this sum.
func (p *commitLog) chargeState() {
	bytes := crawlBytes + p.logBytes + int64(seedsCopies*(p.specBytes+p.addedSeedBytes)+taskBytes*p.queue.tasks)
	for _, part := range p.durables {
		bytes += part.Size()
	}
	p.state.Resize(bytes)
}

func (h *history) size() int {
	return recordBytes*(len(h.tries)+len(h.troubles)+h.controls.Len()) + digestBytes*(len(h.answered)+len(h.answeredEarly))
}
