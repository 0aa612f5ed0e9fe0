package lobby

// This file bounds the CPU that new connections take. Who is calling shows only after the handshake.

import (
	"context"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Taking a connection and closing it costs about 30 µs.
	entriesPerSecond, entryBurst = 10_000, 5000

	// An address is quiet while it begins no more handshakes than this. Addresses
	// share so many limiters, so that strangers cannot make more.
	quietPerSecond, quietBurst = 5, 100
	addressLimiters            = 256

	maxHandshakeWait = 2 * time.Second
)

// PaceHandshakes returns a server's config under which the addresses that make many connections together get
// so many handshakes a second, and may save up five seconds of that. A handshake costs about a third of a millisecond.
// Other addresses never wait, and neither does any connection that is open.
func PaceHandshakes(config *tls.Config, perSecond int) *tls.Config {
	busy, seed := rate.NewLimiter(rate.Limit(perSecond), 5*perSecond), maphash.MakeSeed()
	quiet := make([]*rate.Limiter, addressLimiters)
	for i := range quiet {
		quiet[i] = rate.NewLimiter(quietPerSecond, quietBurst)
	}
	paced := config.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !quiet[maphash.String(seed, PartyOf(hello.Conn))%addressLimiters].Allow() {
			ctx, cancel := context.WithTimeout(hello.Context(), maxHandshakeWait)
			defer cancel()
			if busy.Wait(ctx) != nil {
				return nil, errors.New("too many new connections")
			}
		}
		if config.GetConfigForClient != nil {
			return config.GetConfigForClient(hello)
		}
		return nil, nil
	}
	return paced
}
