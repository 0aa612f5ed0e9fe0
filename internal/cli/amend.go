package cli

// This file changes a part of what the API replaces as a whole.

import (
	"context"
	"fmt"
	"net/http"
	"reflect"
	"slices"

	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
)

// amend reads something and sends the patch that plan makes of it. It begins again if someone else's change has come between.
func amend[T, P any](ctx context.Context, id string, read func(context.Context, string) (T, error),
	update func(context.Context, string, P) (T, error), plan func(T) (P, error),
) (changed T, refusal error) {
	const maxTries = 100
	var refused P
	for range maxTries {
		old, err := read(ctx, id)
		if err != nil {
			return old, err
		}
		patch, err := plan(old)
		if err != nil {
			return old, err
		}
		if refusal != nil && reflect.DeepEqual(patch, refused) { // The conflict has another cause.
			break
		}
		if changed, refusal = update(ctx, id, patch); client.StatusOf(refusal) != http.StatusConflict {
			break
		}
		refused = patch
	}
	return changed, refusal
}

// withPatterns returns a list as it was and as it is to be, or nil for both if it is to stay.
func withPatterns(old, add, remove []string) (was, all []string, err error) {
	if len(add)+len(remove) == 0 {
		return nil, nil, nil
	}
	for _, pattern := range remove {
		if !slices.Contains(old, pattern) {
			return nil, nil, fmt.Errorf("has no pattern %q", pattern)
		}
	}
	return old, append(slices.DeleteFunc(slices.Clone(old), func(pattern string) bool {
		return slices.Contains(remove, pattern) || slices.Contains(add, pattern)
	}), add...), nil
}

// metadataWas returns the condition under which the result of withMetadata may be stored.
func metadataWas(old, named crawl.Metadata) crawl.Metadata {
	if named == nil {
		return nil
	}
	return withMetadata(old, crawl.Metadata{})
}
