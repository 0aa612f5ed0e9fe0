package session

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

type slowUploads struct {
	store.Store
	latency time.Duration
}

func (s slowUploads) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if !wait.Sleep(ctx, s.latency) {
		return ctx.Err()
	}
	return s.Store.Put(ctx, name, data, size)
}

type marker struct {
	rpc.UnimplementedLedgerServer
	marks *store.Marks
}

func (m marker) Identify(ctx context.Context, _ *wire.IdentifyRequest) (*wire.IdentifyReply, error) {
	mark, err := m.marks.Fresh(ctx)
	return &wire.IdentifyReply{Mark: mark}, err
}

func TestAStoreOfAnySlownessShowsAMark(t *testing.T) {
	for _, coordinators := range []int{1, 3, 5} {
		for _, ms := range []time.Duration{0, 1500, 2500, 4000, 6000, 14000, 25000, 100000} {
			synctest.Test(t, func(t *testing.T) {
				network, objects := rpctest.New(), slowUploads{storetest.New(), ms * time.Millisecond}
				defer time.Sleep(time.Hour) // for the marks that are still being made
				defer network.Close()
				var join []string
				for i := range coordinators {
					join = append(join, fmt.Sprintf("c%d:1", i))
					rpc.RegisterLedgerServer(network.Listen(fmt.Sprintf("c%d:2", i)), marker{marks: &store.Marks{Store: objects}})
				}
				client, err := NewClient(network.From("w"), join, slog.New(slog.DiscardHandler))
				if err != nil {
					t.Fatal(err)
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Second+5*objects.latency)
				defer cancel()
				if err := client.AwaitMark(ctx, objects); err != nil {
					t.Errorf("%d coordinators, uploads of %v: %v", coordinators, objects.latency, err)
				}
			})
		}
	}
}
