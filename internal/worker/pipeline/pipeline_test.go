package pipeline

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const twoLinks = `<a href="/next">in scope</a> <a href="http://elsewhere.test/">out of scope</a>`

// Ordinary pages and slow ones take different ways through the pipeline.
func TestPageBecomesRecordsAndLinks(t *testing.T) {
	for name, c := range map[string]struct {
		body    string
		exclude []string
	}{
		"small":         {body: twoLinks},
		"medium":        {body: strings.Repeat(" ", 1<<20) + twoLinks},
		"heavy":         {body: strings.Repeat(" ", 2*mediumBytes) + twoLinks},
		"with patterns": {body: twoLinks + `<a href="/private">excluded</a>`, exclude: []string{"private"}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, ample(t), html(c.body), func(t *testing.T, r *rig) {
				p := r.crawl("c1", func(spec *crawl.Spec, _ *Options) { spec.Scope.Exclude = c.exclude })
				p.visit(t.Context(), 0, "/")
				pages, ends := p.finish()
				if len(pages) != 1 || len(ends) != 1 || ends[0].Tried != 1 || ends[0].LatencyNs != int64(time.Second) {
					t.Fatalf("%d pages, and the ends %v", len(pages), ends)
				}
				page := pages[0]
				if page.Result.Outcome != wire.Outcome_CAPTURED || page.Result.Status != 200 || linksOf(page) != "http://a.test/next" {
					t.Errorf("the result is %v, with the links %q", page.Result, linksOf(page))
				}
				for _, want := range []string{"WARC-Type: request", "crawl/c1", "WARC-Type: response", c.body} {
					if !strings.Contains(unzip(t, page.Records), want) {
						t.Errorf("the records lack %.40q", want)
					}
				}
				if used, want := r.Memory.Used(), page.Size()+page.LinkBytes(); used != want {
					t.Errorf("%d bytes are charged, but the sink holds %d", used, want)
				}
			})
		})
	}
}

func TestRobotsFileBecomesRules(t *testing.T) {
	withRig(t, ample(t), html("User-agent: *\nDisallow: /private\n"), func(t *testing.T, r *rig) {
		p := r.crawl("c", func(spec *crawl.Spec, _ *Options) { spec.Limits.MaxBodyBytes = 20 })
		p.visit(t.Context(), 0, "/robots.txt")
		pages, _ := p.finish()
		if rules := string(pages[0].Result.RobotsRules); !strings.Contains(rules, "/private") {
			t.Errorf("the rules are %q; the crawl's limit on bodies must not cut them off", rules)
		}
	})
}

// A crawl that has no rules yet wants no turn, so a shared host would go to another.
func TestVisitForARobotsFileWaitsBrieflyForItsRulesAndHoldsNoSlot(t *testing.T) {
	for took, wantEnds := range map[time.Duration]int{rulesWait / 2: 0, 2 * rulesWait: 1} {
		withRig(t, ample(t), html(""), func(t *testing.T, r *rig) {
			p := r.crawl("c")
			p.onDeliver = func(Page) {
				time.Sleep(took)
				var open int
				r.Slots.change(func(time.Time) { open = p.flow.Running() })
				p.mu.Lock()
				defer p.mu.Unlock()
				if len(p.ends) != wantEnds || open != 0 {
					t.Errorf("when the rules came, after %v, %d visits had ended and %d slots were held", took, len(p.ends), open)
				}
			}
			p.visit(t.Context(), 0, "/robots.txt")
			if pages, ends := p.finish(); len(pages) != 1 || len(ends) != 1 || ends[0].QuietNs != int64(min(took, rulesWait)) {
				t.Errorf("rules that took %v gave %d pages, and the ends %v", took, len(pages), ends)
			}
		})
	}
}

// incompressible answers with a file whose records do not fit in memory.
func incompressible() (string, http.HandlerFunc) {
	body := make([]byte, 2*pack.LargeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	return string(body), func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) }
}

func TestLargeRecordsAreUploadedBeforeTheirPageIsDelivered(t *testing.T) {
	body, site := incompressible()
	withRig(t, ample(t), site, func(t *testing.T, r *rig) {
		p := r.crawl("c")
		p.visit(t.Context(), 0, "/video")
		pages, _ := p.finish()
		if len(pages[0].Records) > 0 || len(pages[0].Spans) != 1 || pages[0].Spans[0].Ref.Crc != pack.Checksum(0, p.uploaded) {
			t.Fatalf("%d bytes of records in memory, and the spans %v", len(pages[0].Records), pages[0].Spans)
		}
		if !strings.Contains(unzip(t, p.uploaded), body) || r.Memory.Used() != int64(len(pages[0].Result.Sketch)) {
			t.Errorf("the upload lacks the body, or %d bytes are still charged", r.Memory.Used())
		}
	})
}

func TestPageThatWaitsOnDiskIsChargedForTheLinksThatItMayHave(t *testing.T) {
	withRig(t, ample(t), html(strings.Repeat(`<a href="/story">a story</a>`, 30_000)), func(t *testing.T, r *rig) {
		p := r.crawl("c")
		p.searching = make(chan struct{}, 1)
		p.searching <- struct{}{} // as if another page were being searched
		p.visit(t.Context(), 0, "/index")
		time.Sleep(time.Minute)
		if used := r.Memory.Used(); used < 256<<10 {
			t.Errorf("%d bytes are charged", used)
		}
		<-p.searching
		p.finish()
	})
}

func TestPageThatTheDiskCannotTakeIsNotBlamedOnItsSite(t *testing.T) {
	cfg := ample(t)
	cfg.SpoolDir = os.DevNull // no file can be made in it
	noise, _ := incompressible()
	site := html(hex.EncodeToString([]byte(noise))) // Compressed, it needs a file of its own.
	withRig(t, cfg, site, func(t *testing.T, r *rig) {
		p := r.crawl("c")
		p.visit(t.Context(), 0, "/video")
		pages, _ := p.finish()
		if pages[0].Result.Outcome != wire.Outcome_UNRECORDED || len(pages[0].Records) > 0 || r.diskFailures != 1 {
			t.Errorf("the result is %v, and %d failures of the disk were reported", pages[0].Result, r.diskFailures)
		}
	})
}

func TestVisitRestsBetweenRequestsAndHoldsNoSlotMeanwhile(t *testing.T) {
	cfg := ample(t)
	cfg.Slots = 1
	withRig(t, cfg, html(""), func(t *testing.T, r *rig) {
		polite, other := r.crawl("polite"), r.crawl("other")
		polite.visit(t.Context(), 5*time.Second, "/1", "/2")
		time.Sleep(2 * time.Second)
		other.visit(t.Context(), 0, "/other")
		polite.finish()
		r.wantRequests("/1 at 0s", "/other at 2s", "/2 at 6s")
	})
}

func TestRestsFollowTheServersTimeAndPagesTheDelay(t *testing.T) {
	site := func(w http.ResponseWriter, r *http.Request) {
		took, _ := time.ParseDuration(strings.TrimSuffix(r.URL.Path[1:], ".png"))
		if time.Sleep(took); took == 0 {
			w.WriteHeader(http.StatusForbidden)
		}
	}
	withRig(t, ample(t), site, func(t *testing.T, r *rig) {
		p := r.crawl("c")
		p.embedDelay = 30 * time.Millisecond
		p.visit(t.Context(), time.Second, "/50ms", "/1ms.png", "/20ms.png", "/100ms", "/500ms.png", "/0s.png", "/2ms.png")
		_, ends := p.finish()
		r.wantRequests("/50ms at 0s", "/1ms.png at 200ms", "/20ms.png at 231ms", "/100ms at 1.05s", "/500ms.png at 1.45s", "/0s.png at 2.95s")
		if !ends[0].Refused || ends[0].TookNs != nil {
			t.Errorf("after a 403 the visit ends with %v", ends[0])
		}
	})
}

// A worker that is short of CPU can take seconds to connect, and by then the host may be another's.
func TestARequestIsWithheldIfTheLeaseLapsesWhileItConnects(t *testing.T) {
	withRig(t, ample(t), html(""), func(t *testing.T, r *rig) {
		p := r.crawl("c")
		p.visit(t.Context(), 0, "http://far.test/")
		time.Sleep(time.Second)
		p.forbidden.Store(true)
		if _, ends := p.finish(); ends[0].Tried != 0 || ends[0].Failure != nil {
			t.Errorf("the visit ends with %v", ends[0])
		}
		r.wantRequests()
	})
}

func TestVisitWithoutASlotIsHandedBackAndItsCrawlIsWoken(t *testing.T) {
	cfg := ample(t)
	cfg.Slots = 1
	withRig(t, cfg, html(""), func(t *testing.T, r *rig) {
		for _, name := range strings.Fields("a b c") {
			r.crawl(name).visit(t.Context(), 0, "/"+name)
		}
		woken := wait.NewSignal()
		late := r.crawl("late", func(_ *crawl.Spec, o *Options) { o.Wake = woken.Raise })
		late.visit(t.Context(), 0, "/late")
		if _, ends := late.finish(); len(ends) != 1 || ends[0].Tried != 0 || ends[0].Aborted || time.Since(r.began) >= time.Second {
			t.Fatalf("at the ceiling, the visit ended with %v after %v", ends, time.Since(r.began))
		}
		<-woken // by the visit's end
		if late.VisitsWanted() != 0 {
			t.Error("it wants a visit while the worker is at its ceiling")
		}
		<-woken
		if late.VisitsWanted() == 0 || time.Since(r.began) != time.Second {
			t.Errorf("woken after %v, it wants %d visits", time.Since(r.began), late.VisitsWanted())
		}
	})
}

func TestVisitStopsWhenItIsTold(t *testing.T) {
	for name, c := range map[string]struct {
		stop     func(p *testCrawl, visit int64, cancel func())
		cutShort bool
	}{
		"recalled":         {stop: func(p *testCrawl, visit int64, _ func()) { p.Recall([]int64{visit}) }},
		"all are recalled": {stop: func(p *testCrawl, _ int64, _ func()) { p.RecallAll() }},
		"may not request":  {stop: func(p *testCrawl, _ int64, _ func()) { p.forbidden.Store(true) }},
		"aborted":          {stop: func(p *testCrawl, _ int64, _ func()) { p.AbortAll() }, cutShort: true},
		"its context ends": {stop: func(_ *testCrawl, _ int64, cancel func()) { cancel() }, cutShort: true},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, ample(t), html(""), func(t *testing.T, r *rig) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				p := r.crawl("c")
				visit := p.visit(ctx, 0, "/1", "/2", "/3")
				time.Sleep(1500 * time.Millisecond)
				c.stop(p, visit, cancel)
				pages, ends := p.finish()
				r.wantRequests("/1 at 0s", "/2 at 1s")
				want := 2
				if c.cutShort {
					want = 1
				}
				if len(pages) != want || int(ends[0].Tried) != want || ends[0].Aborted != c.cutShort {
					t.Errorf("%d pages and the end %v, want %d pages", len(pages), ends[0], want)
				}
			})
		})
	}
}

func TestRetryAfterEndsTheVisitAndIsPassedOn(t *testing.T) {
	busy := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "30")
		w.WriteHeader(http.StatusTooManyRequests)
	}
	withRig(t, ample(t), busy, func(t *testing.T, r *rig) {
		p := r.crawl("c")
		p.visit(t.Context(), 0, "/1", "/2")
		pages, ends := p.finish()
		r.wantRequests("/1 at 0s")
		if len(pages) > 0 || ends[0].RetryAfterNs != int64(30*time.Second) || r.retryAfters["a.test"] != 30*time.Second {
			t.Errorf("%d pages and the end %v; the worker was told %v", len(pages), ends[0], r.retryAfters)
		}
	})
}

func TestVisitEndsAtItsFirstTroubleButNotAtAnAnswer(t *testing.T) {
	for status, trouble := range map[int]bool{404: false, 429: true, 500: true, 501: false, 503: true} {
		withRig(t, ample(t), func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }, func(t *testing.T, r *rig) {
			p := r.crawl("c")
			p.visit(t.Context(), 0, "/1", "/2")
			pages, ends := p.finish()
			if trouble && (len(r.requests) != 1 || len(pages) > 0 || int(ends[0].Failure.GetStatus()) != status) ||
				!trouble && (len(pages) != 2 || ends[0].Failure != nil) {
				t.Errorf("status %d: %d requests, %d pages, and the end %v", status, len(r.requests), len(pages), ends[0])
			}
		})
	}
}

func TestFailureIsReportedOnlyIfItCounts(t *testing.T) {
	for _, counts := range []bool{true, false} {
		withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
			p := r.crawl("c", func(_ *crawl.Spec, opts *Options) { opts.FailureCounts = func(context.Context) bool { return counts } })
			p.visit(t.Context(), 0, "http://dead.test/")
			pages, ends := p.finish()
			if len(pages) > 0 || (ends[0].Failure != nil) != counts || ends[0].Aborted == counts {
				t.Errorf("if the failure counts is %v: %d pages, and the end %v", counts, len(pages), ends[0])
			}
		})
	}
}

func TestCrawlWhosePagesAreNotStoredStopsAloneUntilTheyAre(t *testing.T) {
	cfg := ample(t)
	cfg.Memory = memory.NewTree(300)
	withRig(t, cfg, html(twoLinks), func(t *testing.T, r *rig) {
		stuck, other := r.crawl("stuck"), r.crawl("other")
		stuck.visit(t.Context(), 0, "/1")
		time.Sleep(time.Millisecond) // A visit does not wait until its own page is charged, so another's must fill the budget.
		stuck.visit(t.Context(), 0, "/2", "/3")
		time.Sleep(time.Second + memoryWait/2)
		synctest.Wait()
		if stuck.VisitsWanted() > 0 || stuck.Limit() != crawl.ByMemory || !stuck.ShouldFlush() || other.VisitsWanted() == 0 {
			t.Fatalf("the crawl wants %d visits, and is limited by %q; its neighbour wants %d", stuck.VisitsWanted(), stuck.Limit(), other.VisitsWanted())
		}
		for _, page := range stuck.pages[:2] {
			page.RecordsCharge.Release()
			page.LinksCharge.Release()
		}
		stuck.finish()
		r.wantRequests("/1 at 0s", "/2 at 1ms", "/3 at 1.251s")
	})
}

func TestCrawlThatOutrunsTheCPUStopsEarlyAndComesBackWithoutABurst(t *testing.T) {
	withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
		p := r.crawl("bombs", func(_ *crawl.Spec, o *Options) { o.Weight = 2 })
		r.Slots.Apply(&wire.Grants{Level: 1.4, Grants: []*wire.Grant{{Crawl: "bombs", Slots: 8, Rate: 8}}})
		var waiting []func()
		for p.VisitsWanted() > 0 {
			waiting = append(waiting, p.asBacklog(backlogUnits(4<<20), func() {}))
		}
		for _, process := range waiting {
			process()
		}
		if wanted := p.VisitsWanted(); len(waiting) != 6 || wanted != 3 || p.Limit() != crawl.ByCPU {
			t.Errorf("it stopped at %d bombs, came back with %d visits, and is limited by %q", len(waiting), wanted, p.Limit())
		}
		time.Sleep(cpuBoundFor)
		if wanted := p.VisitsWanted(); wanted < 8 {
			t.Errorf("having kept up for a while, it is still held to %d visits", wanted)
		}
	})
}

func TestAPoliteCrawlThatIsBehindWaitsForItsLastResponse(t *testing.T) {
	withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
		p := r.crawl("polite", func(*crawl.Spec, *Options) {})
		process := p.asBacklog(1, func() {})
		if p.backlog.noteWait(lateAfter); p.VisitsWanted() == 0 {
			t.Error("it is stopped, although the CPU keeps up")
		}
		if p.backlog.noteWait(2 * lateAfter); p.VisitsWanted() > 0 || !p.backlog.isBehind() {
			t.Error("it fetches on, although its responses wait")
		}
		resumed := p.resumed.Next()
		if process(); !wait.Closed(resumed) || p.VisitsWanted() == 0 || p.Limit() != crawl.ByCPU {
			t.Errorf("it does not go on after that response, or is limited by %q", p.Limit())
		}
	})
}

func TestPanicReachesOnlyItsOwnCrawl(t *testing.T) {
	withRig(t, ample(t), html(""), func(t *testing.T, r *rig) {
		broken, other := r.crawl("broken"), r.crawl("other")
		broken.onDeliver = func(Page) { panic("a defect") }
		broken.visit(t.Context(), 0, "/")
		other.visit(t.Context(), 0, "/1", "/2")
		broken.finish()
		pages, _ := other.finish()
		if len(broken.panics) != 1 || !strings.Contains(broken.panics[0].Error(), "a defect") || len(other.panics) > 0 || len(pages) != 2 {
			t.Errorf("the crawl heard of %v; its neighbour of %v, and got %d pages", broken.panics, other.panics, len(pages))
		}
	})
}

func TestCloseEndsEveryVisitAndVoidsTheCharges(t *testing.T) {
	withRig(t, ample(t), html(twoLinks), func(t *testing.T, r *rig) {
		// While a partition moves, its crawl has two pipelines.
		next, p := r.crawl("c"), r.crawl("c")
		p.visit(t.Context(), 0, "/1", "/2")
		time.Sleep(1500 * time.Millisecond)
		p.Close()
		if len(p.pages) != 1 || len(p.ends) != 1 {
			t.Fatalf("Close returned after %d pages and %d ends", len(p.pages), len(p.ends))
		}
		p.pages[0].RecordsCharge.Release() // as a commit does that was on its way
		if used := r.Memory.Used(); used != 0 {
			t.Errorf("%d bytes are in use", used)
		}
		next.visit(t.Context(), 0, "/2")
		if pages, _ := next.finish(); len(pages) != 1 {
			t.Errorf("the crawl's other pipeline delivered %d pages", len(pages))
		}
	})
}
