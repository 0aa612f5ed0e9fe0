package backup

// This file is the backup's layout in the store. Names sort by epoch, and then by revision:
//
//	ledger/EPOCH/TO-FROM.changes    the last value of each key that changed after FROM, up to TO
//	ledger/EPOCH/TO-FROM.snapshot   every key at TO
//	ledger/EPOCH/claim              a raft group has this epoch, and these are its coordinators' addresses
//	ledger/EPOCH/closed             another group has taken over; it is empty
//
// FROM is always the revision that the ledger called backed up when the object was made.
// TO is the revision of the object's mark, whose id it holds: see marks.go.
// An object with data is stored twice, the second time with ".twin" after its name, and either will do.
// Any other name in such a folder only says that the number is taken. Format 6 has left some.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	prefix = store.LedgerPrefix

	kindChanges, kindSnapshot = "changes", "snapshot"
	kindClaim, kindClosed     = "claim", "closed"

	twinSuffix = ".twin"

	// storeTimeout bounds a call to the store, apart from a second for each MiB.
	storeTimeout = 10 * time.Second
	// storeCalls is how many objects are read or deleted at once.
	storeCalls = 32
)

var (
	errClosed = errors.New("the epoch has been closed")
	errApart  = fmt.Errorf("%w: its object %s says that this cluster needs --ledger-store", store.ErrForeign, store.ApartMarker)
)

// An epoch is one raft group's use of the store.
type epoch struct {
	number int64
	group  uint64
}

// An object is the name of one of the backup's objects, taken apart.
type object struct {
	epoch    epoch
	kind     string
	to, from int64
	size     int64
	copies   int // that were listed
}

func (o object) hasData() bool { return o.kind == kindChanges || o.kind == kindSnapshot }

// isOfUsedEpoch reports whether the object shows that a group may be at work in its epoch.
func (o object) isOfUsedEpoch() bool { return o.kind == kindClaim || o.hasData() }

func (o object) name() string {
	folder := fmt.Sprintf("%s%010d-%016x/", prefix, o.epoch.number, o.epoch.group)
	if !o.hasData() {
		return folder + o.kind
	}
	return fmt.Sprintf("%s%013d-%013d.%s", folder, o.to, o.from, o.kind)
}

// names returns those of all its copies.
func (o object) names() []string {
	if !o.hasData() {
		return []string{o.name()}
	}
	return []string{o.name(), o.name() + twinSuffix}
}

// parse reports false for a name that the backup did not make.
func parse(stored store.Object) (object, bool) {
	o := object{size: stored.Size, copies: 1}
	_, err := fmt.Sscanf(strings.TrimSuffix(stored.Name, twinSuffix), prefix+"%d-%x/%s", &o.epoch.number, &o.epoch.group, &o.kind)
	if err == nil && strings.Contains(o.kind, "-") {
		_, err = fmt.Sscanf(o.kind, "%d-%d.%s", &o.to, &o.from, &o.kind)
	}
	return o, err == nil && slices.Contains(o.names(), stored.Name)
}

// objects is the store, as the backup uses it.
type objects struct {
	store        store.Store
	coordinators []string // for claims
	repeats      repeats
}

func withTimeout(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, storeTimeout+time.Duration(size>>20)*time.Second)
}

// Exists reports whether the store holds a ledger that can be restored.
func Exists(ctx context.Context, s store.Store) (bool, error) {
	all, err := objects{store: s}.list(ctx)
	return slices.ContainsFunc(all, object.hasData), err
}

func (s objects) list(ctx context.Context) ([]object, error) {
	ctx, cancel := withTimeout(ctx, 0)
	defer cancel()
	return ask(ctx, s.repeats, s.listOnce)
}

func (s objects) listOnce(ctx context.Context) (all []object, _ error) {
	for stored, err := range s.store.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		if stored.Name == store.ApartMarker {
			return nil, errApart
		}
		o, ok := parse(stored)
		if n := len(all); ok && n > 0 && all[n-1].name() == o.name() {
			all[n-1].size, all[n-1].copies = max(all[n-1].size, o.size), 2
		} else if ok {
			all = append(all, o)
		}
	}
	return all, nil
}

// A body is what an object with data holds.
type body struct {
	entries []kv.Entry
	mark    uint64
}

// encode returns an object's content, with those of the entries that are durable. It sorts
// them, because two coordinators may store the same name, and a name must have one content.
func (s objects) encode(o object, b body) ([]byte, error) {
	content := &wire.LedgerChanges{Name: o.name(), Format: wire.Format, Mark: b.mark}
	switch o.kind {
	case kindClosed:
		return nil, nil
	case kindClaim:
		content.Coordinators = s.coordinators
	}
	for _, e := range b.entries {
		if rules.Durable(e.Key) {
			content.Changes = append(content.Changes, &wire.LedgerChange{Key: e.Key, Value: e.Value, Deleted: e.Version == 0})
		}
	}
	slices.SortFunc(content.Changes, func(a, b *wire.LedgerChange) int { return strings.Compare(a.Key, b.Key) })
	data, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, proto.Size(content)+crc32.Size), content)
	return pack.AppendChecksum(data), err
}

// put stores every copy of an object. If the store is full, it makes what room it can.
func (s objects) put(ctx context.Context, o object, b body) error {
	data, err := s.encode(o, b)
	if err != nil {
		return err
	}
	lacking, err := s.putCopies(ctx, o.names(), data)
	// Room is made for each copy, since the last abandoned snapshot may go only once a copy of this one is there.
	for range o.names() {
		if !errors.Is(err, store.ErrFull) {
			break
		}
		if again, failure := s.makeRoom(ctx, o); !again || failure != nil {
			return errors.Join(err, failure)
		}
		lacking, err = s.putCopies(ctx, lacking, data)
	}
	return err
}

// putCopies returns the names under which it has failed to store data.
func (s objects) putCopies(ctx context.Context, names []string, data []byte) ([]string, error) {
	ctx, cancel := withTimeout(ctx, int64(len(data)))
	defer cancel()
	failed := make([]string, len(names))
	var puts errgroup.Group
	for i, name := range names {
		puts.Go(func() error {
			err := s.repeats.do(ctx, func(ctx context.Context) error { return store.Write(ctx, s.store, name, data) })
			if err != nil {
				failed[i] = name
			}
			return err
		})
	}
	err := puts.Wait()
	return slices.DeleteFunc(failed, func(name string) bool { return name == "" }), err
}

// get reads whichever copy is sound. Its error is one of isLost only if both copies are lost.
func (s objects) get(ctx context.Context, o object) (*wire.LedgerChanges, error) {
	var lost, unread error
	for _, name := range o.names() {
		content, err := s.getCopy(ctx, o, name)
		switch {
		case err == nil:
			return content, nil
		case isLost(err):
			lost = errors.Join(lost, err)
		default:
			unread = errors.Join(unread, err)
		}
	}
	return nil, cmp.Or(unread, lost)
}

func isLost(err error) bool {
	return errors.Is(err, pack.ErrDamaged) || errors.Is(err, store.ErrNotFound)
}

func (s objects) getCopy(ctx context.Context, o object, name string) (*wire.LedgerChanges, error) {
	data, err := s.read(ctx, name, o.size)
	if err != nil {
		return nil, err
	}
	var content wire.LedgerChanges
	data, ok := pack.CutChecksum(data)
	if !ok || proto.Unmarshal(data, &content) != nil || content.Name != o.name() {
		return nil, fmt.Errorf("%s: %w", name, pack.ErrDamaged)
	}
	if content.Format > wire.Format {
		return nil, fmt.Errorf("%s has format %d, and this release knows only up to %d; run the newer release", o.name(), content.Format, wire.Format)
	}
	return &content, nil
}

func (s objects) read(ctx context.Context, name string, size int64) ([]byte, error) {
	ctx, cancel := withTimeout(ctx, size)
	defer cancel()
	s.repeats.hedges = s.repeats.hedges && size <= 16*requestBytes
	return ask(ctx, s.repeats, func(ctx context.Context) ([]byte, error) { return store.Read(ctx, s.store, name) })
}

func (s objects) has(ctx context.Context, marker object) (bool, error) {
	_, err := s.read(ctx, marker.name(), 0)
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// checkOpen returns nil only if the store says that no other group has taken over from an epoch.
func (s objects) checkOpen(ctx context.Context, e epoch) error {
	claim, closed := object{epoch: e, kind: kindClaim}, object{epoch: e, kind: kindClosed}
	return each(ctx, []object{claim, closed}, func(ctx context.Context, _ int, o object) error {
		exists, err := s.has(ctx, o)
		switch {
		case o == closed && exists:
			return errClosed
		case o == claim && !exists && err == nil:
			return s.reclaim(ctx, claim)
		}
		return err
	})
}

// reclaim stores a claim again if the store has lost it. Successors delete it too, and in the end even the marker that closed it.
func (s objects) reclaim(ctx context.Context, claim object) error {
	all, err := s.list(ctx)
	if err != nil {
		return err
	}
	for _, o := range all {
		if o.isOfUsedEpoch() && o.epoch != claim.epoch && o.epoch.number >= claim.epoch.number {
			return errClosed
		}
	}
	return s.put(ctx, claim, body{})
}

func (s objects) deleteIf(ctx context.Context, all []object, doomed func(object) bool) error {
	return each(ctx, all, func(ctx context.Context, _ int, o object) error {
		if !doomed(o) {
			return nil
		}
		ctx, cancel := withTimeout(ctx, 0)
		defer cancel()
		var err error
		for _, name := range o.names() {
			err = errors.Join(err, s.repeats.do(ctx, func(ctx context.Context) error { return s.store.Delete(ctx, name) }))
		}
		return err
	})
}

// each calls f for several objects at once, until one fails.
func each(ctx context.Context, all []object, f func(ctx context.Context, i int, o object) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(storeCalls)
	for i, o := range all {
		calls.Go(func() error { return f(ctx, i, o) })
	}
	return calls.Wait()
}

// latest returns the objects with data of the last epoch that has any, in order.
func latest(all []object) []object {
	data := slices.DeleteFunc(slices.Clone(all), func(o object) bool { return !o.hasData() })
	if len(data) == 0 {
		return nil
	}
	last := data[len(data)-1].epoch
	return slices.DeleteFunc(data, func(o object) bool { return o.epoch != last })
}

// chain picks from one epoch's objects the last snapshot, and the changes that lead on from it.
// Changes may overlap, as they apply to the state at any revision from their FROM to their TO.
func chain(data []object) ([]object, error) {
	var picked []object
	var reached int64
	for _, o := range data {
		switch {
		case o.kind == kindSnapshot:
			picked, reached = []object{o}, o.to
		case len(picked) > 0 && o.from <= reached && reached < o.to:
			picked, reached = append(picked, o), o.to
		}
	}
	if reached < data[len(data)-1].to {
		next := data[slices.IndexFunc(data, func(o object) bool { return o.to > reached })]
		return nil, fmt.Errorf("the store lacks changes between revision %d and %s: %w", reached, next.name(), pack.ErrDamaged)
	}
	return picked, nil
}

// loadChain is load without a second copy.
func (s objects) loadChain(ctx context.Context, data []object) (map[string][]byte, error) {
	picked, err := chain(data)
	if err != nil {
		return nil, err
	}
	contents := make([][]*wire.LedgerChange, len(picked))
	err = each(ctx, picked, func(ctx context.Context, i int, o object) error {
		content, err := s.get(ctx, o)
		contents[i] = content.GetChanges()
		return err
	})
	values := map[string][]byte{}
	for _, change := range slices.Concat(contents...) {
		if change.Deleted {
			delete(values, change.Key)
		} else {
			values[change.Key] = change.Value
		}
	}
	return values, err
}
