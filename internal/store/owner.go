package store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/minio/minio-go/v7"
)

// OwnerPrefix and a cluster's identity name the empty object by which the
// cluster claims its store.
const OwnerPrefix = "cluster/"

// ErrForeign means that a store is not the one that the cluster has claimed.
var ErrForeign = errors.New("wrong store")

// CheckOwner returns nil if s answers and bears the identity of this cluster
// alone. An empty identity matches a store that nobody has claimed.
func CheckOwner(ctx context.Context, s Store, cluster string) error {
	var owner string
	for object, err := range s.List(ctx, OwnerPrefix, "") {
		if err != nil {
			return err
		}
		if owner = strings.TrimPrefix(object.Name, OwnerPrefix); owner != cluster {
			return fmt.Errorf("%w: the store belongs to another cluster, %s, and not to %s", ErrForeign, owner, cluster)
		}
	}
	if owner != cluster {
		return fmt.Errorf("%w: it lacks the object %s", ErrForeign, OwnerPrefix+cluster)
	}
	return nil
}

// CheckClaim returns nil if s answers and this cluster has claimed it. It is for workers.
// Unlike CheckOwner it reads one object and lists nothing: a listing of a well-used bucket
// is so expensive that hundreds of workers which start together would wedge the store.
func CheckClaim(ctx context.Context, s Store, cluster string) error {
	_, err := Read(ctx, s, OwnerPrefix+cluster)
	if errors.Is(err, ErrNotFound) || errorCode(err) == minio.NoSuchBucket {
		return fmt.Errorf("%w: it lacks the object %s", ErrForeign, OwnerPrefix+cluster)
	}
	return err
}
