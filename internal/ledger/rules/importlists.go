package rules

// One record can show that all files of a list are from a crawl that was signed in. So the imports of one list into one
// collection, its siblings, are withheld together. One that ends before the others is withheld until the last has ended.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// siblings returns the other imports of a crawl's list, as far as they are in some states. The empty state stands for all.
func (s *Crawls) siblings(c *crawlState, states ...crawl.State) (found []*crawlState) {
	if c == nil || c.spec.Import.From != crawl.FromWASAPI {
		return nil
	}
	for _, state := range states {
		for _, id := range s.lists[listKey{c.record.Tenant, state}] {
			other := s.byID[id]
			if other.spec.Import.From == crawl.FromWASAPI && id != c.id && other.record.Collection == c.record.Collection && slices.Equal(other.seeds, c.seeds) {
				found = append(found, other)
			}
		}
	}
	return found
}

// hasOpenSibling reports whether a crawl must stay in the ledger, for a sibling whose end depends on it or changes it.
func (s *Crawls) hasOpenSibling(c *crawlState) bool {
	return len(s.siblings(c, crawl.Queued, crawl.Running, crawl.Suspended, crawl.Paused)) > 0
}

// awaitsSibling reports whether a commit must wait for the next decision, in order to see what this one does to a sibling.
func (s *Crawls) awaitsSibling(t *Tx, commit *wire.Commit) bool {
	return commit.Ending != wire.Ending_KEEP &&
		slices.ContainsFunc(s.siblings(s.byID[commit.Crawl], ""), func(c *crawlState) bool { return t.writes(keyHead + c.id) })
}

// CancelForRepeat is Cancel for an import whose place a repeat is about to take. The repeat counts as an open sibling already,
// so nothing of the list becomes public. If the repeat is never made, the import stays withheld.
func (s *Crawls) CancelForRepeat(t *Tx, id string) error {
	c, err := s.unended(t, id)
	if err != nil {
		return s.Cancel(t, id)
	}
	s.cancel(t, c, withMarks(copyHead(c.head), c.head.Position.GetImport().GetSignedIn(), true))
	return nil
}

// withholdWithList returns the head that a crawl is to have with a record. If an import ends with that, it also settles its siblings.
func (s *Crawls) withholdWithList(t *Tx, id string, record *wire.CrawlRecord, head *wire.Head) *wire.Head {
	c := s.byID[id]
	if c == nil || c.spec.Import.From != crawl.FromWASAPI || !crawl.State(record.State).Ended() || record.State == c.record.State {
		return head
	}
	siblings := s.siblings(c, "")
	signedIn, isOpen := head.Position.GetImport().GetSignedIn(), head.Position.GetImport().GetAwaitsList() // see CancelForRepeat
	for _, other := range siblings {
		t.depend(keyHead + other.id)
		signedIn, isOpen = signedIn || other.head.Position.GetImport().GetSignedIn(), isOpen || !other.state().Ended()
	}
	isOpen = isOpen || isRepeatIncomplete(c, siblings)
	for _, other := range siblings {
		state := other.head.Position.GetImport()
		hasReadAll := other.state() == crawl.Finished && other.spec.Import.Parts <= 1 // What the list has gained since says nothing about it.
		changes := signedIn && !state.GetSignedIn() && !hasReadAll || state.GetAwaitsList() && (signedIn || !isOpen)
		if changes && other.state().Ended() && !t.writes(keyHead+other.id) && !s.collections.catalog.IsDeleted(other.id) {
			s.settleSibling(t, other, signedIn)
		}
	}
	return withMarks(head, signedIn, isOpen && !signedIn)
}

// isRepeatIncomplete reports whether a part belongs to the repeat of a cancelled import, and not all its fellows have been made.
// A part that passes over all its files can end before the next is submitted.
func isRepeatIncomplete(part *crawlState, siblings []*crawlState) bool {
	var replaced []*crawlState
	for _, other := range siblings {
		if other.state() == crawl.Cancelled && other.head.Position.GetImport().GetAwaitsList() {
			replaced = append(replaced, other)
		}
	}
	made := map[int]bool{part.spec.Import.Part: true}
	for _, other := range siblings {
		// A part has not read the files that were left over by an import that overlaps it and is no older.
		isOutdated := slices.ContainsFunc(replaced, func(r *crawlState) bool {
			return r.record.Created >= other.record.Created && r.spec.Import.Overlaps(other.spec.Import)
		})
		if other.spec.Import.Parts == part.spec.Import.Parts && !isOutdated {
			made[other.spec.Import.Part] = true
		}
	}
	return len(replaced) > 0 && len(made) < part.spec.Import.Parts
}

func (s *Crawls) settleSibling(t *Tx, c *crawlState, signedIn bool) {
	was := Crawl{ID: c.id, Record: c.record, Spec: c.spec, Head: c.head}
	now := was
	now.Head = withMarks(c.head, signedIn, false)
	t.put(keyHead+c.id, now.Head)
	home := c.record.Collection
	if t.depend(keyLabel + c.id); s.collections.labels[c.id] != nil { // It may have been moved since it ended.
		home = s.collections.labels[c.id].Collection
	}
	if !t.writes(keyMember + home + "/" + c.id) {
		s.collections.setMember(t, home, c.id, s.collections.memberOf(was), s.collections.memberOf(now))
	}
	if !t.writes(keyExternalSource + c.id) { // The collections that have its originals must learn its standing too.
		s.collections.doubtExternalSource(t, c.id)
	}
}

func withMarks(head *wire.Head, signedIn, awaitsList bool) *wire.Head {
	state := head.Position.GetImport()
	if state == nil || state.SignedIn == signedIn && state.AwaitsList == awaitsList {
		return head
	}
	head = copyHead(head)
	head.Position = proto.CloneOf(head.Position)
	head.Position.Import.SignedIn, head.Position.Import.AwaitsList = signedIn, awaitsList
	return head
}

// dropsMarks recognises a late commit of a holder that does not know how its import has ended.
func dropsMarks(from, to *wire.Import) bool {
	return from.GetSignedIn() && !to.GetSignedIn() || from.GetAwaitsList() && !to.GetAwaitsList()
}
