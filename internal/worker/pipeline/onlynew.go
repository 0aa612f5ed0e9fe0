package pipeline

// A crawl with OnlyNew drops the links that its collection has, once a page has been searched. It has no slot then, and
// waits out an outage of the index, since it would otherwise fetch everything again.
//
// An embed that is dropped may have embeds of its own, as a style sheet has fonts. So it is read from the archive, and those
// are judged in turn. That way the crawl's needs name all that its pages are replayed from, whichever crawls are deleted later.

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/retried"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

const (
	// A page looks up lookupBatch links at once, and pays lookupCost of CPU for each.
	lookupBatch, lookupCost = 16, 50 * time.Microsecond
	// firstPatience is how long a read of the collection may take. Each further try has that much more.
	firstPatience = 10 * time.Second
	// recentRuns is how many crawls with its seed a run looks into for leftovers.
	recentRuns = 8
)

func (p *Pipeline) collection(spec *crawl.Spec) *collection.Known {
	known := p.known.Load()
	if cfg := &p.shared.cfg; !known.Serves(spec) {
		p.known.CompareAndSwap(known, collection.NewKnown(cfg.Index, cfg.Collections(p.opts.Crawl, p.opts.Tenant, spec.Collection), cfg.Archives, p.opts.Crawl, spec))
	}
	return p.known.Load()
}

// A sifter takes out of one result what the collection has.
type sifter struct {
	*Pipeline
	terms  *partition.Terms
	has    *collection.Known
	result *wire.Result
	opened map[string]bool // embeds that have been read
}

// keepOnlyNew leaves the result incomplete if the pipeline's context ends.
func (p *Pipeline) keepOnlyNew(terms *partition.Terms, page crawl.Entry, result *wire.Result) {
	defer p.memory.Charge(memory.Records, int64(len(result.Links))).Release() // A charge for links would stop the searches below.
	s := &sifter{p, terms, p.collection(&terms.Spec), result, map[string]bool{}}
	all, dropped := result.Links, int64(0)
	var others crawl.LinksBuilder
	result.Links = s.sift(page.InCharset(result.Charset), all, func(link crawl.Link, c *collection.Capture) {
		if dropped++; !page.Follow(link).IsEmbed() && !s.isOwn(c) {
			others.AddLink(link)
		}
	})
	if dropped > 0 {
		s.skip(crawl.SkipInCollection, dropped)
	}
	result.Skipped = backlogs.Skipped(page, others.Links())
	if page.IsSeed() && result.Status < http.StatusBadRequest { // Only at the end of its redirects is the scope what it was.
		s.takeUpLeftovers(page, all)
	}
}

func (s *sifter) isOwn(c *collection.Capture) (own bool) {
	s.persist(func(ctx context.Context) (err error) {
		own, err = s.has.IsOwn(ctx, c)
		return err
	})
	return own
}

func (s *sifter) skip(why crawl.Skip, n int64) {
	if s.result.Skips == nil {
		s.result.Skips = map[string]int64{}
	}
	s.result.Skips[string(why)] += n
}

// persist tries until it succeeds, or finds that what it reads is lost.
func (s *sifter) persist(try func(context.Context) error) {
	for n := 0; ; n++ {
		ctx, cancel := context.WithTimeout(s.ctx, time.Duration(n+1)*firstPatience)
		err := try(ctx)
		cancel()
		if err == nil || isGone(err) || errors.Is(err, archive.ErrThinned) || partition.Damaged(err) || !wait.Sleep(s.ctx, wait.Backoff(n, 200*time.Millisecond, 5*time.Second)) {
			return
		}
		if n == 3 {
			s.opts.Log.Info("the crawl waits, since its collection cannot be read just now", "error", err)
		}
	}
}

// sift returns the links that the collection lacks. It calls drop with each of the others, unless that is nil.
func (s *sifter) sift(from crawl.Entry, all crawl.Links, drop func(crawl.Link, *collection.Capture)) crawl.Links {
	var kept crawl.LinksBuilder
	var batch []crawl.Link
	flush := func() {
		for i, found := range s.lookUp(from, batch) {
			if found.Crawl == "" || !s.leaveTo(&found, from.Follow(batch[i])) {
				kept.AddLink(batch[i])
			} else if drop != nil {
				drop(batch[i], &found)
			}
		}
		batch = batch[:0]
	}
	for link := range all.Each() {
		link.URL = slices.Clone(link.URL)
		if batch = append(batch, link); len(batch) == lookupBatch {
			flush()
		}
	}
	flush()
	return kept.Links()
}

func (s *sifter) lookUp(from crawl.Entry, batch []crawl.Link) []collection.Capture {
	found := make([]collection.Capture, len(batch))
	if len(batch) == 0 || s.ctx.Err() != nil {
		return found
	}
	s.cpuSeat().Pay(time.Duration(len(batch)) * lookupCost)
	s.persist(func(ctx context.Context) error {
		var lookups errgroup.Group
		for i, link := range batch {
			if way := from.Follow(link); !way.IsSeed() {
				lookups.Go(func() (err error) {
					defer crash.Recover(s.opts.Sink.Crashed)
					found[i], err = s.has.Has(ctx, from, nameOf(way), way.IsEmbed(), nil)
					return err
				})
			}
		}
		return lookups.Wait()
	})
	return found
}

// leaveTo reports whether a capture can stand for a URL, and notes what follows from that.
func (s *sifter) leaveTo(c *collection.Capture, way crawl.Entry) bool {
	if !way.IsEmbed() {
		return !s.isList(c, way) && s.isDone(c, way)
	}
	needs := archive.NeedsOfEmbed(c.Crawl, &c.Entry)
	if !s.terms.Needs.Admits(needs...) || !archive.Needs(s.result.Needs).Admits(needs...) {
		return false
	}
	if retried.MayHaveLinks(&c.Entry) && !s.opened[way.URL] {
		found := s.search(c.Crawl, &c.Entry, way)
		if found == nil {
			return false
		}
		s.opened[way.URL] = true
		s.addLeftover(way, &wire.Result{Links: embedsAmong(found.Links), Charset: found.Charset})
	}
	s.result.Needs = archive.Needs(s.result.Needs).With(needs...)
	return true
}

// isDone reports whether a saved page leads to nothing new. If its crawl went less far than this one would, its links are looked up.
func (s *sifter) isDone(c *collection.Capture, way crawl.Entry) bool {
	if s.covers(c, way) {
		return true
	}
	found := s.search(c.Crawl, &c.Entry, way)
	if found == nil || found.NeedsBrowser {
		return false
	}
	then := *s
	then.has, way = s.has.At(c.Time), way.InCharset(found.Charset)
	for link := range crawl.Links(found.Links).Each() {
		next := way.Follow(link)
		if has := then.lookUp(way, []crawl.Link{link})[0]; has.Crawl == "" || !next.IsEmbed() && !s.covers(&has, next) {
			return false
		}
	}
	return true
}

func (s *sifter) covers(c *collection.Capture, way crawl.Entry) (covers bool) {
	s.persist(func(ctx context.Context) (err error) {
		covers, err = s.has.Covers(ctx, c, way.Depth)
		return err
	})
	return covers
}

func nameOf(way crawl.Entry) string {
	return index.NameOf(crawl.Request{URL: way.URL, Details: way.Details})
}

func embedsAmong(all crawl.Links) crawl.Links {
	return all.Without(func(link crawl.Link) bool { return link.Hop == crawl.HopLink })
}

// isList reports whether a capture is that of a feed or a sitemap, or of a redirect that leads to one or to nothing that the collection has.
func (s *sifter) isList(c *collection.Capture, way crawl.Entry) bool {
	redirects := c.Status/100 == 3
	if c.Kind == index.KindList || strings.HasSuffix(way.Path, "RRRR") { // Redirects may go in a circle.
		return true
	} else if sure, maybe := links.IsList(way.URL, c.MIME); !redirects && (sure || !maybe || !retried.MayHaveLinks(&c.Entry)) {
		return sure
	}
	found := s.search(c.Crawl, &c.Entry, way)
	if found == nil || !redirects {
		return found == nil || len(found.Links)+len(found.Skips) > 0
	}
	return len(s.sift(way, found.Links, nil)) > 0
}

type searchedKey struct {
	lease     string
	version   int64
	url, path string
	crawl     string
	offset    int64
}

// search returns the result that a crawl's record would have if it were fetched by some way, or nil if it cannot be read. Nobody may change it.
func (s *sifter) search(id string, e *index.Entry, way crawl.Entry) (found *wire.Result) {
	cfg := &s.shared.cfg
	key := searchedKey{s.terms.Lease, s.terms.Version, way.URL, way.Path, strings.Clone(id), e.Offset}
	if found, ok := cfg.Index.Cache().Get(key).(*wire.Result); ok {
		return found
	}
	s.persist(func(ctx context.Context) (err error) {
		found, err = savedPages{s.Pipeline, s.terms, cfg.Index.Records(ctx, cfg.Archives)}.search(ctx, id, partition.TaskOf(way), e)
		return err
	})
	if found == nil || found.Outcome != wire.Outcome_CAPTURED || s.ctx.Err() != nil {
		return nil
	}
	cfg.Index.Cache().Put(key, found, Page{Result: found}.LinkBytes()+int64(len(way.URL))+512)
	return found
}

// addLeftover has the crawl follow the links of a page that it does not fetch, as far as the collection lacks them.
func (s *sifter) addLeftover(page crawl.Entry, found *wire.Result) {
	if found.Links = s.sift(page.InCharset(found.Charset), found.Links, nil); len(found.Links) > 0 || found.Scripts != 0 {
		s.result.Leftovers = append(s.result.Leftovers, &wire.Leftover{Page: partition.TaskOf(page), Found: found})
	}
}

// takeUpLeftovers adds what the recent crawls with this seed have left undone, and no backlog lists: pages whose scripts are yet to
// be run, and the feeds of skipped pages. No link may lead there any more, or only through a page that is dropped.
func (s *sifter) takeUpLeftovers(seed crawl.Entry, links crawl.Links) {
	runs := s.earlierRuns(seed, recentRuns, false)
	left, ends := make([][]index.Entry, len(runs)), make([]*earlierRun, len(runs))
	s.inParallel(len(runs), func(i int) {
		s.persist(func(ctx context.Context) (err error) {
			left[i], err = s.shared.cfg.Index.Leftovers(ctx, runs[i].Crawl, s.shared.cfg.Archives(runs[i].Crawl), &runs[i].Entry, s.pace)
			return err
		})
		ends[i] = s.open(seed, runs[i].Crawl)
	})
	for i, run := range runs {
		s.mending([]string{run.Crawl}, run.Time, func() {
			for _, e := range left[i] {
				if way := wayUnder(seed, &e); !e.IsPage() || e.NeedsRetry() {
					continue
				} else if found := s.search(run.Crawl, &e, way); found != nil {
					s.addLeftover(way, &wire.Result{
						Links: embedsAmong(found.Links), Charset: found.Charset,
						Status: found.Status, Scripts: found.Scripts, NeedsBrowser: found.NeedsBrowser, Names: found.Names,
					})
				}
			}
		})
	}
	s.readListsAgain(seed, ends, links)
	s.searchUnlisted(seed, runs)
}

func (s *sifter) earlierRuns(seed crawl.Entry, most int, allPruned bool) (runs []collection.Capture) {
	s.persist(func(ctx context.Context) (err error) {
		runs, err = s.has.EarlierRuns(ctx, seed.URL, most, allPruned)
		return err
	})
	return runs
}

// An earlierRun is a crawl with its ends under one seed.
type earlierRun struct {
	*archive.LooseEnds
	archive.Ends
}

// open returns nil if the crawl is lost.
func (s *sifter) open(seed crawl.Entry, id string) (run *earlierRun) {
	x, source := s.shared.cfg.Index, s.shared.cfg.Archives(id)
	s.persist(func(ctx context.Context) error {
		loose, err := x.LooseEnds(ctx, id, source, s.pace)
		if err != nil {
			return err
		}
		ends, err := x.Under(ctx, loose, source, seed.URL, int64(seed.Seed))
		run = &earlierRun{loose, ends}
		return err
	})
	return run
}

func (s *sifter) inParallel(n int, do func(i int)) {
	var all errgroup.Group
	all.SetLimit(parallelRereads)
	for i := range n {
		all.Go(func() error {
			defer crash.Recover(s.opts.Sink.Crashed)
			do(i)
			return nil
		})
	}
	_ = all.Wait() // None fails.
}

func (s *sifter) pace() { s.cpuSeat().Pay(2 * lookupCost) }

// wayUnder returns the way of an earlier run's entry, under this run's seed.
func wayUnder(seed crawl.Entry, e *index.Entry) crawl.Entry {
	way := e.Way()
	way.Via, way.Seed = e.Via, seed.Seed
	return way
}

// mending calls takeUp for the leftovers of some runs, for which ages count from a time.
func (s *sifter) mending(ids []string, at time.Time, takeUp func()) {
	s.has = s.has.At(at)
	before, own := len(s.result.Leftovers), s.result.Needs
	takeUp()
	s.result.Needs = own // What the earlier run's pages embed must not be shown wherever this one goes.
	if len(s.result.Leftovers) > before {
		for _, id := range ids {
			s.noteMended(id)
		}
	}
}

func (s *sifter) noteMended(id string) {
	if mends := (&wire.Need{Crawl: strings.Clone(id), Mends: true}); s.terms.Needs.Admits(mends) {
		s.result.Needs = archive.Needs(s.result.Needs).With(mends)
	}
}

func asNews(links crawl.Links) crawl.Links { return links }

// asBacklog has the links among them wait for what is new. Embeds do not.
func asBacklog(links crawl.Links) crawl.Links {
	var marked crawl.LinksBuilder
	for link := range links.Each() {
		if link.Hop == crawl.HopLink {
			link.Details = link.Details.With(crawl.Backlog, "1")
		}
		marked.AddLink(link)
	}
	return marked.Links()
}

// tryAgain adds a URL by the way that it had, without that way's last redirects, if it is in this crawl's scope.
func (s *sifter) tryAgain(way crawl.Entry, charset string, queued func(crawl.Links) crawl.Links) {
	page, link := backlogs.LastStep(way)
	var skip crawl.Skip
	s.match(func(m crawl.Matcher, _ func() bool) {
		link, skip = s.terms.Scope.MatchingWith(m).At(page).Admit(page, link)
	})
	if skip == "" {
		var one crawl.LinksBuilder
		one.AddLink(link)
		s.addLeftover(page, &wire.Result{Links: queued(one.Links()), Charset: charset})
	}
}

// findInCollection is findInBase for a crawl that is deduplicated against its collection. After a failure it does not try for a while.
func (p *Pipeline) findInCollection(r *response) (base string, _ index.Entry) {
	if time.Since(time.Unix(0, p.unreadAt.Load())) < firstPatience {
		return "", index.Entry{}
	}
	ctx, cancel := context.WithTimeout(p.ctx, firstPatience)
	defer cancel()
	c, err := p.collection(&r.terms.Spec).Original(ctx, nameOf(partition.EntryOf(r.task)), r.Status, r.BodySize())
	if p.logUnread(r.terms.Spec.Collection, err); err != nil {
		p.unreadAt.Store(time.Now().UnixNano())
	}
	if c.Crawl == "" || !r.terms.Needs.Admits(archive.NeedOfOriginal(c.Payload(c.Crawl))) {
		return "", index.Entry{}
	}
	return c.Crawl, p.ifSound(c.Crawl, c.Entry, r.Size())
}
