package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// restoreHeld admits the links that a log of format 6 kept waiting for shallower pages.
func (p *Partition) restoreHeld(_ time.Time, log []*wire.LogEntry) {
	var latest *wire.HeldLinks
	for _, entry := range log {
		if entry.Held != nil {
			latest = entry.Held
		}
	}
	for _, page := range latest.GetPages() {
		p.frontier.Add(crawl.Entry{URL: page.Url, Path: page.Path, Depth: page.Depth, Seed: page.Seed}, page.Links)
	}
}

// No link waits any more, so the rest of this file does nothing. It goes with its callers.

const maxHeldBytes = 0

type depths struct {
	held  []*wire.HeldPage
	bytes int64
}

func (d *depths) take(bool) *wire.HeldLinks                                { return nil }
func (p *Partition) holdBack(_ crawl.Entry, links crawl.Links) crawl.Links { return links }
func (p *Partition) chargeHeld(int64)                                      {}
func (p *Partition) suspendHeld()                                          {}
func (p *Partition) releaseAllLinks()                                      {}
func (p *Partition) countHeld() (int64, bool)                              { return 0, false }
