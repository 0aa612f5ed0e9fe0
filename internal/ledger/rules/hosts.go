package rules

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// The gate's inventory lists the hosts that it may have given out, so that the next
// leader's gate can give out all others at once. It is stored in parts.

// inventoryPrefix begins the names of one term's parts.
func inventoryPrefix(term int64) string { return fmt.Sprint(term, "/") }

// Inherited returns the inventory of the term just before this one, if that left any.
// An older one proves nothing, since a term in between has given out hosts too.
func (s *State) Inherited(term Term) (hosts []uint32, ok bool) {
	for name, part := range s.inventory {
		if term.follows && strings.HasPrefix(name, inventoryPrefix(term.number-1)) {
			ok = true
			for digest := range slices.Chunk(part[:len(part)&^3], 4) {
				hosts = append(hosts, binary.LittleEndian.Uint32(digest))
			}
		}
	}
	return hosts, ok
}

// SaveInventory adds a part to a term's inventory, in place of all others if it is fresh.
// Each part has a serial of its own, so a try that lands late can only list too much.
func (t *Tx) SaveInventory(term Term, serial int, hosts []uint32, fresh bool) {
	name, part := fmt.Sprint(inventoryPrefix(term.number), serial), make([]byte, 0, 4*len(hosts))
	for _, digest := range hosts {
		part = binary.LittleEndian.AppendUint32(part, digest)
	}
	t.txn.Then = append(t.txn.Then, kv.Write{Key: keyInventory + name, Value: part})
	for other := range t.inventory {
		if fresh && other != name {
			t.delete(keyInventory + other)
		}
	}
}

// Hosts returns the operator's politeness by host, and a channel that is closed when it changes.
func (s *State) Hosts() (map[string]*wire.HostRecord, <-chan struct{}) {
	return maps.Clone(s.hosts), s.hostsChanged.Next()
}

// Host returns the operator's politeness for a host, or ErrNotFound.
func (s *State) Host(host string) (*wire.HostRecord, error) {
	if s.hosts[host] == nil {
		return nil, fmt.Errorf("host policy %w", ErrNotFound)
	}
	return s.hosts[host], nil
}

// EditHost replaces a host's politeness with what edit makes of it, or of nil if it has none.
func (t *Tx) EditHost(host string, edit func(*wire.HostRecord) (*wire.HostRecord, error)) error {
	t.depend(keyHost + host)
	policy, err := edit(t.hosts[host])
	if err == nil {
		t.SetHost(host, policy)
	}
	return err
}

// SetHost records the operator's politeness for a host, or removes it if policy is nil.
func (t *Tx) SetHost(host string, policy *wire.HostRecord) { t.replace(keyHost+host, policy) }

// Notes returns what the gates of earlier terms have saved, by name.
func (s *State) Notes() map[string]*wire.HostNote { return maps.Clone(s.notes) }

// SaveNote replaces one of the gate's notes, or deletes it if note is nil.
func (t *Tx) SaveNote(name string, note *wire.HostNote) { t.replace(keyNote+name, note) }

// replace writes a key, or deletes it if value is nil. It depends on the key, because
// a try that lands late could otherwise undo a later write.
func (t *Tx) replace(key string, value proto.Message) {
	t.depend(key)
	if value.ProtoReflect().IsValid() {
		t.put(key, value)
	} else {
		t.delete(key)
	}
}
