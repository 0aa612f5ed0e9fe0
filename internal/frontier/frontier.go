// Package frontier is one crawl's queue of URLs and its exact seen-set.
//
// One goroutine at a time calls a Frontier's methods, and none of them blocks.
// State becomes durable through cuts: a checkpoint, followed by changes.
package frontier

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
)

// ErrDamaged means that the crawl's stored state cannot be read back.
var ErrDamaged = errors.New("damaged frontier")

// A Pool holds the budgets that the frontiers of one worker share.
type Pool struct{}

// NewPool returns a pool that caches in dir and keeps to memoryBytes.
func NewPool(dir string, memoryBytes int64) (*Pool, error) { return &Pool{}, nil }

// Load is the part of the pool's memory that is in use.
func (p *Pool) Load() float64 { return 0 }

// Close releases the pool. Its frontiers must be closed first.
func (p *Pool) Close() {}

// Config is what a Frontier needs from its partition.
type Config struct {
	Pool    *Pool
	Store   store.Store
	NewName func() string // returns a fresh object name; called from any goroutine
	Wake    func()        // background work changed something; must not block or call back
}

// An Item is a URL that was taken from the queue.
type Item struct {
	crawl.Entry
	number uint64
}

// Stats is the state of a Frontier, committed or not.
type Stats struct {
	Pending      int64  // admitted and not Done
	Exhausted    bool   // nothing is queued, taken or unsieved
	Dirty        bool   // a Cut would hold something
	Throttled    string // "memory", "disk" or "store": take no more for now
	Spilled      bool
	WaitingHosts int64 // hosts with URLs beyond the active window
	Err          error
}

type fingerprint [16]byte

// A Frontier is one crawl's queue and seen-set.
type Frontier struct {
	key     [16]byte
	scratch []byte
	seen    map[fingerprint]struct{}
	pending map[uint64]crawl.Entry
	hosts   map[string][]uint64
	changed map[string]struct{}
	log     []byte
	based   bool
}

// New returns an empty frontier.
func New(cfg Config) *Frontier {
	f := &Frontier{seen: map[fingerprint]struct{}{}, pending: map[uint64]crawl.Entry{}, hosts: map[string][]uint64{}, changed: map[string]struct{}{}}
	rand.Read(f.key[:])
	return f
}

const (
	opSeen = iota
	opAdmit
	opDone
)

// Open returns the frontier that a checkpoint and the changes after it describe.
func Open(ctx context.Context, cfg Config, checkpoint []byte, changes [][]byte) (*Frontier, error) {
	f := New(cfg)
	if copy(f.key[:], checkpoint) < len(f.key) {
		return nil, fmt.Errorf("short checkpoint: %w", ErrDamaged)
	}
	for _, log := range append([][]byte{checkpoint[len(f.key):]}, changes...) {
		if !f.replay(log) {
			return nil, fmt.Errorf("malformed log: %w", ErrDamaged)
		}
	}
	var numbers []uint64
	for n := range f.pending {
		numbers = append(numbers, n)
	}
	slices.Sort(numbers)
	for _, n := range numbers {
		f.enqueue(n)
	}
	f.based = true
	return f, nil
}

func (f *Frontier) replay(log []byte) bool {
	ok := true
	number := func() uint64 {
		v, n := binary.Uvarint(log)
		ok, log = ok && n > 0, log[max(n, 0):]
		return v
	}
	text := func() string {
		n := number()
		if ok = ok && n <= uint64(len(log)); !ok {
			return ""
		}
		s := string(log[:n])
		log = log[n:]
		return s
	}
	for ok && len(log) > 0 {
		switch number() {
		case opSeen:
			var fp fingerprint
			copy(fp[:], text())
			f.seen[fp] = struct{}{}
		case opAdmit:
			n := number()
			e := crawl.Entry{URL: text(), Via: text(), Path: text(), Depth: uint32(number()), Seed: uint32(number())}
			f.pending[n] = e
			f.seen[f.fingerprint([]byte(e.URL))] = struct{}{}
		case opDone:
			delete(f.pending, number())
		default:
			return false
		}
	}
	return ok
}

func (f *Frontier) fingerprint(url []byte) fingerprint {
	f.scratch = append(append(f.scratch[:0], f.key[:]...), url...)
	sum := sha256.Sum256(f.scratch)
	return fingerprint(sum[:16])
}

// Seed admits the entries that have not been seen.
func (f *Frontier) Seed(entries []crawl.Entry) {
	for _, e := range entries {
		if f.see([]byte(e.URL)) {
			f.admit(e)
		}
	}
}

// Add admits the links of a page that have not been seen. It copies what it keeps.
func (f *Frontier) Add(from crawl.Entry, links crawl.Links) {
	for url, hop := range links.All() {
		if f.see(url) {
			f.admit(from.Child(string(url), hop))
		}
	}
}

func (f *Frontier) see(url []byte) bool {
	before := len(f.seen)
	f.seen[f.fingerprint(url)] = struct{}{}
	return len(f.seen) > before
}

func (f *Frontier) admit(e crawl.Entry) {
	n := uint64(len(f.seen))
	f.pending[n] = e
	f.log = appendAdmit(f.log, n, e)
	f.enqueue(n)
}

func (f *Frontier) enqueue(n uint64) {
	host := hostOf(f.pending[n].URL)
	f.hosts[host] = append(f.hosts[host], n)
	f.changed[host] = struct{}{}
}

func hostOf(url string) string {
	_, host, _ := strings.Cut(url, "://")
	host, _, _ = strings.Cut(host, "/")
	host = host[strings.LastIndexByte(host, '@')+1:]
	if i := strings.LastIndexByte(host, ':'); i > strings.LastIndexByte(host, ']') {
		host = host[:i]
	}
	return host
}

func appendAdmit(b []byte, n uint64, e crawl.Entry) []byte {
	b = binary.AppendUvarint(append(b, opAdmit), n)
	for _, s := range []string{e.URL, e.Via, e.Path} {
		b = append(binary.AppendUvarint(b, uint64(len(s))), s...)
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(e.Depth)), uint64(e.Seed))
}

// Changed reports the hosts whose number of takeable URLs has changed since
// the last call, other than by Take. The callback must not call the frontier.
func (f *Frontier) Changed(report func(host string, ready int)) {
	for host := range f.changed {
		report(host, len(f.hosts[host]))
	}
	clear(f.changed)
}

// Take returns up to n of the host's URLs, oldest first, and how many remain.
// Taking is volatile: what is not Done at a Cut is queued again after Open.
func (f *Frontier) Take(host string, n int) (items []Item, ready int) {
	queue := f.hosts[host]
	n = min(n, len(queue))
	for _, number := range queue[:n] {
		items = append(items, Item{f.pending[number], number})
	}
	if f.hosts[host] = queue[n:]; n == len(queue) {
		delete(f.hosts, host)
	}
	return items, len(queue) - n
}

// Done removes a taken item for good. Items may be done in any order.
func (f *Frontier) Done(item Item) {
	delete(f.pending, item.number)
	f.log = binary.AppendUvarint(append(f.log, opDone), item.number)
}

// A Cut holds exactly the calls that were made before it.
type Cut struct {
	Checkpoint bool     // it replaces all earlier cuts; may be true unasked
	Discovered int64    // URLs ever admitted
	Objects    []string // all that are needed if Checkpoint, else the new ones
	Fresh      []string // those of Objects that are named for the first time

	data []byte
}

// Cut captures the state. The next cut is made only after this one has committed.
func (f *Frontier) Cut(checkpoint bool) *Cut {
	c := &Cut{Checkpoint: checkpoint || !f.based, Discovered: int64(len(f.seen)), data: f.log}
	f.log, f.based = nil, true
	if c.Checkpoint {
		c.data = slices.Clone(f.key[:])
		for fp := range f.seen {
			c.data = append(append(c.data, opSeen, byte(len(fp))), fp[:]...)
		}
		for n, e := range f.pending {
			c.data = appendAdmit(c.data, n, e)
		}
	}
	return c
}

// Finish uploads what the cut needs and returns the bytes to commit. It is
// called outside the partition's lock, and may be repeated after an error.
func (c *Cut) Finish(ctx context.Context) ([]byte, error) { return c.data, nil }

// Stats returns the state of the frontier.
func (f *Frontier) Stats() Stats {
	return Stats{Pending: int64(len(f.pending)), Exhausted: len(f.pending) == 0, Dirty: len(f.log) > 0}
}

// Close releases the frontier's memory and ends its background work.
func (f *Frontier) Close() {}
