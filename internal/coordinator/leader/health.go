package leader

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/health"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// probeStore tries the store whenever a worker cannot reach it.
func (l *leader) probeStore(ctx context.Context, s store.Store) error {
	ctx, cancel := context.WithTimeout(ctx, timing.WellBelow)
	defer cancel()
	switch began := time.Now(); {
	case !l.health.StoreInDoubt():
	case store.Probe(ctx, s, store.ProbeName) != nil:
		l.health.StoreFailed(time.Now())
	default:
		l.health.StoreWorked(began, time.Now())
	}
	return nil
}

// judgeWorkers writes the verdicts on the workers' health. Without a ledger, they are made again at the next turn.
func (l *leader) judgeWorkers(ctx context.Context) error {
	for _, v := range l.health.Judge(time.Now()) {
		err := l.carryOut(ctx, v)
		if errors.Is(err, ledger.ErrUnavailable) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (l *leader) carryOut(ctx context.Context, v health.Verdict) (err error) {
	if v.Action == health.Dismiss {
		err = l.term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Workers.Dismiss(t, v.Lease.Id) })
	} else {
		err = l.term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Workers.Bar(t, v.Lease.Id, v.Action == health.Bar) })
	}
	switch log := l.log.With("worker", v.Lease.Name); {
	case err != nil:
	case v.Action == health.Dismiss:
		log.Warn("ending the lease of a worker that is out of touch with the leader")
	case v.Action == health.Bar:
		log.Warn("taking the partitions of a worker that " + v.Reason)
	default:
		log.Info("a worker may hold partitions again")
	}
	return err
}
