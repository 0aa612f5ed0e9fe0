package rules

// A user's change is in force at once, and confirmed when the store has it. In between, a read that shows the change must say so.
// So the change's own transaction leaves a note of what it alters. The notes are in the ledger, and not in one
// coordinator's memory, since a coordinator that restarts could tell neither who made a change nor what was deleted.

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Topic is a kind of thing that users change and read.
type Topic string

// The topics.
const (
	TopicCrawls      Topic = "crawls"      // their states, settings and labels, by id
	TopicArchives    Topic = "archives"    // whether a crawl exists and so can be downloaded, by its id
	TopicCollections Topic = "collections" // by name
	TopicPublic      Topic = "public"      // which captures a tenant lets the public see
	TopicPublished   Topic = "published"   // which of its collections
	TopicSchedules   Topic = "schedules"   // by id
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

// LastUnconfirmed returns the latest of the users' changes that a read would show and that the store lacks.
// Its revision is zero if there is none.
func LastUnconfirmed(s *State, shown Shown) Mark {
	last := Mark{Group: s.witness.record.GetGroup()}
	search := func(notes map[string]changeNote) {
		for _, note := range notes {
			if note.revision > max(last.Revision, s.witness.revision()) && slices.ContainsFunc(note.altered.Subjects, shown.includes) {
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

// AsUsersChange makes a decision for a user, and notes what its writes alter. The owner is the tenant whose crawl
// is changed, for the writes that do not name one.
func AsUsersChange(t *Tx, owner string, decide func() error) error {
	first := len(t.txn.Then)
	if err := decide(); err != nil || t.witness.record == nil {
		return err
	}
	for _, w := range t.txn.Then[first:] {
		if altered := alteredBy(t.State, w, owner); len(altered.Subjects) > 0 {
			key := keyUnconfirmed + altered.Tenant + "\x00" + w.Key
			if earlier := t.changeNotes[altered.Tenant][key]; !t.HasWitnessed(earlier.revision) { // The new note stands for both.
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

// alteredBy says which reads show a write. It must know every kind of key that users change and read.
func alteredBy(s *State, w kv.Write, owner string) Shown {
	kind := kindOf(w.Key)
	name := w.Key[len(kind):]
	tenant, rest, _ := strings.Cut(name, "/")
	of := func(tenant string, subjects ...Subject) Shown { return Shown{tenant, subjects} }
	switch kind {
	case keyCrawl:
		record := written(w, new(wire.CrawlRecord))
		var old *wire.CrawlRecord
		if c := s.crawls[name]; c != nil {
			old = c.record
		}
		altered := of(cmp.Or(record.Tenant, old.GetTenant()), Subject{TopicCrawls, name})
		for _, id := range slices.Compact([]string{record.Collection, old.GetCollection()}) {
			if in := s.collections.byID[id]; in != nil {
				altered.Subjects = append(altered.Subjects, Subject{TopicCollections, in.Name})
			}
		}
		return altered
	case keyLabel:
		if !w.Delete { // A label is deleted only with its crawl.
			return of(written(w, new(wire.Label)).Tenant, Subject{TopicCrawls, name}, Subject{TopicCollections, ""}, Subject{TopicPublic, ""})
		}
	case keyDeleted, keyKept:
		if !w.Delete {
			return of(cmp.Or(written(w, newMessage(kind)).(interface{ GetTenant() string }).GetTenant(), owner), Subject{TopicCrawls, name}, Subject{TopicArchives, name}, Subject{TopicCollections, ""}, Subject{TopicPublic, ""})
		}
	case keyReleased:
		if !w.Delete || s.IsReleased(name) {
			return of(owner, Subject{TopicCrawls, name}, Subject{TopicPublic, ""})
		}
	case keyCollection:
		if w.Delete { // Its crawls are then shown without a collection.
			return of(tenant, Subject{TopicCollections, rest}, Subject{TopicPublished, ""}, Subject{TopicCrawls, ""})
		}
		return of(tenant, Subject{TopicCollections, rest}, Subject{TopicPublished, ""})
	case keySchedule:
		if w.Delete {
			return of(s.schedules.byID[name].Record.GetTenant(), Subject{TopicSchedules, name})
		}
		return of(written(w, new(wire.ScheduleRecord)).Tenant, Subject{TopicSchedules, name})
	case keySeedList:
		if w.Delete {
			return of(s.seedLists[name].GetTenant(), Subject{TopicSeedLists, ""})
		}
		return of(written(w, new(wire.SeedListRecord)).Tenant, Subject{TopicSeedLists, ""})
	case keyBlock:
		return of(tenant, Subject{TopicBlocks, rest}, Subject{TopicPublic, ""})
	case keyWebhooks:
		return of(name, Subject{TopicWebhooks, ""})
	case keyTokensChanged:
		return of(name, Subject{TopicTokens, ""})
	case keyTenant:
		if proto.Equal(written(w, new(wire.TenantRecord)).Limits, s.tenants[name].GetLimits()) {
			return of(name, Subject{TopicTenants, name})
		}
		return of(name, Subject{TopicTenants, name}, Subject{TopicCrawls, ""}) // Crawls are shown within those limits.
	case keyHost:
		return of(OperatorTenant, Subject{TopicHosts, ""})
	}
	return Shown{}
}

// written decodes a write's value. That of a deletion is empty.
func written[M proto.Message](w kv.Write, message M) M {
	_ = proto.Unmarshal(w.Value, message)
	return message
}

// ForgetConfirmed deletes the notes of changes that the store has.
func ForgetConfirmed(t *Tx) {
	for _, notes := range t.changeNotes {
		for key, note := range notes {
			if t.HasWitnessed(note.revision) && len(t.txn.Then) < KeysPerTxn && !t.Full() {
				t.depend(key)
				t.delete(key)
			}
		}
	}
}

// KeepChangeNotes adds the notes among the entries to the values of a new epoch, whose first snapshot will confirm those changes.
func KeepChangeNotes(values map[string][]byte, entries []kv.Entry, witnessed int64) {
	for _, e := range entries {
		if kindOf(e.Key) == keyUnconfirmed && e.Revision > witnessed {
			values[e.Key] = e.Value
		}
	}
}
