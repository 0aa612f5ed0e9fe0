package httpapi

// This file paces the calls that show no valid token or link. It holds back their answers, and never a
// connection's next call, so a stranger behind the operator's proxy delays no user who has a token.

import (
	"context"
	"hash/maphash"
	"net/http"
	"strconv"
	"time"

	"github.com/harborlight/fairshare/internal/sys/lobby"
)

const (
	HealthPath = "/healthz"

	// strangerWait is the longest that an answer is held back, and probeWait that for one which says whether the coordinator can serve.
	strangerWait, probeWait = time.Second, 250 * time.Millisecond
	// Addresses share so many limiters, so that strangers cannot make more.
	strangerLimiters = 1024

	// An answer that is never read stays in the kernel's memory, so its bytes cost a stranger more than a tenant.
	strangerBytesPerCall = 2 << 10
	// unstatedBytes is assumed of an answer that does not state its length, which the OpenAPI document does not.
	unstatedBytes = 256 << 10
)

// paceStranger waits for an answer's turn, and reports whether it may be sent. One that gets no
// turn ends its connection, with all the calls that were sent ahead on it. An error is sent all the same.
func (router *Router) paceStranger(r *http.Request, status int, header http.Header) bool {
	c := connOf(r)
	if c == nil || c.vouched.Load() {
		return true
	}
	if r.URL.Path == HealthPath || status == http.StatusServiceUnavailable { // These tell clients where to go, and are never refused.
		if !router.cfg.Limiters.of("", probes).allow() {
			time.Sleep(probeWait)
		}
		return true
	}
	size, err := strconv.Atoi(header.Get("Content-Length"))
	if err != nil && status == http.StatusOK {
		size = unstatedBytes
	}
	calls := 1 + size/strangerBytesPerCall
	own := router.cfg.Limiters.of(strconv.Itoa(int(maphash.String(router.seed, lobby.PartyOf(c))%strangerLimiters)), strangers)
	ctx, cancel := context.WithTimeout(context.Background(), strangerWait)
	defer cancel()
	if own.await(ctx, calls) == nil && router.cfg.Limiters.of("", allStrangers).await(ctx, calls) == nil {
		return true
	}
	<-ctx.Done()
	header.Set("Connection", "close")
	return status != http.StatusOK
}
