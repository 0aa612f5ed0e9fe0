package gate

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"
)

const (
	// AnyHost stands in an inventory for all hosts.
	AnyHost uint32 = 0
	// anyRest says that a lost lease may have left a rest at any host, although only those listed are in use.
	anyRest = AnyHost + 1
	// maxInventory is the most hosts that are listed one by one, in 400 KB. Beyond it
	// nothing is written, and the next gate waits for every lease.
	maxInventory = 100_000
	// After maxStaleness the next write is a fresh one, without the hosts that have fallen idle.
	maxStaleness = 5 * time.Second
)

// An InventoryChange is one write to the gate's inventory in the ledger.
type InventoryChange struct {
	Hosts []uint32 // digests of their names
	Fresh bool     // they replace all that was listed before
}

// The inventory lets a new leader start new crawls at once. A new gate cannot grant a host
// that a lease which it has not heard from may be using. So each gate lists a host, and its
// address, in the ledger before it first gives it out, and the next gate holds back only the listed ones.
//
// This struct is the gate's account of what the ledger lists for its epoch. An epoch that
// has written nothing counts as listing AnyHost.
type inventory struct {
	// inherited is the previous gate's. It stays in this one's while any lease is unheard, or may have left a rest.
	inherited map[uint32]bool
	boundless bool // the ledger lists AnyHost, and no write is under way that ends that

	size    int
	freshAt instant

	// These hosts are touched, and their settling is put off.
	contested []*host // until every lease is heard
	unlisted  []*host // until the next write
	listing   []*host // until the write that is under way

	addresses []*address // that this write adds
	overflows bool       // it lists AnyHost
}

func newInventory() inventory {
	return inventory{inherited: map[uint32]bool{AnyHost: true}, boundless: true}
}

// digest may be the same for two hosts, which only makes one of them wait needlessly.
func digest(name string) uint32 { return max(crc32.ChecksumIEEE([]byte(name)), anyRest+1) }

func (a *address) digest() uint32 { return digest(addressPrefix + a.name) }

// Inherit gives a new gate the inventory of the gate just before it, read after the leader
// was chosen. Other hosts than these need not wait for unheard leases. Call it first, or never.
func (g *Gate) Inherit(hosts []uint32) {
	if len(hosts) > 3*maxInventory { // Otherwise a series of short terms could pass on ever more.
		return
	}
	clear(g.inventory.inherited)
	for _, d := range hosts {
		g.inventory.inherited[d] = true
	}
}

// lists reports whether a host that the gate has only just heard of needs no write.
func (v *inventory) lists(name string) bool { return v.boundless || v.inherited[digest(name)] }

// putOff reports whether decisions about a touched host must wait, and notes for what.
func (g *Gate) putOff(h *host) bool {
	switch v := &g.inventory; {
	case g.unheard > 0 && g.mayBeInUse(h):
		v.contested = append(v.contested, h)
	case h.claims > 0 && (!h.listed || h.location != nil && !h.address.listed):
		v.unlisted = append(v.unlisted, h)
	default:
		return false
	}
	return true
}

// mayBeInUse reports whether the last gate may have given out the host, or another on its address.
func (g *Gate) mayBeInUse(h *host) bool {
	inherited := g.inventory.inherited
	return inherited[AnyHost] || inherited[digest(h.name)] || h.location != nil && inherited[h.address.digest()]
}

// mayHaveLostRest reports whether a lease that ended unknown to this gate may have asked the host.
func (g *Gate) mayHaveLostRest(h *host) bool {
	return g.inventory.inherited[anyRest] || g.mayBeInUse(h)
}

// InventoryDue reports whether [Gate.InventoryChange] has something to write.
func (g *Gate) InventoryDue() bool {
	v := &g.inventory
	if v.boundless {
		return len(g.hosts)+len(g.addresses) <= maxInventory/2 && (g.unheard == 0 || !v.inherited[AnyHost])
	}
	return len(v.unlisted) > 0
}

// knowsAll reports whether the gate has no more need of the inventory that it inherited.
func (g *Gate) knowsAll() bool { return g.unheard == 0 && g.now >= g.lastLoss+maxLostRest }

// InventoryChange returns the next write, if one is due. The caller makes it, fenced by the
// epoch, and calls [Gate.InventorySaved] before it asks again. A caller that never asks
// leaves the next gate without an inventory, and delays no grant.
func (g *Gate) InventoryChange(now time.Time) (change InventoryChange, due bool) {
	if !g.InventoryDue() {
		return change, false
	}
	at, v := g.clock.instant(now), &g.inventory
	g.now = max(g.now, at)
	v.listing, v.unlisted = v.unlisted, nil
	for _, h := range v.listing {
		if !h.listed {
			change.Hosts = append(change.Hosts, digest(h.name))
		}
		if h.location != nil && !h.address.listed {
			change.Hosts, v.addresses = append(change.Hosts, h.address.digest()), append(v.addresses, h.address)
		}
	}
	v.size += len(change.Hosts)
	if !v.boundless && v.size <= 2*maxInventory && at < v.freshAt+maxStaleness {
		return change, true
	}
	change = InventoryChange{Hosts: g.wholeInventory(), Fresh: true}
	v.boundless, v.overflows = false, slices.Contains(change.Hosts, AnyHost)
	v.size, v.freshAt = len(change.Hosts), at
	return change, true
}

// wholeInventory returns what a fresh write lists.
func (g *Gate) wholeInventory() []uint32 {
	v := &g.inventory
	if g.knowsAll() {
		v.inherited = nil
	} else if g.unheard == 0 && v.inherited[AnyHost] { // The next gate need not wait for every lease.
		v.inherited = map[uint32]bool{anyRest: true}
	}
	if len(g.hosts)+len(g.addresses) > maxInventory {
		return []uint32{AnyHost}
	}
	hosts := slices.Collect(maps.Keys(v.inherited))
	for name := range g.hosts {
		hosts = append(hosts, digest(name))
	}
	for _, a := range g.addresses {
		hosts = append(hosts, a.digest())
	}
	return hosts
}

// InventorySaved says that the latest change is in the ledger.
func (g *Gate) InventorySaved(now time.Time) {
	v := &g.inventory
	for _, h := range v.listing {
		h.listed = true
	}
	for _, a := range v.addresses {
		a.listed = true
	}
	g.touched, v.listing, v.addresses = append(g.touched, v.listing...), nil, nil
	v.boundless = v.overflows
	if v.boundless {
		for _, h := range g.hosts {
			h.listed = true
		}
		for _, a := range g.addresses {
			a.listed = true
		}
		g.touched, v.unlisted = append(g.touched, v.unlisted...), nil
	}
	g.now = g.clock.instant(now)
	g.settleTouched()
}
