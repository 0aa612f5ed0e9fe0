package rules

// This file has the tokens of the API: each tenant's own, which lies in its record, and its named ones.

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// MaxTokens is how many named tokens a tenant may have. One transaction can end them all.
const MaxTokens = 1000

// ErrNoToken is the ErrNotFound of tokens.
var ErrNoToken = fmt.Errorf("token %w", ErrNotFound)

type tokenState struct {
	byHash map[string]*wire.TokenRecord // those of both kinds
	byID   map[string]*wire.TokenRecord
	ids    sortedSets[string] // by tenant
}

func (s *tokenState) replace(old, token *wire.TokenRecord) {
	delete(s.byHash, string(old.GetSha256()))
	if hash := token.GetSha256(); len(hash) > 0 {
		s.byHash[string(hash)] = token
	}
}

func (s *tokenState) setNamed(id string, token *wire.TokenRecord) {
	if old := s.byID[id]; old != nil {
		s.ids.edit(old.Tenant, id, (*sortedSet).remove)
	}
	if token != nil {
		s.ids.edit(token.Tenant, id, (*sortedSet).add)
	}
	s.replace(s.byID[id], token)
	setOrDelete(s.byID, id, token)
}

// ownToken has no id and no role, and no hash if the tenant has no token.
func (s *Accounts) ownToken(tenant string) *wire.TokenRecord {
	return &wire.TokenRecord{Tenant: tenant, Name: tenant, Sha256: s.tenants[tenant].GetTokenSha256()}
}

func isValid(token *wire.TokenRecord, now time.Time) bool {
	return token != nil && (token.ExpiresUnixMs == 0 || now.UnixMilli() < token.ExpiresUnixMs)
}

func (s *Accounts) validToken(token *wire.TokenRecord, now time.Time) (*wire.TokenRecord, error) {
	if !isValid(token, now) || s.secrets.hasLostItsRoot(token) {
		return nil, ErrNoToken
	}
	return token, nil
}

// Authenticate returns the token that has this hash, unless it has expired.
func (s *Accounts) Authenticate(hash []byte, now time.Time) (*wire.TokenRecord, error) {
	return s.validToken(s.tokens.byHash[string(hash)], now)
}

// Token returns one of a tenant's named tokens, unless it has expired. Without an id it returns the tenant's own.
func (s *Accounts) Token(tenant, id string, now time.Time) (*wire.TokenRecord, error) {
	if id == "" {
		return s.ownToken(tenant), nil
	}
	return s.validToken(s.namedToken(tenant, id), now)
}

func (s *Accounts) namedToken(tenant, id string) *wire.TokenRecord {
	if token := s.tokens.byID[id]; token.GetTenant() == tenant {
		return token
	}
	return nil
}

// Tokens returns a tenant's named tokens, oldest first.
func (s *Accounts) Tokens(tenant string) (tokens []*wire.TokenRecord) {
	for _, id := range s.tokens.ids[tenant] {
		tokens = append(tokens, s.tokens.byID[id])
	}
	return tokens
}

// changeTokens orders the decision with all others that change the tenant's tokens.
func (s *Accounts) changeTokens(t *Tx, tenant string) {
	t.depend(keyTokensChanged + tenant)
	t.touch(keyTokensChanged + tenant)
}

// CreateToken adds a named token, if need be in place of one that has expired. Its maker, unless that is nil, must still
// be valid. So a call that was under way leaves no token that whoever has revoked its maker could not see.
// If the idempotency key has been used, it only returns the id of that token.
func (s *Accounts) CreateToken(t *Tx, token, maker *wire.TokenRecord, request string) (earlier string, err error) {
	if earlier = s.requests.earlierRequest(t, request); earlier != "" {
		return earlier, nil
	}
	s.requests.noteRequest(t, request, token.Tenant, token.Id)
	return "", s.addToken(t, token, maker)
}

func (s *Accounts) addToken(t *Tx, token, maker *wire.TokenRecord) error {
	s.changeTokens(t, token.Tenant)
	if s.tokens.byID[token.Id] != nil {
		return nil // an earlier try has landed
	}
	if _, err := s.Authenticate(maker.GetSha256(), t.env.Now); maker != nil && err != nil {
		return err
	}
	if err := s.footprints.check(token.Tenant); err != nil {
		return err
	}
	if all := s.Tokens(token.Tenant); len(all) >= MaxTokens {
		expired := slices.IndexFunc(all, func(old *wire.TokenRecord) bool { return !isValid(old, t.env.Now) })
		if expired < 0 {
			return fmt.Errorf("%w: a tenant may have %d tokens; delete some", ErrRefused, MaxTokens)
		}
		t.delete(keyToken + all[expired].Id)
	}
	t.put(keyToken+token.Id, token)
	return nil
}

// DeleteToken ends one of a tenant's named tokens.
func (s *Accounts) DeleteToken(t *Tx, tenant, id string) {
	if s.changeTokens(t, tenant); s.namedToken(tenant, id) != nil {
		t.delete(keyToken + id)
	}
}

// SetToken replaces the hash of a tenant's own token; nil leaves it without one. That
// ends its named tokens too, since whoever had the old one may have made any of them. So does a sign-in that the operator has not set.
func (s *Accounts) SetToken(t *Tx, tenant string, hash []byte) error {
	s.endTokens(t, tenant)
	return s.editTenant(t, tenant, func(record *wire.TenantRecord) {
		if record.TokenSha256 = hash; !record.SignIn.GetByOperator() {
			record.SignIn = nil
		}
	})
}

// endTokens deletes all of a tenant's named tokens.
func (s *Accounts) endTokens(t *Tx, tenant string) {
	s.changeTokens(t, tenant)
	for _, id := range s.tokens.ids[tenant] {
		t.delete(keyToken + id)
	}
}

// CheckCaller lets the decision stand only while a token is valid. The operator's own is nil,
// and never ends. But it cannot act for a tenant that has been deleted since the call began.
func (s *Accounts) CheckCaller(t *Tx, tenant string, token *wire.TokenRecord) error {
	if token == nil {
		if s.tenants[tenant] != nil && s.tenant(t, tenant).Deleted != 0 {
			return errNoTenant
		}
		return nil
	}
	t.depend(keyTokensChanged + token.Tenant)
	if _, err := s.Authenticate(token.Sha256, t.env.Now); err != nil {
		return ErrCallerEnded
	}
	return nil
}
