package ledger

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// SetSignIn gives a tenant a provider, and encrypts the client's secret.
// Without a secret the client keeps the one that it has. No secret is ever handed on to another issuer or client.
func (l *Ledger) SetSignIn(ctx context.Context, call *Call, tenant string, signIn *wire.SignIn, secret string) error {
	id := newID()
	return l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		next := proto.CloneOf(signIn)
		next.Id = id
		if old, _ := s.Accounts.SignIn(tenant); secret != "" {
			next.ClientSecret = l.cipher.encrypt(secret)
		} else if old.GetIssuer() == next.Issuer && old.GetClientId() == next.ClientId {
			next.ClientSecret = old.GetClientSecret()
		}
		return s.Accounts.SetSignIn(t, tenant, next)
	})
}

// CreateSignInToken gives the token of a sign-in its id and its secret. Each attempt at a provider yields one token at most.
func (l *Ledger) CreateSignInToken(ctx context.Context, call *Call, token *wire.TokenRecord, provider, attempt string) (secret string, _ error) {
	secret = newToken()
	token.Id, token.Sha256, token.BySignIn = newID(), hashToken(secret), true
	return secret, l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		return s.Accounts.AddSignInToken(t, token, provider, requestDigest("sign-in/"+token.Tenant, attempt))
	})
}
