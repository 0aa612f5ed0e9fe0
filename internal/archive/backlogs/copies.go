package backlogs

// No crawl can make a list again, since the logs that it came from are deleted. So the store has each list twice, and a replica has it once more.

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Objects returns the names of a list and of its twin. They differ only in their extensions.
func Objects(list string) []string { return []string{list, list + "-twin"} }

func writeTwice(ctx context.Context, s store.Store, list string, stored []byte) error {
	for _, name := range Objects(list) {
		if err := store.Write(ctx, s, name, stored); err != nil {
			return err
		}
	}
	return nil
}

// readEither reports damage only if both copies are damaged.
func readEither(ctx context.Context, s store.Store, ref *wire.Ref) (stored []byte, err error) {
	for _, name := range Objects(ref.Object) {
		if stored, err = pack.Read(ctx, s, &wire.Ref{Object: name, Length: ref.Length, Crc: ref.Crc}); !pack.IsDamage(err) {
			break
		}
	}
	return stored, err
}

// Mirror gives a list to whichever of the store and its replica has no sound copy. It does nothing if neither has one.
func Mirror(ctx context.Context, home, replica store.Store, ref *wire.Ref) (restored bool, _ error) {
	ours, err := readEither(ctx, home, ref)
	theirs, unread := pack.Read(ctx, replica, ref)
	switch failures := slices.DeleteFunc([]error{err, unread}, pack.IsDamage); {
	case errors.Join(failures...) != nil:
		return false, errors.Join(failures...)
	case err == nil && unread != nil:
		return false, store.Write(ctx, replica, ref.Object, ours)
	case err != nil && unread == nil:
		return true, writeTwice(ctx, home, ref.Object, theirs)
	}
	return false, nil
}
