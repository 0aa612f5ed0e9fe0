package client

// This file decides when, and where, a call is made again.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// A new crawl should start within 2 s, so a quick call waits only hedgeAfter for a coordinator that is frozen or cut off.
	hedgeAfter = 500 * time.Millisecond
	// slowHedgeAfter is for the others. It outlasts the time for which a change waits for the store.
	slowHedgeAfter = 5 * time.Second

	// leastTries are made at once even with fewer URLs, since a balancer's stands for several coordinators.
	leastTries = 3
)

func worthRepeating(err error) bool {
	if _, ok := errors.AsType[finalError](err); ok || IsDamage(err) || IsCold(err) {
		return false
	}
	switch StatusOf(err) {
	case 0, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}

// responsive returns the index of a coordinator that has just answered or, if none does in time, of the one that answered last.
func (c *Client) responsive(ctx context.Context) int {
	if count := len(c.cfg.URLs); count > 1 {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(count)*hedgeAfter)
		defer cancel()
		_ = c.Health(ctx) // the call that follows finds out what is wrong
	}
	return int(c.preferred.Load())
}

// persist is like persistFrom, and begins at a responsive coordinator.
func (c *Client) persist(ctx context.Context, attempt func(base string) (progressed bool, err error)) error {
	return c.persistFrom(ctx, c.responsive(ctx), attempt)
}

// persistFrom calls attempt with one coordinator after another, and pauses after
// each round. An attempt that made progress before it failed renews the patience.
func (c *Client) persistFrom(ctx context.Context, first int, attempt func(base string) (progressed bool, err error)) error {
	deadline, rounds := time.Now().Add(c.cfg.Patience), 0
	count := len(c.cfg.URLs)
	var unconfirmed error // It says more than any failure that follows it.
	for try := 0; ctx.Err() == nil; try++ {
		index := (first + try) % count
		progressed, err := attempt(c.cfg.URLs[index])
		onlyRepeatRefused := unconfirmed != nil && StatusOf(err) == http.StatusTooManyRequests
		if err == nil || !worthRepeating(err) && !onlyRepeatRefused {
			c.preferred.Store(int64(index))
			return err
		}
		if IsUnconfirmed(err) {
			if unconfirmed = err; c.cfg.Unconfirmed != nil {
				c.cfg.Unconfirmed(err)
				progressed = true
			}
		}
		if ctx.Err() != nil {
			break
		}
		c.cfg.HTTP.CloseIdleConnections() // Behind a balancer, only a new one leads to another coordinator.
		if progressed {
			deadline, rounds = time.Now().Add(c.cfg.Patience), 0
		}
		if (try+1)%count != 0 {
			continue
		}
		if time.Now().After(deadline) {
			return cmp.Or(unconfirmed, fmt.Errorf("%w: %w", ErrUnreachable, err))
		}
		pause := wait.Backoff(rounds, firstPause, longestPause)
		wait.Sleep(ctx, pause/2+mathrand.N(pause/2))
		rounds++
	}
	if unconfirmed != nil {
		return fmt.Errorf("%w: %w", ctx.Err(), unconfirmed)
	}
	return ctx.Err()
}

// call is for what may be slow by nature.
func call[T any](ctx context.Context, c *Client, r request) (T, error) {
	return race[T](ctx, c, r, c.responsive(ctx), slowHedgeAfter)
}

// hedge is for what is answered at once.
func hedge[T any](ctx context.Context, c *Client, r request) (T, error) {
	return race[T](ctx, c, r, int(c.preferred.Load()), hedgeAfter)
}

// race begins a call again at the next coordinator whenever nothing has moved for so long. The first success counts.
func race[T any](ctx context.Context, c *Client, r request, first int, silence time.Duration) (T, error) {
	type outcome struct {
		out T
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	most := max(len(c.cfg.URLs), leastTries)
	outcomes, next := make(chan outcome, most), time.NewTimer(0)
	defer next.Stop()
	r.moving = func() { next.Reset(silence) }
	var failed outcome
	var enough <-chan time.Time
	for begun, ended := 0, 0; ; {
		select {
		case <-next.C:
			if begun == most || failed.err != nil {
				continue
			}
			next.Reset(silence)
			go func(from int) {
				out, err := callFrom[T](ctx, c, from, r)
				outcomes <- outcome{out, err}
			}(first + begun)
			begun++
		case o := <-outcomes:
			// A try may be refused only because an earlier one is at work, or has made the change.
			isBusy := StatusOf(o.err) == http.StatusTooManyRequests || errors.Is(o.err, ErrUnreachable)
			if o.err == nil || r.method == http.MethodGet && !isBusy {
				return o.out, o.err
			}
			if weight(o.err) >= weight(failed.err) {
				failed = o
			}
			if ended++; ended == begun {
				return failed.out, failed.err
			} else if !isBusy && enough == nil {
				enough = time.After(attemptTimeout)
			}
		case <-enough:
			return failed.out, failed.err
		}
	}
}

// weight says how much a try's failure tells of a call.
func weight(err error) int {
	switch {
	case IsUnconfirmed(err):
		return 2
	case StatusOf(err) != 0 && StatusOf(err) != http.StatusTooManyRequests && !errors.Is(err, ErrUnreachable):
		return 1
	}
	return 0
}
