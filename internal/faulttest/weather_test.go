package faulttest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

// A condition is a fault while it lasts. Each of its functions may be nil, and
// otherwise adds to what the other conditions have decided.
type condition struct {
	hides    wire.PartitionID // from the workers that should hold it
	call     func(from, to, method string, f *rpctest.Fault)
	store    func(node string, op storetest.Op, f *storetest.Fault)
	starves  func(storetest.Call) bool // such a call waits for 20 s
	noRoom   func(name string) bool    // for an upload
	garble   func(node string) bool    // a read of the store
	steadily bool                      // it garbles the same bit of each
	ledger   func(node string, f *ledgertest.Faults)
	route    func(node string) route // to all sites
	// impostor returns what answers a node in a gateway's place, or nil.
	impostor func(node string, gateway int) http.Handler
	// step is told of each call that a process is about to make, and may kill it.
	// It then says whether the call got out first.
	step func(p *process, step string) (sent bool)

	lifted       func()
	bootstrapped func(group uint64) // the ledger has a new raft group
}

// The steps that are not methods of a node.
const stepUpload, stepTransaction = "upload", "transaction"

// weather is the conditions in force.
type weather struct {
	mu         sync.Mutex
	conditions []*condition
}

func (w *weather) current() []*condition {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.conditions
}

func (w *weather) ledgerFaults(node string) ledgertest.Faults {
	faults := ledgertest.Faults{Delay: 3 * ms, WatchDelay: 3 * ms}
	for _, cond := range w.current() {
		if cond.ledger != nil {
			cond.ledger(node, &faults)
		}
	}
	return faults
}

// impose puts a condition in force until lift is called.
func (c *cluster) impose(cond condition) (lift func()) {
	change := func(edit func([]*condition) []*condition) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.weather.mu.Lock()
		c.weather.conditions = edit(slices.Clone(c.weather.conditions))
		c.weather.mu.Unlock()
		for _, node := range c.coordinators {
			c.processes[node].kv.SetFaults(c.weather.ledgerFaults(node))
		}
	}
	change(func(all []*condition) []*condition { return append(all, &cond) })
	return func() {
		change(func(all []*condition) []*condition {
			return slices.DeleteFunc(all, func(other *condition) bool { return other == &cond })
		})
		if cond.lifted != nil {
			cond.lifted()
		}
	}
}

// endure keeps a condition in force for a while.
func (c *cluster) endure(d time.Duration, cond condition) {
	defer c.impose(cond)()
	c.sleep(d)
}

// step reports whether a call gets out, and whether its process lives to hear the answer.
func (c *cluster) step(p *process, step string) (sent, alive bool) {
	for _, cond := range c.weather.current() {
		if cond.step != nil && !p.dead() {
			sent = cond.step(p, step)
		}
	}
	return sent || !p.dead(), !p.dead()
}

func (c *cluster) callFault(call rpctest.Call) rpctest.Fault {
	from, to := nodeOf(call.From), nodeOf(call.To)
	p := c.process(from)
	if p.id != call.From {
		return rpctest.Fault{Refuse: true}
	}
	sent, alive := c.step(p, call.Method)
	f := rpctest.Fault{Refuse: !sent, Late: !alive, Delay: c.dice.between(ms/4, 2*ms), ReplyDelay: c.dice.between(ms/4, 2*ms)}
	for _, cond := range c.weather.current() {
		if cond.call != nil {
			cond.call(from, to, call.Method, &f)
		}
	}
	return f
}

// trippingKV lets a coordinator die just before or after a transaction.
type trippingKV struct {
	kv.KV
	c *cluster
	p *process
}

func (t trippingKV) Apply(ctx context.Context, batch []kv.Txn) ([]bool, int64, error) {
	sent, alive := t.c.step(t.p, stepTransaction)
	if alive {
		held, revision, err := t.KV.Apply(ctx, batch)
		if err != nil {
			t.p.doubted.Store(t.c.history.tick())
		}
		return held, revision, err
	}
	if sent {
		_, _, _ = t.KV.Apply(t.c.ctx, batch) // nobody is left to hear the answer
	}
	return nil, 0, ledgertest.ErrInjected
}

// objects is the store, which keeps no promise about an upload until it has acknowledged it.
type objects struct {
	*storetest.Store

	mu           sync.Mutex
	acknowledged map[string]bool // by name, for every upload that has returned
}

// losePower drops the objects whose uploads landed but were never acknowledged.
func (o *objects) losePower() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for name, acknowledged := range o.acknowledged {
		if !acknowledged {
			_ = o.Delete(context.Background(), name) // this view has no faults
		}
	}
}

// storeView is the store as one process sees it.
type storeView struct {
	store.Store
	c     *cluster
	p     *process
	reads *sync.Map
}

func (c *cluster) storeOf(p *process) store.Store {
	return storeView{c: c, p: p, reads: new(sync.Map), Store: c.objects.View(func(call storetest.Call) storetest.Fault {
		if call.Op != storetest.Get {
			c.history.count(p.node, "store", c.now())
		}
		f := storetest.Fault{Delay: c.dice.between(2*ms, 60*ms)}
		if call.Op == storetest.Put {
			if sent, alive := c.step(p, stepUpload); !alive {
				return storetest.Fault{Err: storetest.ErrInjected, Lands: sent}
			}
		}
		for _, cond := range c.weather.current() {
			if cond.store != nil {
				cond.store(p.node, call.Op, &f)
			}
			if cond.starves != nil && cond.starves(call) {
				f.Delay = 20 * second
			}
			if cond.noRoom != nil && call.Op == storetest.Put && cond.noRoom(call.Name) {
				f.Err = store.ErrFull
			}
		}
		return f
	})}
}

func (s storeView) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	o := s.c.objects
	o.mu.Lock()
	before := o.acknowledged[name]
	delete(o.acknowledged, name) // a loss of power must not fall between the landing and the answer
	o.mu.Unlock()
	err := s.Store.Put(ctx, name, data, size)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.acknowledged[name] = o.acknowledged[name] || before || err == nil
	return err
}

func (s storeView) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	sent := s.c.now()
	body, err := s.Store.Get(ctx, name, offset, length)
	// Sealing reads each span, as fast as it can. Any other read may be part of a storm.
	_, repeated := s.reads.LoadOrStore(fmt.Sprint(name, "@", offset), nil)
	if repeated || err != nil || !bytes.Contains(debug.Stack(), []byte("internal/archive.")) {
		s.c.history.count(s.p.node, "store", sent)
	}
	garbles := func(cond *condition) bool { return cond.garble != nil && cond.garble(s.p.node) }
	if err != nil || !slices.ContainsFunc(s.c.weather.current(), garbles) {
		return body, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if steady := func(cond *condition) bool { return cond.steadily }; len(data) > 0 && slices.ContainsFunc(s.c.weather.current(), steady) {
		data[len(data)/2] ^= 1
	} else if len(data) > 0 {
		data[s.c.dice.below(len(data))] ^= 1 << s.c.dice.below(8)
	}
	return io.NopCloser(bytes.NewReader(data)), err
}
