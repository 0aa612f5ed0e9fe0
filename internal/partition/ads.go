package partition

// This file decides which pages get their advertising. It judges the links in a page's text, and a renderer those of the page's scripts.

import (
	"bytes"
	"encoding/binary"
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

// sampleKeyBytes is the length of a sampleKey.
const sampleKeyBytes = 16

// sampleKey names the page that an entry is, or is a part of, by the hashes of its site and its URL.
// It is empty if the page is not known, as for a frame's frame in a seed.
func sampleKey(e crawl.Entry) (key string, isSeed bool) {
	if e.IsEmbed() {
		e = crawl.Entry{URL: e.Via, Path: e.Path[:len(e.Path)-1], Details: e.Details}
	}
	if e.IsEmbed() {
		return e.Details.Get(crawl.PartOf), false
	}
	site := binary.BigEndian.AppendUint64(nil, xxh3.HashString(strings.TrimPrefix(weburl.Host(e.URL), "www.")))
	return string(binary.BigEndian.AppendUint64(site, xxh3.HashString(e.URL))), e.IsSeed()
}

// takes reports whether the page with a sampleKey is in the sample, to which it adds the page if there is room.
func (s *adSample) takes(key string) bool {
	site, page := binary.BigEndian.Uint64([]byte(key)), binary.BigEndian.Uint64([]byte(key[8:]))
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

// getsAds reports whether a page gets its advertising. For an embed, it judges the page of which that is a part.
func (p *intake) getsAds(from crawl.Entry) bool {
	if p.spec.Ads != crawl.AdsSample {
		return p.spec.Ads != crawl.AdsNone
	}
	key, isSeed := sampleKey(from)
	return len(key) != sampleKeyBytes || p.adSample.takes(key) || isSeed
}

// mayEmbed reports whether a URL is named like a page or a style sheet.
func mayEmbed(url []byte) bool {
	path, _, _ := bytes.Cut(url, []byte("?"))
	return !crawl.IsNamedLikeAFile(url) || bytes.HasSuffix(path, []byte(".css"))
}

// withPage tells the frames and style sheets of an embed, and the target of its redirect, which page they are a part of.
func withPage(from crawl.Entry, links crawl.Links) crawl.Links {
	key, isSeed := sampleKey(from)
	if isSeed || key == "" {
		return links
	}
	var told crawl.LinksBuilder
	for link := range links.Each() {
		if (link.Hop == crawl.HopEmbed || link.Hop == crawl.HopRedirect) && mayEmbed(link.URL) {
			link.Details = link.Details.With(crawl.PartOf, key)
		}
		told.AddLink(link)
	}
	return told.Links()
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
	if p.noteAdsLeftOut(left, from.URL); p.spec.Ads == crawl.AdsSample && from.IsEmbed() {
		return withPage(from, links)
	}
	return links
}

func (p *intake) noteAdsLeftOut(requests int64, page string) {
	if requests > 0 {
		p.counts.Skips[string(crawl.SkipAds)] += requests
		p.tally.warn(crawl.WarnAdsLeftOut, requests, page)
	}
}
