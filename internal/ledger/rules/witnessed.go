package rules

// The witness copies the ledger to the store, and notes in the ledger how far it has
// got. This file is what the rest of the ledger does with that note. Users are shown each
// crawl's progress as of the witnessed revision, so no count can fall if the coordinators
// lose their disks. All coordinators read the same note, so they show the same counts.

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxPastHeads bounds the memory of a crawl that commits while the witness is stuck.
	maxPastHeads = 32
	// revisionsPerEpoch would last for thirty years at a thousand writes a second.
	revisionsPerEpoch = 1 << 40
)

// errUnwitnessed happens on a coordinator that was restarted while the store is away.
var errUnwitnessed = fmt.Errorf("%w: the crawl's progress has yet to reach the store", kv.ErrUnavailable)

// witnessState is how far the store is behind the ledger.
type witnessState struct {
	record     *wire.WitnessRecord
	lastChange int64            // the revision of the latest change that must be witnessed
	since      time.Time        // when the witness last made progress, or got something to do
	stopping   map[string]int64 // crawls whose finish or pause is not witnessed, and its revision
}

// revision returns the last that the store holds. Only the tests of single
// packages run a ledger without a witness, and there everything counts as held.
func (w *witnessState) revision() int64 {
	if w.record == nil {
		return math.MaxInt64 - 1
	}
	return w.record.Witnessed
}

func (w *witnessState) noteChange(now time.Time, revision int64) {
	if w.lastChange <= w.revision() {
		w.since = now
	}
	w.lastChange = max(w.lastChange, revision)
}

// noteRecord looks for the states into which a commit puts a crawl.
func (w *witnessState) noteRecord(id string, before crawl.State, record *wire.CrawlRecord, revision int64) {
	after := crawl.State(record.GetState())
	if after == before {
		return
	}
	delete(w.stopping, id)
	if after == crawl.Finished || after == crawl.Paused {
		w.stopping[id] = revision
	}
}

func (w *witnessState) advance(now time.Time, record *wire.WitnessRecord) {
	w.record, w.since = record, now
	maps.DeleteFunc(w.stopping, func(_ string, revision int64) bool { return revision <= w.revision() })
}

// hidesStop reports whether a crawl that has finished or paused is still shown as running. A pause
// waits only for the commits before it, since crawls are also paused for a full store, which can witness nothing.
func (s *State) hidesStop(c *crawlState) bool {
	stopped := s.witness.stopping[c.id]
	if s.HasWitnessed(stopped) {
		return false
	}
	// Without a witnessed head readers must wait, as an earlier epoch may have shown the state.
	head := s.witnessedHead(c)
	return head != nil && (c.state() == crawl.Finished || slices.ContainsFunc(c.heads, func(h pastHead) bool {
		return h.from <= stopped && h.GetPosition().GetSequence() > head.GetPosition().GetSequence()
	}))
}

// othersMayHideStop reports whether a stopped crawl may be shown as running, now or once the witness moves on,
// by a head that this coordinator has missed, as it does in a restart.
func (s *State) othersMayHideStop(c *crawlState) bool {
	stopped := s.witness.stopping[c.id]
	if s.HasWitnessed(stopped) || s.witnessedHead(c) != nil {
		return false
	}
	// Until an epoch has been witnessed, its record is the one that opened it. Its first snapshot
	// will have every stop before that, and nothing of those crawls is shown until then.
	return s.witness.revision() > 0 || stopped > s.stamps[WitnessKey].revision
}

// hiddenStops counts the stopped crawls that any coordinator may show as running: by tenant, and all under "". They
// keep their places, or users would be shown more running crawls than a limit allows.
func (s *State) hiddenStops() map[string]int {
	if s.witness.record == nil {
		return nil
	}
	counts := map[string]int{}
	for id := range s.witness.stopping {
		if !s.StopIsShown(id) {
			counts[s.crawls[id].record.Tenant]++
			counts[""]++
		}
	}
	return counts
}

// A pastHead was a crawl's head from one revision until just before another.
type pastHead struct {
	*wire.Head
	from, until int64
	last        *wire.Head // whose holder is shown: itself, or the latest that has no commits either
}

// rememberHead keeps a crawl's heads since the witnessed one. If they are too many it
// keeps that one and the latest, since the witness will next take the ledger as it is then.
func (c *crawlState) rememberHead(head *wire.Head, revision, witnessed int64) {
	if len(c.heads) > 0 {
		c.heads[len(c.heads)-1].until = revision
	}
	c.heads = slices.DeleteFunc(c.heads, func(h pastHead) bool { return h.until <= witnessed })
	if len(c.heads) == maxPastHeads {
		c.heads = slices.Delete(c.heads, 1, 2)
	}
	c.heads = append(c.heads, pastHead{Head: head, from: revision, until: math.MaxInt64, last: head})
	if head.GetPosition().GetSequence() == 0 { // Counts of zero cannot fall, so they need no witness.
		for i := range c.heads {
			c.heads[i].from, c.heads[i].last = 0, head
		}
	}
}

// witnessedHead returns nil if this State never saw the witnessed head, or has dropped it.
func (s *State) witnessedHead(c *crawlState) *pastHead {
	witnessed := s.witness.revision()
	i := slices.IndexFunc(c.heads, func(h pastHead) bool { return h.from <= witnessed && witnessed < h.until })
	if i < 0 {
		return nil
	}
	return &c.heads[i]
}

// shownHead returns a crawl's witnessed head, with its present holder.
func shownHead(c *crawlState, witnessed *pastHead) *wire.Head {
	if witnessed.Head == c.head || failpoint.On("show-unwitnessed") {
		return c.head
	}
	head := copyHead(witnessed.Head)
	head.Holder, head.Token, head.Losses = c.head.Holder, c.head.Token, c.head.Losses
	return head
}

// shownRecord says that a crawl is running until the commit that finished or paused it is witnessed.
func (s *State) shownRecord(c *crawlState) *wire.CrawlRecord {
	if !s.hidesStop(c) {
		return c.record
	}
	record := proto.CloneOf(c.record)
	record.State, record.Reason, record.Finished = string(crawl.Running), "", 0
	return record
}

// shownFiles returns the files that a shown head counts as sealed.
func (s *State) shownFiles(id string, head *wire.Head) []*wire.SealedFile {
	files := s.files[id]
	unsealed := func(file *wire.SealedFile) bool { return !pack.IsSealed(head, file.Start) }
	if slices.ContainsFunc(files, unsealed) {
		return slices.DeleteFunc(slices.Clone(files), unsealed)
	}
	return files
}

// shownList returns the ids of the newest crawls whose shown records match, one more than a page.
func (s *State) shownList(query Query) sortedSet {
	ids := slices.Clone(s.lists[listKey{query.Tenant, query.State}].last(query.Limit+1+len(s.witness.stopping), query.Before))
	for id := range s.witness.stopping {
		c := s.crawls[id]
		hidden := s.hidesStop(c)
		switch {
		case hidden && query.State == c.state():
			ids.remove(id)
		case query.State != crawl.Running || query.Tenant != "" && query.Tenant != c.record.Tenant:
		case hidden || s.othersMayHideStop(c): // In the second case, reading it makes the list wait.
			ids.add(id)
		}
	}
	return ids.last(query.Limit+1, query.Before)
}

// Showable reports whether a crawl can be described without waiting for the witness. One
// that was just cancelled is worth the wait, because users take its counts for final.
func (s *State) Showable(id string) bool {
	c := s.crawls[id]
	if c == nil {
		return true
	}
	head := s.witnessedHead(c)
	return head != nil && (c.state() != crawl.Cancelled || samePosition(head.Position, c.head.Position))
}

// StopIsShown is false while a crawl that has finished or paused may still be shown as running.
func (s *State) StopIsShown(id string) bool {
	c := s.crawls[id]
	return c == nil || !s.hidesStop(c) && !s.othersMayHideStop(c)
}

// A Mark is a revision of one raft group's ledger.
type Mark struct {
	Group    uint64
	Revision int64
}

// LastChange returns the latest change that the store must witness, and since when the witness has made no progress towards it.
func (s *State) LastChange() (change Mark, since time.Time) {
	return Mark{s.witness.record.GetGroup(), s.witness.lastChange}, s.witness.since
}

// LastChangeOf returns the latest change of a crawl's record. The revision is zero if that is not in the ledger.
func (s *State) LastChangeOf(id string) Mark {
	return Mark{s.witness.record.GetGroup(), s.stamps[keyCrawl+id].revision}
}

// LastCreation is LastChange for the records of those assigned crawls that have yet to commit. The revision is zero if there are none.
func (s *State) LastCreation(assignments []*wire.Assignment) (change Mark, since time.Time) {
	change.Group = s.witness.record.GetGroup()
	for _, a := range assignments {
		if a.Run && a.Head.Position.GetSequence() == 0 {
			change.Revision = max(change.Revision, s.stamps[keyCrawl+a.Crawl].revision)
		}
	}
	return change, s.witness.since
}

// HasWitnessedMark is false for any mark of an earlier group, since its revisions say nothing of this one's.
func (s *State) HasWitnessedMark(m Mark) bool {
	return m.Group == s.witness.record.GetGroup() && s.HasWitnessed(m.Revision)
}

// IsFirm reports whether a ledger that is restored would have a change, even if the store's latest changes had to be given up.
func (s *State) IsFirm(m Mark) bool {
	record := s.witness.record
	return record == nil || m.Group == record.Group && m.Revision <= record.Firm || failpoint.On("collect-unwitnessed")
}

// HasWitnessed reports whether the store holds a revision of this epoch.
func (s *State) HasWitnessed(revision int64) bool { return revision <= s.witness.revision() }

// globalRevision turns a revision into a number that rises from one epoch to the next too.
// Revisions alone fall when the coordinators return on old disks, and workers compare them.
func (s *State) globalRevision(revision int64) int64 {
	if failpoint.On("falling-revisions") {
		return revision
	}
	return s.witness.record.GetEpoch()*revisionsPerEpoch + revision
}

// fromEarlierEpoch takes a number from globalRevision.
func (s *State) fromEarlierEpoch(global int64) bool { return global < s.globalRevision(0) }

// Lacks reports whether a ledger's entries, by key, cannot have followed from a revision at which a key was as the change
// says. In doubt it says no. If the change is recent, the ledger has not heard that it was witnessed, and so has not retired its crawl.
func Lacks(entries map[string]kv.Entry, change *wire.LedgerChange, revision int64, recent bool) bool {
	kind := kindOf(change.Key)
	e, exists := entries[change.Key]
	switch {
	case !exists:
		_, deleted := entries[keyDeleted+change.Key[len(kind):]]
		return !change.Deleted && (kind == keyTenant || kind == keyWebhooks || kind == keyCrawl && recent && !deleted)
	case !change.Deleted && bytes.Equal(e.Value, change.Value):
		return false
	case e.Revision <= revision:
		return true
	}
	// It has been written since. Some things in it only grow.
	own, stored := newMessage(kind), newMessage(kind)
	if own == nil || proto.Unmarshal(e.Value, own) != nil || proto.Unmarshal(change.Value, stored) != nil {
		return false
	}
	switch stored := stored.(type) {
	case *wire.Head:
		own := own.(*wire.Head)
		return own.Token < stored.Token || own.SealedBytes < stored.SealedBytes ||
			own.Position.GetSequence() < stored.Position.GetSequence() || own.Position.GetSaved() < stored.Position.GetSaved()
	case *wire.CrawlRecord:
		return own.(*wire.CrawlRecord).Version <= stored.Version
	}
	return false
}
