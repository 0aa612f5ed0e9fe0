package signin

// This file has the two calls of one sign-in, and the one that ends it.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// attemptLife is how long a person may take at the provider.
	attemptLife    = 15 * time.Minute
	maxAnswerBytes = 32 << 10
)

// An attempt is all that the end of a sign-in must know of its beginning.
type attempt struct {
	Tenant   string
	Provider string // the id of its wire.SignIn
	Page     string // to which the provider is to answer
	Expires  time.Time

	State, Nonce, Verifier string
}

// A refusal says why a sign-in gives no token. Whoever has posted the answer may read it.
type refusal string

func (r refusal) Error() string { return "the sign-in is refused: " + string(r) }
func (r refusal) Unwrap() error { return httpapi.ErrUnauthorized }

func refuse(format string, args ...any) error { return refusal(fmt.Sprintf(format, args...)) }

// page returns the URL to which the tenant's provider answers. Providers compare it letter by letter, so
// the dashboard escapes the name in the same way: all but letters, digits and "-._~".
func (in *TenantPath) page() string {
	return in.Origin() + api.SignInPage + strings.ReplaceAll(url.QueryEscape(in.Name), "+", "%20")
}

func (s *Service) sealer() cipher.AEAD {
	// None of these can fail with a key of this length.
	key, _ := hkdf.Key(sha256.New, []byte(s.cfg.Secret), nil, "fairshare sign-in attempts", sha256.Size)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (s *Service) seal(a attempt) string {
	text, _ := json.Marshal(a) // It has only strings and a time.
	return base64.RawURLEncoding.EncodeToString(s.sealer().Seal(nil, nil, text, nil))
}

// open returns an attempt that this cluster has begun, and its provider if that has not changed since.
func (s *Service) open(ctx context.Context, consistency ledger.Consistency, sealed string) (a attempt, _ *wire.SignIn, _ error) {
	data, _ := base64.RawURLEncoding.DecodeString(sealed) // Open notices any damage.
	text, err := s.sealer().Open(nil, nil, data, nil)
	if err != nil || json.Unmarshal(text, &a) != nil {
		return a, nil, refuse("this cluster has not begun it")
	}
	if time.Now().After(a.Expires) {
		return a, nil, refuse("it was begun over %.0f minutes ago; sign in again", attemptLife.Minutes())
	}
	signIn, err := ledger.Read(ctx, s.cfg.Ledger, consistency, func(state *rules.State) (*wire.SignIn, error) {
		signIn, _ := state.Accounts.OpenSignIn(a.Tenant)
		return signIn, nil
	})
	if err == nil && signIn.GetId() != a.Provider {
		err = refuse("the tenant's single sign-on has changed since it was begun; sign in again")
	}
	return a, signIn, err
}

func (s *Service) begin(ctx context.Context, caller httpapi.Caller, in *TenantPath) (*httpapi.Reply[api.SignInAttempt], error) {
	read := ledger.BeginRead(s.cfg.Ledger, rules.Shown{Tenant: in.Name}) // The router cannot tell whose call this is.
	signIn, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (*wire.SignIn, error) { return state.Accounts.OpenSignIn(in.Name) })
	if err = cmp.Or(read.Confirm(ctx, func() {}), err); err != nil {
		return nil, err
	}
	a := attempt{
		Tenant: in.Name, Provider: signIn.Id, Page: in.page(), Expires: time.Now().Add(attemptLife).UTC().Truncate(time.Second),
		State: rand.Text(), Nonce: rand.Text(), Verifier: oauth2.GenerateVerifier(),
	}
	address := clientOf(signIn, a).AuthCodeURL(a.State, oidc.Nonce(a.Nonce), oauth2.S256ChallengeOption(a.Verifier))
	return httpapi.ReplyWith(api.SignInAttempt{URL: address, Attempt: s.seal(a), ExpiresAt: a.Expires}, nil)
}

// codeIn returns the code of an answer, if that is the provider's answer to this attempt.
func (a attempt) codeIn(answer, issuer string) (string, error) {
	got, err := url.Parse(strings.TrimSpace(answer))
	page, _ := url.Parse(a.Page)
	if err != nil || page == nil || got.Path != page.Path {
		return "", refuse("the answer has not come to %s", a.Page)
	}
	query := got.Query()
	switch {
	case query.Get("state") != a.State:
		return "", refuse("the answer belongs to another sign-in")
	case query.Has("iss") && query.Get("iss") != issuer:
		return "", refuse("the answer is another provider's")
	case query.Has("error"):
		return "", refuse("the provider says %.100q", strings.TrimSpace(query.Get("error")+" "+query.Get("error_description")))
	case query.Get("code") == "":
		return "", refuse("the answer has no code")
	}
	return query.Get("code"), nil
}

// Authenticate implements httpapi.Authenticator. It uses the answer's code up.
func (s *Service) Authenticate(r *http.Request, consistency ledger.Consistency, accepts httpapi.Proofs, arrived time.Time) (nobody httpapi.Caller, _ error) {
	if accepts != httpapi.ProviderAnswer {
		return s.cfg.Tokens.Authenticate(r, consistency, accepts, arrived)
	}
	var posted api.SignInAnswer
	body, err := io.ReadAll(io.LimitReader(r.Body, maxAnswerBytes+1))
	if err != nil || len(body) > maxAnswerBytes || json.Unmarshal(body, &posted) != nil {
		return nobody, refuse("the body must be JSON with attempt and answer, of %d KiB at most", maxAnswerBytes>>10)
	}
	r.Body = io.NopCloser(bytes.NewReader(body)) // for the handler

	ctx, cancel := context.WithTimeout(r.Context(), httpapi.CallTimeout)
	defer cancel()
	a, signIn, err := s.open(ctx, consistency, posted.Attempt)
	if err != nil {
		return nobody, err
	}
	code, err := a.codeIn(posted.Answer, signIn.Issuer)
	if err != nil {
		return nobody, err
	}
	leave, err := s.cfg.Limiters.Enter(ctx, a.Tenant, httpapi.SignIns)
	if err != nil {
		return nobody, err
	}
	defer leave()
	person, err := s.redeem(ctx, signIn, a, code)
	if err != nil {
		return nobody, err
	}
	role, err := person.role(signIn)
	if err != nil {
		return nobody, err
	}
	due := &wire.TokenRecord{
		Tenant: a.Tenant, Name: person.name(), Role: string(role), Person: person.id(signIn), SubjectName: person.subjectName(),
	}
	if !person.isVerified() && ledger.View(s.cfg.Ledger, func(state *rules.State) bool {
		return state.Accounts.IsAnothersName(a.Tenant, due.Name, due.Person)
	}) {
		due.Name = person.marked(due.Name)
	}
	return httpapi.SignedIn(due), nil
}

type finishInput struct {
	Body api.SignInAnswer
}

func (s *Service) finish(ctx context.Context, caller httpapi.Caller, in *finishInput) (*httpapi.Reply[api.Token], error) {
	a, signIn, err := s.open(ctx, caller.Consistency, in.Body.Attempt)
	if err != nil {
		return nil, err
	} else if a.Tenant != caller.Tenant { // The body has been decoded twice.
		return nil, refuse("the body names two attempts")
	}
	now, token := time.Now(), caller.Due
	token.Created, token.CreatedBy = now.UnixNano(), rules.MadeBySignIn
	token.ExpiresUnixMs = now.Add(time.Duration(signIn.TokenHours) * time.Hour).UnixMilli()
	secret, err := s.cfg.Ledger.CreateSignInToken(ctx, caller.Call, token, a.Provider, a.State)
	return httpapi.ReplyWith(api.Token{
		ID: token.Id, Name: token.Name, Role: caller.Role, CreatedAt: httpapi.TimeOf(token.Created), CreatedBy: token.CreatedBy,
		ExpiresAt: httpapi.ExpiryOf(token), Token: secret,
	}, err)
}

func (s *Service) signOut(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*struct{}, error) {
	if !rules.IsSignIn(caller.Token) { // Programs and colleagues may be using it too.
		return nil, httpapi.Invalid("header.Authorization", "no sign-in has given this token, so only an admin can end it")
	}
	return nil, s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error {
		state.Accounts.DeleteToken(t, caller.Tenant, caller.Token.Id)
		return nil
	})
}
