package ledger

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// inventoryPrefix begins the names of one term's parts.
func inventoryPrefix(term int64) string { return fmt.Sprint(term, "/") }

// Inherited returns the gate's inventory as the term just before this one left it, if it
// left any. An older one proves nothing, since a term in between has given out hosts too.
func (term *Term) Inherited() (hosts []uint32, ok bool) {
	term.ledger.mirror.view(func(s *state) {
		for name, part := range s.inventory {
			if term.follows && strings.HasPrefix(name, inventoryPrefix(term.number-1)) {
				ok = true
				for digest := range slices.Chunk(part[:len(part)&^3], 4) {
					hosts = append(hosts, binary.LittleEndian.Uint32(digest))
				}
			}
		}
	})
	return hosts, ok
}

// SaveInventory adds a part to this term's inventory, in place of all others if it is fresh.
// After an error, repeat the call as it was. Each part has a serial of its own, so a try
// that lands late can only list too much.
func (term *Term) SaveInventory(ctx context.Context, serial int, hosts []uint32, fresh bool) error {
	name, part := fmt.Sprint(inventoryPrefix(term.number), serial), make([]byte, 0, 4*len(hosts))
	for _, digest := range hosts {
		part = binary.LittleEndian.AppendUint32(part, digest)
	}
	return term.update(ctx, term.ledger.control, func(t *tx) {
		t.txn.Then = append(t.txn.Then, Write{Key: keyInventory + name, Value: part})
		if fresh {
			for other := range t.inventory {
				if other != name {
					t.delete(keyInventory + other)
				}
			}
		}
	})
}
