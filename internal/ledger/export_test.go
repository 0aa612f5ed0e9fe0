package ledger

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// SetClockStep makes the wall clock seem to have been stepped so far since the process began.
func (l *Ledger) SetClockStep(by time.Duration) {
	l.clock.own.reading.Store(new(func() time.Duration { return by }))
}

// CreateOldToken makes a named token of the operator's as a release without a keyring did.
func (l *Ledger) CreateOldToken(ctx context.Context, secret string) error {
	return l.Update(ctx, OwnWork, func(s *rules.State, t *rules.Tx) error {
		_, err := s.Accounts.CreateToken(t, &wire.TokenRecord{Id: newID(), Tenant: rules.OperatorTenant, Sha256: hashToken(secret)}, nil, "")
		return err
	})
}
