package fetch

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A Dialer lets another HTTP client connect just where a Client may.
type Dialer struct{ dialer *dialer }

// NewDialer returns a Dialer, or an error if cfg is malformed.
func NewDialer(cfg Config) (*Dialer, error) {
	d, err := newDialer(cfg)
	return &Dialer{d}, err
}

// Dialer returns one that connects where the client does.
func (c *Client) Dialer() *Dialer { return &Dialer{c.dialer} }

// Proxy suits http.Transport, together with DialContext. It names one only for plain http and a proxy that gets names, since DialContext makes the tunnels.
func (d *Dialer) Proxy(r *http.Request) (*url.URL, error) {
	if d.dialer.proxy == nil {
		return nil, nil
	}
	origin := r.URL.Scheme + "://" + r.URL.Host
	// This also keeps a request from being aimed at the proxy itself, which DialContext does not check.
	if err := d.dialer.locate(r.Context(), origin, time.Now().Add(ConnectTimeout)); err != nil && !errors.As(err, new(Located)) {
		return nil, err
	}
	if !d.dialer.forwards(origin) {
		return nil, nil
	}
	return d.dialer.proxy.url, nil
}

// HasProxy reports whether a transport must use each connection only once: see proxy.go.
func (d *Dialer) HasProxy() bool { return d.dialer.proxy != nil }

// DialContext suits http.Transport. It fails with ErrRefused for a host that has no address which may be dialled.
func (d *Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	if proxy := d.dialer.proxy; proxy != nil && address == proxy.url.Host {
		return d.dialer.openProxy(ctx)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	return d.dialer.open(ctx, host, port)
}

// Refuses reports whether a normalised URL is found by the deadline to have no address which may be dialled.
func (d *Dialer) Refuses(ctx context.Context, url string, deadline time.Time) bool {
	return errors.Is(d.dialer.locate(ctx, weburl.Origin(url), deadline), ErrRefused)
}

// Locate returns the address by which a normalised URL's host is known at the gate, or "" if it needs none or has none.
func (d *Dialer) Locate(ctx context.Context, url string) string {
	if at, ok := errors.AsType[Located](d.dialer.locate(ctx, weburl.Origin(url), time.Now().Add(ConnectTimeout))); ok {
		return at.Address.String()
	}
	return ""
}
