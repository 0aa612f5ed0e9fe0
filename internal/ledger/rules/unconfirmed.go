package rules

// A user's change is in force at once, and confirmed when the store has it. In between, an answer that shows the change must say so.
// So the change's own transaction leaves a note for each tenant that it affects, and an answer waits for all of its tenant's notes.
// The notes are in the ledger, and not in one coordinator's memory, since a coordinator that restarts could tell
// neither who made a change nor what was deleted.
//
// A few answers, such as downloads, must not wait for every change. They name the subjects that they show, and a note
// lists those that its change alters. A kind of key that says nothing alters them all, so forgetting one costs only time.

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// A Topic is a kind of thing that users change.
type Topic string

// The topics that narrowed answers show.
const (
	TopicAccess      Topic = "access"      // who may see what: tokens, blocks, releases, and the access of collections
	TopicCrawls      Topic = "crawls"      // their states, settings and labels, by id
	TopicSubmissions Topic = "submissions" // which crawls have been made, by id
	TopicArchives    Topic = "archives"    // whether a crawl still exists and so can be downloaded, by its id
	TopicNames       Topic = "names"       // of crawls, which the list of sealed files shows
	TopicCollections Topic = "collections" // by name
	TopicPublic      Topic = "public"      // which captures a tenant lets the public see
	TopicPublished   Topic = "published"   // which of its collections
	TopicSites       Topic = "sites"
	TopicTokens      Topic = "tokens"
)

// The topics that only the audit trail names.
const (
	topicSchedules Topic = "schedules" // by id
	topicBlocks    Topic = "blocks"    // by id
	topicTenants   Topic = "tenants"   // by name
)

// A Subject is one thing of a topic. An empty topic or name stands for all.
type Subject struct {
	Topic Topic
	Name  string
}

// A Shown is what an answer shows, or what a change alters. An empty Tenant stands for all.
// An answer without Subjects shows every change of its tenant. A change without any alters only such answers.
type Shown struct {
	Tenant   string
	Subjects []Subject
}

func overlaps[T ~string](a, b T) bool { return a == b || a == "" || b == "" }

// includes reports whether an answer shows a change of its tenant that alters some subjects.
func (s Shown) includes(altered []Subject) bool {
	for _, own := range s.Subjects {
		for _, other := range altered {
			if overlaps(own.Topic, other.Topic) && overlaps(own.Name, other.Name) {
				return true
			}
		}
	}
	return len(s.Subjects) == 0
}

// maxSubjects bounds a note. One that would list more stands for all.
const maxSubjects = 64

func (s *Shown) add(subjects ...Subject) {
	for _, subject := range subjects {
		if !slices.Contains(s.Subjects, subject) {
			s.Subjects = append(s.Subjects, subject)
		}
	}
	if len(s.Subjects) > maxSubjects {
		s.Subjects = []Subject{{}}
	}
}

// A changeNote says what one transaction of a user has altered of one tenant.
type changeNote struct {
	altered  Shown
	revision int64
}

// changeNotes has the notes in the ledger, by tenant and then by the note's key.
// Its invariant is that each user's change which the store lacks has a note here, with that change's revision or a later one.
type changeNotes map[string]map[string]changeNote

func (n changeNotes) apply(c *change) {
	tenant, _, _ := strings.Cut(c.name, "\x00")
	if c.Version == 0 {
		if delete(n[tenant], c.Key); len(n[tenant]) == 0 {
			delete(n, tenant)
		}
		return
	}
	note := changeNote{revision: c.Revision}
	if json.Unmarshal(c.Value, &note.altered) != nil {
		note.altered.Subjects = []Subject{{}}
	}
	if n[tenant] == nil {
		n[tenant] = map[string]changeNote{}
	}
	n[tenant][c.Key] = note
}

// AsUsersChange makes a decision for a user, and leaves a note for each tenant whose things it writes.
// The owner is the tenant that the call is about. It is empty for tidying up, which is no user's change unless a write names a tenant.
func (s *State) AsUsersChange(t *Tx, owner string, decide func() error) error {
	first := len(t.txn.Then)
	t.alsoAltered = nil
	if err := decide(); err != nil || s.Backup.record == nil || len(t.txn.Then) == first {
		return err
	}
	writes, unnamed := t.txn.Then[first:], Shown{Subjects: t.alsoAltered}
	notes, keys := map[string]*Shown{}, map[string]string{} // by tenant
	for _, w := range writes {
		altered := s.alteredBy(w, owner)
		if altered.Tenant == "" {
			unnamed.add(altered.Subjects...)
			continue
		}
		if notes[altered.Tenant] == nil {
			notes[altered.Tenant], keys[altered.Tenant] = &Shown{Tenant: altered.Tenant}, w.Key
		}
		notes[altered.Tenant].add(altered.Subjects...)
	}
	switch {
	case owner == "" || notes[owner] != nil || owner == OperatorTenant && len(notes) > 0:
	case owner == OperatorTenant && len(unnamed.Subjects) > 0: // Nothing says whom the operator's change affects.
		notes[""], keys[""] = new(Shown), writes[0].Key
	default:
		notes[owner], keys[owner] = &Shown{Tenant: owner}, writes[0].Key
	}
	for _, tenant := range slices.Sorted(maps.Keys(notes)) {
		notes[tenant].add(unnamed.Subjects...)
		s.Backup.putNote(t, keys[tenant], notes[tenant])
	}
	return nil
}

// putNote files a note under one of the keys that its change writes, so that changes conflict no more than they would without notes.
func (s *Backup) putNote(t *Tx, written string, altered *Shown) {
	key := keyUnconfirmed + altered.Tenant + "\x00" + written
	if earlier := s.changeNotes[altered.Tenant][key]; !s.Has(earlier.revision) { // The new note stands for both.
		altered.add(earlier.altered.Subjects...)
	}
	value, _ := json.Marshal(altered) // It has only strings.
	t.putBytes(key, value)
}

// A write is one that a user's change makes.
type write struct {
	kv.Write
	name  string // the key without its prefix
	owner string // the tenant whose crawl is changed, for the writes that do not name one
}

// isBesideAnother reports whether users write a kind of key only with one that has alters, which then speaks for both.
func isBesideAnother(prefix string) bool {
	switch prefix {
	case keyRequest, keyAudit, keyToken, keyRuns, keyWebhookStatus,
		keyHead, keySeeds, keySpec, keyEvent, keyUncounted, keyMember, keyWatched, // with a crawl's record or label
		keyFile, keyRetry, keyDamage, keyDebt, keyExternalSource, keyRetiredBytes, keyReceipt: // with its deletion
		return true
	}
	return kinds[prefix].local
}

// alteredBy says whose write it is, if that is known, and which narrowed answers show it.
func (s *State) alteredBy(w kv.Write, owner string) Shown {
	prefix := kindOf(w.Key)
	if alters := kinds[prefix].alters; alters != nil {
		return alters(s, write{w, w.Key[len(prefix):], owner})
	} else if isBesideAnother(prefix) {
		return Shown{}
	}
	return Shown{Subjects: []Subject{{}}}
}

func shownOf(tenant string, subjects ...Subject) Shown { return Shown{tenant, subjects} }

// written decodes a write's value. That of a deletion is empty.
func written[M proto.Message](w write, message M) M {
	_ = proto.Unmarshal(w.Value, message)
	return message
}

// KeepChangeNotes adds the notes among the entries to the values of a new epoch, whose first snapshot will confirm those changes.
func KeepChangeNotes(values map[string][]byte, entries []kv.Entry, backedUp int64) {
	for _, e := range entries {
		if kindOf(e.Key) == keyUnconfirmed && e.Revision > backedUp {
			values[e.Key] = e.Value
		}
	}
}

// LastUnconfirmed returns the latest of the users' changes that a read would show and that the store lacks.
// Its revision is zero if there is none.
func (s *Backup) LastUnconfirmed(shown Shown) Mark {
	last := Mark{Group: s.record.GetGroup()}
	search := func(notes map[string]changeNote) {
		for _, note := range notes {
			if note.revision > max(last.Revision, s.revision()) && shown.includes(note.altered.Subjects) {
				last.Revision = note.revision
			}
		}
	}
	if shown.Tenant != "" {
		search(s.changeNotes[shown.Tenant])
		search(s.changeNotes[""])
		return last
	}
	for _, notes := range s.changeNotes {
		search(notes)
	}
	return last
}

// ForgetConfirmed deletes the notes of changes that the store has.
func (s *Backup) ForgetConfirmed(t *Tx) {
	for _, notes := range s.changeNotes {
		for key, note := range notes {
			if s.Has(note.revision) && len(t.txn.Then) < KeysPerTxn && !t.Full() {
				t.depend(key)
				t.delete(key)
			}
		}
	}
}
