package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/bulkhead"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// jobRunners is how many of the leader's jobs run at once: more than one, so
	// that a gigabyte does not hold up the small crawls' files.
	jobRunners = 2
	// failureRest lets workers whose jobs succeed take the next ones.
	failureRest = time.Second
	jobTimeout  = time.Minute // and time for its bytes
)

// slowUpload is how long size bytes take over a poor link.
func slowUpload(size int64) time.Duration { return time.Duration(size>>20) * time.Second }

// runJobs seals and settles any crawl's output, as the leader asks.
func (t *tenure) runJobs(runner int32) {
	// Hashing takes turns with the crawls' pages, as one more crawl would.
	var queue bulkhead.Queue
	sealer := archive.Sealer{Store: t.background, Compute: func(work func()) {
		done := make(chan struct{})
		t.cpu.Submit(&queue, func() { work(); close(done) })
		<-done
	}}
	for failure := ""; t.ctx.Err() == nil && !t.draining.Load(); {
		request := &wire.WorkRequest{Lease: t.lease, Runner: runner, CpuLoad: *t.cpuLoad.Load(), Failure: failure}
		var reply *wire.WorkReply
		if !t.callLeader(awaitTimeout, func(ctx context.Context, c rpc.LeaderClient, _ *term) (err error) {
			reply, err = c.Work(ctx, request)
			return err
		}) {
			wait.Sleep(t.ctx, reportInterval)
			continue
		}
		if failure = ""; reply.Job == nil {
			continue
		}
		if err := t.runJob(sealer, reply.Job); err != nil {
			failure = describe(err)
			wait.Sleep(t.ctx, failureRest)
		}
	}
}

func (t *tenure) runJob(sealer archive.Sealer, job *wire.Job) (err error) {
	defer contain(func(cause error) { err = cause })
	unsealed := job.Head.Position.GetArchiveBytes() - job.Head.SealedBytes
	ctx, cancel := context.WithTimeout(t.ctx, jobTimeout+slowUpload(unsealed))
	defer cancel()
	if unsealed > 0 {
		return t.seal(ctx, sealer, job)
	}
	request, err := sealer.Settle(ctx, job, t.newName())
	if err != nil {
		return err
	}
	return t.insist(func(ctx context.Context, c rpc.LedgerClient) error {
		_, err := c.Settle(ctx, request)
		return err
	})
}

func (t *tenure) seal(ctx context.Context, sealer archive.Sealer, job *wire.Job) error {
	request, err := sealer.Seal(ctx, job)
	if err != nil {
		return err
	}
	var reply *wire.SealReply
	err = t.insist(func(ctx context.Context, c rpc.LedgerClient) (err error) {
		reply, err = c.Seal(ctx, request)
		return err
	})
	if err != nil || !reply.Useless {
		return err
	}
	return sealer.Store.Delete(ctx, request.File.Object)
}

// insist repeats a call to the ledger until it is answered or the lease ends.
func (t *tenure) insist(attempt func(context.Context, rpc.LedgerClient) error) error {
	return persist(t.ctx, nil, func() error { return t.coordinators.call(t.ctx, commitTimeout, attempt) })
}

// checkStore returns once the store is known to be the cluster's. A worker with
// any other would commit packs that nobody else can read.
func (w *Worker) checkStore(ctx context.Context) error {
	var identity *wire.IdentifyReply
	complainAt := time.Now().Add(renewTimeout)
	err := persist(ctx, nil, func() error {
		ch := w.coordinators.choice()
		err := w.coordinators.call(ctx, commitTimeout, func(ctx context.Context, c rpc.LedgerClient) (err error) {
			identity, err = c.Identify(ctx, &wire.IdentifyRequest{})
			return err
		})
		if err != nil && ctx.Err() == nil && time.Now().After(complainAt) {
			w.cannotJoin(ch, err)
			complainAt = time.Now().Add(complaintInterval)
		}
		return err
	})
	if err != nil {
		return err
	}
	foreign := func(err error) bool { return errors.Is(err, store.ErrForeign) }
	err = persist(ctx, foreign, func() error {
		// This also shows sealing how quick the store is without a queue.
		err := store.CheckOwner(ctx, w.background, identity.Cluster)
		if err != nil && !foreign(err) {
			w.cfg.Log.Warn("waiting for the store", "error", err)
		}
		return err
	})
	if foreign(err) {
		return fmt.Errorf("check --store: %w", err)
	}
	return err
}
