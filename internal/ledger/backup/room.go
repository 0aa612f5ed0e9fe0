package backup

// This file makes room in a full store. Compacting cannot, since it begins with one more snapshot.
//
// Any coordinator may do so at any time, even one whose epoch is closed. It deletes only
// what sorts before a snapshot that it has read, and which therefore no restore begins with.

import (
	"context"
	"slices"
)

// keptSnapshots counts the last one and its second copy.
const keptSnapshots = 2

func (o object) isSnapshot() bool { return o.kind == kindSnapshot }

// isAbandoned reports whether o is a snapshot of which only one copy was stored.
// It may have lost the other instead, so it is not if any object begins where only o leads.
func (o object) isAbandoned(all []object) bool {
	follows := func(other object) bool { return other.epoch == o.epoch && other.from == o.to }
	replaces := func(other object) bool {
		return other.epoch == o.epoch && other.kind == kindChanges && other.to == o.to
	}
	return o.isSnapshot() && o.copies == 1 && (!slices.ContainsFunc(all, follows) || slices.ContainsFunc(all, replaces))
}

// makeRoom deletes the surplus, and reports whether an object that was refused is worth another try.
func (s objects) makeRoom(ctx context.Context, refused object) (bool, error) {
	all, err := s.list(ctx)
	if err != nil {
		return false, err
	}
	// Of the snapshots that coordinators store at once, the latest gets the room.
	overtaken := refused.isSnapshot() && slices.ContainsFunc(all, func(o object) bool { return o.isSnapshot() && o.name() > refused.name() })
	for {
		doomed, kept := surplus(all, refused)
		if len(doomed) == 0 {
			return !overtaken, nil
		}
		unread, err := s.firstUnread(ctx, kept)
		if err == nil {
			return !overtaken, s.deleteIf(ctx, doomed, object.hasData)
		} else if !isLost(err) {
			return false, err
		}
		all = slices.DeleteFunc(all, func(o object) bool { return o == unread })
	}
}

// surplus returns what can go if the kept snapshots are sound: all data before the second copy, in whichever
// epoch that is, and abandoned snapshots. The very last stays even so, as its twin may be on its way.
func surplus(all []object, refused object) (doomed, kept []object) {
	known, whole := append(slices.Clone(all), refused), 0
	for _, o := range slices.Backward(all) {
		switch abandoned := o.isAbandoned(known); {
		case o.hasData() && whole == keptSnapshots, abandoned && len(kept) > 0:
			doomed = append(doomed, o)
		case abandoned:
			kept = append(kept, o)
		case o.isSnapshot():
			kept = append(kept, o)
			whole++
		}
	}
	return doomed, kept
}

// firstUnread returns the first object of which no copy can be read, and why.
func (s objects) firstUnread(ctx context.Context, data []object) (object, error) {
	for _, o := range data {
		if _, err := s.get(ctx, o); err != nil {
			return o, err
		}
	}
	return object{}, nil
}
