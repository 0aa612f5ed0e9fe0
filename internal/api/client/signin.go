package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
)

// SetSignIn lets a tenant's people sign in at a provider.
func (c *Client) SetSignIn(ctx context.Context, tenant string, r api.SignInRequest) (api.SignIn, error) {
	return call[api.SignIn](ctx, c, request{method: http.MethodPut, path: tenantPath(tenant) + "/sign-in", header: newKey(), body: r})
}

// SignIn returns a tenant's provider.
func (c *Client) SignIn(ctx context.Context, tenant string) (api.SignIn, error) {
	return get[api.SignIn](ctx, c, tenantPath(tenant)+"/sign-in")
}

// DeleteSignIn ends a tenant's single sign-on.
func (c *Client) DeleteSignIn(ctx context.Context, tenant string) error {
	return c.remove(ctx, tenantPath(tenant)+"/sign-in")
}

// BeginSignIn needs no token.
func (c *Client) BeginSignIn(ctx context.Context, tenant string) (api.SignInAttempt, error) {
	return get[api.SignInAttempt](ctx, c, tenantPath(tenant)+"/sign-in/attempt")
}

// FinishSignIn needs no token. Unlike other calls it is made only once, since an answer works only once.
func (c *Client) FinishSignIn(ctx context.Context, answer api.SignInAnswer) (token api.Token, _ error) {
	base := c.cfg.URLs[c.responsive(ctx)]
	ctx, cancel := context.WithTimeout(ctx, 2*attemptTimeout) // for the provider, and then for the ledger
	defer cancel()
	resp, err := c.send(ctx, base, request{method: http.MethodPost, path: "/v1/sign-in", body: answer})
	if p, _ := errors.AsType[*Problem](err); HasResult(err) { // A token that the store lacks so far works all the same.
		err = json.Unmarshal(p.Result, &token)
		return token, err
	} else if err != nil {
		return token, err
	}
	defer resp.Body.Close()
	err = json.NewDecoder(resp.Body).Decode(&token)
	return token, err
}
