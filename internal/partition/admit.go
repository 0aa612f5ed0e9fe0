package partition

import "github.com/harborlight/fairshare/internal/crawl"

// This file is the only way by which a new URL enters the frontier. A URL that has left the frontier and returns
// to it, as a postponed one does, is not new. In a divided crawl the frontier sends on what belongs to another
// partition, and mail.go takes in what the others have vetted and sent.

// Admit gives the frontier links of a page. It returns how many of them are new, or may be.
func (p *intake) Admit(from crawl.Entry, links crawl.Links) int64 { return p.frontier.Add(from, links) }

// admitAgain is Admit for a page that has been read before, whose links that are out of scope have been counted.
func (p *intake) admitAgain(from crawl.Entry, links crawl.Links) { p.frontier.AddAgain(from, links) }

// admitSeeds must be the first call on a new frontier.
func (p *intake) admitSeeds(seeds []crawl.Entry) { p.frontier.Seed(seeds) }

// admitToRead takes entries that a retry reads from an earlier crawl, and does not request.
func (p *intake) admitToRead(entries []crawl.Entry) { p.frontier.Pass(entries) }

// admitToRefetch takes a URL that has had an outcome, and is to be requested once more for the given reason.
func (p *intake) admitToRefetch(e crawl.Entry, why string) { p.frontier.FetchAgain(e, why) }
