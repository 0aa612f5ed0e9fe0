package partition

import (
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/wire"
)

// linkedFiles counts the files that a crawl fetches from outside its scope, for max_linked_files.
//
// A file takes its place before it is first asked for, and keeps the place whatever comes of the request. The targets of its redirects
// need none. Only the count of settled files is committed, together with their records. A new holder gives the other places out again.
type linkedFiles struct {
	settled int64
	open    map[uint64]bool // those that have a place and no outcome yet, by the digests of their URLs

	// In a divided crawl:
	allowed int64 // places, by the root's latest answer
	wanted  int64 // by the latest report
	waits   bool  // the latest file has found no place that it may take
}

// needsPlace is true of linked files. If the user has set the limit, it is also true of a file outside the scope to which a
// page redirects. The default does not stop those, since each costs a link in scope, and crawls have always fetched them.
func needsPlace(e crawl.Entry, a *assignment) bool {
	if strings.HasSuffix(e.Path, string(crawl.HopFile)) {
		return true
	}
	isTargetOutside := strings.HasSuffix(e.Path, string(crawl.HopEmbed)) && e.Details.Get(crawl.Chain) != "" && len(chainOf(e).Earlier) > 0
	return isTargetOutside && a.allowance.MaxLinkedFiles != nil && a.spec.Scope.TakesLinkedFiles() &&
		(urlwords.LooksLikeFile([]byte(e.URL)) || urlwords.LooksLikeFile([]byte(e.Via)))
}

// countSeeds returns how many seeds a crawl has, given the number in its spec.
func countSeeds(inSpec int, lists []*wire.SeedListRef) int64 {
	if len(lists) == 0 {
		return int64(inSpec)
	}
	last := lists[len(lists)-1]
	return last.First + last.Seeds
}

func (f *linkedFiles) places() int64 { return f.settled + int64(len(f.open)) }

// filesAhead is the most places that a partition of a divided crawl asks for before it needs them.
const filesAhead = 1024

func maxLinkedFiles(c *common) int64 {
	return c.allowance.LinkedFiles(countSeeds(len(c.spec.Seeds), c.lists))
}

// report asks the root for places. It asks for ever fewer ahead as the limit comes near, so that no idle partition keeps any.
func (f *linkedFiles) report(c *common) *wire.FilePlaces {
	limit := maxLinkedFiles(c)
	more := max(min(c.shareOf(limit-c.others.GetLinkedFiles()-f.places())/2, filesAhead), 0)
	if f.waits {
		more = max(more, 1)
	}
	f.wanted = f.places() + more
	f.allowed = min(f.allowed, f.wanted)
	return &wire.FilePlaces{Taken: f.places(), Wanted: f.wanted, Limit: limit}
}

// admit decides whether a URL may be asked for. It gives a linked file a place, if it has none and one is left.
func (f *linkedFiles) admit(e crawl.Entry, c *common) verdict {
	if !needsPlace(e, &c.assignment) || f.open[digest(e.URL)] {
		return allowed
	}
	if f.places()+c.others.GetLinkedFiles() >= maxLinkedFiles(c) {
		f.waits = false
		return givenUp
	}
	if f.waits = c.isDivided() && f.places() >= f.allowed; f.waits {
		return postponed
	}
	if f.open == nil {
		f.open = map[uint64]bool{}
	}
	f.open[digest(e.URL)] = true
	return allowed
}

// settle takes any URL that has its outcome. A file may have been given a better way since it got its place.
func (f *linkedFiles) settle(e crawl.Entry) {
	if len(f.open) > 0 && f.open[digest(e.URL)] {
		delete(f.open, digest(e.URL))
		f.settled++
	}
}

// dropFile gives up a linked file or a tile that lies beyond a limit. It leaves no record, since there may be millions.
func (p *intake) dropFile(t *task, why crawl.Skip, warning crawl.WarningCode) {
	p.chains.settle(t)
	p.budget.exemptAsEmbed(t.item.Entry)
	p.backlog.notes.dropLink(t.item.Entry, p.spec.Collection != "")
	p.backlog.rounds.close(t.host.name)
	p.counts.Failed++
	p.counts.Skips[string(why)]++
	p.tally.warn(warning, 1, t.item.URL)
	var file leftout.Tally
	file.Count([]byte(t.host.name), string(why), 1)
	p.noteLeftOut(file, "")
}

// noteLeftOut lists links for the report, and warns of the files among them. The example is a page that has some.
func (p *intake) noteLeftOut(links leftout.Tally, example string) {
	p.counts.LeftOut = leftout.Merge(p.counts.LeftOut, links)
	if n := links.Sum(crawl.LeftOutFile); n > 0 {
		p.tally.warn(crawl.WarnFilesLeftOut, n, example)
	}
}
