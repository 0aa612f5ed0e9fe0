package health

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A bench is a worker's Web on a network in which hosts named dead... never answer.
type bench struct {
	*testing.T
	*Web
	noRoute, noResolver atomic.Bool
	deniesAll           atomic.Bool
	connections         atomic.Int64 // that probes have opened
}

func withWeb(t *testing.T, test func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{T: t}
		b.Web = &Web{prober: b, log: slog.New(slog.DiscardHandler)}
		go b.run(t.Context())
		test(b)
	})
}

func (b *bench) Probe(_ context.Context, origin string, connect bool) error {
	err := b.errorAt(origin, connect)
	if err == nil && connect {
		b.connections.Add(1)
	}
	return err
}

func (b *bench) errorAt(url string, connect bool) error {
	if b.noResolver.Load() {
		return &net.DNSError{IsTimeout: true}
	} else if b.deniesAll.Load() || strings.Contains(url, "//gone") {
		return &net.DNSError{IsNotFound: true}
	} else if connect && (b.noRoute.Load() || strings.Contains(url, "//dead")) {
		return errors.New("connection refused")
	}
	return nil
}

func (b *bench) fetch(crawl, host string) {
	url := "http://" + host + "/"
	b.Observe(crawl, crawl, url, &fetch.Exchange{}, b.errorAt(url, true))
}

// want waits for the probes, and checks what the worker then says.
func (b *bench) want(failing, down bool) {
	b.Helper()
	time.Sleep(2 * timing.ProbeAfter)
	if (b.failing() > 0) != failing || b.Down() != down {
		b.Errorf("failing for %v, down: %v; want %v, %v", b.failing(), b.Down(), failing, down)
	}
}

func TestCutIsNoticedAndItsEndWithoutAnyWork(t *testing.T) {
	withWeb(t, func(b *bench) {
		b.fetch("a", "news.test")
		b.noRoute.Store(true)
		b.fetch("b", "blog.test")
		b.want(true, true)
		time.Sleep(time.Hour)
		b.want(true, true)
		b.noRoute.Store(false)
		time.Sleep(longestPause)
		b.want(false, false)
	})
}

func TestWorkerIsWellSoonAfterItsRouteReturnsIfOthersAreAtWork(t *testing.T) {
	withWeb(t, func(b *bench) {
		b.noRoute.Store(true)
		b.fetch("a", "news.test")
		b.Learn("http://news.test", 0)
		b.want(true, false)
		b.noRoute.Store(false)
		b.Learn("http://news.test", 0)
		b.want(false, false)
	})
}

// Either could be a cut, so another worker should try. But if none can, the crawl must end.
func TestOneDeadSiteIsNotAnOutage(t *testing.T) {
	withWeb(t, func(b *bench) {
		b.fetch("a", "dead.test")
		b.fetch("a", "dead2.test")
		b.want(true, false)
		time.Sleep(longestPause)
		b.want(false, false)

		b.fetch("b", "news.test")
		b.noRoute.Store(true)
		b.fetch("b", "news.test")
		b.want(true, false)
	})
}

func TestDeadHostsCostLiveOnesFewConnections(t *testing.T) {
	for name, c := range map[string]struct {
		answerEvery int
		most        int64
	}{"busy": {1, 0}, "idle": {1000, 15}} {
		withWeb(t, func(b *bench) {
			for second := range 600 {
				if second%c.answerEvery == 0 {
					b.fetch("neighbour", "news.test")
				}
				b.fetch("tenant", fmt.Sprint("dead", second, ".test"))
				if time.Sleep(time.Second); b.failing() > 0 {
					b.Fatalf("a healthy %s worker fails after %d s", name, second)
				}
			}
			if n := b.connections.Load(); n > c.most {
				b.Errorf("a %s worker opened %d connections in ten minutes", name, n)
			}
		})
	}
}

func TestCrawlCannotCrowdOutItsNeighboursSitesAndThenShutItsOwn(t *testing.T) {
	withWeb(t, func(b *bench) {
		b.fetch("neighbour", "news.test")
		for i := range 100 {
			time.Sleep(time.Millisecond)
			b.Observe("tenant", "tenant", fmt.Sprint("http://dead", i, ".test/"), &fetch.Exchange{}, nil)
		}
		b.fetch("tenant", "dead0.test")
		b.want(false, false)
	})
}

func TestTenantCannotDoThatWithManyCrawlsEither(t *testing.T) {
	withWeb(t, func(b *bench) {
		b.fetch("neighbour", "news.test")
		for i := range 100 {
			time.Sleep(time.Millisecond)
			b.Observe("tenant", fmt.Sprint("crawl", i), fmt.Sprint("http://dead", i, ".test/"), &fetch.Exchange{}, nil)
		}
		b.fetch("tenant", "dead0.test")
		b.want(false, false)
	})
}

func TestAnswersFromCachedNamesDoNotHideADeadResolver(t *testing.T) {
	withWeb(t, func(b *bench) {
		b.noResolver.Store(true)
		b.fetch("a", "blog.test")
		b.Observe("a", "a", "http://news.test/", &fetch.Exchange{}, nil)
		b.want(true, true)
		b.noResolver.Store(false)
		b.Observe("a", "a", "http://news.test/", &fetch.Exchange{}, nil)
		if b.want(false, false); b.connections.Load() > 0 {
			b.Error("testing the resolver took a connection")
		}
	})
}

func TestFailureCountsOnlyIfTheWebIsReachedAfterIt(t *testing.T) {
	withWeb(t, func(b *bench) {
		b.fetch("a", "dead.test")
		time.AfterFunc(time.Millisecond, func() { b.fetch("b", "news.test") })
		if !b.Reachable(b.Context()) {
			b.Error("an answer was no proof")
		}
		b.noRoute.Store(true)
		if b.fetch("a", "news.test"); b.Reachable(b.Context()) {
			b.Error("an answer from before the failure was taken for proof")
		}
	})
}

func TestProofOfReachingTheWebIsFetchedOnRequest(t *testing.T) {
	withWeb(t, func(b *bench) {
		time.Sleep(time.Millisecond) // A probe at the very instant of the question would be no proof.
		reached := func(host string) bool {
			asked := time.Now()
			b.ReachedSince(asked, host)
			time.Sleep(timing.ProbeAfter / 2)
			return b.ReachedSince(asked, host)
		}
		if !reached("dead.test") {
			b.Error("a worker that knows no site would never give a host up")
		}
		b.fetch("a", "news.test")
		if !reached("dead.test") || b.connections.Load() != 1 {
			b.Errorf("no proof after %d connections", b.connections.Load())
		}
		if b.noRoute.Store(true); !reached("news.test") {
			b.Error("the only site that the worker knows would never be given up")
		}
		b.noRoute.Store(false)
		b.fetch("a", "news.test")
		if b.noRoute.Store(true); reached("dead.test") {
			b.Error("it has proof without a route")
		}
	})
}

func TestOneSiteUnderSeveralNamesIsNoOutage(t *testing.T) {
	for _, c := range []struct {
		other string
		err   error
		down  bool
	}{
		{"www.site.test", syscall.ETIMEDOUT, false},
		{"new-name.test", syscall.ECONNREFUSED, false},
		{"www.site.test", syscall.ENETUNREACH, true},
		{"site.test", syscall.ENETUNREACH, true},
		{"site.test", syscall.ETIMEDOUT, false},
	} {
		withWeb(t, func(b *bench) {
			for _, host := range []string{"site.test", c.other} {
				b.Observe("a", "a", "http://"+host+"/", &fetch.Exchange{IP: netip.MustParseAddr("127.0.0.3")}, nil)
			}
			b.noRoute.Store(true)
			b.Observe("a", "a", "http://"+c.other+"/", nil, c.err)
			b.want(true, c.down)
		})
	}
}

func TestOnlyAnOutageThatManySitesShowIsBelievedForEver(t *testing.T) {
	for sites, down := range map[int]bool{2: false, 3: true} {
		withWeb(t, func(b *bench) {
			for i := range sites {
				b.fetch(fmt.Sprint(i), fmt.Sprint("site", i, ".test"))
			}
			b.noRoute.Store(true)
			b.fetch("0", "site0.test")
			b.want(true, true)
			time.Sleep(fewSitesOutage)
			b.want(true, down)
		})
	}
}

func TestAWorkerThatStartsBeforeItsUplinkBlamesNoSite(t *testing.T) {
	withWeb(t, func(b *bench) {
		b.Observe("a", "a", "http://news.test/", nil, syscall.EHOSTUNREACH)
		b.Observe("a", "a", "http://blog.test/", nil, syscall.EHOSTUNREACH)
		b.want(true, true)
		b.fetch("a", "news.test")
		b.want(false, false)
	})
}

func TestADeniedNameIsBelievedUnlessTheResolverDeniesKnownSitesToo(t *testing.T) {
	withWeb(t, func(b *bench) {
		ask := func(url string, want fetch.Cause) {
			err := b.CheckDenial(b.Context(), url, b.errorAt(url, true))
			if b.Observe("a", "a", url, nil, err); fetch.CauseOf(err) != want {
				b.Errorf("%s: %v", url, err)
			}
		}
		ask("http://gone.test/", fetch.NoSuchName)
		b.Learn("http://gone2.test", 0)
		ask("http://gone.test/", fetch.ResolverFailed) // One known name may have vanished, so that is no outage.
		b.want(true, false)
		b.Learn("http://news.test", 0)
		ask("http://gone.test/", fetch.NoSuchName)
		b.want(false, false)
		b.deniesAll.Store(true)
		ask("http://blog.test/", fetch.ResolverFailed)
		b.want(true, true)
	})
}

func TestAStallIsCountedOnceByWhoeverLooksFirst(t *testing.T) {
	began := time.Unix(1e9, 0)
	s := stalls{seen: began}
	for _, c := range [][2]time.Duration{{time.Second, 0}, {61 * time.Second, time.Minute}, {60 * time.Second, time.Minute}, {62 * time.Second, time.Minute}} {
		if got := s.look(began.Add(c[0])); got != c[1] {
			t.Errorf("after %v it has stalled for %v", c[0], got)
		}
	}
}
