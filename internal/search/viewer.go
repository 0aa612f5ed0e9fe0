package search

// This file decides which captures a search counts. It has no rule of its own, and only spares the Viewer's rules most of their calls.

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Viewer says what the one who searches may see.
type Viewer struct {
	// Shows decides on a capture. It is called from several goroutines.
	Shows collection.Filter
	// ShowsCrawl decides on a capture of which it is told only the crawl. If it is true, Shows
	// must be true of all that crawl's captures, but for those that Blocks names and those of odd portions.
	ShowsCrawl collection.Filter
	Blocks     *Blocks // nil if there are none
}

// Blocks says for which URLs a Viewer must be asked. It never changes, so searches remember its answers.
type Blocks struct {
	id    uint64
	hosts []string
	names func(url string) bool
}

// mostHosts are looked up in a segment one by one. With more, every hit's URL is read.
const mostHosts = 256

// NewBlocks takes a test for URLs, and the starts of the keys, of the kind index.ByURL, beyond which that is never true.
func NewBlocks(hosts []string, names func(url string) bool) *Blocks {
	if hosts = slices.Compact(slices.Sorted(slices.Values(hosts))); len(hosts) > mostHosts {
		hosts = nil
	}
	return &Blocks{rand.Uint64(), hosts, names}
}

// A part is a segment as one search sees it.
type part struct {
	segment.Reader
	of       *source
	portions []*wire.Portion
	sights   []words.Sight // by portion. The Viewer must be asked about each capture of a doubtful one
	cards    *segment.Cards

	site, nearBlocks spans
}

// spans are runs of a segment's versions, each from one number until just before another. They are in order, and apart.
type spans [][2]int

func (s spans) has(version int) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i][1] > version })
	return i < len(s) && s[i][0] <= version
}

// spansOf returns the versions whose keys have one of some starts. With nil it returns all.
func (p *part) spansOf(ctx context.Context, starts []string) (spans, error) {
	if starts == nil {
		return spans{{0, int(p.Segment.Versions)}}, nil
	}
	found := make(spans, len(starts))
	seeks, ctx := errgroup.WithContext(ctx)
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

// namedAtOnce is how many versions' URLs are compared with the blocks together.
const namedAtOnce = 512

type (
	namedKey struct {
		segment string
		blocks  uint64
		first   int
	}
	nearBlocksKey namedKey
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

// sightOf takes any version of a host that has blocks for doubtful, so that no blocked page bears on the order of the hits.
func (p *part) sightOf(version int) words.Sight {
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

// named returns those of some matches whose URLs a block names.
func (p *part) named(ctx context.Context, matches []words.Match) (map[int]bool, error) {
	var mu sync.Mutex
	named, asked := map[int]bool{}, map[int]bool{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for _, m := range matches {
		if first := m.Doc / namedAtOnce * namedAtOnce; p.nearBlocks.has(m.Doc) && !asked[first] {
			asked[first] = true
			reads.Go(func() error {
				some, err := p.namedFrom(ctx, p.of.Viewer.Blocks, first)
				mu.Lock()
				defer mu.Unlock()
				for _, version := range some {
					named[version] = true
				}
				return err
			})
		}
	}
	return named, reads.Wait()
}

func (p *part) namedFrom(ctx context.Context, blocks *Blocks, first int) ([]int, error) {
	key := namedKey{p.Name, blocks.id, first}
	named, known := p.Cache.Get(key).([]int)
	if known {
		return named, nil
	}
	version := first
	for v, err := range p.From(ctx, first) {
		if err != nil {
			return nil, err
		} else if blocks.names(v.Url) {
			named = append(named, version)
		}
		if version++; version == first+namedAtOnce {
			break
		}
	}
	p.Cache.Put(key, named, int64(200+8*cap(named)))
	return named, p.of.pay(ctx, time.Duration(version-first)*captureCost)
}
