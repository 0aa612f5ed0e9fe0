package faulttest

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

// A fault strikes, and returns when all that it broke has been mended.
type fault struct {
	name   string
	strike func(c *cluster, d *dice)
}

// A trouble is a condition, which a test may impose for as long as it likes.
type trouble struct {
	name string
	draw func(c *cluster, d *dice) condition
}

// stormFaults is what a storm draws from. Those listed twice are twice as likely.
func stormFaults() []fault {
	faults := []fault{
		{"a worker crashes", crashWorker}, {"a worker crashes", crashWorker},
		{"a node crashes between two steps", crashAtStep}, {"a node crashes between two steps", crashAtStep},
		{"several nodes lose power", losePower},
		{"a worker drains", drainWorker},
		{"the leader changes", changeLeader},
		{"two nodes believe that they lead", splitLeadership},
		{"the ledger compacts", func(c *cluster, _ *dice) { c.kv.Compact() }},
	}
	for _, tr := range slices.Concat(outages(), greyFailures(), flakiness(), flakiness()) {
		faults = append(faults, fault{tr.name, func(c *cluster, d *dice) {
			c.endure(pick(d, 500*ms, 2*second, 3*second, 5*second, 12*second, 30*second), tr.draw(c, d))
		}})
	}
	return faults
}

func crashWorker(c *cluster, d *dice) { c.crash(d, pick(d, c.workers...)) }

// crash kills nodes at once, and starts them again after a while.
func (c *cluster) crash(d *dice, nodes ...string) {
	c.log.Info("crash", "nodes", nodes)
	for _, node := range nodes {
		c.process(node).kill()
	}
	c.objects.losePower()
	down := pick(d, 0, second, 5*second)
	if slices.ContainsFunc(c.leading(), func(node string) bool { return slices.Contains(nodes, node) }) {
		changeLeader(c, d)
	}
	c.sleep(down)
	for _, node := range nodes {
		c.start(node)
	}
}

// crashAtStep kills whichever node next makes some kind of call, either just
// before it or just after it has left.
func crashAtStep(c *cluster, d *dice) {
	fatal := pick(d, stepUpload, stepUpload, stepTransaction, rpc.Ledger_Commit_FullMethodName, rpc.Ledger_Commit_FullMethodName,
		rpc.Lender_Exchange_FullMethodName, rpc.Leader_Gate_FullMethodName, rpc.Ledger_Renew_FullMethodName)
	sent, victim := d.chance(0.5), make(chan string, 1)
	var left atomic.Int64
	left.Store(int64(1 + d.below(8)))
	defer c.impose(condition{step: func(p *process, step string) bool {
		if step == fatal && left.Add(-1) == 0 {
			c.log.Info("dying", "node", p.id, "step", step, "sent", sent)
			p.kill()
			victim <- p.node
		}
		return sent
	}})()
	select {
	case node := <-victim:
		c.crash(d, node)
	case <-time.After(5 * second):
		if left.Swap(-1) <= 0 {
			c.crash(d, <-victim)
		}
	}
}

func losePower(c *cluster, d *dice) {
	part := pick(d, 0.4, 1)
	c.crash(d, slices.DeleteFunc(c.nodes(), func(string) bool { return !d.chance(part) })...)
}

func drainWorker(c *cluster, d *dice) {
	p := c.process(pick(d, c.workers...))
	p.drain()
	select {
	case <-p.done:
	case <-time.After(time.Minute):
		c.breach("%s has not stopped a minute after it was told to drain", p.id)
		p.kill()
	}
	c.sleep(pick(d, 0, 2*second))
	c.start(p.node)
}

// changeLeader holds an election, during which the ledger does not answer.
func changeLeader(c *cluster, d *dice) {
	c.lead()
	c.endure(d.between(0, 1200*ms), cutLedger(everyone))
	c.lead(pick(d, c.coordinators...))
}

// splitLeadership elects a second leader. The first may be cut off from the
// ledger, as it would be in etcd, or may go on to fight for its term.
func splitLeadership(c *cluster, d *dice) {
	old, next := c.leading(), pick(d, c.coordinators...)
	cut := d.chance(0.6)
	c.lead(append(slices.Clone(old), next)...)
	c.endure(d.between(500*ms, 6*second), cutLedger(func(node string) bool { return cut && node != next && slices.Contains(old, node) }))
	c.lead(next)
}

// outages strike all workers alike, so they are nobody's fault.
func outages() []trouble {
	return []trouble{
		{"the ledger has no quorum", func(*cluster, *dice) condition { return cutLedger(everyone) }},
		{"the coordinators refuse all calls", func(*cluster, *dice) condition {
			cond := cutLedger(everyone)
			cond.call = func(_, to, _ string, f *rpctest.Fault) { f.Refuse = f.Refuse || !isWorker(to) }
			return cond
		}},
		{"the leader is frozen", freezeLeader},
		{"the store stalls", func(*cluster, *dice) condition { return stallStore(everyone) }},
		{"the store fails", func(*cluster, *dice) condition { return failStore(everyone) }},
		{"the store is full", func(*cluster, *dice) condition {
			return condition{store: func(_ string, op storetest.Op, f *storetest.Fault) {
				if op == storetest.Put {
					f.Err = store.ErrFull
				}
			}}
		}},
	}
}

// freezeLeader leaves it believing that it leads, until the next election.
func freezeLeader(c *cluster, d *dice) condition {
	first := d.below(len(c.coordinators))
	if leaders := c.leading(); len(leaders) > 0 {
		first = slices.Index(c.coordinators, leaders[0])
	}
	frozen, next := c.coordinators[first], c.coordinators[(first+1)%len(c.coordinators)]
	c.lead(frozen, next)
	cond := cutLedger(only(frozen))
	cond.call = dropCalls(func(from, to, _ string) bool { return from == frozen || to == frozen }, true).call
	cond.lifted = func() { c.lead(next) }
	return cond
}

// greyFailures leave a cluster that could go on working, if it knew whom to avoid.
func greyFailures() []trouble {
	cutWorker := func(name string, from func(to, method string) bool) trouble {
		return trouble{name, func(c *cluster, d *dice) condition {
			victim := pick(d, c.workers...)
			return dropCalls(func(caller, to, method string) bool { return caller == victim && from(to, method) }, d.chance(0.5))
		}}
	}
	return []trouble{
		{"a worker's calls to the store hang", func(c *cluster, d *dice) condition { return stallStore(only(pick(d, c.workers...))) }},
		{"a worker's calls to the store fail", func(c *cluster, d *dice) condition { return failStore(only(pick(d, c.workers...))) }},
		cutWorker("a worker cannot reach its lenders", func(to, _ string) bool { return isWorker(to) }),
		cutWorker("a worker cannot reach the leader", func(_, method string) bool { return strings.HasPrefix(method, "/"+rpc.Leader_ServiceDesc.ServiceName) }),
		cutWorker("a worker cannot reach the coordinators", func(to, _ string) bool { return !isWorker(to) }),
		{"a worker's borrowers cannot reach it", func(c *cluster, d *dice) condition {
			victim := pick(d, c.workers...)
			return dropCalls(func(_, to, _ string) bool { return to == victim }, d.chance(0.5))
		}},
		{"one node cannot reach another", func(c *cluster, d *dice) condition {
			a, b := pick(d, c.workers...), pick(d, c.nodes()...)
			return dropCalls(func(from, to, _ string) bool { return from == a && to == b }, d.chance(0.5))
		}},
		{"the ledger is slow", func(*cluster, *dice) condition {
			return condition{ledger: func(_ string, f *ledgertest.Faults) { f.Delay = max(f.Delay, 400*ms) }}
		}},
	}
}

// flakiness strikes calls at random.
func flakiness() []trouble {
	return []trouble{
		{"messages are lost", func(c *cluster, d *dice) condition {
			rate := pick(d, 0.05, 0.3)
			return condition{call: func(_, _, _ string, f *rpctest.Fault) {
				f.DropRequest = f.DropRequest || d.chance(rate)
				f.DropReply = f.DropReply || d.chance(rate)
			}}
		}},
		{"calls land late", func(c *cluster, d *dice) condition {
			rate, prefix := pick(d, 0.1, 0.5), pick(d, "", rpc.Lender_Exchange_FullMethodName, rpc.Ledger_Commit_FullMethodName)
			return condition{call: func(_, _, method string, f *rpctest.Fault) {
				if strings.HasPrefix(method, prefix) && d.chance(rate) {
					f.Late, f.Delay = true, d.between(0, 8*second)
				}
			}}
		}},
		{"transactions fail, or land unanswered", func(c *cluster, d *dice) condition {
			rate, lag := pick(d, 0.03, 0.2), pick(d, 0, 300*ms)
			return condition{ledger: func(_ string, f *ledgertest.Faults) {
				f.FailRate, f.LostRate, f.LateRate, f.LateBy, f.WatchDelay = rate, rate, rate, 5*second, lag
			}}
		}},
		{"the store fails, lands unanswered, and garbles", func(c *cluster, d *dice) condition {
			rate := pick(d, 0.1, 0.5)
			return condition{
				store: func(_ string, _ storetest.Op, f *storetest.Fault) {
					if d.chance(rate) {
						f.Err, f.Lands, f.Delay = storetest.ErrInjected, d.chance(0.5), d.between(0, second)
					}
				},
				garble: func(string) bool { return d.chance(rate) },
			}
		}},
		{"a node's reads are all garbled", func(c *cluster, d *dice) condition { return condition{garble: only(pick(d, c.nodes()...))} }},
	}
}

func everyone(string) bool { return true }

func only(node string) func(string) bool { return func(other string) bool { return other == node } }

func cutLedger(strikes func(node string) bool) condition {
	return condition{ledger: func(node string, f *ledgertest.Faults) { f.Cut = f.Cut || strikes(node) }}
}

// dropCalls cuts one way: either the requests are lost, or their replies.
func dropCalls(strikes func(from, to, method string) bool, requests bool) condition {
	return condition{call: func(from, to, method string, f *rpctest.Fault) {
		if strikes(from, to, method) {
			f.DropRequest, f.DropReply = f.DropRequest || requests, true
		}
	}}
}

// stallStore makes each call take 30 s, and then fail.
func stallStore(strikes func(node string) bool) condition {
	return condition{store: func(node string, _ storetest.Op, f *storetest.Fault) {
		if strikes(node) {
			f.Delay, f.Err = 30*second, storetest.ErrInjected
		}
	}}
}

func failStore(strikes func(node string) bool) condition {
	return condition{store: func(node string, _ storetest.Op, f *storetest.Fault) {
		if strikes(node) {
			f.Err = storetest.ErrInjected
		}
	}}
}
