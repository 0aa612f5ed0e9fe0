package partition

// A divided crawl that is cancelled without its holders has links in its mail and in its sieves that nobody has counted. Its parts cannot
// simply run again, since they may have committed pages that the archive will never have. So the root's next holder opens one part after
// another as the root has last adopted it, gives it its mail, and notes only its count. It commits nothing to the parts.

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const sievePoll = 50 * time.Millisecond

// CountLinks is for a root whose assignment only counts. Its next commit has the counts, and is its last.
// It passes over a part whose log is gone or damaged. It may be repeated after an error.
func (r *Root) CountLinks(ctx context.Context, cfg Config, a *wire.Assignment) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	parts := r.state.Adopted()
	mail := map[int32][]*wire.Parcel{}
	for _, from := range parts {
		var sent mailbox
		stored, err := adoptedLog(ctx, cfg.Store, a, from)
		if err == nil {
			sent, err = readMailbox(ctx, cfg.Store, stored.Entries)
		}
		if Damaged(err) {
			continue
		} else if err != nil {
			return err
		}
		for _, to := range parts {
			mail[to.Number] = append(mail[to.Number], linksUnderWay(sent.batches, from, to)...)
		}
	}
	for _, part := range parts {
		discovered, err := countPart(ctx, cfg, a, part, mail[part.Number])
		if err != nil && !Damaged(err) {
			return err
		}
		r.state.Counted(part.Number, discovered)
	}
	return nil
}

// adoptedLog returns a part's log as the root has adopted it. That is the beginning of its present log, unless a checkpoint has come
// between. The root knows where the older log lay, but the collector of garbage does not keep that one for long.
func adoptedLog(ctx context.Context, objects store.Store, a *wire.Assignment, part *wire.AdoptedPart) (*pack.Log, error) {
	for _, present := range a.Parts {
		if wire.PartitionID(present.Partition).Number() != int(part.Number) {
			continue
		}
		stored, err := pack.ReadLog(ctx, objects, present.Position)
		if err != nil {
			return nil, err
		}
		if last := slices.IndexFunc(stored.Entries, func(e *wire.LogEntry) bool { return e.Sequence == part.Position.Sequence }); last >= 0 {
			return &pack.Log{Entries: stored.Entries[:last+1]}, nil
		}
	}
	return pack.ReadLog(ctx, objects, part.Position)
}

// linksUnderWay returns the parcels in a sender's log that a receiver has yet to take. It leaves out letters, whose targets do not count.
func linksUnderWay(sent []*wire.Batch, from, to *wire.AdoptedPart) (parcels []*wire.Parcel) {
	buckets := &wire.Buckets{First: to.FirstBucket, End: to.EndBucket}
	for _, batch := range sent {
		for _, parcel := range batch.Parcels {
			isNew := from != to && batch.Sequence > to.State.GetCursors()[from.Number]
			if isNew && !parcel.IsLetter && (parcel.Bucket == frontier.EveryBucket || buckets.Has(int(parcel.Bucket))) {
				parcels = append(parcels, parcel)
			}
		}
	}
	return parcels
}

// countPart returns a part's discovered URLs. As for a whole crawl, it does not wait for unread seeds or for a lap.
func countPart(ctx context.Context, cfg Config, root *wire.Assignment, part *wire.AdoptedPart, mail []*wire.Parcel) (int64, error) {
	if len(mail) == 0 && !part.Position.CountsLate {
		return 0, nil
	}
	stored, err := adoptedLog(ctx, cfg.Store, root, part)
	if err != nil {
		return 0, err
	}
	a := proto.CloneOf(root)
	a.Crawl = string(wire.PartID(root.Crawl, int(part.Number)))
	a.Head = &wire.Head{Partition: a.Crawl, Position: proto.CloneOf(part.Position), SealedBytes: part.Position.ArchiveBytes}
	if a.Head.Position.Log = nil; part.State != nil { // Otherwise it is the crawl from before its first split.
		a.Head.Buckets = &wire.Buckets{First: part.FirstBucket, End: part.EndBucket}
	}
	p, err := load(ctx, cfg, a, stored, time.Now)
	if err != nil {
		return 0, err
	}
	defer p.unload()
	for {
		stats := p.frontier.Stats()
		switch {
		case stats.Err != nil: // Another try would hold up the crawl's sealing, perhaps for ever.
			return 0, errors.Join(pack.ErrDamaged, stats.Err)
		case stats.Unread, len(mail) == 0 && stats.Unsieved == stats.Filed:
			return p.chains.discovered(stats.Discovered), nil
		case len(mail) > 0 && stats.Throttled == "":
			if err := p.post.Receive(mail[:1]); err != nil {
				return 0, errors.Join(pack.ErrDamaged, err)
			}
			mail = mail[1:]
		default:
			if p.frontier.Hurry(); !wait.Sleep(ctx, sievePoll) {
				return 0, ctx.Err()
			}
		}
	}
}
