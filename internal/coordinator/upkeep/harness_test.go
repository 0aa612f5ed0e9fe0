package upkeep_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

const lease = "worker"

// A world is a real ledger, keeper and sealers on a simulated clock. The test
// plays the holder, since it must know what every byte should be.
type world struct {
	findReplica func(context.Context) (store.Store, error) // for the next term; may be nil

	indexed bool // spans have entries. Otherwise they are like those of an older release
	terse   int  // one commit in so many does not say what it adds; zero: none
	shared  bool // all crawls name the same table in each generation
	*testing.T
	ctx     context.Context
	tasks   sync.WaitGroup
	policy  upkeep.Policy
	kv      *ledgertest.Cluster
	client  *ledgertest.Client // the keepers'
	ledger  *ledger.Ledger     // without faults
	leaders *ledger.Ledger
	store   *storetest.Store              // without faults
	shaky   *storetest.Store              // the keepers' and sealers' view
	wrap    func(store.Store) store.Store // for the next keeper; it may be nil
	catalog catalog.Catalog
	keeper  atomic.Pointer[upkeep.Keeper]
	term    atomic.Pointer[ledger.Term]
	names   atomic.Int64

	mu   sync.Mutex
	rand *rand.Rand
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func simulate(t *testing.T, seed uint64, policy upkeep.Policy, test func(*world)) {
	synctest.Test(t, func(t *testing.T) { inhabit(t, seed, policy, ledgertest.NewCluster(), storetest.New(), test) })
}

func inhabit(t *testing.T, seed uint64, policy upkeep.Policy, data *ledgertest.Cluster, objects *storetest.Store, test func(*world)) {
	ctx, cancel := context.WithCancel(t.Context())
	w := &world{T: t, ctx: ctx, policy: policy.WithDefaults(), kv: data, store: objects, rand: rand.New(rand.NewPCG(seed, 0))}
	w.shaky, w.client = w.store.View(nil), w.kv.Client(seed)
	defer func() { cancel(); w.tasks.Wait(); w.client.Settle() }()
	cache := catalog.NewCache(0)
	w.ledger, w.leaders = w.startLedger(ctx, w.kv.Client(0), cache), w.startLedger(ctx, w.client, catalog.NewCache(0))
	w.catalog = catalog.Catalog{Ledger: w.ledger, Cache: cache, Store: w.store}
	w.generation()
	w.elect()
	for runner := range int32(3) {
		w.tasks.Go(func() { w.runJobs(runner) })
	}
	test(w)
}

func (w *world) startLedger(ctx context.Context, data kv.KV, cache *catalog.Cache) *ledger.Ledger {
	l := ledger.New(ledger.Config{MaxRunning: 1 << 20, Retirements: cache, Log: slog.New(slog.DiscardHandler)})
	w.tasks.Go(func() { _ = l.Run(ctx, data) })
	check(l.Sync(w.ctx, ledger.Latest))
	return l
}

// elect starts a keeper, and leaves the last to find out for itself.
func (w *world) elect() {
	term, err := w.leaders.Lead(w.ctx, "leader")
	for err != nil {
		term, err = w.leaders.Lead(w.ctx, "leader")
	}
	cfg := upkeep.Config{
		Policy: w.policy, Ledger: w.leaders, Term: term, Store: w.shaky, Log: slog.New(slog.DiscardHandler),
		CheckStore: func(ctx context.Context) error { return store.CheckOwner(ctx, w.shaky, "") },
	}
	cfg.Replica = w.findReplica
	if w.wrap != nil {
		cfg.Store = w.wrap(cfg.Store)
	}
	cfg.Collect = upkeep.NewCollector(cfg).Collect
	keeper := upkeep.New(cfg)
	w.keeper.Store(keeper)
	w.term.Store(term)
	w.tasks.Go(func() { _ = keeper.Run(w.ctx) })
}

func pageOf(ctx context.Context, c catalog.Catalog, query ledger.Query) ([]ledger.Crawl, string, error) {
	page, err := c.Search(ctx, query, catalog.Filter{})
	return page.Crawls, page.Next, err
}

func (w *world) intN(n int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.rand.IntN(n)
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.intN(int(d))) }

func (w *world) generation() int64 {
	return must(w.ledger.Renew(w.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: lease, Name: lease, Slots: 64}, First: true})).Generation
}

func (w *world) newName() string { return pack.Name(w.generation(), fmt.Sprint(w.names.Add(1))) }

func (w *world) runJobs(runner int32) {
	sealer := archive.Sealer{Store: w.shaky, Compute: func(work func()) { work() }}
	for failure := ""; w.ctx.Err() == nil; {
		job := w.keeper.Load().Work(w.ctx, &wire.WorkRequest{Lease: lease, Runner: runner, Failure: failure})
		if failure = ""; job != nil && w.runJob(sealer, job) != nil {
			failure = "failed"
		}
	}
}

// runJob leaves useless files where they are, as a worker that crashes would.
func (w *world) runJob(sealer archive.Sealer, job *wire.Job) error {
	if archive.BytesToSeal(job) > 0 {
		requests, err := sealer.SealAll(w.ctx, job)
		for _, request := range requests {
			for tries := 0; err == nil && tries < 10; tries++ {
				var reply *wire.SealReply
				if reply, err = w.ledger.Seal(w.ctx, request); !reply.Early {
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		return err
	}
	request, err := sealer.Settle(w.ctx, job, w.newName())
	if err != nil {
		return err
	}
	return w.ledger.Update(w.ctx, ledger.OwnWork, func(s *rules.State, t *rules.Tx) error {
		s.Storage.Settle(t, request)
		return nil
	})
}

func (w *world) objects(prefix string) (names []string, size int64) {
	for _, object := range w.store.Objects() {
		if strings.HasPrefix(object.Name, prefix) {
			names, size = append(names, object.Name), size+object.Size
		}
	}
	return names, size
}

// A holder commits to one crawl.
type holder struct {
	*world
	id      string
	tamper  func(*wire.Commit) // plants a bug
	revisit func() index.Place // the original of the next record; it may be nil
	shelves bool               // every span of a gap
}

func (w *world) submit(tenant, key string) *holder {
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{"http://news.test/"}
	return &holder{world: w, id: must(w.ledger.Submit(w.ctx, tenant, spec, key)).ID, tamper: func(*wire.Commit) {}}
}

// records are the bytes of an archive from an offset on.
func (h *holder) records(start, length int64) []byte {
	data := make([]byte, length)
	for i := range data {
		at := start + int64(i)
		data[i] = byte(at) ^ byte(at>>8) ^ h.id[len(h.id)-1]
	}
	return data
}

// commit adds a span, and an object of the frontier, and takes a while over it.
func (h *holder) commit(delay time.Duration, ending wire.Ending) {
	c := must(h.ledger.Crawl(h.ctx, ledger.Latest, h.id))
	old, name, table := c.Head.Position, h.newName(), h.newName()
	if h.shared {
		table = pack.Name(pack.Generation(table), "shared")
	}
	log, err := pack.ReadLog(h.ctx, h.store, old)
	if err != nil {
		return // audit finds out whether anything is lost
	}
	writer := pack.NewWriter(name)
	run := pack.Run{Records: h.records(old.ArchiveBytes, int64(1+h.intN(600)))}
	if h.indexed {
		e := index.Entry{URL: fmt.Sprint("http://news.test/", old.Spans), Length: run.Size()}
		if h.revisit != nil {
			e.Original = h.revisit().String()
		}
		run.Entries = e.Append(nil)
	}
	span := writer.Records([]pack.Run{run})[0]
	span.Start = old.ArchiveBytes
	entry := &wire.LogEntry{Sequence: old.Sequence + 1, Spans: []*wire.Span{span}, Objects: []string{table}}
	position := &wire.Position{Sequence: entry.Sequence, ArchiveBytes: span.Start + span.Ref.Length, Spans: old.Spans + 1, Log: slices.Clone(old.Log)}
	if len(old.Log) == 4 { // a checkpoint, which names the first table again
		pack.Checkpoint(entry, append(log.Unsealed(c.Head), span), c.Head.SealedBytes)
		if entry.Shelves = log.Shelves(c.Head); h.shelves {
			pack.Shelve(writer, entry, 1)
		}
		entry.Objects = append(entry.Objects, log.Entries[0].Objects[len(log.Entries[0].Objects)-1])
		position.Log, log.Entries = nil, nil
	}
	position.Log = append(position.Log, writer.Section(must(proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}}))))
	if h.terse == 0 || h.intN(h.terse) > 0 {
		position.Added = pack.Added([]string{name, table}, position.Log)
	}
	log.Entries = append(log.Entries, entry)
	position.OldestGeneration, position.NewestGeneration = pack.Generation(name), pack.Generation(table)
	for _, object := range log.Objects(&wire.Head{Position: position}) {
		position.OldestGeneration = min(position.OldestGeneration, pack.Generation(object))
	}

	time.Sleep(delay / 2)
	check(writer.Upload(h.ctx, h.store))
	check(h.store.Put(h.ctx, table, strings.NewReader("table"), 5))
	time.Sleep(delay / 2)
	commit := &wire.Commit{Crawl: h.id, Token: c.Head.Token, Version: c.Record.Version, Position: position, Generation: pack.Generation(name), Ending: ending}
	h.tamper(commit)
	must(h.ledger.Commit(h.ctx, &wire.CommitRequest{Lease: lease, Commits: []*wire.Commit{commit}}))
}

func (h *holder) open() (*archive.Reader, error) {
	return archive.Open(h.ctx, h.store, h.manifest)
}

func (h *holder) manifest(ctx context.Context) (archive.Manifest, error) {
	c, err := h.catalog.Crawl(ctx, h.id)
	return archive.Manifest{Crawl: h.id, Created: time.Unix(0, c.Record.GetCreated()), Info: c.Record.GetInfo(), Head: c.Head, Files: c.Files}, err
}

// audit returns an error unless all that the crawl has committed can be read. It
// takes pause over each part of the download.
func (h *holder) audit(pause time.Duration) error {
	c := must(h.catalog.Crawl(h.ctx, h.id))
	log, err := pack.ReadLog(h.ctx, h.store, c.Head.Position)
	for i := 0; err == nil && i < len(log.Objects(c.Head)); i++ {
		_, err = h.store.Get(h.ctx, log.Objects(c.Head)[i], 0, 0)
	}
	if err != nil && proto.Equal(c.Head, must(h.catalog.Crawl(h.ctx, h.id)).Head) {
		return err
	}
	reader, err := h.open()
	if err != nil {
		return err
	}
	defer reader.Close()
	var got bytes.Buffer
	for err == nil {
		_, err = io.CopyN(&got, reader, 1000)
		time.Sleep(pause)
	}
	if err != io.EOF {
		return err
	}
	if !bytes.Contains(got.Bytes(), h.records(0, c.Head.Position.ArchiveBytes)) {
		return fmt.Errorf("the archive of %s has other bytes than were committed", h.id)
	}
	lookups := archive.NewIndex(h.store, 1<<20)
	for i := int64(0); h.indexed && i < c.Head.Position.Spans; i += 1 + c.Head.Position.Spans/8 {
		if _, found, err := lookups.Find(h.ctx, h.manifest, fmt.Sprint("http://news.test/", i)); !found {
			return fmt.Errorf("the index of %s lacks record %d: %w", h.id, i, err)
		}
	}
	return nil
}
