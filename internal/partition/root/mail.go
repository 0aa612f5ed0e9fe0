package root

// Mail passes through the root's memory, and is stored only by its sender and its receivers. A batch is *taken* once
// each part for which it has a parcel has committed a cursor at or beyond it.

import (
	"cmp"
	"slices"
	"sort"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxAnswerBytes bounds the mail in one answer, apart from its last batch.
	maxAnswerBytes = 4 << 20
	// heldBytes is the least room for mail in the root's memory. Beyond that room it keeps only one batch of each sender.
	// The rest waits with its senders, which are then throttled. Mail stays for some seconds, so the room bounds its rate.
	heldBytes   = 64 << 20
	parcelBytes = 128 // of memory, beside its data
)

// An outbox has one sender's batches that the root has not confirmed. A batch loses each parcel as that is taken,
// so a part that is away for a while holds up only its own mail.
type outbox struct {
	batches []*batch
	held    int64 // it has all of them up to this one
}

type batch struct {
	sequence   int64
	parcels    []*wire.Parcel // by bucket, so those for every part come first
	links      int64
	embeds     int64
	reviewedAt int64 // one more than Root.commits, when forgetTaken last looked at it

	// The first passed parts, as they are adopted, have taken the batch or have nothing in it. That holds while Root.divisions is this.
	passed, divisions int
}

func (r *Root) holdMail(o *outbox, report *wire.PartReport) {
	if report.OutboxAfter > o.held {
		return // An earlier root had those in between. The answer asks for them.
	}
	for _, b := range report.Outbox {
		if b.Sequence <= o.held {
			continue
		} else if r.isFullFor(o) {
			return
		}
		sorted := &batch{sequence: b.Sequence, parcels: slices.Clone(b.Parcels)}
		slices.SortStableFunc(sorted.parcels, func(a, b *wire.Parcel) int { return cmp.Compare(a.Bucket, b.Bucket) })
		for _, parcel := range b.Parcels {
			sorted.links, sorted.embeds, r.mailBytes = sorted.links+parcel.Links, sorted.embeds+parcel.Embeds, r.mailBytes+sizeOf(parcel)
		}
		o.batches, o.held = append(o.batches, sorted), b.Sequence
	}
	o.held = max(o.held, report.OutboxThrough)
}

func (r *Root) isFullFor(o *outbox) bool { return r.mailBytes > r.mailRoom && len(o.batches) > 0 }

// AllowMail gives the root more room for mail than heldBytes.
func (r *Root) AllowMail(bytes int64) { r.mailRoom = max(bytes, heldBytes) }

// roomFor is what a sender may bring with its next report. All may do so at once, and each brings whole batches.
// So they are asked to share three quarters of the room, and next to nothing is sent only to be dropped.
func (r *Root) roomFor(o *outbox) (bytes int64, isFull bool) {
	free := r.mailRoom*3/4 - r.mailBytes
	return max(free, 0) / int64(r.partCount()), free < 0 && len(o.batches) > 0
}

func sizeOf(parcel *wire.Parcel) int64 { return parcelBytes + int64(len(parcel.Data)) }

func (o *outbox) confirmed() int64 {
	if len(o.batches) > 0 {
		return o.batches[0].sequence - 1
	}
	return o.held
}

// parcelsFor returns those for every part, and those for one part's buckets.
func (b *batch) parcelsFor(to *wire.AdoptedPart) (common, own []*wire.Parcel) {
	at := func(bucket int32) int {
		return sort.Search(len(b.parcels), func(i int) bool { return b.parcels[i].Bucket >= bucket })
	}
	return b.parcels[:at(0)], b.parcels[at(to.FirstBucket):at(to.EndBucket)]
}

// isTaken needs a view that covers the buckets.
func (r *Root) isTaken(of view, from *part, b *batch) bool {
	return !slices.ContainsFunc(r.parts, func(to *part) bool { return to != from && awaits(of(to), from, b) })
}

// isTakenAsAdopted is isTaken for the view that each answer needs. Cursors only rise, so it goes on where it last stopped.
func (r *Root) isTakenAsAdopted(from *part, b *batch) bool {
	if b.divisions != r.divisions {
		b.passed, b.divisions = 0, r.divisions
	}
	for ; b.passed < len(r.parts); b.passed++ {
		if to := r.parts[b.passed]; to != from && awaits(to.adopted, from, b) {
			return false
		}
	}
	return true
}

// awaits reports whether a batch has a parcel for a part that has not taken it.
func awaits(to *wire.AdoptedPart, from *part, b *batch) bool {
	if hasTaken(to, from, b) {
		return false
	}
	common, own := b.parcelsFor(to)
	return len(common)+len(own) > 0
}

// forgetTaken drops the parcels of a sender of which the root has committed that they are taken. The next root
// must know that too: it would otherwise find a receiver idle at an older commit, and the sender's outbox empty.
// It must have committed the sender's commit as well, or a parcel for the other half of a split would seem to be for nobody.
func (r *Root) forgetTaken(from *part) {
	if !r.covers(committed) {
		return
	}
	for _, b := range from.batches {
		if b.sequence > from.committed.Position.Sequence || b.reviewedAt == r.commits+1 {
			continue
		}
		b.reviewedAt = r.commits + 1
		byAll, owner := r.isTaken(committed, from, b), 0
		b.parcels = slices.Clone(slices.DeleteFunc(b.parcels, func(parcel *wire.Parcel) bool {
			for r.parts[owner].committed.EndBucket <= parcel.Bucket && owner < len(r.parts)-1 {
				owner++
			}
			isTaken := byAll || parcel.Bucket >= 0 && hasTaken(r.parts[owner].committed, from, b)
			if isTaken {
				b.links, b.embeds, r.mailBytes = b.links-parcel.Links, b.embeds-parcel.Embeds, r.mailBytes-sizeOf(parcel)
			}
			return isTaken
		}))
	}
	from.batches = slices.DeleteFunc(from.batches, func(b *batch) bool { return len(b.parcels) == 0 })
}

func hasTaken(to *wire.AdoptedPart, from *part, b *batch) bool {
	return to.State.GetCursors()[from.adopted.Number] >= b.sequence
}

// mailUnderWay reports whether any adopted commit may have mail that is not taken, and how many links and embeds such batches have.
func (r *Root) mailUnderWay() (links, embeds int64, underWay bool) {
	covered := r.covers(adopted)
	for _, from := range r.parts {
		underWay = underWay || from.held < from.adopted.State.GetLastBatch()
		for _, b := range from.batches {
			if !covered || !r.isTakenAsAdopted(from, b) {
				links, embeds, underWay = links+b.links, embeds+b.embeds, true
			}
		}
	}
	return links, embeds, underWay
}

// mailFor returns the batches after a receiver's cursors. It takes the senders in turn, so that none waits for another.
func (r *Root) mailFor(to *part, cursors map[int32]int64) (all []*wire.Mail) {
	type queue struct {
		mail *wire.Mail
		left []*batch
	}
	var queues []queue
	for _, from := range r.parts {
		cursor := cursors[from.adopted.Number]
		next := sort.Search(len(from.batches), func(i int) bool { return from.batches[i].sequence > cursor })
		if from != to && next < len(from.batches) {
			queues = append(queues, queue{&wire.Mail{From: from.adopted.Number}, from.batches[next:]})
		}
	}
	for bytes := 0; len(queues) > 0 && bytes < maxAnswerBytes; queues = queues[1:] {
		q := queues[0]
		if parcels := slices.Concat(q.left[0].parcelsFor(to.adopted)); len(parcels) > 0 {
			if q.mail.Batches = append(q.mail.Batches, &wire.Batch{Sequence: q.left[0].sequence, Parcels: parcels}); len(q.mail.Batches) == 1 {
				all = append(all, q.mail)
			}
			for _, parcel := range parcels {
				bytes += len(parcel.Data)
			}
		}
		if len(q.left) > 1 {
			queues = append(queues, queue{q.mail, q.left[1:]})
		}
	}
	return all
}
