package search

// This file decides which captures a search counts. It has no rule of its own, and only spares the Viewer's rules most of their calls.

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Viewer says what the one who searches may see.
type Viewer struct {
	// Shows decides on a capture. It is called from several goroutines.
	Shows collection.Filter
	// ShowsCrawl decides on a capture of which it is told only the crawl. If it is true, Shows
	// must be true of all that crawl's captures, but for those that Blocks doubts or hides, and those of odd portions.
	ShowsCrawl collection.Filter
	Blocks     *Blocks // nil if there are none
}

// Blocks says for which URLs a Viewer must be asked. It never changes, so searches remember its answers.
type Blocks struct {
	id    uint64
	hosts []string
	sight func(url string) words.Sight
}

// mostHosts are looked up in a segment one by one. With more, every hit's URL is read.
const mostHosts = 256

// NewBlocks takes the starts of the keys, of the kind index.ByURL, beyond which no URL is blocked. Its function
// says whether all captures of a URL are blocked, or some may be, or none is.
func NewBlocks(hosts []string, sight func(url string) words.Sight) *Blocks {
	if hosts = slices.Compact(slices.Sorted(slices.Values(hosts))); len(hosts) > mostHosts {
		hosts = nil
	}
	return &Blocks{rand.Uint64(), hosts, sight}
}

// A part is a segment as one search sees it.
type part struct {
	segment.Reader
	of       *source
	portions []*wire.Portion
	sights   []words.Sight // by portion. The Viewer must be asked about each capture of a doubtful one
	cards    *segment.Cards

	site, nearBlocks, fromBlocked spans
}

// spans are runs of a segment's versions, each from one number until just before another. They are in order, and apart.
type spans [][2]int

func (s spans) has(version int) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i][1] > version })
	return i < len(s) && s[i][0] <= version
}

// with adds a version that lies beyond all others.
func (s spans) with(version int) spans {
	if last := len(s) - 1; last >= 0 && s[last][1] == version {
		s[last][1]++
		return s
	}
	return append(s, [2]int{version, version + 1})
}

func (s spans) all(yield func(version int) bool) {
	for _, span := range s {
		for version := span[0]; version < span[1]; version++ {
			if !yield(version) {
				return
			}
		}
	}
}

// spansOf returns the versions whose keys have one of some starts. With nil it returns all.
func (p *part) spansOf(ctx context.Context, starts []string) (spans, error) {
	if starts == nil {
		return spans{{0, int(p.Segment.Versions)}}, nil
	}
	found := make(spans, len(starts))
	seeks, ctx := contain.WithContext(ctx)
	seeks.SetLimit(parallelReads)
	for i, start := range starts {
		seeks.Go(func() (err error) {
			if found[i][0], err = p.Seek(ctx, start); err == nil {
				found[i][1], err = p.Seek(ctx, start+"\xff")
			}
			return err
		})
	}
	if err := seeks.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(found, func(a, b [2]int) int { return a[0] - b[0] })
	var joined spans
	for _, span := range found {
		if last := len(joined) - 1; last >= 0 && span[0] <= joined[last][1] {
			joined[last][1] = max(joined[last][1], span[1])
		} else if span[0] < span[1] {
			joined = append(joined, span)
		}
	}
	return joined, nil
}

// A urlSet is an index.Site, or a sameKey.
type urlSet interface {
	IsAll() bool
	Beginnings() []string
	KeysDecide() bool
	Has(url string) bool
}

// A sameKey has all URLs with one index.URLPrefix, however an import has spelt them.
type sameKey string

func (k sameKey) IsAll() bool          { return false }
func (k sameKey) Beginnings() []string { return []string{string(k)} }
func (k sameKey) KeysDecide() bool     { return true }
func (k sameKey) Has(url string) bool  { return index.URLPrefix(url) == string(k) }

type siteKey struct {
	segment string
	site    urlSet
}

// spansOfSite returns the versions whose URLs belong to a site.
func (p *part) spansOfSite(ctx context.Context, site urlSet) (spans, error) {
	if site.IsAll() {
		return p.spansOf(ctx, nil)
	}
	key := siteKey{p.Name, site}
	own, known := p.Cache.Get(key).(spans)
	if known {
		return own, nil
	}
	near, err := p.spansOf(ctx, site.Beginnings())
	if err != nil || site.KeysDecide() {
		return near, err
	}
	for _, span := range near {
		version := span[0]
		for v, err := range p.From(ctx, version) {
			if err != nil {
				return nil, err
			} else if site.Has(v.Url) {
				own = own.with(version)
			}
			if version++; version == span[1] {
				break
			}
		}
		if err := p.of.pay(ctx, time.Duration(span[1]-span[0])*captureCost); err != nil {
			return nil, err
		}
	}
	p.Cache.Put(key, own, int64(2500+16*cap(own)))
	return own, nil
}

func (s *source) showsCrawl(id string) (bool, error) {
	m := s.members[id]
	return s.Viewer.ShowsCrawl(&collection.Capture{Crawl: id, Finished: m.Finished, Secret: m.Secret, Deleted: m.Deleted})
}

// sightOf hides the imported revisits of a withheld original, whose text is that original's.
func (s *source) sightOf(p *wire.Portion) (words.Sight, error) {
	if !s.members.Counts(p) {
		return words.Hidden, nil
	}
	if p.Source != "" {
		if isShown, err := s.showsCrawl(p.Source); !isShown {
			return words.Hidden, err
		}
	}
	if isShown, err := s.showsCrawl(p.Crawl); !isShown || p.Odd {
		return words.Doubtful, err
	}
	return words.Shown, nil
}

// mustAsk reports whether only eachShown can tell which captures of a version are shown, given what the blocks say of its URL.
func (p *part) mustAsk(version int, byBlocks words.Sight) bool {
	portions, _ := p.cards.Captures(version)
	return byBlocks == words.Doubtful || byBlocks == words.Shown && slices.ContainsFunc(portions, func(portion uint32) bool { return p.sights[portion] == words.Doubtful })
}

// eachShown calls see with the captures of a version that the Viewer shows, from a time on, until it says that it has had enough.
func (p *part) eachShown(ctx context.Context, version int, from int64, see func(*collection.Capture) (more bool)) error {
	v, err := p.Version(ctx, version)
	if err != nil {
		return err
	}
	for stored, err := range p.Captures(ctx, version, from) {
		if err == nil && p.sights[stored.Portion] == words.Hidden {
			continue
		} else if err == nil {
			err = p.of.pay(ctx, captureCost)
		}
		if err != nil {
			return err
		}
		stored.URL, stored.Title = v.Url, v.Title
		c := collection.CaptureOf(p.of.members[p.portions[stored.Portion].Crawl], stored.Entry)
		if isShown, err := p.of.Viewer.Shows(&c); err != nil || isShown && !see(&c) {
			return err
		}
	}
	return nil
}

// judgedAtOnce is how many versions' URLs are compared with the blocks together.
const judgedAtOnce = 512

type (
	judgedKey struct {
		segment string
		blocks  uint64
		first   int
	}
	nearBlocksKey  judgedKey
	fromBlockedKey judgedKey
)

// spansNearBlocks returns the versions of the hosts that have blocks.
func (p *part) spansNearBlocks(ctx context.Context) (spans, error) {
	blocks := p.of.Viewer.Blocks
	if blocks == nil {
		return nil, nil
	}
	key := nearBlocksKey{segment: p.Name, blocks: blocks.id}
	if near, known := p.Cache.Get(key).(spans); known {
		return near, nil
	}
	near, err := p.spansOf(ctx, blocks.hosts)
	if err == nil {
		p.Cache.Put(key, near, int64(200+16*cap(near)))
	}
	return near, err
}

// spansFromBlocked returns the versions whose scripts may have taken words from a URL that a block names, for whatever dates.
func (p *part) spansFromBlocked(ctx context.Context) (spans, error) {
	blocks := p.of.Viewer.Blocks
	if blocks == nil {
		return nil, nil
	}
	key := fromBlockedKey{segment: p.Name, blocks: blocks.id}
	hidden, known := p.Cache.Get(key).(spans)
	if known {
		return hidden, nil
	}
	var cost time.Duration
	if err := p.EachSources(ctx, func(version int, sources built.Sources) {
		for url := range sources.Lines() {
			if cost += captureCost; sources == built.AnySource || blocks.sight(url) != words.Shown {
				hidden = append(hidden, [2]int{version, version + 1})
				return
			}
		}
	}); err != nil {
		return nil, err
	}
	p.Cache.Put(key, hidden, int64(200+16*cap(hidden)))
	return hidden, p.of.pay(ctx, cost)
}

// sightOf takes any version of a host that has blocks for doubtful, so that no blocked page bears on the order of the hits.
func (p *part) sightOf(version int) words.Sight {
	if p.fromBlocked.has(version) {
		return words.Hidden
	}
	sight := words.Hidden
	portions, _ := p.cards.Captures(version)
	for i := 0; i < len(portions) && sight != words.Shown; i++ {
		sight = max(sight, p.sights[portions[i]])
	}
	if p.nearBlocks.has(version) {
		return min(sight, words.Doubtful)
	}
	return sight
}

// blockSights returns what the blocks say of the URLs of some matches.
func (p *part) blockSights(ctx context.Context, matches []words.Match) (func(version int) words.Sight, error) {
	groups := make([][]words.Sight, p.Segment.Versions/judgedAtOnce+1)
	reads, ctx := contain.WithContext(ctx)
	reads.SetLimit(4 * parallelReads)
	last := -1
	for _, m := range matches {
		if group := m.Doc / judgedAtOnce; group != last && p.nearBlocks.has(m.Doc) {
			last = group
			reads.Go(func() (err error) {
				groups[group], err = p.judgeURLs(ctx, group*judgedAtOnce)
				return err
			})
		}
	}
	return func(version int) words.Sight {
		if group := groups[version/judgedAtOnce]; group != nil {
			return group[version%judgedAtOnce]
		}
		return words.Shown
	}, reads.Wait()
}

// judgeURLs returns what the blocks say of a group of versions.
func (p *part) judgeURLs(ctx context.Context, first int) ([]words.Sight, error) {
	blocks := p.of.Viewer.Blocks
	key := judgedKey{p.Name, blocks.id, first}
	sights, known := p.Cache.Get(key).([]words.Sight)
	if known {
		return sights, nil
	}
	for v, err := range p.From(ctx, first) {
		if err != nil {
			return nil, err
		} else if sights = append(sights, blocks.sight(v.Url)); len(sights) == judgedAtOnce {
			break
		}
	}
	p.Cache.Put(key, sights, int64(200+cap(sights)))
	return sights, p.of.pay(ctx, time.Duration(len(sights))*captureCost)
}
