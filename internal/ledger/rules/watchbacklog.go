package rules

// This file has the rules for the backlogs of collections: see package archive/backlogs. A collection's record names its two lists,
// so they are charged and deleted with the collection, and a restored ledger has lists and marks that agree.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// noBacklog marks a crawl whose unsaved URLs could not be stored. It is no backlog's mark, so the next run searches the crawl's pages.
const noBacklog = "-"

// maxLeavers bounds those of one backlog. A further crawl that leaves puts the backlog in doubt.
const maxLeavers = 1024

// CollectionsPrefix begins the names of all tables and backlogs.
const CollectionsPrefix = "collections/"

// BacklogObject returns the object that has a backlog which is named like a table.
func BacklogObject(name string) string { return name + ".backlog" }

func backlogOf(c *wire.CollectionRecord, signedIn bool) *wire.Backlog {
	if signedIn {
		return c.GetSignedInBacklog()
	}
	return c.GetBacklog()
}

func setBacklog(c *wire.CollectionRecord, signedIn bool, b *wire.Backlog) {
	if signedIn {
		c.SignedInBacklog = b
	} else {
		c.Backlog = b
	}
}

// markOf returns what the heads of the crawls in a backlog say. It changes when the list is lost or doubted.
// When a crawl leaves, only the part after the plus sign changes: see backlogs.MayLack.
func markOf(c *wire.CollectionRecord, b *wire.Backlog) string {
	mark := fmt.Sprintf("%s/%d", c.Id, b.GetDoubtedAt())
	if b.GetLeftAt() != 0 {
		mark += fmt.Sprint("+", b.LeftAt)
	}
	return mark
}

func backlogBytes(c *wire.CollectionRecord) int64 {
	return c.Backlog.GetList().GetLength() + c.SignedInBacklog.GetList().GetLength()
}

func backlogObjects(c *wire.CollectionRecord) (objects []string) {
	for _, signedIn := range []bool{false, true} {
		if list := backlogOf(c, signedIn).GetList(); list != nil {
			objects = append(objects, list.Object)
		}
	}
	return objects
}

// BacklogLists returns those of all collections.
func (s *Collections) BacklogLists() (lists []*wire.Ref) {
	for _, c := range s.byID {
		lists = append(lists, c.Backlog.GetList(), c.SignedInBacklog.GetList())
	}
	return slices.DeleteFunc(lists, func(list *wire.Ref) bool { return list == nil })
}

// hasBacklog reports whether a crawl's unsaved URLs go into a backlog when it ends.
func (s *Collections) hasBacklog(c *crawlState) bool {
	return s.crawls.logged[c.id] != nil && c.record != nil && s.byID[c.record.Collection] != nil && !c.spec.IsImport()
}

// lacksInBacklog reports whether that is yet to happen. The crawl's log must stay until then.
func (s *Collections) lacksInBacklog(c *crawlState) bool {
	return s.hasBacklog(c) && c.head.BacklogMark == ""
}

// awaitsBacklog is lacksInBacklog for a crawl that is being deleted. A full store backs up no end, and deleting must still make room in it.
func (s *Collections) awaitsBacklog(id string) bool {
	c := s.crawls.logged[id]
	return c != nil && s.lacksInBacklog(c) && s.crawls.hasEndedForGood(c)
}

func (s *Collections) isSignedIn(c *crawlState) bool {
	return c.spec.IsSignedIn() || s.catalog.WasSignedIn(c.id)
}

// A DueBacklog is a backlog, and the ended crawls that it lacks, the earliest first. It may also have leavers, or only those.
type DueBacklog struct {
	Collection *wire.CollectionRecord
	SignedIn   bool
	Backlog    *wire.Backlog
	Crawls     []Crawl
	IsEmpty    bool // the collection has no crawl, and the backlog has leavers
}

// DueBacklogs returns the backlogs that lack crawls, the one that has waited longest first.
// A cancelled crawl waits until its links are counted, unless it has been deleted.
func (s *Collections) DueBacklogs() (due []DueBacklog) {
	var ended []*crawlState
	for id, c := range s.crawls.logged {
		if s.awaitsBacklog(id) && (c.head.Holder == "" && !c.wantsHolder() || s.catalog.IsKept(id)) {
			ended = append(ended, c)
		}
	}
	slices.SortFunc(ended, func(a, b *crawlState) int {
		return cmp.Or(cmp.Compare(a.record.Finished, b.record.Finished), cmp.Compare(a.id, b.id))
	})
	type kind struct {
		collection string
		signedIn   bool
	}
	places := map[kind]int{}
	for _, c := range ended {
		of := kind{c.record.Collection, s.isSignedIn(c)}
		if _, known := places[of]; !known {
			record := s.byID[of.collection]
			places[of], due = len(due), append(due, DueBacklog{Collection: record, SignedIn: of.signedIn, Backlog: backlogOf(record, of.signedIn)})
		}
		found := Crawl{ID: c.id, Record: c.record, Spec: c.spec, Head: c.head, Files: s.storage.files[c.id], Kept: s.catalog.kept[c.id], Label: s.labels[c.id]}
		found.Spec.Seeds = c.seeds
		due[places[of]].Crawls = append(due[places[of]].Crawls, found)
	}
	lacking := len(due)
	for _, record := range s.byID {
		for _, signedIn := range []bool{false, true} {
			b := backlogOf(record, signedIn)
			if _, known := places[kind{record.Id, signedIn}]; !known && len(b.GetLeavers()) > 0 {
				due = append(due, DueBacklog{Collection: record, SignedIn: signedIn, Backlog: b})
			}
		}
	}
	for i, d := range due {
		due[i].IsEmpty = len(d.Backlog.GetLeavers()) > 0 && s.describeCollection(d.Collection).Crawls == 0
	}
	slices.SortFunc(due[lacking:], func(a, b DueBacklog) int { return cmp.Compare(a.Backlog.LeftAt, b.Backlog.LeftAt) })
	return due
}

// LocateBacklog returns the backlog that a running crawl takes up.
func (s *Collections) LocateBacklog(id string) (*wire.CollectionManifest, error) {
	reader := s.crawls.byID[id]
	if reader == nil || s.byID[reader.record.GetCollection()] == nil {
		return nil, ErrNoCollection
	}
	record, signedIn := s.byID[reader.record.Collection], s.isSignedIn(reader)
	b := backlogOf(record, signedIn)
	m := &wire.CollectionManifest{Backlog: b.GetList(), BacklogMark: markOf(record, b)}
	for _, leaver := range b.GetLeavers() {
		m.BacklogDue = append(m.BacklogDue, leaver.Crawl)
	}
	for id, c := range s.crawls.logged {
		if s.hasBacklog(c) && c.record.Collection == record.Id && c.state().Ended() && s.isSignedIn(c) == signedIn {
			if shown := s.crawls.backedUpHead(c); shown == nil || shown.BacklogMark == "" { // Workers are shown only backed-up heads.
				m.BacklogDue = append(m.BacklogDue, id)
			}
		}
	}
	return m, nil
}

// A BacklogChange replaces a backlog by one that also has some crawls.
type BacklogChange struct {
	DueBacklog
	After     *wire.Backlog
	Unlisted  bool                     // it does not have them after all
	Overflows map[string]*wire.Warning // by crawl
}

// ChangeBacklog does nothing if the backlog is no longer the one from before, as when an earlier try has landed.
// A crawl that has been moved meanwhile gets this backlog's mark, so its new collection takes it for unlisted.
func (s *Collections) ChangeBacklog(t *Tx, c BacklogChange) {
	if !s.stillHas(t, c.Collection) || !proto.Equal(backlogOf(s.byID[c.Collection.Id], c.SignedIn), c.Backlog) {
		return
	}
	if record := proto.CloneOf(s.byID[c.Collection.Id]); !proto.Equal(c.After, c.Backlog) {
		setBacklog(record, c.SignedIn, c.After)
		s.putCollection(t, record)
	}
	for _, ended := range c.Crawls {
		now := s.crawls.crawl(t, ended.ID)
		if now == nil || now.head.BacklogMark != "" {
			continue
		}
		head := copyHead(now.head)
		// A run that began before the list was doubted has trusted it, and has not searched the runs before it.
		if head.BacklogMark = markOf(c.Collection, c.After); c.Unlisted || now.record.Created < c.After.GetDoubtedAt() {
			head.BacklogMark = noBacklog
		} else if now.record.Created < c.After.GetLeftAt() {
			head.BacklogMark += noBacklog
		}
		if w := c.Overflows[ended.ID]; w != nil {
			head.Position = head.Position.Concluded(&wire.Conclusion{Warnings: []*wire.Warning{w}})
		}
		t.put(keyHead+ended.ID, head)
	}
}

// editBacklog changes a copy of a backlog. A transaction may call it once for each collection.
func (s *Collections) editBacklog(t *Tx, collection string, signedIn bool, edit func(*wire.Backlog)) {
	if s.byID[collection] == nil || !s.stillHas(t, s.byID[collection]) {
		return
	}
	record := proto.CloneOf(s.byID[collection])
	b := cmp.Or(backlogOf(record, signedIn), new(wire.Backlog))
	edit(b)
	setBacklog(record, signedIn, b)
	s.putCollection(t, record)
}

// DoubtBacklog says that a backlog may lack URLs that its collection lacks. The list stays, but no crawl has its
// new mark, so each watch's next run searches its earlier runs once, and warns.
func DoubtBacklog(b *wire.Backlog, now time.Time) { b.DoubtedAt = max(now.UnixNano(), b.DoubtedAt+1) }

// leaveBacklog is for a crawl that is deleted or moved out. URLs have left the backlog, or have never entered it, because the crawl had them.
// So the crawl becomes a leaver: it stays readable until the leader has listed its pages. No watch relies on an import, or on a crawl that is running.
// A collection that has had no watch takes nothing back, and so keeps no list of what its users have deleted.
func (s *Collections) leaveBacklog(t *Tx, c Crawl, collection string, signedIn, mayStay bool) (isLeaver bool) {
	if c.Spec.IsImport() {
		return false
	}
	s.editBacklog(t, collection, signedIn, func(b *wire.Backlog) {
		if !mayStay || !b.Watched || len(b.Leavers) == maxLeavers {
			DoubtBacklog(b, t.env.Now)
			return
		}
		b.LeftAt = max(t.env.Now.UnixNano(), b.LeftAt+1)
		if isLeaver = c.Record.Finished != 0; isLeaver {
			b.Leavers = append(b.Leavers, &wire.Leaver{Crawl: c.ID, Urls: c.Head.GetPosition().GetSaved()})
		}
	})
	return isLeaver
}

func isLeaver(c *wire.CollectionRecord, crawl string) bool {
	is := func(l *wire.Leaver) bool { return l.Crawl == crawl }
	return slices.ContainsFunc(c.GetBacklog().GetLeavers(), is) || slices.ContainsFunc(c.GetSignedInBacklog().GetLeavers(), is)
}

// moveBetweenBacklogs is for a crawl whose collection may change. The new collection's backlog lacks what the crawl has left unsaved.
func (s *Collections) moveBetweenBacklogs(t *Tx, c Crawl, to string) {
	if !c.Spec.IsImport() && to != c.Record.Collection {
		s.leaveBacklog(t, c, c.Record.Collection, c.IsSignedIn(), true)
		s.editBacklog(t, to, c.IsSignedIn(), func(b *wire.Backlog) { DoubtBacklog(b, t.env.Now) })
	}
}
