package rules

// This file applies the ledger's changes to a State, and keeps its indexes in step.

import (
	"time"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// PrepareLoad implements kv.State.
func (s *State) PrepareLoad(entries []kv.Entry, revision int64) (func(time.Time), error) {
	changes, err := decode(entries)
	return func(now time.Time) {
		s.wakeAll()
		*s = *NewState(s.config)
		s.apply(now, changes)
		s.keys.revision, s.keys.loaded = revision, revision
		s.config.Retirements.Loaded(s.Catalog.retired.GetNewest())
		s.Backup.noteChange(now, revision) // deletions leave no trace in a snapshot
		if s.Backup.record.GetEpoch() > 1 {
			s.Workers.noteBootstrap(now)
		}
	}, err
}

// PrepareChange implements kv.State.
func (s *State) PrepareChange(entries []kv.Entry) (func(time.Time), error) {
	changes, err := decode(entries)
	return func(now time.Time) { s.apply(now, changes) }, err
}

// apply moves the state past whole revisions. Their keys may come in any order.
func (s *State) apply(now time.Time, changes []change) {
	leasesChanged := false
	for i := range changes {
		c := &changes[i]
		kind := kinds[c.kind]
		s.keys.note(c)
		if !kind.local {
			s.Backup.noteChange(now, c.Revision)
		}
		if c.now = now; kind.apply != nil {
			kind.apply(s, c)
		}
		leasesChanged = leasesChanged || c.kind == keyLease
	}
	if leasesChanged {
		s.Workers.recountWorkers()
	}
}

// as returns a change's message, or nil for a deletion.
func as[T any](c *change) *T {
	m, _ := any(c.message).(*T)
	return m
}

func setOrDelete[T any](m map[string]*T, name string, value *T) {
	if value == nil {
		delete(m, name)
	} else {
		m[name] = value
	}
}

// wakeAll wakes everyone who waits for any change, before the state is loaded afresh.
func (s *State) wakeAll() {
	s.Workers.wakeAll()
	s.Hosts.changed.Fire()
	s.Queue.wake()
}
