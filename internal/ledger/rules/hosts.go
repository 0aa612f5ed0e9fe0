package rules

import (
	"fmt"
	"maps"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// Hosts keeps what the gate must know of hosts from one leader to the next.
// A host's record is the operator's politeness for it, and its note is what the gate has learnt of it.
// The inventory lists the hosts that the gate has granted. Only the term that follows may rely on it.
type Hosts struct {
	byName    map[string]*wire.HostRecord
	notes     map[string]*wire.HostNote
	inventory map[string][]byte // its parts, by name
	changed   wait.Broadcast
}

func (s *Hosts) init(*State) {
	*s = Hosts{
		byName:    map[string]*wire.HostRecord{},
		notes:     map[string]*wire.HostNote{},
		inventory: map[string][]byte{},
	}
}

// The keys that Hosts owns, or what they begin with, and their values.
const (
	keyHost      = "host/"      // + host: wire.HostRecord
	keyNote      = "note/"      // + host: wire.HostNote
	keyInventory = "inventory/" // + term's number/serial: listings of hosts, eight bytes each
)

var hostKinds = []kind{
	{
		prefix: keyHost, awaited: true, value: message[wire.HostRecord],
		apply: func(s *State, c *change) {
			setOrDelete(s.Hosts.byName, c.name, as[wire.HostRecord](c))
			s.Hosts.changed.Fire()
		},
		alters: func(s *State, w write) Shown { return shownOf(OperatorTenant) },
	},
	{
		prefix: keyNote, value: message[wire.HostNote],
		apply: func(s *State, c *change) { setOrDelete(s.Hosts.notes, c.name, as[wire.HostNote](c)) },
	},
	{
		prefix: keyInventory, local: true,
		apply: func(s *State, c *change) {
			delete(s.Hosts.inventory, c.name)
			if c.Version > 0 {
				s.Hosts.inventory[c.name] = c.Value
			}
		},
	},
}

// List returns the operator's politeness by host, and a channel that is closed when it changes.
func (s *Hosts) List() (map[string]*wire.HostRecord, <-chan struct{}) {
	return maps.Clone(s.byName), s.changed.Next()
}

// Get returns the operator's politeness for a host, or ErrNotFound.
func (s *Hosts) Get(host string) (*wire.HostRecord, error) {
	if s.byName[host] == nil {
		return nil, fmt.Errorf("host policy %w", ErrNotFound)
	}
	return s.byName[host], nil
}

// Edit replaces a host's politeness with what edit makes of it, or of nil if it has none.
func (s *Hosts) Edit(t *Tx, host string, edit func(*wire.HostRecord) (*wire.HostRecord, error)) error {
	t.depend(keyHost + host)
	policy, err := edit(s.byName[host])
	if err == nil {
		s.Set(t, host, policy)
	}
	return err
}

// Set records the operator's politeness for a host, or removes it if policy is nil.
func (s *Hosts) Set(t *Tx, host string, policy *wire.HostRecord) { t.replace(keyHost+host, policy) }

// Notes returns what the gates of earlier terms have saved, by name.
func (s *Hosts) Notes() map[string]*wire.HostNote { return maps.Clone(s.notes) }

// SaveNote replaces one of the gate's notes, or deletes it if note is nil.
func (s *Hosts) SaveNote(t *Tx, name string, note *wire.HostNote) { t.replace(keyNote+name, note) }
