package backup_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/backup"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A set is three coordinators' ledgers over one raft group, on a simulated clock.
type set struct {
	*testing.T
	ctx           context.Context
	tasks         *sync.WaitGroup
	bucket        *storetest.Store
	kv            *ledgertest.Cluster
	members       [3]*member
	network       *network
	addresses     []string
	logged        *lockedBuffer
	wrap          func(store.Store) store.Store // for the members that start next; may be nil
	bootstrapping backup.Bootstrapping          // likewise
}

type member struct {
	*ledger.Ledger
	client *ledgertest.Client
	store  *storetest.Store
	kill   func()
	ended  chan error
}

func simulate(t *testing.T, test func(*set)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := (&set{T: t, ctx: ctx, tasks: new(sync.WaitGroup), bucket: storetest.New(), network: new(network)}).another()
		defer s.tasks.Wait()
		defer cancel()
		s.startAll()
		s.awaitService()
		test(s)
	})
}

// another returns a set on other machines, with empty disks and the same store.
func (s *set) another() *set {
	next := &set{T: s.T, ctx: s.ctx, tasks: s.tasks, bucket: s.bucket, kv: ledgertest.NewCluster(), network: s.network, logged: new(lockedBuffer)}
	for i := range next.members {
		next.addresses = append(next.addresses, fmt.Sprintf("%p:%d", next, i))
	}
	return next
}

// A network carries the calls between the coordinators of all sets.
type network struct {
	backupes sync.Map // by address
	slow     sync.Map // how long a call to an address takes
	cut      atomic.Bool
}

func (n *network) tell(ctx context.Context, address string, group uint64) (bool, error) {
	if delay, ok := n.slow.Load(address); ok && !wait.Sleep(ctx, delay.(time.Duration)) {
		return false, ctx.Err()
	}
	w, ok := n.backupes.Load(address)
	if !ok || n.cut.Load() {
		return false, errors.New("no answer")
	}
	return w.(*backup.Backup).Doubt(group), nil
}

func (n *network) askLease(_ context.Context, address string, group uint64) time.Duration {
	if w, ok := n.backupes.Load(address); ok && !n.cut.Load() {
		return w.(*backup.Backup).LeaseLeft(group)
	}
	return 0
}

type lockedBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *lockedBuffer) has(words string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.Contains(b.text.String(), words)
}

func (s *set) start(i int) { s.startWith(i, nil) }

func (s *set) startWith(i int, faults storetest.Hook) {
	ctx, kill := context.WithCancel(s.ctx)
	log := slog.New(slog.NewTextHandler(s.logged, nil))
	m := &member{
		Ledger: ledger.New(ledger.Config{MaxRunning: 1 << 20, Log: log}),
		client: s.kv.Client(rand.Uint64()), store: s.bucket.View(faults), kill: kill, ended: make(chan error, 1),
	}
	m.client.SetFaults(ledgertest.Faults{Delay: 2 * time.Millisecond})
	s.members[i] = m
	var view store.Store = m.store
	if s.wrap != nil {
		view = s.wrap(view)
	}
	bootstrapping := s.bootstrapping
	w := backup.New(backup.Config{
		KV: m.client, Store: view, Baton: store.LedgerBaton(m.store, view), CheckStore: func(context.Context) error { return nil },
		Coordinators: s.addresses, Tell: s.network.tell, AskLease: s.network.askLease, Bootstrapping: func() backup.Bootstrapping { return bootstrapping }, Log: log,
	})
	s.network.backupes.Store(s.addresses[i], w)
	s.tasks.Go(func() {
		defer m.client.Settle()
		m.ended <- m.Run(ctx, w)
	})
}

func (s *set) startAll() {
	for i := range s.members {
		s.start(i)
	}
}

// restart kills all three, and starts them again on a disk.
func (s *set) restart(disk ledgertest.Disk) { s.bootstrapWith(disk, nil) }

func (s *set) bootstrapWith(disk ledgertest.Disk, faults storetest.Hook) {
	for _, m := range s.members {
		m.kill()
	}
	s.kv.Bootstrap(disk)
	for i := range s.members {
		s.startWith(i, faults)
	}
}

func (s *set) awaitService() {
	s.Helper()
	deadline := time.Now().Add(time.Minute)
	for _, m := range s.members {
		for ; m.Sync(s.ctx, ledger.Latest) != nil; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				s.Fatal("the ledger does not serve")
			}
		}
	}
}

// serves reports whether any coordinator does at this moment.
func (s *set) serves() bool {
	return slices.ContainsFunc(s.members[:], func(m *member) bool { return m.CheckHealth(s.ctx, ledger.Latest) == nil })
}

func (s *set) setStoreFault(fault storetest.Fault, members ...*member) {
	for _, m := range members {
		m.store.SetHook(func(storetest.Call) storetest.Fault { return fault })
	}
}

func (s *set) cutStore() {
	s.setStoreFault(storetest.Fault{Err: storetest.ErrInjected}, s.members[:]...)
}

func (s *set) mendStore() { s.setStoreFault(storetest.Fault{}, s.members[:]...) }

func (s *set) objects(suffix string) (names []string) {
	for _, o := range s.bucket.Objects() {
		if strings.HasSuffix(o.Name, suffix) {
			names = append(names, o.Name)
		}
	}
	return names
}

// A holding is a crawl as its worker knows it.
type holding struct {
	id             string
	token, saved   int64
	epoch, version int64
}

// follow gives a holding its present assignment, and returns that.
func (s *set) follow(h *holding) *wire.Assignment {
	held := must(s.members[0].Watch(s.ctx, &wire.WatchRequest{Lease: "w"})).Changed
	a := held[slices.IndexFunc(held, func(a *wire.Assignment) bool { return a.Crawl == h.id })]
	h.token = a.Head.Token
	h.epoch, h.version = a.Epoch, a.Version
	return a
}

func (s *set) submit() *holding {
	l, spec := s.members[0], crawl.DefaultSpec()
	spec.Seeds = []string{"http://news.test/"}
	reply := must(l.Renew(s.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}, First: true}))
	c := must(l.Submit(s.ctx, "tenant", spec, ""))
	l.Confirm(s.ctx, ledger.OwnWork)
	return &holding{id: c.ID, token: c.Head.Token, epoch: reply.Epoch, version: c.Version}
}

// save commits one more page, and reports whether that was accepted.
func (s *set) save(h *holding, ending wire.Ending) bool {
	n := h.saved + 1
	reply, err := s.members[0].Commit(s.ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{{
		Crawl: h.id, Token: h.token, Epoch: h.epoch, Version: h.version, Generation: 1, Ending: ending,
		Position: &wire.Position{Sequence: n, Saved: n, Discovered: n, ArchiveBytes: n},
	}}})
	if err != nil || reply.Results[0].Rejected {
		return false
	}
	h.saved = n
	return true
}

func (s *set) saveMany(h *holding, pages int) {
	for range pages {
		if !s.save(h, wire.Ending_KEEP) {
			s.Fatalf("page %d was not accepted", h.saved+1)
		}
		time.Sleep(150 * time.Millisecond)
	}
}

func (s *set) wantShown(h *holding, state crawl.State, saved int64) {
	s.Helper()
	for i, m := range s.members {
		c, err := m.Crawl(s.ctx, ledger.Latest, h.id)
		if err != nil || c.Head.Position.Saved != saved || c.Record.State != string(state) {
			s.Fatalf("coordinator %d shows %v, %v, %v; want %s with %d pages", i, c.Record, c.Head, err, state, saved)
		}
		for _, listed := range []crawl.State{crawl.Running, crawl.Paused, crawl.Finished} {
			page, _, err := m.Crawls(s.ctx, ledger.Latest, ledger.Query{State: listed, Limit: 10})
			if err != nil || slices.ContainsFunc(page, func(c ledger.Crawl) bool { return c.ID == h.id }) != (listed == state) {
				s.Fatalf("coordinator %d lists as %s: %v, %v", i, listed, page, err)
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
