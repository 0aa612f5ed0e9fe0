package faulttest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

// A heldCrawl is one of an outlet that a second, slow outlet keeps running until end is called.
type heldCrawl struct {
	*newsroom
	api.Crawl
	slow *outlet
}

// eachFrontier runs a test with a frontier in memory, and with one that a seed list makes spill.
func eachFrontier(t *testing.T, test func(n *newsroom, hold func(o *outlet, settings string) *heldCrawl)) {
	for _, listed := range []bool{false, true} {
		t.Run(fmt.Sprint("listed=", listed), func(t *testing.T) {
			t.Parallel()
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				test(n, func(o *outlet, settings string) *heldCrawl {
					c := &heldCrawl{newsroom: n, slow: n.open(outlet{latency: 10 * second, shared: 1000})}
					seeds := fmt.Sprintf(`"seeds": [%q, %q]`, o.url("/"), c.slow.url("/"))
					if listed {
						var list struct{ ID string }
						n.call("POST /v1/seed-lists", o.url("/")+"\n"+c.slow.url("/"), &list)
						seeds = fmt.Sprintf(`"seed_list": %q`, list.ID)
					}
					n.call("POST /v1/crawls", "{"+seeds+", "+settings+"}", &c.Crawl)
					time.Sleep(time.Minute)
					return c
				})
			})
		})
	}
}

func (c *heldCrawl) patch(body string) { c.call("PATCH /v1/crawls/"+c.ID, body, nil) }

func (c *heldCrawl) add(url string) {
	c.call("POST /v1/crawls/"+c.ID+"/seeds", url, nil)
	time.Sleep(time.Minute)
}

// end checks that each URL which the crawl has discovered has one outcome.
func (c *heldCrawl) end() {
	c.edit(func() { c.slow.latency = 0 })
	c.await("the crawl ends", func() bool { c.call("GET /v1/crawls/"+c.ID, "", &c.Crawl); return c.State.Ended() })
	if c.Pending != 0 {
		c.Errorf("it ends with %+v", c.Progress)
	}
}

func (n *newsroom) wantAskedOnce(o *outlet, path string) {
	n.Helper()
	n.mu.Lock()
	defer n.mu.Unlock()
	if o.asked[path] != 1 {
		n.Errorf("%s was asked for %d times", path, o.asked[path])
	}
}

func TestADroppedLinkThatIsAddedAsASeedAndThenEmbeddedIsFetchedOnce(t *testing.T) {
	eachFrontier(t, func(n *newsroom, hold func(*outlet, string) *heldCrawl) {
		o := n.open(outlet{special: map[string][2]string{
			"/":        {"text/html", `<a href="/picture"></a>`},
			"/gallery": {"text/html", `<img src="/picture">`},
		}})
		c := hold(o, `"limits": {"max_pages_per_host": 1}`)
		c.add(o.url("/picture")) // The limit drops it once more.
		n.wantAskedFor(o, "/picture", false)
		c.patch(`{"limits": {"max_pages_per_host": null}}`)
		c.add(o.url("/picture"))
		n.wantAskedOnce(o, "/picture")
		c.add(o.url("/gallery"))
		c.add(o.url("/picture"))
		c.end()
		n.wantAskedOnce(o, "/picture")
	})
}

func TestASeedThatWasAddedInVainIsFetchedOnceNothingStopsIt(t *testing.T) {
	for name, patches := range map[string][2]string{
		"a limit":      {`{"limits": {"max_pages_per_host": 1}}`, `{"limits": {"max_pages_per_host": null}}`},
		"an exclusion": {`{"scope": {"exclude": ["/report"]}}`, `{"scope": {"exclude": []}}`},
	} {
		t.Run(name, func(t *testing.T) {
			eachFrontier(t, func(n *newsroom, hold func(*outlet, string) *heldCrawl) {
				o := n.open(outlet{special: map[string][2]string{
					"/":           {"text/html", `<a href="/report"></a>`},
					"/robots.txt": {"text/plain", "User-agent: *\nDisallow: /report\n"},
				}})
				c := hold(o, `"name": "held"`)
				c.patch(`{"politeness": {"robots": "ignore"}}`)
				c.patch(patches[0])
				c.add(o.url("/report"))
				c.add(o.url("/report"))
				n.wantAskedFor(o, "/report", false)
				c.patch(patches[1])
				c.add(o.url("/report"))
				c.add(o.url("/report"))
				c.end()
				n.wantAskedOnce(o, "/report")
			})
		})
	}
}

func TestMaxSecondsDoesNotWaitForARobotsFileThatHasMovedToAHostThatRests(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		away := n.open(outlet{raw: func(*http.Request) string {
			return strings.Join([]string{"HTTP/1.1 503 Away", "Retry-After: 600", "Content-Length: 0", "", ""}, "\r\n")
		}})
		began := time.Now()
		n.crawl(n.open(outlet{movedTo: away.url("")}), `"limits": {"max_seconds": 5}`)
		if took := time.Since(began); took > 30*second {
			n.Errorf("it took %v of simulated time", took)
		}
	})
}
