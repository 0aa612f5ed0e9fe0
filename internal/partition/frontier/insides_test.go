package frontier

// What only tests need to see or set.

func (p *Pool) setDiskLimit(bytes int64) {
	p.cache.mu.Lock()
	defer p.cache.mu.Unlock()
	p.cache.limitBytes = bytes
}

func (p *Pool) diskUsed() int64 {
	p.cache.mu.Lock()
	defer p.cache.mu.Unlock()
	return p.cache.usedBytes
}

func (f *Frontier) memoryUsed() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.usedBytes()
}

func (f *Frontier) hostsWaiting() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.waitingHosts()
}

// makeAllLarge has every frontier behave like one of billions: it files each link that the cache cannot answer, and shelves its tables.
func (p *Pool) makeAllLarge() {
	p.wholeSeenBytes, p.reachPieces, p.lapPieces, p.shelfTables = 0, 0, 2, 3
}

func (f *Frontier) lap() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.filed.passed.lap
}

// stall keeps all jobs from computing, until its result is called.
func (p *Pool) stall() (end func()) {
	for range cap(p.turn) {
		<-p.turn
	}
	return func() {
		for range cap(p.turn) {
			p.turn <- 0
		}
	}
}
