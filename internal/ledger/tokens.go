package ledger

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// ErrNoToken is the ErrNotFound of tokens.
var ErrNoToken = rules.ErrNoToken

// newToken returns a token's secret. It has 130 random bits, so a fast hash without salt gives nothing away.
func newToken() string { return rpc.TenantTokenPrefix + rand.Text() }

// keyedToken is newToken, but follows from the cluster's secret and the key, if there is one. So a call whose answer was lost can be repeated.
func (l *Ledger) keyedToken(purpose, key string) string {
	token := newToken()
	if key == "" {
		return token
	}
	mac := hmac.New(sha256.New, []byte(l.cipher.Secret))
	mac.Write([]byte(purpose + "\x00" + key))
	return (rpc.TenantTokenPrefix + base32.StdEncoding.EncodeToString(mac.Sum(nil)))[:len(token)]
}

func hashToken(token string) []byte {
	sum := sha256.Sum256([]byte(token))
	return sum[:]
}

// Authenticate returns the valid token whose secret this is, or ErrNoToken.
func (l *Ledger) Authenticate(ctx context.Context, consistency Consistency, secret string) (*wire.TokenRecord, error) {
	hash := hashToken(secret)
	find := func(s *rules.State) (*wire.TokenRecord, error) { return s.Accounts.Authenticate(hash, time.Now()) }
	if consistency.submitting && l.mirror.CheckQuorum() == nil && l.mirror.IsAttached() {
		if token, err := View2(l, find); err == nil {
			return token, nil
		}
	}
	token, err := Read(ctx, l, consistency, find)
	if err == nil && consistency.poll != nil {
		consistency.poll.SkipNextSync()
	}
	return token, err
}

// CreateToken gives a named token its id and its secret, of which only a hash is kept. It fails with ErrNoToken if its maker
// is no longer valid. A key that the same maker has used before yields the token that it made then, and never makes that anew.
func (l *Ledger) CreateToken(ctx context.Context, call *Call, token, maker *wire.TokenRecord, key string) (made *wire.TokenRecord, secret string, err error) {
	if token.Tenant == rules.OperatorTenant { // or it would end with those of a secret that has just been replaced
		if err := l.renewKeyring(ctx, Tidying(), l.cipher); err != nil {
			return nil, "", err
		}
	}
	secretOf := func(id string) string { return l.keyedToken("named token\x00"+id, key) }
	token.Id = newID()
	secret = secretOf(token.Id)
	token.Sha256 = hashToken(secret)
	var earlier string
	err = l.Update(ctx, call, func(s *rules.State, t *rules.Tx) (err error) {
		earlier, err = s.Accounts.CreateToken(t, token, maker, requestDigest("token/"+token.Tenant+"/"+maker.GetId(), key))
		return err
	})
	if err != nil || cmp.Or(earlier, token.Id) == token.Id {
		return token, secret, err
	}
	secret = secretOf(earlier)
	made, err = View2(l, func(s *rules.State) (*wire.TokenRecord, error) {
		return s.Accounts.Authenticate(hashToken(secret), time.Now())
	})
	if err != nil {
		return nil, "", fmt.Errorf("%w: this Idempotency-Key made a token that is no longer valid; use a new key for a new one", ErrConflict)
	}
	return made, secret, nil
}

// RotateToken gives a tenant a new token, in place of all others.
func (l *Ledger) RotateToken(ctx context.Context, call *Call, name string) (string, error) {
	token := newToken()
	err := l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error { return s.Accounts.SetToken(t, name, hashToken(token)) })
	if err == nil && call.IsRepeat() {
		return "", fmt.Errorf("%w: an earlier try has replaced the token, which is shown only once; replace it again, with a new Idempotency-Key", ErrConflict)
	}
	return token, err
}
