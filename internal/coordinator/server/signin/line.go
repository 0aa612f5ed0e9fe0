package signin

// This file bounds what a provider's replies can cost. The library tries each key on the whole ID token, and cannot be
// interrupted. So the keys are few, and the tenant pays for the time that a sign-in has computed.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/harborlight/fairshare/internal/sys/strict"
)

const (
	maxReplyBytes = 1 << 20
	maxKeys       = 100 // The library bounds the size of each.

	// workPerAnswer is the work for which a tenant is charged as for one more answer. At 50 answers a second, that is a quarter of a core.
	workPerAnswer = 5 * time.Millisecond
)

// A line carries one call's questions to a provider. No connection serves two requests, and so none serves two tenants.
type line struct {
	transport      http.RoundTripper
	opened         time.Time
	waited         atomic.Int64 // for the provider, in nanoseconds
	hadTooManyKeys atomic.Bool
}

func (s *Service) newLine() *line {
	return &line{opened: time.Now(), transport: strict.Transport(&http.Transport{
		Proxy: s.cfg.Dialer.Proxy, DialContext: s.cfg.Dialer.DialContext, DisableKeepAlives: true,
		MaxResponseHeaderBytes: maxReplyBytes, TLSHandshakeTimeout: providerTimeout,
	})}
}

// through returns a context in which the libraries use a line.
func through(ctx context.Context, line http.RoundTripper) context.Context {
	return oidc.ClientContext(ctx, &http.Client{
		Transport: line, Timeout: providerTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	})
}

// RoundTrip reads the whole reply, so that no later step waits for the provider.
func (l *line) RoundTrip(r *http.Request) (*http.Response, error) {
	began := time.Now()
	defer func() { l.waited.Add(int64(time.Since(began))) }()
	reply, err := l.transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, reply.Body, maxReplyBytes))
	if err != nil {
		return nil, err
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	return reply, nil
}

// worked returns the time since the line was opened that was not spent waiting for the provider.
func (l *line) worked() time.Duration { return time.Since(l.opened) - time.Duration(l.waited.Load()) }

// A keysLine is a line that asks only for a provider's keys. It passes on a set that it has written itself, so the library reads just what was checked.
type keysLine struct{ *line }

// A publicKey has no member of a private one, which the library would check at great cost.
type publicKey struct {
	Type  string `json:"kty"`
	ID    string `json:"kid,omitempty"`
	Use   string `json:"use,omitempty"`
	Alg   string `json:"alg,omitempty"`
	Curve string `json:"crv,omitempty"`
	N     string `json:"n,omitempty"`
	E     string `json:"e,omitempty"`
	X     string `json:"x,omitempty"`
	Y     string `json:"y,omitempty"`
}

func (l keysLine) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := l.line.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	var set struct {
		Keys []publicKey `json:"keys"`
	}
	if err := json.NewDecoder(reply.Body).Decode(&set); err != nil {
		return nil, err
	}
	set.Keys = slices.DeleteFunc(set.Keys, func(k publicKey) bool { return k.Type == "oct" }) // Without its secret, one would spoil the set.
	if len(set.Keys) > maxKeys {
		l.hadTooManyKeys.Store(true)
		return nil, errors.New("too many keys")
	}
	checked, err := json.Marshal(set)
	reply.Body = io.NopCloser(bytes.NewReader(checked))
	return reply, err
}
