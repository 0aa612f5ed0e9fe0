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

// inventory is the gate's account of what the ledger lists for its epoch: every host
// that a lease may be using or resting from. An epoch that has written nothing lists AnyHost.
type inventory struct {
	// inherited is the previous gate's. It stays in this one's while any lease is unheard.
	inherited map[uint32]bool
	boundless bool // the ledger lists AnyHost, and no write is under way that ends that

	size    int
	freshAt instant

	// These hosts are touched, and their settling is put off.
	contested []*host // until every lease is heard
	unlisted  []*host // until the next write
	listing   []*host // until the write that is under way
	overflows bool    // that write lists AnyHost
}

func newInventory() inventory {
	return inventory{inherited: map[uint32]bool{AnyHost: true}, boundless: true}
}

// digest may be the same for two hosts, which only makes one of them wait needlessly.
func digest(name string) uint32 { return max(crc32.ChecksumIEEE([]byte(name)), AnyHost+1) }

// Inherit gives a new gate the inventory of the gate just before it, read after the leader
// was chosen. Other hosts than these need not wait for unheard leases. Call it first, or never.
func (g *Gate) Inherit(hosts []uint32) {
	if len(hosts) > 3*maxInventory { // or a series of short terms could pass on ever more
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
	case g.unheard > 0 && (v.inherited[AnyHost] || v.inherited[digest(h.name)]):
		v.contested = append(v.contested, h)
	case !h.listed && h.claims > 0:
		v.unlisted = append(v.unlisted, h)
	default:
		return false
	}
	return true
}

// InventoryDue reports whether [Gate.InventoryChange] has something to write.
func (g *Gate) InventoryDue() bool {
	v := &g.inventory
	if v.boundless {
		return len(g.hosts) <= maxInventory/2 && (g.unheard == 0 || !v.inherited[AnyHost])
	}
	return len(v.unlisted) > 0
}

// InventoryChange returns the next write, if one is due. The caller makes it, fenced by the
// epoch, and calls [Gate.InventorySaved] before it asks again. A caller that never asks
// leaves the next gate without an inventory, and delays no grant.
func (g *Gate) InventoryChange(now time.Time) (change InventoryChange, due bool) {
	if !g.InventoryDue() {
		return change, false
	}
	at, v := g.clock.instant(now), &g.inventory
	v.listing, v.unlisted = v.unlisted, nil
	v.size += len(v.listing)
	if !v.boundless && v.size <= 2*maxInventory && at < v.freshAt+maxStaleness {
		for _, h := range v.listing {
			change.Hosts = append(change.Hosts, digest(h.name))
		}
		return change, true
	}
	change = InventoryChange{Hosts: g.takeStock(), Fresh: true}
	v.boundless, v.overflows = false, slices.Contains(change.Hosts, AnyHost)
	v.size, v.freshAt = len(change.Hosts), at
	return change, true
}

// takeStock returns the whole inventory.
func (g *Gate) takeStock() []uint32 {
	v := &g.inventory
	if g.unheard == 0 {
		v.inherited = nil
	}
	if len(g.hosts) > maxInventory {
		return []uint32{AnyHost}
	}
	hosts := slices.Collect(maps.Keys(v.inherited))
	for name := range g.hosts {
		hosts = append(hosts, digest(name))
	}
	return hosts
}

// InventorySaved says that the latest change is in the ledger.
func (g *Gate) InventorySaved(now time.Time) {
	v := &g.inventory
	for _, h := range v.listing {
		h.listed = true
	}
	g.touched, v.listing = append(g.touched, v.listing...), nil
	if v.boundless = v.overflows; v.boundless {
		for _, h := range g.hosts {
			h.listed = true
		}
		g.touched, v.unlisted = append(g.touched, v.unlisted...), nil
	}
	g.settleTouched(g.clock.instant(now))
}
