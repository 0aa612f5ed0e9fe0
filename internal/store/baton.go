package store

// Every copy of a cluster has the same identity, so a claim cannot say which copy may use the replica or the ledger store.
// A baton does: the owner keeps storing a new empty object at home, in its main store, and then names that in the shared store.
// A copy of the main store lacks every baton that was made after it, however long ago that was.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// BatonInterval is how often the owner renews a baton. A copy of the main store that is younger may still have the last one.
	BatonInterval = 10 * time.Second

	namedPrefix, heldPrefix = "serves/baton/", MarkPrefix + "baton/"
	// takeOverLead puts a baton that is taken over ahead of one that the last owner is storing at that moment.
	takeOverLead = 60
)

// ErrNotOwner is the error of a cluster whose main store lacks the baton.
var ErrNotOwner = errors.New("it belongs to another copy of this cluster; if this copy is to have it from now on, run `fairshare ledger restore HOST:PORT --take-over`")

// A Use is what a shared store is for. It is named like the coordinators' flag.
type Use string

// The uses.
const (
	AsReplica     Use = "replica"
	AsLedgerStore Use = "ledger-store"
)

func (u Use) permit() string { return heldPrefix + "take-over-" + string(u) }

// TakeOver leaves the operator's permit in a main store. The next renewal uses that up, so the shared store may be away for now.
func TakeOver(ctx context.Context, home Store, use Use) error {
	return Write(ctx, home, use.permit(), nil)
}

// A Baton says whether a cluster owns a shared store. Its invariant is that the owner's home has the newest baton that the shared store names.
// Check is safe for concurrent use, and Renew is for one goroutine.
type Baton struct {
	Home, Shared Store
	Use          Use

	unnamed string // is at home, and may not be named yet
}

// A Hold is a cluster's right to a shared store.
type Hold struct {
	Permitted bool      // the operator has ordered a take-over
	Renewed   time.Time // by the clock of its last owner; zero if the shared store has never had a baton
	named     []string  // oldest first
}

// RivalsTurn returns how long it may take until another cluster that holds the same baton, and still runs, has renewed it.
func (h Hold) RivalsTurn() time.Duration {
	const longest = BatonInterval * 3 / 2
	if h.Permitted {
		return 0
	}
	return longest - min(max(time.Since(h.Renewed), 0), longest)
}

// Check fails with ErrNotOwner unless the cluster holds the baton, or nobody does, or the operator has ordered a take-over.
func (b *Baton) Check(ctx context.Context) (h Hold, _ error) {
	for object, err := range b.Shared.List(ctx, namedPrefix, "") {
		if err != nil {
			return Hold{}, err
		}
		h.named = append(h.named, strings.TrimPrefix(object.Name, namedPrefix))
	}
	held := map[string]bool{}
	for object, err := range b.Home.List(ctx, heldPrefix, "") {
		if err != nil {
			return Hold{}, err
		}
		held[object.Name] = true
	}
	if h.Permitted = held[b.Use.permit()]; len(h.named) == 0 {
		return h, nil
	}
	newest := h.named[len(h.named)-1]
	if !held[heldPrefix+newest] && !h.Permitted {
		return Hold{}, fmt.Errorf("--%s: %w", b.Use, ErrNotOwner)
	}
	seconds, _, _ := strings.Cut(newest, "-")
	unix, _ := strconv.ParseInt(seconds, 16, 64) // A stray name has no time.
	h.Renewed = time.Unix(unix, 0)
	return h, nil
}

// Renew replaces the baton, if Check passes.
func (b *Baton) Renew(ctx context.Context) error {
	h, err := b.Check(ctx)
	if err != nil {
		return err
	}
	if b.unnamed == "" || len(h.named) > 0 && b.unnamed <= h.named[len(h.named)-1] {
		at := max(time.Now().Unix(), h.Renewed.Unix()+1) // It must sort last, whatever the clocks say.
		if h.Permitted {
			at += takeOverLead
		}
		b.unnamed = fmt.Sprintf("%016x-%s", at, rand.Text())
	}
	if err := Write(ctx, b.Home, heldPrefix+b.unnamed, nil); err != nil {
		return err
	}
	if err := Write(ctx, b.Shared, namedPrefix+b.unnamed, nil); err != nil {
		return err
	}
	if b.unnamed = ""; h.Permitted {
		err = b.Home.Delete(ctx, b.Use.permit())
	}
	// The last one stays, for a Check that has just read its name.
	for _, name := range h.named[:max(len(h.named)-1, 0)] {
		err = errors.Join(err, b.Home.Delete(ctx, heldPrefix+name), b.Shared.Delete(ctx, namedPrefix+name))
	}
	return err
}
