package rules

// This file has the rules for the backlogs of collections: see package archive/backlogs. A collection's record names its two lists,
// so they are charged and deleted with the collection, and a restored ledger has lists and marks that agree.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// noBacklog marks a crawl whose unsaved URLs could not be stored. It is no backlog's mark, so the next run searches the crawl's pages.
const noBacklog = "-"

// maxLeavers bounds those that a backlog notes between two crawls. A further one reopens only the claims that name no crawl.
const maxLeavers = 1024

// maxArrivals bounds the ended crawls that a backlog knows to have been moved in. It keeps the latest.
const maxArrivals = 128

// CollectionsPrefix begins the names of all tables and backlogs.
const CollectionsPrefix = "collections/"

// BacklogObject returns the object that has a backlog which is named like a table.
func BacklogObject(name string) string { return name + ".backlog" }

// ClaimsObject is BacklogObject for a backlog's claims.
func ClaimsObject(name string) string { return name + ".claims" }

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
func markOf(c *wire.CollectionRecord, b *wire.Backlog) string {
	return fmt.Sprintf("%s/%d", c.Id, b.GetDoubtedAt())
}

// listsOf returns a collection's backlogs and their claims, as far as they are not empty.
func listsOf(c *wire.CollectionRecord) []*wire.Ref {
	plain, signedIn := backlogOf(c, false), backlogOf(c, true)
	lists := []*wire.Ref{plain.GetList(), plain.GetClaims(), signedIn.GetList(), signedIn.GetClaims()}
	return slices.DeleteFunc(lists, func(list *wire.Ref) bool { return list == nil })
}

func backlogBytes(c *wire.CollectionRecord) (bytes int64) {
	for _, list := range listsOf(c) {
		bytes += list.Length
	}
	return bytes
}

// BacklogLists returns those of all collections.
func (s *Collections) BacklogLists() (lists []*wire.Ref) {
	for _, c := range s.byID {
		lists = append(lists, listsOf(c)...)
	}
	return lists
}

// hasBacklog reports whether a crawl's unsaved URLs go into a backlog when it ends.
func (s *Collections) hasBacklog(c *crawlState) bool {
	return c.hasLog() && c.record != nil && s.byID[c.record.Collection] != nil && !c.spec.IsImport()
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

// A DueBacklog is a backlog, and the ended crawls that it lacks, the earliest first.
type DueBacklog struct {
	Collection *wire.CollectionRecord
	SignedIn   bool
	Backlog    *wire.Backlog
	Crawls     []Crawl
}

// DueBacklogs returns the backlogs that lack crawls, the one that has waited longest first.
// A cancelled crawl waits until its links are counted, unless it has been deleted.
func (s *Collections) DueBacklogs() (due []DueBacklog) {
	var ended []*crawlState
	for id, c := range s.crawls.halted {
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
	m := &wire.CollectionManifest{Backlog: b.GetList(), BacklogMark: markOf(record, b), Claims: b.GetClaims(), Leavers: b.GetLeavers(), Arrivals: b.GetArrivals()}
	for id, c := range s.crawls.halted {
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
	Partial   map[string]bool          // by crawl: it may lack some of what that has found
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
		// A cancel leaves links in a divided crawl's mail, and pages that its root has not adopted. No frontier has those.
		inTransit := now.isDivided() && now.state() == crawl.Cancelled
		switch {
		case c.Partial[ended.ID]:
			head.BacklogMark = wire.PartlyListed
		case c.Unlisted, inTransit, now.record.Created < c.After.GetDoubtedAt():
			head.BacklogMark = noBacklog
		default:
			head.BacklogMark = markOf(c.Collection, c.After)
		}
		if w := c.Overflows[ended.ID]; w != nil {
			head.Position = head.Position.Concluded(&wire.Conclusion{Warnings: []*wire.Warning{w}})
		}
		t.put(keyHead+ended.ID, head)
	}
}

// doubtBacklog says that a collection's backlog may lack URLs that the collection lacks. The list stays, but no crawl has its
// new mark, so each watch's next run searches its earlier runs once. The claims on the crawls that leave are reopened.
// The arrival is "" unless an ended crawl is moved in. A transaction may call it once for each collection.
func (s *Collections) doubtBacklog(t *Tx, collection string, signedIn bool, arrival string, leavers ...string) {
	if s.byID[collection] == nil || !s.stillHas(t, s.byID[collection]) {
		return
	}
	record := proto.CloneOf(s.byID[collection])
	b := cmp.Or(backlogOf(record, signedIn), new(wire.Backlog))
	if b.DoubtedAt = max(t.env.Now.UnixNano(), b.DoubtedAt+1); b.List != nil || b.Claims != nil {
		b.Leavers = append(b.Leavers, leavers[:min(len(leavers), maxLeavers-len(b.Leavers))]...)
	}
	for _, id := range leavers {
		delete(b.Arrivals, id)
	}
	if arrival != "" {
		noteArrival(b, arrival)
	}
	setBacklog(record, signedIn, b)
	s.putCollection(t, record)
}

func noteArrival(b *wire.Backlog, id string) {
	if b.Arrivals == nil {
		b.Arrivals = map[string]int64{}
	}
	if b.Arrivals[id] = b.DoubtedAt; len(b.Arrivals) > maxArrivals {
		delete(b.Arrivals, slices.MinFunc(slices.Sorted(maps.Keys(b.Arrivals)), func(x, y string) int { return cmp.Compare(b.Arrivals[x], b.Arrivals[y]) }))
	}
}

// moveBetweenBacklogs is for a crawl whose collection may change. The old collection then lacks the crawl's pages, and
// the new collection's backlog lacks what the crawl has left unsaved. No watch relies on an import.
func (s *Collections) moveBetweenBacklogs(t *Tx, c Crawl, to string) {
	if !c.Spec.IsImport() && to != c.Record.Collection {
		arrival := c.ID
		if !crawl.State(c.Record.State).Ended() { // Its URLs will go into the new backlog when it ends.
			arrival = ""
		}
		signedIn := c.IsSignedIn() || s.catalog.markOf(c).GetSecret() // The record of a pruned run no longer says.
		s.doubtBacklog(t, c.Record.Collection, signedIn, "", append([]string{c.ID}, s.catalog.Retries(c.ID)...)...)
		s.doubtBacklog(t, to, signedIn, arrival)
	}
}
