package rules

// A divided crawl has a head for each of its parts, beside its own, which is its root's. All share the crawl's record.
//
// No change of the record writes a part's head. A part needs a holder while its crawl runs, so it becomes an orphan when the
// crawl starts, and is told to let go when the crawl stops. Each decision on a part depends on the record.
// Users, the catalog and sealing see only the root's head, which has the sums of what the root has adopted.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A crawl begins divided if its seed list has more than wholeDomains.
	wholeDomains = 100_000
	// It gets a part for so many workers, since one holder keeps only a few borrowers busy. A longer
	// list than seedsPerPart for each of those gets more parts, since each part's holder must sieve its seeds before any link.
	workersPerPart, seedsPerPart = 2, 1_000_000
	// The heads of a whole AdmissionBatch with mostParts fit into one transaction.
	leastParts, mostParts = 2, 64
)

// mayBeDivided is false for the crawls that one holder must see whole. No change to a crawl makes it one of those.
func mayBeDivided(spec *crawl.Spec) bool {
	return !spec.IsImport() && !spec.IsRetry() && !spec.IsSignedIn() && spec.OnlyNew == nil
}

// enterInParts is enter for a new crawl that fetches pages. It also makes the heads of its parts, if it is to have any.
func (a *Admission) enterInParts(s Submission, record *wire.CrawlRecord, root *wire.Head) error {
	parts, token := a.partsFor(s), root.Token
	root.Divided = parts > 0
	if err := a.enter(s.ID, record, root, 1+parts); err != nil {
		return err
	}
	var secret []byte
	for parts > 0 && len(secret) < 16 {
		secret = binary.LittleEndian.AppendUint64(secret, a.t.env.Random.Uint64())
	}
	for i := range parts {
		part := string(wire.PartID(s.ID, i+1))
		buckets := &wire.Buckets{First: int32(i * wire.AllBuckets / parts), End: int32((i + 1) * wire.AllBuckets / parts), Secret: secret}
		a.t.put(keyHead+part, &wire.Head{Partition: part, Token: token, Position: &wire.Position{}, Buckets: buckets})
	}
	return nil
}

// partsFor returns the number of parts with which a crawl begins, or zero. One with max_slots stays whole, unless a test divides
// every crawl: parts keep a low limit less busy than one holder does.
func (a *Admission) partsFor(s Submission) int {
	parts := a.config.Parts
	if list := a.seedLists.listed(s.SeedList); parts == 0 && list.GetDomains() > wholeDomains && s.Spec.Limits.MaxSlots == nil {
		parts = max(leastParts, a.workers.count()/workersPerPart, int(list.Seeds/seedsPerPart))
		parts = max(leastParts, min(parts, a.queue.mostPlaces()/2)) // or it might never fit
	}
	if slots := s.Spec.Limits.MaxSlots; !mayBeDivided(&s.Spec) || slots != nil && *slots == 1 {
		return 0
	}
	return min(parts, mostParts)
}

// partHeads returns the latest heads of a crawl's parts.
func (c *crawlState) partHeads() (heads []*wire.Head) {
	for _, part := range c.parts {
		heads = append(heads, part.head)
	}
	return heads
}

// Frontiers returns the latest positions of those of a crawl's partitions that have a frontier.
func (s *Crawls) Frontiers(c Crawl) (positions []*wire.Position) {
	if latest := s.byID[c.ID]; latest != nil && latest.isDivided() {
		for _, part := range latest.parts {
			if part.hasLog() {
				positions = append(positions, part.head.Position)
			}
		}
		return positions
	}
	return []*wire.Position{c.Head.Position}
}

func (c *crawlState) isPart() bool { return c.root != nil }

// isDivided is true of a root and of its parts.
func (c *crawlState) isDivided() bool { return c.isPart() || c.head.GetDivided() }

// whole returns the crawl to which a partition belongs.
func (c *crawlState) whole() *crawlState { return cmp.Or(c.root, c) }

// partitions returns a crawl's own, and then its parts.
func (c *crawlState) partitions() []*crawlState { return append([]*crawlState{c}, c.parts...) }

// partitionEntry is crawlEntry for any partition.
func (s *Crawls) partitionEntry(id string) *crawlState {
	if !wire.PartitionID(id).IsPart() {
		return s.crawlEntry(id)
	}
	if s.parts[id] == nil {
		root := s.crawlEntry(wire.PartitionID(id).Crawl())
		s.parts[id] = &crawlState{id: id, settings: root.settings, root: root}
		root.parts = append(root.parts, s.parts[id])
		s.countParts(root, +1)
		slices.SortFunc(root.parts, func(a, b *crawlState) int { return wire.PartitionID(a.id).Number() - wire.PartitionID(b.id).Number() })
	}
	return s.parts[id]
}

// forgetPart drops the entry of a part whose head has been deleted.
func (s *Crawls) forgetPart(part *crawlState) {
	delete(s.parts, part.id)
	s.countParts(part.root, -1)
	part.root.parts = slices.DeleteFunc(part.root.parts, func(other *crawlState) bool { return other == part })
}

// anyPartition returns a crawl or a part, or nil.
func (s *Crawls) anyPartition(id string) *crawlState { return cmp.Or(s.byID[id], s.parts[id]) }

// partition returns a crawl or a part on which the decision now depends, or nil.
func (s *Crawls) partition(t *Tx, id string) *crawlState {
	t.depend(keyHead + id)
	if part := s.parts[id]; part != nil {
		t.depend(keyCrawl + part.root.id) // and not the root's head, which each of its commits changes
		return part
	}
	return s.byID[id]
}

// putPartition is putCrawl for any partition. The decision must not have written the root's head.
func (s *Crawls) putPartition(t *Tx, c *crawlState, record *wire.CrawlRecord, head *wire.Head) {
	if c.isPart() {
		t.put(keyHead+c.id, head)
		head = s.crawl(t, c.root.id).head
	}
	s.putCrawl(t, c.whole().id, record, head)
}

// ranges says which part owns which buckets.
func (c *crawlState) ranges() (ranges []*wire.PartRange) {
	for _, part := range c.whole().parts {
		ranges = append(ranges, &wire.PartRange{Partition: part.id, Buckets: part.head.Buckets})
		if c.isCounting() {
			ranges[len(ranges)-1].Position = part.head.Position
		}
	}
	return ranges
}

// lowerMaxPages checks a crawl's next max_pages against the pages that it has committed, which include those that its root has
// yet to adopt. A lower limit voids the pages that the root has granted, since they may add up to more.
func (s *Crawls) lowerMaxPages(t *Tx, c *crawlState, record *wire.CrawlRecord, limit *int64) (saved int64) {
	if old := c.spec.Limits.MaxPages; !c.isDivided() || limit == nil || old != nil && *limit >= *old {
		return c.head.Position.GetSaved()
	}
	record.LimitVersion++
	for _, part := range c.parts {
		saved += s.partition(t, part.id).head.Position.GetSaved()
	}
	return saved
}

// dropParts deletes the heads of an ended crawl's parts, and keeps their last tokens in the root's, unless that is nil.
func (s *Crawls) dropParts(t *Tx, c *crawlState, root *wire.Head) {
	for _, part := range c.parts {
		if t.delete(keyHead + part.id); root != nil {
			root.PartTokens = append(slices.Clip(root.PartTokens), s.partition(t, part.id).head.Token)
		}
	}
}

// A Holding says who holds a partition.
type Holding struct {
	Partition wire.PartitionID
	Worker    string // its name; empty if there is none with a live lease
	Lease     string // its id
	Address   string // where it listens
	Token     int64
}

func (s *Crawls) holdingOf(head *wire.Head) Holding {
	h := Holding{Partition: head.PartitionID(), Token: head.GetToken()}
	if lease := s.workers.leases[head.GetHolder()]; lease != nil {
		h.Worker, h.Lease, h.Address = lease.Lease.Name, lease.Lease.Id, lease.Lease.Address
	}
	return h
}

// Holding returns the present holder of any partition.
func (s *Crawls) Holding(id string) Holding {
	if c := s.anyPartition(id); c != nil {
		return s.holdingOf(c.head)
	}
	return Holding{}
}

// Holdings returns the present holders of all a crawl's partitions, its own first.
func (s *Crawls) Holdings(id string) (holdings []Holding) {
	if c := s.byID[id]; c != nil {
		for _, p := range c.partitions() {
			holdings = append(holdings, s.holdingOf(p.head))
		}
	}
	return holdings
}

// noteFormer comes before a part gets a new token.
func noteFormer(head *wire.Head) {
	const most = 8 // Beyond that, holders have come and gone while the root was away, and the last are shown as one.
	length := head.Position.GetArchiveBytes()
	if head.Buckets == nil {
		return
	}
	formers := slices.DeleteFunc(slices.Clone(head.Formers), func(f *wire.FormerHolder) bool { return f.ArchiveBytes <= head.SealedBytes })
	if n := len(formers); n == most {
		formers[n-1] = &wire.FormerHolder{Token: formers[n-1].Token, ArchiveBytes: length}
	} else if length > head.SealedBytes && (n == 0 || formers[n-1].ArchiveBytes < length) {
		formers = append(formers, &wire.FormerHolder{Token: head.Token, ArchiveBytes: length})
	}
	head.Formers = formers
}

// shownHolding shows a part's new holder only once the root has adopted all that the last one committed.
// Those pages would otherwise seem to have been saved after their holder was replaced.
func (s *Crawls) shownHolding(part *wire.Head, root *pastHead) Holding {
	adopted := part.SealedBytes
	if root != nil {
		adopted = max(adopted, root.GetPosition().GetAdoptedBytes()[int32(part.PartitionID().Number())])
	}
	if i := slices.IndexFunc(part.Formers, func(f *wire.FormerHolder) bool { return f.ArchiveBytes > adopted }); i >= 0 {
		return Holding{Partition: part.PartitionID(), Token: part.Formers[i].Token}
	}
	return s.holdingOf(part)
}

// ShownParts returns the holders of a crawl's parts as users are shown them: see Crawl.Token.
// A part that a split has made is shown once the store has it.
func (s *Crawls) ShownParts(c Crawl) (holdings []Holding) {
	tokens := c.Head.GetPartTokens()
	if latest := s.byID[c.ID]; latest != nil {
		tokens = latest.head.PartTokens
		for _, part := range latest.parts {
			if backedUp := s.backedUpHead(part); backedUp != nil {
				holdings = append(holdings, s.shownHolding(backedUp.last, s.backedUpHead(latest)))
			}
		}
	}
	for i, token := range tokens {
		holdings = append(holdings, Holding{Partition: wire.PartID(c.ID, i+1), Token: token})
	}
	return holdings
}
