package fetch

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A blackHole drops what is sent to port 80 until it is mended.
type blackHole struct {
	dialer
	mended atomic.Bool
	dialed atomic.Int64
}

func newBlackHole() *blackHole {
	b := &blackHole{}
	b.dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		b.dialed.Add(1)
		for !b.mended.Load() && address == "192.0.2.1:80" {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(time.Second):
			}
		}
		return nil, nil
	}
	return b
}

func (b *blackHole) ask(port string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err := b.openFirst(ctx, []netip.Addr{netip.MustParseAddr("192.0.2.1")}, port)
	return err
}

// crowd asks on eight connections, with a short rest after each, and counts the dials that were spared.
func (b *blackHole) crowd(length, timeout time.Duration) int64 {
	var all sync.WaitGroup
	var spared atomic.Int64
	for range 8 {
		all.Go(func() {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				if errors.Is(b.ask("80", timeout), ErrSilent) {
					spared.Add(1)
				}
			}
		})
	}
	all.Wait()
	return spared.Load()
}

func TestHostsOnALongSilentAddressShareOneTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBlackHole()
		if spared := b.crowd(25*time.Second, time.Hour); spared > 0 {
			t.Errorf("%d failed untried at first", spared)
		}
		b.crowd(20*time.Second, time.Hour)
		b.dialed.Store(0)
		if spared := b.crowd(30*time.Second, time.Hour); spared < 2000 || b.dialed.Load() < 3 || b.dialed.Load() > 4 {
			t.Errorf("%d were spared, and %d dialled", spared, b.dialed.Load())
		}

		go b.ask("80", time.Hour)
		synctest.Wait()
		if err := b.ask("443", time.Hour); err != nil {
			t.Errorf("another port: %v", err)
		}
		b.mended.Store(true)
		time.Sleep(2 * time.Second)
		if spared := b.crowd(time.Second, time.Hour); spared > 0 {
			t.Errorf("%d failed once the address was back", spared)
		}
	})
}

func TestNeitherShortTimeOutsNorOldOnesFailAnotherDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBlackHole()
		if spared := b.crowd(5*time.Minute, time.Second); spared > 0 {
			t.Errorf("%d failed for a crawl's own time-out", spared)
		}
		b.crowd(2*time.Minute, time.Hour)
		time.Sleep(20 * time.Second)
		if spared := b.crowd(25*time.Second, time.Hour); spared > 0 {
			t.Errorf("%d failed for an old silence", spared)
		}
	})
}
