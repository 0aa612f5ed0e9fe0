package health

// This file weighs a doubt that no probe could end: is the web away, or have the few sites that we know died?

import (
	"errors"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

const (
	// The sites of one crawl can all die, and a cluster's first seeds can all be dead. If nothing
	// more speaks for an outage, it is believed for only so long, or such a crawl would never end.
	fewSitesOutage = 6 * time.Hour
	noSiteOutage   = time.Hour
)

// symptoms are those of a doubt's latest failed request.
type symptoms struct {
	refused   bool // some machine has answered that nothing listens
	noNetwork bool // our own has no route
	denied    bool // the resolver says that neither this name nor any known one exists
	noWay     bool // likewise, or a router or the resolver has none
}

func symptomsOf(err error) symptoms {
	s := symptoms{refused: errors.Is(err, syscall.ECONNREFUSED), noNetwork: errors.Is(err, syscall.ENETUNREACH), denied: errors.Is(err, errDeniesAll)}
	s.noWay = s.noNetwork || errors.Is(err, syscall.EHOSTUNREACH) || fetch.CauseOf(err) == fetch.ResolverFailed
	return s
}

func (w *Web) isOutage(d *doubt) bool {
	switch known, age := w.knownDomains(), time.Since(d.first); {
	case len(d.hosts) < 2:
		return known > 0 && d.noNetwork && age < fewSitesOutage
	case known == 0:
		return d.severalDomains && d.noWay && age < noSiteOutage
	case d.noNetwork:
		return true
	case !d.severalDomains, d.denied && known == 1, d.refused && w.shareAnAddress(d.hosts):
		return false
	default:
		return known > sitesPerCrawl || age < fewSitesOutage
	}
}

func (w *Web) knownDomains() int {
	domains := map[string]bool{}
	for _, s := range w.sites {
		domains[crawl.RegisteredDomain(weburl.Host(s.origin))] = true
	}
	return len(domains)
}

func (w *Web) shareAnAddress(hosts []string) bool {
	first := w.addressOf(hosts[0])
	return first.IsValid() && !slices.ContainsFunc(hosts, func(host string) bool { return w.addressOf(host) != first })
}

func (w *Web) addressOf(host string) netip.Addr {
	for _, s := range w.sites {
		if weburl.Host(s.origin) == host {
			return s.address
		}
	}
	return netip.Addr{}
}
