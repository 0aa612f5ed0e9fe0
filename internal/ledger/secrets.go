package ledger

// This file has the calls by which the leader encrypts what an older release, or an older secret, has left.

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Cipher returns the one with which this coordinator keeps secrets.
func (l *Ledger) Cipher() Cipher { return l.cipher }

// Reencrypt puts all the ledger's secrets under a cipher's present key, and waits until the backup has
// that. It returns how many it cannot decrypt, which it leaves as they are.
func (term *Term) Reencrypt(ctx context.Context, c Cipher) (locked int, _ error) {
	before := View(term.Ledger, (*rules.Secrets).ReadKeys)
	if err := term.Ledger.renewKeyring(ctx, OwnWork, c); err != nil {
		return 0, err
	}
	for changed := len(before) > 0 && !slices.Equal(before, View(term.Ledger, (*rules.Secrets).ReadKeys)); ; changed = true { // A schedule can hand its old secrets to a run meanwhile.
		all, err := Read(ctx, term.Ledger, Latest, func(s *rules.State) ([]rules.Secret, error) { return s.Secrets.List(), nil })
		if err != nil {
			return 0, err
		}
		var stale []rules.Secret
		locked = 0
		for _, secret := range all {
			if _, err := c.Decrypt(secret.Kept); err != nil {
				locked++
			} else if c.Reencrypt(secret.Kept) != secret.Kept {
				stale = append(stale, secret)
			}
		}
		if len(stale) == 0 && !changed {
			return locked, nil
		} else if len(stale) == 0 {
			return locked, term.AwaitBackup(ctx)
		}
		err = updateEach(ctx, term, stale, rules.HeadsPerTxn, func(s *rules.State, t *rules.Tx, secret rules.Secret) { s.Secrets.Reencrypt(t, secret, c) })
		if err != nil {
			return 0, err
		}
	}
}
