package rules

import (
	"fmt"
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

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
