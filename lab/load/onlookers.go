package load

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/harborlight/fairshare/lab/internal/wait"
)

// A glance is a call that a page of the dashboard repeats while it is open.
type glance struct {
	path  string
	every time.Duration
}

// watchDashboard keeps a page open, and turns to another every half minute. One reader in ten
// is the operator. The others look at a running crawl, with its report.
func (d *Driver) watchDashboard(ctx context.Context, reader int) {
	for wait.Sleep(ctx, jitter(time.Second)) {
		token, page := d.Token, []glance{
			{"/v1/cluster", 2 * time.Second}, {"/v1/cluster/promises", 2 * time.Second}, {"/v1/crawls?limit=50&brief=true", 2 * time.Second},
		}
		if reader%10 > 0 {
			c := d.anyRunning()
			if c == nil {
				continue
			}
			path := "/v1/crawls/" + c.id()
			token, page = c.token, []glance{
				{path, time.Second}, {path + "/history", 2 * time.Second},
				{path + "/activity?limit=8", 3 * time.Second}, {path + "/report?top=25", 5 * time.Second},
			}
		}
		open, turn := context.WithTimeout(ctx, 30*time.Second)
		var calls sync.WaitGroup
		for _, g := range page {
			calls.Go(func() {
				at := d.coordinators[reader%len(d.coordinators)]
				for ok := true; ok; ok = wait.Sleep(open, g.every) {
					d.skim(open, at, request{kind: "dashboard", method: http.MethodGet, path: g.path, token: token})
				}
			})
		}
		calls.Wait()
		turn()
	}
}

// export downloads what is derived from the archives of running crawls, one file after another.
func (d *Driver) export(ctx context.Context) {
	formats := []string{"/wacz", "/cdxj", "/log"}
	for n := 0; wait.Sleep(ctx, jitter(time.Second)); n++ {
		if c := d.anyRunning(); c != nil {
			d.skim(ctx, d.pick(), c.request("export", http.MethodGet, formats[n%len(formats)]))
		}
	}
}

// anyRunning favours large crawls, whose outputs cost most: each saved page is as likely as another.
func (d *Driver) anyRunning() (chosen *crawl) {
	var pages int64
	for _, c := range d.crawls {
		if s := c.last(); s.Saved > 0 && !s.Ended() {
			if pages += s.Saved; rand.Int64N(pages) < s.Saved {
				chosen = c
			}
		}
	}
	return chosen
}

// skim makes a call for the sake of its load, and times it to the last byte.
func (d *Driver) skim(ctx context.Context, at *coordinator, r request) {
	var a answer
	a.Sent = d.now()
	if response, err := d.open(ctx, d.others, at, r); err == nil {
		if _, err := io.Copy(io.Discard, response.Body); err == nil {
			a.status = response.StatusCode
		}
		response.Body.Close()
	}
	if a.Received = d.now(); ctx.Err() != nil {
		return
	}
	if d.count(r.kind, a); a.status == 500 || !a.transient() && a.status/100 != 2 {
		d.surprise(r, a)
	}
}
