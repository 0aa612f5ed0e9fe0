package server

// A link proves that its bearer may download one path until a time. A browser cannot add a header to a download that it
// streams to disk, and a cookie would open every other call to forgery. Nothing is stored, so any coordinator honours
// it. Its signature covers the hash of the token that made it, so it ends with that.

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

// linkLife is short because a download link is a URL, which histories and proxies keep.
const linkLife = 15 * time.Minute

var errBadLink = fmt.Errorf("%w: this download link is wrong or has expired; ask for another", errUnauthorized)

// signLink signs a path of a tenant's. The operator's links rest on that tenant's own token.
func (s *Server) signLink(ctx context.Context, by Caller, tenant, path string, expiry time.Time) (_ string, err error) {
	if by.token == nil {
		if by.token, err = s.validToken(ctx, tenant, ""); err != nil {
			return "", err
		}
	}
	return signature(s.keysFor(by.token, path)[0], by.token, path, expiry), nil
}

// keysFor returns those that may sign a path. A read token ends only with its maker, unless that is the secret itself.
func (s *Server) keysFor(token *wire.TokenRecord, path string) []string {
	if strings.HasPrefix(path, readTokenPath) && len(token.Sha256) > 0 {
		return s.cfg.Ledger.ReadKeys()
	}
	return []string{s.cfg.Secret}
}

func (s *Server) validToken(ctx context.Context, tenant, id string) (*wire.TokenRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.cfg.Ledger.Token(ctx, tenant, id)
}

// signature is TENANT.EXPIRY.MAC, followed by the id of a named token.
func signature(key string, token *wire.TokenRecord, path string, expiry time.Time) string {
	claim := base64.RawURLEncoding.EncodeToString([]byte(token.Tenant)) + "." + strconv.FormatInt(expiry.Unix(), 10)
	mac := macOf(key, "download link", claim, hex.EncodeToString(token.Sha256), path)
	return strings.TrimSuffix(claim+"."+base64.RawURLEncoding.EncodeToString(mac)+"."+token.Id, ".")
}

// claimOf reads a signature without checking it. Parts that do not parse yield a claim with another signature.
func claimOf(signature string) (tenant, tokenID string, expiry time.Time) {
	parts := append(strings.SplitN(signature, ".", 4), "", "", "")
	decoded, _ := base64.RawURLEncoding.DecodeString(parts[0])
	unix, _ := strconv.ParseInt(parts[1], 10, 64)
	return string(decoded), parts[3], time.Unix(unix, 0)
}

// mac proves that a coordinator has put these parts together. The first names their purpose.
func (s *Server) mac(parts ...string) []byte { return macOf(s.cfg.Secret, parts...) }

func macOf(key string, parts ...string) []byte {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(strings.Join(parts, "\x00")))
	return mac.Sum(nil)
}

// checkSignature accepts a link that had not expired when its call arrived, for as long as its token is valid.
func (s *Server) checkSignature(ctx context.Context, given, path string, arrived time.Time) (Caller, error) {
	tenant, id, expiry := claimOf(given)
	token, err := s.validToken(ctx, tenant, id)
	if err != nil && !errors.Is(err, ledger.ErrNoToken) {
		return Caller{}, err
	}
	signs := func(key string) bool { return hmac.Equal([]byte(given), []byte(signature(key, token, path, expiry))) }
	if err != nil || !slices.ContainsFunc(s.keysFor(token, path), signs) || !arrived.Before(expiry) {
		return Caller{}, errBadLink
	}
	return Caller{Tenant: tenant, Role: api.Reader, token: token, byLink: true}, nil
}

// linkExpiry is when a link of this life ends, or the caller's token if that is sooner.
func (c Caller) linkExpiry(life time.Duration) time.Time {
	expiry := time.Now().Add(life)
	if own := expiryOf(c.token); own != nil && own.Before(expiry) {
		expiry = *own
	}
	return expiry.Truncate(time.Second).UTC()
}
