package rules

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Crawls has the crawls that are in the ledger. The Catalog knows of those that have left it.
// A crawl's record has its settings and its state. Its head has its holder, its fencing token and its counts.
// Between revisions, each crawl has both. Crawls tells the other parts of each change, so that their indexes stay in step.
type Crawls struct {
	byID   map[string]*crawlState
	parts  map[string]*crawlState // of divided crawls, by partition: see parts.go
	lists  sortedSets[listKey]    // of crawl ids
	logged map[string]*crawlState // crawls whose head names a log, or that have parts
	halted map[string]*crawlState // those of them that are not running
	news   News

	runningParts map[string]int // of running crawls: by tenant, and all under ""

	// What it needs.
	backup      *Backup
	footprints  *footprints
	keys        *keyIndex
	requests    *Requests
	accounts    *Accounts
	catalog     *Catalog
	collections *Collections
	queue       *Queue
	storage     *Storage
	webhooks    *Webhooks
	workers     *Workers
	checks      interface{ HasOwnDamage(id string) bool }
	schedules   interface {
		noteRunEnded(t *Tx, id string, record *wire.CrawlRecord, end *wire.Position)
	}
}

func (s *Crawls) init(all *State) {
	*s = Crawls{
		byID:   map[string]*crawlState{},
		parts:  map[string]*crawlState{},
		lists:  sortedSets[listKey]{},
		logged: map[string]*crawlState{}, halted: map[string]*crawlState{},
		runningParts: map[string]int{},

		backup: all.Backup, footprints: all.footprints, keys: all.keys, requests: all.Requests, accounts: all.Accounts,
		catalog: all.Catalog, checks: all.Checks, collections: all.Collections, queue: all.Queue, schedules: all.Schedules,
		storage: all.Storage, webhooks: all.Webhooks, workers: all.Workers,
	}
}

// The keys that Crawls owns, or what they begin with, and their values.
const (
	// Whatever writes a crawl's record also writes its head, so one condition,
	// on the head, covers both.
	keyCrawl = "crawl/" // + crawl: wire.CrawlRecord
	keyHead  = "head/"  // + partition: wire.Head
	keySeeds = "seeds/" // + crawl: wire.Seeds
	keySpec  = "spec/"  // + crawl: the spec of a record that has none; written only with that record
)

var crawlKinds = []kind{
	{
		prefix: keyCrawl, awaited: true, value: message[wire.CrawlRecord],
		spec: func(c *change) ([]byte, bool) {
			spec := as[wire.CrawlRecord](c).Spec
			return spec, len(spec) > 0
		},
		apply:  func(s *State, c *change) { s.Crawls.applyRecord(c) },
		alters: alteredByRecord,
	},
	{
		prefix: keyHead, value: message[wire.Head],
		apply: func(s *State, c *change) { s.Crawls.applyHead(c) },
	},
	{
		prefix: keySeeds, value: message[wire.Seeds],
		apply: func(s *State, c *change) {
			if seeds := as[wire.Seeds](c); seeds != nil {
				s.Crawls.setSeeds(s.Crawls.crawlEntry(c.name), seeds)
			}
		},
	},
	{
		prefix: keySpec,
		spec:   func(c *change) ([]byte, bool) { return c.Value, true },
		apply: func(s *State, c *change) {
			if c.Version > 0 {
				s.Crawls.setSpec(s.Crawls.crawlEntry(c.name), c.Value, c.spec)
			}
		},
	},
}

func (s *Crawls) crawlEntry(id string) *crawlState {
	c := s.byID[id]
	if c == nil {
		c = &crawlState{id: id, settings: new(settings)}
		s.byID[id] = c
	}
	return c
}

func (s *Crawls) setRecord(c *crawlState, record *wire.CrawlRecord, spec crawl.Spec) {
	if c.record != nil {
		s.editLists(c, (*sortedSet).remove)
	}
	s.footprints.countCrawl(c, -1)
	s.storage.countArchive(c, -1)
	s.countParts(c, -len(c.parts))
	c.record, c.spec = record, spec
	s.countParts(c, len(c.parts))
	s.storage.countArchive(c, +1)
	s.footprints.countCrawl(c, +1)
	if c.record != nil {
		s.editLists(c, (*sortedSet).add)
	}
	if c.state() == crawl.Running {
		s.queue.noteServed(record.Round)
	}
	s.queue.wakeIfWaiting()
	s.indexLog(c)
	for _, p := range c.partitions() {
		if c.state() != crawl.Running && c.state() != crawl.Finished { // whose last head may follow
			p.recovery = nil
		}
		s.workers.wakeHolder(p.head.GetHolder())
		s.workers.indexOrphan(p)
	}
	s.forgetIfGone(c)
}

// setSpec may come before the record of the same revision, or after it.
func (s *Crawls) setSpec(c *crawlState, encoded []byte, spec crawl.Spec) {
	c.specApart = encoded
	if c.record == nil {
		c.spec = spec
		return
	}
	record := proto.CloneOf(c.record)
	record.Spec = encoded
	s.setRecord(c, record, spec)
}

// editLists adds a crawl to, or removes it from, every set to which its record belongs.
func (s *Crawls) editLists(c *crawlState, edit func(*sortedSet, string)) {
	for _, tenant := range []string{"", c.record.Tenant} {
		s.lists.edit(listKey{tenant, ""}, c.id, edit)
		s.lists.edit(listKey{tenant, c.state()}, c.id, edit)
	}
	s.queue.indexCrawl(c, edit)
	s.collections.indexCrawl(c, edit)
	s.catalog.indexCrawl(c, edit)
}

// forgetIfGone drops the entry of a crawl whose record and heads have all been deleted.
func (s *Crawls) forgetIfGone(c *crawlState) {
	if c.record == nil && c.head == nil && len(c.parts) == 0 {
		delete(s.byID, c.id)
	}
}

func (s *Crawls) setHead(c *crawlState, head *wire.Head) {
	old := c.head
	s.storage.countArchive(c.whole(), -1)
	c.head = head
	s.storage.countArchive(c.whole(), +1)
	if !c.isPart() {
		s.catalog.indexNeeds(c.id, old, head)
		s.storage.countUnsealed(old, head)
	} else if head == nil {
		s.forgetPart(c)
	}
	s.indexLog(c.whole())
	sameHolding := old != nil && head != nil && old.Holder == head.Holder && old.Token == head.Token
	if sameHolding && isGiant(old) == isGiant(head) {
		return // an ordinary commit
	}
	c.loss = nil
	s.workers.moveHolding(c, old)
	s.forgetIfGone(c.whole())
}

// IDsFrom returns the first n crawls in the ledger from an id on.
func (s *Crawls) IDsFrom(from string, n int) []string {
	ids := s.lists[listKey{}]
	first, _ := slices.BinarySearch(ids, from)
	return slices.Clone(ids[first:min(len(ids), first+n)])
}

func (s *Crawls) setSeeds(c *crawlState, seeds *wire.Seeds) {
	s.footprints.countCrawl(c, -1)
	c.seeds = seeds.Urls
	s.footprints.countCrawl(c, +1)
}

// Holder says where a partition's holder listens, and its token. The address is empty if there is no holder.
func (s *Crawls) Holder(id string) (address string, token int64) {
	h := s.Holding(id)
	return h.Address, h.Token
}

// Has reports whether a crawl is in the ledger.
func (s *Crawls) Has(id string) bool { return s.byID[id] != nil }

// count returns how many of a tenant's crawls, or of all, are in a state.
func (s *Crawls) count(tenant string, state crawl.State) int {
	return len(s.lists[listKey{tenant, state}])
}

// boundSpec returns a crawl's whole spec as its tenant's bounds now allow it, or did when it ended.
func (s *Crawls) boundSpec(c *crawlState) crawl.Spec {
	spec := c.spec
	if !c.state().Ended() {
		spec = withinBounds(spec, s.accounts.tenants[c.record.Tenant].GetLimits())
	}
	spec.Seeds = c.seeds
	return spec
}

// keepBounds writes into the record of a crawl that ends how its tenant's bounds have changed its spec, if they have.
func (s *Crawls) keepBounds(t *Tx, id string, record *wire.CrawlRecord) {
	if c := s.byID[id]; c != nil && checkBounds(c.spec, s.accounts.tenants[record.Tenant].GetLimits()) != nil {
		record.Spec = encodeSpec(s.boundSpec(c))
	}
}

// owner returns the tenant that pays for a crawl, or nil if it is the operator's.
func (s *Crawls) owner(c *crawlState) *wire.Owner {
	record := s.accounts.tenants[c.record.Tenant]
	if record == nil {
		return nil
	}
	return &wire.Owner{Tenant: c.record.Tenant, TotalWeight: int32(record.Limits.GetTotalWeight())}
}

// TenantOf returns a crawl's tenant and its limit on connections. A crawl that is no longer known gets the lowest limit.
func (s *Crawls) TenantOf(id string) (tenant string, maxConnections int) {
	c := s.anyPartition(id)
	if c == nil {
		return "", 1
	}
	tenant = c.record.GetTenant()
	return tenant, int(s.accounts.tenants[tenant].GetLimits().GetMaxConnections())
}

// crawl returns a crawl on which the decision now depends, or nil.
func (s *Crawls) crawl(t *Tx, id string) *crawlState {
	t.depend(keyHead + id)
	return s.byID[id]
}

// putCrawl writes a crawl's record, under a new version, its head, and whatever follows from a new state. The record must be a copy.
func (s *Crawls) putCrawl(t *Tx, id string, record *wire.CrawlRecord, head *wire.Head) {
	record.Version++
	if crawl.State(record.State).Ended() {
		s.keepBounds(t, id, record)
	}
	head = s.withholdWithList(t, id, record, unconcluded(record, head))
	s.putRecord(t, id, record)
	t.put(keyHead+id, head)
	old := s.byID[id]
	var known crawl.State
	if old != nil {
		known = old.state()
		s.collections.noteEnd(t, old, record, head)
	}
	if known == crawl.Finished && record.State != string(known) {
		known = s.takeFinishBack(t, old, record)
	}
	if record.State != string(known) {
		s.webhooks.putEvent(t, id, record)
	}
	if old != nil && len(old.record.Orders) > 0 && old.record.Orders[0] != record.Orders[0] {
		s.requests.noteRequest(t, olderChange(id, old.record.Orders[0]), record.Tenant, CrawlIDPrefix(t.env.Now))
	}
	if record.Schedule != "" && crawl.State(record.State).Ended() {
		s.schedules.noteRunEnded(t, id, record, head.Position)
	}
}

// putRecord keeps a spec that is or was large under a key of its own, which a change of state does not write.
func (s *Crawls) putRecord(t *Tx, id string, record *wire.CrawlRecord) {
	if apart := t.stamps[keySpec+id].version > 0; apart || len(record.Spec) > maxInlineSpecBytes {
		if !apart || !bytes.Equal(record.Spec, s.byID[id].specApart) {
			t.putBytes(keySpec+id, record.Spec)
		}
		defer func(spec []byte) { record.Spec = spec }(record.Spec)
		record.Spec = nil
	}
	t.put(keyCrawl+id, record)
}

// applyRecord takes a change of a crawl's record.
func (s *Crawls) applyRecord(c *change) {
	if c.Version == 0 {
		s.catalog.noteLeaving(c.name)
	}
	entry, record := s.crawlEntry(c.name), as[wire.CrawlRecord](c)
	s.backup.noteRecord(c.name, entry.state(), record, c.Revision)
	if record != nil && len(record.Spec) == 0 {
		record.Spec, c.spec = entry.specApart, entry.spec
	}
	s.setRecord(entry, record, c.spec)
}

// applyHead takes a change of a partition's head.
func (s *Crawls) applyHead(c *change) {
	if c.Version == 0 {
		s.catalog.noteLeaving(c.name)
	}
	entry, head := s.partitionEntry(c.name), as[wire.Head](c)
	s.noteHead(c.now, entry, head)
	s.backup.rememberHead(entry, head, c.Revision)
	s.storage.noteTrail(c.name, entry.head, head)
	s.setHead(entry, head)
}

// alteredByRecord says which reads show a write of a crawl's record.
func alteredByRecord(s *State, w write) Shown {
	record := written(w, new(wire.CrawlRecord))
	var old *wire.CrawlRecord
	if c := s.Crawls.byID[w.name]; c != nil {
		old = c.record
	} else if w.Delete { // The crawl has retired. Its deletion has a note of its own, which names its tenant.
		return Shown{}
	}
	altered := shownOf(cmp.Or(record.Tenant, old.GetTenant()), Subject{TopicCrawls, w.name})
	if old == nil {
		altered.Subjects = append(altered.Subjects, Subject{TopicSubmissions, w.name})
	} else if !w.Delete && !bytes.Equal(record.Spec, old.Spec) {
		altered.Subjects = append(altered.Subjects, Subject{TopicNames, ""})
	}
	for _, id := range slices.Compact([]string{record.Collection, old.GetCollection()}) {
		if in := s.Collections.byID[id]; in != nil {
			altered.Subjects = append(altered.Subjects, Subject{TopicCollections, in.Name})
		}
	}
	return altered
}

// listKey selects crawls. An empty field matches all.
type listKey struct {
	tenant string
	state  crawl.State
}

// settings are what all partitions of a crawl share.
type settings struct {
	record *wire.CrawlRecord
	spec   crawl.Spec // the record's, decoded
	seeds  []string

	specApart []byte // the value of its keySpec, if it has one. The record here has the spec all the same
}

// A crawlState is a crawl, or a part of a divided one.
type crawlState struct {
	id string // of its partition
	*settings
	head  *wire.Head
	heads []pastHead // see rememberHead

	root  *crawlState   // of a part
	parts []*crawlState // of a root, in the order of their numbers

	recovery    *Recovery // from the loss of its holder until its next saved page
	frozenUntil time.Time // see FrozenUntil
	seized      time.Time // see Seized
	orphaned    int64     // the count of pulses when it last became an orphan
	loss        *Loss     // of the holder that its head still names
}

func (c *crawlState) state() crawl.State { return crawl.State(c.record.GetState()) }

func (s *Crawls) indexLog(c *crawlState) {
	delete(s.halted, c.id)
	if !c.hasLog() && len(c.parts) == 0 {
		delete(s.logged, c.id)
	} else if s.logged[c.id] = c; c.state() != crawl.Running {
		s.halted[c.id] = c
	}
}

func (c *crawlState) hasLog() bool { return len(c.head.GetPosition().GetLog()) > 0 }

// queueKey sorts as the crawl's place in the queue, and ends in its id.
func (c *crawlState) queueKey() string {
	return fmt.Sprintf("%016x%016x%s", c.record.Round, c.record.Queued, c.id)
}

// maxInlineSpecBytes is far above a spec without patterns or headers.
const maxInlineSpecBytes = 4 << 10

// copyHead returns a head that may be changed. It shares its position, losses and gaps.
func copyHead(h *wire.Head) *wire.Head {
	head := &wire.Head{
		Partition: h.Partition, Holder: h.Holder, Token: h.Token, Position: h.Position,
		SealedBytes: h.SealedBytes, SealedSpans: h.SealedSpans, SettledSequence: h.SettledSequence, Losses: h.Losses, Gaps: h.Gaps, Slow: h.Slow,
		Standby: h.Standby, Copies: h.Copies, HeldSince: h.HeldSince, Unconcluded: h.Unconcluded, Counters: h.Counters,
		BacklogMark: h.BacklogMark, Divided: h.Divided, Buckets: h.Buckets, PartTokens: h.PartTokens, Formers: h.Formers, Periods: h.Periods,
		Abandoned: h.Abandoned,
	}
	head.ProtoReflect().SetUnknown(h.ProtoReflect().GetUnknown()) // in case a newer release has not raised wire.Format
	return head
}
