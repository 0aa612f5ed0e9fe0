package hold

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const roundTime = 100 * time.Millisecond

// oneBrowser is a renderer that does one job at a time.
func oneBrowser() func(context.Context) (*wire.RenderReply, error) {
	turn := make(chan struct{}, 1)
	return func(ctx context.Context) (*wire.RenderReply, error) {
		select {
		case turn <- struct{}{}:
			wait.Sleep(ctx, roundTime)
			<-turn
		case <-ctx.Done():
		}
		return &wire.RenderReply{}, ctx.Err()
	}
}

func TestARendererThatFailsOrHangsCostsNoJobAndLittleTime(t *testing.T) {
	const rounds = 20
	for name, delay := range map[string]time.Duration{"it fails at once": 0, "it fails late": 15 * time.Second, "it hangs": time.Hour} {
		for _, pages := range []int{1, 16} {
			synctest.Test(t, func(t *testing.T) {
				d, good, began := newDispatcher(), oneBrowser(), time.Now()
				call := func(ctx context.Context, address string) (*wire.RenderReply, error) {
					if address == "good" {
						return good(ctx)
					}
					wait.Sleep(ctx, delay)
					return nil, errors.New("no store")
				}
				var open sync.WaitGroup
				for range pages {
					open.Go(func() {
						for range rounds {
							if d.Send(t.Context(), slog.New(slog.DiscardHandler), []string{"bad", "good"}, call) == nil {
								t.Errorf("%s: a job was lost", name)
							}
						}
					})
				}
				open.Wait()
				if took, alone := time.Since(began), time.Duration(pages*rounds)*roundTime; took > alone+2*rendererSilence {
					t.Errorf("%s: %d pages took %v, and the good one alone takes %v", name, pages, took, alone)
				}
			})
		}
	}
}

func TestBusyRenderersShareTheJobsAndGetEachOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs = 400
		d, a, b := newDispatcher(), oneBrowser(), oneBrowser()
		var atA, atB atomic.Int64
		var open sync.WaitGroup
		for range jobs {
			open.Go(func() {
				d.Send(t.Context(), slog.New(slog.DiscardHandler), []string{"a", "b"}, func(ctx context.Context, address string) (*wire.RenderReply, error) {
					if address == "a" {
						atA.Add(1)
						return a(ctx)
					}
					atB.Add(1)
					return b(ctx)
				})
			})
		}
		if open.Wait(); atA.Load() != jobs/2 || atB.Load() != jobs/2 {
			t.Errorf("they got %d and %d calls", atA.Load(), atB.Load())
		}
	})
}
