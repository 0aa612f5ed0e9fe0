package witness

// This file sets epochs' numbers aside for times when the store is full. It can then record only
// deletions, and an upload that lands late would undo one. So a number is offered in two steps.
// Its spare is stored under a new name, and its offer follows only if the one upload of that
// name has been answered. An offer without its spare thus says, for good, that the number is used.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/store"
)

// spareEpochs is how many numbers each claim sets aside.
const spareEpochs = 6

// setAside offers the numbers that follow an epoch's. Offers that a listing has are stored again, as they may not be durable yet.
func (s objects) setAside(ctx context.Context, claimed epoch, all []object) error {
	var offers []object
	for i := range int64(spareEpochs) {
		offer := object{epoch: epoch{claimed.number + 1 + i, claimed.group}, kind: kindOffer}
		if j := slices.IndexFunc(all, func(o object) bool { return o.kind == kindOffer && o.epoch == offer.epoch }); j >= 0 {
			offer = all[j]
		}
		offers = append(offers, offer)
	}
	return each(ctx, offers, func(ctx context.Context, _ int, offer object) (err error) {
		// If the whole store is slow, every try would be hedged. So each is given as long as all before it took.
		for began := time.Now(); offer.try == 0 && err == nil; {
			err = s.call(ctx, func() (err error) {
				offer.try, err = s.putSpare(store.HedgeLater(ctx, time.Since(began)), offer.epoch)
				return err
			})
		}
		if err != nil {
			return err
		}
		return s.put(ctx, offer, nil)
	})
}

// putSpare stores a spare under a new try, which it returns. It returns zero if another upload of it may be on its way.
func (s objects) putSpare(ctx context.Context, e epoch) (try uint64, err error) {
	ctx, uploads := store.CountUploads(ctx)
	spare := object{epoch: e, kind: kindSpare, try: 1 + rand.Uint64N(1<<47)}
	if err := (objects{store: s.store}).put(ctx, spare, nil); err != nil || uploads.Load() > 1 {
		return 0, err
	}
	return spare.try, nil
}

// offered returns a listing's spares that have offers, in order, and the highest number that has been used.
// An offer is listed just before its spare. A listing can miss a new spare, which then looks used: see listFor.
func offered(all []object) (spares []object, used int64) {
	for i, o := range all {
		switch {
		case o.kind != kindOffer:
		case i+1 < len(all) && all[i+1].epoch == o.epoch && all[i+1].try == o.try:
			spares = append(spares, all[i+1])
		default:
			used = o.epoch.number
		}
	}
	return spares, used
}

// hasSuccessor reports whether a listing shows that an epoch with a higher number has been claimed or opened.
func hasSuccessor(all []object, e epoch) bool {
	_, used := offered(all)
	return used > e.number || slices.ContainsFunc(all, func(o object) bool {
		return o.try == 0 && o.epoch.group != e.group && o.epoch.number > e.number
	})
}

// listFor returns a listing for hasSuccessor. A store may read its index in parts, and so meet a new offer
// but not its spare. So a listing that shows a successor is made again, and only offers that both have count.
func (s objects) listFor(ctx context.Context, e epoch) ([]object, error) {
	first, err := s.list(ctx)
	if err != nil || !hasSuccessor(first, e) {
		return first, err
	}
	second, err := s.list(ctx)
	return slices.DeleteFunc(second, func(o object) bool { return o.kind == kindOffer && !slices.Contains(first, o) }), err
}

// guard returns a spare of the number after a claimed epoch's. Any later epoch that opens
// on a full store deletes it, and no late upload can bring it back, as one can a claim.
func guard(all []object, e epoch) (object, error) {
	spares, _ := offered(all)
	i := slices.IndexFunc(spares, func(o object) bool { return o.epoch.number == e.number+1 })
	if i < 0 || hasSuccessor(all, e) {
		return object{}, errClosed
	}
	return spares[i], nil
}
