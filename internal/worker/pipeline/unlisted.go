package pipeline

// A crawl is unlisted if the backlog lacks what it has left unsaved: an earlier format wrote it, it followed fewer links than
// the run that asks, or the backlog has been lost or doubted since. The next run with its seed finds those URLs in the crawl's index and pages. They enter
// the run in one step with that seed, and whatever the run does not save of them goes into the backlog. So the search is made once.
// A crawl that was moved in is unlisted too, and may have had other seeds. Of that crawl the run searches the pages that lie in its scope.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/retried"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxUnlistedRuns is as far back as format 11 took anything up.
	maxUnlistedRuns = 128
	// A seed takes up about maxFoundBytes of links, and the next run searches on. It remembers maxMet URLs, to look each up once.
	maxFoundBytes, maxMet = 4 << 20, 100_000
	leftoverBytes         = 128 // beside its URLs
)

// An unlistedSearch finds what unlisted crawls have left under one seed.
type unlistedSearch struct {
	*sifter
	seed  crawl.Entry
	known map[backlogs.Key]uint32 // the depths of the watch's entries in the backlog
	met   map[string]uint32       // the least depth at which each URL has been judged
	bytes int                     // of what it has found
}

// searchUnlisted takes the seed's recent captures, the latest first. It looks further back until it meets a listed run that has searched already.
func (s *sifter) searchUnlisted(seed crawl.Entry, recent []collection.Capture) {
	unlisted, done := s.unlistedAmong(recent)
	if !done && len(recent) > 0 {
		unlisted, done = s.unlistedAmong(s.earlierRuns(seed, maxUnlistedRuns, true))
	}
	var arrivals map[string]int64
	var share func(page string) bool
	if !done && len(s.arrivals()) > 0 {
		if share = s.listed.shares.of(seed, s.terms.Scope); share != nil {
			arrivals = s.arrivals()
		}
	}
	if len(unlisted)+len(arrivals) == 0 {
		return
	}
	// The search cannot find all that the backlog had, such as the links that scripts wrote on an old run's inner pages. A run without a mark is yet to be listed.
	if slices.ContainsFunc(unlisted, func(r unlistedRun) bool {
		return r.Head.BacklogMark != "" && r.Head.BacklogMark != s.backlogMark(recent)
	}) {
		s.warnOfGaps()
	}
	q := &unlistedSearch{s, seed, s.listedDepths(), map[string]uint32{}, 0}
	defer s.memory.Charge(memory.Records, int64(32*len(q.known))).Release()
	var cut []string
	gotThrough := false // a watch of an earlier format has fetched all that the runs before it had left pending
	for i, m := range unlisted {
		run := s.open(seed, m.Crawl)
		if run == nil {
			continue
		}
		s.mending([]string{run.Crawl}, run.Created, func() { q.retry(run, i == 0) })
		isCut := run.Cut || !m.finished || m.unsaved() == wire.Unsaved_UNSAVED_PARTLY_NAMED
		if isCut && !gotThrough { // Its needs name the cut runs that it has not got through, which may have been pruned.
			cut = append(append(cut, run.Crawl), run.Mended...)
		}
		gotThrough = gotThrough || !isCut && m.unsaved() == wire.Unsaved_UNSAVED_UNKNOWN && run.Precedes(s.has.Reach())
	}
	slices.Sort(cut)
	for _, id := range slices.Backward(slices.Compact(cut)) {
		isRecent := slices.ContainsFunc(recent, func(c collection.Capture) bool { return c.Crawl == id })
		if run := s.open(seed, id); run != nil {
			s.mending([]string{id}, run.Created, func() { q.searchPages(run, isRecent) })
			if q.bytes >= maxFoundBytes {
				s.noteMended(id)
				s.result.SearchesOn = true
			}
		}
	}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(arrivals))) {
		later := slices.DeleteFunc(slices.Clone(recent), func(c collection.Capture) bool { return c.Time.UnixNano() < arrivals[id] })
		q.searchArrival(id, share, len(later))
	}
}

func (s *sifter) warnOfGaps() {
	if code := string(crawl.WarnBacklogGaps); !slices.Contains(s.result.Warnings, code) {
		s.result.Warnings = append(s.result.Warnings, code)
	}
}

// searchArrival takes up what a crawl that was moved in has left on the seed's share of its pages. It counts as a run before so many others.
func (q *unlistedSearch) searchArrival(id string, share func(page string) bool, runsSince int) {
	run := q.open(q.seed, id)
	if run == nil {
		return
	}
	if run.Cut { // No page shows a seed that it has left pending.
		q.warnOfGaps()
	}
	within := func(rows []string) []string {
		return slices.DeleteFunc(slices.Clone(rows), func(row string) bool {
			e := index.Decode(row)
			return !share(archive.PageOf(&e))
		})
	}
	beside := run.Beside(q.seed.URL)
	run.Ends = archive.Ends{Pages: within(beside.Pages), Failed: within(beside.Failed)}
	q.mending([]string{id}, run.Created, func() {
		q.retry(run, runsSince == 0)
		q.searchPages(run, runsSince < recentRuns)
	})
	q.result.SearchesOn = q.result.SearchesOn || q.bytes >= maxFoundBytes
}

// An unlistedRun is what the ledger says of a crawl.
type unlistedRun struct {
	archive.Manifest
	finished bool
}

func (r unlistedRun) unsaved() wire.Unsaved { return r.Head.GetPosition().GetUnsaved() }

// unlistedAmong returns the unlisted crawls after the last listed run that has taken up all that this one would. It reports whether there is such a run.
func (s *sifter) unlistedAmong(latestFirst []collection.Capture) (unlisted []unlistedRun, done bool) {
	for _, c := range latestFirst {
		run, mark := unlistedRun{finished: c.Finished}, s.backlogMark(latestFirst)
		s.persist(func(ctx context.Context) (err error) {
			run.Manifest, err = s.shared.cfg.Archives(c.Crawl)(ctx)
			return err
		})
		switch {
		case run.Head == nil: // It is lost.
		case mark == "" || run.Head.BacklogMark != mark || run.unsaved() != wire.Unsaved_UNSAVED_NAMED:
			unlisted = append(unlisted, run)
		case run.Coverage().Precedes(s.has.Reach()):
			return unlisted, true
		case run.Coverage().IsCutShorterThan(s.has.Reach()): // The backlog has only the links that this run would have followed.
			unlisted = append(unlisted, run)
		}
	}
	return unlisted, false
}

// listedDepths lets a search pass over what the backlog has, so that one which an earlier run could not finish gets further.
func (s *sifter) listedDepths() map[backlogs.Key]uint32 {
	list, _ := s.readBacklog(s.locateBacklog())
	depths, watch := map[backlogs.Key]uint32{}, backlogs.WatchOf(&s.terms.Spec, s.terms.Scope)
	s.match(func(_ crawl.Matcher, proceed func() bool) {
		for e := range list.All() {
			if !proceed() {
				return
			} else if watch.Owns(e) && !watch.IsDoneWith(e) {
				depths[backlogs.KeyOf(e)] = e.Depth
			}
		}
	})
	return depths
}

// isNew is true only if a way is the first to its URL, or shorter than the earlier ones.
func (q *unlistedSearch) isNew(way crawl.Entry) bool {
	if depth, listed := q.known[backlogs.KeyOf(&backlogs.Entry{Url: way.URL, Path: way.Path})]; listed && depth <= way.Depth {
		return false
	}
	name := nameOf(way)
	if way.IsEmbed() {
		name += " embed"
	}
	if depth, met := q.met[name]; met && depth <= way.Depth {
		return false
	} else if len(q.met) == maxMet {
		clear(q.met)
	}
	q.met[name] = way.Depth
	return true
}

// retry adds what has gone wrong in a run. An error such as 404 gets only one more try, which only the latest run's have not had.
func (q *unlistedSearch) retry(run *earlierRun, isLatest bool) {
	for _, row := range run.Failed {
		e := index.Decode(row)
		if way := wayUnder(q.seed, &e); q.isNew(way) && (isLatest || e.NeedsRetry() || !e.IsError()) && q.bytes < maxFoundBytes {
			q.counting(func() { q.tryAgain(way, e.Charset, asBacklog) })
		}
	}
	q.result.SearchesOn = q.result.SearchesOn || q.bytes >= maxFoundBytes
}

// counting calls add, and counts the bytes of the leftovers that it adds.
func (q *unlistedSearch) counting(add func()) {
	before := len(q.result.Leftovers)
	add()
	for _, left := range q.result.Leftovers[before:] {
		q.bytes += len(left.Found.Links) + len(left.Page.Url) + leftoverBytes
	}
}

// searchPages adds the links of a cut run's pages that the collection lacks. Scripts are run again only for a recent run, since nothing shows here whether they have more to give.
func (q *unlistedSearch) searchPages(run *earlierRun, render bool) {
	for rows := range slices.Chunk(q.pagesOf(run), parallelRereads) {
		if q.bytes >= maxFoundBytes || q.ctx.Err() != nil {
			return
		}
		ways, found := make([]crawl.Entry, len(rows)), make([]*wire.Result, len(rows))
		q.inParallel(len(rows), func(i int) {
			e := index.Decode(rows[i])
			ways[i] = wayUnder(q.seed, &e)
			found[i] = q.search(run.Crawl, &e, ways[i])
		})
		for i, page := range found {
			way := ways[i]
			if page == nil || way.IsSeed() && page.Status/100 == 3 { // Where a seed led then must not widen the scope now.
				continue
			}
			all := crawl.Links(page.Links)
			if e := index.Decode(rows[i]); way.IsSeed() {
				all = q.withScriptsLinks(all, run.Crawl, &e, way)
			}
			links := all.Without(func(link crawl.Link) bool { return !q.isNew(way.Follow(link)) })
			left := &wire.Result{Links: asBacklog(links), Charset: page.Charset}
			if render && !way.IsSeed() && (page.NeedsBrowser || q.terms.Spec.Render == crawl.RenderAll) {
				left.Status, left.Scripts, left.NeedsBrowser, left.Names = page.Status, page.Scripts, page.NeedsBrowser, page.Names
			}
			q.counting(func() { q.addLeftover(way, left) })
		}
	}
}

// withScriptsLinks adds the links that a seed's scripts wrote in an earlier run, as far as they are in this run's scope.
func (q *unlistedSearch) withScriptsLinks(written crawl.Links, id string, e *index.Entry, seed crawl.Entry) crawl.Links {
	var text built.Text
	q.persist(func(ctx context.Context) (err error) {
		text, err = q.shared.cfg.Index.BuiltTexts(ctx, q.shared.cfg.Archives).Of(e.Place(id))
		return err
	})
	var links crawl.LinksBuilder
	for link := range written.Each() {
		links.AddLink(link)
	}
	q.match(func(m crawl.Matcher, proceed func() bool) {
		for url := range strings.FieldsSeq(text.Links) {
			if !proceed() {
				return
			} else if link, skip := q.terms.Scope.MatchingWith(m).Admit(seed, crawl.Link{URL: []byte(url), Hop: crawl.HopLink}); skip == "" {
				links.AddLink(link)
			}
		}
	})
	return links.Links()
}

// pagesOf returns the pages of a run whose links may lie within max_depth, the shallowest first.
func (q *unlistedSearch) pagesOf(run *earlierRun) []string {
	var byDepth [][]string
	for _, row := range run.Pages {
		e := index.Decode(row)
		depth, limit := int(crawl.DepthOf(e.Hops)), q.terms.Spec.Scope.MaxDepth
		if retried.MayHaveLinks(&e) && (limit == nil || depth < *limit || depth == *limit && (run.CutEmbeds || e.Status/100 == 3)) {
			byDepth = append(byDepth, make([][]string, max(0, depth+1-len(byDepth)))...)
			byDepth[depth] = append(byDepth[depth], row)
		}
	}
	return slices.Concat(byDepth...)
}
