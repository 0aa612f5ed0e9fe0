package faulttest

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// While the store is well, every change that a user was told of survives the coordinators' disks.
func TestUsersLoseNothingWhateverDisksTheCoordinatorsReturnOn(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
		own := d.split()
		r.beside(func() { r.storm(d, []fault{{"a worker crashes", crashWorker}, {"a worker drains", drainWorker}}) }, func() {
			for range 3 {
				r.during("the coordinators return on other disks", func() { r.swapDisks(own, r.coordinators) })
			}
		})
	})
}

// Here the backup lacks all that workers were told, some coordinators outlive
// the disks, and any other fault may strike a restore. Users only watch: a change that is
// accepted while the store is away rests on the coordinators' disks alone.
func TestNothingShownIsLostWhenDisksFailInAStorm(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/2, onlyWatch, (*run).failDisksInAStorm)
}

func onlyWatch(r *run) {
	for _, u := range r.users {
		u.arrival, u.plan, u.site.latency = 0, nil, max(u.site.latency, second)
		u.spec.Limits.MaxSlots = nil // a slow giant could not finish in time on one slot
	}
}

func (r *run) failDisksInAStorm(d *dice) {
	r.sleep(5 * second)
	own := d.split()
	r.beside(func() { r.storm(d, stormFaults()) }, func() {
		for range 3 {
			r.during("the coordinators return on other disks", func() {
				if own.chance(0.6) {
					defer r.impose(failBackup())()
				}
				r.swapDisks(own, r.coordinators[own.below(len(r.coordinators)):])
			})
		}
	})
}

func TestCrawlsStartAndStopWhileTheStoreIsAway(t *testing.T) {
	t.Parallel()
	arriveInTheOutage := func(r *run) {
		for i, u := range r.users[1:] {
			u.arrival = time.Duration(15+5*i) * second
		}
		r.users[1].plan = nil
	}
	forSeeds(t, seeds(t)/4, arriveInTheOutage, func(r *run, d *dice) {
		r.sleep(d.between(2*second, 10*second))
		r.during("the store is away", func() {
			defer r.impose(pick(d, stallStore, failStore)(everyone))()
			for end := r.now() + time.Minute; r.now() < end; r.sleep(d.between(0, second)) {
				r.pollEveryCrawl()
			}
			u := r.users[1]
			if !slices.ContainsFunc(r.web.requests(), func(q request) bool { return q.crawl == u.crawlID() && q.start < u.arrival+2*second }) {
				r.breach("the crawl of %s did not start in time", u.name)
			}
			u.cancel()
			if got, err := try(r.cluster, u.status); err != nil || got.State != crawl.Cancelled {
				r.breach("%s is %s after it was cancelled: %v", got.ID, got.State, err)
			}
		})
		r.awaitCrawls()
	})
}

// A full store can back up nothing, and deleting a crawl is how room is made in it. While uploads
// fail for any other reason, a deletion waits for the backup as all others do.
func TestDeletingACrawlMakesRoomInAFullStore(t *testing.T) {
	t.Parallel()
	oneCrawl := func(r *run) { r.users, r.users[0].plan = r.users[:1], nil }
	forSeeds(t, 1, oneCrawl, func(r *run, _ *dice) {
		r.awaitCrawls()
		r.judge()        // while there is a crawl to judge; afterwards it is all sealed
		r.finished = nil // so that it is not judged again
		u := r.users[0]
		hasFiles := func() bool {
			return slices.ContainsFunc(r.objects.Objects(), func(o store.Object) bool { return strings.Contains(o.Name, u.id) })
		}
		for _, failure := range []error{storetest.ErrInjected, store.ErrFull} {
			lift := r.impose(condition{store: func(_ string, op storetest.Op, f *storetest.Fault) {
				if op == storetest.Put {
					f.Err = failure
				}
			}})
			_ = r.process("c0").api.Crawls.DeleteCrawl(r.ctx, u.caller(), u.id) // the second time it is gone already
			r.sleep(time.Minute)
			if hasFiles() == (failure == store.ErrFull) {
				r.breach("uploads fail with %q, and the deleted crawl has files: %v", failure, hasFiles())
			}
			lift()
		}
	})
}

func TestDeletingMakesRoomForAnEpochsFirstSnapshot(t *testing.T) {
	t.Parallel()
	noWatchers := func(r *run) { r.users = nil } // They would miss the crawl.
	forSeeds(t, 2, noWatchers, func(r *run, d *dice) {
		<-r.finished
		r.finished = nil // so that it is not judged
		u := newUser(r.cluster, d, 0)
		u.site.latency = max(u.site.latency, second)
		created, err := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
			return b.Crawls.CreateCrawl(ctx, u.caller(), u.spec, "key")
		})
		if u.id = created.ID; err != nil {
			r.breach("the crawl is refused: %v", err)
			return
		}
		hasFiles := func() bool {
			return slices.ContainsFunc(r.objects.Objects(), func(o store.Object) bool { return strings.HasPrefix(o.Name, archive.Folder(u.id)) })
		}
		for !hasFiles() && r.sleep(100*ms) {
		}
		if got, err := try(r.cluster, u.status); err != nil || got.State != crawl.Running {
			r.breach("the crawl is %s when it has its first file: %v", got.State, err)
		}
		lift := r.impose(condition{noRoom: func(name string) bool {
			return !strings.HasSuffix(name, "/claim") && !strings.HasSuffix(name, "/closed")
		}})
		r.kv.Bootstrap(r.kv.Disk())
		r.sleep(10 * second)
		if got, err := u.status(r.ctx, r.process("c0").api); err == nil {
			r.breach("a crawl is shown without a snapshot: %v", got)
		}
		_, _ = r.process("c0").api.Crawls.CancelCrawl(r.ctx, u.caller(), u.id) // It takes effect, but its counts cannot be shown.
		err = r.process("c0").api.Crawls.DeleteCrawl(r.ctx, u.caller(), u.id)
		if r.sleep(time.Minute); hasFiles() {
			r.breach("the crawl still has files, and deleting it gave %v", err)
		}
		lift()
	})
}

func (r *run) pollEveryCrawl() {
	for _, u := range r.users {
		began := r.now()
		if u.crawlID() == "" {
			continue
		}
		if _, err := try(r.cluster, u.status); err != nil || r.now()-began > second {
			r.breach("the status of %s took %v: %v", u.id, r.now()-began, err)
		}
	}
}

// beside runs two things at once, and then waits for the crawls.
func (r *run) beside(a, b func()) {
	var both sync.WaitGroup
	both.Go(a)
	b()
	both.Wait()
	r.awaitCrawls()
}

// failBackup fails the coordinators' uploads until they bootstrap, so that they can still collect garbage.
func failBackup() condition {
	var group atomic.Uint64
	return condition{store: func(node string, op storetest.Op, f *storetest.Fault) {
		if !isWorker(node) && op == storetest.Put && group.Load() == 0 {
			f.Err = storetest.ErrInjected
		}
	}, bootstrapped: group.Store}
}

// swapDisks copies the ledger, lets the cluster work on, and kills some coordinators.
// The ledger then goes on from that copy, from empty disks, or from where it was.
func (c *cluster) swapDisks(d *dice, victims []string) {
	c.sleep(d.between(0, 3*second))
	disk, kind, down := c.kv.Disk(), pick(d, "old", "old", "empty", "good"), pick(d, 0, second, 5*second)
	c.sleep(pick(d, 300*ms, 3*second, 15*second))
	lift := c.impose(cutLedger(everyone))
	for _, node := range victims {
		c.process(node).kill()
	}
	switch kind {
	case "empty":
		disk = ledgertest.Disk{}
	case "good":
		disk = c.kv.Disk()
	default:
		// An old disk that lacks only what was never backed up passes for a good one, and
		// nobody waits for the leases that it lacks. Putting copies back takes this long.
		down = max(down, timing.LeaseTTL)
	}
	c.objects.losePower()
	c.sleep(down)
	c.log.Info("bootstrapping", "disks", kind, "restarted", victims)
	c.kv.Bootstrap(disk)
	lift()
	for _, node := range victims {
		c.start(node)
	}
	if d.chance(0.3) { // in the middle of the restore
		c.sleep(timing.LeaseTTL + d.between(0, 100*ms))
		c.crash(d, pick(d, c.coordinators...))
	}
}

// heads follows the ledger from within, and tells the history what it holds and has backed up.
type heads struct {
	c *cluster

	mu          sync.Mutex
	group       uint64
	opening     bool
	births      int                   // of parts, by splits
	latest      map[string]*wire.Head // by crawl
	crawls      map[string]bool       // all that there have been
	submitted   map[string]submission // the crawls that the backup has never had
	notBackedUp []writtenHead
	delays      []interval // from a position's write to its backupStep, if that was long
}

// A submission is a new crawl in the ledger.
type submission struct {
	tenant   string
	revision int64
	lost     time.Duration // when an epoch opened without it, or zero
}

type writtenHead struct {
	crawl string
	headWrite
	token    int64
	revision int64
	written  time.Duration
}

// shownWithin is how soon after its commit a page is shown, if no fault is near.
const shownWithin = second

func followHeads(c *cluster) *heads {
	h := &heads{c: c, crawls: map[string]bool{}, submitted: map[string]submission{}}
	c.kv.Observe(h.observe)
	return h
}

func (h *heads) observe(group uint64, changes []kv.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	bootstrapped := group != h.group
	if bootstrapped {
		h.group, h.opening, h.latest, h.notBackedUp = group, true, map[string]*wire.Head{}, nil
		for _, cond := range h.c.weather.current() {
			if cond.bootstrapped != nil {
				cond.bootstrapped(group)
			}
		}
	}
	for _, e := range changes {
		if id, ok := strings.CutPrefix(e.Key, "crawl/"); ok && e.Version == 1 && !h.opening {
			var record wire.CrawlRecord
			check(proto.Unmarshal(e.Value, &record))
			h.submitted[id] = submission{tenant: record.Tenant, revision: e.Revision}
		} else if id, ok := strings.CutPrefix(e.Key, "head/"); ok {
			h.noteHead(id, e)
		} else if e.Key == rules.BackupKey && !bootstrapped {
			h.noteBackup(e)
		}
	}
}

func (h *heads) tell(object string, e event) { h.c.history.observe(object, h.c.history.tick(), e) }

func (h *heads) noteHead(id string, e kv.Entry) {
	head, before := new(wire.Head), h.latest[id]
	check(proto.Unmarshal(e.Value, head))
	if e.Version == 0 {
		delete(h.latest, id)
		return
	}
	h.latest[id], h.crawls[id] = head, true
	write := headWrite{positionOf(head.Position), before.GetToken()}
	moved := write.at != positionOf(before.GetPosition())
	if moved && !h.opening && before == nil && head.PartitionID().IsPart() {
		h.tell(id, birth{write.at})
		h.births++
	} else if moved && !h.opening {
		h.tell(id, write)
	}
	if (moved || head.Token != before.GetToken()) && !h.opening {
		h.notBackedUp = append(h.notBackedUp, writtenHead{id, write, head.Token, e.Revision, h.c.now()})
	}
}

func (h *heads) noteBackup(e kv.Entry) {
	var record wire.BackupRecord
	check(proto.Unmarshal(e.Value, &record))
	if record.Group != h.group { // A new group's bid for an epoch rewrites the record of the last, which still says that it is open.
		return
	}
	for id, s := range h.submitted {
		switch {
		case s.lost > 0:
		case h.opening && record.Open && h.latest[id] == nil:
			h.submitted[id] = submission{tenant: s.tenant, lost: h.c.now()}
		case h.opening && record.Open:
			h.submitted[id] = submission{tenant: s.tenant, revision: 1}
		case !h.opening && s.revision <= record.Witnessed:
			delete(h.submitted, id)
		}
	}
	if h.opening && record.Open {
		h.opening = false
		for _, object := range h.c.history.known() { // leases too
			head, held := h.latest[object]
			at := positionOf(head.GetPosition())
			if held {
				h.notBackedUp = append(h.notBackedUp, writtenHead{object, headWrite{at: at}, head.Token, 1, h.c.now()})
			}
			if held || !h.crawls[object] { // a retired crawl keeps its last position
				h.tell(object, reopening{at, head.GetToken(), head.GetHolder()})
			}
		}
	}
	for len(h.notBackedUp) > 0 && h.notBackedUp[0].revision <= record.Witnessed {
		w, pinned := h.notBackedUp[0], int64(0)
		h.notBackedUp = h.notBackedUp[1:]
		if next := slices.IndexFunc(h.notBackedUp, func(next writtenHead) bool { return next.crawl == w.crawl && next.at != w.at }); next >= 0 {
			pinned = h.notBackedUp[next].tokenBefore
		}
		h.tell(w.crawl, backupStep{w.at, pinned, w.token})
		if h.c.now()-w.written > shownWithin {
			h.delays = append(h.delays, interval{w.written, h.c.now()})
		}
	}
}

// chargeLostCrawls returns the sites' log with some requests put down to another crawl. A crawl starts without waiting for
// the backup, so it may be lost with the disks before its POST is answered, and the repeated POST makes another. What it
// asked for until then must keep to every rule together with its successor, as if the two were one crawl.
func (h *heads) chargeLostCrawls(users []*user, log []request) []request {
	h.mu.Lock()
	defer h.mu.Unlock()
	log = slices.Clone(log)
	for i, r := range log {
		if s := h.submitted[r.crawl]; r.start < s.lost {
			log[i].crawl = users[slices.IndexFunc(users, func(u *user) bool { return u.name == s.tenant })].id
		}
	}
	return log
}

func (h *heads) judgeDelays(calm func(interval) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.delays, calm); i >= 0 {
		h.c.breach("a commit at %v was not shown until %v", h.delays[i].from, h.delays[i].to)
	}
	if len(h.notBackedUp) > 0 {
		h.c.breach("a commit at %v was never shown", h.notBackedUp[0].written)
	}
}

func TestAReadShowsNoChangeThatTheStoreIsAboutToBackUp(t *testing.T) {
	t.Parallel()
	oneCrawl := func(r *run) {
		r.users, r.users[0].plan, r.users[0].arrival = r.users[:1], nil, 0
		r.users[0].site.latency = max(r.users[0].site.latency, second)
	}
	forSeeds(t, 1, oneCrawl, func(r *run, _ *dice) {
		r.sleep(2 * second)
		u, server := r.users[0], r.process("c0").api
		r.during("the backup is slow", func() {
			defer r.impose(condition{store: func(node string, op storetest.Op, f *storetest.Fault) {
				if !isWorker(node) && op == storetest.Put {
					f.Delay = 200 * ms
				}
			}})()
			for name, read := range map[string]func(){
				"a status": func() { _, _ = server.Crawls.Crawl(r.ctx, u.caller(), u.crawlID()) },
				"a list":   func() { _, _ = server.Crawls.ListCrawls(r.ctx, u.caller(), api.CrawlQuery{Limit: 10}) },
			} {
				_, err := server.Crawls.UpdateCrawl(r.ctx, u.caller(), u.crawlID(), func(*crawl.Spec) error { return nil })
				check(err)
				began := r.now()
				if read(); r.now()-began < 50*ms {
					r.breach("%s showed a change before the store could have it", name)
				}
			}
		})
		r.awaitCrawls()
	})
}

// One copy of many of the ledger's objects is damaged or lost, and the coordinators return on other disks.
func TestUsersLoseNothingToBadCopiesOfTheLedger(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
		own := d.split()
		var done atomic.Bool
		r.beside(func() {
			for judged := map[string]bool{}; !done.Load(); r.sleep(d.between(0, 300*ms)) {
				objects := r.objects.Objects()
				for i := 1; i < len(objects); i++ {
					first, twin := objects[i-1], objects[i]
					if !strings.HasPrefix(first.Name, "ledger/") || twin.Name != first.Name+".twin" || judged[first.Name] {
						continue
					}
					judged[first.Name] = true
					switch name := pick(d, first.Name, twin.Name); d.below(3) {
					case 0:
						r.objects.Corrupt(name, int64(d.below(int(first.Size))))
					case 1:
						_ = r.objects.Store.Delete(r.ctx, name) // this view has no faults
					}
				}
			}
		}, func() {
			defer done.Store(true)
			for range 3 {
				r.during("the coordinators return on other disks", func() { r.swapDisks(own, r.coordinators) })
			}
		})
	})
}
