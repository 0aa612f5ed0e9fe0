package store

// Amazon answers SlowDown to a part of all requests while it makes room for a busy prefix. Such a gateway is neither broken nor
// another store, so the request waits and is sent again, outside the budget of gateways.go. The wait is what slows the node down.

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	throttledRepeats = 4
	throttledPause   = 50 * time.Millisecond // on average; it doubles with each repeat
	// A gateway that has served nothing for so long is not throttling but refusing, and repeats would only add to its load.
	servedWithin = 10 * time.Second
)

func isThrottled(err error) bool { return errorCode(err) == "SlowDown" }

// patiently makes a request, and repeats it while a gateway that serves others throttles it.
func (gw *gateway) patiently(ctx context.Context, request func() error) error {
	for repeats := 0; ; repeats++ {
		err := request()
		if err == nil || isFinal(err) {
			gw.served.Store(new(time.Now()))
		}
		if served := gw.served.Load(); !isThrottled(err) || repeats == throttledRepeats || served == nil || time.Since(*served) > servedWithin {
			return err
		}
		if pause := throttledPause << repeats; !wait.Sleep(ctx, pause/2+rand.N(pause)) {
			return err
		}
	}
}
