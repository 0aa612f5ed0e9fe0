// Package ledgertest is a kv.KV in memory, with faults to inject. It waits
// only on channels and timers, so it works under testing/synctest.
package ledgertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// ErrInjected is the error of every injected fault.
var ErrInjected = errors.New("injected ledger fault")

var errOtherGroup = errors.New("the coordinators have convened again")

// Cluster is the data that all its Clients share.
type Cluster struct {
	mu        sync.Mutex
	group     uint64
	entries   map[string]kv.Entry
	revision  int64
	history   []kv.Entry // the changes from compacted on
	compacted int64
	changed   chan struct{}
	observe   func(group uint64, changes []kv.Entry)
}

// NewCluster returns an empty Cluster.
func NewCluster() *Cluster {
	return &Cluster{group: rand.Uint64(), entries: map[string]kv.Entry{}, revision: 1, changed: make(chan struct{})}
}

// Observe has f called with each revision's changes as they are made, and with all
// entries when a new group bootstraps. It must not call back in.
func (c *Cluster) Observe(f func(group uint64, changes []kv.Entry)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.observe = f
}

// Compact forgets all history but the last revision, which ends the watches that
// are behind.
func (c *Cluster) Compact() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.history, c.compacted = slices.Clone(c.since(c.revision)), c.revision
}

// A Disk is what the coordinators' disks held at one moment. The zero value is empty disks.
type Disk struct {
	entries  map[string]kv.Entry
	revision int64
}

// Has reports whether it holds a key.
func (d Disk) Has(key string) bool { return d.entries[key].Version > 0 }

// Disk copies the data.
func (c *Cluster) Disk() Disk {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Disk{maps.Clone(c.entries), c.revision}
}

// Bootstrap begins a new raft group from a disk. The calls and watches of the last group fail.
func (c *Cluster) Bootstrap(disk Disk) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.group, c.entries, c.revision = rand.Uint64(), map[string]kv.Entry{}, max(1, disk.revision)
	maps.Copy(c.entries, disk.entries)
	c.history, c.compacted = nil, c.revision
	if c.observe != nil {
		c.observe(c.group, slices.Collect(maps.Values(c.entries)))
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *Cluster) apply(group uint64, batch []kv.Txn) ([]bool, int64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if group != c.group {
		return nil, 0, errOtherGroup
	}
	held, written := make([]bool, len(batch)), map[string]bool{}
	var changes []kv.Entry
	for i, txn := range batch {
		held[i] = !slices.ContainsFunc(txn.If, c.fails)
		for _, w := range txn.Then {
			if written[w.Key] {
				return nil, 0, fmt.Errorf("key %s is written twice", w.Key)
			}
			written[w.Key] = true
			old, exists := c.entries[w.Key]
			switch {
			case held[i] && !w.Delete:
				changes = append(changes, kv.Entry{Key: w.Key, Value: slices.Clone(w.Value), Revision: c.revision + 1, Version: old.Version + 1})
			case held[i] && exists:
				changes = append(changes, kv.Entry{Key: w.Key, Revision: c.revision + 1})
			}
		}
	}
	if len(changes) > 0 {
		c.record(changes)
	}
	return held, c.revision, nil
}

func (c *Cluster) fails(cond kv.Condition) bool {
	if cond.VersionBelow > 0 {
		return c.entries[cond.Key].Version >= cond.VersionBelow
	}
	return c.entries[cond.Key].Revision != cond.Revision
}

func (c *Cluster) record(changes []kv.Entry) {
	c.revision++
	for _, e := range changes {
		if c.entries[e.Key] = e; e.Version == 0 {
			delete(c.entries, e.Key)
		}
	}
	c.history = append(c.history, changes...)
	if c.observe != nil {
		c.observe(c.group, changes)
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

// since returns the history from a revision on. The caller holds the lock.
func (c *Cluster) since(revision int64) []kv.Entry {
	i, _ := slices.BinarySearchFunc(c.history, revision, func(e kv.Entry, r int64) int { return cmp.Compare(e.Revision, r) })
	return slices.Clip(c.history[i:])
}

// Faults are what goes wrong for one Client. Rates are chances for each call.
type Faults struct {
	Cut        bool          // calls and watches hang, as without a quorum
	Delay      time.Duration // the most that a call takes on its way there, and again on its way back
	LeastDelay time.Duration // is added to that on a write's way there
	WatchDelay time.Duration // the most that a delivery lags
	FailRate   float64       // a call fails without effect
	LostRate   float64       // a write takes effect, and fails
	LateRate   float64       // a write fails, and takes effect up to LateBy afterwards
	LateBy     time.Duration
}

// Client is one coordinator's kv.KV.
type Client struct {
	cluster  *Cluster
	group    atomic.Uint64
	barriers atomic.Int64
	late     sync.WaitGroup

	mu      sync.Mutex
	random  *rand.Rand
	faults  Faults
	changed chan struct{}
}

// Client returns an attached KV without faults. The seed decides those that are set later.
func (c *Cluster) Client(seed uint64) *Client {
	client := &Client{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), changed: make(chan struct{})}
	c.mu.Lock()
	defer c.mu.Unlock()
	client.group.Store(c.group)
	return client
}

// SetFaults replaces the client's faults.
func (c *Client) SetFaults(faults Faults) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults = faults
	close(c.changed)
	c.changed = make(chan struct{})
}

// Settle waits until the writes that land late have landed.
func (c *Client) Settle() { c.late.Wait() }

// draw returns the current faults and a number from 0 to 1.
func (c *Client) draw() (Faults, float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.faults, c.random.Float64()
}

// travel waits for a random part of most, and then for as long as the client is cut off.
func (c *Client) travel(ctx context.Context, most time.Duration) error {
	if most > 0 {
		_, part := c.draw()
		select {
		case <-time.After(time.Duration(part * float64(most))):
		case <-ctx.Done():
		}
	}
	for ctx.Err() == nil {
		c.mu.Lock()
		cut, changed := c.faults.Cut, c.changed
		c.mu.Unlock()
		if !cut {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// call runs do between the two legs of a round trip.
func (c *Client) call(ctx context.Context, do func() error) error {
	faults, chance := c.draw()
	if err := c.travel(ctx, faults.Delay); err != nil {
		return err
	}
	if chance < faults.FailRate {
		return ErrInjected
	}
	if err := do(); err != nil {
		return err
	}
	return c.travel(ctx, faults.Delay)
}

// Apply implements kv.KV.
func (c *Client) Apply(ctx context.Context, batch []kv.Txn) (held []bool, revision int64, err error) {
	group := c.group.Load()
	err = c.call(ctx, func() (err error) {
		faults, chance := c.draw()
		time.Sleep(faults.LeastDelay)
		if chance < faults.LateRate {
			c.late.Go(func() {
				time.Sleep(time.Duration(chance / faults.LateRate * float64(faults.LateBy)))
				_, _, _ = c.cluster.apply(group, batch) // nobody waits for the answer
			})
			return ErrInjected
		}
		if held, revision, err = c.cluster.apply(group, batch); err == nil && chance < faults.LateRate+faults.LostRate {
			return ErrInjected
		}
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	return held, revision, nil
}

// read runs look on the cluster's data, in the middle of a round trip.
func (c *Client) read(ctx context.Context, look func(*Cluster)) error {
	return c.call(ctx, func() error {
		c.cluster.mu.Lock()
		defer c.cluster.mu.Unlock()
		look(c.cluster)
		if c.group.Load() != c.cluster.group {
			return errOtherGroup
		}
		return nil
	})
}

// Attach implements kv.KV.
func (c *Client) Attach(ctx context.Context) (uint64, error) {
	err := c.read(ctx, func(cluster *Cluster) { c.group.Store(cluster.group) })
	return c.group.Load(), err
}

// Revision implements kv.KV.
func (c *Client) Revision(ctx context.Context) (revision int64, err error) {
	c.barriers.Add(1)
	err = c.read(ctx, func(cluster *Cluster) { revision = cluster.revision })
	return revision, err
}

// Snapshot implements kv.KV.
func (c *Client) Snapshot(ctx context.Context) (entries []kv.Entry, revision int64, err error) {
	err = c.read(ctx, func(cluster *Cluster) {
		entries = slices.SortedFunc(maps.Values(cluster.entries), func(a, b kv.Entry) int { return strings.Compare(a.Key, b.Key) })
		revision = cluster.revision
	})
	return entries, revision, err
}

// Watch implements kv.KV.
func (c *Client) Watch(ctx context.Context, after int64, deliver func([]kv.Entry)) error {
	for {
		c.cluster.mu.Lock()
		compacted, changes, changed := after+1 < c.cluster.compacted, c.cluster.since(after+1), c.cluster.changed
		group := c.cluster.group
		c.cluster.mu.Unlock()
		if group != c.group.Load() {
			return errOtherGroup
		}
		if compacted {
			return kv.ErrCompacted
		}
		if len(changes) == 0 {
			select {
			case <-changed:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		faults, _ := c.draw()
		if err := c.travel(ctx, faults.WatchDelay); err != nil {
			return err
		}
		deliver(changes)
		after = changes[len(changes)-1].Revision
	}
}

// Barriers counts the calls of Revision.
func (c *Client) Barriers() int64 { return c.barriers.Load() }
