package store

// Up to format 14, all batons lay in one folder. A bucket with versions may have too many deleted keys there to list it from its start.

import (
	"context"
	"errors"
	"slices"
	"time"
)

const earlierPrefix = sharedPrefix + "baton/"

// namedEarlier returns the batons of those formats that are newer than an era, or than none.
// An operator may have gone back to such a release, and have taken the shared store over with it.
func (b *Baton) namedEarlier(ctx context.Context, era string) (all []named, _ error) {
	after, err := b.startOfEarlier(ctx)
	if err != nil {
		return nil, err
	}
	names, err := namesIn(ctx, b.Shared, earlierPrefix, max(after, era))
	for _, name := range names {
		all = append(all, named{name: name})
	}
	return all, err
}

// startOfEarlier returns where a listing may begin without missing the newest baton. The owner knows that by those which it holds.
// A take-over need only get ahead of an owner that is still running. Any other cluster must list it all.
func (b *Baton) startOfEarlier(ctx context.Context) (after string, _ error) {
	held, err := namesIn(ctx, b.Home, heldPrefix, "")
	if err != nil {
		return "", err
	}
	for _, name := range slices.Backward(held) {
		if _, err := Read(ctx, b.Shared, earlierPrefix+name); err == nil {
			return stamp(timeOf(name).Add(-time.Hour).Unix()), nil
		} else if !errors.Is(err, ErrNotFound) {
			return "", err
		}
	}
	if slices.Contains(held, b.Use.permit()) {
		return stamp(time.Now().Add(-time.Hour).Unix()), nil
	}
	return "", nil
}
