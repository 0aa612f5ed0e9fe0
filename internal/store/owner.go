package store

// Whatever lies at a store's address may be something else: a bare mount point, a server that
// started without its volume, another cluster's bucket, a web server. So a cluster claims its
// store with one object, and a node that knows its cluster believes only what shows that claim.
// All else is an outage. proof.go has the rules for gateways, and folder.go those for folders.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
)

// OwnerPrefix and a cluster's identity name the empty object by which the
// cluster claims its store.
const OwnerPrefix = "cluster/"

// SweptPrefix begins the names of objects that the collector lists again and again until they are gone.
// So their many deletions need no proof afterwards: one that went to another store is only made later.
const SweptPrefix = "data/"

// SeedsPrefix begins the names of seed lists, and ExtentMark is in those of extents. The leader tries the store under ProbeName.
const SeedsPrefix, ExtentMark, ProbeName = "seeds/", "/extent-", "probe"

// ErrForeign means that a store is not the one that the cluster has claimed.
var ErrForeign = errors.New("wrong store")

func errLacks(claim string) error { return fmt.Errorf("%w: it lacks the object %s", ErrForeign, claim) }

// A claimable store can be mistaken for another. One in memory cannot.
type claimable interface {
	bind(*owner)
	// claims lists the objects under OwnerPrefix, whoever's they are.
	claims(context.Context) ([]Object, error)
	// prepare makes the bucket or the folder for a new cluster.
	prepare(context.Context) error
}

// An owner is the cluster to which a store is bound.
type owner struct {
	claim string // the object's name
	log   *slog.Logger
}

// A binding is nil while the cluster is not known.
type binding struct{ owner atomic.Pointer[owner] }

func (b *binding) bind(o *owner) { b.owner.Store(o) }

// Bind makes s write, read and delete only where it finds the cluster's claim, and never make a
// bucket or a folder. A node must call it before it uses a store for anything but claims.
func Bind(s Store, cluster string, log *slog.Logger) {
	if y, ok := s.(*Yielding); ok {
		s = y.Store
	}
	if c, ok := s.(claimable); ok {
		c.bind(&owner{OwnerPrefix + cluster, log})
	}
}

// Owners returns the clusters that have claimed s. It asks every gateway, since one may lead elsewhere.
func Owners(ctx context.Context, s Store) ([]string, error) {
	if c, ok := s.(claimable); ok {
		return ownersOf(c.claims(ctx))
	}
	return ownersOf(listClaims(ctx, s))
}

func listClaims(ctx context.Context, s Store) (claims []Object, _ error) {
	for object, err := range s.List(ctx, OwnerPrefix, "") {
		if err != nil {
			return nil, err
		}
		claims = append(claims, object)
	}
	return claims, nil
}

func ownersOf(claims []Object, err error) (owners []string, _ error) {
	for _, claim := range claims {
		owners = append(owners, strings.TrimPrefix(claim.Name, OwnerPrefix))
	}
	return owners, err
}

// Claim gives s to a new cluster, unless it has an owner. It looks again after it
// has written, in case another cluster did the same.
func Claim(ctx context.Context, s Store, cluster string) error {
	owners, err := Owners(ctx, s)
	if err == nil && len(owners) == 0 {
		if c, ok := s.(claimable); ok {
			err = c.prepare(ctx)
		}
		if err == nil {
			err = Write(ctx, s, OwnerPrefix+cluster, nil)
		}
	}
	if err != nil {
		return err
	}
	return CheckOwners(ctx, s, cluster)
}

// CheckOwners is CheckOwner for a coordinator that starts. It fails if any gateway leads to another cluster's store.
func CheckOwners(ctx context.Context, s Store, cluster string) error {
	owners, err := Owners(ctx, s)
	if err != nil {
		return err
	}
	return ownedBy(owners, cluster)
}

// CheckOwner returns nil if s answers and bears the identity of this cluster
// alone. An empty identity matches a store that nobody has claimed.
func CheckOwner(ctx context.Context, s Store, cluster string) error {
	owners, err := ownersOf(listClaims(ctx, s))
	if err != nil {
		return err
	}
	return ownedBy(owners, cluster)
}

func ownedBy(owners []string, cluster string) error {
	for _, owner := range owners {
		if owner != cluster {
			return fmt.Errorf("%w: the store belongs to another cluster, %s, and not to %s", ErrForeign, owner, cluster)
		}
	}
	if len(owners) == 0 && cluster != "" {
		return errLacks(OwnerPrefix + cluster)
	}
	return nil
}

// CheckClaim returns nil if s answers and this cluster has claimed it. It is for workers.
// Unlike CheckOwner it reads one object and lists nothing: a listing of a well-used bucket
// is so expensive that hundreds of workers which start together would wedge the store.
func CheckClaim(ctx context.Context, s Store, cluster string) error {
	var err error
	if bucket, ok := s.(*s3); ok {
		err = bucket.readClaim(ctx, OwnerPrefix+cluster)
	} else {
		_, err = Read(ctx, s, OwnerPrefix+cluster)
	}
	if errors.Is(err, ErrNotFound) || saysAbsent(err) {
		return errLacks(OwnerPrefix + cluster)
	}
	return err
}
