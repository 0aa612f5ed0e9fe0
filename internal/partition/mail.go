package partition

// This file keeps a divided crawl's mail from being lost or taken twice. A batch is committed with the pages that led to it, and is
// repeated until its receivers have committed it too. Each receiver commits, with the links, the last batch that it has of each sender.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxReportedMailBytes are sent at a time, if the root has room for them, or else one batch.
	maxReportedMailBytes = 4 << 20
	// A partition stops fetching while its root or its receivers have left more than this unconfirmed.
	maxUnconfirmedMailBytes = 24 << 20
	maxUnadoptedSpans       = 20_000
	parcelBytes             = 128 // of memory, beside its data
)

// A mailbox holds the batches that are not confirmed, oldest first. The last may be of a commit that is still on its way.
type mailbox struct {
	batches       []*wire.Batch // never changed, since reports share them
	bytes, embeds int64
	shelves       []*wire.MailShelf // as the log names them
}

func measure(batch *wire.Batch) (bytes, embeds int64) {
	for _, parcel := range batch.Parcels {
		bytes, embeds = bytes+parcelBytes+int64(len(parcel.Data)), embeds+parcel.Embeds
	}
	return bytes, embeds
}

func (m *mailbox) add(batch *wire.Batch) {
	bytes, embeds := measure(batch)
	m.batches, m.bytes, m.embeds = append(m.batches, batch), m.bytes+bytes, m.embeds+embeds
}

// confirm forgets the batches up to a sequence.
func (m *mailbox) confirm(sequence int64) {
	m.batches = slices.DeleteFunc(m.batches, func(batch *wire.Batch) bool {
		if batch.Sequence > sequence {
			return false
		}
		bytes, embeds := measure(batch)
		m.bytes, m.embeds = m.bytes-bytes, m.embeds-embeds
		return true
	})
}

// between returns as many of the batches after one sequence and up to another as a report takes, and the sequence up to which that is all.
func (m *mailbox) between(after, last, room int64) (batches []*wire.Batch, through int64) {
	room = min(room, maxReportedMailBytes)
	for _, batch := range m.batches {
		if batch.Sequence <= after || batch.Sequence > last {
			continue
		}
		bytes, _ := measure(batch)
		if room -= bytes; room < 0 && batches != nil {
			return batches, batches[len(batches)-1].Sequence
		}
		batches = append(batches, batch)
	}
	return batches, last
}

// takeMail gives the frontier the batches that it has not had. It leaves those that it has no room for, which come again.
func (p *division) takeMail(now time.Time, all []*wire.Mail) {
	for _, mail := range all {
		for _, batch := range mail.Batches {
			if batch.Sequence <= p.state.Cursors[mail.From] {
				continue
			}
			if p.refusesMail() {
				return
			}
			if err := errors.Join(p.post.Receive(batch.Parcels), p.takeNews(now, batch.Parcels)); err != nil {
				p.err = fmt.Errorf("batch %d of part %d: %w: %w", batch.Sequence, mail.From, pack.ErrDamaged, err)
				return
			}
			p.state.Cursors[mail.From] = batch.Sequence
			p.changes.results++
		}
	}
}

func (p *division) refusesMail() bool {
	return p.handOver.leaving || p.frontier.Stats().Throttled != ""
}

// takeNews takes the parcels that are not for the frontier.
func (p *division) takeNews(now time.Time, parcels []*wire.Parcel) error {
	for _, parcel := range parcels {
		switch {
		case parcel.ReachedDepth:
			p.state.ReachedDepth = true
			p.rereads.Note(reread.LeftOut{TooDeep: true})
		case parcel.EmbeddedHost != "" && p.buckets.Has(int(parcel.Bucket)):
			p.embeddersElsewhere.add(parcel.EmbeddedHost, parcel.PageHost)
		case parcel.IsLetter && (parcel.Bucket == frontier.EveryBucket || p.buckets.Has(int(parcel.Bucket))):
			if err := p.chains.takeLetter(now, parcel.Data); err != nil {
				return err
			}
		case parcel.Widened:
			p.rereads.SeedAdded(true)
		case len(parcel.Consent) > 0 && p.buckets.Has(int(parcel.Bucket)):
			cookie := &wire.Cookie{}
			if err := proto.Unmarshal(parcel.Consent, cookie); err != nil {
				return err
			}
			p.jars.storeConsent(now, cookies.List{cookie})
		}
	}
	return nil
}

// noteUnconfirmed must follow each change of the mailbox or the spans.
func (p *division) noteUnconfirmed() {
	if p.oldestMail, p.mailedEmbeds = 0, p.mailbox.embeds; len(p.mailbox.batches) > 0 {
		p.oldestMail = p.mailbox.batches[0].Sequence
	}
	p.isAhead = p.mailbox.bytes > maxUnconfirmedMailBytes || len(p.spans) > maxUnadoptedSpans
}
