package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

var errNoHost = fmt.Errorf("host policy %w", ErrNotFound)

// SetHost records the operator's politeness for a host, or removes it if policy is nil.
func (l *Ledger) SetHost(ctx context.Context, host string, policy *wire.HostRecord) error {
	return l.update(ctx, l.control, func(t *tx) error {
		t.depend(keyHost + host) // or a try that lands late could undo a later setting
		if policy == nil {
			t.delete(keyHost + host)
		} else {
			t.put(keyHost+host, policy)
		}
		return nil
	})
}

// Host returns the operator's politeness for a host, or ErrNotFound.
func (l *Ledger) Host(ctx context.Context, host string) (*wire.HostRecord, error) {
	return read(ctx, l, func(s *state) (*wire.HostRecord, error) {
		if s.hosts[host] == nil {
			return nil, errNoHost
		}
		return s.hosts[host], nil
	})
}

// Hosts returns all the operator's settings as this coordinator knows them, and a
// channel that is closed when they change.
func (l *Ledger) Hosts() (hosts map[string]*wire.HostRecord, changed <-chan struct{}) {
	l.mirror.view(func(s *state) { hosts, changed = maps.Clone(s.hosts), s.hostsChanged })
	return hosts, changed
}

// Notes returns the long rests that earlier terms saved, by host.
func (term *Term) Notes() (notes map[string]*wire.HostNote) {
	term.ledger.mirror.view(func(s *state) { notes = maps.Clone(s.notes) })
	return notes
}

// SaveNotes replaces the notes of some hosts, and deletes those that are nil.
func (term *Term) SaveNotes(ctx context.Context, notes map[string]*wire.HostNote) error {
	const notesPerTxn = 512
	for hosts := range slices.Chunk(slices.Collect(maps.Keys(notes)), notesPerTxn) {
		err := term.update(ctx, term.ledger.control, func(t *tx) {
			for _, host := range hosts {
				t.depend(keyNote + host)
				if notes[host] == nil {
					t.delete(keyNote + host)
				} else {
					t.put(keyNote+host, notes[host])
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
