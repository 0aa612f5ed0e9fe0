package rules

import (
	"cmp"
	"math"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// Queue has the crawls that wait for room to run, and says whose turn it is. An Admission starts them.
// The queue is served in rounds, each of which has at most one crawl of a tenant.
// A crawl is in the queue exactly while its state is Queued.
type Queue struct {
	queues      sortedSets[string] // of queue keys: by tenant, and all under ""
	round       int64              // the latest that the queue has served
	roomChanged wait.Broadcast

	// What it needs.
	config   Config
	accounts *Accounts
	crawls   *Crawls
	workers  *Workers
	webhooks interface{ waitsForWebhooks(tenant string) bool }
}

func (s *Queue) init(all *State) {
	*s = Queue{
		queues: sortedSets[string]{},

		config: all.config, accounts: all.Accounts, crawls: all.Crawls, webhooks: all.Webhooks, workers: all.Workers,
	}
}

// The keys that Queue owns, or what they begin with, and their values.
const (
	// These have no value. All that matters is that they were written.
	keyAdmissions = "admissions/" // + tenant, or nothing for the cluster: by each batch that admits or queues
)

var queueKinds = []kind{
	{prefix: keyAdmissions, local: true},
}

// indexCrawl adds a queued crawl to the queues, or removes it.
func (s *Queue) indexCrawl(c *crawlState, edit func(*sortedSet, string)) {
	if c.state() == crawl.Queued {
		s.queues.edit("", c.queueKey(), edit)
		s.queues.edit(c.record.Tenant, c.queueKey(), edit)
	}
}

// noteServed takes the round of a crawl that is running.
func (s *Queue) noteServed(round int64) { s.round = max(s.round, round) }

// wake has the leader look for queued crawls that can start.
func (s *Queue) wake() { s.roomChanged.Fire() }

// wakeIfWaiting is wake, unless no crawl is queued.
func (s *Queue) wakeIfWaiting() {
	if len(s.queues[""]) > 0 {
		s.wake()
	}
}

// maxRunning is never more than the workers would take, or crawls would run without one, and a full cluster make no room for other tenants.
func (s *Queue) maxRunning() int {
	if s.config.MaxRunning > 0 {
		return cmp.Or(min(s.config.MaxRunning, s.workers.mostHeld), s.config.MaxRunning)
	}
	return s.workers.room
}

func (s *Queue) tenantRoom(tenant string) int {
	if s.webhooks.waitsForWebhooks(tenant) {
		return 0
	}
	limits := s.accounts.tenants[tenant].GetLimits()
	if limits == nil || limits.MaxRunning == nil {
		return math.MaxInt32
	}
	return int(*limits.MaxRunning) - s.crawls.count(tenant, crawl.Running)
}

// Next returns the ids of the queued crawls whose turn it is.
func (s *Queue) Next() (ids []string) {
	room, hidden := s.room(), s.crawls.hiddenStops()
	keys := s.firstQueued(min(room-hidden[""], AdmissionBatch), math.MaxInt32, hidden)
	if room <= 0 {
		keys = s.firstQueued(AdmissionBatch, SafeRunning, hidden)
		if len(keys) > 0 && len(s.placesToTake()) == 0 {
			keys = s.firstBehindRuns(hidden)
		}
	}
	for _, key := range keys {
		ids = append(ids, s.crawlInQueue(key).id)
	}
	return ids
}

// firstQueued returns the first n queue keys of crawls that their tenants have room for, if none may have more than most places.
func (s *Queue) firstQueued(n, most int, hidden map[string]int) (keys []string) {
	for tenant, queue := range s.queues {
		if tenant != "" {
			room := min(s.tenantRoom(tenant), most-s.crawls.places(tenant)) - hidden[tenant]
			keys = append(keys, s.whileFitting(queue[:max(0, min(len(queue), n, room))])...)
		}
	}
	slices.Sort(keys)
	return keys[:max(0, min(n, len(keys)))]
}

// placesToTake is for a full cluster, in which one tenant's idle crawls could otherwise keep all others out
// for good. It returns the runs and the newest crawls of the tenant that has most places, down to SafeRunning. They may be
// sent back to the queue, for crawls of tenants that have fewer than that.
func (s *Queue) placesToTake() []string {
	var running []string
	most := 0
	for tenant := range s.accounts.tenants {
		if places := s.crawls.places(tenant); places > most {
			running, most = s.crawls.lists[listKey{tenant, crawl.Running}], places
		}
	}
	running, _ = s.runsLast(running)
	for kept := 0; kept < SafeRunning && len(running) > 0; running = running[1:] {
		kept += s.crawls.byID[running[0]].size()
	}
	return running
}

// RoomChanged returns a channel that is closed when a queued crawl may have got room to run.
func (s *Queue) RoomChanged() <-chan struct{} { return s.roomChanged.Next() }

func (s *Queue) crawlInQueue(key string) *crawlState { return s.crawls.byID[key[32:]] }

// HasRoomFor reports whether a tenant's next crawl would start at once, as far as the counts go.
func (s *Queue) HasRoomFor(tenant string) bool {
	hidden := s.crawls.hiddenStops()
	return len(s.queues[""]) == 0 && s.room() > hidden[""] && s.tenantRoom(tenant) > hidden[tenant]
}
