package partition

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/wire"
)

const pageBytes = 1000

// endless is a site on which page n of each host links to three more, and embeds an image.
func endless(task *wire.Task) *wire.Result {
	var host, n int
	if _, err := fmt.Sscanf(task.Url, "http://h%d.test/%d", &host, &n); err != nil {
		return &wire.Result{}
	}
	var links crawl.LinksBuilder
	for child := 3*n + 1; child <= 3*n+3; child++ {
		links.Add(fmt.Appendf(nil, "http://h%d.test/%d", host, child), crawl.HopLink)
	}
	links.Add(fmt.Appendf(nil, "http://h%d.test/image%d", host, n), crawl.HopEmbed)
	return &wire.Result{Links: links.Links(), Status: 200, RecordBytes: pageBytes}
}

func endlessBench(t *testing.T, hosts int, limit func(*crawl.Limits)) *bench {
	b := newBench(t, func(s *crawl.Spec) {
		for host := 1; host < hosts; host++ {
			s.Seeds = append(s.Seeds, fmt.Sprintf("http://h%d.test/0", host))
		}
		s.Politeness.Connections, s.Politeness.DelayMS = 8, 0
		limit(&s.Limits)
	})
	b.site = endless
	return b
}

// runThroughCrashes keeps several visits open at a time, and now and then loses all that is uncommitted.
func (b *bench) runThroughCrashes(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	var open []*wire.Visit
	for range 100_000 {
		b.advance(100 * time.Millisecond)
		for v, _, _ := b.p.Lend(b.now); v != nil; v, _, _ = b.p.Lend(b.now) {
			open = append(open, v)
		}
		for len(open) > 0 && random.IntN(4) > 0 {
			b.run(open[len(open)-1])
			open = open[:len(open)-1]
		}
		switch random.IntN(20) {
		case 0:
			b.takeOver()
			open = nil
		case 1, 2, 3, 4, 5:
			b.commit()
		}
		if b.ending != nil {
			return
		}
	}
	b.t.Fatalf("the crawl does not end: %v", b.head.Position)
}

// pagesByHost also checks that each page is saved once, and with its image.
func (b *bench) pagesByHost() map[string]int {
	pages, archived := map[string]int{}, b.archived()
	for url, times := range archived {
		if !strings.Contains(url, "image") {
			pages[weburl.Host(url)]++
			if image := strings.Replace(url, ".test/", ".test/image", 1); times != 1 || archived[image] != 1 {
				b.t.Errorf("%s is saved %d times, and its image %d times", url, times, archived[image])
			}
		}
	}
	return pages
}

func (b *bench) change(edit func(*crawl.Spec)) {
	edit(&b.spec)
	if err := b.p.Update(b.now, b.assignment()); err != nil {
		b.t.Fatal(err)
	}
}

func TestLimitsForEachHostAreExactThroughCrashes(t *testing.T) {
	for name, limit := range map[string]func(*crawl.Limits){
		"max_pages_per_host": func(l *crawl.Limits) { l.MaxPagesPerHost = new(int64(25)) },
		"max_bytes_per_host": func(l *crawl.Limits) { l.MaxBytesPerHost = new(int64(24*pageBytes + 1)) },
	} {
		for seed := range uint64(10) {
			b := endlessBench(t, 5, limit)
			b.runThroughCrashes(seed)
			pages, position := b.pagesByHost(), b.head.Position
			for host := range 5 {
				if n := pages[fmt.Sprintf("h%d.test", host)]; n != 25 {
					t.Errorf("%s, seed %d: host %d has %d pages, want 25", name, seed, host, n)
				}
			}
			const left = 5 * (1 + 3*25 - 25)
			if position.Failed != left || position.Skips[name] != left || position.Warnings[0].Count != left || b.ending.Reason != "" {
				t.Errorf("%s, seed %d: it ended for the reason %q, at %v", name, seed, b.ending.Reason, position)
			}
		}
	}
}

func TestLimitThatIsSetLaterCountsWhatWasSavedBefore(t *testing.T) {
	b := endlessBench(t, 1, func(*crawl.Limits) {})
	for b.head.Position.GetSaved() < 20 {
		b.advance(time.Second)
		b.visit()
		b.commit()
	}
	b.change(func(s *crawl.Spec) { s.Limits.MaxPagesPerHost = new(int64(200)) })
	b.runThroughCrashes(1)
	if pages := b.pagesByHost(); pages["h0.test"] != 200 {
		t.Errorf("it saved %v, want 200", pages)
	}
}

func TestLimitsOfTheWholeCrawlStopLinksButNotEmbeds(t *testing.T) {
	for name, limit := range map[string]func(*crawl.Limits){
		"max_bytes":   func(l *crawl.Limits) { l.MaxBytes = new(int64(3 * pageBytes)) },
		"max_seconds": func(l *crawl.Limits) { l.MaxSeconds = new(int64(3)) },
	} {
		b := endlessBench(t, 3, limit)
		b.runThroughCrashes(1)
		position := b.head.Position
		if len(b.pagesByHost()) == 0 || b.ending.Reason != name || position.Failed != 0 || position.Skips[name] != position.Discovered-position.Saved {
			t.Errorf("%s: it ended for the reason %q, at %v", name, b.ending.Reason, position)
		}
	}
}

func TestTimeWithoutAHolderDoesNotCountAgainstMaxSeconds(t *testing.T) {
	b := endlessBench(t, 1, func(l *crawl.Limits) { l.MaxSeconds = new(int64(60)) })
	began := b.now
	for b.ending == nil && b.now.Sub(began) < 24*time.Hour {
		for range 7 { // It fetches nothing meanwhile, so only its clock makes it commit.
			b.advance(time.Second)
			b.commit()
		}
		b.now = b.now.Add(time.Hour)
		b.takeOver()
	}
	if hours := b.now.Sub(began) / time.Hour; hours < 9 || hours > 11 {
		t.Errorf("it ended after %d runs of 7 s", hours)
	}
}

func TestCrawlPausesJustBeyondMaxFrontier(t *testing.T) {
	b := endlessBench(t, 50, func(l *crawl.Limits) { l.MaxFrontier = new(int64(2000)) })
	b.runThroughCrashes(1)
	position := b.head.Position
	if pending := position.Discovered - position.Saved; b.ending.Reason != crawl.ReasonMaxFrontier || pending > 2040 {
		t.Errorf("it ended for the reason %q, with %d pending", b.ending.Reason, pending)
	}
}

func TestSeedsThatAreAddedWidenTheScopeAndKeepTheCrawlFromEnding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS = 0 })
		pages := map[string][]string{
			"http://a.test/":             {"http://b.test/only-from-a", "http://out.test/"},
			"http://www.c.test/":         {"http://h0.test/only-from-c", "http://out.test/"},
			"http://h0.test/only-from-c": {"http://www.c.test/back"},
		}
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url == "http://c.test/" {
				return linking(crawl.HopRedirect, "http://www.c.test/")
			}
			from := crawl.Entry{URL: task.Url, Path: task.Path}
			var links crawl.LinksBuilder
			for _, url := range pages[task.Url] {
				if link, skip := b.p.Terms().Scope.At(from).Admit(from, crawl.Link{URL: []byte(url), Hop: crawl.HopLink}); skip == "" {
					links.AddLink(link)
				}
			}
			return &wire.Result{Links: links.Links()}
		}
		for b.p.frontier.Stats().Pending > 0 {
			b.advance(time.Second)
			b.visit()
		}
		if _, err := seedlist.Write(t.Context(), b.store, "list", strings.NewReader("http://a.test\nhttp://b.test\nhttp://c.test"), time.Second, nil); err != nil {
			t.Fatal(err)
		}
		b.lists = []*wire.SeedListRef{{Id: "list", First: 1, Seeds: 3}}
		b.change(func(*crawl.Spec) {})
		for step := 0; b.ending == nil && step < 1000; step++ {
			time.Sleep(time.Second)
			b.advance(time.Second)
			b.visit()
			b.commit()
		}
		archived, position := b.archived(), b.head.Position
		if len(archived) != 8 || archived["http://www.c.test/back"] != 1 || archived["http://b.test/only-from-a"] != 1 {
			t.Errorf("it saved %v", archived)
		}
		if position.Discovered != 8 || position.SeedsRead != 4 || position.Skips[string(crawl.SkipScope)] != 2 {
			t.Errorf("it ended at %v", position)
		}
	})
}

// The records of failures are part of progress.bytes, and a site can link to any number of pages that it forbids.
func TestRecordsOfFailuresCountAgainstMaxBytes(t *testing.T) {
	const limit = 20_000
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS, s.Limits.MaxBytes = 0, new(int64(limit)) })
	late := 0
	b.site = func(task *wire.Task) *wire.Result {
		n, recordBytes := 0, int64(len("\npage "+task.Url+"\n")) // as the bench writes it
		if _, err := fmt.Sscanf(task.Url, "http://h0.test/%d", &n); task.Robots {
			return &wire.Result{Status: 200, RecordBytes: recordBytes}
		} else if err != nil {
			return &wire.Result{Outcome: wire.Outcome_REFUSED}
		}
		if b.head.Position.GetArchiveBytes() >= limit {
			late++
		}
		result := linking(crawl.HopLink, fmt.Sprint("http://h0.test/bad", n), fmt.Sprint("http://h0.test/", n+1))
		result.RecordBytes = recordBytes
		return result
	}
	b.runToEnd()
	if position := b.head.Position; late > 0 || b.ending.Reason != string(crawl.StopBytes) || position.ArchiveBytes < limit {
		t.Errorf("%d links were requested beyond max_bytes, and it ended for the reason %q with %d bytes", late, b.ending.Reason, position.ArchiveBytes)
	}
}
