package public

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodGetsOneAddressesTurnsAndNoMoreWorkThanThereIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 5
		b := newBounds(2)
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		b.work.AllowN(time.Now(), b.work.Burst())
		var reads [2]atomic.Int64
		var readers sync.WaitGroup
		for i := range 60 {
			readers.Go(func() {
				for a := (&account{all: b, own: &b.addresses[min(i, 1)]}); a.pay(ctx, readCost) == nil; {
					reads[min(i, 1)].Add(1)
				}
			})
		}
		readers.Wait()
		const all = seconds * 500
		if quiet, flood := reads[0].Load(), reads[1].Load(); quiet+flood > all || quiet < all*45/100 {
			t.Errorf("one reader had %d reads, and a flood %d, of %d", quiet, flood, all)
		}
	})
}

func TestAnAddressThatHasItsPlacesWaitsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBounds(2)
		at := func(i int) *account { return &account{all: b, own: &b.addresses[i]} }
		greedy, other, refusal := at(0), at(1), make(chan error)
		if err := greedy.enter(t.Context(), addressPlaces); err != nil || greedy.isInTheWay() {
			t.Fatal(err)
		}
		go func() { refusal <- at(0).enter(t.Context(), 1) }()
		synctest.Wait()
		if err := other.enter(t.Context(), 1); err != nil || other.isInTheWay() || !greedy.isInTheWay() {
			t.Errorf("another address is troubled: %v", err)
		}
		if err := <-refusal; err != errBusy {
			t.Errorf("a request beyond the places got %v", err)
		}
	})
}

func TestOnlyAProxyNearbySaysWhoIsAsking(t *testing.T) {
	b := newBounds(2)
	queue := func(peer, forwarded string) *address {
		return b.accountFor(&http.Request{RemoteAddr: peer + ":1", Header: http.Header{"X-Forwarded-For": {forwarded}}}).own
	}
	if own := queue("192.0.2.1", ""); queue("10.0.0.1", "192.0.2.9, 192.0.2.1") != own || queue("192.0.2.1", "192.0.2.2") != own {
		t.Error("a reader has got into another's queue")
	}
}

func TestAReaderPaysForALongHeadAndForFraming(t *testing.T) {
	for response, least := range map[string]time.Duration{
		strings.Repeat("a:b\n", 60_000) + "\n": 20 * time.Millisecond,
		"Transfer-Encoding: chunked\r\n\r\n" + strings.Repeat("1;an-extension\r\nx\r\n", 100_000) + "0\r\n\r\n": 5 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			b, began := newBounds(4), time.Now()
			b.work.AllowN(began, b.work.Burst())
			r := request{ctx: t.Context(), account: &account{all: b, own: &b.addresses[0]}}
			saved, err := r.openPaid(strings.NewReader("HTTP/1.1 200 OK\r\n"+response), nil)
			if err == nil {
				_, err = io.Copy(io.Discard, saved.Payload)
			}
			if err != nil || time.Since(began) < least {
				t.Errorf("%.20q took a turn of %v: %v", response, time.Since(began), err)
			}
		})
	}
}

func TestAReaderIsNotCalledTooEagerBecauseTheStoreHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBounds(2)
		isRefused := func(ctx context.Context) bool {
			a := &account{all: b, own: &b.addresses[0]}
			if a.pay(ctx, readCost) == nil {
				t.Error("a read was let through too late")
			}
			return a.refused.Load()
		}
		hung, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if <-hung.Done(); isRefused(hung) {
			t.Error("it gets 429 for the read that follows one which has hung")
		}

		b.addresses[0].paying.TryAcquire(1)
		abandoned, abandon := context.WithCancel(t.Context())
		time.AfterFunc(turn, abandon)
		if isRefused(abandoned) {
			t.Error("it gets 429 for a read that was given up")
		}
		queued, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if !isRefused(queued) {
			t.Error("it gets no 429 though it has waited for its turn all the time")
		}
	})
}
