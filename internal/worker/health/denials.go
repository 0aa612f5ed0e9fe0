package health

// This file tells a name that does not exist from a resolver that denies every name, as an inner one without a forwarder does.

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

var errDeniesAll = errors.New("no such host, but the resolver finds no other name either")

// CheckDenial returns the error of a request as it is to be judged. A denied name is
// the resolver's failure if that now has no address for any other site that has answered either.
func (w *Web) CheckDenial(ctx context.Context, url string, err error) error {
	if err == nil || fetch.CauseOf(err) != fetch.NoSuchName {
		return err
	}
	host := weburl.Host(url)
	known := w.namesBeside(host)
	if len(known) == 0 || w.reachesAny(ctx, known[:1], false, timing.ProbeAfter/2) || w.reachesAny(ctx, known, false, timing.ProbeAfter) {
		return err
	}
	return &net.DNSError{Name: host, Err: errDeniesAll.Error(), UnwrapErr: errDeniesAll}
}

// namesBeside returns the known sites whose names would not vanish with the host's.
func (w *Web) namesBeside(host string) (known []*site) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.sites {
		name := weburl.Host(s.origin)
		if _, err := netip.ParseAddr(name); err != nil && crawl.RegisteredDomain(name) != crawl.RegisteredDomain(host) {
			known = append(known, s)
		}
	}
	return known
}
