package rules

// This file applies the ledger's changes to a State, and keeps its indexes in step.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// PrepareLoad implements kv.State.
func (s *State) PrepareLoad(entries []kv.Entry, revision int64) (func(time.Time), error) {
	changes, err := decode(entries)
	return func(now time.Time) {
		s.wakeAll()
		*s = *NewState(s.config)
		s.apply(now, changes)
		s.revision, s.loaded = revision, revision
		s.config.Retirements.Loaded(s.retired.GetNewest())
		s.witness.noteChange(now, revision) // deletions leave no trace in a snapshot
		if s.witness.record.GetEpoch() > 1 {
			s.noteConvening(now)
		}
	}, err
}

// PrepareChange implements kv.State.
func (s *State) PrepareChange(entries []kv.Entry) (func(time.Time), error) {
	changes, err := decode(entries)
	return func(now time.Time) { s.apply(now, changes) }, err
}

// apply moves the state past whole revisions. Their keys may come in any order.
func (s *State) apply(now time.Time, changes []change) {
	leasesChanged := false
	for i := range changes {
		c := &changes[i]
		s.revision = max(s.revision, c.Revision)
		old, digest := s.stamps[c.Key], kv.KeyDigest([]byte(c.Key))
		if c.Version == 0 {
			delete(s.stamps, c.Key)
		} else {
			s.stamps[c.Key] = stamp{c.Revision, c.Version, int64(len(c.Key) + len(c.Value))}
		}
		s.bytes += s.stamps[c.Key].bytes - old.bytes
		s.marks += kv.Mark(digest, s.stamps[c.Key].revision) - kv.Mark(digest, old.revision)
		if Durable(c.Key) {
			s.witness.noteChange(now, c.Revision)
		}
		s.applyOne(now, c)
		leasesChanged = leasesChanged || c.kind == keyLease
	}
	if leasesChanged {
		s.recountWorkers()
	}
}

func (s *State) applyOne(now time.Time, c *change) {
	if c.Version == 0 && (c.kind == keyCrawl || c.kind == keyHead) {
		s.noteLeaving(c.name)
	}
	switch c.kind {
	case keyRenewal:
		if l := s.leases[c.name]; l != nil {
			wasNew := l.isNew()
			if l.hear(now, s.stamps[keyPulse].version); wasNew && !l.isNew() {
				s.orphansChanged.Fire()
			}
		}
	case keyHead:
		entry := s.crawlEntry(c.name)
		s.noteHead(now, entry, as[wire.Head](c))
		entry.rememberHead(as[wire.Head](c), c.Revision, s.witness.revision())
		s.trail.note(c.name, entry.head, as[wire.Head](c))
		s.setHead(entry, as[wire.Head](c))
	case keyCrawl:
		entry := s.crawlEntry(c.name)
		s.witness.noteRecord(c.name, entry.state(), as[wire.CrawlRecord](c), c.Revision)
		if record := as[wire.CrawlRecord](c); record != nil && len(record.Spec) == 0 {
			record.Spec, c.spec = entry.specApart, entry.spec
		}
		s.setRecord(entry, as[wire.CrawlRecord](c), c.spec)
	case keySpec:
		if c.Version > 0 {
			s.setSpec(s.crawlEntry(c.name), c.Value, c.spec)
		}
	case keySeeds:
		if seeds := as[wire.Seeds](c); seeds != nil {
			s.setSeeds(s.crawlEntry(c.name), seeds)
		}
	case keySeedList:
		s.setSeedList(c.name, as[wire.SeedListRecord](c))
	case keySchedule, keyRuns:
		s.schedules.apply(c)
	case keyCollection:
		s.setCollection(c.name, as[wire.CollectionRecord](c))
	case keyTable, keyMember:
		s.applyToIndex(c)
	case keyExternalSource:
		s.setExternalSource(c.name, as[wire.ExternalSource](c))
	case keyLabel:
		s.setLabel(c.name, as[wire.Label](c))
	case keyWebhooks:
		s.webhooks.setWebhooks(c.name, as[wire.Webhooks](c))
	case keyWebhookStatus:
		setOrDelete(s.webhooks.statuses, c.name, as[wire.WebhookStatus](c))
	case keyBacklog:
		s.setBatch(c.name, as[wire.EventBatch](c))
	case keyEvent:
		s.applyEvent(c.name, as[wire.Event](c))
	case keyFile:
		s.setFile(c.Key, as[wire.SealedFile](c))
	case keyLease:
		s.setLease(now, c.name, c.Revision, as[wire.LeaseRecord](c))
	case keyTenant:
		s.setTenant(c.name, as[wire.TenantRecord](c))
	case keyToken:
		s.tokens.setNamed(c.name, as[wire.TokenRecord](c))
	case keyRequest:
		s.setRequest(c.name, as[wire.RequestRecord](c))
	case keyCatalog:
		s.catalog.root = as[wire.Catalog](c)
	case keyHost:
		setOrDelete(s.hosts, c.name, as[wire.HostRecord](c))
		s.hostsChanged.Fire()
	case keyBlock:
		s.setBlock(c.name, as[wire.Block](c))
	case keyPatrol, keyFindings, keyVerification, keyReplica, keyDebt:
		s.fixity.apply(c)
	case keyDamage:
		setOrDelete(s.damage, c.name, as[wire.Damage](c))
	case keyNote:
		setOrDelete(s.notes, c.name, as[wire.HostNote](c))
	case keyInventory:
		delete(s.inventory, c.name)
		if c.Version > 0 {
			s.inventory[c.name] = c.Value
		}
	case keyEnded:
		s.setEnded(now, c)
	case keyRetry:
		s.setRetiredRetry(c.name, as[wire.RetiredRetry](c))
	case keyKept:
		s.setKept(c.name, as[wire.KeptCrawl](c))
	case keyKeyring:
		s.keyring = as[wire.Keyring](c)
	case keyRetired:
		s.retired = as[wire.Retirement](c)
	case keyRetiredBytes:
		s.setRetiredBytes(c.name, as[wire.RetiredBytes](c))
	case keyDeleted:
		s.setDeletion(c.name, as[wire.Deletion](c))
		s.config.Retirements.Deleted(c.name)
	case keyLeader:
		s.leader = as[wire.LeaderRecord](c)
	case WitnessKey:
		if len(s.witness.stopping) > 0 && len(s.queues[""]) > 0 {
			s.roomChanged.Fire()
		}
		unwitnessed := len(s.UnwitnessedLeases())
		if s.witness.advance(now, as[wire.WitnessRecord](c)); len(s.UnwitnessedLeases()) != unwitnessed {
			s.leasesChanged.Fire()
		}
		s.wakeForCounters()
	case keyUnconfirmed:
		s.changeNotes.apply(c)
	case keyErasures:
		s.erasures = as[wire.ErasureCheck](c)
	case keyWatched:
		s.watched = as[wire.Watched](c)
	case keyGenerations:
		s.generations = as[wire.Generations](c)
		s.dropStaleTrail()
	}
}

// as returns a change's message, or nil for a deletion.
func as[T any](c *change) *T {
	m, _ := any(c.message).(*T)
	return m
}

func setOrDelete[T any](m map[string]*T, name string, value *T) {
	if value == nil {
		delete(m, name)
	} else {
		m[name] = value
	}
}

func (s *State) crawlEntry(id string) *crawlState {
	c := s.crawls[id]
	if c == nil {
		c = &crawlState{id: id}
		s.crawls[id] = c
	}
	return c
}

func (s *State) setRecord(c *crawlState, record *wire.CrawlRecord, spec crawl.Spec) {
	if c.record != nil {
		s.editLists(c, (*sortedSet).remove)
	}
	s.countFootprint(c, -1)
	s.countArchive(c, -1)
	c.record, c.spec = record, spec
	s.countArchive(c, +1)
	s.countFootprint(c, +1)
	if c.record != nil {
		s.editLists(c, (*sortedSet).add)
	}
	if c.state() == crawl.Running {
		s.round = max(s.round, record.Round)
	} else if c.state() != crawl.Finished { // whose last head may follow
		c.recovery = nil
	}
	if len(s.queues[""]) > 0 {
		s.roomChanged.Fire()
	}
	s.wakeHolder(c.head.GetHolder())
	s.indexOrphan(c)
}

// setSpec may come before the record of the same revision, or after it.
func (s *State) setSpec(c *crawlState, encoded []byte, spec crawl.Spec) {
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
func (s *State) editLists(c *crawlState, edit func(*sortedSet, string)) {
	if base := c.spec.Base(); base != "" {
		s.dependents.edit(base, c.id, edit)
	}
	if c.record.Collection != "" && !c.state().Ended() {
		s.collections.unended.edit(c.record.Collection, c.id, edit)
	}
	if c.spec.ReadsCollection() && !c.state().Ended() {
		s.catalog.readers.edit(c.record.Tenant, c.id, edit)
	}
	for _, retried := range c.spec.Retry.Of {
		s.retries.inLedger.edit(retried, c.id, edit)
	}
	for _, tenant := range []string{"", c.record.Tenant} {
		s.lists.edit(listKey{tenant, ""}, c.id, edit)
		s.lists.edit(listKey{tenant, c.state()}, c.id, edit)
		if c.state() == crawl.Queued {
			s.queues.edit(tenant, c.queueKey(), edit)
		}
	}
}

func (s *State) setHead(c *crawlState, head *wire.Head) {
	old := c.head
	s.countArchive(c, -1)
	c.head = head
	s.countArchive(c, +1)
	s.indexNeeds(c.id, old, head)
	s.unsealed += unsealedBytes(head) - unsealedBytes(old)
	if len(head.GetPosition().GetLog()) > 0 {
		s.logged[c.id] = c
	} else {
		delete(s.logged, c.id)
	}
	sameHolding := old != nil && head != nil && old.Holder == head.Holder && old.Token == head.Token
	if sameHolding && isGiant(old) == isGiant(head) {
		return // an ordinary commit
	}
	c.loss = nil
	if h := s.holdings[old.GetHolder()]; h != nil {
		delete(h.crawls, c.id)
		if len(s.orphans) > 0 { // They may be waiting for room.
			s.orphansChanged.Fire()
		}
		if isGiant(old) {
			h.giants--
		}
		if len(h.crawls) == 0 {
			delete(s.holdings, old.Holder)
		}
	}
	if holder := head.GetHolder(); holder != "" {
		if s.holdings[holder] == nil {
			s.holdings[holder] = &holding{crawls: map[string]*crawlState{}}
		}
		s.holdings[holder].crawls[c.id] = c
		if isGiant(head) {
			s.holdings[holder].giants++
		}
	}
	s.wakeHolder(old.GetHolder())
	s.wakeHolder(head.GetHolder())
	s.indexOrphan(c)
}

func (s *State) wakeHolder(lease string) {
	if l := s.leases[lease]; l != nil {
		l.assigned.Fire()
	}
}

// indexOrphan notes whether a crawl is an orphan, and forgets one that was deleted.
func (s *State) indexOrphan(c *crawlState) {
	orphan := c.wantsHolder()
	if holder := c.head.GetHolder(); holder != "" {
		orphan = s.leases[holder] == nil || s.leases[holder].Barred
	}
	if orphan && c.head != nil {
		s.orphans[c.id] = true
		s.orphansChanged.Fire()
	} else {
		delete(s.orphans, c.id)
	}
	if c.record == nil && c.head == nil {
		delete(s.crawls, c.id)
	}
}

func (s *State) setLease(now time.Time, id string, revision int64, record *wire.LeaseRecord) {
	s.wakeHolder(id)
	switch l := s.leases[id]; {
	case record == nil:
		if l != nil {
			s.noteLoss(now, l)
		}
		delete(s.leases, id)
	case l == nil:
		s.leases[id] = &leaseState{LeaseRecord: record, begun: revision, strainedAt: revision, starvedAt: revision, heard: now, joined: now}
	default:
		if record.Lease.Strained != l.Lease.Strained {
			l.strainedAt = revision
		}
		if record.Lease.Starved != l.Lease.Starved {
			l.starvedAt = revision
		}
		l.LeaseRecord = record
	}
	for _, c := range s.held(id) {
		s.indexOrphan(c)
	}
}

// recountWorkers is called after leases have come, gone or changed.
func (s *State) recountWorkers() {
	all := slices.SortedFunc(maps.Values(s.leases), func(a, b *leaseState) int {
		if byName := strings.Compare(a.Lease.Name, b.Lease.Name); byName != 0 {
			return byName
		}
		return cmp.Or(cmp.Compare(b.Serial, a.Serial), strings.Compare(a.Lease.Id, b.Lease.Id))
	})
	s.workers, s.slots, s.room, s.mostHeld = s.workers[:0], 0, 0, 0
	for i, l := range all {
		l.replaced = i > 0 && all[i-1].Lease.Name == l.Lease.Name
		if !l.replaced {
			s.workers = append(s.workers, l)
		}
		if l.usable() {
			s.slots += int(l.Lease.Slots)
			s.room += roomOf(l.Lease)
			s.mostHeld += mostHeldBy(l.Lease)
		}
	}
	s.leasesChanged.Fire()
	s.orphansChanged.Fire()
	s.roomChanged.Fire()
}

func (s *State) setTenant(name string, record *wire.TenantRecord) {
	old, oldToken := s.tenants[name], s.ownToken(name)
	setOrDelete(s.tenants, name, record)
	s.tokens.replace(oldToken, s.ownToken(name))
	if old.GetVersion() != record.GetVersion() {
		for _, id := range s.lists[listKey{name, crawl.Running}] {
			s.wakeHolder(s.crawls[id].head.GetHolder())
		}
		s.roomChanged.Fire()
	}
}

// setFile copies the crawl's list, which downloads may be reading.
func (s *State) setFile(key string, file *wire.SealedFile) {
	id, _, _ := strings.Cut(key[len(keyFile):], "/")
	files := slices.Clone(s.files[id])
	i, found := slices.BinarySearchFunc(files, key, func(f *wire.SealedFile, key string) int {
		return strings.Compare(fileKey(id, f.Start), key)
	})
	if found {
		files = slices.Delete(files, i, i+1)
	}
	if file != nil {
		files = slices.Insert(files, i, file)
	}
	s.files[id] = files
	if len(files) == 0 {
		delete(s.files, id)
	}
}

// wakeAll wakes everyone who waits for any change, before the state is loaded afresh.
func (s *State) wakeAll() {
	for _, l := range s.leases {
		l.assigned.Fire()
	}
	for _, changed := range []*wait.Broadcast{&s.leasesChanged, &s.hostsChanged, &s.orphansChanged, &s.roomChanged} {
		changed.Fire()
	}
}
