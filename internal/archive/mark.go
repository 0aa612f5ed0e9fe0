package archive

import (
	"context"
	"errors"

	"github.com/harborlight/fairshare/internal/store"
)

// IsMarkedDamaged reports whether a crawl has a DamageMark.
func (x *Index) IsMarkedDamaged(ctx context.Context, crawl string) (bool, error) {
	_, err := store.Read(ctx, x.store, DamageMark(crawl))
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
