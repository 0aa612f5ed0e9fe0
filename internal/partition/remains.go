package partition

// This file has what a collection's backlog learns of a crawl from its log.

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// backlogNotes are the wire.BacklogNotes of all of a crawl's holders. They take at most maxHeldBytes. If a dropped
// link finds no room, the crawl's head says so, and the next run searches the crawl's pages for it.
type backlogNotes struct {
	dropped   []*wire.HeldPage
	settled   []uint64
	skipped   []*wire.HeldPage
	committed [3]int // of each
	bytes     int
	unsaved   wire.Unsaved

	skippedBytes int // they have room of their own, so that they push out no link that is unsaved

	open  *wire.HeldPage // the page of the last dropped links, which are not in dropped yet
	links crawl.LinksBuilder
}

func (n *backlogNotes) restore(position *wire.Position, log []*wire.LogEntry) {
	if n.unsaved = position.GetUnsaved(); position.GetSequence() == 0 {
		n.unsaved = wire.Unsaved_UNSAVED_NAMED
	}
	for _, entry := range log {
		for _, page := range entry.BacklogNotes.GetDropped() {
			n.dropped, n.bytes = append(n.dropped, page), n.bytes+sizeOfHeld(page)
		}
		n.settled = append(n.settled, entry.BacklogNotes.GetSettled()...)
		n.skip(entry.BacklogNotes.GetSkipped())
	}
	n.committed, n.bytes = [3]int{len(n.dropped), len(n.settled), len(n.skipped)}, n.bytes+8*len(n.settled)
}

func (n *backlogNotes) miss() {
	if n.unsaved == wire.Unsaved_UNSAVED_NAMED {
		n.unsaved = wire.Unsaved_UNSAVED_PARTLY_NAMED
	}
}

// drop notes links that leave the crawl unsaved.
func (n *backlogNotes) drop(page *wire.HeldPage) {
	if n.bytes+sizeOfHeld(page) > maxHeldBytes {
		n.miss()
		return
	}
	n.dropped, n.bytes = append(n.dropped, page), n.bytes+sizeOfHeld(page)
}

// dropLink is drop for one link. A crawl in no collection only notes that it has left something out, in case it is moved into one.
func (n *backlogNotes) dropLink(way crawl.Entry, inCollection bool) {
	if way.IsSeed() {
		return
	} else if !inCollection || n.bytes > maxHeldBytes {
		n.miss()
		return
	}
	page, link := backlogs.LastStep(way)
	if n.open == nil || entryOfHeld(n.open) != page {
		n.endPage()
		n.open = held(page, nil)
	}
	if link.Details = way.Details; way.IsLinkedFile() {
		link.Details = link.Details.With(crawl.LinkedFile, "1")
	}
	n.links.AddLink(link)
}

func (n *backlogNotes) endPage() {
	if n.open != nil {
		n.open.Links = n.links.Links()
		n.drop(n.open)
		n.open, n.links = nil, crawl.LinksBuilder{}
	}
}

// settle may lose keys. The next run then looks their entries up again.
func (n *backlogNotes) settle(keys []backlogs.Key) {
	for i := 0; i < len(keys) && n.bytes < maxHeldBytes/2; i++ {
		n.settled, n.bytes = append(n.settled, uint64(keys[i])), n.bytes+8
	}
}

// skip notes links that the crawl has left to another crawl, as far as there is room.
func (n *backlogNotes) skip(pages []*wire.HeldPage) {
	for _, page := range pages {
		if n.skippedBytes+sizeOfHeld(page) <= maxHeldBytes/8 {
			n.skipped, n.skippedBytes = append(n.skipped, page), n.skippedBytes+sizeOfHeld(page)
		}
	}
}

// take returns what a commit has to hold.
func (n *backlogNotes) take(checkpoint bool) *wire.BacklogNotes {
	if n.endPage(); checkpoint {
		n.committed = [3]int{}
	}
	notes := &wire.BacklogNotes{Dropped: slices.Clip(n.dropped[n.committed[0]:]), Settled: slices.Clip(n.settled[n.committed[1]:]), Skipped: slices.Clip(n.skipped[n.committed[2]:])}
	if n.committed = [3]int{len(n.dropped), len(n.settled), len(n.skipped)}; len(notes.Dropped)+len(notes.Settled)+len(notes.Skipped) == 0 {
		return nil
	}
	return notes
}

// ReadRemains returns what the log at an ended crawl's position says of its unsaved URLs. Any node may call it.
func ReadRemains(ctx context.Context, objects store.Store, spec *crawl.Spec, position *wire.Position) (*backlogs.Remains, error) {
	stored, err := pack.ReadLog(ctx, objects, position)
	if err != nil {
		return nil, err
	} else if len(stored.Entries) == 0 {
		return nil, pack.ErrDamaged
	}
	r := &backlogs.Remains{TookUp: takesUpBacklog(spec, position), Shallower: position.GetShallower()}
	if spec.IsRetry() {
		r.Retry = &spec.Retry
	}
	var notes backlogNotes
	var latest *wire.HeldLinks
	notes.restore(position, stored.Entries)
	widened := *spec
	for _, entry := range stored.Entries {
		if widened.Seeds = slices.Concat(widened.Seeds, entry.Seeds); entry.Held != nil {
			latest = entry.Held
		}
	}
	terms, err := newTerms(0, "", widened, 0, false)
	if err != nil {
		return nil, pack.ErrDamaged
	}
	r.Watch = backlogs.WatchOf(spec, terms.Scope)
	for _, page := range slices.Concat(notes.dropped, latest.GetPages()) {
		for link := range crawl.Links(page.Links).Each() {
			if len(r.Aside) < backlogs.MaxURLs {
				r.Aside = append(r.Aside, entryOfHeld(page).Follow(link))
			} else {
				r.Unread++
			}
		}
	}
	for _, page := range notes.skipped {
		for link := range crawl.Links(page.Links).Each() {
			r.Skipped = append(r.Skipped, entryOfHeld(page).Follow(link))
		}
	}
	for _, key := range notes.settled {
		r.Settled = append(r.Settled, backlogs.Key(key))
	}
	checkpoint, changes := frontierOf(stored.Entries)
	pending, err := frontier.ReadPending(ctx, objects, checkpoint, changes, backlogs.MaxURLs, backlogs.MaxBytes)
	r.Queued, r.BetterWays, r.Unread = pending.URLs, pending.BetterWays, r.Unread+pending.Unread
	r.LacksReadings = pending.LacksReadings || reread.LeavesSweep(spec.Scope, position, stored.Entries)
	return r, err
}
