package session

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

var errNoMark = fmt.Errorf("no mark can be stored: %w", store.ErrFull)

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
	asked := c.chosen() // A coordinator without the store is still good for other calls, so those do not move on.
	var reminder wait.Reminder
	var failure error
	err := wait.RetryEvery(ctx, retryEvery, nil, func() error {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		reply, err := c.ledger(asked).Identify(asking, &wire.IdentifyRequest{WantsMark: true})
		asked++
		if reply.GetMark() != "" {
			err = store.CheckMark(ctx, s, reply.Mark)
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
