package partition

// crawlBytes is what a worker keeps of any crawl that it holds, however small: its goroutines, tables and terms.
const crawlBytes = 48 << 10

// chargeState brings up to date what the crawl's account holds for the partition's own state. The frontier, the
// renders and the cache of robots.txt charge for themselves. Whatever else can grow must be in this sum.
func (p *Partition) chargeState() {
	bytes := crawlBytes + p.logBytes + p.content.size()
	bytes += int64(p.cookies.Size() + p.redirects.size())
	p.state.Resize(bytes)
}
