package leader

// This file gives the lead away when only this coordinator has lost the store. Nothing is retired, collected or deleted without the leader's.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A storeWatch learns from upkeep's checks whether the store may be failing, so a store that works gets no further calls.
type storeWatch struct {
	checkStore func(context.Context) error
	since      atomic.Pointer[time.Time] // the first check that no success has followed
}

func (w *storeWatch) check(ctx context.Context) error {
	w.since.CompareAndSwap(nil, new(time.Now()))
	err := w.checkStore(ctx)
	if err == nil {
		w.since.Store(nil)
	}
	return err
}

// fails reports whether the store has been failing for as long as would cost a worker its partitions, and still does.
func (w *storeWatch) fails(ctx context.Context) bool {
	if since := w.since.Load(); since == nil || time.Since(*since) < timing.BarAfter {
		return false
	}
	bounded, cancel := context.WithTimeout(ctx, timing.StoreTooSlow)
	defer cancel()
	return w.check(bounded) != nil && ctx.Err() == nil
}

// shunLostStore hands the lead to a coordinator that has just shown, by collecting garbage, that it has the store.
// In an outage there is none, and the lead stays.
func (s *Service) shunLostStore(ctx context.Context, own *storeWatch) error {
	return wait.Every(ctx, timing.ProbeAfter, func() error {
		if s.cfg.HandOver == nil || len(s.cfg.Others) == 0 || !own.fails(ctx) {
			return nil
		}
		for _, address := range s.cfg.Others {
			bounded, cancel := context.WithTimeout(ctx, generationsPerPass*s.cfg.Upkeep.CollectEvery)
			_, err := rpc.NewLedgerClient(s.cfg.Network.Conn(address)).Collect(bounded, &rpc.CollectRequest{})
			cancel()
			if err == nil && own.fails(ctx) {
				s.cfg.Log.Warn("handing the lead over, as this coordinator cannot reach the store, and another can", "to", address)
				s.cfg.HandOver(ctx, address)
			}
			if err == nil {
				break
			}
		}
		return nil
	})
}
