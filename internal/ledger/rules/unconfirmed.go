package rules

// A user's change is in force at once, and confirmed when the store has it. In between, a read that shows the change must say so.
// So the change's own transaction leaves a note of what it alters. The notes are in the ledger, and not in one
// coordinator's memory, since a coordinator that restarts could tell neither who made a change nor what was deleted.

import (
	"encoding/json"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// A Topic is a kind of thing that users change and read.
type Topic string

// The topics.
const (
	TopicCrawls      Topic = "crawls"      // their states, settings and labels, by id
	TopicArchives    Topic = "archives"    // whether a crawl exists and so can be downloaded, by its id
	TopicNames       Topic = "names"       // of crawls, which the list of sealed files shows
	TopicCollections Topic = "collections" // by name
	TopicPublic      Topic = "public"      // which captures a tenant lets the public see
	TopicPublished   Topic = "published"   // which of its collections
	TopicSchedules   Topic = "schedules"   // by id
	TopicSites       Topic = "sites"
	TopicSeedLists   Topic = "seed-lists"
	TopicBlocks      Topic = "blocks" // by id
	TopicWebhooks    Topic = "webhooks"
	TopicTokens      Topic = "tokens"
	TopicTenants     Topic = "tenants" // by name
	TopicHosts       Topic = "hosts"
)

// A Subject is one thing of a topic. An empty topic or name stands for all.
type Subject struct {
	Topic Topic
	Name  string
}

// A Shown is what a read shows: some subjects of one tenant, or of all if Tenant is empty.
type Shown struct {
	Tenant   string
	Subjects []Subject
}

func overlaps[T ~string](a, b T) bool { return a == b || a == "" || b == "" }

func (s Shown) includes(altered Subject) bool {
	return slices.ContainsFunc(s.Subjects, func(own Subject) bool {
		return overlaps(own.Topic, altered.Topic) && overlaps(own.Name, altered.Name)
	})
}

// A changeNote says what the last write of a user to one key has altered.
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

// AsUsersChange makes a decision for a user, and notes what its writes alter. The owner is the tenant whose crawl
// is changed, for the writes that do not name one.
func (s *State) AsUsersChange(t *Tx, owner string, decide func() error) error {
	first := len(t.txn.Then)
	if err := decide(); err != nil || s.Backup.record == nil {
		return err
	}
	for _, w := range t.txn.Then[first:] {
		if altered := s.alteredBy(w, owner); len(altered.Subjects) > 0 {
			key := keyUnconfirmed + altered.Tenant + "\x00" + w.Key
			if earlier := s.Backup.changeNotes[altered.Tenant][key]; !s.Backup.Has(earlier.revision) { // The new note stands for both.
				for _, subject := range earlier.altered.Subjects {
					if !slices.Contains(altered.Subjects, subject) {
						altered.Subjects = append(altered.Subjects, subject)
					}
				}
			}
			value, _ := json.Marshal(altered) // It has only strings.
			t.putBytes(key, value)
		}
	}
	return nil
}

// A write is one that a user's change makes.
type write struct {
	kv.Write
	name  string // the key without its prefix
	owner string // the tenant whose crawl is changed, for the writes that do not name one
}

// alteredBy says which reads show a write.
func (s *State) alteredBy(w kv.Write, owner string) Shown {
	prefix := kindOf(w.Key)
	if alters := kinds[prefix].alters; alters != nil {
		return alters(s, write{w, w.Key[len(prefix):], owner})
	}
	return Shown{}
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
			if note.revision > max(last.Revision, s.revision()) && slices.ContainsFunc(note.altered.Subjects, shown.includes) {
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
