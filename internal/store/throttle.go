package store

// Amazon answers SlowDown to a part of all requests while it makes room for a busy prefix, and MinIO 429. Such a gateway is neither broken nor
// another store, so the request waits and is sent again, outside the budget of gateways.go. The wait is what slows the node down.

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	throttledRepeats = 4
	throttledPause   = 50 * time.Millisecond // on average; it doubles with each repeat
	// A gateway that has served nothing for so long is not throttling but refusing, and repeats would only add to its load.
	servedWithin = 10 * time.Second
	proofOverdue = 2 * time.Second
	// So many new connections to a silent gateway may wait for their proofs. Each takes a second connection for that.
	silentDials = 4
)

var errBacklog = errors.New("the gateway has yet to answer on the last new connection")

// IsThrottled reports whether the store has more requests than it can serve.
func IsThrottled(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == "SlowDown" || response.StatusCode == http.StatusTooManyRequests || errors.Is(err, errBacklog)
}

// awaitProof notes that a new connection waits for its proof. While that is overdue no other is opened, and requests make do with
// those that there are. Each try would add two connections, and a gateway that does nothing but accept them never catches up.
func (gw *gateway) awaitProof() (done func()) {
	overdue := time.AfterFunc(proofOverdue, func() { gw.overdueProofs.Add(1) })
	return func() {
		if !overdue.Stop() {
			gw.overdueProofs.Add(-1)
		}
	}
}

// awaitTurn waits until fewer than most calls with this purpose are under way at the gateway.
func (gw *gateway) awaitTurn(ctx context.Context, purpose string, most int64) (done func(), _ error) {
	stored, _ := gw.turns.LoadOrStore(purpose, semaphore.NewWeighted(most))
	turns := stored.(*semaphore.Weighted)
	return func() { turns.Release(1) }, turns.Acquire(ctx, 1)
}

func (gw *gateway) isSilent() bool {
	served := gw.served.Load()
	return served == nil || time.Since(*served) > servedWithin
}

// patiently makes a request, and repeats it while a gateway that serves others throttles it.
func (gw *gateway) patiently(ctx context.Context, request func() error) error {
	for repeats := 0; ; repeats++ {
		err := request()
		if err == nil || isFinal(err) {
			gw.served.Store(new(time.Now()))
		}
		if !IsThrottled(err) || repeats == throttledRepeats || gw.isSilent() {
			return err
		}
		if pause := throttledPause << repeats; !wait.Sleep(ctx, pause/2+rand.N(pause)) {
			return err
		}
	}
}
