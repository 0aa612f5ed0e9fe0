package archive

// Loose ends are the ways from an ended crawl to URLs that its collection may still lack, as far as the crawl's index shows them.
// A watch needs their feeds in each run. It needs the others only of a crawl that its backlog does not have.

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxCutPages bounds the pages of a cut crawl whose links are taken up. They are its last, since the links of the first are fetched first.
const maxCutPages = 50_000

// LooseEnds are those of one ended crawl. They are never changed.
type LooseEnds struct {
	Coverage
	Crawl   string
	Created time.Time
	Mended  []string // the crawls from which it has taken something up

	files    uint64 // the digest of their indexes, which changes when the crawl is thinned
	bySeed   map[int64]*Ends
	byDomain map[string]*Ends // the same pages and failures, by the registered domain of their PageOf
}

// Ends are the loose ends under one seed, as encoded entries, the last first.
type Ends struct {
	Pages  []string // whose links a cut may have left pending
	Failed []string // that are worth another try
	Lists  []string // feeds and sitemaps that an inner page names, with the URL and the way of that link
}

type looseEndsKey string

// LooseEnds calls pace after each piece of work.
func (x *Index) LooseEnds(ctx context.Context, id string, source Source, pace func()) (*LooseEnds, error) {
	l, known := x.cache.Get(looseEndsKey(id)).(*LooseEnds)
	if known && len(l.bySeed) == 0 && !l.unlisted { // Being listed may show that the crawl was cut short.
		return l, nil
	}
	v, m, err := x.latestWithManifest(ctx, source)
	if err != nil {
		return nil, err
	}
	var files uint64
	for _, file := range m.Files {
		files += digestOf(file.Index.GetObject())
	}
	if known && l.files == files && l.Cut == m.Coverage().Cut {
		return l, nil
	}
	l = &LooseEnds{files: files, Coverage: m.Coverage(), Crawl: m.Crawl, Created: m.Created, bySeed: map[int64]*Ends{}, byDomain: map[string]*Ends{}}
	for _, need := range m.Head.GetPosition().GetNeeds() {
		if need.Mends {
			l.Mended = append(l.Mended, need.Crawl)
		}
	}
	s := endsSearch{LooseEnds: l, view: v}
	searched := 0
	for rows, err := range v.RowsBefore(ctx, index.NumberKey(index.ByOffset, v.Version+1)) {
		pace()
		for i := 0; err == nil && i < len(rows); i++ {
			err = s.add(ctx, rows[i].Value)
		}
		if searched += len(rows); err != nil {
			return nil, err
		} else if searched > maxSearched {
			break
		}
	}
	x.cache.Put(looseEndsKey(l.Crawl), l, s.bytes+int64(1024+64*len(l.Mended)+160*(len(l.bySeed)+len(l.byDomain))))
	return l, nil
}

func (x *Index) latestWithManifest(ctx context.Context, source Source) (v *View, m Manifest, err error) {
	v, err = x.Latest(ctx, func(ctx context.Context) (_ Manifest, err error) {
		m, err = source(ctx)
		return m, err
	})
	return v, m, err
}

type endsSearch struct {
	*LooseEnds
	view                 *View
	pages, failed, lists int
	bytes                int64
}

func (s *endsSearch) add(ctx context.Context, row string) error {
	e := index.Decode(row)
	if e.IsRobots() || e.Name() != e.URL {
		return nil
	}
	if s.bySeed[e.Seed] == nil {
		s.bySeed[e.Seed] = new(Ends)
	}
	ends, isSeed := s.bySeed[e.Seed], crawl.Entry{Path: e.Hops}.IsSeed()
	keep := func(rows *[]string, count *int, most int, row string) bool {
		if *count++; *count <= most {
			*rows, s.bytes = append(*rows, strings.Clone(row)), s.bytes+int64(len(row))+64
		}
		return *count <= most
	}
	defer func() {
		if ends.isEmpty() {
			delete(s.bySeed, e.Seed)
		}
	}()
	if s.Cut && !e.IsError() && (!e.IsEmbed() || e.IsHTML()) && keep(&ends.Pages, &s.pages, maxCutPages, row) {
		at := s.endsAt(&e)
		at.Pages = append(at.Pages, ends.Pages[len(ends.Pages)-1])
	}
	switch {
	case isSeed:
	case IsWorthAnotherTry(&e):
		if keep(&ends.Failed, &s.failed, maxCutPages, row) {
			at := s.endsAt(&e)
			at.Failed = append(at.Failed, ends.Failed[len(ends.Failed)-1])
		}
	case e.IsEmbed():
	case e.Kind == index.KindList && s.lists < maxLeftovers:
		link, isInner, err := s.view.innerLink(ctx, e)
		if err != nil || !isInner {
			return err
		}
		e.URL, e.Via, e.Hops = link.URL, link.Via, link.Hops
		keep(&ends.Lists, &s.lists, maxLeftovers, string(e.Append(nil)))
	}
	return nil
}

func (s *endsSearch) endsAt(e *index.Entry) *Ends {
	domain := domainOf(PageOf(e))
	if s.byDomain[domain] == nil {
		s.byDomain[strings.Clone(domain)] = new(Ends)
	}
	return s.byDomain[domain]
}

// PageOf returns an entry's URL, or for an embed the URL that has named it.
func PageOf(e *index.Entry) string {
	if e.IsEmbed() {
		return e.Via
	}
	return e.URL
}

func domainOf(url string) string { return crawl.RegisteredDomain(weburl.Host(url)) }

// Beside returns the pages and failures at a URL's registered domain, under whichever seed.
func (l *LooseEnds) Beside(url string) Ends { return *cmp.Or(l.byDomain[domainOf(url)], new(Ends)) }

func (e *Ends) isEmpty() bool { return len(e.Pages)+len(e.Failed)+len(e.Lists) == 0 }

// innerLink follows an entry's redirects back to the link, and reports whether that stands on a page which later runs skip.
func (v *View) innerLink(ctx context.Context, e index.Entry) (_ index.Entry, isInner bool, _ error) {
	for range len(e.Hops) {
		from, has, err := v.latest(ctx, e.Via)
		if err != nil || !has || !strings.HasSuffix(e.Hops, string(crawl.HopRedirect)) {
			return e, e.Way().Depth > 1 && from.Kind != index.KindList && !strings.HasSuffix(e.Via, "/robots.txt"), err
		} else if e, has, err = v.Logged(ctx, &from); !has {
			return e, false, err
		}
	}
	return e, false, nil
}

// Under returns the ends under a seed. The number stands for the seed if the crawl has no entry of it, as in a run that an earlier format has thinned.
func (x *Index) Under(ctx context.Context, l *LooseEnds, source Source, seed string, number int64) (Ends, error) {
	if len(l.bySeed) == 0 {
		return Ends{}, nil
	}
	v, err := x.Latest(ctx, source)
	if err != nil {
		return Ends{}, err
	}
	e, has, err := v.latest(ctx, seed)
	if has && err == nil {
		if e, has, err = v.Logged(ctx, &e); has {
			number = e.Seed
		}
	}
	if err != nil || l.bySeed[number] == nil {
		return Ends{}, err
	}
	return *l.bySeed[number], nil
}
