package backup_test

import (
	"cmp"
	"errors"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestARestoreKeepsNamedTokensAndBringsNoneBack(t *testing.T) {
	for _, disks := range []string{"old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			simulate(t, func(s *set) {
				create := func() (id, secret string) {
					token, secret, err := s.members[0].CreateToken(s.ctx, ledger.OwnWork, &wire.TokenRecord{Tenant: "library"}, nil, "")
					return must(token, err).Id, secret
				}
				id, deleted := create()
				old := s.kv.Disk()
				_, kept := create()
				s.cutStore()
				for range 2 { // The second try finds it gone.
					if err := cmp.Or(s.members[0].Ledger.Update(s.ctx, ledger.OwnWork, func(state *rules.State, tx *rules.Tx) error {
						state.Accounts.DeleteToken(tx, "library", id)
						return nil
					}), s.members[0].Confirm(s.ctx, ledger.OwnWork)); !errors.Is(err, ledger.ErrUnconfirmed) {
						t.Errorf("a deletion that a restore would undo: %v", err)
					}
				}
				if _, err := s.members[1].Authenticate(s.ctx, ledger.Latest, deleted); !errors.Is(err, ledger.ErrNoToken) {
					t.Errorf("the deleted token, while the store is away: %v", err)
				}
				s.mendStore()
				if err := cmp.Or(s.members[0].Ledger.Update(s.ctx, ledger.OwnWork, func(state *rules.State, tx *rules.Tx) error {
					state.Accounts.DeleteToken(tx, "library", id)
					return nil
				}), s.members[0].Confirm(s.ctx, ledger.OwnWork)); err != nil {
					t.Fatal(err)
				}
				if disks == "empty" {
					old = ledgertest.Disk{}
				}
				s.restart(old)
				s.awaitService()
				must(s.members[1].Authenticate(s.ctx, ledger.Latest, kept))
				if _, err := s.members[1].Authenticate(s.ctx, ledger.Latest, deleted); !errors.Is(err, ledger.ErrNoToken) {
					t.Errorf("the deleted token, after the restore: %v", err)
				}
			})
		})
	}
}
