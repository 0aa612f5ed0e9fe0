// Package rules is what the ledger knows and how it decides. It does no I/O, and
// takes the time and random numbers as arguments.
//
// A State is the whole ledger at one revision, decoded and indexed. Following the ledger
// only records what has happened, and decides nothing. Each decision is a method of Tx, which
// reads a State and builds a transaction: the writes, and the keys that must be unchanged
// for them to be right. Package kv has etcd check the one and make the other.
package rules

import (
	"errors"
	"fmt"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// Errors that callers act on. Their messages may be shown to users.
var (
	ErrNotFound  = errors.New("not found")
	ErrConflict  = errors.New("conflict")
	ErrRefused   = errors.New("refused for now")
	ErrMalformed = errors.New("malformed request")
	ErrDeposed   = errors.New("another coordinator leads")
)

// State is the whole ledger at one revision. It is a kv.State, and not safe for concurrent
// use. The messages in it are replaced but never changed, so callers may keep them.
type State struct {
	config Config

	revision int64
	loaded   int64            // the revision since which it has followed every change
	stamps   map[string]stamp // of every key
	bytes    int64            // of all keys and values
	marks    uint64           // of all keys, summed: see kv.Census

	crawls      map[string]*crawlState
	files       map[string][]*wire.SealedFile // by crawl, in order
	seedLists   map[string]*wire.SeedListRecord
	requests    map[string]*wire.RequestRecord
	tenants     map[string]*wire.TenantRecord
	hosts       map[string]*wire.HostRecord
	notes       map[string]*wire.HostNote
	inventory   map[string][]byte // its parts, by name
	leases      map[string]*leaseState
	ended       map[string]endedLease
	lastLeave   time.Time // the latest of their times
	reloaded    time.Time // see Reloaded
	leader      *wire.LeaderRecord
	generations *wire.Generations
	watched     *wire.Watched
	erasures    *wire.ErasureCheck
	retired     *wire.Retirement
	deleted     map[string]*wire.Deletion
	damage      map[string]*wire.Damage
	blocks      map[string][]*wire.Block // by tenant, in order
	catalog     catalogState
	witness     witnessState
	changeNotes changeNotes
	schedules   scheduleState
	collections collectionState
	webhooks    webhookState
	tokens      tokenState
	keyring     *wire.Keyring
	retries     retryState
	fixity      fixityState

	// Indexes, so that no call and no change has to look at every crawl.
	lists    sortedSets[listKey]    // of crawl ids
	queues   sortedSets[string]     // of queue keys: by tenant, and all under ""
	round    int64                  // the latest that the queue has served
	holdings map[string]*holding    // by lease, which may have ended
	orphans  map[string]bool        // crawls that need a new holder, or to lose one that is gone
	logged   map[string]*crawlState // crawls whose head names a log
	workers  []*leaseState          // the newest lease of each worker's name, by name
	slots    int                    // of the workers' usable leases
	room     int                    // for crawls, on those
	mostHeld int                    // crawls that the memory of those allows

	requestsByAge map[string]map[string]struct{} // their digests, by ageOf

	dependents sortedSets[string] // by base: the crawls in the ledger that are deduplicated against it

	footprints   map[string]int                // by tenant: see countFootprint
	retiredBytes map[string]*wire.RetiredBytes // by tenant
	stored       map[string]int64              // by tenant: those, and the archives of its crawls in the ledger
	allStored    int64
	unsealed     int64 // of allStored
	news         News
	trail        *trail // nil unless this coordinator collects garbage

	leasesChanged, hostsChanged, orphansChanged, roomChanged wait.Broadcast
}

// Config is what a State needs.
type Config struct {
	// MaxRunning bounds the running crawls; zero derives the bound from the live
	// slots. All coordinators should agree on it.
	MaxRunning  int
	MaxBytes    int64              // of the ledger; zero: defaultMaxBytes
	Retirements RetirementListener // may be nil
	Operator    []byte             // a digest of the operator's own token, as this coordinator has it
	// NewOperator says that this token has replaced another. It counts only until the ledger has a keyring, which older releases lack.
	NewOperator bool
}

// A stamp is a key's last revision, how often it has been written, and its size with its value.
type stamp struct{ revision, version, bytes int64 }

// listKey selects crawls. An empty field matches all.
type listKey struct {
	tenant string
	state  crawl.State
}

type crawlState struct {
	id     string
	record *wire.CrawlRecord
	spec   crawl.Spec // the record's, decoded
	seeds  []string
	head   *wire.Head
	heads  []pastHead // see rememberHead

	specApart []byte // the value of its keySpec, if it has one. The record here has the spec all the same

	recovery    *Recovery // from the loss of its holder until its next saved page
	frozenUntil time.Time // see FrozenUntil
	loss        *Loss     // of the holder that its head still names
}

func (c *crawlState) state() crawl.State { return crawl.State(c.record.GetState()) }

// queueKey sorts as the crawl's place in the queue, and ends in its id.
func (c *crawlState) queueKey() string {
	return fmt.Sprintf("%016x%016x%s", c.record.Round, c.record.Queued, c.id)
}

func (s *State) crawlInQueue(key string) *crawlState { return s.crawls[key[32:]] }

type leaseState struct {
	*wire.LeaseRecord
	begun      int64          // a revision no earlier than its first
	strainedAt int64          // likewise for its present count of Strained
	starvedAt  int64          // and of Starved
	heard      time.Time      // when this State saw the last renewal, which is after it was sent
	joined     time.Time      // when this State first saw it
	back       time.Time      // when it last renewed after a silence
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

// NewState returns an empty State.
func NewState(config Config) *State {
	if config.Retirements == nil {
		config.Retirements = noListener{}
	}
	return &State{
		config:        config,
		witness:       witnessState{stopping: map[string]int64{}},
		schedules:     scheduleState{map[string]Schedule{}, sortedSets[string]{}, sortedSets[string]{}, sortedSets[string]{}, map[string]int{}},
		changeNotes:   changeNotes{},
		collections:   newCollectionState(),
		webhooks:      newWebhookState(),
		retries:       newRetryState(),
		fixity:        newFixityState(),
		stamps:        map[string]stamp{},
		crawls:        map[string]*crawlState{},
		files:         map[string][]*wire.SealedFile{},
		seedLists:     map[string]*wire.SeedListRecord{},
		requestsByAge: map[string]map[string]struct{}{},
		requests:      map[string]*wire.RequestRecord{},
		tenants:       map[string]*wire.TenantRecord{},
		hosts:         map[string]*wire.HostRecord{},
		notes:         map[string]*wire.HostNote{},
		inventory:     map[string][]byte{},
		leases:        map[string]*leaseState{},
		ended:         map[string]endedLease{},
		deleted:       map[string]*wire.Deletion{},
		damage:        map[string]*wire.Damage{},
		blocks:        map[string][]*wire.Block{},
		catalog:       newCatalogState(),
		tokens:        tokenState{map[string]*wire.TokenRecord{}, map[string]*wire.TokenRecord{}, sortedSets[string]{}},
		lists:         sortedSets[listKey]{},
		queues:        sortedSets[string]{},
		dependents:    sortedSets[string]{},
		holdings:      map[string]*holding{},
		footprints:    map[string]int{},
		retiredBytes:  map[string]*wire.RetiredBytes{},
		stored:        map[string]int64{},
		orphans:       map[string]bool{},
		logged:        map[string]*crawlState{},
	}
}

// held returns the partitions whose heads name a lease.
func (s *State) held(lease string) map[string]*crawlState {
	if h := s.holdings[lease]; h != nil {
		return h.crawls
	}
	return nil
}

// count returns how many of a tenant's crawls, or of all, are in a state.
func (s *State) count(tenant string, state crawl.State) int {
	return len(s.lists[listKey{tenant, state}])
}
