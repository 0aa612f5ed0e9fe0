package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

func TestACoordinatorOnACopyConfirmsNoUploadAndIsOutvotedHoweverSlowTheStore(t *testing.T) {
	for _, delay := range []time.Duration{0, 800 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
		for _, own := range []string{"sound", "stray"} {
			t.Run(fmt.Sprint(own, " ", delay), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					net, shared := rpctest.New(), storetest.New()
					defer time.Sleep(time.Minute) // for marks that are on their way
					defer net.Close()
					names, nodes := map[string]string{"sound": "a", "other": "b", "stray": "c"}, map[string]*Coordinator{}
					for address := range names {
						objects := shared
						if address == "stray" {
							objects = storetest.New()
						}
						slow := objects.View(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: delay} })
						nodes[address] = New(Parts{Address: address, Names: names, Store: slow, Network: net.From(address), Log: slog.New(slog.DiscardHandler)})
						nodes[address].Register(net.Listen(address))
					}
					c, uploaded := nodes[own], make(chan error)
					c.mayBeOnCopy.Store(true)
					go func() { uploaded <- store.Write(context.Background(), uploads{c.parts.Store, c}, "seeds/list", nil) }()
					marked := make(chan error)
					go func() {
						_, err := ledgerService{c}.Identify(t.Context(), &wire.IdentifyRequest{WantsMark: true})
						marked <- err
					}()
					verdict, upload := c.compareStoresFor(t.Context(), time.Hour), <-uploaded
					if stray := own == "stray"; errors.Is(verdict, errOutvoted) != stray || (upload != nil) != stray {
						t.Errorf("the verdict is %v, and an upload gave %v", verdict, upload)
					}
					if err := <-marked; (err != nil) != (own == "stray") {
						t.Errorf("a worker that asked for a mark got %v", err)
					}
				})
			})
		}
	}
}
