package rules

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrSealedEarly turns a file down for now, since the files before it are yet to be sealed.
var ErrSealedEarly = fmt.Errorf("%w: the file is not the archive's next", ErrMalformed)

// Seal swaps the first unsealed spans of an archive, or those of a gap, for a file.
// It needs no lease and no floor: committed bytes never change, so whoever copies them
// makes a true file, and only one file can begin at each place. That holds within an
// epoch: a job from before the coordinators bootstrapped may have copied commits that are lost.
// It reports whether the file is no part of the archive and never can be, so that it may be deleted.
func (s *Storage) Seal(t *Tx, request *wire.SealRequest) (useless bool, err error) {
	if request.Gap != nil {
		return false, s.leaveGap(t, request)
	}
	if len(request.Merged) > 0 {
		s.merge(t, request)
		return false, nil
	}
	if length := request.File.GetLength(); length <= 0 || request.File.Layout.GetSpans() == nil && int64(len(request.File.Crcs)) != (length+pack.SpanBytes-1)/pack.SpanBytes {
		return false, fmt.Errorf("%w: a sealed file needs bytes and their checksums", ErrMalformed)
	}
	c, file := s.crawls.crawl(t, request.Crawl), request.File
	if s.backup.fromEarlierEpoch(request.Epoch) {
		return false, nil // an earlier try may have landed
	}
	if c == nil { // it may have been retired since an earlier try landed
		return s.catalog.isDeleted(t, request.Crawl) && s.backup.Has(t.stamps[keyDeleted+request.Crawl].revision), nil
	}
	head := copyHead(c.head)
	filled := slices.IndexFunc(head.Gaps, func(g *wire.Gap) bool { return g.Start == file.Start && g.Length == file.Length })
	switch {
	case filled >= 0:
		head.Gaps = slices.Concat(head.Gaps[:filled], head.Gaps[filled+1:])
	case file.Start < head.SealedBytes:
		// A file that lies in a volume's range may be one of its parts. If not, it is deleted when the crawl retires.
		mayBe := func(f *wire.SealedFile) bool {
			return f.Object == file.Object || f.Parts != nil && f.Start <= file.Start && file.Start < f.Start+f.Length
		}
		return !slices.ContainsFunc(s.files[c.id], mayBe) || failpoint.On("delete-own-seal"), nil
	case file.Start+file.Length > head.Position.GetArchiveBytes():
		return false, fmt.Errorf("%w: the file ends beyond the archive", ErrMalformed)
	case file.Start > head.SealedBytes:
		return false, ErrSealedEarly
	default:
		head.SealedBytes += file.Length
		head.SealedSpans += request.Spans
	}
	t.put(keyHead+c.id, head)
	// It is dated here, so that whoever asks for the files sealed since they last
	// looked also gets one that was being uploaded then.
	dated := proto.CloneOf(file)
	dated.SealedUnix = t.env.Now.Unix()
	t.put(fileKey(c.id, file.Start), dated)
	return false, nil
}

// merge replaces files by their volume, provided that the backup has them. Users are
// shown only backed-up files, and could not be shown half a volume.
func (s *Storage) merge(t *Tx, request *wire.SealRequest) {
	id := request.Crawl
	if s.crawls.crawl(t, id) == nil || s.crawls.logged[id] == nil || s.backup.fromEarlierEpoch(request.Epoch) {
		return
	}
	for _, part := range request.Merged {
		key := fileKey(id, part.Start)
		t.depend(key)
		present := slices.ContainsFunc(s.files[id], func(f *wire.SealedFile) bool { return f.Object == part.Object })
		if !present || !s.backup.Has(t.stamps[key].revision) {
			return
		}
	}
	t.put(fileKey(id, request.Merged[0].Start), request.File)
	for _, part := range request.Merged[1:] {
		t.delete(fileKey(id, part.Start))
	}
}

// leaveGap lets sealing go on beyond damaged records. It lets go of nothing, so it does
// no harm if the sealer was wrong: the gap is then sealed at the next try.
func (s *Storage) leaveGap(t *Tx, request *wire.SealRequest) error {
	c, gap := s.crawls.crawl(t, request.Crawl), request.Gap
	switch {
	case c == nil || s.backup.fromEarlierEpoch(request.Epoch):
		return nil
	case gap.Start < c.head.SealedBytes:
		s.nameGap(t, c, gap)
		return nil
	case gap.Start > c.head.SealedBytes || gap.Length <= 0 || gap.Start+gap.Length > c.head.Position.GetArchiveBytes():
		return fmt.Errorf("%w: the gap is not the archive's next", ErrMalformed)
	}
	head := copyHead(c.head)
	head.SealedBytes += gap.Length
	head.SealedSpans += request.Spans
	head.Gaps = append(slices.Clone(head.Gaps), gap)
	t.put(keyHead+c.id, head)
	return nil
}

// nameGap notes a damaged object in a gap that is there already, if no gap names one.
func (s *Storage) nameGap(t *Tx, c *crawlState, gap *wire.Gap) {
	i := slices.IndexFunc(c.head.Gaps, func(g *wire.Gap) bool { return g.Start == gap.Start && g.Length == gap.Length })
	if i < 0 || gap.Object == "" || pack.NamedGap(c.head.Gaps) >= 0 {
		return
	}
	head := copyHead(c.head)
	head.Gaps = slices.Clone(head.Gaps)
	head.Gaps[i] = gap
	t.put(keyHead+c.id, head)
}

// Settle replaces the log of a partition that nobody holds by a copy. A part also lets go of
// the records that its root has adopted, since the part made its last commit before it could hear of that.
func (s *Storage) Settle(t *Tx, request *wire.SettleRequest) {
	generation := pack.Generation(request.Log.GetObject())
	t.depend(keyGenerations)
	c := s.crawls.partition(t, request.Crawl)
	if s.backup.fromEarlierEpoch(request.Epoch) || c == nil || !c.hasLog() || c.head.Holder != "" || generation < s.generations.GetFloor() ||
		c.head.Position.Sequence != request.Sequence || c.head.SettledSequence == request.Sequence {
		return
	}
	head := copyHead(c.head)
	head.SettledSequence, head.Position = request.Sequence, proto.CloneOf(head.Position)
	head.Position.Log = []*wire.Ref{request.Log}
	if c.isPart() {
		adopted := s.crawls.crawl(t, c.root.id).head.Position.AdoptedBytes[int32(head.PartitionID().Number())]
		head.SealedBytes = max(head.SealedBytes, adopted)
	}
	head.Position.OldestGeneration = min(head.Position.OldestGeneration, generation)
	head.Position.NewestGeneration = max(head.Position.NewestGeneration, generation)
	t.put(keyHead+c.id, head)
}

// A Root is a crawl whose head names a log, and so keeps packs alive.
type Root struct {
	Crawl string
	State crawl.State
	// These are replaced, never changed.
	Head     *wire.Head
	Record   *wire.CrawlRecord
	Files    []*wire.SealedFile
	Floor    int64        // no later commit can name an object below it
	Parts    []*wire.Head // of a divided crawl. Their logs name what the root has yet to adopt
	BackedUp bool         // the store has the crawl, so a restore would know of its folder
}

// Roots returns every root.
func (s *Storage) Roots() []Root {
	roots := make([]Root, 0, len(s.crawls.logged))
	for _, c := range s.crawls.logged {
		roots = append(roots, s.root(c))
	}
	return roots
}

// SomeRoots returns the roots that are not running, and those of some crawls that are.
func (s *Storage) SomeRoots(running map[string]bool) (roots []Root) {
	for _, c := range s.crawls.halted {
		roots = append(roots, s.root(c))
	}
	for id := range running {
		if c := s.crawls.logged[id]; c != nil && s.crawls.halted[id] == nil {
			roots = append(roots, s.root(c))
		}
	}
	return roots
}

func (s *Storage) root(c *crawlState) Root {
	return Root{c.id, c.state(), c.head, c.record, s.files[c.id], s.generations.GetFloor(), c.partHeads(), s.crawls.backup.hasCrawl(c.id)}
}

// DropLog lets go of a crawl's log and frontier, if it has ended, and is wholly sealed and counted, and its collection's backlog has it.
func (s *Storage) DropLog(t *Tx, id string) {
	c := s.crawls.crawl(t, id)
	if c == nil || s.crawls.logged[id] == nil || !s.crawls.hasEndedForGood(c) || !pack.AllSealed(c.head) || c.wantsHolder() || c.head.Holder != "" || s.collections.lacksInBacklog(c) {
		return
	} else if len(t.txn.Then)+len(c.parts) > KeysPerTxn { // The next decision takes it.
		return
	}
	head := copyHead(c.head)
	s.crawls.dropParts(t, c, head)
	head.Position = proto.CloneOf(head.Position)
	head.Position.Log, head.Position.Added, head.Position.AdoptedBytes, head.Position.FrontierBytes = nil, nil, nil, 0
	t.put(keyHead+id, head)
}

// Generation returns the one in which new objects are named.
func (s *Storage) Generation() int64 { return max(1, s.generations.GetCurrent()) }

// BeginGeneration begins a generation unless it has begun, and raises the floor to lag behind it.
func (s *Storage) BeginGeneration(t *Tx, next, lag int64) {
	t.depend(keyGenerations)
	if s.Generation() < next {
		t.put(keyGenerations, &wire.Generations{Current: next, Floor: max(s.generations.GetFloor(), next-lag)})
	}
}

// LeftoverFiles returns the keys of files whose crawls have left the ledger.
func (s *Storage) LeftoverFiles() (keys []Leftover) {
	for id, files := range s.files {
		if s.crawls.byID[id] == nil {
			for _, file := range files {
				keys = append(keys, s.keys.leftover(fileKey(id, file.Start)))
			}
		}
	}
	return keys
}
