package fixity

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// crewSize is how many crawls, or tenants, have one kind of task at a time.
const crewSize = 8

// A crew runs tasks side by side, and only one for each key.
type crew struct {
	*keeper
	name string
	room *semaphore.Weighted
	busy sync.Map // by key
}

func (k *keeper) newCrew(name string) *crew {
	return &crew{keeper: k, name: name, room: semaphore.NewWeighted(crewSize)}
}

// start waits for room. It does nothing for a key whose task is running, or has just failed.
func (c *crew) start(ctx context.Context, key string, task func() error) {
	if _, busy := c.busy.LoadOrStore(key, true); busy || c.room.Acquire(ctx, 1) != nil {
		return
	}
	c.running.Go(func() {
		defer c.busy.Delete(key)
		err := contain.Do(task)
		if c.room.Release(1); err != nil {
			c.complain(ctx, c.name, err)
			wait.Sleep(ctx, contain.Rest(err, failureRest))
		}
	})
}
