package fetch

import (
	"context"
	"errors"
	"net"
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

// DialContext suits http.Transport. It fails with ErrRefused for a host that has no address which may be dialled.
func (d *Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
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
