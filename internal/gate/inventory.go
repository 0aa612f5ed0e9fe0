package gate

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
)

const (
	// AnyHost stands in an inventory for all hosts.
	AnyHost = 0
	// anyRest says that a lost lease may have left a rest at any host, although only those listed are in use.
	anyRest = AnyHost + 1
	// anyLongRest says that an unheard lease may know of a long rest at any host: see Gate.InheritAcrossRestart.
	anyLongRest = anyRest + 1
	// maxInventory is the most hosts that are listed one by one, in 800 KB. Beyond it
	// nothing is written, and the next gate waits for every lease.
	maxInventory = 100_000
	// After maxStaleness the next write is a fresh one, without the hosts that have fallen idle.
	maxStaleness = 5 * time.Second
)

// An InventoryChange is one write to the gate's inventory in the ledger.
type InventoryChange struct {
	Hosts []uint64 // listings of hosts and addresses
	Fresh bool     // they replace all that was listed before
}

// The inventory lets a new leader start new crawls at once. A new gate cannot grant a host that a lease which it has not
// heard from may be using. So each gate lists a host and its address in the ledger, with their taker, before it gives
// the host out. The next gate holds back only the hosts whose taker it has not heard from. For the one exception, see provisional.go.
//
// This struct is the gate's account of what the ledger lists for its epoch. An epoch that
// has written nothing counts as listing AnyHost.
type inventory struct {
	// inherited is the previous gate's, by digest. It stays in this one's while any lease is unheard, or may have left a rest.
	inherited map[uint32]taker
	boundless bool // the ledger lists AnyHost, and no write is under way that ends that

	// See Gate.InheritAcrossRestart.
	doubted    []uint64
	outlasting map[string]bool // the unheard leases that may be using a host which it lacks

	size    int
	freshAt instant

	// These hosts are touched, and their settling is put off.
	contested map[taker][]*host // until that taker is heard
	unlisted  []*host           // until the next write
	listing   []pendingListing  // until the write that is under way

	overflows bool // that write lists AnyHost
}

// A pendingListing is what the write that is under way says of a host, and of its address unless that is nil.
type pendingListing struct {
	host    *host
	address *address
	taker   taker
}

func newInventory() inventory {
	return inventory{inherited: map[uint32]taker{AnyHost: nobody}, boundless: true, contested: map[taker][]*host{}}
}

// digest may be the same for two names, which only makes a host wait needlessly.
func digest(name string) uint32 { return max(crc32.ChecksumIEEE([]byte(name)), anyLongRest+1) }

func (s *session) taker() taker { return taker(digest(s.lease)) }

// Inherit gives a new gate the inventory of the gate just before it, read after the leader
// was chosen. Other hosts than these need not wait for unheard leases. Call it first, or never.
func (g *Gate) Inherit(hosts []uint64) {
	if len(hosts) > 3*maxInventory { // Otherwise a series of short terms could pass on ever more.
		return
	}
	inherited := g.inventory.inherited
	clear(inherited)
	for _, l := range hosts {
		inherited[uint32(l)] = inherited[uint32(l)].and(taker(l >> 32))
	}
}

// InheritAcrossRestart is Inherit for an inventory that the coordinators have found on their disks. Should those be old
// copies, it may lack hosts. So the gate relies on it only once every lease has been heard or has ended, but for the stopped ones.
// Their permits had run out by the time of Doubt, so they can have left only a rest. Crawls with long rests therefore wait for every lease.
// It may be called at any time, but only once.
func (g *Gate) InheritAcrossRestart(now time.Time, hosts []uint64, stopped []string) {
	v := &g.inventory
	v.doubted, v.outlasting = append(slices.Clip(hosts), anyRest, anyLongRest), map[string]bool{}
	for lease, s := range g.sessions {
		if s.unheard && !slices.Contains(stopped, lease) {
			v.outlasting[lease] = true
		}
	}
	g.now = g.clock.instant(now)
	v.endDoubt(g)
	g.settleTouched()
}

// endDoubt inherits the doubted inventory if only stopped leases are unheard. Until then the gate has neither granted nor written anything.
func (v *inventory) endDoubt(g *Gate) {
	if v.doubted == nil || len(v.outlasting) > 0 {
		return
	}
	if g.unheard[anybody] > 0 {
		g.Inherit(v.doubted)
		g.touched = append(v.contested[anybody], g.touched...)
		delete(v.contested, anybody)
	}
	v.doubted = nil
}

func (v *inventory) inherits(digest uint32) bool {
	_, found := v.inherited[digest]
	return found
}

// lists returns for whom a host or an address that the gate has only just heard of needs no write.
func (v *inventory) lists(digest uint32) taker {
	if v.boundless {
		return anybody
	}
	return v.inherited[digest]
}

// putOff reports whether decisions about a touched host must wait, and notes for what.
func (g *Gate) putOff(h *host) bool {
	v := &g.inventory
	switch rival := g.unheardTaker(h); {
	case rival != nobody:
		v.contested[rival] = append(v.contested[rival], h)
	case h.claims > 0 && !h.isListed():
		v.unlisted = append(v.unlisted, h)
	default:
		return false
	}
	return true
}

func (h *host) isListed() bool {
	return h.listed.includes(h.claimant) && (h.location == nil || h.address.listed.includes(h.claimant))
}

// unheardTaker returns a taker that is yet to be heard, and may have been given the host, or another on its address.
func (g *Gate) unheardTaker(h *host) taker {
	if g.unheard[anybody] == 0 || failpoint.On("no-relearning") {
		return nobody
	}
	v := &g.inventory
	restsLong := h.asks.slow > 0
	switch ofHost := v.inherited[h.digest]; {
	case v.inherits(AnyHost), v.inherits(anyLongRest) && restsLong:
		return anybody
	case g.unheard[ofHost] > 0:
		return ofHost
	case h.location != nil && g.unheard[v.inherited[h.address.digest]] > 0:
		return v.inherited[h.address.digest]
	}
	return nobody
}

// stopAwaiting is for a lease that has now been heard, or has ended.
func (g *Gate) stopAwaiting(s *session) {
	s.unheard = false
	for _, t := range []taker{s.taker(), anybody} {
		if g.unheard[t]--; g.unheard[t] == 0 {
			g.touched = append(g.inventory.contested[t], g.touched...)
			delete(g.inventory.contested, t)
		}
	}
	if g.unheard[anybody] == 0 {
		g.provisional.allHeard()
	}
	delete(g.inventory.outlasting, s.lease)
	g.inventory.endDoubt(g)
}

// mayHaveLostRest reports whether a lease that ended unknown to this gate may have asked the host.
func (g *Gate) mayHaveLostRest(h *host) bool {
	v := &g.inventory
	return v.inherits(AnyHost) || v.inherits(anyRest) || v.inherits(h.digest) || h.location != nil && v.inherits(h.address.digest)
}

// InventoryDue reports whether [Gate.InventoryChange] has something to write.
func (g *Gate) InventoryDue() bool {
	v := &g.inventory
	if v.boundless {
		return len(g.hosts)+len(g.addresses) <= maxInventory/2 && (g.unheard[anybody] == 0 || !v.inherits(AnyHost)) && g.provisional.restedAt() <= g.now
	}
	return len(v.unlisted) > 0
}

// knowsAll reports whether the gate has no more need of the inventory that it inherited.
func (g *Gate) knowsAll() bool { return g.unheard[anybody] == 0 && g.now >= g.lastLoss+maxOwnRest }

// InventoryChange returns the next write, if one is due. The caller makes it, fenced by the
// epoch, and calls [Gate.InventorySaved] before it asks again. A caller that never asks
// leaves the next gate without an inventory, and delays no grant.
func (g *Gate) InventoryChange(now time.Time) (change InventoryChange, due bool) {
	if !g.InventoryDue() {
		return change, false
	}
	at, v := g.clock.instant(now), &g.inventory
	g.now = max(g.now, at)
	for _, h := range v.unlisted {
		if !h.listed.includes(h.claimant) {
			change.Hosts = append(change.Hosts, listing(h.digest, h.claimant))
		}
		if h.location != nil && !h.address.listed.includes(h.claimant) {
			change.Hosts = append(change.Hosts, listing(h.address.digest, h.claimant))
		}
	}
	v.size += len(change.Hosts)
	if v.boundless || v.size > 2*maxInventory || at >= v.freshAt+maxStaleness {
		change = InventoryChange{Hosts: g.wholeInventory(), Fresh: true}
		v.boundless, v.overflows = false, slices.Contains(change.Hosts, AnyHost)
		v.size, v.freshAt = len(change.Hosts), at
	}
	for _, h := range v.unlisted {
		pending := pendingListing{host: h, taker: h.claimant}
		if h.location != nil {
			pending.address = h.address
		}
		v.listing = append(v.listing, pending)
	}
	v.unlisted = nil
	g.provisional.noteWrite(change)
	return change, true
}

// wholeInventory returns what a fresh write lists. That leaves out the leases that have no claim on a host any more.
func (g *Gate) wholeInventory() (hosts []uint64) {
	g.pruneInherited()
	if len(g.hosts)+len(g.addresses) > maxInventory {
		return []uint64{AnyHost}
	}
	g.recountClaimants()
	takers := make(map[uint32]taker, len(g.hosts)+len(g.addresses))
	maps.Copy(takers, g.inventory.inherited)
	add := func(digest uint32, t taker) { takers[digest] = takers[digest].and(t) }
	for _, h := range g.hosts {
		h.listed = h.listed.within(h.claimant)
		add(h.digest, h.claimant)
		if h.location != nil {
			add(h.address.digest, h.claimant)
		}
	}
	for _, a := range g.addresses {
		a.listed = a.listed.within(takers[a.digest])
	}
	for digest, t := range takers {
		hosts = append(hosts, listing(digest, t))
	}
	return hosts
}

// pruneInherited leaves only what tells of lost rests, once every lease has been heard.
func (g *Gate) pruneInherited() {
	switch v := &g.inventory; {
	case g.unheard[anybody] > 0:
	case g.knowsAll():
		v.inherited = map[uint32]taker{}
	case v.inherits(AnyHost) || v.inherits(anyRest):
		v.inherited = map[uint32]taker{anyRest: nobody}
	default:
		for digest := range v.inherited {
			v.inherited[digest] = nobody
		}
	}
}

func (g *Gate) recountClaimants() {
	for _, h := range g.hosts {
		h.claimant = nobody
	}
	for _, s := range g.sessions {
		lease := s.taker()
		for _, t := range s.tables {
			for _, c := range t.claims {
				c.host.claimant = c.host.claimant.and(lease)
			}
		}
	}
}

// InventorySaved says that the latest change is in the ledger.
func (g *Gate) InventorySaved(now time.Time) {
	v := &g.inventory
	for _, l := range v.listing {
		l.host.listed = l.host.listed.and(l.taker)
		if l.address != nil {
			l.address.listed = l.address.listed.and(l.taker)
		}
		g.touched = append(g.touched, l.host)
	}
	v.listing, v.boundless = nil, v.overflows
	g.provisional.noteSaved()
	if v.boundless {
		for _, h := range g.hosts {
			h.listed = anybody
		}
		for _, a := range g.addresses {
			a.listed = anybody
		}
		g.touched, v.unlisted = append(g.touched, v.unlisted...), nil
	}
	g.now = g.clock.instant(now)
	g.settleTouched()
}
