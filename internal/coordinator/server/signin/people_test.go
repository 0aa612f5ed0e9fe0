package signin_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/oauth2-proxy/mockoidc"

	"github.com/harborlight/fairshare/internal/api"
)

type claims = map[string]any

// vouch has the provider describe a curator in an ID token, and at its userinfo endpoint. That fails if info is nil.
func (c *campus) vouch(subject string, inToken, info claims) api.SignInAnswer {
	answer, all := c.staged()
	delete(all, "email")
	all["sub"], all["groups"] = subject, []string{"staff"}
	maps.Copy(all, inToken)
	c.issue(must(c.library.Keypair.SignJWT(all)))
	c.library.Handle(mockoidc.UserinfoEndpoint, func(w http.ResponseWriter, _ *http.Request) {
		if info == nil {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		described := claims{"sub": subject}
		maps.Copy(described, info)
		_ = json.NewEncoder(w).Encode(described)
	})
	return answer
}

func (c *campus) signInAs(subject string, inToken, info claims) api.Token {
	return must(c.as("").FinishSignIn(c.Context(), c.vouch(subject, inToken, info)))
}

// send returns the status of a call, and the id in its answer.
func (c *campus) send(token api.Token, method, path, body string) (status int, id string) {
	request := must(http.NewRequestWithContext(c.Context(), method, c.URL+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token.Token)
	reply := must(http.DefaultClient.Do(request))
	defer reply.Body.Close()
	var made struct{ ID string }
	_ = json.NewDecoder(reply.Body).Decode(&made) // Some answers have no body.
	return reply.StatusCode, made.ID
}

func (c *campus) gets(want int, token api.Token, method, path string) {
	c.Helper()
	if status, _ := c.send(token, method, path, ""); status != want {
		c.Errorf("%s %s answers %s with %d, want %d", method, path, token.Name, status, want)
	}
}

func TestAnAddressIsANameUnlessTheProviderMayCallItUnverified(t *testing.T) {
	c := start(t)
	const address, marked = "ada@example.org", "ada #7902699b"
	for _, way := range []struct {
		inToken, info claims
		name          string
	}{
		{claims{"email": address, "email_verified": true}, nil, address},
		{claims{"email": address}, claims{"email_verified": true}, address},
		{claims{"email": address}, claims{}, address},
		{claims{}, claims{"email": address, "email_verified": true}, address},
		{claims{"email": "head@example.org"}, claims{"email": address, "email_verified": true}, address},
		{claims{"email": address}, claims{"email_verified": false}, marked},
		{claims{"email": address, "email_verified": nil}, claims{"email_verified": false}, marked},
		{claims{"email": address}, claims{"email": address, "email_verified": "false"}, marked},
		{claims{"email": address, "email_verified": 0}, nil, marked},
		{claims{"email_verified": true}, claims{"email": address, "email_verified": false}, marked},
		{claims{"email": address}, nil, marked},
	} {
		way.inToken["preferred_username"] = "ada"
		if name := c.signInAs("7", way.inToken, way.info).Name; name != way.name {
			t.Errorf("%v and %v give the name %q, want %q", way.inToken, way.info, name, way.name)
		}
	}
}

func TestPeopleWithOneAddressKeepTheirOwnListsAndTokens(t *testing.T) {
	c := start(t)
	for _, verified := range []any{nil, true} {
		address := fmt.Sprintf("desk-%t@example.org", verified != nil)
		said := claims{"email": address, "email_verified": verified}
		ada := c.signInAs("ada"+address, said, claims{})
		_, list := c.send(ada, "POST", "/v1/seed-lists", "https://example.org/\n")
		var other api.Token
		for range 11 {
			other = c.signInAs("eve"+address, said, claims{})
		}
		if !c.opens(ada) || verified == nil && other.Name == ada.Name {
			t.Errorf("%s has taken the name or the token of %s", other.Name, ada.Name)
		}
		c.gets(403, other, "DELETE", "/v1/seed-lists/"+list)
		c.gets(403, must(c.admin.CreateToken(t.Context(), api.TokenRequest{Name: address, Role: api.Curator})), "DELETE", "/v1/seed-lists/"+list)
		c.gets(204, c.signInAs("ada"+address, claims{"email": "married@example.org", "email_verified": true}, nil), "DELETE", "/v1/seed-lists/"+list)
	}
}

func TestSigningOutEndsOnlyTheTokenOfThatSignIn(t *testing.T) {
	c := start(t)
	reader, head, elsewhere := c.signIn("bob", "students"), c.signIn("ada", "heads"), c.signIn("ada", "heads")
	script := must(c.as(head.Token).CreateToken(t.Context(), api.TokenRequest{Name: "script", Role: api.Reader}))
	for _, token := range []api.Token{reader, head} {
		if !c.whoHas(token).SignedIn {
			t.Errorf("%s is not told of the sign-in", token.Name)
		}
		c.gets(204, token, "POST", "/v1/sign-out")
		c.gets(401, token, "GET", "/v1/me")
	}
	for _, pasted := range []api.Token{script, {Token: c.Token}, {Token: c.Tenant(t, "museum")}} {
		if c.gets(422, pasted, "POST", "/v1/sign-out"); !c.opens(pasted) || c.whoHas(pasted).SignedIn {
			t.Errorf("%+v was taken for a sign-in", pasted)
		}
	}
	c.gets(200, elsewhere, "GET", "/v1/me")
}

func TestARefusalOfTheProviderSaysWhoCanMendIt(t *testing.T) {
	c := start(t)
	for _, way := range []struct {
		status       int
		code, reason string
	}{
		{401, "unauthorized_client", "client_secret"}, {400, "unauthorized_client", "client_secret"}, {401, "access_denied", "client_secret"},
		{400, "invalid_client", "client_secret"}, {400, "invalid_grant", "works once"}, {401, "invalid_grant", "works once"},
		{429, "", "later"}, {503, "", "later"}, {400, "invalid_request", "check the client's settings"},
	} {
		c.library.Handle(mockoidc.TokenEndpoint, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(way.status)
			fmt.Fprintf(w, `{"error": %q}`, way.code)
		})
		c.refuses(c.answer("ada", "staff"), way.reason)
	}
	c.refuses(c.vouch("7", claims{"groups": "former staff"}, nil), "as one text")
}

func TestAProvidersKeysAreFewAndSmall(t *testing.T) {
	c := start(t)
	var own struct{ Keys []any }
	must(0, json.Unmarshal(must(c.library.Keypair.JWKS()), &own))
	serve := func(others int, other claims) api.SignInAnswer {
		c.library.Handle(mockoidc.JWKSEndpoint, func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(claims{"keys": append(slices.Repeat([]any{other}, others), own.Keys...)})
		})
		return c.vouch("7", nil, nil)
	}
	rsa := func(bits int) claims {
		return claims{"kty": "RSA", "e": "AQAB", "n": base64.RawURLEncoding.EncodeToString(slices.Repeat([]byte{0xff}, bits/8))}
	}
	must(c.as("").FinishSignIn(t.Context(), serve(99, rsa(4096))))
	c.refuses(serve(100, rsa(2048)), "over 100 keys")
	c.refuses(serve(1, rsa(1<<20)), "no key that its provider serves")
}
