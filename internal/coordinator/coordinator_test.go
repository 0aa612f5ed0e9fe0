package coordinator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

// cluster is three coordinators on a simulated clock and network.
type cluster struct {
	*testing.T
	ctx      context.Context
	tasks    sync.WaitGroup
	network  rpc.Network
	servers  []*server.Server
	handlers []http.Handler
	stores   []*storetest.Store // each one's view
	leader   atomic.Int64       // an index, or -1 for none
}

func nodeAddress(i int64) string { return fmt.Sprint("coordinator", i) }

func simulate(t *testing.T, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		net, kv, objects := rpctest.New(), ledgertest.NewCluster(), storetest.New()
		c := &cluster{T: t, ctx: ctx, network: net.From("workers")}
		defer func() { cancel(); c.tasks.Wait(); net.Close() }()
		for i := range int64(3) {
			address := nodeAddress(i)
			c.stores = append(c.stores, objects.View(nil))
			node := coordinator.New(coordinator.Parts{
				Names:    map[string]string{nodeAddress(0): "0", nodeAddress(1): "1", nodeAddress(2): "2"},
				HandOver: func(_ context.Context, to string) { c.leader.Store(int64(to[len(to)-1] - '0')) },
				Address:  address, Store: c.stores[i], Network: net.From(address), Secret: secret, Log: slog.New(slog.DiscardHandler),
			})
			node.Register(net.Listen(address))
			c.servers = append(c.servers, node.Server())
			c.handlers = append(c.handlers, node.Server().Handler(prometheus.NewRegistry()))
			c.tasks.Go(func() { _ = node.Run(ctx, kv.Client(0), func() bool { return c.leader.Load() == i }) })
		}
		time.Sleep(100 * time.Millisecond)
		test(c)
	})
}

func (c *cluster) leaderClient() rpc.LeaderClient {
	return rpc.NewLeaderClient(c.network.Conn(nodeAddress(c.leader.Load())))
}

// join starts a worker that renews its lease and reports a demand of three slots
// for each crawl that it holds. Its uploads fail while the result is set.
func (c *cluster) join(name string) *atomic.Bool {
	storeDown := new(atomic.Bool)
	ledger, lease := rpc.NewLedgerClient(c.network.Conn(nodeAddress(1))), &wire.Lease{Id: name, Name: name, Slots: 8}
	must(ledger.Renew(c.ctx, &wire.RenewRequest{Lease: lease, First: true}))
	c.tasks.Go(func() {
		for failing := int64(0); c.ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
			if failing += 500; !storeDown.Load() {
				failing = 0
			}
			renewed, _ := ledger.Renew(c.ctx, &wire.RenewRequest{Lease: lease})
			held, _ := ledger.Watch(c.ctx, &wire.WatchRequest{Lease: name, Known: map[string]*wire.AssignmentVersion{"none": {}}})
			usage := &wire.Usage{Lease: name, StoreFailingMs: failing}
			for _, a := range held.GetChanged() {
				usage.Demands = append(usage.Demands, &wire.Demand{Crawl: a.Crawl, Weight: 1, Slots: 3, LatencyS: 0.1})
			}
			_, _ = rpc.NewLeaderClient(c.network.Conn(renewed.GetLeaderAddress())).Report(c.ctx, usage)
		}
	})
	return storeDown
}

// operate makes a call of the operator's at one coordinator.
func operate[T any](c *cluster, coordinator int, method, path, body string) (answer T) {
	request, reply := httptest.NewRequestWithContext(c.ctx, method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+secret)
	c.handlers[coordinator].ServeHTTP(reply, request)
	if reply.Code != http.StatusOK {
		c.Fatalf("%s %s: %s", method, path, reply.Body)
	}
	check(json.Unmarshal(reply.Body.Bytes(), &answer))
	return answer
}

func library() httpapi.Caller { return httpapi.Caller{Tenant: "library"} }

func (c *cluster) submit() string {
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{"http://news.test/"}
	return must(c.servers[1].Crawls.CreateCrawl(c.ctx, library(), spec, "")).ID
}

func (c *cluster) partition(id string) api.Partition {
	return must(c.servers[2].Crawls.Partitions(c.ctx, library(), id))[0]
}

// A full Ceph does not say so. It stalls, while a polite crawl goes on fetching.
func TestStatusBlamesAStoreThatTakesNothing(t *testing.T) {
	simulate(t, func(c *cluster) {
		storeDown := c.join("w1")
		id := c.submit()
		for _, down := range []bool{true, false} {
			storeDown.Store(down)
			time.Sleep(8 * time.Second)
			if got := must(c.servers[2].Crawls.Crawl(c.ctx, library(), id)).Standing.Limit; (got == "store") != down {
				c.Errorf("with the store down=%v, the crawl is limited by %q", down, got)
			}
		}
	})
}

func TestStatusShowsTheLeadersStandingAndDoesWithout(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.join("w1")
		id := c.submit()
		for _, step := range []struct {
			leader int64
			demand float64
		}{{0, 3}, {-1, 0}, {1, 3}, {2, 3}} {
			c.leader.Store(step.leader)
			time.Sleep(8 * time.Second)
			if got := must(c.servers[2].Crawls.Crawl(c.ctx, library(), id)); got.Standing.Demand != step.demand || got.State != crawl.Running {
				c.Errorf("with leader %d: %s, %+v", step.leader, got.State, got.Standing)
			}
		}
		if p := c.partition(id); p.Token != 1 {
			c.Errorf("changes of leader moved the partition: token %d", p.Token)
		}
	})
}

func TestOnlyTheLeaderAnswersAndItsEpochGrows(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.join("w1")
		old := c.leaderClient()
		first := must(old.Gate(c.ctx, &wire.GateRequest{Lease: "w1"})).Epoch
		time.AfterFunc(time.Second, func() { c.leader.Store(2) })
		if reply, err := old.AwaitGate(c.ctx, &rpc.AwaitGateRequest{Lease: "w1"}); status.Code(err) != codes.Unavailable {
			c.Errorf("a wait at the old leader: %v, %v", reply, err)
		}
		time.Sleep(time.Second)
		if _, err := old.Report(c.ctx, &wire.Usage{Lease: "w1"}); status.Code(err) != codes.Unavailable {
			c.Errorf("a report to the old leader: %v", err)
		}
		if second := must(c.leaderClient().Gate(c.ctx, &wire.GateRequest{Lease: "w1"})).Epoch; second <= first {
			c.Errorf("epoch %d follows %d", second, first)
		}
	})
}

// claim tells the leader's gate that a crawl wants a host, and returns its order.
func (c *cluster) claim(lease string, report *wire.GateReport) *wire.GateOrder {
	request := &wire.GateRequest{Lease: lease}
	request.Epoch, request.Sequence, request.Complete = must(c.leaderClient().Gate(c.ctx, request)).Epoch, 1, true
	request.Tables = []*wire.GateTable{{Id: 1, Crawl: lease, Token: 1, Weight: 1, Connections: 8, Reports: []*wire.GateReport{report}}}
	if orders := must(c.leaderClient().Gate(c.ctx, request)).Orders; len(orders) > 0 {
		return orders[0]
	}
	must(c.leaderClient().AwaitGate(c.ctx, &rpc.AwaitGateRequest{Lease: lease})) // the host was not in the inventory
	return must(c.leaderClient().Gate(c.ctx, &wire.GateRequest{Lease: lease, Epoch: request.Epoch, Sequence: 2, Answered: 1})).Orders[0]
}

func TestNewLeadersGateKnowsLongRestsAndTheOperatorsSettings(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.join("w1")
		operate[api.HostPolicy](c, 1, "PUT", "/v1/hosts/news.test", `{"delay_ms": 0, "connections": 2}`)
		time.Sleep(time.Second)
		if order := c.claim("w1", &wire.GateReport{Host: "news.test", Want: 1}); order.Cap.GetConnections() != 2 {
			c.Errorf("the first leader's order: %v", order)
		}
		c.join("w2")
		c.claim("w2", &wire.GateReport{Host: "slow.test", Want: 1, CrawlDelay: int64(time.Minute)})
		must(rpc.NewLedgerClient(c.network.Conn(nodeAddress(1))).Leave(c.ctx, &wire.LeaveRequest{Lease: "w2"}))
		time.Sleep(time.Second)
		c.leader.Store(2)
		time.Sleep(time.Second)
		if order := c.claim("w1", &wire.GateReport{Host: "slow.test", Want: 1}); order.Cap.GetDelay() != int64(time.Minute) {
			c.Errorf("the second leader's order: %v", order)
		}
	})
}

func TestWorkerLosesItsPartitionsOnlyIfItAloneCannotReachTheStore(t *testing.T) {
	simulate(t, func(c *cluster) {
		stores := []*atomic.Bool{c.join("w1")}
		id := c.submit()
		stores = append(stores, c.join("w2"), c.join("w3"))
		setAll := func(down bool) {
			for _, store := range stores {
				store.Store(down)
			}
		}
		setAll(true)
		time.Sleep(30 * time.Second)
		setAll(false)
		time.Sleep(time.Second)
		stores[0].Store(true)
		time.Sleep(9 * time.Second)
		if p := c.partition(id); p.Token != 1 {
			c.Fatalf("the partition moved too soon, to %s", *p.Worker)
		}
		time.Sleep(3 * time.Second)
		for _, id := range []string{id, c.submit(), c.submit(), c.submit()} {
			if *c.partition(id).Worker == "w1" {
				c.Fatal("w1 holds a partition")
			}
		}
		stores[0].Store(false)
		time.Sleep(2 * time.Second)
		for n := 0; *c.partition(c.submit()).Worker != "w1"; n++ {
			if n == 50 {
				c.Fatal("w1 gets no partitions after its store has mended")
			}
		}
	})
}

// Full gateways keep a few workers waiting at any moment, and each for longer than a cut would be borne.
func TestSwampedStoreIsNotMistakenForCutsAndDoesNotHideOne(t *testing.T) {
	simulate(t, func(c *cluster) {
		const workers = 20
		var stores []*atomic.Bool
		for i := range workers {
			stores = append(stores, c.join(fmt.Sprint("w", i)))
		}
		var ids []string
		for range 2 * workers {
			ids = append(ids, c.submit())
		}
		tokens := func() (sum int64) {
			for _, id := range ids {
				sum += c.partition(id).Token
			}
			return sum
		}
		random, turn := rand.New(rand.NewPCG(1, 1)), 0
		swamp := func(d time.Duration) {
			for range d / (4 * time.Second) {
				store := stores[1+turn%(workers-1)]
				store.Store(true)
				time.AfterFunc(6*time.Second+time.Duration(random.Int64N(int64(12*time.Second))), func() { store.Store(false) })
				turn++
				time.Sleep(4 * time.Second)
			}
		}
		barred := func() bool {
			return !slices.ContainsFunc(ids, func(id string) bool { return *c.partition(id).Worker == "w0" })
		}
		swamp(time.Minute)
		before := tokens()
		swamp(5 * time.Minute)
		if moves := tokens() - before; moves > 0 {
			c.Errorf("%d partitions moved, after %d in the first minute", moves, before-int64(len(ids)))
		}
		stores[0].Store(true)
		if swamp(40 * time.Second); !barred() {
			c.Error("a worker that is cut off keeps its partitions while the store is swamped")
		}

		time.Sleep(2 * time.Minute)
		was := c.partition(ids[0])
		var holder int
		must(fmt.Sscanf(*was.Worker, "w%d", &holder))
		stores[holder].Store(true)
		if time.Sleep(12 * time.Second); c.partition(ids[0]).Token == was.Token {
			c.Error("the leader stays patient after the store has mended")
		}
	})
}

func TestAnotherTenantsCrawlIsLikeNone(t *testing.T) {
	simulate(t, func(c *cluster) {
		id, b, stranger := c.submit(), c.servers[0], httpapi.Caller{Tenant: "museum"}
		errorOf := func(_ any, err error) error { return err }
		attempts := func(id string) []error {
			return []error{
				errorOf(b.Crawls.Crawl(c.ctx, stranger, id)),
				errorOf(b.Crawls.UpdateCrawl(c.ctx, stranger, id, func(*crawl.Spec) error { return nil })),
				errorOf(b.Crawls.SuspendCrawl(c.ctx, stranger, id)),
				errorOf(b.Crawls.ResumeCrawl(c.ctx, stranger, id)),
				errorOf(b.Crawls.CancelCrawl(c.ctx, stranger, id)),
				errorOf(b.Crawls.Partitions(c.ctx, stranger, id)),
				errorOf(b.Reading.OpenArchive(c.ctx, stranger, id)),
				b.Crawls.DeleteCrawl(c.ctx, stranger, id),
			}
		}
		missing := attempts("missing")
		for i, err := range attempts(id) {
			if httpapi.Status(err) != http.StatusNotFound || err.Error() != missing[i].Error() {
				c.Errorf("call %d: %v, against %v", i, err, missing[i])
			}
		}
		if page := must(b.Crawls.ListCrawls(c.ctx, stranger, api.CrawlQuery{Tenant: "library", Limit: 10})); len(page.Crawls) > 0 {
			c.Errorf("the stranger's list: %+v", page)
		}
		archive := must(b.Reading.OpenArchive(c.ctx, library(), id))
		defer archive.Close()
		if len(must(io.ReadAll(archive))) == 0 {
			c.Error("the owner's archive lacks its warcinfo record")
		}
	})
}

func TestUpkeepYieldsOnlyWhenManyCrawlsLoseTheirHolder(t *testing.T) {
	for crawls, want := range map[int]bool{3: false, 60: true} {
		simulate(t, func(c *cluster) {
			ledger := rpc.NewLedgerClient(c.network.Conn(nodeAddress(1)))
			silent := &wire.RenewRequest{Lease: &wire.Lease{Id: "w0", Name: "w0", Slots: 64}, First: true}
			must(ledger.Renew(c.ctx, silent))
			for range crawls {
				c.submit()
			}
			_, _ = c.leaderClient().Report(c.ctx, &wire.Usage{Lease: "w0"}) // the first plan waits for it
			commits := &wire.CommitRequest{Lease: "w0"}                     // or they would be moved as newcomers
			for _, a := range must(ledger.Watch(c.ctx, &wire.WatchRequest{Lease: "w0"})).Changed {
				commits.Commits = append(commits.Commits, &wire.Commit{Crawl: a.Crawl, Token: a.Head.Token, Position: &wire.Position{Sequence: 1}, Generation: 1})
			}
			must(ledger.Commit(c.ctx, commits))
			c.join("w1")
			for _, step := range []struct {
				wait  time.Duration
				yield bool
			}{{2 * time.Second, want}, {6 * time.Second, false}} {
				time.Sleep(step.wait)
				if grants := must(c.leaderClient().Report(c.ctx, &wire.Usage{Lease: "w1"})); grants.YieldMs > 0 != step.yield {
					c.Errorf("%d crawls, another %v later: yield for %d ms", crawls, step.wait, grants.YieldMs)
				}
			}
		})
	}
}

func TestALeaderHandsOverOnlyIfAnotherHasTheStoreThatItLacks(t *testing.T) {
	for _, fault := range []storetest.Fault{{Err: storetest.ErrInjected}, {Delay: time.Hour}} {
		simulate(t, func(c *cluster) {
			for _, view := range c.stores {
				view.SetHook(func(storetest.Call) storetest.Fault { return fault })
			}
			time.Sleep(time.Minute)
			if leader := c.leader.Load(); leader != 0 {
				c.Errorf("in an outage, the lead went to %d", leader)
			}
			c.stores[2].SetHook(nil)
			time.Sleep(10 * time.Minute)
			if leader := c.leader.Load(); leader != 2 {
				c.Errorf("%d leads, and has no store", leader)
			}
		})
	}
}

func TestACrawlOfManySeedsIsRefusedWhileTheStoreIsAway(t *testing.T) {
	simulate(t, func(c *cluster) {
		for _, view := range c.stores {
			view.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
		}
		spec := crawl.DefaultSpec()
		for i := range crawl.MaxInlineSeeds + 1 {
			spec.Seeds = append(spec.Seeds, fmt.Sprint("http://news.test/", i))
		}
		_, err := c.servers[0].Crawls.CreateCrawl(c.Context(), httpapi.Caller{Tenant: "operator", Operator: true}, spec, "")
		if err == nil {
			t.Error("it was accepted, although its seeds lie nowhere")
		}
	})
}
