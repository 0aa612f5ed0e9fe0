package session

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// markTimeout is the least time for which a call for a mark stays open.
const markTimeout = 20 * time.Second

var (
	errNoMark   = fmt.Errorf("no mark can be stored: %w", store.ErrFull)
	errLateMark = errors.New("no coordinator has stored a mark yet")
)

// AwaitMark returns once s has proved to be the coordinators' very store, or theirs is too full
// to tell. Workers must start then, so that crawls can be stopped and deleted.
func (c *Client) AwaitMark(ctx context.Context, s store.Store) error {
	if err := c.seekMark(ctx, s, errNoMark); !errors.Is(err, errNoMark) {
		return err
	}
	return nil
}

// CheckMark returns once objects has proved to be the coordinators' very store. It fails with store.ErrCopy if it proves to be a copy.
func (s *Session) CheckMark(ctx context.Context, objects store.Store) error {
	return s.client.seekMark(ctx, objects, store.ErrCopy)
}

// Epoch returns the ledger's, as of the latest renewal.
func (s *Session) Epoch() int64 { return s.latest.Load().reply.Epoch }

// seekMark tries until it finds a fresh mark in s, or meets a certain error.
func (c *Client) seekMark(ctx context.Context, s store.Store, final error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ask := c.markAsker(ctx)
	var reminder wait.Reminder
	var failure error
	err := wait.RetryEvery(ctx, retryEvery, nil, func() error {
		mark, err := ask()
		if mark != "" {
			err = store.CheckMark(ctx, s, mark)
		} else if err == nil {
			err = errNoMark
		}
		if err != nil && ctx.Err() == nil && reminder.Due() {
			c.log.Warn("waiting for this cluster's store; check --store, and that folders are mounted", "error", err)
		}
		if errors.Is(err, final) {
			failure, err = err, nil
		}
		return err
	})
	return errors.Join(err, failure)
}

// markAsker returns a function that asks the next coordinator for a mark, and returns the first answer of any. A late
// call stays open meanwhile, and the next one there gets twice as long, since a mark takes as long as the store does.
func (c *Client) markAsker(ctx context.Context) func() (mark string, _ error) {
	type answer struct {
		from *coordinator
		took time.Duration
		mark string
		err  error
	}
	next := c.chosen() // A coordinator without the store is still good for other calls, so those do not move on.
	answers := make(chan answer, len(c.coordinators))
	open, took := map[*coordinator]bool{}, map[*coordinator]time.Duration{}
	return func() (string, error) {
		if asked, to := next, c.coordinator(next); !open[to] {
			open[to] = true
			began := time.Now()
			asking, cancel := context.WithTimeout(ctx, max(markTimeout, 2*took[to]))
			go func() {
				defer cancel()
				reply, err := c.ledger(asked).Identify(asking, &wire.IdentifyRequest{WantsMark: true})
				answers <- answer{to, time.Since(began), reply.GetMark(), err}
			}()
		}
		next++
		select {
		case a := <-answers: // also when ctx ends
			open[a.from], took[a.from] = false, a.took
			return a.mark, a.err
		case <-time.After(callTimeout):
			return "", errLateMark
		}
	}
}
