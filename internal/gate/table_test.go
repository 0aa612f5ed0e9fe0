package gate

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A rig is one agent wired straight to a gate.
type rig struct {
	now   time.Time
	agent *Agent
	gate  *Gate
}

func newRig() *rig {
	now := wallClock(0)
	r := &rig{now, NewAgent("lease", func() {}), New(now, 1, []string{"lease"}, time.Time{})}
	r.sync()
	return r
}

func (r *rig) open(crawl string, p Policy) *Table { return r.agent.Open(crawl, 1, p, func() {}) }

func (r *rig) call() {
	r.agent.Deliver(r.now, r.gate.Handle(r.now, r.agent.Request(r.now, r.gate.epoch)))
	r.gate.NewOrders()
}

func (r *rig) sync() (calls int) {
	for ; !r.agent.Settled() || r.gate.HasOrders("lease"); calls++ {
		r.call()
	}
	return calls
}

func (r *rig) pass(d time.Duration) {
	r.now = r.now.Add(d)
	r.agent.Tick(r.now)
	r.gate.Tick(r.now)
	r.sync()
}

func (r *rig) want(t *Table, hosts, urls int) {
	for i := range hosts {
		t.Want(r.now, fmt.Sprintf("www.site-%07d.test", i), urls, 0)
	}
}

func (r *rig) next(t *Table) *Turn {
	turn, _ := t.Next(r.now)
	return turn
}

// finish ends a turn whose last request has just taken latency.
func (r *rig) finish(t *Table, turn *Turn, latency time.Duration) {
	t.Observe(r.now, turn.Host, latency)
	t.End(r.now, turn, r.now)
}

func TestTurnsGrowAfterFirstContactAndLeaveURLsForOtherConnections(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 4, 0})
	r.want(table, 1, 41)
	r.sync()
	first := r.next(table)
	r.finish(table, first, 10*ms)
	got := []int{first.Requests}
	for turn := r.next(table); turn != nil; turn = r.next(table) {
		got = append(got, turn.Requests)
	}
	if want := []int{1, 10, 10, 10, 10}; !slices.Equal(got, want) {
		t.Errorf("turns of %v requests, want %v", got, want)
	}
}

func TestNextSaysWhenTheRestIsOver(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, second})
	r.want(table, 1, 9)
	r.sync()
	r.finish(table, r.next(table), 10*ms)
	r.pass(300 * ms)
	if turn, next := table.Next(r.now); turn != nil || next.Sub(r.now) != 700*ms {
		t.Errorf("got %v, ask again in %v", turn, next.Sub(r.now))
	}
	if r.pass(700*ms - 1); r.next(table) != nil {
		t.Error("got a turn before the rest was over")
	}
	if r.pass(1); r.next(table) == nil {
		t.Error("got no turn once the rest was over")
	}
}

func TestStricterPolicyRecallsTurnsAndLengthensRests(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 2, 0})
	r.want(table, 1, 9)
	r.sync()
	turns := []*Turn{r.next(table), r.next(table)}
	table.SetPolicy(r.now, Policy{1, 1, time.Minute})
	if got := table.Recalled(); !slices.Equal(got, turns) {
		t.Fatalf("recalled %v, want %v", got, turns)
	}
	for _, turn := range turns {
		r.pass(second)
		r.finish(table, turn, second)
	}
	if turn, next := table.Next(r.now); turn != nil || next.Sub(r.now) != time.Minute {
		t.Errorf("got %v, ask again in %v", turn, next.Sub(r.now))
	}
}

func TestShorterDelayShortensTheRestFromAnEarlierHolder(t *testing.T) {
	r := newRig()
	old := r.open("c", Policy{1, 1, time.Hour})
	r.want(old, 1, 9)
	r.sync()
	r.finish(old, r.next(old), 10*ms)
	old.Close(r.now)
	table := r.open("c", Policy{1, 1, time.Hour})
	r.want(table, 1, 8)
	if r.pass(time.Minute - second); r.next(table) != nil {
		t.Fatal("the new table did not wait")
	}
	table.SetPolicy(r.now, Policy{1, 1, second})
	if r.sync(); r.next(table) == nil {
		t.Error("the new table still waits")
	}
}

func TestStaleTicketIsNotUsedEvenWithoutATick(t *testing.T) {
	r := newRig()
	first, second := r.open("a", Policy{1, 1, 0}), r.open("b", Policy{1, 1, 0})
	r.want(first, 1, 9)
	r.want(second, 1, 9)
	r.sync()
	if r.now = r.now.Add(time.Second); r.next(first) != nil {
		t.Error("a turn on a ticket that was due a second ago")
	}
	if r.sync(); r.next(second) == nil {
		t.Error("the ticket did not pass on")
	}
}

func TestWarmHostsGoFirstButStarveNone(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, 0})
	r.want(table, 100, endless)
	r.sync()
	seen := map[string]bool{}
	turns := 0
	for ; len(seen) < 100 && turns < 1000; turns++ {
		turn := r.next(table)
		seen[turn.Host] = true
		r.pass(ms)
		r.finish(table, turn, ms)
	}
	if turns < 300 || turns > 400 {
		t.Errorf("%d turns reached %d hosts, want one cold turn in four", turns, len(seen))
	}
}

func TestDemand(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 4, second})
	expect := func(what string, want float64) {
		t.Helper()
		if got, _ := table.Demand(r.now); math.Abs(got-want) > 0.03*want {
			t.Errorf("%s: demand %.3f, want %.3f", what, got, want)
		}
	}
	table.Want(r.now, "a", 100, 0)
	r.sync()
	r.finish(table, r.next(table), second)
	expect("four connections, resting half the time", 2)
	table.Want(r.now, "a", 1, 0)
	expect("one URL", 0.5)
	turn := r.next(table)
	expect("that URL on a turn", 0.5)
	r.pass(30 * second)
	expect("its request hangs", 30.0/31)
	table.Want(r.now, "a", 100, 0)
	table.RetryAfter(r.now, "a", r.now.Add(time.Minute))
	r.finish(table, turn, second)
	expect("Retry-After", 0)
	r.pass(time.Minute)
	expect("after it", 2)
	table.SetCrawlDelay(r.now, "a", 9*second)
	expect("Crawl-delay", 0.1)
	table.Want(r.now, "a", 0, 0)
	expect("no URLs", 0)
}

func TestNewCrawlDoesNotQueueBehindAGiant(t *testing.T) {
	r := newRig()
	r.want(r.open("giant", Policy{1, 1, second}), 20*maxBatch, 10)
	r.call()
	small := r.open("small", Policy{1, 1, second})
	small.Want(r.now, "a", 1, 0)
	if r.call(); r.next(small) == nil {
		t.Error("no turn after one call")
	}
	if calls := r.sync(); calls < 18 {
		t.Errorf("the giant's other claims fitted in %d calls", calls)
	}
}

func TestNewGateRelearnsALargeTableBeforeItGrants(t *testing.T) {
	r := newRig()
	giant := r.open("giant", Policy{1, 1, second})
	r.want(giant, 5*maxBatch, 10)
	r.sync()
	for r.next(giant) != nil {
	}
	r.gate = New(r.now, 2, []string{"lease"}, time.Time{})
	rival := r.open("rival", Policy{1, 1, second})
	rival.Want(r.now, fmt.Sprintf("www.site-%07d.test", 5*maxBatch-1), 1, 0)
	if r.sync(); r.next(rival) != nil || len(giant.Recalled()) != 1 {
		t.Error("the rival should wait for the giant's turn, and that alone be recalled")
	}
}

func TestIdleHostsAreBounded(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, time.Minute})
	r.want(table, maxIdle+10, 1)
	r.sync()
	for turn := r.next(table); turn != nil; turn = r.next(table) {
		r.finish(table, turn, ms)
	}
	if *table.idle != maxIdle {
		t.Errorf("%d hosts are kept for their rests", *table.idle)
	}
	if r.pass(time.Minute); r.next(table) == nil || len(r.gate.hosts) != 10 {
		t.Errorf("after the rests: no turn, or the gate knows %d hosts", len(r.gate.hosts))
	}
}

func TestTablesAreSafeForConcurrentUse(t *testing.T) {
	r := newRig()
	var crawls sync.WaitGroup
	for i := range 4 {
		table := r.open(fmt.Sprint(i), Policy{1, 2, 0})
		r.want(table, 10, endless)
		r.sync()
		crawls.Go(func() {
			for range 1000 {
				if turn := r.next(table); turn != nil {
					r.finish(table, turn, ms)
				}
				table.Recalled()
				table.Demand(r.now)
			}
		})
	}
	for range 1000 {
		r.call()
		r.agent.Tick(r.now)
	}
	crawls.Wait()
}

func heapBytes() float64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkClaim grants 50,000 hosts to a giant, and visits each once.
func BenchmarkClaim(b *testing.B) {
	const hosts = 50_000
	build := func() *rig {
		r := newRig()
		table := r.open("giant", Policy{1, 1, second})
		r.want(table, hosts, 10)
		r.sync()
		for turn := r.next(table); turn != nil; turn = r.next(table) {
			r.finish(table, turn, ms)
		}
		return r
	}
	for b.Loop() {
		build()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/hosts, "ns/host")
	empty := heapBytes()
	r := build()
	both := heapBytes()
	r.gate = nil
	table := heapBytes()
	runtime.KeepAlive(r)
	b.ReportMetric((table-empty)/hosts, "table-B/host")
	b.ReportMetric((both-table)/hosts, "gate-B/host")
}

// BenchmarkExclusiveTurn is all the work for one turn in a table of 50,000 hosts.
func BenchmarkExclusiveTurn(b *testing.B) {
	r := newRig()
	table := r.open("giant", Policy{1, 1, second})
	r.want(table, 50_000, endless)
	r.sync()
	for b.Loop() {
		r.now = r.now.Add(100 * time.Microsecond)
		r.finish(table, r.next(table), ms)
	}
}

// BenchmarkSharedTurn is the work of table, agent and gate for one turn at a shared host.
func BenchmarkSharedTurn(b *testing.B) {
	for _, crawls := range []int{50, 10_000} {
		b.Run(fmt.Sprint(crawls), func(b *testing.B) {
			r := newRig()
			var woken []*Table
			for i := range crawls {
				var table *Table
				table = r.agent.Open(fmt.Sprint(i), 1, Policy{1 + i%10, 1, 100 * ms}, func() { woken = append(woken, table) })
				table.Want(r.now, "a", endless, 0)
			}
			for b.Loop() {
				r.pass(100 * ms)
				tables := woken
				woken = nil
				for _, table := range tables {
					if turn := r.next(table); turn != nil {
						r.finish(table, turn, ms)
					}
				}
				r.sync()
			}
		})
	}
}

func TestTurnsAtASharedHostGrowWhereSlotsAreSlowToCome(t *testing.T) {
	const latency, delay = 50 * time.Millisecond, 50 * time.Millisecond
	for _, c := range []struct {
		wait        time.Duration
		rivalWeight int
		requests    int
	}{
		{0, 1, 1},
		{100 * time.Millisecond, 1, 10},
		{100 * time.Millisecond, 49, 2}, // Longer ones would be too few in a window.
	} {
		r := newRig()
		table, rival := r.open("a", Policy{1, 1, delay}), r.open("b", Policy{c.rivalWeight, 1, delay})
		r.want(table, 1, 1_000_000)
		r.want(rival, 1, 1_000_000)
		var requests int
		for range 1000 {
			r.pass(delay)
			for _, table := range []*Table{rival, table} {
				if turn := r.next(table); turn != nil {
					r.pass(c.wait + time.Duration(turn.Requests)*(latency+delay) - delay)
					r.finish(table, turn, latency)
					r.sync()
					if table != rival {
						requests = turn.Requests
					}
				}
			}
		}
		if requests != c.requests {
			t.Errorf("waiting %v beside a weight of %d, turns have %d requests, want %d", c.wait, c.rivalWeight, requests, c.requests)
		}
	}
}

func TestNextHolderRestsByADelayThatTheLostOneCouldNotReport(t *testing.T) {
	r := newRig()
	old := r.open("c", Policy{1, 1, 0})
	r.want(old, 1, 9)
	r.sync()
	r.next(old)
	old.SetPolicy(r.now, Policy{1, 1, 2 * second}) // the gate never hears of this
	r.gate.Leave(r.now, "lease")
	r.gate.Tick(r.now)

	r.agent = NewAgent("lease", func() {})
	r.gate.Join(r.now, "lease")
	table := r.agent.Open("c", 2, Policy{1, 1, 2 * second}, func() {})
	r.want(table, 1, 9)
	r.sync()
	if r.pass(2*second - ms); r.next(table) != nil {
		t.Fatal("the new holder did not rest")
	}
	if r.pass(2 * ms); r.next(table) == nil {
		t.Error("the new holder still rests")
	}
}

func TestATicketThatLapsesWhileTheAddressIsBeingListedStallsNobody(t *testing.T) {
	r := newRig()
	save := func() {
		for _, due := r.gate.InventoryChange(r.now); due; _, due = r.gate.InventoryChange(r.now) {
			r.gate.InventorySaved(r.now)
		}
	}
	save()
	r.gate.Join(r.now, "other")
	other := func(sequence int64, report *wire.GateReport) {
		tables := []*wire.GateTable{{Id: 1, Crawl: "other", Token: 1, Reports: []*wire.GateReport{report}}}
		r.gate.Handle(r.now, &wire.GateRequest{Lease: "other", Epoch: 1, Sequence: sequence, Answered: sequence - 1, Tables: tables})
	}
	other(1, &wire.GateReport{Host: "a", Open: 1})
	table := r.open("c", Policy{1, 2, 0})
	table.Want(r.now, "a", 5, 0)
	r.sync()
	save()
	r.sync()
	turn := r.next(table)
	if turn == nil || !turn.Locate {
		t.Fatalf("the first turn is %+v", turn)
	}
	other(2, &wire.GateReport{Host: "a"}) // Its connection is offered just as the address becomes known.
	table.Located(r.now, "a", "192.0.2.1")
	table.End(r.now, turn, time.Time{})
	r.sync()
	r.pass(2 * ticketPatience) // The ledger is slow.
	save()
	for range 100 {
		if r.pass(100 * ms); r.next(table) != nil {
			return
		}
	}
	t.Error("the crawl got no further turn")
}

func TestClosingATableFreesAHostWhoseTurnWasNeverEnded(t *testing.T) {
	r := newRig()
	table, other := r.open("c", polite), r.open("other", polite)
	table.Want(r.now, "a", 1, 0)
	r.sync()
	r.next(table) // Its partition then panics.
	table.Close(r.now)
	other.Want(r.now, "a", 1, 0)
	if r.sync(); r.next(other) != nil {
		t.Error("the host got no rest")
	}
	if r.pass(polite.Delay); r.next(other) == nil {
		t.Error("the host is still taken")
	}
}

func TestAReportWithNegativeCountsHarmsNoOtherCrawl(t *testing.T) {
	r := newRig()
	r.gate.Join(r.now, "forger")
	forged := &wire.GateTable{Id: 1, Crawl: "forged", Reports: []*wire.GateReport{{Host: "a", Want: -1, Open: -5, Overstays: -1}}}
	r.gate.Handle(r.now, &wire.GateRequest{Lease: "forger", Epoch: 1, Sequence: 1, Tables: []*wire.GateTable{forged}})
	table := r.open("c", polite)
	table.Want(r.now, "a", 1, 0)
	if r.sync(); r.next(table) == nil {
		t.Error("no turn")
	}
}

// A crawl with a long delay leaves a table each time that it is suspended.
func TestAClaimMeetsOnlyItsCrawlsOtherClaimsOnTheSameHost(t *testing.T) {
	r := newRig()
	for i := range 1000 {
		table := r.open("c", Policy{1, 1, time.Hour})
		table.Want(r.now, fmt.Sprint("host", i%500), 1, 0)
		r.sync()
		if turn := r.next(table); turn != nil {
			r.finish(table, turn, ms)
		}
		table.Close(r.now)
	}
	r.sync()
	if group := r.gate.hosts["host7"].groups.first; len(r.gate.crawls["c"]) != 1000 || len(group.claims) != 2 {
		t.Errorf("%d tables, and %d claims on one host", len(r.gate.crawls["c"]), len(group.claims))
	}
	if r.pass(2 * time.Hour); len(r.gate.hosts) > 0 {
		t.Errorf("%d are left", len(r.gate.hosts))
	}
}
