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
	"github.com/harborlight/fairshare/internal/crawl/expiry"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

// A mesh is a web of domains that link to, embed and redirect to each other. Only some are seeds, and some seeds have moved.
// Pages have scripts, which load files from third parties one after another. Some pages send new visitors through another domain.
type mesh struct {
	seeds     []string
	text      map[string][]edge
	scripts   map[string][]edge   // links that a page's scripts add, once they have all their files
	files     map[string][]string // those files
	redirects map[string]int32    // their statuses
	cookies   map[string]string   // that some of those set, so that they seem to be checks
	guarded   map[string]bool
}

const meshDomains, meshPages, meshSignIn, meshDead = 14, 140, "http://sign-in.test/", "dead.test"

func meshURL(n int) string { return fmt.Sprintf("http://d%d.test/?p=%d", n%meshDomains, n) }

func newMesh(random *rand.Rand) *mesh {
	m := &mesh{text: map[string][]edge{}, scripts: map[string][]edge{}, files: map[string][]string{}, redirects: map[string]int32{}, cookies: map[string]string{}, guarded: map[string]bool{}}
	page := func(hop crawl.Hop) edge { return edge{meshURL(random.IntN(meshPages)), hop} }
	file := func(kind string) string {
		return fmt.Sprintf("http://cdn%d.test/%d.%s", random.IntN(5), random.IntN(12), kind)
	}
	redirect := func(from, to string) {
		m.text[from], m.redirects[from] = []edge{{to, crawl.HopRedirect}}, int32(301+random.IntN(2))
		if random.IntN(2) == 0 {
			m.cookies[from] = "route=a; Path=/; Max-Age=60"
		}
	}
	for n := range meshPages {
		url := meshURL(n)
		if n < meshDomains-5 {
			m.seeds = append(m.seeds, url)
		}
		if n > 1 && n < meshPages-1 && random.IntN(7) == 0 { // Chains lead on, so none is a circle.
			redirect(url, meshURL(n+1+random.IntN(meshPages-n-1)))
			continue
		}
		m.text[url] = []edge{page(crawl.HopLink), page(crawl.HopLink), page(crawl.HopLink), {file("png"), crawl.HopEmbed}}
		switch random.IntN(12) {
		case 0:
			m.text[url] = append(m.text[url], page(crawl.HopEmbed))
		case 1:
			if n < meshDomains-5 { // An embedded page's files would depend on the way to it.
				m.text[url] = append(m.text[url], edge{file("pdf"), crawl.HopLink})
			}
		case 2:
			m.text[url] = append(m.text[url], edge{fmt.Sprint("http://", meshDead, "/", random.IntN(3), ".png"), crawl.HopEmbed})
		case 3, 4, 5:
			m.files[url], m.scripts[url] = []string{file("js"), file("json")}, []edge{page(crawl.HopLink)}
		case 6:
			guarded := fmt.Sprintf("http://d%d.test/members?p=%d", n%meshDomains, n)
			m.text[url], m.text[guarded], m.guarded[guarded] = append(m.text[url], edge{guarded, crawl.HopLink}), []edge{page(crawl.HopLink)}, true
		}
	}
	for range 8 {
		redirect(file("png"), file("webp"))
	}
	for domain := range meshDomains {
		m.text[weburl.Origin(meshURL(domain))+robotsPath] = []edge{{meshURL(meshPages + domain + random.IntN(2)), crawl.HopLink}}
	}
	return m
}

func (m *mesh) isTarget(url string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(m.redirects)), func(from string) bool { return m.text[from][0].to == url })
}

// redirectIn is bench.redirecting under a crawl's scope.
func redirectIn(b *bench, terms *Terms, task *wire.Task, status int32, to string, set ...string) *wire.Result {
	result := search(terms, EntryOf(task), []edge{{to, crawl.HopRedirect}})
	result.Status, result.Redirect = status, &wire.Redirect{Target: to, Records: []byte("\npage " + task.Url + " redirects\n")}
	return b.setting(task, result, set...)
}

// answer returns nil if the host is dead.
func (m *mesh) answer(b *bench, terms *Terms, task *wire.Task) *wire.Result {
	switch where, page, _ := strings.Cut(task.Url, "?back="); {
	case weburl.Host(task.Url) == meshDead:
		return nil
	case task.Url == "http://cdn0.test"+robotsPath:
		return &wire.Result{Status: 301, RobotsRedirect: "http://rules.test" + robotsPath}
	case task.Url == "http://rules.test"+robotsPath:
		return &wire.Result{Status: 200, RobotsRules: robots.DenyAll().Encode()}
	case task.Robots && !task.Sitemaps:
		return &wire.Result{}
	case m.guarded[task.Url] && cookieOf(task, "seen") == "":
		return redirectIn(b, terms, task, 302, meshSignIn+"?back="+task.Url)
	case where == meshSignIn:
		return redirectIn(b, terms, task, 302, weburl.Origin(page)+"/welcome?back="+page)
	case page != "":
		return redirectIn(b, terms, task, 302, page, "seen=1; Path=/; Max-Age=3600")
	case m.redirects[task.Url] != 0:
		return redirectIn(b, terms, task, m.redirects[task.Url], m.text[task.Url][0].to, m.cookies[task.Url])
	}
	result := search(terms, EntryOf(task), m.text[task.Url])
	result.Scripts = uint64(len(m.scripts[task.Url]))
	return result
}

// render goes on without a file only if the job does not await it.
func (m *mesh) render(terms *Terms, job *wire.RenderJob, archived map[string]int) *wire.RenderReply {
	page, from := job.Page, rendering.Document(job.Page)
	lacks := func(url string) bool { return archived[url] == 0 && weburl.Host(url) != "cdn0.test" } // That has records of its refusals.
	if archived[from.URL] == 0 {
		panic(page.Url + " is rendered before the archive has it")
	}
	if slices.ContainsFunc(job.Awaited, lacks) {
		return &wire.RenderReply{Page: page, Missing: 1}
	}
	missed := page.Missed
	page.Steps, page.Missed = page.Steps+1, nil
	for _, url := range m.files[page.Url] {
		if lacks(url) && slices.Contains(missed, url) {
			return &wire.RenderReply{Page: page, Incomplete: true}
		} else if lacks(url) {
			page.Missed = []string{url}
			return &wire.RenderReply{Page: page, Missing: 1, Links: search(terms, from, []edge{{url, crawl.HopEmbed}}).Links}
		}
	}
	found := search(terms, from, m.scripts[page.Url])
	return &wire.RenderReply{Page: page, Links: found.Links, TooDeep: found.TooDeep, Skips: found.Skips}
}

func (m *mesh) bench(t *testing.T, random *rand.Rand, parts int, configure func(*crawl.Spec)) *dividedBench {
	d := newDividedBench(t, random, parts, func(s *crawl.Spec) {
		s.Seeds, s.Render, s.Politeness.DelayMS = m.seeds, crawl.RenderAll, 0
		configure(s)
	})
	d.site, d.renderer, d.crashes = m.answer, m.render, parts > 0 && random.IntN(3) > 0
	return d
}

func (d *dividedBench) wantTheSameAs(whole *dividedBench) {
	d.t.Helper()
	differs := d.archived()
	for url, n := range whole.archived() {
		differs[url] -= n
	}
	if maps.DeleteFunc(differs, func(_ string, n int) bool { return n == 0 }); len(differs) > 0 {
		d.t.Errorf("these are saved so many times too often: %v", differs)
	}
	got, want := d.head.Position, whole.head.Position
	if got.Saved != want.Saved || got.Failed != want.Failed || got.Discovered != want.Discovered || d.ending.Reason != whole.ending.Reason {
		d.t.Errorf("it has saved %d, failed %d and discovered %d, want %d, %d and %d", got.Saved, got.Failed, got.Discovered, want.Saved, want.Failed, want.Discovered)
	}
	warned, wanted := d.warnings(), whole.warnings()
	for _, counts := range []map[string]int64{warned, wanted} {
		if n := counts[string(crawl.WarnDepthLimit)]; n > 0 { // A crawl with a list also counts links to files that lie outside its scope.
			counts[string(crawl.WarnDepthLimit)] = 1
		}
	}
	if !maps.Equal(warned, wanted) {
		d.t.Errorf("it warns %v, want %v", warned, wanted)
	}
}

func TestADividedCrawlSavesWhatAnUndividedOneSaves(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		m := newMesh(random)
		run := func(parts int) *dividedBench {
			d := m.bench(t, random, parts, func(s *crawl.Spec) {
				if seed%2 == 1 {
					s.Scope.MaxDepth = new(2)
				}
			})
			if seed/2%2 == 1 {
				d.spec.Seeds = m.seeds[:1]
				d.addSeeds(m.seeds[1:]...)
			}
			d.start()
			d.run(nil)
			return d
		}
		whole := run(0)
		if n := len(whole.archived()); n < 30 {
			t.Fatalf("the web has only %d URLs in reach", n)
		}
		run(1 + int(seed%5)).wantTheSameAs(whole)
	})
}

func TestACrawlThatSplitsWhileItRunsSavesWhatAnUndividedOneSaves(t *testing.T) {
	splits := 0
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		m := newMesh(random)
		clear(m.guarded) // A check of cookies that a split interrupts may be saved, as after a crash.
		run := func(parts, splits int) *dividedBench {
			d := m.bench(t, random, parts, func(s *crawl.Spec) {
				if s.Politeness.DelayMS = 300; seed%2 == 1 {
					s.Scope.MaxDepth = new(2)
				}
			})
			if seed/2%2 == 1 {
				d.spec.Seeds = m.seeds[:1]
				d.addSeeds(m.seeds[1:]...)
			}
			if d.splits = splits; splits > 0 && seed/4%2 == 1 {
				d.memoryBytes = 96 << 10 // so that the frontier lies in its trees
			}
			d.start()
			d.run(nil)
			return d
		}
		d := run(int(seed%3), 5)
		d.wantTheSameAs(run(0, 0))
		splits += len(d.parts) - max(int(seed%3), 1)
	})
	if splits < 12 {
		t.Errorf("there were only %d splits", splits)
	}
}

func TestADividedCrawlWhoseScopeWidensSavesWhatItWouldHaveFromTheStart(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		m := newMesh(random)
		whole := m.bench(t, random, 0, func(s *crawl.Spec) { s.Scope.MaxDepth = new(3) })
		whole.start()
		whole.run(nil)
		d := m.bench(t, random, 2+int(seed%4), func(s *crawl.Spec) {
			switch s.Scope.MaxDepth = new(3); seed % 3 {
			case 0:
				s.Scope.MaxDepth = new(1)
			case 1:
				for n := 20; n < meshPages; n += 2 {
					if !m.isTarget(meshURL(n)) { // Or a seed that leads there would be warned of.
						s.Scope.Exclude = append(s.Scope.Exclude, fmt.Sprintf(`/\?p=%d$`, n))
					}
				}
			default:
				s.Seeds = m.seeds[:2]
			}
		})
		d.start()
		changeAt := 1 + random.Int64N(2)
		d.run(func() bool {
			return slices.ContainsFunc(d.parts, func(b *partBench) bool { return b.p.counts.Saved >= changeAt })
		})
		if d.spec.Scope.MaxDepth, d.spec.Scope.Exclude = new(3), nil; len(d.spec.Seeds) == 2 {
			d.addSeeds(m.seeds[2:]...)
		}
		d.change()
		d.run(nil)
		d.wantTheSameAs(whole)
	})
}

// album is an endless web. Each page links to two more on other domains, and embeds pictures of its own at third parties.
func album(pictures int) func(*bench, *Terms, *wire.Task) *wire.Result {
	return func(_ *bench, terms *Terms, task *wire.Task) *wire.Result {
		var domain, n int
		if _, err := fmt.Sscanf(task.Url, "http://d%d.test/?p=%d", &domain, &n); err != nil {
			return &wire.Result{Status: 200}
		}
		edges := []edge{{meshURL(2*n + meshDomains), crawl.HopLink}, {meshURL(2*n + meshDomains + 1), crawl.HopLink}}
		for i := range pictures {
			edges = append(edges, edge{fmt.Sprintf("http://cdn%d.test/%d-%d.png", (n+i)%3, n, i), crawl.HopEmbed})
		}
		return search(terms, EntryOf(task), edges)
	}
}

func newAlbum(t *testing.T, random *rand.Rand, parts int, limit func(*crawl.Limits)) *dividedBench {
	d := newDividedBench(t, random, parts, func(s *crawl.Spec) {
		s.Seeds, s.Politeness.DelayMS = nil, 0
		for n := range meshDomains {
			s.Seeds = append(s.Seeds, meshURL(n))
		}
		limit(&s.Limits)
	})
	d.site, d.crashes = album(3), random.IntN(2) == 0
	d.start()
	return d
}

func TestADividedCrawlSavesExactlyMaxPagesAndLeavesRoomForEmbeds(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		limit, parts := 1+random.Int64N(600), 1+int(seed%5)
		d := newAlbum(t, random, parts, func(l *crawl.Limits) { l.MaxPages = &limit })
		if seed%4 == 3 {
			d.splits = 2
		}
		d.run(nil)
		archived, parts := d.archived(), len(d.parts)
		if end := d.head.Position; end.Saved != limit || len(archived) != int(limit) || d.ending.Reason != crawl.ReasonMaxPages {
			t.Errorf("it saved %d URLs and counted %d of %d, and ended for the reason %q", len(archived), end.Saved, limit, d.ending.Reason)
		}
		var pages int64
		for url := range archived {
			if strings.Contains(url, "?p=") {
				pages++
			}
		}
		lacking := 3*pages - (limit - pages)
		if warned := d.warnings()[string(crawl.WarnEmbedsLeft)]; warned != lacking {
			t.Errorf("%d embeds are lacking, and it warns of %d", lacking, warned)
		}
		// Each part may begin a few pages before it hears of the others' last ones. Seeds are fetched before any embed is known.
		if most := max(3+24*int64(parts-1), 4*meshDomains-limit); lacking > most {
			t.Errorf("%d pages of %d parts lack %d embeds", pages, parts, lacking)
		}
	})
}

func TestADividedCrawlStopsItsLinksAtItsOtherLimits(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		const maxBytes, maxSeconds, maxFrontier = 20_000, 8, 300
		reason := []string{string(crawl.StopBytes), string(crawl.StopSeconds), crawl.ReasonMaxFrontier}[seed%3]
		d := newAlbum(t, random, 2+int(seed%4), func(l *crawl.Limits) {
			*[]**int64{&l.MaxBytes, &l.MaxSeconds, &l.MaxFrontier}[seed%3] = new([]int64{maxBytes, maxSeconds, maxFrontier}[seed%3])
		})
		pictures := int64(seed / 3 % 2 * 3)
		if d.site = album(int(pictures)); seed%3 == 0 {
			d.spec.Politeness.DelayMS = 1000 // The bench fetches a whole visit at once, so those must be short.
			d.change()
		}
		d.run(nil)
		end, pages := d.head.Position, int64(0)
		for url := range d.archived() {
			if strings.Contains(url, "?p=") {
				pages++
			}
		}
		switch pending := end.Discovered - end.Saved; {
		case d.ending.Reason != reason:
			t.Errorf("it ended for the reason %q, want %q", d.ending.Reason, reason)
		case reason == crawl.ReasonMaxFrontier:
			if pending <= maxFrontier || pending > maxFrontier*3/2 {
				t.Errorf("it paused with %d URLs pending", pending)
			}
			if named := meshDomains + (2+pictures)*pages; end.Discovered != named {
				t.Errorf("it paused with %d URLs discovered, and its pages name %d", end.Discovered, named)
			}
		case end.Saved != (1+pictures)*pages || end.Skips[reason] != pending || d.warnings()[string(crawl.WarnCrawlLimit)] != pending:
			t.Errorf("it saved %d pages, and ended at %v", pages, end)
		case reason == string(crawl.StopBytes) && (end.ArchiveBytes < maxBytes || pictures == 0 && end.ArchiveBytes > maxBytes*11/10):
			t.Errorf("it saved %d bytes", end.ArchiveBytes)
		}
	})
}

// sites is a web in which only the seeds have links.
func sites(links func(seed string) []edge) func(*bench, *Terms, *wire.Task) *wire.Result {
	return func(_ *bench, terms *Terms, task *wire.Task) *wire.Result {
		if task.Robots || task.Path != "" {
			return &wire.Result{Status: 200}
		}
		return search(terms, EntryOf(task), links(task.Url))
	}
}

func TestASeedOfADividedCrawlLeadsNowhereIfEveryPartRefusesItsLinks(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		d := newDividedBench(t, random, 4, func(s *crawl.Spec) { s.Seeds = numbered("http://s%d.test/", 20) })
		d.addSeeds("http://listed.test/")
		site := sites(func(seed string) (links []edge) {
			if seed == "http://listed.test/" {
				return nil
			}
			for _, url := range numbered("http://outside%d.test/", 5) {
				links = append(links, edge{url, crawl.HopLink})
			}
			if !strings.HasSuffix(seed, "7.test/") {
				links = slices.Insert(links, random.IntN(6), edge{"http://listed.test/story", crawl.HopLink})
			}
			return links
		})
		d.site = func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
			result := site(b, terms, task)
			result.Links = crawl.Links(result.Links).AsOnlyWaysOut(task.Url)
			return result
		}
		d.start()
		if d.run(nil); d.warnings()[string(crawl.WarnSeedLeadsNowhere)] != 2 {
			t.Errorf("it warns %v", d.head.Position.Warnings)
		}
	})
}

func TestADividedCrawlSavesExactlyMaxLinkedFiles(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		const seeds, limit, parts = 10, 100, 4
		d := newDividedBench(t, random, parts, func(s *crawl.Spec) {
			s.Seeds, s.Limits.MaxLinkedFiles, s.Politeness.DelayMS = numbered("http://s%d.test/", seeds), new(int64(limit)), 0
		})
		d.site = sites(func(seed string) (links []edge) {
			for n := range 50 {
				links = append(links, edge{fmt.Sprintf("http://files%d.test/%s/%d.pdf", n%16, weburl.Host(seed), n), crawl.HopLink})
			}
			return links
		})
		d.start()
		d.run(nil)
		if files := d.head.Position.Saved - seeds; files != limit || d.warnings()[string(crawl.WarnFilesLimit)] != 50*seeds-files {
			t.Errorf("it has saved %d files, and warns %v", files, d.warnings())
		}
	})
}

func TestLinksThatExpireAreFetchedInTimeByAnotherPart(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		const records, files = 20, 8
		time.Sleep(20 * 365 * 24 * time.Hour) // A bubble begins in 2000, which is too early to look like an expiry.
		d := newDividedBench(t, random, 4, func(s *crawl.Spec) {
			s.Seeds, s.Politeness.EmbedDelayMS = []string{homePage}, new(int64(1000))
		})
		late := 0
		d.site = func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
			var links []edge
			switch end, expires := expiry.Of([]byte(task.Url)); {
			case expires && b.now.After(end):
				late++
			case expires, task.Robots:
			case task.Path == "":
				for _, url := range numbered("http://h0.test/record/%d", records) {
					links = append(links, edge{url, crawl.HopLink})
				}
			default:
				for _, url := range numbered("http://bucket.test"+weburl.RequestURI(task.Url)+"-%d.pdf", files) {
					links = append(links, edge{fmt.Sprint(url, "?Expires=", b.now.Unix()+40), crawl.HopLink})
				}
			}
			return search(terms, EntryOf(task), links)
		}
		d.start()
		if d.run(nil); late > 0 || d.head.Position.Saved != 1+records*(1+files) {
			t.Errorf("%d URLs are saved, and %d were asked for too late", d.head.Position.Saved, late)
		}
	})
}

// elsewhereThan returns a host that lies in another part than a URL.
func (d *dividedBench) elsewhereThan(url string) string {
	i := slices.IndexFunc(d.parts, func(b *partBench) bool { return b.p.post.Has(url) })
	hosts := numbered("other%d.test", 100)
	return hosts[slices.IndexFunc(hosts, func(host string) bool { return !d.parts[i].p.post.Has("http://" + host + "/") })]
}

func TestConsentThatABrowserGivesAtAnotherPartsDomainReachesTheSite(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		const article = "http://h0.test/article"
		d := newDividedBench(t, random, 2, func(s *crawl.Spec) { s.Seeds, s.Render = []string{homePage}, crawl.RenderAll })
		d.start()
		notice := "http://" + d.elsewhereThan(homePage) + "/"
		d.site, d.crashes = func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
			switch {
			case task.Url == homePage:
				return redirectIn(b, terms, task, 302, notice)
			case task.Url == notice:
				return &wire.Result{Status: 200, Scripts: 1}
			case task.Url == article && cookieOf(task, "agreed") == "":
				t.Error("the article is asked for without consent")
			}
			return &wire.Result{Status: 200}
		}, true
		d.renderer = func(terms *Terms, job *wire.RenderJob, _ map[string]int) *wire.RenderReply {
			links := search(terms, rendering.Document(job.Page), []edge{{article, crawl.HopLink}}).Links
			return &wire.RenderReply{Page: job.Page, Links: links, Consent: cookies.Parse(time.Now(), homePage, slices.Values([]string{"agreed=yes; Path=/"}))}
		}
		if d.run(nil); d.archived()[article] != 1 {
			t.Errorf("it has saved %v", d.archived())
		}
	})
}

// The root could otherwise adopt the new half first, whose renders need the pages of the old one.
func TestAPartDoesNotSplitBeforeTheRootHasAdoptedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDividedBench(t, rand.New(rand.NewPCG(1, 1)), 1, func(s *crawl.Spec) { s.Seeds = numbered("http://s%d.test/", 100) })
		d.start()
		part := d.parts[0]
		part.commit()
		if d.callRoot(part); part.p.Demand(part.now).Divisible {
			t.Error("it is divisible before the root has committed it")
		}
		d.commitRoot()
		if d.callRoot(part); !part.p.Demand(part.now).Divisible {
			t.Error("it is not divisible afterwards")
		}
	})
}
