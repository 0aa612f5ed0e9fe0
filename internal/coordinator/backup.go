package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/backup"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// backedUp returns data with its copy in the store.
func (c *Coordinator) backedUp(data kv.KV) kv.KV {
	objects := cmp.Or(c.parts.LedgerStore, c.parts.Store)
	if objects == c.parts.Store { // One that lies apart must work while the other is too full for marks.
		objects = uploads{objects, c}
	}
	w := backup.New(backup.Config{
		KV: data, Store: objects, Baton: store.LedgerBaton(c.parts.Store, c.parts.LedgerStore), CheckStore: c.checkStore,
		Coordinators: slices.Sorted(maps.Keys(c.parts.Names)), Tell: c.tellReplaced, AskLease: c.askLease,
		Bootstrapping: c.parts.Bootstrapping, Tried: c.parts.TriedOpening, Log: c.parts.Log,
	})
	c.backup.Store(w)
	return w
}

func (c *Coordinator) tellReplaced(ctx context.Context, address string, group uint64) (concerned bool, err error) {
	if address == c.parts.Address {
		return false, nil
	}
	reply, err := rpc.NewWitnessClient(c.parts.Network.Conn(address)).Doubt(ctx, &rpc.DoubtRequest{Group: group})
	return reply.GetConcerned(), err
}

func (c *Coordinator) askLease(ctx context.Context, address string, group uint64) time.Duration {
	if address == c.parts.Address {
		return 0
	}
	reply, _ := rpc.NewWitnessClient(c.parts.Network.Conn(address)).Lease(ctx, &rpc.LeaseLeftRequest{Group: group})
	return time.Duration(reply.GetLeftMs()) * time.Millisecond
}

// backupService is rpc.WitnessServer.
type backupService struct{ *Coordinator }

func (s backupService) Doubt(_ context.Context, request *rpc.DoubtRequest) (*rpc.DoubtReply, error) {
	w := s.backup.Load()
	return &rpc.DoubtReply{Concerned: w != nil && w.Doubt(request.Group)}, nil
}

func (s backupService) Lease(_ context.Context, request *rpc.LeaseLeftRequest) (*rpc.LeaseLeftReply, error) {
	reply := new(rpc.LeaseLeftReply)
	if w := s.backup.Load(); w != nil {
		reply.LeftMs = w.LeaseLeft(request.Group).Milliseconds()
	}
	return reply, nil
}

func (s backupService) Recall(_ context.Context, asked *wire.Recollections) (*wire.Recollections, error) {
	return ledger.Ask(s.ledger, (*rules.Crawls).Recall, asked), nil
}

// keepRecalling lets a coordinator that has restarted in an outage of the store show all crawls.
func (c *Coordinator) keepRecalling(ctx context.Context) error {
	const pause, patience = 500 * time.Millisecond, 2 * time.Second
	return wait.Every(ctx, pause, func() error {
		for _, address := range c.addresses {
			if address == c.parts.Address {
				continue
			}
			c.ledger.LearnForgotten(func(asked *wire.Recollections) *wire.Recollections {
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				known, _ := rpc.NewWitnessClient(c.parts.Network.Conn(address)).Recall(ctx, asked) // It is asked again.
				return known
			})
		}
		return nil
	})
}

// openLedgerStore returns the store for the ledger's copy.
func openLedgerStore(ctx context.Context, cfg Config, main store.Store) (store.Store, error) {
	if cfg.LedgerStoreURL == "" {
		return main, nil
	}
	if cfg.LedgerStoreURL == cfg.StoreURL {
		return nil, errors.New("--ledger-store must be another bucket or folder than --store")
	}
	own, err := store.Open(ctx, cfg.LedgerStoreURL)
	if err != nil {
		return nil, fmt.Errorf("--ledger-store: %w", err)
	}
	return store.Apart(main, own), nil
}
