package signin

// This file has all that is asked of a provider. A provider's own words are shown to nobody,
// since some repeat the client's secret in their errors.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	openID = oidc.ScopeOpenID

	// providerTimeout is for all questions of one call together, and leaves that call time for the ledger.
	providerTimeout = 7 * time.Second
	maxURLBytes     = 2000
)

func checkURL(raw string) error {
	u, err := url.Parse(raw)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" || u.User != nil || len(raw) > maxURLBytes {
		return errors.New("a URL must begin with https:// or http://, and have a host and no password")
	}
	return nil
}

// checkReachable is only a courtesy. DNS may change its mind, so what counts is that the Dialer checks each connection.
func (s *Service) checkReachable(ctx context.Context, raw string) error {
	if err := checkURL(raw); err != nil {
		return err
	}
	if normal, err := crawl.ParseSeed(raw); err != nil || s.cfg.Dialer.Refuses(ctx, normal, time.Now().Add(time.Second)) {
		return fmt.Errorf("%.100q is not at a public address, or one that the operator has allowed", raw)
	}
	return nil
}

// discover fills in what the issuer's discovery document says. It is read only now, so that a stranger who begins a sign-in causes no request.
func (s *Service) discover(ctx context.Context, signIn *wire.SignIn) error {
	ctx, cancel := context.WithTimeout(through(ctx, s.newLine()), providerTimeout)
	defer cancel()
	if err := s.checkReachable(ctx, signIn.Issuer); err != nil {
		return err
	}
	var document struct {
		Keys   string   `json:"jwks_uri"`
		Scopes []string `json:"scopes_supported"`
	}
	provider, err := oidc.NewProvider(ctx, signIn.Issuer)
	if other, ok := errors.AsType[*oidc.IssuerMismatchError](err); ok {
		return fmt.Errorf("the provider calls itself %.200q; give exactly that", other.Discovered)
	} else if failed, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("the provider cannot be reached: %.200s", failed.Err.Error())
	} else if err != nil || provider.Claims(&document) != nil {
		return fmt.Errorf("%s/.well-known/openid-configuration is no discovery document", strings.TrimSuffix(signIn.Issuer, "/"))
	}
	signIn.AuthorizationUrl, signIn.TokenUrl = provider.Endpoint().AuthURL, provider.Endpoint().TokenURL
	signIn.KeysUrl, signIn.UserInfoUrl = document.Keys, provider.UserInfoEndpoint()
	err = cmp.Or(checkURL(signIn.AuthorizationUrl), s.checkReachable(ctx, signIn.TokenUrl), s.checkReachable(ctx, signIn.KeysUrl))
	if signIn.UserInfoUrl != "" {
		err = cmp.Or(err, s.checkReachable(ctx, signIn.UserInfoUrl))
	}
	if err != nil {
		return fmt.Errorf("in its discovery document, %w", err)
	}
	signIn.Scopes = slices.DeleteFunc([]string{"email", "profile", "groups"}, func(scope string) bool { return !slices.Contains(document.Scopes, scope) })
	return nil
}

func clientOf(signIn *wire.SignIn, a attempt) *oauth2.Config {
	return &oauth2.Config{
		ClientID: signIn.ClientId, RedirectURL: a.Page, Scopes: append([]string{openID}, signIn.Scopes...),
		Endpoint: oauth2.Endpoint{AuthURL: signIn.AuthorizationUrl, TokenURL: signIn.TokenUrl},
	}
}

// redeem asks the provider for whom it has given out a code.
func (s *Service) redeem(ctx context.Context, signIn *wire.SignIn, a attempt, code string) (_ person, err error) {
	line := s.newLine()
	defer func() { s.cfg.Limiters.Charge(a.Tenant, httpapi.SignIns, int(line.worked()/workPerAnswer)) }()
	ctx, cancel := context.WithTimeout(through(ctx, line), providerTimeout)
	defer cancel()
	client := clientOf(signIn, a)
	if client.ClientSecret, err = s.cfg.Ledger.Cipher().Decrypt(signIn.ClientSecret); err != nil {
		return nil, fmt.Errorf("%w: %v", httpapi.ErrUnavailable, err)
	}
	tokens, err := client.Exchange(ctx, code, oauth2.VerifierOption(a.Verifier))
	if err != nil {
		return nil, refusalOfCode(err)
	}
	provider := (&oidc.ProviderConfig{IssuerURL: signIn.Issuer, JWKSURL: signIn.KeysUrl, UserInfoURL: signIn.UserInfoUrl, Algorithms: []string{
		oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA,
	}}).NewProvider(through(ctx, keysLine{line}))
	signed, _ := tokens.Extra("id_token").(string)
	id, err := provider.Verifier(&oidc.Config{ClientID: signIn.ClientId}).Verify(ctx, signed)
	var p person
	if _, expired := errors.AsType[*oidc.TokenExpiredError](err); expired {
		return nil, refuse("the provider's ID token has expired; its clock may be wrong")
	} else if line.hadTooManyKeys.Load() {
		return nil, refuse("the provider serves over %d keys; tell your admin", maxKeys)
	} else if err != nil || id.Subject == "" || id.Claims(&p) != nil {
		return nil, refuse("the ID token is not for the tenant's client, or no key that its provider serves has signed it")
	} else if client, named := p["azp"]; id.Nonce != a.Nonce || named && client != signIn.ClientId {
		return nil, refuse("the ID token belongs to another sign-in")
	}
	hasGroups := p[signIn.GroupsClaim] != nil
	if signIn.UserInfoUrl == "" || hasGroups && p.settlesAddress() {
		return p, nil
	}
	// Many providers keep all but the subject out of the ID token, and some only the word on the address.
	var more person
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if err == nil && info.Subject == id.Subject && info.Claims(&more) == nil && more != nil {
		return p.completedBy(more), nil
	} else if !hasGroups {
		return nil, refuse("the provider's userinfo endpoint does not describe the person who has signed in")
	}
	delete(p, "email") // Only the name is in doubt, and the endpoint might have called the address unverified.
	return p, nil
}

// refusalOfCode says who can mend a failure of the token endpoint. By RFC 6749, 5.2, a 401 means the client, but some providers give it for a bad code too.
func refusalOfCode(err error) error {
	refused, ok := errors.AsType[*oauth2.RetrieveError](err)
	if !ok {
		return refuse("the provider cannot be reached, or has failed; sign in again later")
	}
	switch status, code := refused.Response.StatusCode, refused.ErrorCode; {
	case code == "invalid_client", code == "unauthorized_client", status == http.StatusUnauthorized && code != "invalid_grant":
		return refuse("the provider does not accept the tenant's client_id or client_secret; tell your admin")
	case status >= http.StatusInternalServerError, status == http.StatusTooManyRequests:
		return refuse("the provider is busy, or has failed; sign in again later")
	case code == "invalid_grant":
		return refuse("the provider does not accept the answer's code, which works once and not for long; sign in again")
	}
	return refuse("the provider does not accept the answer's code, with the status %d; sign in again, and if that fails too, "+
		"have your admin check the client's settings", refused.Response.StatusCode)
}
