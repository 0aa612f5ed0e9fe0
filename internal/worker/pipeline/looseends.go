package pipeline

// A crawl with OnlyNew never walks through the pages that it skips. So at each seed it takes up the loose ends of the earlier runs.
//
// The links that a limit has left pending are found by reading the cut run's pages again. A run names those from which it has
// taken something in its needs. If it is cut too, the next one looks into them as well, and so on until one gets through.

import (
	"context"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/retried"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

const (
	// maxCutRuns bounds the runs whose pending links are handed on, so that the needs have room for embeds.
	maxCutRuns = 128
	// A seed takes up about maxPendingBytes of links, and leaves the rest to the next run. It remembers maxMet URLs, to look each up once.
	maxPendingBytes, maxMet = 4 << 20, 20_000
	leftoverBytes           = 128 // beside its URLs
	// A page's links are taken up linksAtOnce at a time, so that a long list need not be looked up to its end.
	linksAtOnce = 256
	// A run is not expected to fetch more than mostPerSecond of its backlog, nor pages of less than leastPageBytes.
	mostPerSecond, leastPageBytes = 100, 512
)

// An earlierRun is a crawl with its ends under one seed.
type earlierRun struct {
	*archive.LooseEnds
	archive.Ends
}

// A sequel takes up the loose ends under one seed.
type sequel struct {
	*sifter
	seed crawl.Entry
	runs map[string]*earlierRun // by id; nil if it cannot be read
	met  map[string]bool        // URLs that have been judged

	taken map[string]int64 // pending links, by origin
	bytes int              // of them all
}

// takeUpLooseEnds takes all of the seed's links, and its captures, the latest first.
func (s *sifter) takeUpLooseEnds(seed crawl.Entry, links crawl.Links, runs []collection.Capture) {
	q := &sequel{s, seed, map[string]*earlierRun{}, map[string]bool{}, map[string]int64{}, 0}
	opened := make([]*earlierRun, len(runs))
	s.inParallel(len(runs), func(i int) { opened[i] = q.open(runs[i].Crawl) })
	for i, run := range opened {
		if q.runs[runs[i].Crawl] = run; run != nil {
			s.mending(run.Crawl, run.Created, func() { q.retry(run, i == 0) })
			q.readListsAgain(run, links)
		}
	}
	q.carryOn(q.cutRuns(opened, runs), opened)
}

// enoughLinks is how many pending links of one origin will fill a run. The seed's own links wait while those are looked up.
// Each origin counts alone, since one may be dead, or beyond a limit.
func enoughLinks(limits crawl.Limits) int64 {
	enough := int64(maxPendingBytes)
	for _, pages := range []*int64{limits.MaxPages, limits.MaxPagesPerHost, limits.MaxPagesPerDomain} {
		if pages != nil {
			enough = min(enough, *pages)
		}
	}
	if limits.MaxSeconds != nil {
		enough = min(enough, *limits.MaxSeconds*mostPerSecond)
	}
	if limits.MaxBytes != nil {
		enough = min(enough, *limits.MaxBytes/leastPageBytes)
	}
	return enough + linksAtOnce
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

func (q *sequel) open(id string) (run *earlierRun) {
	x, source := q.shared.cfg.Index, q.shared.cfg.Archives(id)
	q.persist(func(ctx context.Context) error {
		loose, err := x.LooseEnds(ctx, id, source, q.pace)
		if err != nil {
			return err
		}
		ends, err := x.Under(ctx, loose, source, q.seed.URL, int64(q.seed.Seed))
		run = &earlierRun{loose, ends}
		return err
	})
	return run
}

// isNew is true only the first time that it is asked about a URL.
func (q *sequel) isNew(url string) bool {
	if q.met[url] {
		return false
	} else if len(q.met) == maxMet {
		clear(q.met)
	}
	q.met[url] = true
	return true
}

// retry adds what the site has not really served. Only the run that first asked for a URL counts, so that its tries end.
func (q *sequel) retry(run *earlierRun, isLatest bool) {
	var strays []string
	if len(run.Mended) > 0 {
		strays = run.Strays
	}
	for _, id := range slices.Backward(run.Mended) {
		if all := strays; len(all) > 0 {
			q.cpuSeat().Pay(time.Duration(len(all)) * lookupCost)
			q.persist(func(ctx context.Context) (err error) {
				strays, err = q.shared.cfg.Index.Untried(ctx, q.shared.cfg.Archives(id), all)
				return err
			})
		}
	}
	for _, row := range slices.Concat(run.Detours, strays) {
		e := index.Decode(row)
		if worth := e.Worth(); (worth != index.Missing || isLatest) && (worth != index.Diverted || !q.leadsToAFile(run, &e)) {
			q.tryAgain(wayUnder(q.seed, &e), e.Charset, asBacklog)
		}
	}
}

// leadsToAFile tells the redirect to a download from one to a page, which may be any notice.
func (q *sequel) leadsToAFile(run *earlierRun, redirect *index.Entry) bool {
	way := wayUnder(q.seed, redirect)
	for target := range crawl.Links(q.search(run.Crawl, redirect, way).GetLinks()).Each() {
		c := q.latest(nameOf(way.Follow(target)), time.Time{})
		return c.Crawl != "" && c.Worth() == index.Whole && !c.IsHTML()
	}
	return false
}

func (q *sequel) latest(name string, since time.Time) (c collection.Capture) {
	q.persist(func(ctx context.Context) (err error) {
		c, err = q.has.Latest(ctx, name, since)
		return err
	})
	return c
}

// readListsAgain adds the feeds and sitemaps of skipped pages. They would pile up, so it lets go of one that lists
// only its own page, as that of an article's comments does, and of one to whose page the seed has ceased to link.
func (q *sequel) readListsAgain(run *earlierRun, ofSeed crawl.Links) {
	if len(run.Lists) == 0 {
		return
	}
	linked := map[string]bool{}
	for link := range ofSeed.Each() {
		linked[string(link.URL)] = true
	}
	for _, row := range run.Lists {
		e := index.Decode(row)
		if !q.isNew(e.URL) || linked[e.URL] || strings.TrimLeft(e.Hops, "R") == "LL" && !linked[e.Via] {
			continue
		}
		way := wayUnder(q.seed, &e)
		listed := crawl.Links(q.search(run.Crawl, &e, way).GetLinks())
		hasIcon := false
		others := listed.Without(func(link crawl.Link) bool {
			if link.Hop != crawl.HopLink || isAround(&e, string(link.URL)) {
				return true
			}
			isIcon := !hasIcon && namesPicture.Match(link.URL) // One picture is no news.
			hasIcon = hasIcon || isIcon
			return isIcon
		})
		if len(listed) == 0 || len(others) > 0 {
			q.tryAgain(way, "", asNews)
		}
	}
}

// isAround reports whether a feed's link leads only to itself, to the page that names it, to that page's comments, or up towards the home page.
func isAround(feed *index.Entry, url string) bool {
	rest, isBelow := strings.CutPrefix(url, feed.Via)
	return url == feed.URL || url == feed.Via || strings.HasPrefix(feed.Via, strings.TrimSuffix(url, "/")+"/") ||
		isBelow && namesComments.MatchString(rest)
}

var (
	namesComments = regexp.MustCompile(`(?i)comments?([^a-z]|$)`)
	namesPicture  = regexp.MustCompile(`(?i)^[^?]*\.(png|jpe?g|gif|webp|avif|svg|ico|bmp)($|\?)`)
)

// cutRuns returns the runs that may still have pending links, the latest first. That finishes one run before
// the next, while the oldest first would add a cut run to the backlog with every run.
// A cancelled run counts, since its counts lack the backlog that it had yet to queue.
func (q *sequel) cutRuns(latestFirst []*earlierRun, seeds []collection.Capture) (cut []*earlierRun) {
	var ids []string
	for i, run := range latestFirst {
		if run == nil {
			continue
		} else if run.Cut || !seeds[i].Finished {
			ids = append(append(ids, run.Crawl), run.Mended...)
		}
		if run.Precedes(q.has.Reach()) {
			break
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if _, opened := q.runs[id]; !opened {
			q.runs[id] = q.open(id)
		}
		if run := q.runs[id]; run != nil && len(run.Pages) > 0 {
			cut = append(cut, run)
		}
	}
	slices.Reverse(cut)
	return cut[:min(len(cut), maxCutRuns)]
}

// carryOn adds the pending links of some runs. It leaves half of the crawl's time for fetching them.
// Scripts are run again only for the recent runs, since nothing shows here whether they have more to give.
func (q *sequel) carryOn(cut, recent []*earlierRun) {
	began := time.Now()
	isSpent := func() bool {
		limit := q.terms.Spec.Limits.MaxSeconds
		return q.bytes >= maxPendingBytes || limit != nil && time.Since(began).Seconds() > float64(*limit)/2 || q.ctx.Err() != nil
	}
	for _, run := range cut {
		clear(q.met) // It may have a shorter way.
		pages, unfinished := q.pagesOf(run), 0
		q.mending(run.Crawl, run.Created, func() {
			for len(pages) > 0 && !isSpent() {
				n := min(len(pages), parallelRereads)
				unfinished, pages = unfinished+q.follow(run, pages[:n], slices.Contains(recent, run)), pages[n:]
			}
		})
		if unfinished += len(pages); unfinished > 0 {
			q.noteMended(run.Crawl)
			q.skip(crawl.SkipBacklog, int64(unfinished))
		}
	}
}

// pagesOf returns the shallowest first. Those of one depth are shuffled, so that runs which read only some read different ones.
func (q *sequel) pagesOf(run *earlierRun) []string {
	var byDepth [][]string
	for _, row := range run.Pages {
		e := index.Decode(row)
		depth, limit := strings.Count(e.Hops, string(crawl.HopLink)), q.terms.Spec.Scope.MaxDepth
		if retried.MayHaveLinks(&e) && (limit == nil || depth < *limit || depth == *limit && (run.CutEmbeds || e.Status/100 == 3)) {
			byDepth = append(byDepth, make([][]string, max(0, depth+1-len(byDepth)))...)
			byDepth[depth] = append(byDepth[depth], row)
		}
	}
	var seed [32]byte
	copy(seed[:], q.opts.Crawl)
	dice := rand.New(rand.NewChaCha8(seed))
	for _, rows := range byDepth {
		dice.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	}
	return slices.Concat(byDepth...)
}

// follow adds the pending links of some of a run's pages, and returns how many of those may have more.
func (q *sequel) follow(run *earlierRun, pages []string, render bool) (unfinished int) {
	ways, found := make([]crawl.Entry, len(pages)), make([]*wire.Result, len(pages))
	q.inParallel(len(pages), func(i int) {
		e := index.Decode(pages[i])
		ways[i] = wayUnder(q.seed, &e)
		found[i] = q.search(run.Crawl, &e, ways[i])
	})
	for i, page := range found {
		if page == nil || ways[i].IsSeed() && page.Status/100 == 3 { // Where a seed led then must not widen the scope now.
			continue
		}
		if render && !ways[i].IsSeed() && (page.NeedsBrowser || q.terms.Spec.Render == crawl.RenderAll) {
			q.addLeftover(ways[i], &wire.Result{Charset: page.Charset, Status: page.Status, Scripts: page.Scripts, NeedsBrowser: page.NeedsBrowser, Names: page.Names})
		}
		if !q.addPending(run, ways[i], page) {
			unfinished++
		}
	}
	return unfinished
}

// addPending adds those of one page, and reports whether it has looked at all its links.
func (q *sequel) addPending(run *earlierRun, way crawl.Entry, page *wire.Result) (all bool) {
	all, enough := true, enoughLinks(q.terms.Spec.Limits)
	for _, some := range inPieces(page.Links) {
		some = some.Without(func(link crawl.Link) bool {
			isSurplus := link.Hop == crawl.HopLink && q.taken[weburl.Origin(string(link.URL))] >= enough
			all = all && !isSurplus
			return isSurplus
		})
		left := &wire.Result{Links: asBacklog(q.pending(run, way.InCharset(page.Charset), some)), Charset: page.Charset}
		if q.addLeftover(way, left); len(left.Links) > 0 {
			q.bytes += len(left.Links) + len(way.URL) + len(way.Via) + leftoverBytes
		}
		for link := range crawl.Links(left.Links).Each() {
			if link.Hop == crawl.HopLink && !link.Unchecked { // That one may be out of scope.
				q.taken[weburl.Origin(string(link.URL))]++
			}
		}
	}
	return all
}

func inPieces(all crawl.Links) (pieces []crawl.Links) {
	piece, n := new(crawl.LinksBuilder), 0
	for link := range all.Each() {
		if n > 0 && n%linksAtOnce == 0 {
			pieces, piece = append(pieces, piece.Links()), new(crawl.LinksBuilder)
		}
		piece.AddLink(link)
		n++
	}
	return append(pieces, piece.Links())
}

// pending returns the links for which nobody has asked since a run began. Those that went wrong have their own tries.
func (q *sequel) pending(run *earlierRun, page crawl.Entry, links crawl.Links) crawl.Links {
	defer q.memory.Charge(memory.Records, int64(3*len(links))).Release()
	var names []string
	links = links.Without(func(link crawl.Link) bool {
		name := nameOf(page.Follow(link))
		if !q.isNew(name) {
			return true
		} else if q.wasGivenUp(name) {
			q.taken[weburl.Origin(string(link.URL))]-- // Older failures look pending again, and must not come to be all that is found.
			return true
		}
		names = append(names, name)
		return false
	})
	q.cpuSeat().Pay(time.Duration(len(names)) * lookupCost)
	asked := make([]bool, len(names))
	q.inParallel(len(names), func(i int) { asked[i] = q.latest(names[i], run.Created).Crawl != "" })
	i := -1
	return links.Without(func(crawl.Link) bool { i++; return asked[i] })
}

func (q *sequel) wasGivenUp(url string) bool {
	for _, run := range q.runs {
		if run != nil && run.HasGivenUp(url) {
			return true
		}
	}
	return false
}
