package search

// This file puts together the history of each page, as a Viewer is shown it. No change is ever stored: it
// lies between two captures that are shown now. So hiding a capture hides its changes, and joins its neighbours.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
)

// historyCost is for each capture that is put into a history.
const historyCost = 500 * time.Nanosecond

// A sighting is a capture that is shown, as the cards know it.
type sighting struct {
	in               *shownPart
	version, portion uint32
	millis           int64
}

func (s sighting) id() uint64           { return s.in.cards.IDs[s.version] }
func (s sighting) isGone() bool         { return s.in.cards.Kinds[s.version] == segment.Gone }
func (s sighting) member() *wire.Member { return s.in.members[s.portion] }
func (s sighting) findsNewPages() bool  { return s.in.findsNew[s.portion] }
func (s sighting) isSignedIn() bool     { return s.member().Secret }

// builtNothing is true if the page's scripts are known to have added no line, and false if they may not have been run.
func (s sighting) builtNothing() bool { return s.in.portions[s.portion].NoLines }

func (s sighting) compare(o sighting) int {
	return cmp.Or(cmp.Compare(s.millis, o.millis), cmp.Compare(s.id(), o.id()))
}

// A shownPart is a part about whose doubtful captures the Viewer has been asked.
type shownPart struct {
	*part
	pages segment.Pages
	// asked has the versions whose portions do not tell which of their captures are shown.
	asked    map[int][]crawlTime
	byBlocks func(version int) words.Sight

	// These are by portion.
	members  []*wire.Member
	findsNew []bool // a page that it has first is new, and not merely the first that the index knows of
}

type crawlTime struct {
	crawl  string
	millis int64
}

// histories are those of one collection's pages, or of one site's.
type histories struct {
	*source
	parts []*shownPart
	// startingPoint is when the collection's first crawl ended, or else the first after those that a format before 15 has thinned.
	// The index does not know what the collection lacked before then.
	startingPoint int64
}

func (e Engine) historiesOf(ctx context.Context, c Collection, site urlSet, pay words.Payer, damaged string) (*histories, error) {
	s := &source{Collection: c, pay: pay}
	parts, err := e.partsOf(ctx, s, damaged)
	if err != nil {
		return nil, err
	}
	h := &histories{source: s, parts: make([]*shownPart, len(parts))}
	if err := eachPart(ctx, parts, func(ctx context.Context, i int) error {
		p := &shownPart{part: parts[i]}
		h.parts[i] = p
		reads, ctx := contain.WithContext(ctx)
		reads.Go(func() (err error) {
			p.pages, err = p.Pages(ctx)
			return err
		})
		reads.Go(func() error {
			if err := p.open(ctx, site); err != nil {
				return err
			}
			return p.askViewer(ctx)
		})
		return reads.Wait()
	}); err != nil {
		return nil, err
	}
	if err := s.findUnindexed(parts); err != nil {
		return nil, err
	}
	if h.startingPoint, err = s.firstEnd(); err != nil {
		return nil, err
	}
	firstWaiting := int64(math.MaxInt64) // Whatever that crawl has would seem new in later ones.
	for _, c := range s.unindexed {
		if c.IsWaiting() {
			firstWaiting = min(firstWaiting, c.Started)
		}
	}
	for _, p := range h.parts {
		for _, portion := range p.portions {
			m := s.members[portion.Crawl]
			findsNew := m != nil && h.startingPoint <= m.Started && h.startingPoint < m.Ended && m.Started <= firstWaiting
			p.members, p.findsNew = append(p.members, m), append(p.findsNew, findsNew)
		}
	}
	return h, nil
}

// firstEnd returns the starting point.
func (s *source) firstEnd() (int64, error) {
	thinnedUntil, first := int64(math.MinInt64), int64(math.MaxInt64)
	for _, m := range s.members {
		if m.Pruned && !m.Whole {
			thinnedUntil = max(thinnedUntil, m.Ended)
		}
	}
	for id, m := range s.members {
		if segment.HasPages(m) && m.Urls > 0 && thinnedUntil < m.Ended && m.Ended < first {
			if isShown, err := s.showsCrawl(id); err != nil {
				return 0, err
			} else if isShown {
				first = m.Ended
			}
		}
	}
	return first, nil
}

// IsWaiting is false if the crawl stays as it is until somebody acts.
func (c UnindexedCrawl) IsWaiting() bool {
	return !c.IsDamaged && !c.Unread && c.In.Search != "off" && (c.Urls <= segment.MostURLs || c.In.Search == "always")
}

// askViewer fills asked and byBlocks, for the versions of the site.
func (p *shownPart) askViewer(ctx context.Context) (err error) {
	hasDoubts := slices.Contains(p.sights, words.Doubtful)
	var near []words.Match // one of each group that is judged together
	for version := range p.site.all {
		if p.nearBlocks.has(version) && (len(near) == 0 || near[len(near)-1].Doc/judgedAtOnce != version/judgedAtOnce) {
			near = append(near, words.Match{Doc: version})
		}
	}
	if p.byBlocks, err = p.blockSights(ctx, near); err != nil || !hasDoubts && near == nil {
		return err
	}
	var doubtful []int
	p.asked = map[int][]crawlTime{}
	for version := range p.site.all {
		if p.mustAsk(version, p.byBlocks(version)) {
			doubtful = append(doubtful, version)
		}
	}
	answers := make([][]crawlTime, len(doubtful))
	asking, ctx := contain.WithContext(ctx)
	asking.SetLimit(parallelReads)
	for i, version := range doubtful {
		asking.Go(func() error {
			return p.eachShown(ctx, version, math.MinInt64, func(c *collection.Capture) bool {
				answers[i] = append(answers[i], crawlTime{c.Crawl, c.Time.UnixMilli()})
				return true
			})
		})
	}
	err = asking.Wait()
	for i, version := range doubtful {
		p.asked[version] = answers[i]
	}
	return err
}

func (p *shownPart) isBlocked(version int) bool {
	return p.of.Viewer.Blocks != nil && (p.fromBlocked.has(version) || p.byBlocks(version) == words.Hidden)
}

// take appends the sightings of a page with which some of the part's pages may begin.
func (p *shownPart) take(history []sighting, pages segment.Pages, id uint64) []sighting {
	for ; len(pages) > 0 && pages[0].ID == id; pages = pages[1:] {
		version := pages[0].Version
		if !p.site.has(version) || p.isBlocked(version) {
			continue
		}
		shown, wasAsked := p.asked[version]
		portions, millis := p.cards.Captures(version)
		for i, portion := range portions {
			if wasAsked && len(shown) > 0 && p.sights[portion] != words.Hidden && shown[0] == (crawlTime{p.portions[portion].Crawl, millis[i]}) {
				shown = shown[1:] // Both lists are in the order of the rows.
			} else if wasAsked || p.sights[portion] != words.Shown {
				continue
			}
			history = append(history, sighting{p, uint32(version), portion, millis[i]})
		}
	}
	return history
}

// inOrder sorts a page's sightings, the oldest first. Two portions may have the same capture.
func inOrder(history []sighting) []sighting {
	if len(history) < 2 {
		return history
	}
	slices.SortFunc(history, sighting.compare)
	return slices.CompactFunc(history, func(a, b sighting) bool { return a.compare(b) == 0 })
}

// of returns the history of the page with an id.
func (h *histories) of(id uint64) (history []sighting) {
	for _, p := range h.parts {
		history = p.take(history, p.pages.From(id), id)
	}
	return inOrder(history)
}
