package partition

// This file decides which pages get their advertising. It judges the links in a page's text, and a renderer those of the page's scripts.

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/adservers"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	sampledPages = 3 // of each site
	// maxSampledSites bounds an adSample to about 100 KiB.
	maxSampledSites = 2000
)

// An adSample has the first pages of each site that may have advertising. Both are hashes.
// It is not committed. If it is lost or full, it begins again, and a few more pages get their advertising.
type adSample map[uint64][sampledPages]uint64

// takes reports whether a page is in the sample, to which it adds the page if there is room.
func (s *adSample) takes(url string) bool {
	site, page := xxh3.HashString(strings.TrimPrefix(weburl.Host(url), "www.")), xxh3.HashString(url)
	pages, known := (*s)[site]
	free := slices.Index(pages[:], 0)
	if has := slices.Contains(pages[:], page); has || free < 0 {
		return has
	}
	if *s == nil || !known && len(*s) >= maxSampledSites {
		*s = adSample{}
	}
	pages[free] = page
	(*s)[site] = pages
	return true
}

// IsAdvertising reports whether a link asks an advertising server for a part of a page. The crawl's own sites are no such servers.
// What an advertisement loads in its turn goes with the advertisement.
func (t *Terms) IsAdvertising(servers adservers.List, from crawl.Entry, link crawl.Link) bool {
	if !from.LoadsWith(link.Hop) {
		return false
	}
	host, own := weburl.HostBytes(link.URL), weburl.Host(from.URL)
	return string(host) != own && servers.Has(string(host)) && !servers.Has(own) && !t.Scope.CoversHost(string(host)) && !t.Trust.HasSeedAt(string(link.URL))
}

// getsAds reports whether a page gets its advertising. For a frame or a stylesheet, it judges the page that has embedded it.
func (p *intake) getsAds(from crawl.Entry) bool {
	if p.spec.Ads != crawl.AdsSample {
		return p.spec.Ads != crawl.AdsNone
	}
	if from.IsEmbed() {
		from = crawl.Entry{URL: from.Via, Path: from.Path[:len(from.Path)-1]}
	}
	return from.IsEmbed() || p.adSample.takes(from.URL) || from.IsSeed() // An embed's embed does not know its page.
}

// withoutAds returns those of a page's links that the crawl's setting allows.
func (p *intake) withoutAds(from crawl.Entry, links crawl.Links) crawl.Links {
	if !p.spec.LimitsAds() {
		return links
	}
	var left int64
	links = links.Without(func(link crawl.Link) bool {
		isLeft := p.terms.IsAdvertising(p.cfg.AdServers, from, link) && !p.getsAds(from)
		if isLeft {
			left++
		}
		return isLeft
	})
	p.noteAdsLeftOut(left, from.URL)
	return links
}

func (p *intake) noteAdsLeftOut(requests int64, page string) {
	if requests > 0 {
		p.counts.Skips[string(crawl.SkipAds)] += requests
		p.tally.warn(crawl.WarnAdsLeftOut, requests, page)
	}
}
