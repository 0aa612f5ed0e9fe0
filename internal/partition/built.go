package partition

import (
	"bytes"
	"time"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/wire"
)

// saveBuilt stores what a page's scripts have added to it, or that they have added nothing. The record counts in the crawl's bytes, and in nothing else.
func (p *renderedCrawl) saveBuilt(page *wire.RenderPage, text *wire.BuiltText) {
	if text == nil {
		return
	}
	var record bytes.Buffer
	_, route := crawl.SplitRoute(rendering.Address(page))
	from := capture.Provenance{Entry: rendering.Document(page), Lease: p.lease, SignedIn: p.terms.SignedIn}
	added := built.Text{Title: text.Title, Lines: text.Lines, Sources: built.Sources(text.Sources), Links: text.Links, NoLines: text.NoLines, Lacked: built.Sources(text.Lacked)}
	entry, _ := capture.Built(&record, from, text.Page, route, added, time.UnixMilli(text.UnixMs).UTC()) // A bytes.Buffer does not fail.
	p.tally.addOwnRecord(record.Bytes(), entry.Append(nil))
}
