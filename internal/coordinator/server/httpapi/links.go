package httpapi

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
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// LinkLife is short because a download link is a URL, which histories and proxies keep.
const LinkLife = 15 * time.Minute

var errBadLink = fmt.Errorf("%w: this download link is wrong or has expired; ask for another", ErrUnauthorized)

// Links signs download links and read tokens, and checks them. A link stands in for the token that made it,
// for one path, and never outlasts that token.
type Links struct {
	Ledger *ledger.Ledger
	Secret string // the cluster's
}

// Sign signs a path that has the id of a tenant's crawl. The operator's links rest on that tenant's own token.
func (l Links) Sign(ctx context.Context, consistency ledger.Consistency, by Caller, tenant, path string, expiry time.Time) (string, error) {
	return l.sign(ctx, consistency, by, tenant, target{path: path}, expiry)
}

// SignCollection signs a path that has a collection's name. A name can be used again, so the signature has the collection's id too.
func (l Links) SignCollection(ctx context.Context, by Caller, c *wire.CollectionRecord, path string, expiry time.Time) (string, error) {
	return l.sign(ctx, by.Consistency, by, c.Tenant, target{path, c.Id}, expiry)
}

// A target is what a link opens.
type target struct {
	path       string
	collection string // its id, if the path has its name
}

// CheckLinkOpens refuses a caller whose link was not made for this very collection.
func (c Caller) CheckLinkOpens(collection *wire.CollectionRecord) error {
	if c.ByLink && c.linked != collection.Id {
		return errBadLink
	}
	return nil
}

func (l Links) sign(ctx context.Context, consistency ledger.Consistency, by Caller, tenant string, to target, expiry time.Time) (_ string, err error) {
	if by.Token == nil {
		if by.Token, err = l.validToken(ctx, consistency, tenant, ""); err != nil {
			return "", err
		}
	}
	return signature(l.keysFor(by.Token, to.path)[0], by.Token, to, expiry), nil
}

// keysFor returns those that may sign a path. A read token ends only with its maker, unless that is the secret itself.
func (l Links) keysFor(token *wire.TokenRecord, path string) []string {
	if strings.HasPrefix(path, ReadTokenPath) && len(token.Sha256) > 0 {
		return l.Ledger.ReadKeys()
	}
	return []string{l.Secret}
}

func (l Links) validToken(ctx context.Context, consistency ledger.Consistency, tenant, id string) (*wire.TokenRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return ledger.Read(ctx, l.Ledger, consistency, func(s *rules.State) (*wire.TokenRecord, error) { return s.Accounts.Token(tenant, id, time.Now()) })
}

// signature is TENANT.EXPIRY.MAC, followed by the id of a named token. A collection's id and a tilde come before that.
func signature(key string, token *wire.TokenRecord, to target, expiry time.Time) string {
	claim := base64.RawURLEncoding.EncodeToString([]byte(token.Tenant)) + "." + strconv.FormatInt(expiry.Unix(), 10)
	if to.collection != "" {
		claim = to.collection + "~" + claim
	}
	mac := macOf(key, "download link", claim, hex.EncodeToString(token.Sha256), to.path)
	return strings.TrimSuffix(claim+"."+base64.RawURLEncoding.EncodeToString(mac)+"."+token.Id, ".")
}

// ClaimOf reads a signature without checking it. Parts that do not parse yield a claim with another signature.
func ClaimOf(signature string) (tenant, tokenID string, expiry time.Time) {
	_, signature = cutCollection(signature)
	parts := append(strings.SplitN(signature, ".", 4), "", "", "")
	decoded, _ := base64.RawURLEncoding.DecodeString(parts[0])
	unix, _ := strconv.ParseInt(parts[1], 10, 64)
	return string(decoded), parts[3], time.Unix(unix, 0)
}

func cutCollection(signature string) (id, rest string) {
	if id, rest, found := strings.Cut(signature, "~"); found {
		return id, rest
	}
	return "", signature
}

// MAC proves that a coordinator has put these parts together. The first names their purpose.
func (l Links) MAC(parts ...string) []byte { return macOf(l.Secret, parts...) }

func macOf(key string, parts ...string) []byte {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(strings.Join(parts, "\x00")))
	return mac.Sum(nil)
}

// checkSignature accepts a link that had not expired when its call arrived, for as long as its token is valid.
func (l Links) checkSignature(ctx context.Context, consistency ledger.Consistency, given, path string, arrived time.Time) (Caller, error) {
	tenant, id, expiry := ClaimOf(given)
	token, err := l.validToken(ctx, consistency, tenant, id)
	if err != nil && !errors.Is(err, ledger.ErrNoToken) {
		return Caller{}, err
	}
	to := target{path: path}
	to.collection, _ = cutCollection(given)
	signs := func(key string) bool { return hmac.Equal([]byte(given), []byte(signature(key, token, to, expiry))) }
	if err != nil || !slices.ContainsFunc(l.keysFor(token, path), signs) || !arrived.Before(expiry) {
		return Caller{}, errBadLink
	}
	return Caller{Tenant: tenant, Role: api.Reader, Token: token, ByLink: true, linked: to.collection}, nil
}

// LinkExpiry is when a link of this life ends, or the caller's token if that is sooner.
func (c Caller) LinkExpiry(life time.Duration) time.Time {
	expiry := time.Now().Add(life)
	if own := ExpiryOf(c.Token); own != nil && own.Before(expiry) {
		expiry = *own
	}
	return expiry.Truncate(time.Second).UTC()
}

// A read token begins with ReadTokenPrefix. Its signature covers ReadTokenPath followed by a crawl's id, which no download link's path can be.
const ReadTokenPrefix, ReadTokenPath = "fairshare-read-", "the archive of "

func (l Links) checkReadToken(ctx context.Context, consistency ledger.Consistency, token, id string) (Caller, error) {
	caller, err := l.checkSignature(ctx, consistency, strings.TrimPrefix(token, ReadTokenPrefix), ReadTokenPath+id, time.Time{}) // before any expiry
	if errors.Is(err, errBadLink) {
		err = ErrUnauthorized
	}
	caller.ReadsOnly = true
	return caller, err
}

// ReplayLife is a working day: a replay tool reads each page from the link only when its user gets there.
const ReplayLife = 12 * time.Hour
