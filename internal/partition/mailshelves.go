package partition

// A part's checkpoint must hold all its mail that is not confirmed, and a part whose sieve is busy makes one with nearly each commit.
// So only a little mail lies in the log itself. The rest is stored once, on shelves, and each entry of the log names those that are still needed.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// looseMailBytes is the most mail that an entry of the log holds itself.
const looseMailBytes = 32 << 10

// pendingMail is what a commit must store of the mailbox, or name.
type pendingMail struct {
	shelves []*wire.MailShelf
	loose   []*wire.Batch // on none of those, and in no entry that the log keeps
	bytes   int64         // of loose
	shelve  bool
}

func isOn(shelf *wire.MailShelf, batch *wire.Batch) bool {
	return shelf.First <= batch.Sequence && batch.Sequence <= shelf.Last
}

// pending takes the batches that a commit must hold. More than looseBytes of those that are on no shelf get one.
func (m *mailbox) pending(batches []*wire.Batch, looseBytes int64) pendingMail {
	var p pendingMail
	for _, shelf := range m.shelves {
		if len(m.batches) > 0 && shelf.Last >= m.batches[0].Sequence {
			p.shelves = append(p.shelves, shelf)
		}
	}
	for _, batch := range batches {
		if !slices.ContainsFunc(p.shelves, func(shelf *wire.MailShelf) bool { return isOn(shelf, batch) }) {
			bytes, _ := measure(batch)
			p.loose, p.bytes = append(p.loose, batch), p.bytes+bytes
		}
	}
	p.shelve = p.bytes > cmp.Or(looseBytes, looseMailBytes)
	return p
}

// write adds the mail to an entry, and any new shelf to the pack. It returns the objects that are named for the first time.
func (p *pendingMail) write(w *pack.Writer, entry *wire.LogEntry, isCheckpoint bool) (fresh []string) {
	if isCheckpoint {
		for _, shelf := range p.shelves {
			entry.Objects = append(entry.Objects, shelf.Ref.Object)
		}
	}
	if p.shelve {
		data, _ := proto.Marshal(&wire.Mail{Batches: p.loose}) // its hosts are UTF-8
		shelf := &wire.MailShelf{Ref: w.Section(data), First: p.loose[0].Sequence, Last: p.loose[len(p.loose)-1].Sequence}
		p.shelves, p.loose, fresh = append(p.shelves, shelf), nil, []string{shelf.Ref.Object}
	}
	entry.Outbox, entry.MailShelves, entry.Objects = p.loose, p.shelves, append(entry.Objects, fresh...)
	return fresh
}

// readMailbox returns the mail that a part's log holds or names. Some of it may have been confirmed since.
func readMailbox(ctx context.Context, objects store.Store, log []*wire.LogEntry) (m mailbox, _ error) {
	var batches []*wire.Batch
	for _, entry := range log {
		batches, m.shelves = append(batches, entry.Outbox...), entry.MailShelves
	}
	shelved, reads := make([]wire.Mail, len(m.shelves)), store.NewGroup(ctx)
	for i, shelf := range m.shelves {
		reads.Go(func(ctx context.Context) error {
			data, err := pack.Read(ctx, objects, shelf.Ref)
			if err == nil && proto.Unmarshal(data, &shelved[i]) != nil {
				return fmt.Errorf("mail in %s: %w", shelf.Ref.Object, pack.ErrDamaged)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return m, err
	}
	for i := range shelved {
		batches = append(batches, shelved[i].Batches...)
	}
	slices.SortFunc(batches, func(a, b *wire.Batch) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for _, batch := range batches {
		m.add(batch)
	}
	return m, nil
}
