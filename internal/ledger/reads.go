package ledger

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// A PendingRead tells whether an answer shows a user's change that the store lacks. It is begun before the answer is put
// together and confirmed afterwards, so that it covers every change that the answer can show.
type PendingRead struct {
	ledger *Ledger
	shown  rules.Shown
	before rules.Mark
	began  time.Time
}

// BeginRead takes what the answer will show.
func BeginRead(l *Ledger, shown rules.Shown) PendingRead {
	r := PendingRead{ledger: l, shown: shown, began: time.Now()}
	r.before = r.lastUnconfirmed()
	return r
}

// Prolong has Confirm count from now, for a read that looks again after it has waited.
func (r *PendingRead) Prolong() { r.began = time.Now() }

func (r PendingRead) lastUnconfirmed() rules.Mark {
	return Ask(r.ledger, (*rules.Backup).LastUnconfirmed, r.shown)
}

// Confirm returns nil once the store has every change that the answer shows. It waits as Ledger.Confirm does,
// counting from when the read began. It calls beforeWaiting first.
// It fails with ErrBootstrapped if the answer may come from a ledger that has since been restored.
func (r PendingRead) Confirm(ctx context.Context, beforeWaiting func()) error {
	change := r.lastUnconfirmed()
	if change.Group != r.before.Group {
		return ErrBootstrapped
	} else if change.Revision == 0 {
		return nil
	}
	beforeWaiting()
	return r.ledger.awaitConfirmed(ctx, change, r.began)
}

// ConfirmShown is PendingRead.Confirm for the answer to a call, which has been put together by now. Its wait counts from began.
func (l *Ledger) ConfirmShown(ctx context.Context, call *Call, shown rules.Shown, began time.Time) error {
	read := BeginRead(l, shown)
	if err := l.CheckSameGroup(call); err != nil {
		return err
	}
	read.began = began
	return read.Confirm(ctx, func() {})
}
