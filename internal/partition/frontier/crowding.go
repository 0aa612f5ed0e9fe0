package frontier

// All hosts of a domain lie in one bucket, and so side by side in the ring. If a domain has very many, the sweep brings in only some
// of them each time round, and goes on from there the next time. So other domains do not wait for all of them.

// crowding is how far the sweep has got in such buckets. It is not stored: a new holder begins each bucket again.
type crowding struct {
	bucket  int // one more than that of the last host which the sweep has met in this round
	brought int // hosts of that bucket

	// By bucket, the id at which to go on in this round, and in the next.
	resume, resumeNext map[int]uint64
}

// crowdQuota is how many hosts of one bucket a round may bring in. Ordinary buckets have fewer, and so are read in one piece.
func crowdQuota(f *Frontier) int {
	buckets, hosts := int64(1<<bucketBits), int64(len(f.hosts))
	if part := f.cfg.Part; part != nil {
		buckets = int64(part.End - part.First)
	}
	for _, r := range f.trees[hostsTree] {
		hosts = max(hosts, r.records())
	}
	return max(f.budget.windowHosts(f.cfg.Part)/8, int(4*hosts/buckets), LinePlaces)
}

// skipsTo takes the next host that the sweep has found. It returns the id to go on from if the sweep is to pass over that host, and otherwise zero.
func (c *crowding) skipsTo(id uint64, quota int) (next uint64, isRoundOver bool) {
	bucket := key{hi: id}.bucket()
	if c.bucket != bucket+1 {
		if c.bucket, c.brought = bucket+1, 0; c.resume[bucket] > id {
			return c.resume[bucket], false
		}
	}
	if c.brought < quota {
		return 0, false
	}
	if c.resumeNext == nil {
		c.resumeNext = map[int]uint64{}
	}
	c.resumeNext[bucket] = id
	next = uint64(bucket+1) << (64 - bucketBits)
	return next, next == 0
}

// endRound reports whether every bucket has now been passed to its end, which makes a lap.
func (c *crowding) endRound() (lapped bool) {
	*c = crowding{resume: c.resumeNext}
	return len(c.resume) == 0
}
