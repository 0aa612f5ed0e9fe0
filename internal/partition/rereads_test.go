package partition

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// reread plays the worker that reads the archive. The site stands in for the saved responses.
func (b *bench) reread(job *Rereading) {
	defer job.End(b.now, nil)
	b.rereadJobs++
	archived := b.records()
	if len(job.Pages) == 0 {
		var pages []crawl.Entry
		for _, url := range slices.Sorted(maps.Keys(archived)) {
			pages = append(pages, crawl.Entry{URL: url})
		}
		job.Listed(b.now, pages, job.Until)
	}
	for i, page := range job.Pages {
		task := TaskOf(page)
		task.Robots = job.Terms.IsRobotsFile(page.URL)
		if seed, wrong := b.wentWrong[page.URL]; wrong && job.FetchAgain(i, seed) {
			continue
		}
		if task.Sitemaps = task.Robots && !page.IsEmbed(); archived[page.URL]+archived[page.URL+" redirects"] > 0 {
			b.readAgain++
			job.Read(i, b.site(task))
		}
	}
}

// inScope answers a task with those of the URLs that a worker would pass on.
func (b *bench) inScope(task *wire.Task, hop crawl.Hop, urls ...string) *wire.Result {
	var edges []edge
	for _, url := range urls {
		edges = append(edges, edge{url, hop})
	}
	return search(b.p.Terms(), EntryOf(task), edges)
}

type edge struct {
	to  string
	hop crawl.Hop
}

func search(terms *Terms, from crawl.Entry, edges []edge) *wire.Result {
	result := &wire.Result{Status: 200, Skips: map[string]int64{}}
	var links, tooDeep crawl.LinksBuilder
	for _, e := range edges {
		link, skip := terms.Scope.At(from).Admit(from, crawl.Link{URL: []byte(e.to), Hop: e.hop})
		if skip == "" {
			links.AddLink(link)
		} else if result.Skips[string(skip)]++; skip == crawl.SkipDepth || link.Unchecked {
			tooDeep.AddLink(link)
		}
	}
	result.Links, result.TooDeep = links.Links(), tooDeep.Links()
	return result
}

// A tangle is a web in which most URLs have several ways: links, frames, redirects, sitemaps, and links that only scripts add.
type tangle struct {
	text, scripts map[string][]edge
	seeds         []string
}

const tanglePages, tangleHosts = 150, 5

func tangleURL(n int) string { return fmt.Sprintf("http://h%d.test/?p=%d", n%tangleHosts, n) }

func newTangle(random *rand.Rand) tangle {
	g := tangle{map[string][]edge{}, map[string][]edge{}, []string{tangleURL(0), tangleURL(1), tangleURL(5)}}
	some := func(hop crawl.Hop) edge { return edge{tangleURL(random.IntN(tanglePages)), hop} }
	for n := range tanglePages {
		url := tangleURL(n)
		if n == 5 || n > 1 && random.IntN(8) == 0 {
			g.text[url] = []edge{some(crawl.HopRedirect)}
			continue
		}
		g.text[url] = []edge{some(crawl.HopLink), some(crawl.HopLink), some(crawl.HopLink)}
		if random.IntN(3) == 0 {
			g.text[url] = append(g.text[url], some(crawl.HopEmbed))
		}
		if random.IntN(3) == 0 {
			g.scripts[url] = []edge{some(crawl.HopLink)}
		}
	}
	for host := range tangleHosts {
		g.text[weburl.Origin(tangleURL(host))+robotsPath] = []edge{{tangleURL(tanglePages + host), crawl.HopLink}}
	}
	return g
}

// within returns the URLs that some way leads to. It tries every way, and knows nothing of ranks.
func (g tangle) within(seeds []string, maxDepth int) map[string]int {
	type way struct {
		url         string
		depth       int
		seed, embed bool
	}
	ways, hosts, urls := map[way]bool{}, map[string]bool{}, map[string]int{}
	for _, seed := range seeds {
		ways[way{url: seed, seed: true}] = true
	}
	for known := 0; known < len(ways)+len(hosts); {
		known = len(ways) + len(hosts)
		for w := range maps.Clone(ways) {
			urls[w.url] = 1
			edges := g.text[w.url]
			if w.seed {
				hosts[weburl.Host(w.url)] = true
			}
			if !w.embed {
				edges = slices.Concat(edges, g.scripts[w.url], g.text[weburl.Origin(w.url)+robotsPath])
			}
			for _, e := range edges {
				switch inScope := hosts[weburl.Host(e.to)]; {
				case e.hop == crawl.HopRedirect:
					ways[way{e.to, w.depth, w.seed, w.embed || !w.seed && !inScope}] = true
				case e.hop == crawl.HopEmbed:
					ways[way{url: e.to, depth: w.depth, embed: true}] = true
				case inScope && w.depth < maxDepth:
					ways[way{url: e.to, depth: w.depth + 1}] = true
				}
			}
		}
	}
	return urls
}

func (g tangle) bench(t *testing.T, configure func(*crawl.Spec)) *bench {
	b := newBench(t, func(s *crawl.Spec) {
		s.Seeds, s.Render = g.seeds, crawl.RenderAll
		s.Politeness.DelayMS, s.Politeness.Connections = 0, 4
		configure(s)
	})
	b.site = func(task *wire.Task) *wire.Result { return g.answer(b.p.Terms(), task) }
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		found := search(b.p.Terms(), rendering.Document(job.Page), g.scripts[job.Page.Url])
		return &wire.RenderReply{Page: job.Page, Links: found.Links, TooDeep: found.TooDeep, Skips: found.Skips}
	}
	return b
}

func (g tangle) answer(terms *Terms, task *wire.Task) *wire.Result {
	if task.Robots && !task.Sitemaps {
		return &wire.Result{}
	}
	result := search(terms, EntryOf(task), g.text[task.Url])
	if edges := g.text[task.Url]; len(edges) == 1 && edges[0].hop == crawl.HopRedirect {
		result.Status = 301
	}
	result.Scripts, result.LeadsNowhere = uint64(len(g.scripts[task.Url])), strings.HasSuffix(task.Url, ".png")
	return result
}

// crawlInAnyOrder delivers answers in a random order, some of them very late, and loses the holder now and then.
// Once some pages are saved, it calls change, unless that is nil.
func (g tangle) crawlInAnyOrder(b *bench, random *rand.Rand, change func()) {
	var answers []func()
	changeAt := 3 + random.Int64N(8)
	for step := 0; b.ending == nil; step++ {
		if step == 20_000 {
			b.t.Fatalf("the crawl does not end: %+v", b.p.frontier.Stats())
		}
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
		if change != nil && (b.p.counts.Saved >= changeAt || b.p.frontier.Stats().Exhausted) {
			change()
			change = nil
		}
		b.advance(100 * time.Millisecond)
		if v, terms, _ := b.p.Lend(b.now); v != nil {
			b.p.EndVisit(b.now, &wire.VisitEnd{Visit: v.Id, Tried: int32(len(v.Tasks)), LatencyNs: int64(time.Millisecond)})
			for _, task := range v.Tasks {
				result := g.answer(terms, task)
				result.Task = task.Id
				run := pack.Run{Records: []byte("\npage " + task.Url + "\n")}
				if result.Status == 301 && !task.Robots { // The partition holds it until its target has an outcome.
					result.Redirect, run = &wire.Redirect{Target: g.text[task.Url][0].to, Records: run.Records}, pack.Run{}
				}
				answers = append(answers, func() { b.p.Deliver(b.now, result, run, nil) })
			}
		}
		switch n := random.IntN(100); {
		case n == 0:
			b.takeOver()
			answers = nil
		case n < 25:
			b.commit()
		case n < 75 && len(answers) > 0:
			i := max(random.IntN(len(answers)), random.IntN(len(answers)))
			answers[i]()
			answers = slices.Delete(answers, i, i+1)
		}
	}
}

func (b *bench) wantExactly(want map[string]int) {
	b.t.Helper()
	got, position := b.archived(), b.head.Position
	if n := int64(len(want)); position.Saved != n || position.Discovered != n {
		b.t.Errorf("it has saved %d and discovered %d, want %d", position.Saved, position.Discovered, n)
	}
	for url := range maps.Keys(want) {
		got[url]--
	}
	if maps.DeleteFunc(got, func(_ string, n int) bool { return n == 0 }); len(got) > 0 {
		b.t.Errorf("these are saved so many times too often: %v", got)
	}
}

// overSeeds runs a test for each of some seeds, in a bubble.
func overSeeds(t *testing.T, test func(t *testing.T, seed uint64, random *rand.Rand)) {
	seeds := uint64(24)
	if long.Wanted() {
		seeds = 600
	}
	overSoManySeeds(t, seeds, test)
}

func overSoManySeeds(t *testing.T, seeds uint64, test func(t *testing.T, seed uint64, random *rand.Rand)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, seed, rand.New(rand.NewPCG(seed, 46))) })
		})
	}
}

func TestACrawlWithAMaxDepthSavesTheSameURLsInAnyOrderAndWhateverCrashes(t *testing.T) {
	readAgain := 0
	overSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		g, maxDepth := newTangle(rand.New(rand.NewPCG(seed/3, 0))), 2+int(seed/3%3) // Each web is crawled in three orders.
		b := g.bench(t, func(s *crawl.Spec) { s.Scope.MaxDepth = &maxDepth })
		if seed%3 == 0 {
			b.p.frontier.KeepScope() // It spills for that.
		}
		g.crawlInAnyOrder(b, random, nil)
		b.wantExactly(g.within(g.seeds, maxDepth))
		readAgain += b.readAgain
	})
	if readAgain == 0 {
		t.Error("no page was read again")
	}
}

// addPictures has each page that is no redirect link to a picture and embed one, mostly those of other pages too.
func (g tangle) addPictures(random *rand.Rand) {
	for _, url := range slices.Sorted(maps.Keys(g.text)) {
		for _, hop := range []crawl.Hop{crawl.HopLink, crawl.HopEmbed} {
			if g.text[url][0].hop != crawl.HopRedirect && !strings.HasSuffix(url, robotsPath) {
				g.text[url] = append(g.text[url], edge{fmt.Sprintf("http://h0.test/%d.png", random.IntN(30)), hop})
			}
		}
	}
}

func TestPicturesThatAreLinkedAndEmbeddedAreSavedOnceInAnyOrderAndWhateverCrashes(t *testing.T) {
	overSoManySeeds(t, 24, func(t *testing.T, seed uint64, random *rand.Rand) {
		g, maxDepth := newTangle(random), 2+int(seed%3)
		g.addPictures(random)
		b := g.bench(t, func(s *crawl.Spec) { s.Scope.MaxDepth = &maxDepth })
		g.crawlInAnyOrder(b, random, nil)
		b.wantExactly(g.within(g.seeds, maxDepth))
	})
}

// Each job reads the crawl's log from the store. With 10,000 crawls that was most of the store's requests.
func TestPicturesThatAreLinkedAndEmbeddedCostNoReadingOfTheArchive(t *testing.T) {
	overSoManySeeds(t, 8, func(t *testing.T, _ uint64, random *rand.Rand) {
		page := func(n int) string { return fmt.Sprint("http://h0.test/", n) }
		g := tangle{text: map[string][]edge{}, seeds: []string{page(0)}}
		for n := range 40 {
			g.text[page(n)] = []edge{{page(n + 1), crawl.HopLink}}
		}
		g.addPictures(random)
		b := g.bench(t, func(s *crawl.Spec) { s.Render, s.Scope.MaxDepth = crawl.RenderOff, new(100) })
		b.runToEnd()
		if b.wantExactly(g.within(g.seeds, 100)); b.rereadJobs > 0 {
			t.Errorf("the archive was opened %d times", b.rereadJobs)
		}
	})
}

func (b *bench) addSeeds(seeds ...string) {
	id := fmt.Sprint("list", len(b.lists))
	if _, err := seedlist.Write(b.t.Context(), b.store, id, strings.NewReader(strings.Join(seeds, "\n")), time.Second, nil); err != nil {
		b.t.Fatal(err)
	}
	b.lists = append(b.lists, &wire.SeedListRef{Id: id, First: int64(1000 * (len(b.lists) + 1)), Seeds: int64(len(seeds))})
}

func TestListedSeedsThatRedirectLeadToTheSameURLsInAnyOrderAndWhateverCrashes(t *testing.T) {
	overSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		g, maxDepth := newTangle(random), 2+int(seed%3)
		for _, n := range []int{10, 15} { // They share a host with the first seed.
			g.seeds, g.text[tangleURL(n)] = append(g.seeds, tangleURL(n)), []edge{{tangleURL(20 + random.IntN(100)), crawl.HopRedirect}}
			delete(g.scripts, tangleURL(n))
		}
		b := g.bench(t, func(s *crawl.Spec) { s.Seeds, s.Scope.MaxDepth = g.seeds[:1], &maxDepth })
		b.addSeeds(g.seeds[1:]...)
		b.takeOver()
		g.crawlInAnyOrder(b, random, nil)
		b.wantExactly(g.within(g.seeds, maxDepth))
	})
}

func TestAScopeThatWidensSavesWhatItWouldHaveFromTheStart(t *testing.T) {
	overSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		g := newTangle(random)
		b := g.bench(t, func(s *crawl.Spec) {
			s.Scope.MaxDepth = new(3)
			switch seed % 3 {
			case 0:
				s.Scope.MaxDepth = new(1)
			case 1:
				s.Scope.Exclude = []string{`\d[2-9]$`}
			default:
				s.Seeds = g.seeds[:1]
			}
		})
		g.crawlInAnyOrder(b, random, func() {
			b.spec.Scope.MaxDepth, b.spec.Scope.Exclude = new(3), nil
			if len(b.spec.Seeds) == 1 {
				b.addSeeds(g.seeds[1:]...)
			}
			b.change(func(*crawl.Spec) {})
		})
		b.wantExactly(g.within(g.seeds, 3))
	})
}

func TestAScopeThatWidensWithoutAHolderBringsLinksBack(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) {
		s.Seeds, s.Scope.MaxDepth = []string{"http://h0.test/0", "http://h0.test/late"}, new(0)
		s.Politeness.Robots = crawl.RobotsIgnore
	})
	b.site = func(task *wire.Task) *wire.Result {
		if task.Url == "http://h0.test/0" {
			return b.inScope(task, crawl.HopLink, "http://h0.test/1")
		} else if b.head.Token == 1 {
			return &wire.Result{Outcome: wire.Outcome_UNSENT}
		}
		return &wire.Result{Status: 200}
	}
	for b.head.Position.GetSaved() == 0 {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
	b.spec.Scope.MaxDepth = nil
	b.takeOver()
	if b.runToEnd(); b.archived()["http://h0.test/1"] != 1 || len(b.head.Position.Warnings) > 0 {
		t.Errorf("it saved %v, and warns %v", b.archived(), b.head.Position.Warnings)
	}
}

// Page 4 is too deep by its first way. Every page links home.
func TestADepthWarnsOnlyOfTheURLsThatItLeavesOut(t *testing.T) {
	for maxDepth, want := range map[int]string{1: "2 http://h0.test/", 2: "1 http://h0.test/5", 3: ""} {
		w := graphWeb(t, maxDepth, map[int][]int{0: {1, 2}, 1: {0, 4}, 2: {0, 3}, 3: {0, 4}, 4: {0, 5}, 5: {0}})
		w.status = func(url string, at time.Duration) int {
			return statusIf(strings.HasSuffix(url, "/1") && at < 20*time.Second, 429)
		}
		w.crawl(time.Hour)
		var got string
		for _, warning := range w.head.Position.Warnings {
			if warning.Code == string(crawl.WarnDepthLimit) {
				got = fmt.Sprint(warning.Count, " ", warning.Example)
			}
		}
		if !strings.HasPrefix(got, want) || want == "" && got != "" {
			t.Errorf("at max_depth %d it warns of %q, want %q", maxDepth, got, want)
		}
	}
}

func TestNoPageIsReadAgainForADepthThatIsNeverReached(t *testing.T) {
	w := graphWeb(t, 20, twoWays())
	w.status = func(url string, at time.Duration) int {
		return statusIf(strings.HasSuffix(url, "/1") && at < time.Minute, 429)
	}
	if w.crawl(time.Hour); w.p.frontier.Stats().Shallower == 0 || w.readAgain > 0 {
		t.Errorf("it has read %d pages again, and is at %+v", w.readAgain, w.p.frontier.Stats())
	}
}

func TestLinksThatALogOfFormat6HeldBackAreFollowed(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	held := func(url string) *wire.LogEntry {
		return &wire.LogEntry{Held: &wire.HeldLinks{Pages: []*wire.HeldPage{{Url: "http://h0.test/1", Path: "L", Depth: 1, Links: linking(crawl.HopLink, url).Links}}}}
	}
	b.p.carryover.restoreBacklog([]*wire.LogEntry{held("http://h0.test/replaced"), held("http://h0.test/held"), {}})
	b.runToEnd()
	b.wantExactly(map[string]int{"http://h0.test/0": 1, "http://h0.test/held": 1})
}

// Page 3 is saved at depth 2 before page 2 redirects to it, and only its second reading leads to page 4.
func TestASecondReadingOutlastsAnOutageOfTheStoreButDoesNotWaitForDamage(t *testing.T) {
	for failure, want := range map[error]int{storetest.ErrInjected: 5, pack.ErrDamaged: 4} {
		b := newBench(t, func(s *crawl.Spec) { s.Scope.MaxDepth = new(2) })
		links := map[string][]string{"http://h0.test/0": {"http://h0.test/1", "http://h0.test/2"}, "http://h0.test/1": {"http://h0.test/3"}, "http://h0.test/3": {"http://h0.test/4"}}
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url != "http://h0.test/2" {
				return b.inScope(task, crawl.HopLink, links[task.Url]...)
			} else if b.archived()["http://h0.test/3"] == 0 {
				return &wire.Result{Outcome: wire.Outcome_UNSENT}
			}
			return b.inScope(task, crawl.HopRedirect, "http://h0.test/3")
		}
		for end := b.now.Add(10 * time.Minute); b.ending == nil && b.now.Before(end); {
			b.now = b.now.Add(time.Second)
			if tick, _ := b.p.Tick(b.now); tick.Reread != nil {
				tick.Reread.End(b.now, failure)
			}
			b.advance(0)
			b.visit()
			b.commit()
		}
		if b.runToEnd(); len(b.archived()) != want {
			t.Errorf("after %q it has saved %v", failure, b.archived())
		}
	}
}

func TestAnAddedSeedIsFetchedAlthoughItHasFailedOrWasExcludedBefore(t *testing.T) {
	const failed, excluded, well = "http://h1.test/failed", "http://h1.test/excluded", "http://h1.test/well"
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(s *crawl.Spec) {
			s.Seeds, s.Scope.Exclude = append(s.Seeds, failed, excluded, well), []string{"excluded"}
		})
		b.wentWrong = map[string]int64{failed: 1}
		outcomes := map[string]wire.Outcome{failed: wire.Outcome_UNREADABLE, "http://h0.test/0": wire.Outcome_UNSENT}
		b.site = func(task *wire.Task) *wire.Result { return &wire.Result{Outcome: outcomes[task.Url]} }
		b.stepUntil(func() bool { return b.p.counts.Failed == 2 && b.p.counts.Saved == 1 })
		b.addSeeds(failed, excluded, well, failed)
		b.change(func(s *crawl.Spec) { s.Scope.Exclude = nil })
		clear(outcomes)
		b.stepUntil(b.hasEnded)
		want, got := map[string]int{"http://h0.test/0": 1, failed: 1, excluded: 1, well: 1}, b.head.Position
		if !maps.Equal(b.archived(), want) || got.Saved+got.Failed != got.Discovered {
			t.Errorf("it has saved %v: %v", b.archived(), got)
		}
	})
}

func TestWhatWasExcludedInTheQueueIsSavedOnceAfterALift(t *testing.T) {
	const excluded, moved = "http://h0.test/excluded", "http://h0.test/moved"
	for _, hop := range []crawl.Hop{crawl.HopLink, crawl.HopEmbed, crawl.HopRedirect} {
		for _, added := range []string{"never", "before", "at the lift", "after"} {
			synctest.Test(t, func(t *testing.T) {
				b, isQueued, isLifted := newBench(t, func(*crawl.Spec) {}), false, false
				b.site = func(task *wire.Task) *wire.Result {
					switch {
					case task.Url == excluded && !isLifted:
						isQueued = true
						return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, Details: task.Details}
					case task.Url == moved:
						return b.redirecting(task, excluded)
					case task.Path != "":
						return withStatus(200, tree(200, 1)(task))
					case hop == crawl.HopRedirect:
						return withStatus(200, linking(crawl.HopLink, moved, "http://h0.test/1"))
					}
					result := withStatus(200, linking(hop, excluded))
					result.Links = append(result.Links, linking(crawl.HopLink, "http://h0.test/1").Links...)
					return result
				}
				addIf := func(when string) {
					if when == added {
						b.addSeeds(excluded)
						b.change(func(*crawl.Spec) {})
					}
				}
				b.stepUntil(func() bool { return isQueued })
				b.change(func(s *crawl.Spec) { s.Scope.Exclude = []string{"excluded"} })
				b.stepUntil(func() bool { return b.head.Position.GetFailed() == 1 })
				addIf("before")
				b.stepUntil(func() bool { return b.head.Position.GetSaved() > 5 })
				isLifted = true
				b.change(func(s *crawl.Spec) { s.Scope.Exclude = nil })
				addIf("at the lift")
				b.takeOver()
				b.stepUntil(func() bool { return b.head.Position.GetSaved() > 15 })
				addIf("after")
				b.stepUntil(b.hasEnded)
				if end := b.head.Position; b.archived()[excluded] != 1 || len(b.warnings()) > 0 || end.Discovered != end.Saved+end.Failed {
					t.Errorf("by the hop %c, added %s, it is saved %d times: %v", hop, added, b.archived()[excluded], end)
				}
			})
		}
	}
}

func TestLiftingAnExclusionWarnsOfTheQueuedLinksThatAnEarlierFormatHasDropped(t *testing.T) {
	const excluded = "http://h0.test/excluded"
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(s *crawl.Spec) { s.Scope.Exclude = []string{"excluded"} })
		b.site = func(task *wire.Task) *wire.Result { return withStatus(200, tree(40, 1)(task)) }
		b.stepUntil(func() bool { return b.head.Position.GetSaved() > 0 })
		b.p.counts.Skips[string(crawl.FailExcluded)]++ // Nothing is set aside for it.
		b.change(func(s *crawl.Spec) { s.Scope.Exclude = nil })
		b.stepUntil(func() bool { return b.head.Position.GetSaved() > 5 })
		b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnStillExcluded: 1})
		b.addSeeds(excluded)
		b.change(func(*crawl.Spec) {})
		if b.stepUntil(b.hasEnded); b.archived()[excluded] != 1 {
			t.Errorf("the advice has led to %v", b.archived())
		}
	})
}

func TestAMaxDepthThatIsSetLaterCountsEachURLByItsShortestWay(t *testing.T) {
	overSeeds(t, func(t *testing.T, _ uint64, random *rand.Rand) {
		g := newTangle(random)
		b := g.bench(t, func(s *crawl.Spec) { s.Scope.MaxDepth = nil })
		g.crawlInAnyOrder(b, random, func() { b.change(func(s *crawl.Spec) { s.Scope.MaxDepth = new(4) }) })
		archived := b.archived()
		for url := range g.within(g.seeds, 4) {
			if archived[url] != 1 {
				t.Errorf("%s is saved %d times", url, archived[url])
			}
		}
	})
}

func TestADepthThatIsRaisedFromZeroTriesTheSitemapsOfSavedSeeds(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) {
		s.Seeds, s.Scope.MaxDepth, s.Scope.TrySitemap = []string{"http://h0.test/0", "http://h1.test/late"}, new(0), true
		s.Politeness.Robots = crawl.RobotsIgnore
	})
	b.site = func(task *wire.Task) *wire.Result {
		if task.Url == "http://h1.test/late" && *b.spec.Scope.MaxDepth == 0 {
			return &wire.Result{Outcome: wire.Outcome_UNSENT}
		}
		return &wire.Result{Status: 200}
	}
	for b.head.Position.GetSaved() == 0 {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
	b.change(func(s *crawl.Spec) { s.Scope.MaxDepth = new(5) })
	if b.runToEnd(); b.archived()["http://h0.test/sitemap.xml"] != 1 {
		t.Errorf("it saved %v", b.archived())
	}
}

func TestTheSitemapOfAPicturesHostIsReadAlthoughThePictureIsNotReadAgain(t *testing.T) {
	overSoManySeeds(t, 8, func(t *testing.T, _ uint64, random *rand.Rand) {
		const home, picture, gallery = "http://h0.test/", "http://img.h0.test/1.png", "http://img.h0.test/gallery"
		g := tangle{seeds: []string{home}, text: map[string][]edge{
			home: {{picture, crawl.HopEmbed}, {home + "next", crawl.HopLink}}, home + "next": {{picture, crawl.HopLink}},
			"http://img.h0.test" + robotsPath: {{gallery, crawl.HopLink}},
		}}
		b := g.bench(t, func(s *crawl.Spec) {
			s.Render, s.Scope.Kind, s.Scope.MaxDepth = crawl.RenderOff, crawl.ScopeDomain, new(5)
		})
		g.crawlInAnyOrder(b, random, nil)
		b.wantExactly(map[string]int{home: 1, home + "next": 1, picture: 1, gallery: 1})
	})
}

func TestAReadingThatAwaitsItsPageIsDueOnceThatIsSavedUnderAnotherKey(t *testing.T) {
	const home, frame = "http://h0.test/", "http://h0.test/frame"
	g := tangle{seeds: []string{home}, text: map[string][]edge{home: {{frame, crawl.HopEmbed}, {frame, crawl.HopLink}}}}
	b := g.bench(t, func(s *crawl.Spec) { s.Render = crawl.RenderOff })
	for b.p.counts.Saved == 0 {
		b.advance(100 * time.Millisecond)
		b.visit()
	}
	b.commit()
	if b.advance(time.Second); b.rereadJobs > 0 {
		t.Fatal("the archive was opened for a page that is pending")
	}
	b.p.intake.rereads.Settled(crawl.Entry{URL: frame, Details: crawl.Details("").With(crawl.PutOff, "1"), Path: string(crawl.HopEmbed)})
	if b.advance(time.Second); b.rereadJobs == 0 {
		t.Error("the reading waits for the crawl's end")
	}
}
