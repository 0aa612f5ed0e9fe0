package partition

// A host gets many connections only if many sites embed its files. A font is found in a style sheet, and counts for the page that
// embeds the sheet. If another partition of a divided crawl has fetched the sheet, only that one knows the page, and so it mails the page's host.

import (
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/wire"
)

// These bound the parcels of one commit, and the hosts in embedderLists. What is left out is only evidence.
const maxMailedEmbedders, maxEmbeddedHosts = 256, 64

// mailEmbedder takes the links of a file that a page at some host embeds.
func (e *elsewhere) mailEmbedder(page string, links crawl.Links) {
	if !e.isDivided() || page == "" {
		return
	}
	last := ""
	for link := range links.Each() {
		host := weburl.HostBytes(link.URL)
		if link.Hop == crawl.HopLink || string(host) == last || len(e.news) >= maxMailedEmbedders {
			continue
		}
		last = string(host)
		if bucket := e.post.BucketOf(string(link.URL)); !e.buckets.Has(int(bucket)) {
			e.news = append(e.news, &wire.Parcel{Bucket: bucket, EmbeddedHost: last, PageHost: strings.Clone(page)})
		}
	}
}

// embedderLists has, for some hosts, the hosts of the pages that embed them by way of other partitions' files.
type embedderLists map[string][]string

// add makes room by forgetting the host that the fewest pages embed.
func (l *embedderLists) add(host, page string) {
	if *l == nil {
		*l = embedderLists{}
	}
	lists := *l
	if lists[host] == nil && len(lists) == maxEmbeddedHosts {
		delete(lists, slices.MinFunc(slices.Sorted(maps.Keys(lists)), func(a, b string) int { return len(lists[a]) - len(lists[b]) }))
	}
	if len(lists[host]) < 2*gate.DefaultMaxWidth && !slices.Contains(lists[host], page) {
		lists[host] = append(lists[host], page)
	}
}

// next returns each of a host's pages in turn, or "" if it has none.
func (l embedderLists) next(host string) string {
	pages := l[host]
	if len(pages) == 0 {
		return ""
	}
	l[host] = append(pages[1:], pages[0])
	return pages[0]
}
