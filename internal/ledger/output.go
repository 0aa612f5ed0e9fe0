package ledger

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Seal swaps the first unsealed spans of an archive for a file. It needs no
// lease and no floor: committed bytes never change, so whoever copies them makes
// a true file, and only one file can begin where the sealed part ends.
func (l *Ledger) Seal(ctx context.Context, request *wire.SealRequest) (*wire.SealReply, error) {
	file, reply := request.File, &wire.SealReply{}
	if file.GetLength() <= 0 || int64(len(file.Crcs)) != (file.Length+pack.SpanBytes-1)/pack.SpanBytes {
		return nil, fmt.Errorf("%w: a sealed file needs bytes and their checksums", ErrMalformed)
	}
	err := l.update(ctx, l.control, func(t *tx) error {
		switch c := t.crawl(request.Crawl); {
		case c == nil:
			// It may have been retired since an earlier try landed.
			reply.Useless = t.isDeleted(request.Crawl)
		case file.Start < c.head.SealedBytes:
			reply.Useless = !slices.ContainsFunc(t.files[c.id], func(f *wire.SealedFile) bool { return f.Object == file.Object })
		case file.Start > c.head.SealedBytes || file.Start+file.Length > c.head.Position.GetArchiveBytes():
			return fmt.Errorf("%w: the file is not the archive's next", ErrMalformed)
		default:
			head := copyHead(c.head)
			head.SealedBytes += file.Length
			head.SealedSpans += request.Spans
			t.put(keyHead+c.id, head)
			// It is dated here, so that whoever asks for the files sealed since they last
			// looked also gets one that was being uploaded then.
			dated := proto.CloneOf(file)
			dated.SealedUnix = t.now.Unix()
			t.put(fileKey(c.id, file.Start), dated)
			reply.Useless = false
		}
		return nil
	})
	return reply, err
}

// Settle replaces the log of a partition that nobody holds by a copy.
func (l *Ledger) Settle(ctx context.Context, request *wire.SettleRequest) error {
	generation := pack.Generation(request.Log.GetObject())
	return l.update(ctx, l.control, func(t *tx) error {
		t.depend(keyGenerations)
		c := t.crawl(request.Crawl)
		if c == nil || t.logged[c.id] == nil || c.head.Holder != "" || generation < t.generations.GetFloor() ||
			c.head.Position.Sequence != request.Sequence || c.head.SettledSequence == request.Sequence {
			return nil
		}
		head := copyHead(c.head)
		head.SettledSequence, head.Position = request.Sequence, proto.CloneOf(head.Position)
		head.Position.Log = []*wire.Ref{request.Log}
		head.Position.OldestGeneration = min(head.Position.OldestGeneration, generation)
		head.Position.NewestGeneration = max(head.Position.NewestGeneration, generation)
		t.put(keyHead+c.id, head)
		return nil
	})
}

// A Root is a crawl whose head names a log, and so keeps packs alive.
type Root struct {
	Crawl string
	State crawl.State
	Head  *wire.Head // replaced, never changed
}

// Roots returns every root, and the floor, all at one revision. No later commit
// can name an object below that floor unless one of these heads needs it already.
func (l *Ledger) Roots(ctx context.Context) (roots []Root, floor int64, err error) {
	roots, err = read(ctx, l, func(s *state) ([]Root, error) {
		floor = s.generations.GetFloor()
		roots := make([]Root, 0, len(s.logged))
		for id, c := range s.logged {
			roots = append(roots, Root{id, c.state(), c.head})
		}
		return roots, nil
	})
	return roots, floor, err
}

// DropLogs lets go of the logs and frontiers of those crawls that have ended
// and are wholly sealed.
func (term *Term) DropLogs(ctx context.Context, ids []string) error {
	return term.updateEach(ctx, ids, func(t *tx, id string) {
		c := t.crawl(id)
		if c == nil || t.logged[id] == nil || !c.state().Ended() || c.head.SealedBytes < c.head.Position.ArchiveBytes {
			return
		}
		head := copyHead(c.head)
		head.Position = proto.CloneOf(head.Position)
		head.Position.Log = nil
		t.put(keyHead+id, head)
	})
}

// updateEach decides on many things, a bounded number in each transaction.
func (term *Term) updateEach(ctx context.Context, names []string, decide func(t *tx, name string)) error {
	for part := range slices.Chunk(names, headsPerTxn) {
		err := term.update(ctx, term.ledger.control, func(t *tx) {
			for _, name := range part {
				decide(t, name)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// NextGeneration begins a generation, and raises the floor to lag behind it.
func (term *Term) NextGeneration(ctx context.Context, lag int64) error {
	var next int64 // fixed by the first try, so that a repeat skips no generation
	return term.update(ctx, term.ledger.control, func(t *tx) {
		t.depend(keyGenerations)
		current := max(1, t.generations.GetCurrent())
		if next == 0 {
			next = current + 1
		}
		if current < next {
			t.put(keyGenerations, &wire.Generations{Current: next, Floor: max(t.generations.GetFloor(), next-lag)})
		}
	})
}
