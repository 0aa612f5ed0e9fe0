package fixity

// The patrol goes through all crawls in the order of their ids, at the even pace at which a round takes nine tenths of the
// period. The rest is slack. It hurries wherever a file would otherwise wait longer than that, as after many were deleted.
// The ledger has no time for each crawl, only one for each of about a hundred stretches of a round.

import (
	"context"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	stretches     = 128
	crawlsAtOnce  = 256
	patrolledWide = 16 // objects at once
)

func (k *keeper) roundTime() time.Duration { return k.Period - k.Period/10 }

func (k *keeper) keepPatrolling(ctx context.Context) {
	rest := min(k.Period/stretches, time.Minute) // so that a step is worth its transaction
	pause := rest
	if ledger.View(k.Ledger, (*rules.Checks).Patrol) != nil { // Its deadline may be that of another period.
		pause = min(rest, lookInterval)
	}
	for wait.Sleep(ctx, pause) {
		next, err := contain.Value(func() (time.Time, error) { return k.patrol(ctx) })
		k.complain(ctx, "check sealed files", err)
		if pause = time.Until(next); err != nil {
			pause = contain.Rest(err, max(rest, lookInterval))
		} else if pause > 0 {
			pause = max(rest, min(pause, k.Period/20))
		}
	}
}

// patrol checks what is due, for one turn, and returns when more will be.
func (k *keeper) patrol(ctx context.Context) (next time.Time, _ error) {
	was := ledger.View(k.Ledger, (*rules.Checks).Patrol)
	p := proto.CloneOf(was)
	if was.GetEnded() && was.Deadline != was.Began+int64(k.Period) { // The period has changed.
		p.Deadline = p.Began + int64(k.Period)
		return time.Now(), k.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetPatrol(t, p) })
	}
	if was == nil || was.Ended {
		if next, err := k.nextRound(ctx, was); err != nil || time.Now().Before(next) {
			return next, err
		}
		p = &wire.Patrol{Began: time.Now().UnixNano(), Earlier: was.GetPassed()}
		if p.Deadline = p.WaitingSince("") + int64(k.Period); was == nil { // If it never gets further, that is seen as overdue.
			return next, k.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetPatrol(t, p) })
		}
	}
	b := k.newBatch(ctx)
	b.objects.SetLimit(patrolledWide)
	position, next, err := b.advance(p)
	if err := b.end(ctx, err); err != nil {
		return next, err
	}
	if n := len(p.Passed); n >= 2*stretches || n > 0 && b.began.Sub(time.Unix(0, p.Passed[n-1].Since)) < k.Period/stretches {
		p.Passed[n-1].Until = position
	} else if position != p.Position() {
		p.Passed = append(p.Passed, &wire.Stretch{Until: position, Since: b.began.UnixNano()})
	}
	if proto.Equal(p, was) {
		return next, nil
	}
	return next, k.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetPatrol(t, p) })
}

// nextRound lets the first round end when the oldest crawl's period does.
func (k *keeper) nextRound(ctx context.Context, last *wire.Patrol) (time.Time, error) {
	if last != nil {
		return time.Unix(0, last.Began).Add(k.roundTime()), nil
	}
	page, err := k.catalog.Every(ctx, "", 1)
	oldest := time.Now()
	if len(page.Crawls) > 0 {
		oldest = time.Unix(0, page.Crawls[0].Record.GetCreated())
	}
	return oldest.Add(k.Period - k.roundTime()), err
}

// advance adds the items that are due. It returns the position of the last, and when the next is due.
func (b *batch) advance(p *wire.Patrol) (position string, next time.Time, _ error) {
	position = p.Position()
	total := float64(max(ledger.View(b.Ledger, (*rules.Storage).SealedBytes), 1))
	resumed, key, _ := strings.Cut(position, "/")
	isOver := func() bool { return position != p.Position() && time.Since(b.began) > turnTime }
	for from := resumed; !isOver(); {
		page, err := b.catalog.Every(b.ctx, from, crawlsAtOnce)
		for i := 0; err == nil && i < len(page.Crawls); i++ {
			c := page.Crawls[i]
			if c.ID != resumed {
				key = ""
			}
			if c.Record == nil {
				b.Log.Warn("a crawl's files cannot be checked, since its record is damaged", "crawl", c.ID)
			}
			err = b.walk(b.ctx, c, after(key), func(it item) error {
				since := max(p.WaitingSince(c.ID+"/"+it.Key()), c.Record.Created)
				paced := p.Began + int64(float64(b.roundTime())*min(float64(p.Bytes)/total, 1))
				next, p.Deadline = time.Unix(0, min(paced, since+int64(b.roundTime()))), since+int64(b.Period)
				if next.After(b.began) || isOver() {
					return errPause
				}
				position, p.Bytes = c.ID+"/"+it.Key(), p.Bytes+it.Bytes()
				return b.add(c, it)
			})
			if err == nil {
				position = wire.EndOf(c.ID)
			}
		}
		if err != nil {
			return position, next, err
		}
		if from = page.Next; from == "" {
			p.Ended, p.Deadline = true, p.Began+int64(b.Period)
			break
		}
	}
	return position, time.Now(), nil
}
