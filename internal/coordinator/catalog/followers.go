package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

// Followers returns all crawls that may rely on records of one, also by way of others.
func (c Catalog) Followers(ctx context.Context, id string) ([]string, error) {
	all, seen := []string{id}, map[string]bool{id: true}
	for i := 0; i < len(all); i++ {
		next := append(c.Ledger.Followers(all[i]), c.Ledger.Retries(all[i])...) // first, since crawls move from there
		next = slices.AppendSeq(next, maps.Keys(c.Ledger.Lent(all[i])))
		err := c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
			children, err := x.idsUnder(ctx, childrenPrefix(all[i]))
			needers, unread := x.idsUnder(ctx, needersPrefix(all[i]))
			next = slices.Concat(next, children, needers)
			return errors.Join(err, unread)
		})
		if err != nil {
			return nil, err
		}
		for _, follower := range next {
			if !seen[follower] {
				all, seen[follower] = append(all, follower), true
			}
		}
	}
	return all[1:], nil
}
