package catalog

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

// bytesPerEntry is what a cached crawl costs apart from its encoding.
const bytesPerEntry = 320

// nodeBytes is for the segments and the nodes of the index that were read last.
const nodeBytes = 64 << 20

// A Cache holds the crawls that this coordinator has lately seen retire, so that it needs no
// store to list or read them. It is the ledger's RetirementListener.
//
// It is never out of date, because the ledger tells it too when a retired crawl
// changes or is deleted. For each list it knows a floor: every retired crawl of that
// list which it lacks has an id at or below the floor.
type Cache struct {
	limitBytes int64
	nodes      *tree.Cache // what has been read from the store

	// noOrphansAfter is one more than the LastDeletion after which no deleted collection had a retired mark left.
	noOrphansAfter atomic.Int64

	mu        sync.RWMutex
	usedBytes int64
	byTenant  map[string][]*entry   // in order of id; the tenant "" has all
	uses      map[string]*tenantUse // by tenant
	unseen    string                // the newest crawl that retired before the ledger was loaded
	evicted   map[listKey]string    // the newest of each list for which there was no more room
}

// A tenantUse is what one tenant's crawls take.
type tenantUse struct {
	queue []*entry // in order of retirement; a deleted crawl keeps its place
	bytes int64
}

// A listKey selects crawls. An empty field matches all.
type listKey struct {
	tenant string
	state  crawl.State
}

type entry struct {
	id string
	listKey
	label
	data []byte // a wire.RetiredCrawl; encoded, it is small, and Go's collector does not look inside
}

// NewCache returns a Cache of about limitBytes.
func NewCache(limitBytes int64) *Cache {
	c := &Cache{limitBytes: limitBytes, nodes: tree.NewCache(min(nodeBytes, 16*limitBytes))}
	c.Loaded("")
	return c
}

// Unheard returns a Cache that listens to no ledger, and so leaves all retired crawls to the store.
func Unheard() *Cache {
	c := &Cache{nodes: tree.NewCache(nodeBytes)}
	c.Loaded(strings.Repeat("z", idLength))
	return c
}

// Loaded empties the cache, since it may have missed deletions.
func (c *Cache) Loaded(newestRetired string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.usedBytes, c.uses, c.unseen = 0, map[string]*tenantUse{}, newestRetired
	c.byTenant, c.evicted = map[string][]*entry{}, map[listKey]string{}
}

// Retired adds a crawl, and if it must evicts those that retired longest ago, of the tenants that take most.
func (c *Cache) Retired(retired ledger.Crawl) {
	id, record := retired.ID, retired.Record
	data, err := proto.Marshal(&wire.RetiredCrawl{Record: record, Seeds: retired.Spec.Seeds, Head: retired.Head, Files: retired.Files})
	e := &entry{id, listKey{record.Tenant, crawl.State(record.State)}, labelOf(retired), data}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil { // the store has it, in any case
		c.raiseFloors(e)
		return
	}
	for _, tenant := range []string{"", e.tenant} {
		i, _ := position(c.byTenant[tenant], id)
		c.byTenant[tenant] = slices.Insert(c.byTenant[tenant], i, e)
	}
	own := cmp.Or(c.uses[e.tenant], &tenantUse{})
	own.queue, own.bytes = append(own.queue, e), own.bytes+e.bytes()
	c.uses[e.tenant], c.usedBytes = own, c.usedBytes+e.bytes()
	for c.usedBytes > c.limitBytes {
		c.evict()
	}
}

func (e *entry) bytes() int64 { return bytesPerEntry + int64(cap(e.data)+len(e.name)) }

func (c *Cache) evict() {
	var largest *tenantUse
	for _, p := range c.uses {
		if largest == nil || p.bytes > largest.bytes || p.bytes == largest.bytes && p.queue[0].id < largest.queue[0].id {
			largest = p
		}
	}
	oldest := largest.queue[0]
	largest.queue[0], largest.queue = nil, largest.queue[1:]
	largest.bytes, c.usedBytes = largest.bytes-oldest.bytes(), c.usedBytes-oldest.bytes()
	if len(largest.queue) == 0 {
		delete(c.uses, oldest.tenant)
	}
	if c.remove(oldest.id) {
		c.raiseFloors(oldest)
	}
}

// Deleted forgets a crawl.
func (c *Cache) Deleted(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(id)
}

// Changed leaves a crawl to the store.
func (c *Cache) Changed(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i, found := position(c.byTenant[""], id); found {
		c.raiseFloors(c.byTenant[""][i])
		c.remove(id)
	}
}

func position(entries []*entry, id string) (index int, found bool) {
	return slices.BinarySearchFunc(entries, id, func(e *entry, id string) int { return strings.Compare(e.id, id) })
}

func (c *Cache) remove(id string) (found bool) {
	i, found := position(c.byTenant[""], id)
	if !found {
		return false
	}
	for _, tenant := range []string{c.byTenant[""][i].tenant, ""} {
		i, _ := position(c.byTenant[tenant], id)
		c.byTenant[tenant] = slices.Delete(c.byTenant[tenant], i, i+1)
	}
	return true
}

// raiseFloors notes that only the store has this crawl.
func (c *Cache) raiseFloors(e *entry) {
	for _, list := range []listKey{{}, {tenant: e.tenant}, {state: e.state}, e.listKey} {
		c.evicted[list] = max(c.evicted[list], e.id)
	}
}

// get returns a crawl's encoded record or, if it lacks that, whether the store may have it.
func (c *Cache) get(id string) (data []byte, askStore bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if i, found := position(c.byTenant[""], id); found {
		return c.byTenant[""][i].data, false
	}
	return nil, id <= max(c.unseen, c.evicted[listKey{}])
}

// page returns, by id, the encoded records of the newest crawls that match: one more than
// a page of them. The floor is empty if no other retired crawl can match.
func (c *Cache) page(query ledger.Query, matches func(*label) bool) (records map[string][]byte, floor string) {
	if query.State != "" && !query.State.Ended() {
		return nil, ""
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	entries := c.byTenant[query.Tenant]
	if query.Before != "" {
		end, _ := position(entries, query.Before)
		entries = entries[:end]
	}
	records = map[string][]byte{}
	for _, e := range slices.Backward(entries) {
		if len(records) > query.Limit {
			break
		}
		if (query.State == "" || query.State == e.state) && matches(&e.label) {
			records[e.id] = e.data
		}
	}
	return records, max(c.unseen, c.evicted[listKey{query.Tenant, query.State}])
}
