package session

import (
	"context"
	"errors"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// AwaitMark returns once s has proved to be the coordinators' very store, and no copy of it. It calls isCopy whenever s proves to be one.
func (c *Client) AwaitMark(ctx context.Context, s store.Store, isCopy func()) error {
	asked := c.chosen() // A coordinator without the store is still good for other calls, so those do not move on.
	var reminder wait.Reminder
	return wait.RetryEvery(ctx, retryEvery, nil, func() error {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		reply, err := c.ledger(asked).Identify(asking, &wire.IdentifyRequest{WantsMark: true})
		asked++
		if reply.GetMark() != "" {
			err = store.CheckMark(ctx, s, reply.Mark)
		}
		if errors.Is(err, store.ErrCopy) {
			isCopy()
		}
		if err != nil && ctx.Err() == nil && reminder.Due() {
			c.log.Warn("waiting for this cluster's store; check --store, and that folders are mounted", "error", err)
		}
		return err
	})
}
