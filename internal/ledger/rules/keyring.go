package rules

// This file has what must end with the cluster's secret, and what must outlast it.

import (
	"bytes"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

// OperatorTenant has no record, so its own token is only in the coordinators' settings.
const OperatorTenant = "operator"

// hasLostItsRoot reports whether a named token is the operator's, whose own has been replaced since it was made.
func (s *Secrets) hasLostItsRoot(token *wire.TokenRecord) bool {
	if token.GetTenant() != OperatorTenant {
		return false
	} else if s.keyring == nil {
		return s.config.NewOperator
	}
	return !bytes.Equal(s.keyring.Operator, s.config.Operator)
}

// ReadKeys returns those that sign read tokens, as the ledger keeps them.
func (s *Secrets) ReadKeys() []string { return s.keyring.GetReadKeys() }

// RenewKeyring deletes the tokens that have ended with the operator's own, and replaces the keys that sign read tokens.
func (s *Secrets) RenewKeyring(t *Tx, renew func(readKeys []string) []string) {
	t.depend(keyKeyring)
	next := &wire.Keyring{Operator: s.config.Operator, ReadKeys: renew(slices.Clone(s.ReadKeys()))}
	if s.keyring != nil && bytes.Equal(s.keyring.Operator, next.Operator) && slices.Equal(s.keyring.ReadKeys, next.ReadKeys) {
		return
	}
	s.accounts.changeTokens(t, OperatorTenant)
	for _, id := range s.accounts.tokens.ids[OperatorTenant] {
		if s.hasLostItsRoot(s.accounts.tokens.byID[id]) {
			t.delete(keyToken + id)
		}
	}
	t.put(keyKeyring, next)
}
