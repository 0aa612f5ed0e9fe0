package partition

import (
	"fmt"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store/pack"
)

// ErrEncrypted means that the coordinators could not decrypt the crawl's headers. Without them it would save other pages than its user sees.
var ErrEncrypted = fmt.Errorf("%w: the crawl's headers are encrypted with an earlier secret of the cluster", pack.ErrDamaged)

// trustedHosts are those that get a crawl's own headers. A host maps to true if it gets them
// over plain http too, which it does only if the user gave a seed so.
type trustedHosts map[string]bool

// newTrustedHosts needs the seeds that the user gave. A site must not be able to add a host by redirecting a seed.
func newTrustedHosts(spec crawl.Spec) trustedHosts {
	if len(spec.Headers) == 0 {
		return nil
	}
	hosts := trustedHosts{}
	for _, seed := range spec.GivenSeeds() {
		if url, err := crawl.ParseSeed(seed); err == nil {
			hosts[weburl.Host(url)] = hosts[weburl.Host(url)] || strings.HasPrefix(url, "http:")
		}
	}
	return hosts
}

func (h trustedHosts) cover(url string) bool {
	if len(h) == 0 {
		return false
	}
	plain, known := h[weburl.Host(url)]
	return plain || known && strings.HasPrefix(url, "https:")
}

// coverOnlyTwinOf reports whether a URL goes without the headers that its host's other name, with or without www, gets.
func (h trustedHosts) coverOnlyTwinOf(url string) bool {
	if len(h) == 0 {
		return false
	}
	host := weburl.Host(url)
	twin, hasWWW := strings.CutPrefix(host, "www.")
	if !hasWWW {
		twin = "www." + host
	}
	_, isTrusted := h[host]
	_, isTwinTrusted := h[twin]
	return isTwinTrusted && !isTrusted
}
