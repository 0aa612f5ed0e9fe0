package store

// Every copy of a cluster has the same identity, so a claim cannot say which copy may use the replica or the ledger store.
// A baton does: the owner keeps storing a new empty object at home, in its main store, and then names that in the shared store.
// A copy of the main store lacks every baton that was made after it, however long ago that was.
//
// A bucket with versions keeps each deleted key, and must step over those to list their folder. So the batons
// of each era have a folder of their own, and a folder that gains three keys a day names the eras.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// BatonInterval is how often the owner renews a baton. A copy of the main store that is younger may still have the last one.
	BatonInterval = 10 * time.Second

	heldPrefix, sharedPrefix = MarkPrefix + "baton/", "serves/"
	erasPrefix, batonsPrefix = sharedPrefix + "eras/", sharedPrefix + "batons/"
	eraTime                  = 8 * time.Hour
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

func (u Use) permit() string { return "take-over-" + string(u) }

// TakeOver leaves the operator's permit in a main store. The next renewal uses that up, so the shared store may be away for now.
func TakeOver(ctx context.Context, home Store, use Use) error {
	return Write(ctx, home, heldPrefix+use.permit(), nil)
}

// A Baton says whether a cluster owns a shared store. Its invariant is that the owner's home has the newest baton that the shared store names.
// Check is safe for concurrent use, and Renew is for one goroutine.
type Baton struct {
	Home, Shared Store
	Use          Use

	unnamed named // is at home, and may not be named yet
}

// named is a baton in the shared store. An era is known by its first baton.
type named struct{ era, name string }

func (n named) object() string {
	switch n.era {
	case "":
		return earlierPrefix + n.name
	case n.name:
		return erasPrefix + n.name
	}
	return batonsPrefix + n.era + "/" + n.name
}

// stamp begins the name of a baton that is made at a time.
func stamp(unix int64) string { return fmt.Sprintf("%016x-", unix) }

func timeOf(name string) time.Time {
	seconds, _, _ := strings.Cut(name, "-")
	unix, _ := strconv.ParseInt(seconds, 16, 64) // A stray name has no time.
	return time.Unix(unix, 0)
}

// A Hold is a cluster's right to a shared store.
type Hold struct {
	Permitted bool      // the operator has ordered a take-over
	Renewed   time.Time // by the clock of its last owner; zero if the shared store has never had a baton
	named     []named   // oldest first
}

func (h Hold) newest() (none named) {
	if len(h.named) == 0 {
		return none
	}
	return h.named[len(h.named)-1]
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
func (b *Baton) Check(ctx context.Context) (h Hold, err error) {
	if h.named, err = b.named(ctx); err != nil {
		return Hold{}, err
	}
	held, err := namesIn(ctx, b.Home, heldPrefix, "")
	if err != nil {
		return Hold{}, err
	}
	if h.Permitted = slices.Contains(held, b.Use.permit()); len(h.named) == 0 {
		return h, nil
	} else if !slices.Contains(held, h.newest().name) && !h.Permitted {
		return Hold{}, fmt.Errorf("--%s: %w", b.Use, ErrNotOwner)
	}
	h.Renewed = timeOf(h.newest().name)
	return h, nil
}

// named returns the batons that the shared store names, oldest first.
func (b *Baton) named(ctx context.Context) (all []named, _ error) {
	eras, err := namesIn(ctx, b.Shared, erasPrefix, "")
	if err != nil {
		return nil, err
	}
	newest := ""
	for _, era := range eras {
		newest = era
		later, err := namesIn(ctx, b.Shared, batonsPrefix+era+"/", era)
		if err != nil {
			return nil, err
		}
		for _, name := range append([]string{era}, later...) {
			all = append(all, named{era, name})
		}
	}
	earlier, err := b.namedEarlier(ctx, newest)
	return append(all, earlier...), err
}

// namesIn returns the names in a folder that sort above one, without the folder's own.
func namesIn(ctx context.Context, s Store, folder, after string) (names []string, _ error) {
	if after != "" {
		after = folder + after
	}
	for object, err := range s.List(ctx, folder, after) {
		if err != nil {
			return nil, err
		}
		names = append(names, strings.TrimPrefix(object.Name, folder))
	}
	return names, nil
}

// Renew replaces the baton, if Check passes.
func (b *Baton) Renew(ctx context.Context) error {
	h, err := b.Check(ctx)
	if err != nil {
		return err
	}
	last := h.newest()
	if isDue := b.unnamed.name > last.name && b.unnamed.era >= last.era; !isDue {
		b.unnamed = h.next()
	}
	if err := Write(ctx, b.Home, heldPrefix+b.unnamed.name, nil); err != nil {
		return err
	}
	if last.era == "" { // A copy of the cluster that runs an earlier release looks only there.
		if err := Write(ctx, b.Shared, named{name: b.unnamed.name}.object(), nil); err != nil {
			return err
		}
	}
	if err := Write(ctx, b.Shared, b.unnamed.object(), nil); err != nil {
		return err
	}
	if b.unnamed = (named{}); h.Permitted {
		err = b.Home.Delete(ctx, heldPrefix+b.Use.permit())
	}
	// The last one stays, for a Check that has just read its name. An era's first goes last, since it leads to the others.
	for _, n := range slices.Backward(h.named) {
		if n.name == last.name || n.name == last.era {
			continue
		} else if failure := errors.Join(b.Home.Delete(ctx, heldPrefix+n.name), b.Shared.Delete(ctx, n.object())); failure != nil {
			return failure
		}
	}
	return err
}

// next returns a baton that sorts last, whatever the clocks say. A take-over begins an era, so the last owner's writes no longer count.
func (h Hold) next() named {
	at, era := max(time.Now().Unix(), h.Renewed.Unix()+1), h.newest().era
	if h.Permitted {
		at += takeOverLead
	}
	name := stamp(at) + rand.Text()
	if era == "" || h.Permitted || timeOf(name).Sub(timeOf(era)) > eraTime {
		era = name
	}
	return named{era, name}
}
