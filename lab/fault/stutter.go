package fault

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/workload"
)

// stutter pauses nodes or the sites again and again, as a busy host does to its virtual machines.
func (c *Cluster) stutter(ctx context.Context, f workload.Fault, nodes []*Node, o Observer, done *record.Fault, say func(string, record.Fault)) error {
	pause := func() {
		c.signal(nodes, syscall.SIGSTOP)
		wait.Sleep(ctx, f.Pause)
		c.signal(nodes, syscall.SIGCONT)
	}
	if f.Target == workload.TheSites {
		if c.PauseSites == nil {
			return errors.New("only sites that the lab's own process serves can be paused")
		}
		pause = func() {
			c.PauseSites(f.Pause)
			wait.Sleep(ctx, f.Pause)
		}
	}
	defer c.release(nodes)
	done.At = time.Since(o.Epoch())
	say("begin to pause", *done)
	for done.Until = done.At; done.Until < done.At+f.For && ctx.Err() == nil; done.Until = time.Since(o.Epoch()) {
		pause()
		wait.Sleep(ctx, f.Every-f.Pause)
	}
	say("stop pausing", *done)
	return ctx.Err()
}

// isExcused reports whether the audit hears of a fault. Slow nodes excuse nothing, but sites that stand still can start no crawl.
func isExcused(f record.Fault) bool {
	return f.Do != workload.Starve && (f.Do != workload.Stutter || f.Nodes[0] == workload.TheSites)
}
