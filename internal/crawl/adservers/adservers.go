// Package adservers knows which hosts serve advertising.
package adservers

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// known are the domains that serve nothing but advertising: exchanges, ad servers, and the services that measure advertisements.
// Tag managers and notices about cookies are not among them, since pages need those for their content too.
var known = func() map[string]bool {
	set := map[string]bool{}
	for _, domain := range strings.Fields(`
		2mdn.net 33across.com 360yield.com 3lift.com a-mo.net ad-delivery.net ad.gt adform.net adfox.ru adition.com adkernel.com adlightning.com
		adnxs.com adnxs-simple.com adocean.pl adroll.com ads-twitter.com ads.linkedin.com ads.yahoo.com adsafeprotected.com adscale.de
		adsrvr.org adtech.de adtechus.com adthrive.com adtrafficquality.google advertising.com adzerk.net amazon-adsystem.com an.yandex.ru
		bidr.io bidswitch.net buysellads.com buysellads.net carbonads.com carbonads.net casalemedia.com confiant-integrations.net contextweb.com
		cpro.baidu.com creativecdn.com criteo.com criteo.net crwdcntrl.net doubleclick.net doubleverify.com e-planning.net ethicalads.io exoclick.com
		flashtalking.com fwmrm.net googleadservices.com googlesyndication.com googletagservices.com gumgum.com id5-sync.com improvedigital.com
		indexww.com innovid.com kargo.com lijit.com mathtag.com media.net mediavine.com mgid.com moatads.com onetag-sys.com openx.net
		outbrain.com outbrainimg.com popads.net pos.baidu.com propellerads.com pubmatic.com revcontent.com rlcdn.com rubiconproject.com
		sascdn.com seedtag.com serving-sys.com sharethrough.com smaato.net smartadserver.com sonobi.com spotxchange.com springserve.com
		stickyadstv.com taboola.com teads.tv tremorhub.com undertone.com yieldlab.net yieldlove.com yieldmo.com zedo.com`) {
		set[domain] = true
	}
	return set
}()

// A List is the well-known advertising servers, and the domains that an operator has added. The zero value has only the former.
type List []string

// Add takes a domain, which stands for all hosts under it too.
func (l *List) Add(domain string) error {
	url, err := weburl.Normalize("http://" + domain + "/")
	if err != nil || strings.ContainsAny(domain, "/:*?#@, ") || !strings.Contains(strings.Trim(domain, "."), ".") || domain[0] == '.' {
		return fmt.Errorf("%q is not a domain, such as ads.example.net", domain)
	}
	*l = append(*l, weburl.Host(url))
	return nil
}

// Has reports whether a host serves advertising. Many small servers say so in their names, as adserver.example.net does.
func (l List) Has(host string) bool {
	for {
		label, rest, ok := strings.Cut(host, ".")
		if !ok {
			return false
		} else if known[host] || label == "adserver" || label == "adservice" || slices.Contains(l, host) {
			return true
		}
		host = rest
	}
}
