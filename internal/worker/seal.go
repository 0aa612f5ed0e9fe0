package worker

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
	"github.com/harborlight/fairshare/internal/worker/crash"
	"github.com/harborlight/fairshare/internal/worker/session"
	"github.com/harborlight/fairshare/internal/worker/ship"
)

const (
	// A worker has more than one sealer, so that a gigabyte does not hold up the small crawls' files.
	sealers = 2
	// failureRest lets workers whose jobs succeed take the next ones.
	failureRest = time.Second
	sealTimeout = time.Minute // without a read, and the time for its bytes
	// A file that is ready before its turn is offered again after ever longer pauses. Then it is left to be deleted as an orphan.
	// The patience outlasts a job before it that fails, and is done again.
	earlyPause, earlyPatience = 10 * time.Millisecond, time.Minute
)

var errEarly = errors.New("the files before this one were not sealed in time")

// A sealer does the leader's jobs, one at a time. A job is for any crawl, held here or not: it
// makes WARC files of a part of its archive, merges files into a volume, or settles its log.
type sealer struct {
	id      int32
	session *session.Session
	names   *ship.Namer
	archive archive.Sealer
}

func newSealer(id int32, s *session.Session, names *ship.Namer, objects store.Store, cpu *bulkhead.Scheduler) *sealer {
	// Hashing takes turns with the crawls' pages, as one more crawl would.
	var queue bulkhead.Queue
	compute := func(work func()) {
		done := make(chan struct{})
		cpu.Submit(&queue, func() { work(); close(done) })
		<-done
	}
	return &sealer{id, s, names, archive.Sealer{Store: objects, Compute: compute}}
}

// run asks for jobs until serving ends. A job that has begun goes on until the session does.
func (s *sealer) run(serving context.Context, cpuLoad func() float64) {
	failure := "" // of the last job, until the leader has been told
	for serving.Err() == nil {
		job, err := s.session.AskForJob(&wire.WorkRequest{Runner: s.id, CpuLoad: cpuLoad(), Failure: failure})
		if err != nil {
			wait.Sleep(serving, timing.RenewEvery)
			continue
		}
		failure = ""
		if job == nil {
			continue
		}
		if err := s.do(job); err != nil {
			failure = wire.ErrorText(err)
			wait.Sleep(serving, failureRest)
		}
	}
}

func (s *sealer) do(job *wire.Job) (err error) {
	defer crash.Recover(func(cause error) { err = cause })
	unsealed := archive.BytesToSeal(job)
	ctx, sealer, cancel := s.archive.WhileProgressing(s.session.Context(), sealTimeout+ship.TransferTime(unsealed))
	defer cancel()
	if unsealed > 0 {
		return s.seal(ctx, sealer, job)
	}
	request, err := sealer.Settle(ctx, job, s.names.Name())
	if err != nil {
		return err
	}
	return s.session.Settle(request)
}

// seal offers what it has stored even if a later file has failed.
func (s *sealer) seal(ctx context.Context, sealer archive.Sealer, job *wire.Job) error {
	began := time.Now()
	requests, failure := sealer.SealAll(ctx, job)
	// Unless they have failed, the files before these take about as long as they did.
	patience := time.Now().Add(earlyPatience + time.Since(began))
	for _, request := range requests {
		if err := s.offer(request, patience); err != nil {
			return errors.Join(failure, err)
		}
	}
	return failure
}

// offer has the ledger take a file when its turn comes, or deletes it if the ledger never will.
func (s *sealer) offer(request *wire.SealRequest, patience time.Time) error {
	for pause := earlyPause; ; pause += earlyPause / 4 {
		reply, err := s.session.Seal(request)
		switch {
		case err != nil:
			return err
		case reply.Useless:
			ctx, cancel := context.WithTimeout(s.session.Context(), sealTimeout)
			defer cancel()
			return s.archive.Discard(ctx, request.File)
		case !reply.Early:
			return nil
		case time.Now().After(patience) || !wait.Sleep(s.session.Context(), pause):
			return errEarly
		}
	}
}
