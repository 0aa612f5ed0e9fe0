package rules

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// The gate's inventory lists the hosts that it may have given out, so that the next
// leader's gate can give out all others at once. It is stored in parts.

// inventoryPrefix begins the names of one term's parts.
func inventoryPrefix(term int64) string { return fmt.Sprint(term, "/") }

// Inherited returns the inventory of the term just before this one, if that left any.
// An older one proves nothing, since a term in between has given out hosts too.
func (s *Hosts) Inherited(term Term) (hosts []uint64, ok bool) {
	for name, part := range s.inventory {
		if (term.follows || term.IsFirst()) && strings.HasPrefix(name, inventoryPrefix(term.number-1)) {
			ok = true
			for listing := range slices.Chunk(part[:len(part)&^7], 8) {
				hosts = append(hosts, binary.LittleEndian.Uint64(listing))
			}
		}
	}
	return hosts, ok
}

// SaveInventory adds a part to a term's inventory, in place of all others if it is fresh.
// Each part has a serial of its own, so a try that lands late can only list too much.
func (s *Hosts) SaveInventory(t *Tx, term Term, serial int, hosts []uint64, fresh bool) {
	name, part := fmt.Sprint(inventoryPrefix(term.number), serial), make([]byte, 0, 8*len(hosts))
	for _, listing := range hosts {
		part = binary.LittleEndian.AppendUint64(part, listing)
	}
	t.txn.Then = append(t.txn.Then, kv.Write{Key: keyInventory + name, Value: part})
	for other := range s.inventory {
		if fresh && other != name {
			t.delete(keyInventory + other)
		}
	}
}

// KeepInventory adds to the values of a new epoch the inventory of the last term among the entries, for the first term to inherit.
// It is one value, so that an opening which is cut short cannot leave a part of it.
func KeepInventory(values map[string][]byte, entries []kv.Entry) {
	var lastTerm int64
	if i := slices.IndexFunc(entries, func(e kv.Entry) bool { return e.Key == keyLeader }); i >= 0 {
		lastTerm = entries[i].Version
	}
	kept := keyInventory + inventoryPrefix(0)
	for _, e := range entries {
		if strings.HasPrefix(e.Key, keyInventory+inventoryPrefix(lastTerm)) {
			values[kept] = append(values[kept], e.Value...)
		}
	}
}
