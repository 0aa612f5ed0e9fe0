package worker

import (
	"context"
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
	earlyPause, earlyPatience = 10 * time.Millisecond, 5 * time.Second
)

// A sealer does the leader's jobs, one at a time. A job is for any crawl, held here or not: it
// makes a WARC file of the next part of its archive, merges files into a volume, or settles its log.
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

func (s *sealer) seal(ctx context.Context, sealer archive.Sealer, job *wire.Job) error {
	began := time.Now()
	request, err := sealer.Seal(ctx, job)
	if err != nil || request == nil {
		return err
	}
	// Unless they have failed, the files before this one take about as long as it did.
	patience := time.Now().Add(earlyPatience + time.Since(began))
	reply, err := s.session.Seal(request)
	for pause := earlyPause; err == nil && reply.Early && time.Now().Before(patience) && wait.Sleep(ctx, pause); pause += earlyPause / 4 {
		reply, err = s.session.Seal(request)
	}
	if err != nil || !reply.Useless {
		return err
	}
	return sealer.Discard(ctx, request.File)
}
