package rules

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// Workers knows who leads, which workers live, and which crawls each of them holds. It decides on their renewals and commits.
// A lease is one life of a worker's process. An orphan is a crawl that needs a new holder, or has one that is gone.
// Each crawl whose head names a lease is in that lease's holding, even after the lease has ended.
type Workers struct {
	leader    *wire.LeaderRecord
	leases    map[string]*leaseState
	ended     map[string]endedLease
	lastLeave time.Time // the latest of their times
	reloaded  time.Time // see Reloaded
	pulsed    time.Time // when this coordinator learned of the latest pulse

	jury        *wire.Jury
	juryChanged time.Time // when this coordinator learned of it

	holdings map[string]*holding // by lease
	orphans  map[string]bool
	newest   []*leaseState // the newest lease of each worker's name, by name
	slots    int           // of the workers' usable leases
	room     int           // for crawls, on those
	mostHeld int           // partitions that those take at the most

	leasesChanged, orphansChanged wait.Broadcast

	// What it needs.
	config   Config
	backup   *Backup
	keys     *keyIndex
	accounts *Accounts
	crawls   *Crawls
	storage  *Storage
	usage    *Usage
	queue    interface {
		maxRunning() int
		wake()
	}
}

func (s *Workers) init(all *State) {
	*s = Workers{
		leases:   map[string]*leaseState{},
		ended:    map[string]endedLease{},
		holdings: map[string]*holding{},
		orphans:  map[string]bool{},

		config: all.config, backup: all.Backup, keys: all.keys, accounts: all.Accounts, crawls: all.Crawls,
		queue: all.Queue, storage: all.Storage, usage: all.Usage,
	}
}

// The keys that Workers owns, or what they begin with, and their values.
const (
	// Renewals write a key of their own, so that they conflict only with a lease's expiry.
	keyLease     = "lease/"     // + lease: wire.LeaseRecord
	keyRenewal   = "renewal/"   // + lease: empty
	keyEnded     = "ended/"     // + lease: its least age, if any; so that a late first renewal cannot bring it back
	keyLeader    = "leader/"    // wire.LeaderRecord
	keyPulse     = kv.CensusKey // kv.Census; the leader writes it to learn that writes work
	keyJury      = "jury/"      // wire.Jury
	keyRenderers = "renderers/" // it exists once the cluster has had a renderer
)

var workerKinds = []kind{
	{
		prefix: keyLease, value: message[wire.LeaseRecord],
		apply: func(s *State, c *change) { s.Workers.setLease(c.now, c.name, c.Revision, as[wire.LeaseRecord](c)) },
	},
	{
		prefix: keyRenewal, local: true,
		apply: func(s *State, c *change) { s.Workers.applyRenewal(c) },
	},
	{
		prefix: keyEnded,
		apply:  func(s *State, c *change) { s.Workers.setEnded(c.now, c) },
	},
	{
		prefix: keyLeader, local: true, value: message[wire.LeaderRecord],
		apply: func(s *State, c *change) { s.Workers.leader = as[wire.LeaderRecord](c) },
	},
	{
		prefix: keyPulse, local: true,
		apply: func(s *State, c *change) { s.Workers.pulsed = c.now },
	},
	{
		prefix: keyJury, value: message[wire.Jury],
		apply: func(s *State, c *change) { s.Workers.jury, s.Workers.juryChanged = as[wire.Jury](c), c.now },
	},
	{prefix: keyRenderers},
}

func (s *Workers) wakeHolder(lease string) {
	if l := s.leases[lease]; l != nil {
		l.assigned.Fire()
	}
}

// indexOrphan notes whether a crawl is an orphan.
func (s *Workers) indexOrphan(c *crawlState) {
	orphan := c.wantsHolder()
	if holder := c.head.GetHolder(); holder != "" {
		orphan = s.leases[holder] == nil || s.leases[holder].Barred
	}
	if orphan && c.head != nil {
		if !s.orphans[c.id] {
			s.orphans[c.id], c.orphaned = true, s.pulses()
		}
		s.orphansChanged.Fire()
	} else {
		delete(s.orphans, c.id)
	}
}

func (s *Workers) setLease(now time.Time, id string, revision int64, record *wire.LeaseRecord) {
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
func (s *Workers) recountWorkers() {
	all := slices.SortedFunc(maps.Values(s.leases), func(a, b *leaseState) int {
		if byName := strings.Compare(a.Lease.Name, b.Lease.Name); byName != 0 {
			return byName
		}
		return cmp.Or(cmp.Compare(b.Serial, a.Serial), strings.Compare(a.Lease.Id, b.Lease.Id))
	})
	s.newest, s.slots, s.room, s.mostHeld = s.newest[:0], 0, 0, 0
	for i, l := range all {
		l.replaced = i > 0 && all[i-1].Lease.Name == l.Lease.Name
		if !l.replaced {
			s.newest = append(s.newest, l)
		}
		if l.usable() {
			s.slots += int(l.Lease.Slots)
			s.room += roomOf(l.Lease)
			s.mostHeld += s.mostHeldBy(l.Lease)
		}
	}
	s.leasesChanged.Fire()
	s.orphansChanged.Fire()
	s.queue.wake()
}

// mayGetHolder keeps a cancelled crawl waiting until the store has its cancel. Without the store its few holders would be
// spent in vain, and each raises the token, so that the cancel's answer would wait for a holder that it does not know.
func (s *Workers) mayGetHolder(c *crawlState) bool {
	return c.wantsHolder() && (c.state() != crawl.Cancelled || s.backup.Has(s.keys.stamps[keyCrawl+c.id].revision))
}

// wakeForCounters must follow each step of the backup.
func (s *Workers) wakeForCounters() {
	for id := range s.orphans {
		if s.crawls.anyPartition(id).state() == crawl.Cancelled {
			s.orphansChanged.Fire()
			return
		}
	}
}

// noteBootstrap is for a State that has just been loaded. The time that bootstrap took counts as silence
// for each lease that has not been renewed in this epoch, since none could be renewed in it.
func (s *Workers) noteBootstrap(now time.Time) {
	s.reloaded = now.Add(-time.Duration(s.backup.record.GetUnrenewedMs()) * time.Millisecond)
	for id, lease := range s.leases {
		if s.keys.stamps[keyRenewal+id].version == 0 {
			lease.heard = s.reloaded
		}
	}
}

// noteLoss records that a lease has ended, while its crawls' heads still name it. It
// begins a recovery for each, unless the crawl has yet to recover from an earlier loss.
func (s *Workers) noteLoss(now time.Time, lease *leaseState) {
	loss := &Loss{heard: lease.heard, cell: lease.cell() != nil, heads: map[string]*wire.Head{}}
	for id, c := range s.held(lease.Lease.Id) {
		if c.state() != crawl.Running {
			continue
		}
		c.loss, loss.heads[id] = loss, c.head
		if c.head.Slow && now.Sub(lease.heard) >= timing.ShortTTL {
			c.frozenUntil = lease.heard.Add(timing.LeaseTTL)
			if lease.heard.Equal(s.reloaded) && len(s.Juries()) > 0 { // It may have frozen at the end of a ride.
				c.frozenUntil = now.Add(timing.LeaseTTL - timing.ShortTTL)
			}
		}
		if c.recovery == nil {
			c.recovery = &Recovery{Crawl: c.whole().id, Worker: lease.Lease.Name, From: lease.heard}
		}
	}
}

// count returns how many workers live.
func (s *Workers) count() int { return len(s.newest) }

// held returns the partitions whose heads name a lease.
func (s *Workers) held(lease string) map[string]*crawlState {
	if h := s.holdings[lease]; h != nil {
		return h.crawls
	}
	return nil
}

// lease returns a lease on which the decision now depends, or nil.
func (s *Workers) lease(t *Tx, id string) *leaseState {
	t.depend(keyLease + id)
	return s.leases[id]
}

// handOver gives a partition to a lease under a new token, or to nobody.
func (s *Workers) handOver(t *Tx, head *wire.Head, to *leaseState) {
	if to == nil {
		head.Holder, head.Standby = "", ""
		return
	}
	head.Holder, head.HeldSince = to.Lease.Id, t.env.Now.Unix()
	s.backup.fence(head)
	if head.Standby != "" { // The store may be away, and then no commit would ask for one.
		s.nameStandby(t, head, "")
	}
}

// moveHolding follows a change of a crawl's holder, token or size. The crawl already has its new head.
func (s *Workers) moveHolding(c *crawlState, old *wire.Head) {
	head := c.head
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

// applyRenewal takes the renewal of a lease.
func (s *Workers) applyRenewal(c *change) {
	if l := s.leases[c.name]; l != nil {
		wasNew := l.isNew()
		if l.hear(c.now, s.pulses()); wasNew && !l.isNew() {
			s.orphansChanged.Fire()
		}
	}
}

// followBackup calls advance, which moves the backup on, and wakes whoever has waited for that.
func (s *Workers) followBackup(advance func()) {
	before := len(s.LeasesNotBackedUp())
	if advance(); len(s.LeasesNotBackedUp()) != before {
		s.leasesChanged.Fire()
	}
	s.wakeForCounters()
}

// wakeAll wakes everyone who waits for a change of workers or assignments.
func (s *Workers) wakeAll() {
	for _, l := range s.leases {
		l.assigned.Fire()
	}
	s.leasesChanged.Fire()
	s.orphansChanged.Fire()
}

type leaseState struct {
	*wire.LeaseRecord
	begun      int64          // a revision no earlier than its first
	strainedAt int64          // likewise for its present count of Strained
	starvedAt  int64          // and of Starved
	heard      time.Time      // when this State saw the last renewal, which is after it was sent
	joined     time.Time      // when this State first saw it
	left, back time.Time      // the renewals before and after its last silence
	pulse      int64          // the leader's latest at that moment; zero before the first
	patience   time.Duration  // for its silence, if that is more than timing.LeaseTTL
	replaced   bool           // a newer lease has its worker's name, so its process has probably died
	assigned   wait.Broadcast // its assignments changed
}

func (l *leaseState) isStrained() bool { return l.Lease.Strained%2 == 1 || l.isStarved() }

func (l *leaseState) isStarved() bool { return l.Lease.Starved%2 == 1 }

func (l *leaseState) usable() bool { return !l.Lease.Draining && !l.Barred && !l.replaced }

// holding is the partitions whose heads name one lease.
type holding struct {
	crawls map[string]*crawlState
	giants int
}
