package partition

import (
	"slices"
	"sort"
	"time"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxPieces is how many reads of the store a resume may cost.
	maxPieces = 4

	// A checkpoint is due when the commits since the last hold more than it does
	// and more than maxTailBytes, or when it has kept its pack alive for maxAge.
	maxTailBytes = 512 << 10
	maxAge       = 10 * time.Minute

	// So many spans of gaps leave the memory for a shelf of about 600 KB.
	shelfSpans = 10_000
)

// A log is the committed state of a partition, as the holder remembers it.
//
// A head has room for only maxPieces pieces, so once they are all in use each
// commit rewrites the last few as one. How many is decided as in the ski
// rental problem: a piece is left alone until the rewriting after it has cost as much as
// rewriting it too would. Rewriting the first piece means a new checkpoint.
type log struct {
	position     *wire.Position
	pieces       []piece
	spans        spanList      // those not known to be sealed
	moved        spanList      // copies, which take their places among those at the next checkpoint
	sealedBytes  int64         // spans below this lie in gaps
	filedBytes   int64         // of the archive that lay in sealed files, when spans last lost those
	gapSpans     int           // how many of spans lie in gaps
	shelves      []*wire.Shelf // which have further spans of gaps
	checkpointed time.Time
	generations  []int64                // of this holder's latest commits
	logged       func([]*wire.LogPiece) // see Config
}

type piece struct {
	ref          *wire.Ref
	data         []byte // nil for the checkpoint
	writtenAfter int64  // bytes written after it since it was
}

func newLog(stored *pack.Log, head *wire.Head, now time.Time, logged func([]*wire.LogPiece)) *log {
	if failpoint.On("holder-forgets-moves") {
		for _, e := range stored.Entries {
			e.Moved = nil
		}
	}
	l := &log{position: head.Position, sealedBytes: head.SealedBytes, filedBytes: filedBytes(head), checkpointed: now, logged: logged}
	l.setSpans(stored.Unsealed(head))
	l.shelves = stored.Shelves(head)
	for i, ref := range head.GetPosition().GetLog() {
		l.pieces = append(l.pieces, piece{ref: ref, data: stored.Pieces[i]})
	}
	if l.announce(); len(l.pieces) > 0 {
		l.pieces[0].data = nil
	}
	return l
}

// announce tells of the committed pieces, and of any that is about to be.
func (l *log) announce(pending ...piece) {
	if l.logged == nil {
		return
	}
	var all []*wire.LogPiece
	for _, p := range slices.Concat(l.pieces, pending) {
		all = append(all, &wire.LogPiece{Ref: p.ref, Data: p.data})
	}
	l.logged(all)
}

// filedBytes is how much of an archive lies in sealed files.
func filedBytes(head *wire.Head) int64 {
	bytes := head.SealedBytes
	for _, gap := range head.Gaps {
		bytes -= gap.Length
	}
	return bytes
}

// committed follows a commit that the ledger has accepted.
func (l *log) committed(now time.Time, c *PendingCommit, result *wire.CommitResult) {
	if c.commit.Position != nil {
		l.position, l.pieces, l.spans, l.moved = c.commit.Position, c.pieces, c.spans, c.moved
		l.noteGeneration(c.commit)
		if c.shelves != nil {
			l.shelves = c.shelves
			l.setSpans(l.spans.all())
		}
		if c.keep == 0 {
			l.checkpointed = now
		}
	}
	l.dropSealed(&wire.Head{SealedBytes: result.SealedBytes, Gaps: result.Gaps})
}

// dropSealed forgets the spans that lie in a head's sealed files.
func (l *log) dropSealed(head *wire.Head) {
	if filed := filedBytes(head); filed != l.filedBytes || head.SealedBytes > l.sealedBytes {
		l.filedBytes, l.sealedBytes = filed, max(l.sealedBytes, head.SealedBytes)
		l.setSpans(slices.DeleteFunc(l.spans.all(), func(s *wire.Span) bool { return pack.IsSealed(head, s.Start) }))
		if head.SealedBytes == l.sealedBytes { // A restored head may lack gaps.
			l.shelves = pack.InUse(l.shelves, head.Gaps)
		}
	}
}

func (l *log) setSpans(unsealed []*wire.Span) {
	l.spans = spanList{}.with(unsealed)
	l.gapSpans = sort.Search(len(unsealed), func(i int) bool { return unsealed[i].Start >= l.sealedBytes })
}

// size is the memory that the log takes, in bytes.
func (l *log) size() int64 {
	bytes := cap(l.spans.data) + cap(l.moved.data)
	for _, piece := range l.pieces {
		bytes += cap(piece.data)
	}
	return int64(bytes)
}

// aged reports whether a checkpoint is due even if nothing has changed.
func (l *log) aged(now time.Time) bool {
	return len(l.pieces) > 0 && now.Sub(l.checkpointed) > maxAge || l.gapSpans >= shelfSpans
}

// keep returns how many pieces the next commit leaves as they are. None means a checkpoint.
func (l *log) keep(now time.Time) int {
	if len(l.pieces) == 0 || l.aged(now) || l.sizeFrom(1) > max(maxTailBytes, l.pieces[0].ref.Length) {
		return 0
	}
	if len(l.pieces) < maxPieces {
		return len(l.pieces)
	}
	for i, piece := range l.pieces[:maxPieces-1] {
		if piece.writtenAfter >= l.sizeFrom(i) {
			return i
		}
	}
	return maxPieces - 1
}

func (l *log) sizeFrom(i int) (size int64) {
	for _, piece := range l.pieces[i:] {
		size += piece.ref.Length
	}
	return size
}

// write puts an encoded entry into w, and returns the pieces that the log has
// once that is committed.
func (l *log) write(w *pack.Writer, keep int, entry []byte) []piece {
	data, pieces := entry, slices.Clone(l.pieces[:keep])
	if keep > 0 {
		var joined [][]byte
		for _, piece := range l.pieces[keep:] {
			joined = append(joined, piece.data)
		}
		data = slices.Concat(append(joined, entry)...)
	}
	for i := range pieces {
		pieces[i].writtenAfter += int64(len(data))
	}
	written := piece{ref: w.Section(data), data: data}
	if l.announce(written); keep == 0 {
		written.data = nil
	}
	return append(pieces, written)
}
