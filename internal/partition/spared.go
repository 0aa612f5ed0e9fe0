package partition

// Some rules stop links and spare embeds: most limits, and robots.txt if it binds links alone. The seen-set admits a URL
// once, so a link that is stopped must not use up the one admission of a picture that it leads to.

import (
	"cmp"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// spareEmbeds puts a page's embeds before its links, and gives a key of its own to each link that robots.txt is known to forbid.
func (p *Partition) spareEmbeds(links crawl.Links) crawl.Links {
	linksAlone := p.spec.Politeness.Robots == crawl.RobotsLinks
	if l := p.spec.Limits; !linksAlone && cmp.Or(l.MaxBytes, l.MaxSeconds, l.MaxPagesPerHost, l.MaxBytesPerHost, l.MaxPagesPerDomain, l.MaxBytesPerDomain) == nil {
		return links
	}
	var sorted crawl.LinksBuilder
	embedded := map[uint64]bool{}
	for link := range links.Each() {
		if link.Hop == crawl.HopEmbed {
			if sorted.AddLink(link); linksAlone {
				embedded[digest(string(link.URL))] = true
			}
		}
	}
	steps := 5 * stepsPerVisit // A hostile file must not make one page cost much.
	for link := range links.Each() {
		switch {
		case link.Hop == crawl.HopEmbed:
		case link.Hop != crawl.HopLink || !linksAlone || !p.isKnownForbidden(string(link.URL), &steps):
			sorted.AddLink(link)
		case !embedded[digest(string(link.URL))]:
			link.Details = link.Details.With(crawl.Forbidden, "1")
			sorted.AddLink(link)
		}
	}
	return sorted.Links()
}

func (p *Partition) isKnownForbidden(url string, steps *int) bool {
	e, uri := p.robots.Get(weburl.Origin(url)), weburl.RequestURI(url)
	if e == nil || e.Guessed {
		return false
	}
	*steps -= e.Rules.Steps(len(uri))
	return *steps >= 0 && !e.Rules.Allows(uri)
}

// wasForbidden is true of a link that must not be fetched whatever the rules have become, since an embed may have its URL.
func wasForbidden(t *task) bool { return t.item.Details.Get(crawl.Forbidden) != "" }
