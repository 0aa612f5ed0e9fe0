package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// state is the whole ledger at one revision, decoded and indexed. The messages
// in it are replaced but never changed, so they may be used outside the lock.
type state struct {
	revision int64
	loaded   int64            // the revision since which it has followed every change
	stamps   map[string]stamp // of every key

	crawls      map[string]*crawlState
	files       map[string][]*wire.SealedFile // by crawl, in order
	requests    map[string]*wire.RequestRecord
	tenants     map[string]*wire.TenantRecord
	hosts       map[string]*wire.HostRecord
	notes       map[string]*wire.HostNote
	inventory   map[string][]byte // its parts, by name
	leases      map[string]*leaseState
	ended       map[string]time.Time // when this mirror learned of each lease's end
	lastLeave   time.Time            // the latest of those
	leader      *wire.LeaderRecord
	generations *wire.Generations
	retired     *wire.Retirement
	deleted     map[string]*wire.Deletion
	recall      *recall

	// Indexes, so that no call and no change costs time for every crawl.
	tokens   map[string]string      // a token's hash to its tenant
	lists    sortedSets[listKey]    // of crawl ids
	queues   sortedSets[string]     // of queue keys: by tenant, and all under ""
	round    int64                  // the latest that the queue has served
	holdings map[string]*holding    // by lease, which may have ended
	strays   map[string]bool        // crawls whose holder the leader must change
	logged   map[string]*crawlState // crawls whose head names a log
	roster   []*leaseState          // the newest lease of each worker's name, by name
	slots    int                    // of the roster's usable leases

	tenantBytes map[string]int // see weigh
	news        News

	leasesChanged, hostsChanged, straysChanged, roomChanged broadcast
}

type stamp struct{ revision, version int64 }

// listKey selects crawls. An empty field matches all.
type listKey struct {
	tenant string
	state  crawl.State
}

// wider returns the keys of all the lists that hold a crawl of this tenant and state.
func (k listKey) wider() [4]listKey {
	return [4]listKey{k, {k.tenant, ""}, {"", k.state}, {}}
}

type crawlState struct {
	id     string
	record *wire.CrawlRecord
	spec   crawl.Spec // the record's, decoded
	seeds  []string
	head   *wire.Head

	recovery *Recovery    // from the loss of its holder until its next saved page
	verdict  *wire.Losses // on the loss of the holder that its head still names
}

func (c *crawlState) state() crawl.State { return crawl.State(c.record.GetState()) }

// queueKey sorts as the crawl's place in the queue, and ends in its id.
func (c *crawlState) queueKey() string {
	return fmt.Sprintf("%016x%016x%s", c.record.Round, c.record.Queued, c.id)
}

func (s *state) crawlInQueue(key string) *crawlState { return s.crawls[key[32:]] }

type leaseState struct {
	*wire.LeaseRecord
	heard    time.Time // when this mirror saw the last renewal, which is after it was sent
	replaced bool      // a newer lease has its name, so its process has probably died
	assigned broadcast // its assignments changed
}

func (l *leaseState) usable() bool { return !l.Lease.Draining && !l.Barred && !l.replaced }

// holding is the partitions whose heads name one lease.
type holding struct {
	crawls map[string]*crawlState
	giants int
}

func newState(recallBytes int64) *state {
	return &state{
		recall:      newRecall(recallBytes),
		stamps:      map[string]stamp{},
		crawls:      map[string]*crawlState{},
		files:       map[string][]*wire.SealedFile{},
		requests:    map[string]*wire.RequestRecord{},
		tenants:     map[string]*wire.TenantRecord{},
		hosts:       map[string]*wire.HostRecord{},
		notes:       map[string]*wire.HostNote{},
		inventory:   map[string][]byte{},
		leases:      map[string]*leaseState{},
		ended:       map[string]time.Time{},
		deleted:     map[string]*wire.Deletion{},
		tokens:      map[string]string{},
		lists:       sortedSets[listKey]{},
		queues:      sortedSets[string]{},
		holdings:    map[string]*holding{},
		tenantBytes: map[string]int{},
		strays:      map[string]bool{},
		logged:      map[string]*crawlState{},

		leasesChanged: newBroadcast(), hostsChanged: newBroadcast(), straysChanged: newBroadcast(), roomChanged: newBroadcast(),
	}
}

// apply moves the state past whole revisions. Their keys may come in any order.
func (s *state) apply(now time.Time, changes []change) {
	leasesChanged := false
	for i := range changes {
		c := &changes[i]
		s.revision = max(s.revision, c.Revision)
		if c.Version == 0 {
			delete(s.stamps, c.Key)
		} else {
			s.stamps[c.Key] = stamp{c.Revision, c.Version}
		}
		s.applyOne(now, c)
		leasesChanged = leasesChanged || c.kind == keyLease
	}
	if leasesChanged {
		s.callRoster()
	}
}

func (s *state) applyOne(now time.Time, c *change) {
	if c.Version == 0 && (c.kind == keyCrawl || c.kind == keyHead) {
		s.noteLeaving(c.name)
	}
	switch c.kind {
	case keyRenewal:
		if l := s.leases[c.name]; l != nil {
			l.heard = now
		}
	case keyHead:
		entry := s.crawlEntry(c.name)
		s.noteHead(now, entry, as[wire.Head](c))
		s.setHead(entry, as[wire.Head](c))
	case keyCrawl:
		s.setRecord(s.crawlEntry(c.name), as[wire.CrawlRecord](c), c.spec)
	case keySeeds:
		if seeds := as[wire.Seeds](c); seeds != nil {
			s.setSeeds(s.crawlEntry(c.name), seeds)
		}
	case keyFile:
		s.setFile(c.Key, as[wire.SealedFile](c))
	case keyLease:
		s.setLease(now, c.name, as[wire.LeaseRecord](c))
	case keyTenant:
		s.setTenant(c.name, as[wire.TenantRecord](c))
	case keyRequest:
		setOrDelete(s.requests, c.name, as[wire.RequestRecord](c))
	case keyHost:
		setOrDelete(s.hosts, c.name, as[wire.HostRecord](c))
		s.hostsChanged.fire()
	case keyNote:
		setOrDelete(s.notes, c.name, as[wire.HostNote](c))
	case keyInventory:
		if delete(s.inventory, c.name); c.Version > 0 {
			s.inventory[c.name] = c.Value
		}
	case keyEnded:
		delete(s.ended, c.name)
		if c.Version > 0 {
			s.ended[c.name], s.lastLeave = now, now
		}
	case keyRetired:
		s.retired = as[wire.Retirement](c)
	case keyDeleted:
		setOrDelete(s.deleted, c.name, as[wire.Deletion](c))
		s.recall.remove(c.name)
	case keyLeader:
		s.leader = as[wire.LeaderRecord](c)
	case keyGenerations:
		s.generations = as[wire.Generations](c)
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

func (s *state) crawlEntry(id string) *crawlState {
	c := s.crawls[id]
	if c == nil {
		c = &crawlState{id: id}
		s.crawls[id] = c
	}
	return c
}

func (s *state) setRecord(c *crawlState, record *wire.CrawlRecord, spec crawl.Spec) {
	if c.record != nil {
		s.list(c, (*sortedSet).remove)
	}
	s.weigh(c, -1)
	c.record, c.spec = record, spec
	s.weigh(c, +1)
	if c.record != nil {
		s.list(c, (*sortedSet).add)
	}
	if c.state() == crawl.Running {
		s.round = max(s.round, record.Round)
	} else if c.state() != crawl.Finished { // whose last head may follow
		c.recovery = nil
	}
	if len(s.queues[""]) > 0 {
		s.roomChanged.fire()
	}
	s.wakeHolder(c.head.GetHolder())
	s.review(c)
}

// list adds a crawl to, or removes it from, every set to which its record belongs.
func (s *state) list(c *crawlState, edit func(*sortedSet, string)) {
	for _, tenant := range []string{"", c.record.Tenant} {
		s.lists.edit(listKey{tenant, ""}, c.id, edit)
		s.lists.edit(listKey{tenant, c.state()}, c.id, edit)
		if c.state() == crawl.Queued {
			s.queues.edit(tenant, c.queueKey(), edit)
		}
	}
}

func (s *state) setHead(c *crawlState, head *wire.Head) {
	old := c.head
	c.head = head
	if len(head.GetPosition().GetLog()) > 0 {
		s.logged[c.id] = c
	} else {
		delete(s.logged, c.id)
	}
	sameHolding := old != nil && head != nil && old.Holder == head.Holder && old.Token == head.Token
	if sameHolding && isGiant(old) == isGiant(head) {
		return // an ordinary commit
	}
	c.verdict = nil
	if h := s.holdings[old.GetHolder()]; h != nil {
		delete(h.crawls, c.id)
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
	s.review(c)
}

// held returns the partitions whose heads name a lease.
func (s *state) held(lease string) map[string]*crawlState {
	if h := s.holdings[lease]; h != nil {
		return h.crawls
	}
	return nil
}

func (s *state) wakeHolder(lease string) {
	if l := s.leases[lease]; l != nil {
		l.assigned.fire()
	}
}

// review notes whether a crawl is a stray, and forgets one that was deleted.
func (s *state) review(c *crawlState) {
	stray := c.state() == crawl.Running
	if holder := c.head.GetHolder(); holder != "" {
		stray = s.leases[holder] == nil || s.leases[holder].Barred
	}
	if stray && c.head != nil {
		s.strays[c.id] = true
		s.straysChanged.fire()
	} else {
		delete(s.strays, c.id)
	}
	if c.record == nil && c.head == nil {
		delete(s.crawls, c.id)
	}
}

func (s *state) setLease(now time.Time, id string, record *wire.LeaseRecord) {
	s.wakeHolder(id)
	switch l := s.leases[id]; {
	case record == nil:
		if l != nil {
			s.noteLoss(l)
			s.judge(l)
		}
		delete(s.leases, id)
	case l == nil:
		s.leases[id] = &leaseState{LeaseRecord: record, heard: now, assigned: newBroadcast()}
	default:
		l.LeaseRecord = record
	}
	for _, c := range s.held(id) {
		s.review(c)
	}
}

// callRoster recounts the workers after leases have come, gone or changed.
func (s *state) callRoster() {
	all := slices.SortedFunc(maps.Values(s.leases), func(a, b *leaseState) int {
		if byName := strings.Compare(a.Lease.Name, b.Lease.Name); byName != 0 {
			return byName
		}
		return cmp.Or(cmp.Compare(b.Serial, a.Serial), strings.Compare(a.Lease.Id, b.Lease.Id))
	})
	s.roster, s.slots = s.roster[:0], 0
	for i, l := range all {
		l.replaced = i > 0 && all[i-1].Lease.Name == l.Lease.Name
		if !l.replaced {
			s.roster = append(s.roster, l)
		}
		if l.usable() {
			s.slots += int(l.Lease.Slots)
		}
	}
	s.leasesChanged.fire()
	s.straysChanged.fire()
	s.roomChanged.fire()
}

func (s *state) setTenant(name string, record *wire.TenantRecord) {
	old := s.tenants[name]
	delete(s.tokens, string(old.GetTokenSha256()))
	setOrDelete(s.tenants, name, record)
	if hash := record.GetTokenSha256(); len(hash) > 0 {
		s.tokens[string(hash)] = name
	}
	if old.GetVersion() != record.GetVersion() {
		for _, id := range s.lists[listKey{name, crawl.Running}] {
			s.wakeHolder(s.crawls[id].head.GetHolder())
		}
		s.roomChanged.fire()
	}
}

// setFile copies the crawl's list, which downloads may be reading.
func (s *state) setFile(key string, file *wire.SealedFile) {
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
	if s.files[id] = files; len(files) == 0 {
		delete(s.files, id)
	}
}

// count returns how many of a tenant's crawls, or of all, are in a state.
func (s *state) count(tenant string, state crawl.State) int {
	return len(s.lists[listKey{tenant, state}])
}

// wakeAll wakes everyone who waits for a state that a fresh one has replaced.
func (s *state) wakeAll() {
	for _, l := range s.leases {
		l.assigned.fire()
	}
	for _, changed := range []*broadcast{&s.leasesChanged, &s.hostsChanged, &s.straysChanged, &s.roomChanged} {
		changed.fire()
	}
}

// A broadcast is closed and replaced under the mirror's lock. Whoever copies it
// while reading the state misses no later change.
type broadcast chan struct{}

func newBroadcast() broadcast { return make(broadcast) }

func (s *broadcast) fire() {
	close(*s)
	*s = newBroadcast()
}

// sortedSet is a plain slice. Ids grow with time, so the long sets change near
// their ends, and little is moved.
type sortedSet []string

func (s *sortedSet) add(member string) {
	if i, found := slices.BinarySearch(*s, member); !found {
		*s = slices.Insert(*s, i, member)
	}
}

func (s *sortedSet) remove(member string) {
	switch i, found := slices.BinarySearch(*s, member); {
	case found && i < len(*s)/2:
		copy((*s)[1:], (*s)[:i])
		(*s)[0], *s = "", (*s)[1:]
	case found:
		*s = slices.Delete(*s, i, i+1)
	}
}

// last returns at most n members, the last of those that sort below before, if that is given.
func (s sortedSet) last(n int, before string) sortedSet {
	end := len(s)
	if before != "" {
		end, _ = slices.BinarySearch(s, before)
	}
	return s[max(0, end-n):end]
}

// sortedSets holds no empty set.
type sortedSets[K comparable] map[K]sortedSet

func (m sortedSets[K]) edit(key K, member string, edit func(*sortedSet, string)) {
	set := m[key]
	edit(&set, member)
	if m[key] = set; len(set) == 0 {
		delete(m, key)
	}
}
