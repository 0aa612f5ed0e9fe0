package partition

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// This file tells the gate what it needs to find out how many connections a host or an address bears.

// maxEmbedders bounds Partition.embedders. Forgetting some only loses evidence.
const maxEmbedders = 256

// tellGate passes on what a visit has seen of its host.
func (p *hosts) tellGate(now time.Time, host string, end *wire.VisitEnd) {
	if end.Address != "" {
		p.table.Located(now, host, end.Address)
	}
	if end.Refused {
		p.table.RestInFull(now, host)
	}
	status := end.Failure.GetStatus()
	overloaded := status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
	if end.FirstByteNs > 0 || overloaded {
		p.table.Answered(now, host, time.Duration(end.FirstByteNs), end.FirstByteOf, overloaded)
	}
}

// noteEmbed reports a URL that was fetched, that waits, or that robots.txt forbids, if it is an embed.
//
// An embed may have been found in another embed, as a font is in a third party's stylesheet. It
// still counts for the page, so the partition remembers whose page last embedded each host. It returns that page's host, or "".
func (p *hosts) noteEmbed(now time.Time, h *host, e crawl.Entry, fetched bool) (page string) {
	if !e.IsEmbed() {
		return ""
	}
	page = weburl.Host(e.Via)
	via := crawl.Entry{Path: e.Path[:len(e.Path)-1]}
	if via.IsEmbed() {
		page = cmp.Or(p.embedders[page], p.embeddersElsewhere.next(h.name))
	}
	if page != h.name {
		p.table.Embedded(now, h.name, page, fetched)
	}
	if p.embedders == nil || len(p.embedders) == maxEmbedders {
		p.embedders = map[string]string{}
	}
	if p.embedders[h.name] != page {
		p.embedders[strings.Clone(h.name)] = strings.Clone(page)
	}
	return page
}

// announceEmbed reports the first embed that waits at a third party. When many sites' do, one robots.txt
// serves them all, and a host that nobody has asked yet need not first give each crawl a turn for that.
func (p *hosts) announceEmbed(now time.Time, h *host) {
	if h.announced || !h.thirdParty || h.ready == 0 {
		return
	}
	h.announced = true
	if e, ok := p.frontier.Peek(h.name); ok {
		p.noteEmbed(now, h, e, false)
		h.sought = weburl.Origin(e.URL)
	}
}
