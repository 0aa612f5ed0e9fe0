package e2e

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// TestWhatReadersCost measures a small crawl, and one reader, beside 300 connections of another reader.
func TestWhatReadersCost(t *testing.T) {
	if os.Getenv("FAIRSHARE_MEASURE") == "" {
		t.Skip("takes minutes; set FAIRSHARE_MEASURE=1")
	}
	const sections, perSection = 200, 500
	web := newInternet(t)
	u := deploy(t, quickProgram(t), t.TempDir(), web, "--workers", "1").operator(t)
	p := u.call(201, "POST", "/v1/collections", `{"name": "all", "access": "public"}`).text("public_url")
	site := routes{"/": linksTo("/film " + numbered("/%d/", sections)), "*": html(numbered("word%d", 3000)), "/film": respond(200, strings.Repeat("0", 64<<20))}
	for i := range sections {
		site[fmt.Sprintf("/%d/", i+1)] = linksTo(numbered("%d", perSection))
	}
	large := u.submit(web.site("large.test", site), `"collection": "all", "scope": {"skip_traps": false}, "politeness": {"delay_ms": 0, "connections": 8}`)
	for large.progress().text("state") != "finished" {
		time.Sleep(time.Second)
	}
	time.Sleep(20 * time.Second) // for sealing and merging
	page := func() string {
		return fmt.Sprintf("/2027id_/http://large.test/%d/%d", 1+rand.N(sections), 1+rand.N(perSection))
	}
	always := func(path string) func() string { return func() string { return path } }
	coordinator := must(procfs.NewProc(u.Nodes[0].PID))
	crowd := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 300, DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext}}
	for _, flood := range []struct {
		name string
		path func() string
	}{
		{"none", nil}, {"pages", page}, {"misses", always("-none/")}, {"films", always("/2027id_/http://large.test/film")}, {"searches", always("/?q=absent")},
		{"scans", always("/cdx?url=*.test&closest=2027&limit=10000")}, {"patterns", always("/cdx?url=*.test&limit=1&filter=~(.*e){20}z")},
	} {
		ctx, stop := context.WithTimeout(t.Context(), 15*time.Second)
		var readers sync.WaitGroup
		var mu sync.Mutex
		statuses := map[int]int{}
		for i := 0; i < 300 && flood.path != nil; i++ {
			readers.Go(func() {
				for ctx.Err() == nil {
					if response, err := crowd.Do(must(http.NewRequestWithContext(ctx, "GET", p+flood.path(), nil))); err == nil {
						io.Copy(io.Discard, response.Body)
						mu.Lock()
						statuses[response.StatusCode]++
						mu.Unlock()
					}
				}
			})
		}
		began, before := time.Now(), must(coordinator.Stat()).CPUTime()
		var crawls, reads []time.Duration
		for ctx.Err() == nil {
			submitted := time.Now()
			u.submit(web.site(fmt.Sprintf("small%d.test", rand.Int()), broad(20, 10*time.Millisecond)), hasty).until("finished").has(t, "progress.saved", 21)
			crawls = append(crawls, time.Since(submitted).Round(time.Millisecond))
			asked := time.Now()
			same(t, "the other reader's status", ask(p, "", "GET", page(), "").status, 200)
			reads = append(reads, time.Since(asked).Round(time.Millisecond))
		}
		after := must(coordinator.Stat())
		slices.Sort(crawls)
		slices.Sort(reads)
		t.Logf("%-8s %.2f cores, %d MiB; a crawl takes %v, at worst %v; a read %v, at worst %v", flood.name, (after.CPUTime()-before)/time.Since(began).Seconds(),
			after.ResidentMemory()>>20, crawls[len(crawls)/2], slices.Max(crawls), reads[len(reads)/2], slices.Max(reads))
		stop()
		readers.Wait()
		t.Log("         the flood's answers:", statuses)
	}
}
