package rules

// The backup copies the ledger to the store, and notes in the ledger how far it has
// got. This file is what the rest of the ledger does with that note. Users are shown each
// crawl's progress as of the backed-up revision, so no count can fall if the coordinators
// lose their disks. All coordinators read the same note, so they show the same counts.

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// Backup knows how far the ledger's copy in the store is behind the ledger.
// A revision is backed up once the store has it, and all earlier revisions too.
// An epoch is the life of one raft group. Revisions of different epochs cannot be compared.
type Backup struct {
	record      *wire.BackupRecord
	lastChange  int64            // the revision of the latest change that must be backed up
	since       time.Time        // when the backup last made progress, or got something to do
	stopping    map[string]int64 // crawls whose finish or pause is not backed up, and its revision
	uploads     map[string]int64 // the revision of each BackupMark: only those can be the next that is backed up
	changeNotes changeNotes

	// What it needs.
	keys *keyIndex
}

func (s *Backup) init(all *State) {
	*s = Backup{
		stopping:    map[string]int64{},
		uploads:     map[string]int64{},
		changeNotes: changeNotes{},

		keys: all.keys,
	}
}

// The keys that Backup owns, or what they begin with, and their values.
const (
	BackupKey      = "witness/"     // wire.BackupRecord; package backup writes it
	UploadPrefix   = "upload/"      // + a random name: wire.BackupMark; likewise
	keyUnconfirmed = "unconfirmed/" // + tenant, a zero byte, and a key that a user has changed: Shown, as JSON
)

var backupKinds = []kind{
	{
		prefix: BackupKey, local: true, value: message[wire.BackupRecord],
		apply: func(s *State, c *change) {
			if len(s.Backup.stopping) > 0 {
				s.Queue.wakeIfWaiting()
			}
			s.Workers.followBackup(func() { s.Backup.advance(c.now, as[wire.BackupRecord](c)) })
		},
	},
	{
		prefix: UploadPrefix, local: true, value: message[wire.BackupMark],
		apply: func(s *State, c *change) {
			if delete(s.Backup.uploads, c.name); c.Version > 0 {
				s.Backup.uploads[c.name] = c.Revision
			}
		},
	},
	{
		prefix: keyUnconfirmed, local: true,
		apply: func(s *State, c *change) { s.Backup.changeNotes.apply(c) },
	},
}

// revisionsPerEpoch would last for thirty years at a thousand writes a second.
const revisionsPerEpoch = 1 << 40

// errNotBackedUp happens on a coordinator that was restarted while the store is away.
var errNotBackedUp = fmt.Errorf("%w: the crawl's progress has yet to reach the store", kv.ErrUnavailable)

// revision returns the last that the store holds. Only the tests of single
// packages run a ledger without a backup, and there everything counts as held.
func (s *Backup) revision() int64 {
	if s.record == nil {
		return math.MaxInt64 - 1
	}
	return s.record.Witnessed
}

func (s *Backup) noteChange(now time.Time, revision int64) {
	if s.lastChange <= s.revision() {
		s.since = now
	}
	s.lastChange = max(s.lastChange, revision)
}

// noteRecord looks for the states into which a commit puts a crawl.
func (s *Backup) noteRecord(id string, before crawl.State, record *wire.CrawlRecord, revision int64) {
	after := crawl.State(record.GetState())
	if after == before {
		return
	}
	delete(s.stopping, id)
	if after == crawl.Finished || after == crawl.Paused {
		s.stopping[id] = revision
	}
}

func (s *Backup) advance(now time.Time, record *wire.BackupRecord) {
	s.record, s.since = record, now
	maps.DeleteFunc(s.stopping, func(_ string, revision int64) bool { return revision <= s.revision() })
}

// A pastHead was a crawl's head from one revision until just before another.
type pastHead struct {
	*wire.Head
	from, until int64
	last        *wire.Head // whose holder is shown: itself, or the latest that has no commits either
}

// headAt returns the index of a crawl's head at a revision, or -1 if that is not remembered.
func (c *crawlState) headAt(revision int64) int {
	return slices.IndexFunc(c.heads, func(h pastHead) bool { return h.from <= revision && revision < h.until })
}

// needsHead reports whether users may yet be shown something by a crawl's past head. That is so for the backed-up one,
// for those that are being uploaded, and for the one with which the crawl stopped.
func (s *Backup) needsHead(c *crawlState, i int) bool {
	for _, upload := range s.uploads {
		if !s.Has(upload) && c.headAt(upload) == i {
			return true
		}
	}
	stopped := s.stopping[c.id]
	return c.headAt(s.revision()) == i || !s.Has(stopped) && c.headAt(stopped) == i
}

// rememberHead adds a crawl's latest head, and forgets those that are not needed.
func (s *Backup) rememberHead(c *crawlState, head *wire.Head, revision int64) {
	if len(c.heads) > 0 {
		c.heads[len(c.heads)-1].until = revision
	}
	for i := range slices.Backward(c.heads) {
		if !s.needsHead(c, i) {
			c.heads = slices.Delete(c.heads, i, i+1)
		}
	}
	c.heads = append(c.heads, pastHead{Head: head, from: revision, until: math.MaxInt64, last: head})
	if head.GetPosition().GetSequence() == 0 { // Counts of zero cannot fall, so they need no backup.
		for i := range c.heads {
			c.heads[i].from, c.heads[i].last = 0, head
		}
	}
}

// shownHead returns a crawl's backed-up head, with its present holder.
func shownHead(c *crawlState, backedUp *pastHead) *wire.Head {
	if backedUp.Head == c.head || failpoint.On("show-before-backup") {
		return c.head
	}
	head := copyHead(backedUp.Head)
	head.Holder, head.Token, head.Losses = c.head.Holder, c.head.Token, c.head.Losses
	return head
}

// A Mark is a revision of one raft group's ledger.
type Mark struct {
	Group    uint64
	Revision int64
}

// LastChange returns the latest change that the backup must have, and since when the backup has made no progress towards it.
func (s *Backup) LastChange() (change Mark, since time.Time) {
	return Mark{s.record.GetGroup(), s.lastChange}, s.since
}

// LastChangeOf returns the latest change of a crawl's record. The revision is zero if that is not in the ledger.
func (s *Backup) LastChangeOf(id string) Mark {
	return Mark{s.record.GetGroup(), s.keys.stamps[keyCrawl+id].revision}
}

// hasCrawl reports whether a restore would bring a crawl back. Its seeds are written only when it is made.
// A crawl that this coordinator has loaded counts too, since a new epoch's first snapshot may wait for room that only sealing makes.
func (s *Backup) hasCrawl(id string) bool {
	made := s.keys.stamps[keySeeds+id].revision
	return s.Has(made) || made <= s.keys.loaded
}

// HasMark is false for any mark of an earlier group, since its revisions say nothing of this one's.
func (s *Backup) HasMark(m Mark) bool {
	return m.Group == s.record.GetGroup() && s.Has(m.Revision)
}

// IsFirm reports whether a ledger that is restored would have a change, even if the store's latest changes had to be given up.
func (s *Backup) IsFirm(m Mark) bool {
	record := s.record
	return record == nil || m.Group == record.Group && m.Revision <= record.Firm || failpoint.On("collect-before-backup")
}

// Has reports whether the store holds a revision of this epoch.
func (s *Backup) Has(revision int64) bool { return revision <= s.revision() }

// globalRevision turns a revision into a number that rises from one epoch to the next too.
// Revisions alone fall when the coordinators return on old disks, and workers compare them.
func (s *Backup) globalRevision(revision int64) int64 {
	if failpoint.On("falling-revisions") {
		return revision
	}
	return s.record.GetEpoch()*revisionsPerEpoch + revision
}

// fromEarlierEpoch takes a number from globalRevision.
func (s *Backup) fromEarlierEpoch(global int64) bool { return global < s.globalRevision(0) }

// setStop says at which revision a crawl finished or paused. Zero means that the store has that.
func (s *Backup) setStop(id string, revision int64) {
	if delete(s.stopping, id); revision != 0 {
		s.stopping[id] = revision
	}
}
