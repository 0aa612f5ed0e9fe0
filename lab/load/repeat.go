package load

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/workload"
)

// begin brings the crawl about in the way that its plan says, and reports whether it exists.
func (c *crawl) begin(ctx context.Context) bool {
	switch {
	case c.series != nil:
		return c.awaitRun(ctx)
	case c.before == nil:
		return c.submit(ctx)
	case c.Plan.How == workload.DedupAtOnce:
		for c.before.last().Saved == 0 && wait.Sleep(ctx, retryPause) {
		}
	default:
		await(ctx, c.before.settled)
	}
	return ctx.Err() == nil && c.before.id() != "" && c.submit(ctx)
}

// collectionTime lets a cluster with the mixed workloads' short --gc-grace free what a deleted crawl had.
const collectionTime = 45 * time.Second

// deleteBases deletes the first crawl of each chain, and reads the next with its originals again, which must all have stayed.
func (d *Driver) deleteBases(ctx context.Context) error {
	var heirs []*crawl
	for _, c := range d.crawls {
		if c.Outputs[record.WithOriginals] == nil || c.before == nil || c.before.ID != c.Base || c.before.Base != "" || !c.before.last().Ended() {
			continue
		}
		r := c.before.request("delete", http.MethodDelete, "")
		if a := d.persist(ctx, r, nil); a.status != http.StatusNoContent {
			d.surprise(r, a)
		}
		heirs = append(heirs, c)
	}
	if len(heirs) > 0 {
		wait.Sleep(ctx, collectionTime)
	}
	return inParallel(ctx, 8, len(heirs), func(ctx context.Context, i int) error {
		heirs[i].readOutput(ctx, record.WithoutBase, heirs[i].readWithOriginals)
		return nil
	})
}

// A schedule is shared by its runs. The first of them creates it.
type schedule struct {
	made     chan struct{} // closed once the other fields are set
	id       string
	accepted time.Time
	first    atomic.Int64 // when its first run is due, in Unix time
}

func (s *schedule) due(run int) time.Time { return time.Unix(s.first.Load()+60*int64(run), 0) }

func (s *schedule) runAt(due time.Time) int { return int(due.Sub(s.due(0)) / time.Minute) }

type scheduleView struct {
	ID        string
	NextRunAt time.Time `json:"next_run_at"`
	LastCrawl string    `json:"last_crawl"`
	LastRun   struct {
		DueAt   time.Time `json:"due_at"`
		Outcome string
	} `json:"last_run"`
}

func (c *crawl) createSchedule(ctx context.Context) {
	const notice = 5 * time.Second
	d, s := c.driver, c.series
	defer close(s.made)
	s.first.Store(time.Now().Add(notice + time.Minute).Truncate(time.Minute).Unix())
	var minutes []string
	for run := range c.Plan.Runs {
		minutes = append(minutes, strconv.Itoa(s.due(run).UTC().Minute()))
	}
	name := d.prefix + c.Plan.Name
	body := object{"cron": strings.Join(minutes, ",") + " * * * *", "dedup": true, "crawl": specOf(name, c.Plan)}
	r := request{kind: "schedule", method: http.MethodPost, path: "/v1/schedules", token: c.token, key: name, body: body}
	var view scheduleView
	if a := d.persist(ctx, r, &view); a.status != http.StatusCreated {
		d.surprise(r, a)
	}
	s.id, s.accepted = view.ID, time.Now()
}

// awaitRun watches the schedule until it has moved past this run. The crawl counts as sent when it is due.
func (c *crawl) awaitRun(ctx context.Context) bool {
	d, s := c.driver, c.series
	if c.Plan.Run == 0 {
		c.createSchedule(ctx)
	}
	if <-s.made; s.id == "" {
		return false
	}
	due := s.due(c.Plan.Run)
	r := request{kind: "schedule", method: http.MethodGet, path: "/v1/schedules/" + s.id, token: c.token}
	var view scheduleView
	for wait.Sleep(ctx, time.Until(due)); !view.NextRunAt.After(due); wait.Sleep(ctx, jitter(d.Workload.Watch.Status)) {
		if a := d.persist(ctx, r, &view); ctx.Err() != nil {
			return false
		} else if a.status != 200 {
			d.surprise(r, a)
			return false
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Submit.Sent, c.Submit.Received = due.Sub(d.epoch), d.now()
	if c.Skipped = !view.LastRun.DueAt.Equal(due) || view.LastRun.Outcome != "made"; !c.Skipped {
		c.ID = view.LastCrawl
		d.byID.Store(c.ID, c)
	} else if s.accepted.After(due) {
		c.Submit.Sent = 0 // it was never due
	}
	return !c.Skipped
}
