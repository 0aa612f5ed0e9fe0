package rules

// This file has a tenant's single sign-on: its provider, and the tokens of the people for whom that vouches.

import (
	"fmt"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

// maxSignInsOfOne is how many tokens one person's sign-ins may take of the tenant's. Another ends the oldest.
const maxSignInsOfOne = 10

// ErrNoSignIn is the same for a tenant that does not exist, since anyone may ask.
var ErrNoSignIn = fmt.Errorf("single sign-on %w: there is no such tenant, or it has not set one up", ErrNotFound)

// SignIn returns a tenant's provider.
func (s *Accounts) SignIn(tenant string) (*wire.SignIn, error) {
	if signIn := s.tenants[tenant].GetSignIn(); signIn != nil {
		return signIn, nil
	}
	return nil, ErrNoSignIn
}

// OpenSignIn is SignIn for whoever wants to sign in. Nobody can while the tenant is revoked.
func (s *Accounts) OpenSignIn(tenant string) (*wire.SignIn, error) {
	if isRevoked(s.tenants[tenant]) {
		return nil, ErrNoSignIn
	}
	return s.SignIn(tenant)
}

// SetSignIn replaces a tenant's provider, or with nil removes it. That ends the tokens of earlier sign-ins, whose roles may no longer hold.
func (s *Accounts) SetSignIn(t *Tx, tenant string, signIn *wire.SignIn) error {
	if signIn != nil && s.tenant(t, tenant).GetSignIn().GetId() == signIn.Id {
		return nil // an earlier try has landed
	}
	s.changeTokens(t, tenant)
	for _, token := range s.Tokens(tenant) {
		if token.BySignIn {
			t.delete(keyToken + token.Id)
		}
	}
	return s.editTenant(t, tenant, func(record *wire.TenantRecord) { record.SignIn = signIn })
}

// AddSignInToken adds the token of a person for whom the provider with this id has vouched.
// The attempt is a digest that names their sign-in, which gives one token at most.
func (s *Accounts) AddSignInToken(t *Tx, token *wire.TokenRecord, provider, attempt string) error {
	if earlier := s.requests.earlierRequest(t, attempt); earlier == token.Id {
		return nil // an earlier try has landed
	} else if earlier != "" {
		return fmt.Errorf("%w: this sign-in has been used; sign in again", ErrCallerEnded)
	}
	t.depend(keyTenant + token.Tenant)
	if signIn, _ := s.OpenSignIn(token.Tenant); signIn.GetId() != provider {
		return fmt.Errorf("%w: the tenant's single sign-on has changed; sign in again", ErrCallerEnded)
	}
	s.requests.noteRequest(t, attempt, token.Tenant, token.Id)
	all, own, ended := s.Tokens(token.Tenant), 1, 0
	for _, old := range slices.Backward(all) {
		isOwn := old.Person != "" && old.Person == token.Person
		if isOwn {
			own++
		}
		if isOwn && own > maxSignInsOfOne || old.BySignIn && !isValid(old, t.env.Now) {
			t.delete(keyToken + old.Id)
			ended++
		}
	}
	if ended > 0 { // That has made room.
		s.changeTokens(t, token.Tenant)
		t.put(keyToken+token.Id, token)
		return nil
	}
	return s.addToken(t, token, nil)
}
